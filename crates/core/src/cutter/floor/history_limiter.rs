//! Decides how far back the site's history reaches, from the time that passes and from what its nodes propose.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::history::{History, Leased, Lengths, Reach, times};
use plait_model::status::FloorStatus;
use plait_model::{Cut, NodeId};
use plait_protocol::Now;
use plait_protocol::wire::floor::HistoryProposedFloor;

use crate::state::context::Context;

/// The nodes store the time that has passed this often in one length of history, so a restart loses little of it.
const SAVES: u32 = 16;

pub struct HistoryLimiter {
    /// That of the last revision, with its floor and when it was made.
    last: (Arc<History>, Arc<Cut>, Now),
    /// Those of the last revision. They stand for the nodes that this cutter has not heard.
    stored: Arc<Lengths>,
    /// Each node's length, and the bytes that it keeps.
    nodes: BTreeMap<NodeId, (Duration, u64)>,
    /// What the disks have asked for since.
    room: Reach,
    /// Each counts for a lease's term, in which its session can move to another node.
    leased: VecDeque<(Duration, Leased)>,
    /// Their clock, which stands still while no survey could renew them, and when it was last read.
    surveyed: (Duration, Now),
}

impl HistoryLimiter {
    pub fn new(cx: &Context) -> Self {
        let (pledge, revised) = (&cx.floor().pledge, cx.floor().revised.unwrap_or(cx.now()));
        let listed = |node| cx.directory().listings().get(&node)?.node_report.history;
        Self {
            last: (pledge.history.clone(), pledge.retained.floor.clone(), revised),
            stored: pledge.lengths.clone(),
            nodes: cx.members().filter_map(|node| Some((node, (listed(node)?, 0)))).collect(),
            room: Reach::default(),
            leased: [(Duration::ZERO, pledge.history.leased.clone())].into(),
            surveyed: (Duration::ZERO, cx.now()),
        }
    }

    pub fn wished(
        &mut self,
        cx: &Context,
        node: NodeId,
        HistoryProposedFloor { length, bytes, reach, leased }: HistoryProposedFloor,
    ) {
        self.nodes.insert(node, (length, bytes));
        self.room.join(&reach);
        // A disk that is full now says nothing of what is written later.
        self.room.limit(cx.cuts().known.time);
        let now = self.surveyed.0 + (cx.now() - self.surveyed.1).min(cx.survey_period() * 2);
        self.surveyed = (now, cx.now());
        while self.leased.pop_front_if(|(at, _)| now > *at + cx.floor().lease_term()).is_some() {}
        self.leased.extend(Some((now, leased)).filter(|(_, leased)| !leased.0.is_empty()));
    }

    fn length_at(&self, node: NodeId) -> Option<Duration> {
        self.nodes.get(&node).map(|(length, _)| length).or(self.stored.get(&node)).copied()
    }

    /// The longest of the site's nodes. Nothing ages until that of one is known.
    fn length(&self, cx: &Context) -> Option<Duration> {
        cx.members().filter_map(|node| self.length_at(node)).max()
    }

    fn lengths(&self, cx: &Context) -> Lengths {
        cx.members().filter_map(|node| Some((node, self.length_at(node)?))).collect()
    }

    fn at(&self, cx: &Context, floor: &Cut) -> History {
        let (last, last_floor, made) = &self.last;
        let (mut history, mut room) = (History::clone(last), self.room.clone());
        let length = self.length(cx).unwrap_or(Duration::MAX);
        history.advance(cx.now() - *made, floor.time, length, &cx.policy().history);
        room.limit(floor.time);
        Arc::make_mut(&mut history.reach).join(&room);
        history.leased = Leased::default();
        let leased = self.leased.iter().flat_map(|(_, leased)| &leased.0);
        leased
            .filter(|(_, cut)| !cut.covers(floor))
            .for_each(|(container, cut)| history.leased.add(container, cut));
        history.leased.follow(&last.leased, last_floor);
        history
    }

    /// Whether it calls for a revision, though the floor has not moved.
    pub fn has_news(&self, cx: &Context) -> bool {
        let ((last, floor, made), length) = (&self.last, self.length(cx).unwrap_or(cx.floor().history));
        let (next, longest) = (self.at(cx, floor), cx.policy().history.longest(length));
        let is_ageing = last.marks.last().is_some_and(|&(age, _)| age < longest);
        next.reach != last.reach
            || next.leased != last.leased
            || self.lengths(cx) != *self.stored
            || (is_ageing && cx.now() - *made > longest / SAVES)
    }

    pub fn describe(&self, cx: &Context) -> FloorStatus {
        let reach = &self.last.0.reach;
        let since = reach.containers.values().fold(reach.all, |latest, &time| latest.max(time));
        FloorStatus {
            history_s: self.length(cx).unwrap_or(cx.floor().history).as_secs_f64(),
            history_since: (since > 0).then(|| times::format(since)),
            history_bytes: cx.members().filter_map(|node| Some(self.nodes.get(&node)?.1)).sum(),
            ..FloorStatus::default()
        }
    }

    /// The history of a new revision.
    pub fn advance(&mut self, cx: &Context, floor: &Arc<Cut>) -> (Arc<History>, Arc<Lengths>) {
        self.last = (self.at(cx, floor).into(), floor.clone(), cx.now());
        (self.room, self.stored) = (Reach::default(), self.lengths(cx).into());
        (self.last.0.clone(), self.stored.clone())
    }
}
