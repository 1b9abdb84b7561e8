//! A site that is far behind adopts another's cut, so its rounds do not grow with the history.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::{StreamExt, stream};
use plait_model::topology::Lost;
use plait_model::{Cut, Deps, Position, SiteId};
use plait_protocol::wire::patcher::Patcher;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{ToCutter, ToVoter};
use plait_sim::{Crash, node};

use crate::*;

const AHEAD: SiteId = SiteId(0);
const BEHIND: SiteId = SiteId(1);

/// What the rounds of the site that is behind have come to.
#[derive(Default)]
struct Rounds {
    cut: Cut,
    /// Proposals that took more.
    steps: usize,
    /// Needs that primaries sent to the cutter.
    needs: usize,
    /// Bytes that proposals took on their connections.
    proposed: usize,
    is_brief: bool,
}

/// Follows those rounds, and requires that each cut takes a prefix of `chain`.
fn observe(sim: &Sim, chain: &[Position]) -> Rc<RefCell<Rounds>> {
    let (shared, chain) = (Rc::<RefCell<Rounds>>::default(), chain.to_vec());
    let rounds = shared.clone();
    let mut wires = BTreeMap::<_, Patcher>::new();
    sim.world().lose(move |from, to, message| {
        let rounds = &mut *rounds.borrow_mut();
        if from.site == BEHIND && matches!(message, Message::ToVoter(ToVoter::Propose { .. })) {
            rounds.proposed += wires.entry((from, to)).or_default().size(message.clone());
        }
        match message {
            _ if from.site != BEHIND => {}
            Message::ToCutter(ToCutter::Report(report)) => {
                rounds.needs += report.offers.iter().map(|offer| offer.needs.len()).sum::<usize>()
            }
            Message::ToVoter(ToVoter::Poll(poll)) => rounds.is_brief = poll.is_brief,
            Message::ToVoter(ToVoter::Propose { change, .. }) if !rounds.cut.covers(change) => {
                rounds.cut.join(change);
                rounds.steps += 1;
                assert!(chain.iter().map(|&link| !rounds.cut.contains(link)).is_sorted(), "not closed");
            }
            _ => {}
        }
        false
    });
    shared
}

/// Runs `script` while a new site is fetching a chain of 40,000 logs, once its rounds have become brief.
fn during_a_long_backlog(script: impl AsyncFn(&Sim, &RefCell<Rounds>, &[Position]) + 'static) {
    Sim::run(0, &[THREE, THREE], Trace::Off, async move |sim| {
        let chain = sim.world().plant_chain(AHEAD, 40_000, 2);
        let rounds = observe(&sim, &chain);
        assert!(sim.comes_true(AGES, |_| rounds.borrow().is_brief).await);
        script(&sim, &rounds, &chain).await;
    });
}

pub async fn position(client: &Client) -> Position {
    client.session.token().await.unwrap().position.unwrap()
}

#[test]
fn a_chain_of_sessions_that_has_waited_shows_in_a_few_rounds() {
    case(&[THREE, THREE], async |sim| {
        let first = open(sim, node(0, 0)).await;
        first.put("early", "data").await.unwrap();
        let slow = position(&first).await.lane;
        let backlog = stop_pulling(sim, move |lane| lane == slow);
        publish(sim, node(0, 0), "f", "0").await;
        for first in (0..120).step_by(4) {
            let pair = [open(sim, node(0, 1)).await, open(sim, node(0, 2)).await];
            for (link, client) in (first..first + 4).zip(pair.iter().cycle()) {
                sees(sim, client, "f", &link.to_string()).await;
                client.put("f", (link + 1).to_string()).await.unwrap();
            }
        }
        sim.sleep(ms(1500)).await;
        let rounds = observe(sim, &[]);
        sim.world().heal([backlog]);
        sees(sim, &open(sim, node(1, 0)).await, "f", "120").await;
        assert!(rounds.borrow().steps <= 5, "it took {} cuts", rounds.borrow().steps);
    });
}

#[test]
fn rounds_stay_small_during_a_long_backlog_and_a_change_of_cutter() {
    during_a_long_backlog(async |sim, rounds, chain| {
        let needs = rounds.borrow().needs;
        sim.sleep(ms(300)).await;
        assert!(rounds.borrow().is_brief && sim.world().node(node(1, 2)).unwrap().is_cutter());
        sim.world().end_process(node(1, 2), Crash::Kill);
        let has_all = || rounds.borrow().cut.contains(chain[chain.len() - 1]);
        assert!(sim.comes_true(ms(30_000), |_| has_all()).await);
        let more = rounds.borrow().needs - needs;
        assert!(2 * more < 5 * chain.len(), "primaries sent {more} more needs");
        let Rounds { proposed, steps, .. } = *rounds.borrow();
        assert!(proposed < 100 * chain.len(), "{steps} cuts took {proposed} bytes to propose");
    });
}

#[test]
fn a_new_site_serves_no_part_of_a_backlog_that_keeps_coming() {
    during_a_long_backlog(async |sim, rounds, chain| {
        (0..3).for_each(|number| sim.world().change(node(1, number), |it| it.sync_per_kb = ms(3)));
        let began = sim.now();
        let view = async || sim.open(node(1, 0)).await?.session.view().await;
        sim.insist("a view", async || view().await.map_err(|error| error.to_string())).await;
        assert!(rounds.borrow().cut.contains(chain[chain.len() - 1]));
        assert!(sim.now() > began + AGES, "the disks were too fast to tell");
    });
}

#[test]
fn a_backlog_that_stops_coming_no_longer_keeps_other_lanes_out() {
    during_a_long_backlog(async |sim, rounds, chain| {
        let mut lanes: Vec<_> = rounds.borrow().cut.lanes.iter().map(|(&lane, it)| (it.upto, lane)).collect();
        lanes.sort_unstable();
        let [(_, slow), (_, other), ..] = lanes[..] else { panic!("the chain has three lanes") };
        sim.world().lose(move |_, _, it| matches!(it, Message::Copy { run, .. } if run.lane == slow));
        let end = chain.iter().rfind(|link| link.lane == other).unwrap().end;
        assert!(sim.comes_true(ms(30_000), |_| rounds.borrow().cut.upto(other) == end).await);
        assert!(!rounds.borrow().cut.contains(chain[chain.len() - 1]));
    });
}

/// So many sessions at one node each put a file that depends on `cause`.
async fn crowd_behind(sim: &Sim, cause: Position, steps: usize) -> Vec<Client> {
    let step = async |number| {
        let client = open(sim, node(0, 1)).await;
        client.forge(Deps { positions: vec![cause], whole: None });
        client.put(&format!("out/{number}"), "data").await.unwrap();
        (number < 2).then_some(client)
    };
    stream::iter(0..steps).map(step).buffered(200).filter_map(async |client| client).collect().await
}

/// A write at a node whose lane the other site does not get until the fault is healed.
async fn slow_write(sim: &Sim, home: u16) -> (Position, u64) {
    let writer = open(sim, node(0, home)).await;
    let fault = stop_pulling(sim, move |lane| lane.author() == node(0, home));
    writer.put(&format!("slow/{home}"), "data").await.unwrap();
    (position(&writer).await, fault)
}

fn shows(sim: &Sim, position: Position) -> bool {
    sim.world().node(node(1, 0)).unwrap().published().unwrap().contains(position)
}

#[test]
fn a_write_passes_ten_thousand_logs_that_wait_in_its_lane() {
    Sim::run(0, &[THREE, THREE], Trace::Off, async move |sim| {
        sim.sleep(ms(1500)).await;
        let (cause, fault) = slow_write(&sim, 0).await;
        let last = position(&crowd_behind(&sim, cause, 10_000).await[0]).await;
        sim.sleep(ms(1500)).await;
        let (rounds, writer) = (observe(&sim, &[]), open(&sim, node(0, 1)).await);
        for _ in 0..20 {
            writer.put("unrelated", "data").await.unwrap();
            let written = position(&writer).await;
            assert_eq!(written.lane, last.lane);
            assert!(sim.comes_true(ms(250), |_| rounds.borrow().cut.contains(written)).await);
        }
        assert!(rounds.borrow().needs <= 30_000, "primaries sent {} needs", rounds.borrow().needs);
        assert!(!shows(&sim, last));
        sim.world().heal([fault]);
        sim.sleep(SOON).await;
        assert!(shows(&sim, last));
    });
}

/// The other site's cuts always have a lane that is missing, so none is adopted.
#[test]
fn a_log_that_rests_moves_when_its_cause_comes_and_no_further() {
    Sim::run(0, &[THREE, THREE], Trace::Off, async move |sim| {
        sim.sleep(ms(1500)).await;
        let (never, _) = slow_write(&sim, 0).await;
        let (late, fault) = slow_write(&sim, 2).await;
        crowd_behind(&sim, never, 2000).await;
        let (steps, mut ends) = (crowd_behind(&sim, late, 2).await, Vec::new());
        sim.sleep(ms(1500)).await;
        for step in &steps {
            ends.push(position(step).await);
        }
        steps[1].forge(Deps { positions: vec![never], whole: None });
        steps[1].put("second", "data").await.unwrap();
        sim.sleep(ms(1500)).await;
        assert!(!shows(&sim, ends[0]) && !shows(&sim, ends[1]));
        let (rounds, second) = (observe(&sim, &[]), position(&steps[1]).await);
        sim.world().heal([fault]);
        sim.sleep(SOON).await;
        assert!(shows(&sim, ends[0]) && shows(&sim, ends[1]) && !rounds.borrow().cut.contains(second));
    });
}

#[test]
fn a_site_that_has_not_heard_of_a_loss_adopts_no_cut_that_passes_over_it() {
    unsettled_case(&[THREE, THREE], async |sim| {
        stop_shipping(sim, |_| true);
        let writer = open(sim, node(1, 0)).await;
        writer.put("cause", "data").await.unwrap();
        let cause = position(&writer).await;
        writer.forge(Deps { positions: vec![Position { end: 1 << 40, ..cause }], whole: None });
        writer.put("held", "data").await.unwrap();
        let lost = Lost { lane: cause.lane, range: 0..position(&writer).await.end, time: 0 };
        sim.world().lose(|_, to, message| to.site == BEHIND && matches!(message, Message::Topology(_)));
        let mut topology = sim.world().topology.clone();
        topology.lost.push(lost.clone());
        topology.version += 1;
        sim.world().configure(topology.clone());
        let operator = open(sim, node(0, 0)).await;
        operator.session.reconfigure(topology).await.unwrap();
        sim.sleep(SOON).await;
        let view = operator.session.view().await.unwrap();
        assert_eq!(view.view().unwrap().cut.upto(lost.lane), lost.range.end);
        let view = open(sim, node(1, 1)).await.session.view().await.unwrap();
        assert_eq!(view.view().unwrap().cut.reach(cause.lane, cause.log), cause.end);
    });
}
