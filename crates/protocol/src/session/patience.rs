//! Decides when a session gives up on its home node. A wrong guess costs a reconnection, never an answer.

use std::time::Duration;

use crate::{Now, ms};

/// Silence before a ping while an answer is due, and while calls only wait for something to happen.
const PING_AFTER: Duration = ms(60);
const PING_AFTER_IDLE: Duration = ms(400);
const PONG_WITHIN: Duration = ms(140);
/// However slow its writes have been, a node that answers nothing for this long is probably gone.
const LONGEST_SILENCE: Duration = ms(3200);
/// A node that answers pings but cannot get writes onto two disks.
const ACK_WITHIN: Duration = ms(1200);
/// Each move doubles the limits, so that overload does not feed itself; this much calm undoes one.
const CALM: Duration = ms(2000);
const MOST_DOUBLINGS: u32 = 4;

pub enum Verdict {
    Wait,
    Ping,
    Move(&'static str),
}

#[derive(Default)]
pub struct Patience {
    heard: Now,
    progress: Now,
    pinged: Option<Now>,
    tested: Now,
    /// The longest recent wait for an acknowledgement. A node that is merely overloaded earns more time.
    slowest: Duration,
    doublings: u32,
    changed: Now,
    /// While the session has leases: the longest silence that leaves it time to take them to another node.
    pub most_for_leases: Option<Duration>,
}

impl Patience {
    pub fn connected(&mut self, now: Now) {
        (self.heard, self.progress, self.pinged, self.changed) = (now, now, None, now);
    }

    pub fn heard(&mut self, now: Now) {
        (self.heard, self.pinged) = (now, None);
        if self.doublings > 0 && now > self.changed + CALM * (1 << self.doublings) {
            (self.doublings, self.changed) = (self.doublings - 1, now);
        }
    }

    /// The session begins to wait, after a time in which the node owed it nothing.
    pub fn expect(&mut self, now: Now) {
        (self.heard, self.pinged) = (now, None);
    }

    pub fn acknowledged(&mut self, now: Now) {
        self.slowest = (now - std::mem::replace(&mut self.progress, now)).max(self.slowest * 7 / 8);
    }

    /// The first write began, or the node says that it is making progress.
    pub fn progress(&mut self, now: Now) {
        self.progress = now;
    }

    /// Whether to test the node now, since an acknowledgement is late for one that had earned no patience.
    pub fn is_test_due(&mut self, now: Now) -> bool {
        let is_due = now > self.progress + ACK_WITHIN && now > self.tested + PING_AFTER_IDLE;
        if is_due {
            self.tested = now;
        }
        is_due
    }

    pub fn judge(&mut self, now: Now, writing: bool, urgent: bool) -> Verdict {
        let limit = |base: Duration| base * (1 << self.doublings) + self.slowest * 4;
        let longest_silence = self.most_for_leases.map_or(LONGEST_SILENCE, |it| it.min(LONGEST_SILENCE));
        let reason = match self.pinged {
            Some(at) if now > at + limit(PONG_WITHIN).min(longest_silence) => "its node stopped answering",
            _ if writing && now > self.progress + limit(ACK_WITHIN) => {
                "no node could store it on two machines"
            }
            None if now > self.heard + if urgent { PING_AFTER } else { PING_AFTER_IDLE } => {
                self.pinged = Some(now);
                return Verdict::Ping;
            }
            _ => return Verdict::Wait,
        };
        self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        Verdict::Move(reason)
    }
}
