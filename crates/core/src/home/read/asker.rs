//! Puts questions to index replicas: many in one message, and to the twin when one is slow.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::query::{Answer, Ask};
use plait_model::{Cut, NodeId, ShardId, View};
use plait_protocol::Now;
use plait_protocol::wire::peer::{CutRef, Message, RequestId, Scope, Unanswered};

use super::hedge::{Avoided, HEDGE_AFTER};
use crate::lane::primary::Primaries;
use crate::state::context::Context;
use crate::state::pace::backoff;

/// A message carries this many look-ups. A question that is answered with a page counts for several.
const MOST_WEIGHT: usize = 256;
/// An ask is compared with this many before it, so that a crowd with one question shares the answer.
const LOOK_BACK: usize = 8;

/// Says which reading an answer is for, and where it goes.
pub type Tag = (u64, usize);

/// A scope, with the cuts that it may only name.
#[derive(Clone)]
pub struct Frame {
    pub scope: Scope,
    pub view: View,
    pub since: Option<Arc<Cut>>,
}

struct Question {
    shard: ShardId,
    frame: Arc<Frame>,
    /// For each ask, who made it first; and who else wants its answer, by its place.
    tags: Vec<Tag>,
    sharers: Vec<(Tag, usize)>,
    asks: Vec<Ask>,
    weight: usize,
    has_pages: bool,
    /// Its asks are about several containers.
    is_mixed: bool,
    attempts: u32,
    /// The replica did not know a cut by its name.
    spell_out: bool,
    retry_at: Now,
    last_asked: Option<NodeId>,
}

impl Question {
    fn add(&mut self, tag: Tag, ask: Ask, weight: usize) {
        match self.asks.iter().enumerate().rev().take(LOOK_BACK).find(|(_, asked)| **asked == ask) {
            Some((at, _)) => {
                self.sharers.push((tag, at));
                self.weight += 1;
            }
            None => {
                self.has_pages |= weight > 1;
                self.is_mixed |= ask.container != self.asks[0].container;
                self.tags.push(tag);
                self.asks.push(ask);
                self.weight += weight;
            }
        }
    }

    fn send(&mut self, cx: &mut Context, id: RequestId, avoided: &Avoided) {
        let mut replicas = cx.directory().replicas(self.shard).to_vec();
        // Other readers of a shard start with its other replica.
        let spread = |node: NodeId| (node.number ^ cx.me().number) & 1;
        replicas.sort_by_key(|&(node, ready)| {
            let is_slow = avoided.has(cx.now(), node) || (node != cx.me() && cx.directory().is_slow(node));
            (Some(node) == self.last_asked, !ready, is_slow, node != cx.me(), spread(node))
        });
        self.retry_at = cx.now() + backoff(HEDGE_AFTER, self.attempts);
        self.attempts += 1;
        let Some(&(node, _)) = replicas.first() else { return };
        self.last_asked = Some(node);
        let Frame { scope, view, since } = &*self.frame;
        let scope = match self.spell_out {
            true => Scope {
                cut: CutRef::Whole(view.cut.clone()),
                ahead: view.ahead.clone(),
                since: since.clone().map(CutRef::Whole),
            },
            false => scope.clone(),
        };
        cx.send(node, Message::Query { id, shard: self.shard, scope, asks: self.asks.clone() });
    }
}

/// A question with its answers, or with the first of them if they have much metadata.
pub struct Answered {
    pub shard: ShardId,
    pub frame: Arc<Frame>,
    /// As in [`Question`].
    pub tags: Vec<Tag>,
    pub sharers: Vec<(Tag, usize)>,
    pub answers: Vec<Answer>,
    /// What has to be asked again.
    pub left: Vec<(Tag, Ask)>,
}

#[derive(Default)]
pub struct Asker {
    unsent: BTreeMap<ShardId, Vec<Question>>,
    sent: BTreeMap<RequestId, Question>,
    avoided: Avoided,
    /// When a replica last said that it was busy.
    pub put_off_at: Now,
}

impl Asker {
    pub fn ask(&mut self, cx: &mut Context, tag: Tag, shard: ShardId, frame: &Arc<Frame>, ask: Ask) {
        let weight = if ask.query.is_look_up() { 1 } else { 8 };
        let questions = self.unsent.entry(shard).or_default();
        let same = |other: &Arc<Frame>| Arc::ptr_eq(other, frame) || other.scope == frame.scope;
        // Pages wait for their container's turn.
        let may_join = |it: &Question| {
            (it.asks[0].container == ask.container && !it.is_mixed) || (weight == 1 && !it.has_pages)
        };
        match questions
            .iter_mut()
            .rev()
            .take(LOOK_BACK)
            .find(|it| it.weight + weight <= MOST_WEIGHT && may_join(it) && same(&it.frame))
        {
            Some(question) => question.add(tag, ask, weight),
            None => questions.push(Question {
                shard,
                frame: frame.clone(),
                tags: vec![tag],
                sharers: Vec::new(),
                asks: vec![ask],
                weight,
                has_pages: weight > 1,
                is_mixed: false,
                attempts: 0,
                spell_out: false,
                retry_at: cx.now(),
                last_asked: None,
            }),
        }
        cx.wake_now();
    }

    pub fn send(&mut self, cx: &mut Context, primaries: &mut Primaries) {
        for mut question in self.unsent.values_mut().flat_map(|questions| questions.drain(..)) {
            let id = cx.next_id();
            primaries.feed_now(cx, question.shard, &question.frame.view.ahead);
            question.send(cx, id, &self.avoided);
            self.sent.insert(id, question);
        }
    }

    pub fn answered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: RequestId,
        answers: Result<Vec<Answer>, Unanswered>,
    ) -> Option<Answered> {
        let question = self.sent.get_mut(&id)?;
        if matches!(answers, Err(Unanswered::Busy)) {
            self.put_off_at = cx.now();
        }
        match answers {
            Ok(answers) if (1..=question.tags.len()).contains(&answers.len()) => {
                let Question { shard, frame, tags, sharers, asks, .. } = self.sent.remove(&id)?;
                let askers = sharers.iter().copied().chain(tags.iter().copied().zip(0..));
                let left = askers.filter(|&(_, at)| at >= answers.len());
                let left = left.map(|(tag, at)| (tag, asks[at].clone())).collect();
                return Some(Answered { shard, frame, tags, sharers, answers, left });
            }
            Err(Unanswered::UnknownCut) if !question.spell_out => {
                (question.spell_out, question.last_asked, question.attempts) =
                    (true, None, question.attempts - 1);
                question.send(cx, id, &self.avoided);
            }
            _ if question.last_asked == Some(from) && question.attempts == 1 => {
                question.send(cx, id, &self.avoided)
            }
            _ => {}
        }
        None
    }

    /// Asks again what is overdue, unless nobody wants it any more.
    pub fn tick(&mut self, cx: &mut Context, is_wanted: impl Fn(u64) -> bool) {
        self.sent.retain(|&id, question| {
            if cx.now() < question.retry_at {
                return true;
            }
            let mut tags = question.tags.iter().chain(question.sharers.iter().map(|(tag, _)| tag));
            let wanted = tags.any(|&(reading, _)| is_wanted(reading));
            if wanted {
                self.avoided.add(cx.now(), question.last_asked);
                question.send(cx, id, &self.avoided);
            }
            wanted
        });
    }
}
