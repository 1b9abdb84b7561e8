//! What the cutter knows of each node, and the directory that it derives from that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::ids::later;
use plait_model::{CutName, LaneId, NodeId, Ranges, ShardId, SiteId, Time};
use plait_protocol::Now;
use plait_protocol::wire::round::{Duty, Listing, News, OPEN, Presence, Report};

use crate::state::context::Context;

/// A process that answers for this long after a restart shows that its node is in no crash loop.
const STEADY_AFTER: Duration = Duration::from_secs(5);

pub struct Participant {
    /// When it last reported, but for the time in which the cutter has stood still since.
    pub heard: Now,
    reported: Now,
    /// When it was seen to restart, until that process has lasted.
    restarted: Option<Now>,
    /// Its last report, without the cut and the node report.
    pub report: Option<Box<Report>>,
    /// It reported in time for the last round.
    pub prompt: bool,
}

impl Participant {
    pub fn has_reported_after(&self, round: u64) -> bool {
        self.report.as_ref().is_some_and(|report| report.round.round > round)
    }
}

pub struct Roster {
    /// The members of this site.
    pub participants: BTreeMap<NodeId, Participant>,
    /// The nodes of all sites, each with the step at which it last changed.
    listings: BTreeMap<NodeId, (u64, Listing)>,
    pub step: u64,
    /// The last step that listed a new process.
    pub last_start: u64,
    /// The last that listed a node as no longer up.
    pub last_silence: u64,
    /// When the cutter last woke from a pause in which the site may have gone on without it.
    pub woke: Now,
}

impl Roster {
    /// Starts from the node's own directory. `silent` is a node known to have stopped answering.
    pub fn new(cx: &Context, silent: Option<NodeId>) -> Self {
        let listings =
            cx.directory().listings().iter().map(|(&node, listing)| (node, (1, listing.clone()))).collect();
        let mut roster = Self {
            participants: BTreeMap::new(),
            listings,
            step: 1,
            last_start: 1,
            last_silence: 0,
            woke: Now::ZERO,
        };
        roster.review(cx);
        if let Some(node) = silent.filter(|&node| node != cx.me() && roster.participants.contains_key(&node))
        {
            roster.set_presence(node, Presence::Down);
        }
        roster
    }

    pub fn listing(&self, node: NodeId) -> Option<&Listing> {
        self.listings.get(&node).map(|(_, listing)| listing)
    }

    pub fn presence(&self, node: NodeId) -> Presence {
        self.listing(node).map_or(Presence::Down, |listing| listing.presence)
    }

    pub fn list(&mut self, node: NodeId, listing: Listing) {
        if self.listing(node) != Some(&listing) {
            self.step += 1;
            if self
                .listing(node)
                .is_none_or(|old| old.node_report.incarnation != listing.node_report.incarnation)
            {
                self.last_start = self.step;
            }
            if self.presence(node) == Presence::Up && listing.presence != Presence::Up {
                self.last_silence = self.step;
            }
            self.listings.insert(node, (self.step, listing));
        }
    }

    fn amend(&mut self, node: NodeId, change: impl FnOnce(&mut Listing)) {
        let mut listing = self.listing(node).cloned().unwrap_or_default();
        change(&mut listing);
        self.list(node, listing);
    }

    fn set_presence(&mut self, node: NodeId, presence: Presence) {
        self.amend(node, |listing| listing.presence = presence);
    }

    /// Moves a duty to a node of this site.
    pub fn assign(&mut self, cx: &Context, duty: Duty, to: NodeId) {
        let has_it = |&node: &NodeId| self.listing(node).is_some_and(|it| it.duties.contains(&duty));
        for node in cx.members().filter(has_it).collect::<Vec<_>>() {
            self.amend(node, |listing| listing.duties.retain(|&other| other != duty));
        }
        self.amend(to, |listing| {
            listing.duties.retain(|other| cx.topology().member(other.author).is_some());
            listing.duties.push(duty);
        });
    }

    /// Makes these two the homes of a shard.
    pub fn pin(&mut self, cx: &Context, shard: ShardId, homes: [NodeId; 2]) {
        for node in cx.members() {
            self.amend(node, |listing| {
                listing.pinned.retain(|&other| other != shard && other.of == shard.of);
                listing.pinned.extend(homes.contains(&node).then_some(shard));
            });
        }
    }

    pub fn set_avoided(&mut self, node: NodeId, avoided: bool) {
        self.amend(node, |listing| listing.avoided = avoided);
    }

    /// The listings that changed after step `since`, of one site or of all.
    pub fn news(&self, since: u64, site: Option<SiteId>) -> News {
        let changed = self
            .listings
            .iter()
            .filter(|(node, (step, _))| *step > since && site.is_none_or(|site| node.site == site));
        News {
            since,
            upto: self.step,
            listings: changed.map(|(&node, (_, listing))| (node, listing.clone())).collect(),
        }
    }

    pub fn reported(&mut self, now: Now, node: NodeId, mut report: Box<Report>) {
        self.judge_steadiness(now, node, report.witness.incarnation);
        match report.node_report.take() {
            Some(node_report) => {
                self.amend(node, |it| (it.node_report, it.presence) = (node_report, Presence::Up))
            }
            None if self.presence(node) != Presence::Up => self.set_presence(node, Presence::Up),
            None => {}
        }
        if let Some(participant) = self.participants.get_mut(&node) {
            (participant.heard, participant.reported, participant.report) = (now, now, Some(report));
        }
    }

    /// Silence cannot reveal a crash loop, since each new process answers. Its short lives do.
    fn judge_steadiness(&mut self, now: Now, node: NodeId, incarnation: u64) {
        let listed = self.listings.get(&node).map(|(_, it)| it).filter(|it| !it.node_report.lanes.is_empty());
        let Some((listing, participant)) = listed.zip(self.participants.get_mut(&node)) else { return };
        let unsteady = if listing.node_report.incarnation != incarnation {
            participant.restarted.replace(now).is_some()
        } else {
            participant.restarted.take_if(|at| now > *at + STEADY_AFTER);
            listing.unsteady && participant.restarted.is_some()
        };
        if unsteady != listing.unsteady {
            self.amend(node, |listing| listing.unsteady = unsteady);
        }
    }

    pub fn drop_offers(&mut self) {
        self.participants.values_mut().flat_map(|it| &mut it.report).for_each(|report| report.offers.clear());
    }

    /// The last report of each node that is up.
    pub fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> + Clone {
        let up = self.participants.iter().filter(|(node, _)| self.presence(**node) == Presence::Up);
        up.filter_map(|(&node, participant)| Some((node, participant.report.as_deref()?)))
    }

    /// Whether each node that is up has answered a poll which was sent after `time`.
    pub fn has_heard_all_since(&self, time: Now) -> bool {
        self.participants.iter().all(|(&node, participant)| {
            self.presence(node) != Presence::Up
                || participant.report.as_ref().is_some_and(|it| it.polled > time)
        })
    }

    pub fn reports_to(&self, round: CutName) -> impl Iterator<Item = (NodeId, &Report)> + Clone {
        self.reports().filter(move |(_, report)| report.round == round)
    }

    /// Exactly what a node of this site held when it last reported.
    pub fn holdings(&self, node: NodeId) -> impl Iterator<Item = (LaneId, Ranges)> {
        let report = self.participants.get(&node).and_then(|participant| participant.report.as_deref());
        let node_report = self.listing(node).map(|listing| &listing.node_report);
        node_report.into_iter().flat_map(|node_report: &Arc<_>| &node_report.holdings).map(
            move |(&lane, ranges)| {
                let tail = report
                    .and_then(|report| report.tails.iter().find(|tail| tail.0 == lane))
                    .map_or(0, |tail| tail.1);
                (
                    lane,
                    ranges
                        .iter()
                        .map(|range| range.start..if range.end == OPEN { tail } else { range.end })
                        .collect(),
                )
            },
        )
    }

    /// The part of its holdings in which it has every byte that records name. Only that is a copy of anything.
    pub fn copies(&self, node: NodeId) -> impl Iterator<Item = (LaneId, Ranges)> {
        let node_report = self.listing(node).map(|listing| &listing.node_report);
        self.holdings(node)
            .filter_map(move |(lane, held)| Some((lane, held.without(&node_report?.lacks(lane)))))
    }

    /// The median of the members' clocks, if most have told theirs.
    pub fn clock(&self, cx: &Context) -> Option<Time> {
        let reading = |participant: &Participant| {
            // An answer to a poll from before a pause may have queued for all of it.
            let report = participant.report.as_ref().filter(|it| it.polled >= self.woke)?;
            Some(later(report.clock, cx.now().saturating_sub(participant.reported)))
        };
        let mut clocks: Vec<_> = self.participants.values().filter_map(reading).collect();
        clocks.sort_unstable();
        // Of two, the earlier: a clock that is ahead would drag all later times with it.
        (clocks.len() >= cx.majority()).then(|| clocks[(clocks.len() - 1) / 2])
    }

    /// Comes before the time is moved on.
    pub fn overslept(&mut self, cx: &Context, by: Duration) {
        if by > cx.pace().suspicion / 2 {
            self.woke = cx.now() + by;
        }
        self.participants.values_mut().for_each(|participant| participant.heard += by);
    }

    /// Follows the topology, and marks the nodes that have fallen silent.
    pub fn review(&mut self, cx: &Context) {
        self.participants.retain(|&node, _| cx.topology().member(node).is_some());
        self.listings.retain(|&node, _| !cx.topology().is_removed(node));
        for node in cx.members() {
            let is_unsteady = self.listing(node).is_some_and(|listing| listing.unsteady);
            let participant = self.participants.entry(node).or_insert(Participant {
                heard: cx.now(),
                reported: cx.now(),
                restarted: is_unsteady.then_some(cx.now()),
                report: None,
                prompt: false,
            });
            let silence = cx.now().saturating_sub(participant.heard);
            match self.listing(node).map(|listing| listing.presence) {
                None => self.set_presence(node, Presence::Up),
                Some(Presence::Up) if silence > cx.pace().suspicion => {
                    self.set_presence(node, Presence::Down)
                }
                Some(Presence::Down) if silence > cx.repair_after() => {
                    self.set_presence(node, Presence::Gone)
                }
                _ => {}
            }
        }
    }
}
