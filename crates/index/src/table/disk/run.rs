//! A run: sorted rows in one or more files.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use lsm_tree::Slice;
use plait_model::codec::Damaged;

use super::file::{self, BLOCK_BYTES, Cache, FileInfo, Packs, RunFile};
use super::filter::Probe;
use super::pack::Unpacker;
use crate::error::Result;
use crate::table::{Progress, Scan};

pub const EXTENSION: &str = "run";
const CACHE_BYTES: usize = 32 << 20;

pub struct Run {
    files: Vec<RunFile>,
    /// The table had all of its rows by then.
    pub progress: Progress,
}

impl Run {
    pub fn infos(&self) -> impl Iterator<Item = &FileInfo> {
        self.files.iter().map(|file| &file.info)
    }

    pub fn bytes(&self) -> u64 {
        self.infos().map(|info| info.bytes).sum()
    }

    /// The number of the first file that has `key` or a later one.
    fn file_with(&self, key: &[u8]) -> usize {
        self.files.partition_point(|file| *file.info.last_key < *key)
    }

    pub fn read_through(self: &Arc<Self>) -> Result<RunScan> {
        RunScan::start(self, 0, self.files.first().ok_or(Damaged("run: it has no files"))?.packs())
    }
}

/// Asks a run's filters about many names in ascending order. It reads each page once, past the cache.
pub struct Prober {
    run: Arc<Run>,
    file: usize,
    pages: Vec<Option<Slice>>,
}

impl Prober {
    pub fn new(run: Arc<Run>) -> Self {
        Self { run, file: 0, pages: Vec::new() }
    }

    pub fn may_have(&mut self, name: &[u8], probe: Probe) -> Result<bool> {
        while self.run.files.get(self.file).is_some_and(|file| *file.info.last_key < *name) {
            self.file += 1;
            self.pages.clear();
        }
        let Some(file) = self.run.files.get(self.file) else { return Ok(false) };
        self.pages.resize(file.info.filter_pages as usize, None);
        let number = probe.page(file.info.filter_pages);
        Ok(probe.may_be_in(match &mut self.pages[number as usize] {
            Some(page) => page,
            unread => unread.insert(file.filter_page(number, None)?),
        }))
    }
}

/// The folder that holds the runs, and the cache in front of it.
pub struct RunFolder {
    pub dir: PathBuf,
    file_bytes: u64,
    /// Starts from the clock, so that a checkpoint can never name a later file by accident.
    next_id: AtomicU64,
    pub(super) cache: Cache,
}

impl RunFolder {
    pub fn new(dir: PathBuf, file_bytes: u64) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (next_id, cache) =
            (AtomicU64::new(now.as_micros() as u64), Cache::new(CACHE_BYTES / BLOCK_BYTES));
        Self { dir, file_bytes, next_id, cache }
    }

    pub fn path(&self, id: u64) -> PathBuf {
        self.dir.join(format!("{id:016x}.{EXTENSION}"))
    }

    pub fn open(&self, infos: Vec<FileInfo>, progress: Progress) -> Result<Run> {
        let open = |info: FileInfo| {
            self.next_id.fetch_max(info.id + 1, Relaxed);
            RunFile::open(&self.path(info.id), info)
        };
        Ok(Run { files: infos.into_iter().map(open).collect::<Result<_>>()?, progress })
    }

    /// Deletes files. Scans that have them open go on.
    pub fn remove(&self, ids: impl Iterator<Item = u64>) {
        for path in ids.map(|id| self.path(id)).filter(|path| path.exists()) {
            if let Err(error) = std::fs::remove_file(&path) {
                tracing::warn!(?path, %error, "an unused index file stays until the next start");
            }
        }
    }

    pub fn forget(&self, run: &Run) {
        run.files.iter().for_each(|file| file.leave(&self.cache));
    }

    /// Writes and syncs what is left of `rows`. It leaves nothing behind after an error, and returns
    /// `None` if there are no rows or `go_on` says no between two files.
    pub fn write(
        &self,
        rows: &mut impl Scan,
        progress: Progress,
        go_on: impl Fn() -> Result<bool>,
    ) -> Result<Option<Run>> {
        let (mut ids, mut infos) = (Vec::new(), Vec::new());
        let mut write_all = || {
            while rows.row().is_some() {
                if !go_on()? {
                    return Ok(None);
                }
                let id = self.next_id.fetch_add(1, Relaxed);
                ids.push(id);
                infos.push(file::write(&self.path(id), id, rows, self.file_bytes)?);
            }
            (!infos.is_empty()).then(|| self.open(std::mem::take(&mut infos), progress)).transpose()
        };
        let run = write_all();
        if !matches!(run, Ok(Some(_))) {
            self.remove(ids.into_iter());
        }
        run
    }

    /// The run's rows from `from`. `None` if there are none, or if the filter rules out `name`.
    /// Only a search for a name uses the cache.
    pub fn seek(&self, run: &Arc<Run>, from: &[u8], name: Option<Probe>) -> Result<Option<RunScan>> {
        let (at, cache) = (run.file_with(from), name.map(|_| &self.cache));
        let Some(file) = run.files.get(at) else { return Ok(None) };
        if let Some(name) = name
            && !name.may_be_in(&file.filter_page(name.page(file.info.filter_pages), cache)?)
        {
            return Ok(None);
        }
        let mut scan = RunScan::start(run, at, file.packs_from(from, cache)?)?;
        while scan.key().is_some_and(|key| key < from) {
            scan.advance()?;
        }
        Ok(Some(scan))
    }
}

pub struct RunScan {
    run: Arc<Run>,
    file: usize,
    packs: Packs,
    rows: Unpacker,
}

impl RunScan {
    fn start(run: &Arc<Run>, file: usize, packs: Packs) -> Result<Self> {
        let mut scan = Self { run: run.clone(), file, packs, rows: Unpacker::new() };
        scan.next_pack().map(|()| scan)
    }

    pub fn key(&self) -> Option<&[u8]> {
        (self.file < self.run.files.len()).then(|| self.rows.key())
    }

    #[cold]
    fn next_pack(&mut self) -> Result<()> {
        while self.file < self.run.files.len() {
            if let Some(pack) = self.packs.next()? {
                self.rows.load(pack);
                return if self.rows.step()? { Ok(()) } else { Err(Damaged("pack of rows").into()) };
            }
            self.file += 1;
            if let Some(file) = self.run.files.get(self.file) {
                self.packs = file.packs();
            }
        }
        Ok(())
    }
}

impl Scan for RunScan {
    fn row(&self) -> Option<(&[u8], &[u8])> {
        self.key().map(|key| (key, self.rows.value()))
    }

    fn advance(&mut self) -> Result<()> {
        if self.rows.step()? { Ok(()) } else { self.next_pack() }
    }
}
