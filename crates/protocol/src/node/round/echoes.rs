//! How old the news in a poll may be. Its arrival says nothing, since it may have queued for seconds. But one that
//! confirms a node's answer to an earlier poll was sent after that answer.

use std::collections::VecDeque;
use std::time::Duration;

use super::roster::Roster;
use crate::wire::round::{Echo, Poll, Presence};
use crate::{Now, ms};

/// A node has this long to answer, or until the next poll.
const ANSWERS_IN: Duration = ms(100);

/// For a poll that follows the one at `last`.
pub fn echo(roster: &Roster, last: Now, now: Now) -> Echo {
    let since = last.min(now.saturating_sub(ANSWERS_IN));
    let behind = roster.attendees.iter().filter(|&(&node, attendee)| {
        roster.presence(node) == Presence::Up && attendee.report.as_ref().is_none_or(|it| it.polled < since)
    });
    Echo { sent: now, since, behind: behind.map(|(&node, _)| node).collect() }
}

/// When one cutter sent its last polls, and when this node answered each.
#[derive(Default)]
pub struct Echoes(VecDeque<(Now, Now)>);

impl Echoes {
    /// Notes the answer to `poll`, and gives the time of the earliest answer that the poll can confirm.
    pub fn answer(&mut self, now: Now, poll: &Poll) -> Option<Now> {
        self.0.retain(|&(sent, _)| sent >= poll.echo.since);
        let earliest = self.0.front().map(|&(_, answered)| answered);
        self.0.push_back((poll.echo.sent, now));
        earliest
    }
}
