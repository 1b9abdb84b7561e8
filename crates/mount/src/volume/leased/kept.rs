//! What the kernel may be answering by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use plait_client::{Path, Stat};

use super::receipts::{Receipt, kernel_time};

/// How long the kernel may keep a name. Dropping one that is in use can take as long.
pub const NAME_TIME: Duration = Duration::from_millis(50);
/// Likewise for attributes, which can be dropped at once.
pub const LONGEST: Duration = Duration::from_millis(500);
/// A lease must last this much longer than an answer, since a time-out starts when the caller next runs.
pub const MARGIN: Duration = Duration::from_millis(500);
/// With more names than this that wait for a receipt, the kernel gets no more files to keep.
pub const MOST_LINGERING: usize = 2000;

/// The answers that have let the kernel keep one thing.
#[derive(Clone, Default)]
pub struct Answers {
    /// When the last receipt came.
    taken: Option<Instant>,
    awaited: Vec<Arc<Receipt>>,
}

impl Answers {
    fn add(&mut self, receipt: &Arc<Receipt>) {
        self.awaited.retain(|it| {
            let time = it.time();
            self.taken = self.taken.max(time);
            time.is_none() && !Arc::ptr_eq(it, receipt)
        });
        self.awaited.push(receipt.clone());
    }

    pub fn are_taken(&self) -> bool {
        self.awaited.iter().all(|it| it.time().is_some())
    }

    pub fn await_listing(&self) -> bool {
        self.awaited.iter().any(|it| it.is_for_listing && it.time().is_none())
    }

    pub fn check_threads(&self) {
        self.awaited.iter().for_each(|it| it.check_thread());
    }

    /// `now` is the [`kernel_time`].
    pub fn have_expired(&self, time: Duration, now: Instant) -> bool {
        let mut times = self.awaited.iter().map(|it| it.time()).chain(self.taken.map(Some));
        times.all(|taken| taken.is_some_and(|taken| taken + time < now))
    }
}

#[derive(Clone)]
pub struct Name {
    pub parent: u64,
    pub ino: u64,
    pub shown: Stat,
    pub name: Answers,
    pub attributes: Answers,
    /// When the name was last given. Only leases go by this.
    given: Option<Instant>,
    /// The kernel has given the inode up, or has removed the name itself.
    is_gone: Arc<AtomicBool>,
}

impl Name {
    pub fn is_gone(&self) -> bool {
        self.is_gone.load(Relaxed)
    }

    /// How much longer a lease must cover the name.
    pub fn lease_needed(&self) -> Duration {
        let given =
            self.given.filter(|_| !self.is_gone() && !self.name.have_expired(NAME_TIME, kernel_time()));
        given.map_or(Duration::ZERO, |given| (NAME_TIME + MARGIN).saturating_sub(given.elapsed()))
    }

    pub fn add_answer(&mut self, receipt: &Arc<Receipt>, keep: super::Keep) {
        if !keep.name.is_zero() {
            self.given = Some(Instant::now());
            self.name.add(receipt);
        }
        if !keep.attributes.is_zero() {
            self.attributes.add(receipt);
        }
    }
}

#[derive(Default)]
pub struct Kept {
    /// A path has two inodes while a rename to it is under way.
    names: BTreeMap<(Path, u64), Name>,
    lingering: usize,
    /// The kernel can be made to drop what it keeps.
    pub is_possible: bool,
    /// While outdated names are being dropped, it gets no more.
    pub(super) is_dropping: bool,
    /// Nor at or below these, which the mount is renaming. Each is with its target.
    pub(super) moving: Vec<(Path, Path)>,
    /// All that the session had seen by then has been checked.
    pub(super) checked_at: Option<Instant>,
}

/// Where a rename takes `path`, if that is its source or lies below it.
pub fn moved(path: &Path, (source, target): &(Path, Path)) -> Option<Path> {
    if path == source { Some(target.clone()) } else { target.join(path.below(source)?).ok() }
}

impl Kept {
    fn onward(&self, first: &Path) -> impl Iterator<Item = (&Path, &Name)> + use<'_> {
        self.names.range((first.clone(), 0)..).map(|((path, _), name)| (path, name))
    }

    pub(super) fn at<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = &'a Name> {
        self.onward(path).map_while(move |(other, name)| (other == path).then_some(name))
    }

    pub fn has(&self, path: &Path) -> bool {
        self.at(path).next().is_some()
    }

    pub(super) fn at_or_below<'a>(&'a self, top: &'a Path) -> impl Iterator<Item = (&'a Path, &'a Name)> {
        let nearby = self.onward(top).take_while(|(path, _)| path.as_bytes().starts_with(top.as_bytes()));
        nearby.filter(move |(path, _)| *path == top || path.below(top).is_some())
    }

    pub(super) fn admits(&self, stat: &Stat) -> bool {
        self.is_possible
            && !self.is_dropping
            && (stat.is_dir() || self.lingering <= MOST_LINGERING)
            && self.moving.iter().all(|rename| moved(&stat.path, rename).is_none())
    }

    pub(super) fn entry(&mut self, parent: u64, ino: u64, stat: &Stat) -> &mut Name {
        let new = || {
            let (name, attributes, given, is_gone) = Default::default();
            Name { parent, ino, shown: stat.clone(), name, attributes, given, is_gone }
        };
        let update = |name: &mut Name| (name.parent, name.shown) = (parent, stat.clone());
        self.names.entry((stat.path.clone(), ino)).and_modify(update).or_insert_with(new)
    }

    pub(super) fn insert(&mut self, path: Path, name: Name) {
        self.names.entry((path, name.ino)).or_insert(name);
    }

    /// Unless the kernel has been given it again since it was `name`.
    pub(super) fn remove(&mut self, path: &Path, name: &Name) {
        let key = (path.clone(), name.ino);
        let last = |name: &Name| (name.given, name.attributes.awaited.last().map(Arc::as_ptr));
        if self.names.get(&key).is_some_and(|now| last(now) == last(name)) {
            self.names.remove(&key);
        }
    }

    /// The kernel no longer has the inode under this name. True if it was kept.
    pub(super) fn note_gone(&mut self, path: Path, ino: u64) -> bool {
        self.names.remove(&(path, ino)).inspect(|name| name.is_gone.store(true, Relaxed)).is_some()
    }

    /// Likewise for all at and below `top`, but for the inodes that `stays`.
    pub(super) fn note_all_gone(&mut self, top: &Path, stays: impl Fn(u64) -> bool) {
        let all: Vec<_> = self.at_or_below(top).map(|(path, name)| (path.clone(), name.ino)).collect();
        for (path, ino) in all.into_iter().filter(|&(_, ino)| !stays(ino)) {
            self.note_gone(path, ino);
        }
    }

    /// Forgets what has run out, and gives the names whose end is not known.
    pub(super) fn sweep(&mut self) -> Vec<(&Path, &mut Name)> {
        let now = kernel_time();
        self.names.retain(|_, it| {
            !(it.is_gone()
                || it.name.have_expired(NAME_TIME, now) && it.attributes.have_expired(LONGEST, now))
        });
        let all = self.names.iter_mut().map(|((path, _), name)| (path, name));
        let lingering: Vec<_> =
            all.filter(|(_, it)| !it.name.are_taken() || !it.attributes.are_taken()).collect();
        self.lingering = lingering.len();
        lingering
    }
}
