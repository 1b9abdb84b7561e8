//! A site that is far behind adopts another's cut, so its rounds do not grow with the history.

use std::cell::RefCell;
use std::rc::Rc;

use plait_model::topology::Lost;
use plait_model::{Cut, Deps, Position, SiteId};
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
    /// Needs that keepers sent to the cutter.
    needs: usize,
    /// The most logs that a cut held back.
    most_held: usize,
    is_adopting: bool,
}

/// Follows those rounds, and requires that each cut takes a prefix of `chain`.
fn observe(sim: &Sim, chain: &[Position]) -> Rc<RefCell<Rounds>> {
    let (shared, chain) = (Rc::<RefCell<Rounds>>::default(), chain.to_vec());
    let rounds = shared.clone();
    sim.world().lose(move |from, _, message| {
        let rounds = &mut *rounds.borrow_mut();
        match message {
            _ if from.site != BEHIND => {}
            Message::ToCutter(ToCutter::Report(report)) => {
                rounds.needs += report.offers.iter().map(|offer| offer.needs.len()).sum::<usize>()
            }
            Message::ToVoter(ToVoter::Poll(poll)) => rounds.is_adopting = poll.adopting,
            Message::ToVoter(ToVoter::Propose { change, .. }) if !rounds.cut.covers(change) => {
                rounds.cut.join(change);
                rounds.steps += 1;
                let held = rounds.cut.lanes.values().map(|lane| lane.held.len()).sum();
                rounds.most_held = rounds.most_held.max(held);
                assert!(chain.iter().map(|&link| !rounds.cut.contains(link)).is_sorted(), "not closed");
            }
            _ => {}
        }
        false
    });
    shared
}

/// Runs `script` while a new site is fetching a chain of 40,000 logs, once it has begun to wait for the cut.
fn during_a_long_backlog(script: impl AsyncFn(&Sim, &RefCell<Rounds>, &[Position]) + 'static) {
    Sim::run(0, &[THREE, THREE], Trace::Off, async move |sim| {
        let chain = sim.world().plant_chain(AHEAD, 40_000, 2);
        let rounds = observe(&sim, &chain);
        assert!(sim.comes_true(AGES, |_| rounds.borrow().is_adopting).await);
        script(&sim, &rounds, &chain).await;
    });
}

async fn position(client: &Client) -> Position {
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
        assert!(rounds.borrow().is_adopting && sim.world().node(node(1, 2)).unwrap().is_cutter());
        sim.world().end_process(node(1, 2), Crash::Kill);
        let has_all = || rounds.borrow().cut.contains(chain[chain.len() - 1]);
        assert!(sim.comes_true(ms(30_000), |_| has_all()).await);
        let Rounds { needs: in_all, most_held, .. } = *rounds.borrow();
        assert!(most_held < 12_000, "a cut held back {most_held} logs");
        assert!(in_all - needs < chain.len(), "keepers sent {} more needs", in_all - needs);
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

#[test]
fn a_site_that_has_not_heard_of_a_loss_adopts_no_cut_that_passes_over_it() {
    unsettled_case(&[THREE, THREE], async |sim| {
        stop_shipping(sim, |_| true);
        let writer = open(sim, node(1, 0)).await;
        writer.put("cause", "data").await.unwrap();
        let cause = position(&writer).await;
        writer.forge(Deps { positions: vec![Position { end: 1 << 40, ..cause }], whole: None });
        writer.put("held", "data").await.unwrap();
        let lost = Lost { lane: cause.lane, range: 0..position(&writer).await.end };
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
