//! Notices two cutters that do not hear each other, and that both hear this node.
//!
//! Neither gives way, and each takes the other for dead, so the lanes of some nodes are left out. This node can end
//! that by taking the job over both.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::wire::round::{Poll, Precedence};
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// Rivals that hear each other have settled it by then.
const PATIENCE: Duration = ms(2000);
/// Perhaps no node hears all others. So each attempt doubles the wait for the next, up to this many times.
const MOST_DOUBLINGS: u32 = 5;
const FORGET_ATTEMPTS: Duration = ms(600_000);

#[derive(Default)]
pub struct SplitBrain {
    /// The cutters that hear this node, and when each last polled it.
    cutters: BTreeMap<NodeId, Now>,
    /// The highest that any poll has had since they were last silent.
    precedence: Precedence,
    /// When one of them was first and last found not to hear another.
    seen: Option<(Now, Now)>,
    /// How often it has missed a node as the cutter, and when it last did.
    attempts: (u32, Now),
    /// That counts only once it misses a node. It may just have given way to one that stepped in at the same moment.
    has_stepped_in: bool,
}

impl SplitBrain {
    pub fn polled(&mut self, cx: &Context, from: NodeId, poll: &Poll) {
        let is_recent = |at: Now| cx.now() < at + cx.pace().suspicion;
        self.cutters.retain(|_, &mut at| is_recent(at));
        // Another node may just have stepped in.
        self.seen.take_if(|&mut (_, last)| !is_recent(last) || poll.precedence > self.precedence);
        self.precedence = poll.precedence.max(if self.cutters.is_empty() { 0 } else { self.precedence });
        // As a cutter this node misses some other, so those that have not tried go first.
        if from == cx.me() && poll.quorate && !poll.unheard.is_empty() {
            let attempts = self.attempts(cx.now()) + u32::from(std::mem::take(&mut self.has_stepped_in));
            self.attempts = (attempts.max(1), cx.now());
        }
        if from == cx.me() || poll.unheard.contains(&cx.me()) {
            return;
        }
        self.cutters.insert(from, cx.now());
        if self.cutters.keys().any(|other| poll.unheard.contains(other)) {
            self.seen = Some((self.seen.map_or(cx.now(), |(first, _)| first), cx.now()));
        }
    }

    fn attempts(&self, now: Now) -> u32 {
        if now < self.attempts.1 + FORGET_ATTEMPTS { self.attempts.0 } else { 0 }
    }

    pub fn is_seen(&self) -> bool {
        self.seen.is_some()
    }

    /// The precedence with which to take over, if the split brain has outlasted this node's patience by `delay`.
    pub fn step_in(&mut self, now: Now, delay: Duration) -> Option<Precedence> {
        let attempts = self.attempts(now);
        let patience = PATIENCE * (1 << attempts.min(MOST_DOUBLINGS)) + delay;
        self.seen.take_if(|&mut (first, last)| last > first + patience)?;
        self.has_stepped_in = true;
        Some(self.precedence + 1)
    }
}
