//! The packs of one lane: `<start>-<end>-<serial>.pack`. They may overlap each other and the lane's
//! segments, as they do after a refill or a crash in the middle of a rewrite. The lane has the data that any has.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::RwLock;
use plait_model::{Offset, Ranges, limits};

/// Above the serial of every pack that this process has seen.
static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);

pub fn next_serial() -> u64 {
    NEXT_SERIAL.fetch_add(1, Relaxed)
}

pub struct Pack {
    /// Unique in this process.
    pub id: u64,
    pub range: Range<Offset>,
    pub path: PathBuf,
    /// The size of the file.
    pub bytes: u64,
    /// When this process made or found it.
    pub made: Instant,
    /// Whether a verification is queued.
    pub suspected: AtomicBool,
    /// Whether it has damaged frames that could not be kept as a scrap, so that it must not be deleted.
    pub pinned: AtomicBool,
    /// Its range, less the frames that are known to be damaged.
    held: RwLock<Ranges>,
}

impl Pack {
    pub fn path(dir: &Path, range: &Range<Offset>, serial: u64) -> PathBuf {
        dir.join(format!("{:016x}-{:016x}-{serial:x}.pack", range.start, range.end))
    }

    pub fn new(path: PathBuf, range: Range<Offset>, bytes: u64) -> Self {
        let held = Ranges::from_iter([range.clone()]).into();
        let (suspected, pinned) = Default::default();
        Self { id: next_serial(), range, path, bytes, made: Instant::now(), suspected, pinned, held }
    }

    /// The range that the file `name` holds, if it is a pack.
    pub fn named(name: &str) -> Option<Range<Offset>> {
        let mut numbers = name.strip_suffix(".pack")?.split('-').map(|hex| u64::from_str_radix(hex, 16).ok());
        let (range, serial) = (numbers.next()??..numbers.next()??, numbers.next()??);
        let sound = !range.is_empty() && range.end.max(serial) <= limits::FILE;
        (sound && Self::path(Path::new(""), &range, serial) == Path::new(name)).then(|| {
            NEXT_SERIAL.fetch_max(serial + 1, Relaxed);
            range
        })
    }

    pub fn held(&self) -> Ranges {
        self.held.read().clone()
    }
}

#[derive(Default)]
struct Set {
    /// By start.
    packs: Vec<Arc<Pack>>,
    /// What any of them holds.
    held: Ranges,
}

impl Set {
    fn recount(&mut self) {
        self.held = Ranges::default();
        for pack in &self.packs {
            pack.held.read().iter().for_each(|range| self.held.insert(range));
        }
    }
}

#[derive(Default)]
pub struct Packs(RwLock<Set>);

impl Packs {
    pub fn all(&self) -> Vec<Arc<Pack>> {
        self.0.read().packs.clone()
    }

    pub fn held(&self) -> Ranges {
        self.0.read().held.clone()
    }

    pub fn holding(&self, offset: Offset) -> Option<Arc<Pack>> {
        let set = self.0.read();
        let before = &set.packs[..set.packs.partition_point(|pack| pack.range.start <= offset)];
        let holds = |pack: &&Arc<Pack>| pack.held.read().run_from(offset) > offset;
        (set.held.run_from(offset) > offset).then(|| before.iter().rfind(holds).cloned())?
    }

    pub fn overlapping(&self, range: &Range<Offset>) -> Vec<Arc<Pack>> {
        let set = self.0.read();
        let before = &set.packs[..set.packs.partition_point(|pack| pack.range.start < range.end)];
        before.iter().filter(|pack| pack.range.end > range.start).cloned().collect()
    }

    pub fn add(&self, pack: Arc<Pack>) {
        let mut set = self.0.write();
        let at = set.packs.partition_point(|other| other.range.start <= pack.range.start);
        set.held.insert(pack.range.clone());
        set.packs.insert(at, pack);
    }

    /// Forgets the packs that `picked` accepts, and returns them.
    pub fn remove(&self, picked: impl Fn(&Pack) -> bool) -> Vec<Arc<Pack>> {
        let mut set = self.0.write();
        let removed = set.packs.extract_if(.., |pack| picked(pack)).collect();
        set.recount();
        removed
    }

    pub fn has(&self, pack: &Pack) -> bool {
        self.0.read().packs.iter().any(|other| other.id == pack.id)
    }

    /// Stops holding these ranges of `pack`.
    pub fn release(&self, pack: &Pack, damaged: &Ranges) {
        let mut set = self.0.write();
        damaged.iter().for_each(|range| pack.held.write().remove(range));
        set.recount();
    }
}
