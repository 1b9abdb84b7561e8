//! When a lane's open batch closes.

use std::time::Duration;

use plait_protocol::{Now, ms};

use crate::state::beat::next_batch;
use crate::state::pace::Pacer;

/// So many batches may be unsealed, so that one slow seal does not hold up the next.
const IN_FLIGHT: usize = 6;
/// Awaited writes may close three batches ahead of each beat, but one in this time at most. For a moment they may close more.
const EARLY_EVERY: Duration = ms(1);

/// Who waits for the open batch.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    None,
    /// A program does.
    Awaited,
    /// A writer that sends its next operation as soon as this one is acknowledged.
    Eager,
}

/// A lane's unsealed batches.
pub struct InFlight {
    pub count: usize,
    /// When the first and the last were made.
    pub made: (Now, Now),
    /// The author's own disk has them all.
    pub is_synced: bool,
}

impl InFlight {
    /// From when another may follow them; `None` until a sync or a seal. The partner syncs each by itself, so they
    /// are at least a third of the first one's age apart. A slow partner then gets no more than it can do.
    pub fn next(&self) -> Option<Now> {
        let (first, last) = self.made;
        (self.is_synced && self.count < IN_FLIGHT).then(|| last + (last - first) / 2)
    }
}

#[derive(Default)]
pub struct Closing {
    beat: Now,
    urgency: Urgency,
    early: Pacer,
}

impl Closing {
    pub fn urge(&mut self, urgency: Urgency) {
        self.urgency = self.urgency.max(urgency);
    }

    /// `None` if it waits for a sync or a seal. Without a `gap` between batches, the wait for the seal is what fills it.
    pub fn due(&self, gap: Duration, in_flight: Option<InFlight>) -> Option<Now> {
        let wanted = match self.urgency {
            Urgency::Eager if in_flight.is_none() => Now::ZERO,
            Urgency::Eager | Urgency::Awaited => self.beat.min(self.early.next()),
            Urgency::None => self.beat,
        };
        match in_flight {
            None => Some(wanted),
            Some(in_flight) => in_flight.next().filter(|_| gap >= ms(1)).map(|next| next.max(wanted)),
        }
    }

    pub fn closed(&mut self, now: Now, gap: Duration) {
        if std::mem::take(&mut self.urgency) != Urgency::None && (self.early.next()..self.beat).contains(&now)
        {
            self.early.book(now, EARLY_EVERY.max(gap / 3));
        }
        self.beat = next_batch(now, gap);
    }
}
