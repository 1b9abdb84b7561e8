//! Discards the last batches that a node made before a crash, if they were never sealed.
//!
//! Nobody was told that they are saved, and the site has gone on without them. A delete among them would sort below all
//! that was written since, and void it.
//!
//! A sealed batch was copied to another machine. So a batch was never sealed if every node of every other machine has run
//! since before it was made, and has had no copy. Without that proof it stays: it may be the last copy of a write.
//! The proof lapses with any change of the topology, after which a former partner may not be among those asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::disk::Job;
use plait_model::{LaneId, NodeId, Offset, Ranges};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::tails::Tails;
use plait_protocol::{Now, ms};

use super::primary::Primaries;
use crate::state::context::Context;

use crate::round::relay::DIRECT_UP_TO;
use crate::state::pace::Every;

/// A start waits no longer for the others' answers.
const PATIENCE: Duration = ms(1500);
const ASK_EVERY: Duration = ms(100);

/// The nodes that may have a second copy of what `author` writes. There are none to ask at a large site, where not all
/// nodes are connected.
fn partners(cx: &Context, author: NodeId) -> impl Iterator<Item = NodeId> {
    let is_small = cx.members().count() <= DIRECT_UP_TO;
    cx.members().filter(move |&node| is_small && cx.machine(node) != cx.machine(author))
}

/// How far some site has taken the lane, or an operator has given it up.
fn settled(cx: &Context, lane: LaneId) -> Offset {
    let cuts = cx.cuts().elsewhere.0.values().chain([&cx.cuts().known]).map(|cut| cut.upto(lane));
    let lost = cx.topology().lost.iter().filter(|lost| lost.lane == lane).map(|lost| lost.range.end);
    cuts.chain(lost).max().unwrap_or(0)
}

fn held(cx: &Context, lane: LaneId) -> Offset {
    cx.disk().held.get(&lane).map_or(0, |ranges| ranges.end())
}

/// What this process knows of the copies that its node has had of its neighbours' lanes.
#[derive(Default)]
pub struct Copies {
    /// All later batches were made while this process ran, and under this topology.
    since: BTreeMap<LaneId, (Offset, TopologyStamp)>,
    /// The end of all that it has stored, whatever has become of that.
    stored: BTreeMap<LaneId, Offset>,
    asking: Every,
}

impl Copies {
    pub fn synced(&mut self, lane: LaneId, end: Offset) {
        let stored = self.stored.entry(lane).or_default();
        *stored = end.max(*stored);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if !self.asking.due(cx.now(), ASK_EVERY) {
            return;
        }
        self.since.retain(|_, &mut (_, then)| then == cx.topology_stamp());
        let has_new_lane = |node: &NodeId| {
            let mut lanes =
                cx.directory().listings().get(node).into_iter().flat_map(|it| &it.node_report.lanes);
            cx.directory().is_up(*node) && lanes.any(|lane| !self.since.contains_key(lane))
        };
        for node in partners(cx, cx.me()).filter(has_new_lane).collect::<Vec<_>>() {
            cx.send(node, Message::Tails(Tails::AskWritten { asker: cx.incarnation() }));
        }
    }

    /// `own` are the lanes of this process.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        primaries: &Primaries,
        own: [LaneId; 2],
        from: NodeId,
        it: Tails,
    ) {
        let taken = |lane| primaries.get(lane).map_or(0, |primary| primary.next());
        let answer = match it {
            Tails::AskWritten { asker } => Tails::Written {
                asker,
                topology: cx.topology_stamp(),
                lanes: own.map(|it| (it, taken(it))).into(),
            },
            Tails::Written { asker, topology, lanes } if asker == cx.incarnation() => {
                return lanes
                    .into_iter()
                    .for_each(|(lane, end)| _ = self.since.entry(lane).or_insert((end, topology)));
            }
            Tails::AskCopied { asker, topology: theirs, lanes } => {
                // The asker would wait in vain for a node that is down.
                let is_whole =
                    theirs == cx.topology_stamp() && partners(cx, from).all(|it| cx.directory().is_up(it));
                let end = |lane| {
                    let &(since, _) = self.since.get(&lane).filter(|it| is_whole && it.1 == theirs)?;
                    let writing =
                        cx.disk().writing().filter(|(it, _)| *it == lane).map(|(_, range)| range.end);
                    let had = [since, taken(lane), held(cx, lane), settled(cx, lane)];
                    writing.chain(had).chain(self.stored.get(&lane).copied()).max()
                };
                Tails::Copied {
                    asker,
                    lanes: lanes.into_iter().map(|it| (it, end(it).unwrap_or(Offset::MAX))).collect(),
                }
            }
            Tails::Written { .. } | Tails::Copied { .. } => return,
        };
        cx.send(from, Message::Tails(answer));
    }
}

/// A starting node's question about its old lanes. Until it is over the node stands still, so nobody learns of a batch that
/// it then discards.
pub struct TailRecovery {
    /// The lanes that may end in unsealed batches, and where those would start.
    tails: BTreeMap<LaneId, Offset>,
    unheard: BTreeSet<NodeId>,
    is_discarding: bool,
    until: Now,
    asking: Every,
}

impl TailRecovery {
    pub fn new(cx: &Context) -> Option<Self> {
        let own = cx.disk().held.keys().filter(|lane| lane.author() == cx.me());
        let tails: BTreeMap<_, _> = own
            .map(|&lane| (lane, settled(cx, lane)))
            .filter(|&(lane, from)| from < held(cx, lane))
            .collect();
        let unheard: BTreeSet<_> = partners(cx, cx.me()).collect();
        (!tails.is_empty() && !unheard.is_empty()).then(|| Self {
            tails,
            unheard,
            is_discarding: false,
            until: cx.now() + PATIENCE,
            asking: Every::default(),
        })
    }

    /// A partner's answer.
    pub fn copied(&mut self, cx: &mut Context, from: NodeId, asker: u64, lanes: Vec<(LaneId, Offset)>) {
        if asker == cx.incarnation() && self.unheard.remove(&from) {
            for (lane, end) in lanes {
                self.tails.entry(lane).and_modify(|from| *from = end.max(*from));
            }
            self.tails.retain(|&lane, from| *from < held(cx, lane));
            cx.wake_now();
        }
    }

    pub fn truncated(&mut self, cx: &mut Context, lane: LaneId, ranges: &Ranges) {
        for range in ranges.iter() {
            tracing::info!(%lane, ?range, "discarded writes that were never acknowledged");
            cx.note_discarded(lane, range);
        }
        self.tails.remove(&lane);
        cx.wake_now();
    }

    /// Whether it is over.
    pub fn advance(&mut self, cx: &mut Context, now: Now) -> bool {
        if self.tails.is_empty() || (!self.unheard.is_empty() && now >= self.until) {
            return true;
        }
        if self.unheard.is_empty() && !std::mem::replace(&mut self.is_discarding, true) {
            self.tails.iter().for_each(|(&lane, &from)| cx.submit(Job::Truncate { lane, from }));
        } else if self.asking.due(now, ASK_EVERY) {
            let lanes = self.tails.keys().copied().collect();
            let ask = Tails::AskCopied { asker: cx.incarnation(), topology: cx.topology_stamp(), lanes };
            self.unheard.iter().for_each(|&node| cx.send(node, Message::Tails(ask.clone())));
        }
        cx.sleep_until(now + ASK_EVERY);
        false
    }
}
