//! A buggy client's log that waits for something that will never come. It holds back only itself.

use plait_model::{Cut, Deps, LaneCut, LaneId, Position, SiteId};
use plait_sim::{Crash, node};

use crate::freeing::{frees, put_all};
use crate::*;

const HOME: NodeId = node(0, 0);
const FAR: u64 = 1 << 40;

fn far_into(lane: LaneId) -> Deps {
    Deps { positions: vec![Position { lane, log: 1, end: FAR }], whole: None }
}

fn cut_far_into(lane: LaneId) -> Deps {
    let cut = Cut { lanes: [(lane, LaneCut::at(FAR))].into(), ..Cut::default() };
    Deps { positions: Vec::new(), whole: Some(cut.into()) }
}

async fn lane_of(client: &Client) -> LaneId {
    client.session.token().await.unwrap().position.unwrap().lane
}

/// `forge` is given a session, and the lane that it shares with a correct one.
fn harms_nobody(forge: impl AsyncFn(&Client, LaneId) + Copy + 'static) {
    unsettled_case(&[BRIEF, BRIEF], async move |sim| {
        let (forger, other) = (open(sim, HOME).await, open(sim, HOME).await);
        put_all(&other, &["renamed"]).await;
        other.session.publish().await.unwrap();
        forge(&forger, lane_of(&other).await).await;
        forger.rename("renamed", "hidden").await.unwrap();
        for restarted in [None, Some(node(1, 0)), Some(HOME)] {
            restarted.into_iter().for_each(|node| sim.world().end_process(node, Crash::Kill));
            sim.heal_everything();
            sim.hand_around(&[HOME, node(1, 0)]).await;
            put_all(&other, &["deleted"]).await;
            other.flush(SOON).await.unwrap();
            // An operator who gave up a live lane's future would lose the writes to come.
            let live = lane_of(&other).await.to_string();
            for site in [SiteId(0), SiteId(1)] {
                let missing = sim.status_of(site).await.unwrap().missing;
                assert!(missing.iter().all(|gap| gap.lane != live), "{missing:?}");
            }
        }
        other.write("deleted", Effect::Delete).await.unwrap();
        // A hidden snapshot keeps one version, like any other.
        frees(sim, 0, 2).await;
        frees(sim, 1, 2).await;
        assert!(open(sim, node(1, 0)).await.get("hidden").await.unwrap().is_none());
    });
}

#[test]
fn a_position_beyond_the_end_of_a_live_lane() {
    harms_nobody(async |forger, lane| forger.forge(far_into(lane)));
}

#[test]
fn a_position_in_a_lane_that_never_was() {
    harms_nobody(async |forger, _| forger.forge(far_into(LaneId::new(node(1, 1), 7))));
}

#[test]
fn a_rename_from_a_cut_that_will_never_be() {
    harms_nobody(async |forger, lane| forger.forge(cut_far_into(lane)));
}

#[test]
fn a_snapshot_of_a_cut_that_will_never_be() {
    harms_nobody(async |forger, lane| {
        forger.forge(cut_far_into(lane));
        forger.session.create_snapshot("s").await.unwrap();
    });
}
