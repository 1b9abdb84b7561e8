//! Finds out the site's time for sessions, so that their writes sort after all that is published.
//!
//! It comes from a round that began later or, if the cutter is slow, straight from a majority. Without a
//! majority writes go on all the same, by a guess, but only at a node that could get them acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use plait_model::{NodeId, Time};
use plait_protocol::wire::client::{CallId, GUESS_AFTER};
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::round::Ticket;
use plait_protocol::{Now, ms};

use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::placement::meet_every_majority;

/// With the half second for which a session relies on an answer, this makes the second of the guarantees.
pub const RECENT: Duration = ms(500);

/// A call, or else the connection's greeting.
pub type Asker = (ConnId, Option<CallId>);

#[derive(Clone, Copy, PartialEq)]
pub enum Answer {
    /// No published write has a later time.
    Known(Time),
    /// The node reaches a partner, but no majority.
    Guess(Time),
    /// The site cannot know what it has published.
    Waiting,
    /// The node reaches no other machine.
    Alone,
}

struct Question {
    ticket: Ticket,
    since: Now,
    is_first: bool,
}

/// One question to all nodes, for those who had asked by then.
struct Survey {
    id: RequestId,
    since: Now,
    repeated: Now,
    /// Those that have caught up, and have answered.
    heard: BTreeSet<NodeId>,
    has_partner: bool,
    time: Time,
}

#[derive(Default)]
pub struct Clock {
    waiting: BTreeMap<Asker, Question>,
    /// The lowest ticket among them.
    lowest: Option<Ticket>,
    survey: Option<Survey>,
    /// The outcome of the last survey that heard enough nodes, and when that began.
    surveyed: Option<(Time, Now)>,
    answers: Vec<(Asker, Answer)>,
}

impl Clock {
    /// The answer for a session that has heard the time before, if it takes no waiting.
    pub fn recent(&self, cx: &Context, voter: &Voter) -> Option<Answer> {
        if voter.is_in_touch(cx, RECENT) {
            return Some(Answer::Known(cx.cuts().known.time));
        }
        let surveyed = self.surveyed.filter(|&(_, since)| cx.now() < since + RECENT);
        surveyed.map(|(time, _)| Answer::Known(time))
    }

    /// `ticket` was drawn after the question came.
    pub fn ask(&mut self, cx: &mut Context, asker: Asker, ticket: Ticket, is_first: bool) {
        self.waiting.insert(asker, Question { ticket, since: cx.now(), is_first });
        self.lowest.get_or_insert(ticket);
        cx.wake_now();
    }

    pub fn cancel(&mut self, askers: RangeInclusive<Asker>) {
        self.waiting.extract_if(askers, |_, _| true).for_each(drop);
    }

    fn answer(&mut self, answer: Answer, is_for: impl Fn(Asker, &Question) -> bool) {
        let answered = self.waiting.extract_if(.., |&asker, question| is_for(asker, question));
        self.answers.extend(answered.map(|(asker, _)| (asker, answer)));
        self.lowest = self.waiting.values().map(|question| question.ticket).min();
    }

    pub fn take_answers(&mut self, cx: &Context, voter: &Voter) -> Vec<(Asker, Answer)> {
        if self.lowest.is_some_and(|ticket| voter.is_served(ticket)) {
            self.answer(Answer::Known(cx.cuts().known.time), |_, question| voter.is_served(question.ticket));
        }
        if self.lowest.is_some() && voter.site_is_waiting(cx) {
            self.answer(Answer::Waiting, |_, _| true);
        }
        std::mem::take(&mut self.answers)
    }

    /// `time` is `None` from a node that has not caught up.
    pub fn heard(&mut self, cx: &mut Context, from: NodeId, id: RequestId, time: Option<Time>) {
        let Some(survey) = self.survey.as_mut().filter(|survey| survey.id == id) else { return };
        survey.has_partner |= cx.machine(from) != cx.machine(cx.me());
        survey.heard.extend(time.map(|_| from));
        survey.time = survey.time.max(time.unwrap_or(0));
        if meet_every_majority(cx, survey.heard.len()) {
            let Survey { since, time, .. } = *survey;
            (self.survey, self.surveyed) = (None, Some((time, since)));
            self.answer(Answer::Known(time), |_, question| question.since < since);
            cx.wake_now();
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let (now, is_stale) = (cx.now(), voter.is_stale(cx));
        self.survey.take_if(|survey| self.waiting.values().all(|question| question.since >= survey.since));
        let is_due = |it: &Question| !it.is_first || is_stale || now > it.since + cx.pace().suspicion;
        if self.survey.is_none() && self.waiting.values().any(is_due) {
            let (id, heard) = (cx.next_id(), BTreeSet::new());
            self.survey =
                Some(Survey { id, since: now, repeated: Now::ZERO, heard, has_partner: false, time: 0 });
        }
        let Some(survey) = &mut self.survey else { return };
        if now > survey.repeated + cx.pace().suspicion / 2 {
            survey.repeated = now;
            let unheard: Vec<_> = cx.members().filter(|node| !survey.heard.contains(node)).collect();
            unheard.into_iter().for_each(|node| cx.send(node, Message::AskTime(survey.id)));
        }
        let Survey { since, has_partner, time, .. } = *survey;
        // A greeting need not wait, since a session that is welcomed with a guess asks again before it writes.
        let patience = |(_, call): Asker, question: &Question| match call {
            _ if !is_stale => GUESS_AFTER,
            Some(_) if !has_partner => cx.pace().suspicion,
            Some(_) if question.is_first => GUESS_AFTER,
            _ => cx.pace().heartbeat,
        };
        let is_over =
            |asker, question: &Question| now > since.max(question.since) + patience(asker, question);
        self.answer(if has_partner { Answer::Guess(time) } else { Answer::Alone }, is_over);
    }
}

/// Answers another node's question.
pub fn tell_time(cx: &mut Context, to: NodeId, id: RequestId) {
    cx.send(to, Message::Time { id, time: cx.is_caught_up().then_some(cx.cuts().known.time) })
}
