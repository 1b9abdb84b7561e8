//! Discards the last batches that a node made before a crash, if they were never sealed.
//!
//! Nobody was told that they are saved, and the site has gone on without them. A delete among them would sort below all
//! that was written since, and void it.
//!
//! The node had stored the [terms](super::terms) whose copies it counted. So a batch was never sealed if the partner of
//! each says that it confirmed less, or is silent and has left that word with a [deputy](deputies). Without that proof it
//! stays: it may be the last copy of a write.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::disk::{Job, JobId};
use plait_model::terms::{Counted, TermId};
use plait_model::{LaneId, NodeId, Offset, Ranges};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::tails::Tails;
use plait_protocol::{Now, ms};

use super::primary::Primaries;
use super::terms::{TermKeeper, deputies};
use crate::state::context::Context;
use crate::state::pace::Every;

/// A start waits no longer for the others' answers.
const PATIENCE: Duration = ms(1500);
pub const ASK_EVERY: Duration = ms(100);

type Question = Vec<(LaneId, Option<TermId>)>;

/// How far some site has taken the lane, or an operator has given it up.
pub fn settled(cx: &Context, lane: LaneId) -> Offset {
    let cuts = cx.cuts().elsewhere.0.values().chain([&cx.cuts().known]).map(|cut| cut.upto(lane));
    let lost = cx.topology().lost.iter().filter(|lost| lost.lane == lane).map(|lost| lost.range.end);
    cuts.chain(lost).max().unwrap_or(0)
}

pub fn held(cx: &Context, lane: LaneId) -> Offset {
    cx.disk().held.get(&lane).map_or(0, |ranges| ranges.end())
}

pub fn note_discarded(cx: &mut Context, lane: LaneId, ranges: &Ranges) {
    for range in ranges.iter() {
        tracing::info!(%lane, ?range, "discarded writes that were never acknowledged");
        cx.note_discarded(lane, range);
    }
}

/// Answers a starting node.
pub fn answer(
    cx: &mut Context,
    (primaries, terms): (&Primaries, &TermKeeper),
    (to, asker): (NodeId, u64),
    is_restored: bool,
    (partner, question): (NodeId, Question),
) {
    let end = |(lane, term): (LaneId, Option<TermId>)| {
        // Terms from a backup may lack later ones, so the answer must then cover all that the site has published.
        let knows_enough = match partner == cx.me() {
            true => cx.is_caught_up() || (term.is_some() && !is_restored),
            false => cx.is_caught_up() && !is_restored,
        };
        let confirmed = term.map_or(Some(0), |term| terms.end_of(term)).filter(|_| knows_enough);
        let taken = primaries.get(lane).map_or(0, |primary| primary.next());
        (lane, confirmed.unwrap_or(Offset::MAX).max(taken).max(held(cx, lane)).max(settled(cx, lane)))
    };
    let lanes = question.into_iter().map(end).collect();
    cx.send(to, Message::Tails(Tails::Copied { asker, partner, lanes }));
}

enum Stage {
    Asking,
    Discarding,
    /// What stays may now be sealed with any partner, so the next start must not find the old terms.
    Saving(JobId),
    Done,
}

/// A starting node's question about the lanes of its last process. Until it is over the node stands still, so nobody
/// learns of a batch that it then discards.
pub struct TailRecovery {
    /// The lanes that may end in unsealed batches, and where those would start.
    tails: BTreeMap<LaneId, Offset>,
    unheard: BTreeMap<NodeId, Question>,
    /// What deputies have said of each partner's term in a lane.
    hearsay: BTreeMap<(NodeId, LaneId), Offset>,
    stage: Stage,
    until: Now,
    asking: Every,
}

impl TailRecovery {
    pub fn new(cx: &Context, counted: &BTreeMap<LaneId, Counted>) -> Option<Self> {
        let (mut tails, mut unheard) = (BTreeMap::new(), BTreeMap::<_, Question>::new());
        for (&lane, counted) in counted {
            let from = counted.from.max(settled(cx, lane));
            let mut asked: Vec<_> = counted.terms.iter().map(|(&node, &term)| (node, Some(term))).collect();
            // The disk may be an old one, so its word alone is not enough.
            if asked.is_empty() {
                asked.extend(cx.partners(lane).first().map(|&node| (node, None)));
            }
            if from < held(cx, lane) && !asked.is_empty() {
                tails.insert(lane, from);
                asked
                    .into_iter()
                    .for_each(|(node, term)| unheard.entry(node).or_default().push((lane, term)));
            }
        }
        let (until, asking, hearsay) = (cx.now() + PATIENCE, Every::default(), BTreeMap::new());
        (!tails.is_empty()).then_some(Self { tails, unheard, hearsay, stage: Stage::Asking, until, asking })
    }

    /// An answer from a partner or its deputy.
    pub fn copied(
        &mut self,
        cx: &mut Context,
        (from, partner): (NodeId, NodeId),
        asker: u64,
        lanes: Vec<(LaneId, Offset)>,
    ) {
        if asker != cx.incarnation() {
            return;
        }
        if from != partner {
            for (lane, end) in lanes.into_iter().filter(|&(_, end)| end != Offset::MAX) {
                self.hearsay.entry((partner, lane)).and_modify(|it| *it = end.max(*it)).or_insert(end);
            }
        } else if self.unheard.remove(&from).is_some() {
            for (lane, end) in lanes {
                self.tails.entry(lane).and_modify(|from| *from = end.max(*from));
            }
            self.tails.retain(|&lane, from| *from < held(cx, lane));
            self.unheard.retain(|_, question| question.iter().any(|(lane, _)| self.tails.contains_key(lane)));
            cx.wake_now();
        }
    }

    pub fn truncated(&mut self, cx: &mut Context, lane: LaneId, ranges: &Ranges) {
        note_discarded(cx, lane, ranges);
        self.tails.remove(&lane);
        cx.wake_now();
    }

    pub fn saved(&mut self, cx: &mut Context, id: JobId) {
        if matches!(self.stage, Stage::Saving(job) if job <= id) {
            self.stage = Stage::Done;
            cx.wake_now();
        }
    }

    /// Whether it is over.
    pub fn advance(&mut self, cx: &mut Context, terms: &mut TermKeeper, now: Now) -> bool {
        if matches!(self.stage, Stage::Asking) && (self.unheard.is_empty() || now >= self.until) {
            for (partner, question) in std::mem::take(&mut self.unheard) {
                for (lane, _) in question {
                    let end = self.hearsay.get(&(partner, lane)).copied().unwrap_or(Offset::MAX);
                    self.tails.entry(lane).and_modify(|from| *from = end.max(*from));
                }
            }
            self.tails.retain(|&lane, from| *from < held(cx, lane));
            self.tails.iter().for_each(|(&lane, &from)| cx.submit(Job::Truncate { lane, from }));
            self.stage = Stage::Discarding;
        }
        if matches!(self.stage, Stage::Discarding) && self.tails.is_empty() {
            self.stage = Stage::Saving(terms.save(cx));
        }
        if self.asking.due(now, ASK_EVERY) {
            for (&partner, question) in &self.unheard {
                let ask = Tails::AskCopied {
                    asker: cx.incarnation(),
                    partner,
                    is_restored: cx.is_a_copy(),
                    lanes: question.clone(),
                };
                if now + PATIENCE / 2 >= self.until {
                    for deputy in deputies(cx, cx.me(), partner) {
                        cx.send(deputy, Message::Tails(ask.clone()));
                    }
                }
                cx.send(partner, Message::Tails(ask));
            }
        }
        cx.sleep_until(now + ASK_EVERY);
        matches!(self.stage, Stage::Done)
    }
}
