//! Asks every node of the site about some names, for all the home nodes that want to know at the time.
//!
//! A process speaks for the lanes that it writes. Any other lane, such as a silent node's or an earlier process's, must
//! have nothing beyond the published cut on the disks that answer. Otherwise only a read barrier can tell. If all
//! nodes answer, what lies on one disk alone does not count: that may never be sealed, and readers must not wait for it.
//!
//! The published cuts of all nodes have all that the site has shown. So have the stored cuts of a majority, as in a
//! [probe](probes).

use std::collections::{BTreeMap, BTreeSet};

use plait_model::status::WitnessState;
use plait_model::{CutName, LaneId, NodeId, Ranges};
use plait_protocol::Now;
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::unpublished::{Found, NameKey, Unpublished};

use super::names::Names;
use crate::round::probes;
use crate::state::context::Context;
use crate::state::pace::Pacer;

/// One inquiry takes no more askers once it has this many keys.
const MOST_KEYS: usize = 1 << 16;

type Question = (RequestId, BTreeSet<NameKey>);

#[derive(Default)]
struct Inquiry {
    askers: Vec<(NodeId, Question)>,
    since: Now,
    heard: BTreeMap<NodeId, WitnessState>,
    /// How many nodes were listed as up.
    expected: usize,
    found: Found,
    known: BTreeSet<Option<CutName>>,
    spoken_for: BTreeSet<LaneId>,
    /// What any disk has, and what two have.
    held: BTreeMap<LaneId, [Ranges; 2]>,
    has_new_node: bool,
}

#[derive(Default)]
pub struct Agent {
    /// They wait for the next inquiry. One that is under way may have older answers.
    queued: BTreeMap<NodeId, Question>,
    pacer: Pacer,
    inquiries: BTreeMap<RequestId, Inquiry>,
}

pub fn send(cx: &mut Context, to: NodeId, message: Unpublished) {
    cx.send(to, Message::Unpublished(message));
}

/// This node's part in an inquiry. `writing` are the lanes that it has open.
pub fn answer(cx: &mut Context, names: &Names, writing: [LaneId; 2], to: NodeId, (id, keys): Question) {
    let Some((found, (_, cut))) = names.find(cx, &keys).zip(cx.cuts().published.as_ref()) else { return };
    let own: Vec<_> = names.lanes().filter(|lane| !writing.contains(lane)).chain(writing).collect();
    let is_open = |&(lane, ranges): &(&LaneId, &Ranges)| {
        lane.author().site == cx.me().site && ranges.end() > cut.upto(*lane) && !own.contains(lane)
    };
    let held = cx.disk().held.iter().filter(is_open).map(|(&lane, ranges)| (lane, ranges.clone())).collect();
    let (known, is_witness) = (cx.cuts().known_name, cx.doubt().is_none());
    let is_new = !is_witness && cx.now() < names.since + cx.pace().suspicion * 5;
    send(cx, to, Unpublished::OfNode { id, found, own, held, known, is_witness, is_new });
}

impl Inquiry {
    /// Whether the answers have all that a lenient read barrier would find. `None` while that may yet come true.
    fn is_complete(&mut self, cx: &Context) -> Option<bool> {
        if self.heard.len() < cx.majority().max(self.expected - self.expected.div_ceil(3)) {
            return None;
        }
        let state = |node| self.heard.get(&node).copied().unwrap_or(WitnessState::Silent);
        let has_all = cx.members().all(|node| self.heard.contains_key(&node) || !cx.directory().is_up(node));
        if !has_all && !cx.site().hiding(state).is_empty() {
            return None;
        }
        self.held.retain(|lane, _| !self.spoken_for.contains(lane));
        let has_every_disk = cx.members().all(|node| self.heard.contains_key(&node));
        if self.held.is_empty() && has_every_disk {
            return Some(true);
        }
        // A node leaves out what its own cut has, which would look like a gap at an earlier one.
        let (name, cut) = cx.cuts().published.as_ref()?;
        if !self.known.iter().all(|known| known.is_some_and(|it| cut.covers_name(it))) {
            return None;
        }
        let copies = usize::from(has_every_disk && !self.has_new_node);
        if self.held.iter().any(|(&lane, held)| held[copies].run_from(cut.upto(lane)) > cut.upto(lane)) {
            return has_all.then_some(false);
        }
        self.found.floors = [*name].into();
        Some(true)
    }

    fn tell(&mut self, cx: &mut Context, is_complete: bool) {
        for (to, (id, keys)) in std::mem::take(&mut self.askers) {
            let hits = self.found.hits.iter().filter(|(key, ..)| keys.contains(key)).copied();
            let found =
                is_complete.then(|| Found { floors: self.found.floors.clone(), hits: hits.collect() });
            send(cx, to, Unpublished::OfSite { id, found });
        }
    }
}

impl Agent {
    pub fn asked(&mut self, cx: &mut Context, from: NodeId, question: Question) {
        self.queued.insert(from, question);
        cx.wake_now();
    }

    pub fn answered(&mut self, cx: &mut Context, from: NodeId, answer: Unpublished) {
        if let Unpublished::OfNode { id, found, own, held, known, is_witness, is_new } = answer
            && let Some(inquiry) = self.inquiries.get_mut(&id).filter(|it| !it.heard.contains_key(&from))
        {
            inquiry.heard.insert(from, WitnessState::of_one_that_answers(!is_witness));
            inquiry.found.floors.extend(found.floors);
            inquiry.found.hits.extend(found.hits);
            inquiry.known.insert(known);
            inquiry.has_new_node |= is_new;
            inquiry.spoken_for.extend(own);
            for (lane, ranges) in held {
                let [once, twice] = inquiry.held.entry(lane).or_default();
                ranges.iter().flat_map(|range| once.within(range)).for_each(|range| twice.insert(range));
                ranges.iter().for_each(|range| once.insert(range));
            }
            cx.wake_now();
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.inquiries.retain(|_, inquiry| match inquiry.is_complete(cx) {
            Some(is_complete) => {
                inquiry.tell(cx, is_complete);
                false
            }
            None => cx.now() < inquiry.since + cx.pace().heartbeat,
        });
        if self.queued.is_empty() {
            return;
        } else if cx.now() < self.pacer.next() {
            return cx.wake_at(self.pacer.next());
        }
        let (mut keys, mut askers) = (BTreeSet::new(), Vec::new());
        while keys.len() < MOST_KEYS
            && let Some((from, question)) = self.queued.pop_first()
        {
            keys.extend(&question.1);
            askers.push((from, question));
        }
        let (id, nodes) = (cx.next_id(), Vec::from_iter(cx.members()));
        let others = askers.iter().map(|(from, _)| from).chain(&nodes).filter(|&&node| node != cx.me());
        self.pacer.book(cx.now(), probes::gap(cx, others.count()));
        let expected = nodes.iter().filter(|&&node| cx.directory().is_up(node)).count();
        self.inquiries.insert(id, Inquiry { askers, since: cx.now(), expected, ..Inquiry::default() });
        nodes.into_iter().for_each(|node| send(cx, node, Unpublished::AskNode { id, keys: keys.clone() }));
        if !self.queued.is_empty() {
            cx.wake_now();
        }
    }
}
