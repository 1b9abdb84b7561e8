//! History: the versions that a site keeps after the floor has passed them, so that it can be read as of an earlier time.
//!
//! The state as of a time is a view without the records that are stamped later. Stamps follow causality, and an atomic
//! change has one, so that state is closed. No flush or other site depends on any of this.

mod query;
pub mod seen;
pub mod times;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::query::{Action, AsOf, Doubt, HistoryQuery, Step, Steps};
use crate::{Container, Cut, NodeId, Path, Time};

/// Neighbouring marks differ by about this part of their age, so history may last that much longer than it must.
const MARKS_APART: u32 = 16;
/// A container's amounts are gathered into about so many.
pub const AMOUNTS: u64 = 16;

/// The earliest times that can be read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// For the containers that have no time of their own.
    pub all: Time,
    pub containers: BTreeMap<Container, Time>,
    /// Later times, for paths and what lies below them.
    pub paths: BTreeMap<Container, BTreeMap<Path, Time>>,
}

impl Reach {
    pub fn back_to(all: Time) -> Self {
        Self { all, ..Self::default() }
    }

    pub fn of(&self, container: &Container) -> Time {
        self.containers.get(container).copied().unwrap_or(self.all)
    }

    pub fn of_path(&self, container: &Container, path: &[u8]) -> Time {
        let above = self.cleared(container).filter(|(top, _)| is_within(path, top.as_bytes()));
        above.map(|(_, time)| time).fold(self.of(container), Time::max)
    }

    /// The reach for a read of `path` and of so many levels below it, with the path that it was cleared for, if any.
    pub fn of_read(&self, container: &Container, path: &Path, levels: usize) -> (Time, Option<&Path>) {
        let depth = |rest: &[u8]| rest.split(|&byte| byte == b'/').count();
        let meets = |top: &Path| {
            is_within(path.as_bytes(), top.as_bytes())
                || top.below(path).is_some_and(|rest| depth(rest) <= levels)
        };
        let cleared = self.paths.get(container).into_iter().flatten().filter(|(top, _)| meets(top));
        cleared.map(|(top, &time)| (time, Some(top))).fold((self.of(container), None), Ord::max)
    }

    pub fn cleared(&self, container: &Container) -> impl Iterator<Item = (&Path, Time)> {
        self.paths.get(container).into_iter().flatten().map(|(path, &time)| (path, time))
    }

    /// Takes the later of the two times for everything.
    pub fn join(&mut self, other: &Reach) {
        let names = self.containers.keys().chain(other.containers.keys());
        let all = self.all.max(other.all);
        let times = names.map(|name| (name.clone(), self.of(name).max(other.of(name))));
        let mut joined =
            Self { containers: times.filter(|&(_, time)| time != all).collect(), ..Self::back_to(all) };
        for (container, paths) in self.paths.iter().chain(&other.paths) {
            let whole = joined.of(container);
            for (path, &time) in paths.iter().filter(|(_, time)| **time > whole) {
                let kept =
                    joined.paths.entry(container.clone()).or_default().entry(path.clone()).or_default();
                *kept = time.max(*kept);
            }
        }
        *self = joined;
    }

    /// Lowers the times of whole containers to `latest`.
    pub fn limit(&mut self, latest: Time) {
        self.containers.values_mut().chain([&mut self.all]).for_each(|time| *time = latest.min(*time));
    }
}

/// Whether `path` is `top`, or lies below it.
pub fn is_within(path: &[u8], top: &[u8]) -> bool {
    top.is_empty() || path.strip_prefix(top).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
}

/// The oldest cut of each container that sessions without the right to write have open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leased(pub BTreeMap<Container, Arc<Cut>>);

impl Leased {
    pub fn add(&mut self, container: &Container, cut: &Arc<Cut>) {
        let oldest = self.0.entry(container.clone()).or_insert_with(|| cut.clone());
        if !cut.covers(oldest) {
            Arc::make_mut(oldest).meet(cut);
        }
    }

    pub fn keeps(&self, container: &Container, cut: &Cut) -> bool {
        self.0.get(container).is_some_and(|oldest| cut.covers(oldest))
    }

    /// Gives up what was no longer kept under these leases and that floor.
    pub fn follow(&mut self, before: &Leased, floor: &Cut) {
        for (container, cut) in &mut self.0 {
            let kept = before.0.get(container).map_or(floor, Arc::as_ref);
            if !cut.covers(kept) {
                Arc::make_mut(cut).join(kept);
            }
        }
    }
}

/// What one site keeps below its floor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub reach: Arc<Reach>,
    pub leased: Leased,
    /// How long ago the floor reached each time, oldest first. They count only time in which the site ran, and no clock
    /// that jumps moves them.
    pub marks: Vec<(Duration, Time)>,
}

impl History {
    pub fn back_to(time: Time) -> Self {
        Self { reach: Reach::back_to(time).into(), ..Self::default() }
    }

    /// Moves on by `elapsed`, to a floor with this time. `length` holds where `settings` give none.
    pub fn advance(&mut self, elapsed: Duration, floor: Time, length: Duration, settings: &Settings) {
        let mut marks: Vec<(Duration, Time)> = Vec::new();
        let aged = self.marks.iter().map(|&(age, time)| (age.saturating_add(elapsed), time));
        let longest = settings.longest(length);
        for (age, time) in aged.chain([(Duration::ZERO, floor)]) {
            match marks[..] {
                [.., (_, last)] if time <= last => continue,
                _ if age >= longest => marks.clear(),
                [.., (older, _), _] if older - age < age / MARKS_APART => _ = marks.pop(),
                _ => {}
            }
            marks.push((age, time));
        }
        let before = |length| marks.iter().rfind(|(age, _)| *age >= length).map_or(0, |&(_, time)| time);
        let own = settings.lengths.iter().filter_map(|(name, it)| Some((name.clone(), before(it.length?))));
        let mut reach =
            Reach { all: before(length), containers: own.collect(), paths: settings.cleared.clone() };
        reach.join(&self.reach);
        (self.reach, self.marks) = (reach.into(), marks);
    }
}

/// The length that each of a site's nodes was last known to be configured with.
pub type Lengths = BTreeMap<NodeId, Duration>;

/// The later of two settings wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LengthSetting {
    pub set: Time,
    /// `None` for the length that the nodes are configured with.
    pub length: Option<Duration>,
}

/// What administrators have decided.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub lengths: BTreeMap<Container, LengthSetting>,
    /// See [`Reach::paths`].
    pub cleared: BTreeMap<Container, BTreeMap<Path, Time>>,
}

impl Settings {
    pub fn longest(&self, length: Duration) -> Duration {
        self.lengths.values().filter_map(|it| it.length).fold(length, Duration::max)
    }
}

/// Bytes that only history keeps, until its container's reach is this time or later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amount {
    pub container: Container,
    pub until: Time,
    pub bytes: u64,
}

/// Sorts amounts, and joins neighbours until each container has only a few.
pub fn gather(amounts: &mut Vec<Amount>) {
    amounts.sort_unstable();
    let mut gathered = Vec::new();
    for own in amounts.chunk_by(|a, b| a.container == b.container) {
        let (first, share) = (gathered.len(), total(own) / AMOUNTS);
        for next in own {
            match gathered[first..].last_mut() {
                Some(Amount { until, bytes, .. }) if *until == next.until || *bytes + next.bytes <= share => {
                    (*until, *bytes) = (next.until, *bytes + next.bytes);
                }
                _ => gathered.push(next.clone()),
            }
        }
    }
    *amounts = gathered;
}

pub fn total(amounts: &[Amount]) -> u64 {
    amounts.iter().map(|it| it.bytes).sum()
}

/// The reach that frees so many `bytes` of gathered `amounts`: oldest first, in the container that has the most.
pub fn give_way(amounts: &[Amount], mut bytes: u64) -> Reach {
    let mut left: std::collections::BinaryHeap<_> =
        amounts.chunk_by(|a, b| a.container == b.container).map(|own| (total(own), own)).collect();
    let mut reach = Reach::default();
    while bytes > 0
        && let Some((sum, [oldest, rest @ ..])) = left.pop()
    {
        reach.containers.insert(oldest.container.clone(), oldest.until);
        bytes = bytes.saturating_sub(oldest.bytes);
        left.push((sum - oldest.bytes, rest));
    }
    reach
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::DAY;

    fn container(name: &str) -> Container {
        name.try_into().unwrap()
    }

    #[test]
    fn the_reach_follows_elapsed_time_whatever_the_stamps_say() {
        let (mut history, second) = (History::default(), Duration::from_secs(1));
        let longer = LengthSetting { set: 1, length: Some(3000 * second) };
        let settings = Settings { lengths: [(container("long"), longer)].into(), ..Settings::default() };
        for step in 1..=5000u64 {
            history.advance(second, step * DAY, 1000 * second, &settings);
            for (name, length) in [("plain", 1000), ("long", 3000)] {
                let allowed = step.saturating_sub(length + length / 15)..=step.saturating_sub(length);
                assert!(allowed.contains(&(history.reach.of(&container(name)) / DAY)), "{name} at {step}");
            }
            assert!(history.marks.len() < 200);
        }
    }

    #[test]
    fn the_container_with_the_most_gives_way_first_and_oldest_first() {
        let amount = |name, until| Amount { container: container(name), until, bytes: 10 };
        let mut amounts: Vec<_> = (11..=170).map(|until| amount("big", until)).collect();
        amounts.extend((1..=16).map(|until| amount("small", until)));
        gather(&mut amounts);
        let reach = |bytes| ["big", "small"].map(|name| give_way(&amounts, bytes).of(&container(name)));
        assert_eq!([0, 1, 1400, 9999].map(reach), [[0, 0], [20, 0], [150, 0], [170, 16]]);
    }
}
