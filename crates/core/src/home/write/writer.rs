//! One connection's log at its home node, and which of the node's two lanes it belongs in.
//!
//! A log that writes faster than a modest allowance moves to the bulk lane before its bytes enter the
//! shared one, so that on a thin link it delays only other heavy writers. It moves back when it calms down.
//! The allowance for small writes grows with what the links are seen to carry.

use std::time::Duration;

use plait_model::{Deps, LogId, Position};
use plait_protocol::wire::client::{Op, Reply, Seq};
use plait_protocol::{Now, ms};

use super::delete_budget::DeleteBudget;
use super::puts::Puts;
use super::share::{Share, Usage};
use crate::lane::author::Log;
use crate::state::refusal::Refusal;

/// What a log may put in the shared lane at once, and each second.
const BURST: f64 = (384 << 10) as f64;
const RATE: f64 = (2 << 20) as f64;
/// Writes up to this size may come at this multiple of what the links carry, and up to this many bytes a second.
const SMALL: usize = 65 << 10;
const SMALL_RATE: (f64, f64) = (1.5, (32 << 20) as f64);
/// A writer is taken to wait for each acknowledgement once this many operations have each come this soon after one.
const EAGER_STREAK: u32 = 4;
const PROMPT: Duration = ms(2);

/// An operation, or only its number and why it is refused.
pub type Judged = Result<Op, (Seq, Refusal)>;

pub struct Writer {
    pub log: Log,
    /// What its earlier nodes had shown it, until its first write.
    pub shown: Deps,
    pub bulk: bool,
    pub is_admin: bool,
    /// Its last write was small.
    writes_small: bool,
    allowance: f64,
    metered: Now,
    pub usage: Usage,
    pub delete_budget: DeleteBudget,
    pub puts: Puts,
    pub appended: Seq,
    acknowledged: Option<(Seq, Position)>,
    acknowledged_at: Now,
    /// How many operations in a row came right after the acknowledgement of the one before.
    prompt_streak: u32,
    /// Operations that wait for the log's last acknowledgement, to start a new log in the other lane.
    pub moving: Vec<Judged>,
    /// It has written while the index was behind, and the index still is.
    pub held_back: bool,
    /// Since a refusal, until the session resumes.
    pub discarding: bool,
    /// An operation of its log was stored and may not be acknowledged, so no later one is.
    pub is_dismissed: bool,
    /// A refusal waits for the acknowledgements before it, so that the session knows what is settled.
    pub refusal: Option<Reply>,
}

impl Writer {
    pub fn new(log: Log, is_admin: bool) -> Self {
        Self {
            log,
            shown: Deps::default(),
            bulk: false,
            is_admin,
            writes_small: true,
            allowance: BURST,
            metered: Now::ZERO,
            usage: Usage::default(),
            delete_budget: DeleteBudget::default(),
            puts: Puts::default(),
            appended: 0,
            acknowledged: None,
            acknowledged_at: Now::ZERO,
            prompt_streak: 0,
            moving: Vec::new(),
            held_back: false,
            discarding: false,
            is_dismissed: false,
            refusal: None,
        }
    }

    pub fn acknowledge(&mut self, now: Now, seq: Seq, position: Position) {
        (self.acknowledged, self.acknowledged_at) = (Some((seq, position)), now);
    }

    pub fn is_settled(&self) -> bool {
        self.acknowledged.map_or(0, |(seq, _)| seq) == self.appended
    }

    /// Whether it would slow any node. Its lane does not tell: a starved node ships so little that every writer is heavy there.
    pub fn is_hog(&self, now: Now) -> bool {
        self.bulk && (!self.writes_small || self.usage.rate(now) > SMALL_RATE.1)
    }

    /// Charges the allowance, which can run a second into debt, and says which lane `op` belongs in.
    pub fn wants_bulk(&mut self, now: Now, op: &Op, share: Share) -> bool {
        let bytes = op.stored_len() + 128 * op.edits.len();
        let earned = self.allowance + RATE * (now - std::mem::replace(&mut self.metered, now)).as_secs_f64();
        self.writes_small = bytes <= SMALL;
        let weight = match self.writes_small {
            true => RATE / (SMALL_RATE.0 * share.carried).clamp(RATE, SMALL_RATE.1),
            false => 1.0,
        };
        self.allowance = (earned.min(BURST) - weight * bytes as f64).max(-RATE);
        let rate = self.usage.count(now, bytes);
        let modest = if weight < 1.0 { 0.8 } else { 0.5 };
        let eased = earned >= 2.0 * BURST || (earned >= BURST && weight * rate < RATE * modest);
        // A busy writer is never settled, and waits for that once.
        let calm = eased && (self.is_settled() || weight < 1.0) && !self.log.mid_change;
        self.allowance < 0.0 || share.is_heavy(rate, self.bulk) || op.more || (self.bulk && !calm)
    }

    /// Carries on in a new log of the other lane.
    pub fn change_lane(&mut self, log: LogId) {
        self.bulk = !self.bulk;
        self.change_log(log);
    }

    /// Carries on in a new log, after its last acknowledged position.
    pub fn change_log(&mut self, log: LogId) {
        self.log.id = log;
        let positions = self.acknowledged.iter().map(|&(_, position)| position).collect();
        self.log.opening = Some(Deps { positions, whole: None });
    }

    /// The operations that waited for the move. The allowance starts again as it was when they began to wait.
    pub fn take_moving(&mut self, now: Now) -> Vec<Judged> {
        if !self.moving.is_empty() {
            (self.allowance, self.metered) = (if self.bulk { BURST } else { -1.0 }, now);
        }
        std::mem::take(&mut self.moving)
    }

    /// Notes how soon after the last acknowledgement an operation has come.
    pub fn note_arrival(&mut self, now: Now) {
        let prompt = self.is_settled() && now < self.acknowledged_at + PROMPT;
        self.prompt_streak = if prompt { self.prompt_streak.saturating_add(1) } else { 0 };
        self.log.eager = self.prompt_streak >= EAGER_STREAK;
    }
}
