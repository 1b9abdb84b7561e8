//! Decides when a node takes up or lays down the cutter's job. Two cutters at once are harmless, so this
//! is only a matter of timers. Higher-numbered nodes go first, since shards fill a site from the bottom.

use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::wire::round::Poll;
use plait_protocol::{Now, ms};

use super::Cutter;
use super::split_brain::SplitBrain;
use crate::round::relay::DIRECT_UP_TO;
use crate::state::context::Context;

/// How long a cutter may try to hear from a majority before it gives way, or others try too.
const TRIAL: Duration = ms(1000);
/// Rivals load a large site until yet more nodes think the cutter gone. So all waits stretch by this many
/// changes of cutter, as counted over about that time, up to once for so many nodes.
const UNREST: (f64, Duration) = (4.0, ms(10_000));
const NODES_PER_STRETCH: usize = 10;
/// A node that is swamped lets so many others go first.
const SWAMPED_RANKS: u32 = 8;
/// The cutter's own work may be what swamps it, and would swamp the next. So it resigns only if its waits are this long, and
/// there is less unrest than this.
const RESIGNING: (Duration, f64) = (ms(30), 0.5);

pub struct Election {
    heard_any: Now,
    heard_quorate: Now,
    last_cutter: Option<NodeId>,
    /// The last that polled with a majority.
    last_quorate: Option<NodeId>,
    /// How long this node has failed to run since it last looked.
    dozed: Duration,
    /// It stood still for so long that others have taken it for dead, and until then it gives way to any.
    humble_until: Now,
    /// How often polls have lately come from another node than the last, and when that was counted.
    unrest: (f64, Now),
    split_brain: SplitBrain,
}

impl Election {
    pub fn new(now: Now) -> Self {
        Self {
            heard_any: now,
            heard_quorate: now,
            last_cutter: None,
            last_quorate: None,
            dozed: Duration::ZERO,
            humble_until: now,
            unrest: (0.0, now),
            split_brain: SplitBrain::default(),
        }
    }

    /// Time in which this node did not run says nothing about others.
    pub fn overslept(&mut self, by: Duration) {
        self.heard_any += by;
        self.heard_quorate += by;
        self.dozed += by;
    }

    fn unrest(&self, now: Now) -> f64 {
        self.unrest.0 / (1.0 + (now - self.unrest.1).div_duration_f64(UNREST.1))
    }

    fn note_doze(&mut self, cx: &Context) {
        if std::mem::take(&mut self.dozed) > cx.pace().suspicion {
            self.humble_until = cx.now() + cx.pace().suspicion;
        }
    }

    pub fn polled(&mut self, cx: &Context, from: NodeId, poll: &Poll, cutter: &mut Option<Cutter>) {
        let changed = self.last_cutter.replace(from).is_some_and(|last| last != from);
        (self.heard_any, self.unrest) = (cx.now(), (self.unrest(cx.now()) + f64::from(changed), cx.now()));
        if poll.quorate {
            (self.heard_quorate, self.last_quorate) = (cx.now(), Some(from));
        }
        self.note_doze(cx);
        self.split_brain.polled(cx, from, poll);
        let outranks = |mine: &Cutter| (poll.precedence, from) > (mine.precedence, cx.me());
        let gives_way = |mine: &mut Cutter| match (mine.is_quorate(), poll.quorate) {
            (true, theirs) => theirs && (outranks(mine) || cx.now() < self.humble_until),
            (false, theirs) => {
                (theirs || outranks(mine))
                    && cx.now() > mine.since + if theirs { cx.pace().suspicion } else { TRIAL }
            }
        };
        if from != cx.me() && cutter.take_if(gives_way).is_some() {
            tracing::info!(to = %cx.topology().node_name(from), "no longer the cutter");
            self.heard_quorate = cx.now();
        }
    }

    pub fn tick(&mut self, cx: &mut Context, cutter: &mut Option<Cutter>) {
        self.note_doze(cx);
        // Every round would wait for a cutter that is swamped. A small site has too few others to be sure of a better one.
        let is_swamped = cx.members().count() > DIRECT_UP_TO
            && cx.directory().is_avoided(cx.me())
            && cx.disk().delays.is_swamped();
        let may_resign = cx.disk().delays.typical() > RESIGNING.0 && self.unrest(cx.now()) < RESIGNING.1;
        if is_swamped && may_resign && cutter.take().is_some() {
            tracing::info!("no longer the cutter, since this node is swamped");
        }
        let is_served = cx.now() < self.heard_any.min(self.heard_quorate) + cx.pace().suspicion;
        if cutter.is_some() || (is_served && !self.split_brain.is_seen()) {
            return;
        }
        let goes_first =
            |&node: &NodeId| node > cx.me() && cx.directory().is_up(node) && Some(node) != self.last_cutter;
        // A cutter that has restarted lets another go first, which can tell if it keeps crashing.
        let has_restarted = !cx.is_caught_up() && !cx.cuts().known.terms.is_empty();
        let rank = cx.members().filter(goes_first).count() as u32 + u32::from(has_restarted);
        let rank = rank + if is_swamped { SWAMPED_RANKS } else { 0 };
        let most = cx.members().count() / NODES_PER_STRETCH;
        let stretch = (self.unrest(cx.now()) / UNREST.0).min(most as f64).max(1.0);
        let silent =
            cx.now() > self.heard_any + (cx.pace().suspicion + cx.pace().heartbeat * rank).mul_f64(stretch);
        // A node that has yet to catch up serves nothing, so at a small site it gives no trial to a cutter
        // that has lost its majority.
        let is_pressed = !cx.is_caught_up()
            && most == 0
            && self.last_quorate.is_some_and(|it| self.last_cutter == Some(it));
        let trial =
            if is_pressed { cx.pace().suspicion + cx.pace().heartbeat * rank } else { TRIAL * (2 + rank) };
        if silent || cx.now() > self.heard_quorate + trial.mul_f64(stretch) {
            tracing::info!("now the cutter");
            *cutter = Some(Cutter::new(cx, self.last_cutter.filter(|_| silent), 0));
        } else if let Some(precedence) =
            self.split_brain.step_in(cx.now(), (cx.pace().heartbeat * rank).mul_f64(stretch))
        {
            tracing::info!("now the cutter, in place of two that do not hear each other");
            *cutter = Some(Cutter::new(cx, None, precedence));
        }
    }
}
