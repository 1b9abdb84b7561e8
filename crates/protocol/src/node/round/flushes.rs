//! Other sites' flushes. One is done when a closed cut covers it and this site holds a copy of all of
//! that cut now, on disks that will not give it up.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{Cut, NodeId, Position};

use super::census::Census;
use super::roster::Roster;
use crate::node::context::Context;
use crate::wire::floor::Assurance;
use crate::wire::peer::{Message, RequestId};
use crate::wire::round::Presence;
use crate::{Now, ms};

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
    assurance: Assurance,
    asked: Now,
}

impl Ask {
    fn counts(&self, roster: &Roster, node: NodeId) -> bool {
        let attendee = &roster.attendees[&node];
        roster.presence(node) == Presence::Up
            && attendee.has_reported_after(self.round)
            && attendee.report.as_ref().is_some_and(|report| report.assurance >= self.assurance)
    }
}

#[derive(Default)]
pub struct Flushes(BTreeMap<Flush, Ask>);

impl Flushes {
    pub fn ask(&mut self, now: Now, round: u64, flush: Flush, losses: u32, assurance: Assurance) {
        let round = self.0.get(&flush).map_or(round, |ask| ask.round);
        self.0.insert(flush, Ask { round, losses, assurance, asked: now });
    }

    pub fn expire(&mut self, now: Now) {
        self.0.retain(|_, ask| now < ask.asked + KEPT);
    }

    /// Answers those that are done at `cut`, and says whether another round might finish more.
    pub fn answer(&mut self, cx: &mut Context, roster: &Roster, round: u64, cut: &Cut) -> bool {
        let (mut verdicts, mut wants_round) = (BTreeMap::new(), false);
        self.0.retain(|&(node, position, id), ask| {
            let holds = || {
                let census = Census::of(roster, |node| ask.counts(roster, node));
                census.holds(cx, cut, ask.losses as usize)
            };
            let covered = cut.contains(position);
            let done =
                covered && *verdicts.entry((ask.round, ask.losses, ask.assurance)).or_insert_with(holds);
            wants_round |= covered && !done && round < ask.round + HASTENED;
            if done {
                cx.send(node, Message::Flushed(id));
            }
            !done
        });
        wants_round
    }
}
