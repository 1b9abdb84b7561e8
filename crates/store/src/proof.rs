//! Proves that a data directory has not gone back in time, for as long as its machine does not reboot.
//!
//! An empty file in memory has a count as its time of modification: a random start, which the directory stores, plus the
//! saves of the cut and of the attendance. It is set before a save is reported, so every earlier snapshot has less.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;

/// The starts span 36 years of nanoseconds.
const STARTS: u64 = 1 << 60;
/// A process can be killed between a save and its count. The directory is then ahead, by less than this.
const MOST_AHEAD: u64 = 1 << 20;

pub struct Proof {
    pub start: u64,
    pub is_proven: bool,
    /// With the highest count that it was given.
    file: Option<Mutex<(File, u64)>>,
}

/// Anyone may create files there, so only the user's own will do.
fn open(path: &Path) -> io::Result<File> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().append(true).create(true).mode(0o600).custom_flags(flags).open(path)?;
    let found = file.metadata()?;
    let is_own = found.is_file() && found.nlink() == 1 && found.uid() == rustix::process::geteuid().as_raw();
    if is_own { Ok(file) } else { Err(io::Error::other("it is not this user's own file")) }
}

fn count(file: &fs::Metadata) -> Option<u64> {
    file.modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

impl Proof {
    /// For a directory that has stored this `start`, and so many `saves`.
    pub fn open(path: Option<&Path>, start: Option<u64>, saves: u64) -> Self {
        let check = |path| {
            let file = open(path)?;
            let ahead =
                start.zip(count(&file.metadata()?)).and_then(|(start, it)| (start + saves).checked_sub(it));
            let start = start.filter(|_| ahead.is_some_and(|ahead| ahead < MOST_AHEAD));
            // The directory that it did prove is out of date from now on.
            file.set_modified(UNIX_EPOCH + Duration::from_nanos(start.map_or(0, |start| start + saves)))?;
            io::Result::Ok((file, start))
        };
        let warn =
            |error: &_| tracing::warn!(%error, ?path, "each restart of this node will count as a reboot");
        let (file, start) = path.and_then(|path| check(path).inspect_err(warn).ok()).unzip();
        let start = start.flatten();
        Self {
            is_proven: start.is_some(),
            start: start.unwrap_or_else(|| rand::random_range(MOST_AHEAD..STARTS)),
            file: file.map(|file| Mutex::new((file, 0))),
        }
    }

    /// The directory has so many saves. Until it has stored this start too, that proves nothing.
    pub fn note(&self, saves: u64) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let (file, highest) = &mut *file.lock();
        *highest = saves.max(*highest);
        file.set_modified(UNIX_EPOCH + Duration::from_nanos(self.start + *highest))
    }
}
