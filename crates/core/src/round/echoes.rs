//! How old the news in a poll may be. Its arrival says nothing, since it may have queued for seconds. But one that
//! confirms a node's answer to an earlier poll was sent after that answer.

use std::collections::VecDeque;

use plait_protocol::Now;
use plait_protocol::wire::round::Poll;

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
