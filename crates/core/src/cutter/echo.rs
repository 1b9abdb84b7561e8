//! What a poll says of the answers to earlier ones. [`crate::round::echoes`] tells how old its news is from that.

use std::time::Duration;

use plait_protocol::wire::round::{Echo, Presence};
use plait_protocol::{Now, ms};

use super::roster::Roster;

/// A node has this long to answer, or until the next poll.
const ANSWERS_IN: Duration = ms(100);

/// For a poll that follows the one at `last`. It confirms no answer unless the last published round `began` after the
/// cutter woke, since another may have published meanwhile.
pub fn echo(roster: &Roster, began: Now, last: Now, now: Now) -> Echo {
    let since = last.min(now.saturating_sub(ANSWERS_IN));
    let behind = roster.participants.iter().filter(|&(&node, participant)| {
        began < roster.woke
            || (roster.presence(node) == Presence::Up
                && participant.report.as_ref().is_none_or(|it| it.polled < since))
    });
    Echo { sent: now, since, behind: behind.map(|(&node, _)| node).collect() }
}
