//! The latest times in a lane by offset, so that a cut which takes only a part of it knows how late its records are.

use std::collections::BTreeMap;

use plait_model::{Offset, Time};

/// Beyond so many, a time counts from an earlier offset than its own.
const MOST: usize = 32;

#[derive(Default)]
pub struct Times(BTreeMap<Offset, Time>);

impl Times {
    pub fn note(&mut self, end: Offset, time: Time) {
        let earlier = self.0.range(..=end).next_back().filter(|_| self.0.len() >= MOST);
        let latest = self.0.entry(earlier.map_or(end, |(&end, _)| end)).or_default();
        *latest = time.max(*latest);
    }

    /// For the cuts that take the lane at least to `upto`.
    pub fn from(&mut self, upto: Offset) -> Vec<(Offset, Time)> {
        let within = self.0.extract_if(..=upto, |_, _| true).map(|(_, time)| time).max();
        self.0.extend(within.map(|time| (0, time)));
        self.0.iter().map(|(&end, &time)| (end, time)).collect()
    }
}
