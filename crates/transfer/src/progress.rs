//! What a copy has done so far, and what it had to skip.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use crate::{Error, Result};

const ERRORS_KEPT: usize = 10;

/// Counters that may be read while a copy runs. Clones share them.
#[derive(Clone, Default)]
pub struct Progress(Arc<Counters>);

#[derive(Default)]
struct Counters {
    files: AtomicU64,
    bytes: AtomicU64,
    skipped: AtomicU64,
    errors: Mutex<Vec<Error>>,
    /// How many files were copied without all of their metadata, and why the first was.
    stripped: Mutex<Option<(u64, Error)>>,
}

impl Progress {
    pub fn files(&self) -> u64 {
        self.0.files.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// For work that only looks at files.
    pub fn add(&self, usage: plait_client::Usage) {
        self.0.files.fetch_add(usage.files, Relaxed);
        self.0.bytes.fetch_add(usage.bytes, Relaxed);
    }

    pub(crate) fn add_bytes(&self, bytes: usize) {
        self.0.bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// What to tell the user if metadata had to be left behind, as on a file system without extended attributes.
    pub fn warning(&self) -> Option<String> {
        let stripped = self.0.stripped.lock().expect("no holder panics");
        let (count, first) = stripped.as_ref()?;
        let others =
            if *count > 1 { format!(" (and that of {} more files)", count - 1) } else { String::new() };
        Some(format!("metadata was not copied: {first}{others}"))
    }

    pub(crate) fn note_stripped(&self, why: Error) {
        self.0.stripped.lock().expect("no holder panics").get_or_insert((0, why)).0 += 1;
    }

    /// Counts one file. An error that concerns only that file is kept for the end; any other is returned.
    pub(crate) fn settle(&self, outcome: Result<()>) -> Result<()> {
        match outcome {
            Ok(()) => drop(self.0.files.fetch_add(1, Relaxed)),
            Err(error) if concerns_one_file(&error) => {
                if self.0.skipped.fetch_add(1, Relaxed) < ERRORS_KEPT as u64 {
                    self.0.errors.lock().expect("no holder panics").push(error);
                }
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// An error if any file was skipped.
    pub(crate) fn finish(&self) -> Result<()> {
        let mut first = std::mem::take(&mut *self.0.errors.lock().expect("no holder panics"));
        match self.0.skipped.swap(0, Relaxed) {
            0 => Ok(()),
            1 => Err(first.remove(0)),
            count => Err(Error::Skipped { count, first }),
        }
    }
}

fn concerns_one_file(error: &Error) -> bool {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};

    use plait_client::Error::{Invalid, IsDirectory, NotDirectory};
    match error {
        Error::Local { cause, .. } => !matches!(cause.kind(), StorageFull | QuotaExceeded),
        error => matches!(error, Error::Remote(Invalid(_) | IsDirectory(_) | NotDirectory(_))),
    }
}
