//! Which operations the renames of a path have taken from it.

use std::collections::BTreeMap;

use plait_model::lifespan::NEVER;
use plait_model::{Moved, OrderKey, SessionId, Time, incarnation};

/// A mask tells so many renames apart.
const RENAMES: usize = 64;

/// The operations that renames carried away. A rename hides only operations below its own key, and
/// never another rename.
#[derive(Clone, Debug, Default)]
pub struct Mask {
    pub through: Option<OrderKey>,
    seen: BTreeMap<SessionId, Time>,
    /// For the first few renames that were added, each one's key and the last operation that it names.
    renames: Vec<(OrderKey, OrderKey)>,
}

impl Mask {
    /// What the one rename with this key takes.
    pub fn of(key: OrderKey, moved: &Moved) -> Self {
        let mut mask = Self::default();
        mask.add(key, moved);
        mask
    }

    pub fn add(&mut self, key: OrderKey, moved: &Moved) {
        let last = moved.seen.iter().max().filter(|_| self.renames.len() < RENAMES);
        self.renames.extend(last.map(|&last| (key, last)));
        self.hide(key, moved);
    }

    /// Likewise for a put that replaces what it has seen.
    pub fn hide(&mut self, key: OrderKey, moved: &Moved) {
        self.through = self.through.max(moved.through.min(Some(key)));
        for seen in &moved.seen {
            let latest = key.time.checked_sub(u64::from(seen.session >= key.session));
            if let Some(time) = latest.min(Some(seen.time)) {
                let highest = self.seen.entry(seen.session).or_default();
                *highest = time.max(*highest);
            }
        }
    }

    /// Adds all that a mask of lower records hides.
    pub fn merge(&mut self, lower: &Self) {
        let seen = lower.seen.iter().map(|(&session, &time)| OrderKey { time, session }).collect();
        self.hide(NEVER, &Moved { through: lower.through, seen });
        self.renames.extend(lower.renames.iter().take(RENAMES - self.renames.len()));
    }

    pub fn hides(&self, key: OrderKey) -> bool {
        Some(key) <= self.through || self.seen.get(&key.session).is_some_and(|&time| key.time <= time)
    }

    /// Whether it hides the beginning of the file that a write names, perhaps by an [alias](incarnation::alias).
    pub fn takes_file(&self, born: OrderKey) -> bool {
        let (lowest, is_meant) =
            (incarnation::around(born).start().session, |key| incarnation::are_aliases(key, born));
        self.through.is_some_and(|through| born <= through || is_meant(through))
            || (self.seen.range(lowest..=born.session))
                .any(|(&session, &time)| born.time <= time && is_meant(OrderKey { session, ..born }))
    }

    /// The highest key of this session that it hides by name.
    pub fn last_of(&self, session: SessionId) -> Option<OrderKey> {
        self.seen.get(&session).map(|&time| OrderKey { time, session })
    }

    /// The highest key that it hides.
    pub fn highest(&self) -> Option<OrderKey> {
        self.seen.iter().map(|(&session, &time)| OrderKey { time, session }).max().max(self.through)
    }

    /// The earliest rename that took an operation after the one at `key`, which it does not hide.
    pub fn first_to_leave(&self, key: OrderKey) -> Option<OrderKey> {
        self.renames.iter().filter(|(_, last)| *last > key).map(|&(rename, _)| rename).min()
    }

    pub fn sessions(&self) -> usize {
        self.seen.len()
    }
}
