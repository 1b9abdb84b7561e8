//! Finds the sessions that have written or seen something that the site can never show again, as after the
//! loss of all its disks. No view would keep their promises and no write of theirs would show, so they end rather
//! than wait for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::status::WitnessState;
use plait_model::{Cut, Deps, LaneId, NodeId, Offset, Ranges};
use plait_protocol::wire::client::{Basis, Reply};
use plait_protocol::wire::round::{OPEN, Ticket};
use plait_protocol::{Error, Now, ms};

use crate::locks::Turn;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

/// Only calls that have waited this long are looked into.
const SUSPECT_AFTER: Duration = ms(1000);
const REVIEW_EVERY: Duration = ms(250);
/// A node that has started and reaches a majority knows by then what the others hold.
const DIRECTORY_COMES_IN: Duration = ms(2000);

#[derive(Clone, Copy, Default, PartialEq)]
enum Knowledge {
    #[default]
    Awaited,
    Current,
    Stale,
}

#[derive(Default)]
pub struct LostSessions {
    reviewing: Every,
    directory: Knowledge,
    first_tick: Option<Now>,
    /// This node may only be behind, so each suspect waits for a round that begins later.
    suspects: BTreeMap<ConnId, Ticket>,
    /// Writes that would wait for something that the site's disks have lost, each with all that came behind it.
    detained: BTreeMap<ConnId, Vec<Turn>>,
}

const LOST_WRITES: &str = "its site has lost every copy of writes that it had not flushed";

/// A site that returns to a placement has a new id there, and its former lanes are still its own.
fn is_own(cx: &Context, lane: LaneId) -> bool {
    let site = lane.author().site;
    site == cx.me().site || cx.cluster_topology().membership(cx.zone(), site, cx.cluster_site()).is_some()
}

/// A site that is forced out of a placement takes along what no other had.
fn has_left_with_its_site(cx: &Context, (lane, end): (LaneId, Offset)) -> bool {
    cx.zone().is_placed() && cx.topology().is_retired(lane.author().site) && cx.is_on_no_disk((lane, end))
}

/// The parts of such lanes and of the site's own that `deps` name, and that its cut lacks and none of its nodes is known to hold.
fn unfounded<'a>(cx: &'a Context, deps: &'a Deps) -> impl Iterator<Item = (LaneId, Offset)> {
    let known = &cx.cuts().known;
    let lanes = deps.whole.iter().flat_map(|whole| whole.lanes.differing(&known.lanes));
    let lanes = lanes.map(|(&lane, it)| (lane, it.upto)).filter(|&(lane, end)| known.upto(lane) < end);
    // The cut also lacks a write that it has passed, if it holds that log back.
    let ends = deps.positions.iter().filter(|&&it| !known.contains(it)).map(|it| (it.lane, it.end));
    ends.chain(lanes).filter(|&(lane, end)| {
        // An open end says only what a node expects to get.
        let has_it = |(node, held): (NodeId, &Ranges)| {
            node.site == cx.me().site && (end..OPEN).contains(&held.run_from(end - 1))
        };
        (is_own(cx, lane) || has_left_with_its_site(cx, (lane, end)))
            && !cx.directory().is_authored(lane)
            && !cx.directory().holders(lane).any(has_it)
    })
}

/// The write's causes were on two machines. If all but one lack them, a disk has been lost, and the last may have been
/// too. Two that are unheard may have them without any loss, and any two others must be able to acknowledge.
fn must_wait(cx: &Context, turn: &Turn, directory: Knowledge) -> bool {
    let Turn::Write(op) = turn else { return false };
    let mut causes = unfounded(cx, &op.deps).peekable();
    if causes.peek().is_none() {
        return false;
    }
    let mut unheard = cx.members().filter(|&node| cx.witness_state(node) == WitnessState::Silent);
    let Some(silent) = unheard.next() else { return true };
    // The partner of a node that has just failed lists that node's lanes without an end.
    let may_have = |lane, end: Offset| {
        cx.directory().holders(lane).any(|(node, held)| {
            node.site == cx.me().site
                && held.run_from(end - 1) >= end
                && cx.witness_state(node) == WitnessState::Witness
        })
    };
    if directory == Knowledge::Awaited {
        return causes.any(|(lane, end)| cx.disk().run_from(lane, end - 1) < end && !may_have(lane, end));
    }
    directory == Knowledge::Current
        && unheard.all(|node| cx.machine(node) == cx.machine(silent))
        && causes.any(|(lane, end)| !may_have(lane, end))
}

/// What the session's views must cover, and neither `cut` nor any disk has.
fn loss(cx: &Context, cut: &Cut, basis: &Basis) -> Option<&'static str> {
    if basis.own.iter().any(|&own| !cut.contains(own) && cx.is_on_no_disk((own.lane, own.end))) {
        Some(LOST_WRITES)
    } else if basis.marks.iter().any(|&mark| !cut.covers_name(mark)) {
        Some("its site has lost its disks, and no other site is known to have all that it had read")
    } else {
        None
    }
}

impl LostSessions {
    /// Gives the turn back, unless it has to wait until its causes turn up or its session is ended.
    pub fn pass(&mut self, cx: &Context, conn: ConnId, turn: Turn) -> Option<Turn> {
        if !self.detains(conn) && !must_wait(cx, &turn, self.directory) {
            return Some(turn);
        }
        self.detained.entry(conn).or_default().push(turn);
        None
    }

    pub fn detains(&self, conn: ConnId) -> bool {
        self.detained.contains_key(&conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.detained.remove(&conn);
    }

    /// The turns that may be offered again.
    pub fn release(&mut self, cx: &Context, voter: &Voter) -> Vec<(ConnId, Vec<Turn>)> {
        self.directory = match voter.is_quorate(cx) {
            _ if cx.now() < *self.first_tick.get_or_insert(cx.now()) + DIRECTORY_COMES_IN => {
                Knowledge::Awaited
            }
            true => Knowledge::Current,
            false => Knowledge::Stale,
        };
        self.detained.extract_if(.., |_, turns| !must_wait(cx, &turns[0], self.directory)).collect()
    }

    /// Ends the sessions of those `calls` that can never have a view, and gives their connections.
    /// Each comes with what its view must cover, and since when it has waited.
    pub fn review<'a>(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        calls: impl Iterator<Item = (ConnId, &'a Basis, Now)>,
    ) -> Vec<ConnId> {
        if !self.reviewing.due(cx.now(), REVIEW_EVERY) {
            return Vec::new();
        }
        let Some((_, cut)) = &cx.cuts().published else { return Vec::new() };
        let is_doomed = |turn: &Turn| match turn {
            Turn::Write(op) => unfounded(cx, &op.deps).any(|cause| cx.is_on_no_disk(cause)),
            _ => false,
        };
        let doomed = self.detained.iter().filter(|(_, turns)| is_doomed(&turns[0]));
        let mut losses: BTreeMap<_, _> = calls
            .filter(|&(.., since)| cx.now() > since + SUSPECT_AFTER)
            .filter_map(|(conn, basis, _)| Some((conn, loss(cx, cut, basis)?)))
            .chain(doomed.map(|(&conn, _)| (conn, LOST_WRITES)))
            .collect();
        self.suspects.retain(|conn, _| losses.contains_key(conn));
        losses.retain(|&conn, _| {
            let ticket = *self.suspects.entry(conn).or_insert_with(|| voter.ask_for_round(cx));
            voter.is_served(ticket) && voter.has_recalled_all()
        });
        for (&conn, loss) in &losses {
            cx.reply(conn, Reply::Rejected(Error::Ended(format!("{loss}; open a new session"))));
        }
        losses.into_keys().collect()
    }
}
