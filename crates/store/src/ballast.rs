//! Room that the store holds against a limit that the file system does not show, such as a user's quota.
//!
//! The first write that meets the limit gives the ballast up. That leaves room for the writes under way, for
//! deletes and for freeing. The disk then counts as full until the ballast fits again.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::directory;
use crate::error::is_out_of_space;
use crate::space::{NEARLY_FULL, Space};

/// The ballast is this part of the lanes' data, within these sizes.
const PART: u64 = 8;
const LEAST: u64 = 1 << 20;
const MOST: u64 = 256 << 20;
/// A try takes all the room that is left for a moment, so tries are this far apart.
const TRY_EVERY: Duration = Duration::from_secs(2);
/// A try finds the room that is left to within this part of what it wants.
const STEPS: u64 = 16;

pub struct Ballast {
    path: PathBuf,
    /// Held while the file changes.
    changing: Mutex<()>,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
enum State {
    Held(u64),
    /// The lanes' data has room up to `limit`, as far as was known `at` that time.
    GivenUp {
        limit: u64,
        at: Instant,
    },
}

impl Ballast {
    /// It starts without one, so that a node at its limit has room to start.
    pub fn new(lanes: &Path) -> Self {
        let ballast = Self {
            path: lanes.join("ballast"),
            changing: Mutex::default(),
            state: Mutex::new(State::Held(0)),
        };
        ballast.remove();
        ballast
    }

    pub fn is_given_up(&self) -> bool {
        matches!(*self.state.lock(), State::GivenUp { .. })
    }

    /// Corrects the free and total bytes that the file system shows, with `used` bytes in the lanes.
    pub fn correct(&self, (free, total): (u64, u64), used: u64) -> (u64, u64) {
        match *self.state.lock() {
            State::Held(bytes) => (free + bytes, total),
            State::GivenUp { limit, .. } => {
                let total = total.min(limit.max(used).max(LEAST));
                // A node counts as full with less than an eighth free.
                (free.min(limit.saturating_sub(used)).min(total / (PART + 1)), total)
            }
        }
    }

    /// A write has found no space.
    pub fn give_up(&self, space: &Space) {
        let _alone = self.changing.lock();
        let state = *self.state.lock();
        self.give_up_with(space.used() + if let State::Held(bytes) = state { bytes } else { 0 });
    }

    /// Keeps the ballast in proportion, or tries to take it again. `shown` is the file system's free and total bytes.
    /// It fails if a sync does, other than for room.
    pub fn adjust(&self, space: &Space, shown: (u64, u64)) -> Result<(), String> {
        let _alone = self.changing.lock();
        let (state, used) = (*self.state.lock(), space.used());
        let held = if let State::Held(bytes) = state { bytes } else { 0 };
        // Near a limit that shows, the node keeps its own reserve.
        let is_near_limit = shown.0 + held < 2 * NEARLY_FULL.min(shown.1 / PART);
        let wanted = match used {
            0 => 0,
            _ if is_near_limit => 0,
            _ => (used / PART).clamp(LEAST, MOST).min(space.left()),
        };
        let tried = match state {
            State::Held(_) if (wanted - wanted / 8..=wanted + wanted / 4).contains(&held) => return Ok(()),
            State::Held(_) => wanted,
            State::GivenUp { at, .. } if at.elapsed() < TRY_EVERY => return Ok(()),
            // Without a margin, the next writes would meet the limit again.
            State::GivenUp { .. } => 2 * wanted,
        };
        let mut taken = held;
        match self.resize(&mut taken, tried, wanted) {
            Ok(()) => *self.state.lock() = State::Held(wanted),
            Err(error) if is_out_of_space(&error) => self.give_up_with(used + taken),
            Err(error) if directory::is_failed_sync(&error) => return Err(error.to_string()),
            Err(error) => tracing::debug!(%error, "cannot set room aside"),
        }
        Ok(())
    }

    /// Grows the file from `taken` bytes to `tried`, and then leaves it with `kept`.
    fn resize(&self, taken: &mut u64, tried: u64, kept: u64) -> io::Result<()> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&self.path)?;
        while *taken < tried {
            let step = (tried - *taken).min(tried.div_ceil(STEPS));
            allocate(&file, *taken, step)?;
            *taken += step;
        }
        // NFS may find that there is no room only now.
        file.sync_data().map_err(directory::failed_sync).inspect_err(|_| *taken = 0)?;
        file.set_len(kept)
    }

    fn give_up_with(&self, limit: u64) {
        self.remove();
        let before = std::mem::replace(&mut *self.state.lock(), State::GivenUp { limit, at: Instant::now() });
        if matches!(before, State::Held(_)) {
            tracing::warn!(limit, "the disk or a quota is full: the node takes deletes, and no new data");
        }
    }

    fn remove(&self) {
        if let Err(error) = fs::remove_file(&self.path)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(path = ?self.path, %error, "cannot give up the room that was set aside");
        }
    }
}

/// Unlike the system call, the C library's also serves file systems that cannot allocate, such as NFS 3.
fn allocate(file: &File, from: u64, bytes: u64) -> io::Result<()> {
    // SAFETY: the file is open, and the call touches no memory of ours.
    match unsafe { libc::posix_fallocate(file.as_raw_fd(), from as libc::off_t, bytes as libc::off_t) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}
