//! Other sites' flushes, and the site's own while it may lack bytes. One is done when a stored cut covers it and this site holds a copy of all of
//! that cut now, with the bytes that its records name.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{Cut, NodeId, Position};
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::round::Presence;
use plait_protocol::{Now, ms};

use super::checks::{Checks, Moment, Wanted};
use super::roster::Roster;
use crate::state::context::Context;

/// A node that still wants a flush asks again before this.
const KEPT: Duration = ms(2000);
/// A flush that is covered and lacks a copy hastens this many rounds.
const HASTENED: u64 = 8;

/// Who flushes what, in which call.
pub type Flush = (NodeId, Position, RequestId);

struct Ask {
    /// Only reports to later rounds show what the site holds now.
    round: u64,
    losses: u32,
    /// The cut's last doubt when it first covered the flush, and when that was.
    covered: Option<(Moment, Moment)>,
    asked: Now,
    /// The last neighbour that passed it on.
    via: Option<NodeId>,
    /// By the cut of the round under way.
    is_done: bool,
    lacks_copies: bool,
}

impl Ask {
    fn counts(&self, roster: &Roster, node: NodeId) -> bool {
        roster.presence(node) == Presence::Up && roster.participants[&node].has_reported_after(self.round)
    }
}

#[derive(Default)]
pub struct Flushes(BTreeMap<Flush, Ask>);

impl Flushes {
    pub fn ask(&mut self, cx: &Context, round: u64, flush: Flush, losses: u32, via: NodeId) {
        let new = Ask {
            round,
            losses,
            covered: None,
            asked: cx.now(),
            via: None,
            is_done: false,
            lacks_copies: false,
        };
        let ask = self.0.entry(flush).or_insert(new);
        (ask.asked, ask.via) = (cx.now(), Some(via).filter(|&via| via != cx.me()).or(ask.via));
    }

    pub fn expire(&mut self, now: Now) {
        self.0.retain(|_, ask| now < ask.asked + KEPT);
    }

    /// Finds those that are done at `cut`, and says whether another round might finish more.
    pub fn judge(
        &mut self,
        cx: &mut Context,
        roster: &Roster,
        checks: &mut Checks,
        round: u64,
        cut: &Cut,
    ) -> bool {
        // Below the prepared floor, as a new site can be, it could show nothing if the other were lost.
        if self.0.is_empty() || !cut.covers(&cx.floor().pledge.prepared_floor) {
            return false;
        }
        let (mut verdicts, mut wants_round) = (BTreeMap::new(), false);
        let now = cx.next_id();
        for (&(_, position, _), ask) in &mut self.0 {
            if !cut.contains(position) {
                continue;
            }
            let (since, covered) = *ask.covered.get_or_insert((checks.doubted, now));
            ask.is_done = *verdicts.entry((ask.round, ask.losses, covered)).or_insert_with(|| {
                let wanted = Wanted::ShownAfter(covered);
                let copies = checks.copies(roster, since, wanted, |node| ask.counts(roster, node));
                let holds = copies.holds(cx, cut, ask.losses as usize);
                if holds || round <= ask.round {
                } else if checks.has_metadata_only_copies(cx, roster) {
                    checks.await_sweeps(cx.now(), covered);
                } else if checks.are_pending(roster, since) {
                    checks.await_sweeps(cx.now(), since);
                }
                holds
            });
            ask.lacks_copies = round >= ask.round + HASTENED;
            wants_round |= !ask.is_done && round < ask.round + HASTENED;
        }
        wants_round
    }

    /// Whether one that the cut covers has been judged in vain.
    pub fn lack_copies(&self) -> bool {
        self.0.values().any(|ask| ask.lacks_copies && !ask.is_done)
    }

    pub fn done(&self) -> impl Iterator<Item = Position> {
        self.0.iter().filter(|(_, ask)| ask.is_done).map(|(&(_, position, _), _)| position)
    }

    /// Answers them, once a majority has stored that cut. A later cutter might not let the same logs in.
    pub fn confirm(&mut self, cx: &mut Context) {
        for ((node, _, id), ask) in self.0.extract_if(.., |_, ask| ask.is_done) {
            cx.send(node, Message::Flushed(id));
            if let Some(via) = ask.via {
                cx.send(via, Message::PassOnFlushed(node, id));
            }
        }
    }
}
