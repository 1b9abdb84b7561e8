//! What the kernel may be answering by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_client::{Path, Stat};
use rustc_hash::FxHashMap;

/// How long the kernel may keep an answer.
pub const LONGEST: Duration = Duration::from_millis(500);
/// That counts from when its caller next runs, which may be this much later.
pub const MARGIN: Duration = Duration::from_millis(500);
/// A name that is missed fewer times between two sweeps is likely to be made, perhaps by several mounts at once.
const MISSES: u8 = 3;
/// How long the kernel gets nothing to keep, once a name could not be dropped before it ran out.
const AFTER_A_STALL: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Name {
    pub parent: u64,
    /// The inode and what was shown of it, unless it was missing.
    pub found: Option<(u64, Stat)>,
    pub until: Instant,
    /// Until then the kernel may have yet to make the inode, and would miss a notice about it.
    pub made_by: Option<Instant>,
}

#[derive(Default)]
pub struct Kept {
    names: BTreeMap<Path, Name>,
    misses: FxHashMap<Path, u8>,
    /// The kernel can be made to drop what it keeps.
    pub is_possible: bool,
    /// While outdated names are being dropped, it gets no more.
    pub(super) is_dropping: bool,
    /// Nor at or below these, which the mount is renaming.
    pub(super) moving: Vec<Path>,
    pub(super) stalled_at: Arc<Mutex<Option<Instant>>>,
    /// All that the session had seen by then has been checked.
    pub(super) checked_at: Option<Instant>,
}

impl Kept {
    pub fn get(&self, path: &Path) -> Option<&Name> {
        self.names.get(path).filter(|name| name.until > Instant::now())
    }

    pub(super) fn at_or_below<'a>(&'a self, top: &'a Path) -> impl Iterator<Item = (&'a Path, &'a Name)> {
        let now = Instant::now();
        let nearby =
            self.names.range(top..).take_while(|(path, _)| path.as_bytes().starts_with(top.as_bytes()));
        nearby.filter(move |(path, name)| name.until > now && (*path == top || path.below(top).is_some()))
    }

    /// When the kernel has nothing left at or below `top`.
    pub(super) fn end(&self, top: &Path) -> Option<Instant> {
        self.at_or_below(top).map(|(_, name)| name.until).max()
    }

    pub(super) fn admits(&self, path: &Path) -> bool {
        self.is_possible
            && !self.is_dropping
            && self.stalled_at.lock().is_none_or(|at| at.elapsed() > AFTER_A_STALL)
            && self.moving.iter().all(|top| path != top && path.below(top).is_none())
    }

    pub(super) fn is_missed_often(&mut self, path: &Path) -> bool {
        let misses = self.misses.entry(path.clone()).or_default();
        *misses = misses.saturating_add(1);
        *misses >= MISSES
    }

    pub(super) fn add(&mut self, path: &Path, mut name: Name) {
        if let Some(old) = self.names.get(path) {
            (name.until, name.made_by) = (name.until.max(old.until), name.made_by.max(old.made_by));
        }
        self.names.insert(path.clone(), name);
    }

    /// The kernel has sent a request for the inode at `path`.
    pub fn note_made(&mut self, path: &Path) {
        self.names.get_mut(path).into_iter().for_each(|name| name.made_by = None);
    }

    /// The mount has made or removed this name, and the kernel has replaced what it had.
    pub(super) fn forget(&mut self, path: &Path) {
        let gone: Vec<_> = self.at_or_below(path).map(|(path, _)| path.clone()).collect();
        gone.iter().for_each(|path| drop(self.names.remove(path)));
        self.misses.remove(path);
    }

    pub(super) fn sweep(&mut self) {
        let now = Instant::now();
        self.names.retain(|_, name| name.until > now);
        self.misses = FxHashMap::default();
    }
}
