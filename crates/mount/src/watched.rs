//! The directories whose changes the mount's watch reports. An answer about one lasts until the watch outdates it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use plait_client::Path;
use plait_model::gaps::{Gap, MOST_GAPS};
use plait_model::path::ancestors;
use rustc_hash::FxHashMap;

use crate::cache::{Asked, WATCH_SILENCE, parent_in};

const MOST_DIRECTORIES: usize = 50_000;
const UNUSED: Duration = Duration::from_secs(60);
/// After another's change in a directory, the kernel keeps none of its files for this long.
const DISTURBED: Duration = Duration::from_secs(2);
/// A directory in which others change more between two sweeps is not watched for a while.
const BUSY: u32 = 1000;
const AVOIDED: Duration = Duration::from_secs(20);
/// It is watched for this much longer, since the kernel may still have names from it.
const LINGER: Duration = Duration::from_secs(2);

struct Interest {
    since: Instant,
    used: Cell<Instant>,
    /// When the watch last reported a write, and one by someone else.
    changed: Instant,
    disturbed: Option<Instant>,
    disturbances: u32,
    avoided: Option<Instant>,
}

impl Interest {
    fn is_reported(&self) -> bool {
        self.avoided.is_none_or(|since| since.elapsed() < LINGER)
    }
}

/// One run of the watch.
#[derive(Clone, Copy)]
pub struct Run {
    pub since: Instant,
    pub heard: Instant,
}

#[derive(Default)]
pub struct Watched {
    pub run: Option<Run>,
    /// The session's [`unchecked`](plait_client::Horizon::unchecked) up to which outdated answers have been dropped.
    pub checked: u64,
    /// The directories whose entries are watched, and those whose own names are.
    entries: FxHashMap<Box<[u8]>, Interest>,
    places: FxHashMap<Box<[u8]>, Interest>,
    /// Where others write and nothing is watched. Each is with the watched entry that it lies below, if any.
    gaps: VecDeque<(Gap, Option<Path>)>,
    /// How many gaps have been closed. A report that was asked for before may lack something.
    pub closed_gaps: usize,
}

impl Watched {
    pub fn add_entries(&mut self, dir: &[u8]) {
        if add(&mut self.entries, dir, MOST_DIRECTORIES) {
            let below = Gap::below(dir);
            self.close_gaps(|gap| gap.overlaps(&below));
        }
    }

    pub fn add_place(&mut self, dir: &[u8]) {
        if add(&mut self.places, dir, MOST_DIRECTORIES) {
            self.close_gaps(|gap| gap.contains(dir));
        }
    }

    /// Watches one name and those above it, however much else is watched.
    pub fn add_name(&mut self, path: &[u8]) {
        for name in std::iter::once(path).chain(ancestors(path)).filter(|name| !name.is_empty()) {
            if add(&mut self.places, name, usize::MAX) {
                self.close_gaps(|gap| gap.contains(name));
            }
        }
    }

    fn close_gaps(&mut self, is_needed: impl Fn(&Gap) -> bool) {
        let before = self.gaps.len();
        self.gaps.retain(|(gap, _)| !is_needed(gap));
        self.closed_gaps += before - self.gaps.len();
    }

    /// How much longer the watch counts if nothing more is heard of it.
    pub fn remaining(&self) -> Duration {
        self.run.map_or(Duration::ZERO, |run| WATCH_SILENCE.saturating_sub(run.heard.elapsed()))
    }

    /// What has watched the entries of `dir`, or the directory `place` among them, since before `asked`.
    fn since(&self, dir: &[u8], place: Option<&[u8]>, asked: Instant) -> Option<&Interest> {
        let suits = |it: &&Interest| it.since < asked && it.avoided.is_none();
        let place = place.and_then(|place| self.places.get(place)).filter(suits);
        place
            .or_else(|| self.entries.get(dir).filter(suits))
            .filter(|_| self.run.is_some_and(|it| it.since < asked))
    }

    /// The present time, unless the watch may already have reported a write that an answer to this question lacks.
    pub fn learn(&self, dir: &[u8], place: Option<&[u8]>, asked: Asked) -> Option<Instant> {
        self.since(dir, place, asked.at).filter(|it| it.changed < asked.at).map(|_| Instant::now())
    }

    /// Whether an answer agrees with all that the session had seen by `now`.
    pub fn covers(
        &self,
        dir: &[u8],
        place: Option<&[u8]>,
        (asked, learned): (Asked, Instant),
        now: Asked,
    ) -> bool {
        let interest = self.since(dir, place, asked.at).inspect(|it| it.used.set(it.used.get().max(now.at)));
        interest.is_some()
            && learned < now.at
            && now.horizon.unchecked <= self.checked
            && !self.remaining().is_zero()
    }

    pub fn is_calm(&self, dir: &[u8]) -> bool {
        self.since(dir, None, Instant::now())
            .is_some_and(|it| it.disturbed.is_none_or(|at| at.elapsed() > DISTURBED))
    }

    /// The watched names that a write to `path` bears on: that itself, and the entries that it lies below.
    pub fn names_at<'a>(&'a self, path: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        std::iter::once(path).chain(ancestors(path)).filter(move |&name| {
            self.entries.get(parent_in(name)).is_some_and(Interest::is_reported)
                || (name == path && self.places.contains_key(name))
        })
    }

    pub fn note_write(&mut self, name: &[u8], is_others: bool) {
        let now = Instant::now();
        self.places.get_mut(name).into_iter().for_each(|place| place.changed = now);
        if let Some(dir) = self.entries.get_mut(parent_in(name)) {
            dir.changed = now;
            if is_others {
                (dir.disturbed, dir.disturbances) = (Some(now), dir.disturbances + 1);
            }
        }
    }

    /// Leaves out from now on as much as it can around `path`, which is not itself a watched name.
    pub fn open_gap(&mut self, path: &[u8]) {
        if self.gaps.iter().any(|(gap, _)| gap.contains(path)) {
            return;
        }
        let top = self.names_at(path).next().and_then(|top| Path::file(top).ok());
        let mut gap = top.as_ref().map_or_else(Gap::default, |top| Gap::below(top.as_bytes()));
        self.places.keys().for_each(|place| gap.stop_at(place, path));
        for (dir, _) in self.entries.iter().filter(|(_, it)| it.is_reported()) {
            let Gap { after, before } = Gap::below(dir);
            before.into_iter().chain([after]).for_each(|bound| gap.stop_at(&bound, path));
        }
        if gap.contains(path) {
            self.gaps.push_front((gap, top));
            self.closed_gaps += self.gaps.drain(self.gaps.len().min(MOST_GAPS)..).count();
        }
    }

    pub fn gaps(&self) -> Vec<Gap> {
        self.gaps.iter().map(|(gap, _)| gap.clone()).collect()
    }

    /// The watched names that may come or go with the files in the gaps.
    pub fn above_gaps(&self) -> Vec<Path> {
        let tops = self.gaps.iter().filter_map(|(_, top)| top.as_ref());
        tops.flat_map(|top| self.names_at(top.as_bytes())).filter_map(|name| Path::file(name).ok()).collect()
    }

    pub fn sweep(&mut self) {
        let now = Instant::now();
        for all in [&mut self.entries, &mut self.places] {
            all.retain(|_, it| {
                if std::mem::take(&mut it.disturbances) > BUSY {
                    it.avoided.get_or_insert(now);
                }
                now < it.avoided.map_or(it.used.get() + UNUSED, |since| since + AVOIDED)
            });
        }
    }
}

/// True if it is new.
fn add(all: &mut FxHashMap<Box<[u8]>, Interest>, dir: &[u8], most: usize) -> bool {
    let now = Instant::now();
    let is_new = all.get(dir).inspect(|it| it.used.set(now)).is_none() && all.len() < most;
    if is_new {
        let (used, disturbed, avoided) = (now.into(), None, None);
        all.insert(
            dir.into(),
            Interest { since: now, used, changed: now, disturbed, disturbances: 0, avoided },
        );
    }
    is_new
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_gap_hides_a_watched_name() {
        let parts = ["a", "a.x", "a0", "b"];
        let deeper =
            |dirs: &[String]| dirs.iter().flat_map(|dir| parts.map(|it| format!("{dir}/{it}"))).collect();
        let first = parts.map(String::from).to_vec();
        let second: Vec<_> = deeper(&first);
        let paths = [deeper(&second), second, first].concat();
        for (number, dir) in paths.iter().enumerate() {
            let (mut watched, place) = (Watched::default(), &paths[number * 7 % paths.len()]);
            let is_watched =
                |all: &Watched, path: &str| all.names_at(path.as_bytes()).next() == Some(path.as_bytes());
            for dir in [dir, &paths[number * 5 % paths.len()], ""] {
                watched.add_entries(dir.as_bytes());
                watched.add_place(place.as_bytes());
                for path in &paths {
                    if !is_watched(&watched, path) {
                        watched.open_gap(path.as_bytes());
                    }
                }
                let hidden =
                    paths.iter().filter(|path| watched.gaps().iter().any(|it| it.contains(path.as_bytes())));
                assert!(hidden.inspect(|path| assert!(!is_watched(&watched, path), "{path}")).count() > 30);
            }
        }
    }
}
