//! How long the disk has kept a call waiting.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{directory, disk::Disk};

const PROBE_EVERY: Duration = Duration::from_secs(5);

/// The calls that are under way, and when each began.
#[derive(Default)]
pub struct Calls(Mutex<Vec<(Instant, ThreadId)>>);

impl Calls {
    /// `call` must wait for nothing but the disk.
    pub fn timed<T>(&self, call: impl FnOnce() -> T) -> T {
        let entry = (Instant::now(), thread::current().id());
        self.0.lock().push(entry);
        let result = call();
        self.0.lock().retain(|other| *other != entry);
        result
    }

    pub fn longest(&self) -> Duration {
        self.0.lock().first().map_or(Duration::ZERO, |(began, _)| began.elapsed())
    }
}

/// Gives an idle disk something to answer.
pub fn probe(disk: &Arc<Disk>) {
    let write = || {
        let path = disk.directory.path.join("probe");
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(&[0], 0).and_then(|()| file.sync_data().map_err(directory::failed_sync))
    };
    while disk.rest(PROBE_EVERY) {
        match disk.calls.timed(write) {
            Err(error) if directory::is_failed_sync(&error) => disk.take_out_of_service(error.to_string()),
            Err(error) => tracing::debug!(%error, "cannot probe the disk"),
            Ok(()) => {}
        }
    }
}
