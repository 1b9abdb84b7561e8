//! A local copy of the bytes that an open file has streamed. No record names those yet, so a site that has fallen silent
//! cannot keep them.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use tokio::sync::{Semaphore, SemaphorePermit};

/// Each copy takes a descriptor, and a program may have thousands of files open.
static COPIES: Semaphore = Semaphore::const_new(64);

/// Temporary files may be memory, which counts against a job's limit.
const MOST_IN_MEMORY: u64 = 64 << 20;
const TMPFS: rustix::fs::FsWord = 0x0102_1994;

pub struct SentCopy {
    file: File,
    len: u64,
    _permit: SemaphorePermit<'static>,
}

impl SentCopy {
    /// The file can still be saved without one.
    pub fn new() -> Option<Self> {
        let permit = COPIES.try_acquire().ok()?;
        Some(Self { file: tempfile::tempfile().ok()?, len: 0, _permit: permit })
    }

    /// It gives up rather than take over half of the room that is left.
    pub fn extend(mut self, data: &[u8]) -> Option<Self> {
        self.len += data.len() as u64;
        let disk = rustix::fs::fstatfs(&self.file).ok()?;
        let free = disk.f_bavail.saturating_mul(disk.f_bsize as u64);
        let fits = self.len <= free && (disk.f_type != TMPFS || self.len <= MOST_IN_MEMORY);
        (fits && self.file.write_all(data).is_ok()).then_some(self)
    }

    /// It cannot be extended afterwards.
    pub fn copy_to(&mut self, range: Range<u64>, target: &mut File) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(range.start))?;
        io::copy(&mut (&self.file).take(range.end - range.start), target).map(drop)
    }
}
