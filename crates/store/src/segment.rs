//! One file of a lane: `<start>-<mark>.seg`, where byte `n` is the lane's byte `start + n`.
//!
//! The lane is whole and synced from `start` to `mark`, so recovery reads only what lies beyond the mark.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use plait_model::{Offset, Ranges, limits};
use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::scrap::{self, Origin};
use crate::{error::Fault, lane::Lane};

pub struct Segment {
    /// Unique in this process, unlike the name: a deleted file may be made again.
    pub id: u64,
    pub start: Offset,
    /// When this process made or found it.
    pub made: Instant,
    /// Whether a verification is queued.
    pub suspected: AtomicBool,
    /// Whether it is being packed, so that later batches start a new segment.
    pub closed: AtomicBool,
    /// Whether it has damaged bytes that could not be kept as a scrap, so that it must not be deleted.
    pub pinned: AtomicBool,
    /// How many of its bytes were unnamed when too few of them were last found to be data.
    pub unnamed_in_vain: AtomicU64,
    /// The position up to which blocks have been set aside.
    pub reserved: AtomicU64,
    /// How many of its latest writes in a row were small.
    pub small_writes: AtomicU32,
    dir: Arc<Path>,
    /// Locked while the file's name is in use.
    mark: Mutex<Offset>,
}

impl Segment {
    pub fn new(dir: Arc<Path>, start: Offset, mark: Offset) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            start,
            suspected: false.into(),
            made: Instant::now(),
            closed: false.into(),
            pinned: false.into(),
            unnamed_in_vain: 0.into(),
            reserved: 0.into(),
            small_writes: 0.into(),
            dir,
            mark: mark.into(),
        }
    }

    /// The segment that the file `name` in `dir` holds, if it is one.
    pub fn named(dir: &Arc<Path>, name: &str) -> Option<Self> {
        let (start, mark) = name.strip_suffix(".seg")?.split_once('-')?;
        let (start, mark) = (u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(mark, 16).ok()?);
        let segment = Self::new(dir.clone(), start, mark);
        (start <= mark && mark <= limits::FILE && segment.path().ends_with(name)).then_some(segment)
    }

    /// Makes the file, and makes the directory entries that lead to it durable.
    pub fn create(&self, is_first: bool) -> Result<File, Fault> {
        create_directory(&self.dir, is_first)?;
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).truncate(false).open(self.path());
        let file = file.map_err(Fault::of_write)?;
        // The next attempt must make the entry again, or its sync would have nothing to write.
        sync_directory(&self.dir).inspect_err(|_| _ = self.remove())?;
        Ok(file)
    }

    pub fn mark(&self) -> Offset {
        *self.mark.lock()
    }

    pub fn path(&self) -> PathBuf {
        self.path_with(self.mark())
    }

    pub fn open(&self) -> io::Result<File> {
        self.with_path(|path| File::options().read(true).write(true).open(path))
    }

    /// Makes the file a scrap for these ranges, and returns whether that worked.
    pub fn keep_as_scrap(&self, lane: &Lane, ranges: Ranges) -> bool {
        let is_kept =
            self.with_path(|path| scrap::keep(lane, path, Origin::Segment { start: self.start }, ranges));
        self.pinned.fetch_or(!is_kept, Relaxed);
        is_kept
    }

    pub fn remove(&self) -> io::Result<()> {
        self.with_path(|path| fs::remove_file(path))
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.with_path(|path| fs::metadata(path))
    }

    /// Whether a file of this length reaches `end`.
    pub fn reaches(&self, length: u64, end: Offset) -> bool {
        self.start + length >= end
    }

    /// Renames the file. The new mark is computed under the name's lock, so a stale one cannot win.
    /// Returns whether it changed.
    pub fn rename(&self, new_mark: impl FnOnce() -> Offset) -> io::Result<bool> {
        let mut mark = self.mark.lock();
        let new = new_mark();
        if new == *mark {
            return Ok(false);
        }
        fs::rename(self.path_with(*mark), self.path_with(new))?;
        *mark = new;
        Ok(true)
    }

    pub fn with_path<T>(&self, act: impl FnOnce(&Path) -> T) -> T {
        let mark = self.mark.lock();
        act(&self.path_with(*mark))
    }

    fn path_with(&self, mark: Offset) -> PathBuf {
        self.dir.join(format!("{:016x}-{mark:016x}.seg", self.start))
    }
}

/// The file's length, or `None` if it has been deleted. Asking for its times as well would make the next
/// write update them, and its sync store them.
pub fn length(file: &File) -> io::Result<Option<u64>> {
    let stats = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE | StatxFlags::NLINK)?;
    Ok((stats.stx_nlink > 0).then_some(stats.stx_size))
}

/// Makes a lane's directory, durably. Before the lane's first file, it may exist without being durable.
pub fn create_directory(dir: &Path, is_first: bool) -> Result<(), Fault> {
    let is_new = match fs::create_dir(dir) {
        Ok(()) => true,
        Err(error) if error.kind() == ErrorKind::AlreadyExists => is_first,
        Err(error) => return Err(Fault::of_write(error)),
    };
    if is_new { sync_directory(&dir.join("..")).inspect_err(|_| _ = fs::remove_dir(dir)) } else { Ok(()) }
}

pub fn sync_directory(dir: &Path) -> Result<(), Fault> {
    File::open(dir).map_err(Fault::of_write)?.sync_all().map_err(Fault::of_sync)
}
