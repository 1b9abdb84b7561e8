//! Keeps the node's [terms](plait_model::terms): those that it counts as an author, and those that it serves as a partner.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::disk::{Job, JobId};
use plait_model::terms::{Counted, Term, TermId, Terms};
use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::tails::Tails;
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// A term is in use for this long after a copy, whatever the directory says of the other node.
const IN_USE_FOR: Duration = ms(500);
/// So many ended terms are remembered.
const MOST_ENDED: usize = 512;

/// The nodes that keep a partner's accounts too: the next two after it that are on neither its machine nor the author's.
pub fn deputies(cx: &Context, author: NodeId, partner: NodeId) -> Vec<NodeId> {
    let is_apart = |&node: &NodeId| [author, partner].iter().all(|&it| cx.machine(it) != cx.machine(node));
    let mut deputies: Vec<_> = cx.members().filter(is_apart).collect();
    deputies.sort_by_key(|node| node.number.wrapping_sub(partner.number));
    deputies.truncate(2);
    deputies
}

/// A partner's word that it has synced a copy.
pub struct Confirmation {
    pub by: NodeId,
    pub lane: LaneId,
    pub range: Range<Offset>,
    pub term: TermId,
    pub restarts: u32,
}

/// A term that this node counts.
struct Counting {
    term: Term,
    used_at: Now,
    /// The job that stores it.
    stored_by: JobId,
}

#[derive(Default)]
pub struct TermKeeper {
    terms: Terms,
    /// Of the last job that is done.
    saved: JobId,
    counting: BTreeMap<(LaneId, NodeId), Counting>,
    /// Those whose term is not on the disk yet.
    waiting: Vec<(JobId, Confirmation)>,
    /// The directory's count, as of the last tick.
    restarts: u32,
    /// The terms that it serves, and when each was last used.
    serving: BTreeMap<LaneId, (Term, Now)>,
}

impl TermKeeper {
    pub fn new(mut terms: Terms, own: [LaneId; 2]) -> Self {
        terms.counted = own.map(|lane| (lane, Counted::default())).into();
        Self { terms, ..Self::default() }
    }

    /// The first call replaces what the last process had counted.
    pub fn save(&mut self, cx: &mut Context) -> JobId {
        let id = cx.next_id();
        cx.submit(Job::SaveTerms { id, terms: Arc::new(self.terms.clone()) });
        id
    }

    pub fn begin_lane(&mut self, cx: &mut Context, lane: LaneId) {
        self.terms.counted.insert(lane, Counted::default());
        self.save(cx);
    }

    /// What is left of the lane may now be sealed with any partner.
    pub fn end_lane(&mut self, cx: &mut Context, lane: LaneId) {
        self.terms.counted.remove(&lane);
        self.counting.retain(|&(counted, _), _| counted != lane);
        self.save(cx);
    }

    /// Gives the confirmations that count now.
    pub fn saved(&mut self, id: JobId) -> Vec<Confirmation> {
        self.saved = self.saved.max(id);
        self.waiting.extract_if(.., |(job, _)| *job <= id).map(|(_, it)| it).collect()
    }

    /// Gives the confirmation back, unless its term has to be stored first. Then [`Self::saved`] does.
    pub fn screen(&mut self, cx: &mut Context, it: Confirmation) -> Option<Confirmation> {
        let key = (it.lane, it.by);
        if self.counting.get(&key).is_none_or(|counting| counting.term.id != it.term) {
            self.stop_counting(key);
            let Some(counted) = self.terms.counted.get_mut(&it.lane) else { return Some(it) };
            counted.terms.insert(it.by, it.term);
            let (term, stored_by) = (Term { id: it.term, end: 0 }, self.save(cx));
            self.counting.insert(key, Counting { term, used_at: cx.now(), stored_by });
        }
        let counting = self.counting.get_mut(&key).expect("it was inserted");
        (counting.term.end, counting.used_at) = (counting.term.end.max(it.range.end), cx.now());
        if counting.stored_by <= self.saved {
            return Some(it);
        }
        self.waiting.push((counting.stored_by, it));
        None
    }

    fn stop_counting(&mut self, key @ (lane, partner): (LaneId, NodeId)) {
        if let Some((old, counted)) = self.counting.remove(&key).zip(self.terms.counted.get_mut(&lane)) {
            counted.from = counted.from.max(old.term.end);
            counted.terms.remove(&partner);
        }
    }

    /// The term in which this node confirms to its author that it has the lane up to `end`.
    pub fn confirm(&mut self, cx: &mut Context, lane: LaneId, end: Offset) -> TermId {
        let now = cx.now();
        let (term, used_at) =
            self.serving.entry(lane).or_insert_with(|| (Term { id: cx.random(), end }, now));
        (term.end, *used_at) = (term.end.max(end), now);
        term.id
    }

    /// How far this node has confirmed copies in the term, unless it has forgotten that.
    pub fn end_of(&self, id: TermId) -> Option<Offset> {
        let mut known = self.serving.values().map(|(term, _)| term).chain(&self.terms.ended);
        known.find(|term| term.id == id).map(|term| term.end)
    }

    /// Leaves no proof to depend on a process that is gone, or on this one once an author is.
    pub fn tick(&mut self, cx: &mut Context) {
        let has_restarts = std::mem::replace(&mut self.restarts, cx.directory().restarts) != self.restarts;
        let is_unused = |used_at| cx.now() > used_at + IN_USE_FOR;
        let is_gone = |&(&(_, partner), it): &(&_, &Counting)| {
            has_restarts || (is_unused(it.used_at) && !cx.directory().is_up(partner))
        };
        let gone: Vec<_> = self.counting.iter().filter(is_gone).map(|(&key, _)| key).collect();
        let is_over = |&lane: &_, &mut (_, at): &mut _| is_unused(at) && !cx.directory().is_authored(lane);
        let ended: Vec<_> =
            self.serving.extract_if(.., is_over).map(|(lane, (term, _))| (lane, term)).collect();
        if gone.is_empty() && ended.is_empty() {
            return;
        }
        gone.into_iter().for_each(|key| self.stop_counting(key));
        for &(lane, term) in &ended {
            for deputy in deputies(cx, lane.author(), cx.me()) {
                cx.send(deputy, Message::Tails(Tails::Ended(term)));
            }
        }
        self.remember(cx, ended.into_iter().map(|(_, term)| term));
    }

    /// Stores the accounts of terms that this node or another has ended.
    pub fn remember(&mut self, cx: &mut Context, ended: impl IntoIterator<Item = Term>) {
        self.terms.ended.extend(ended);
        self.terms.ended.drain(..self.terms.ended.len().saturating_sub(MOST_ENDED));
        self.save(cx);
    }
}
