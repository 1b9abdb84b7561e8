//! Plait's errors as programs get them.

use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;
use plait_client::Error;

pub type Result<T> = std::result::Result<T, Errno>;

/// `EIO` and `EACCES` say little, so their causes go to the log.
pub fn errno(error: Error) -> Errno {
    match error {
        Error::NotFound(_) => Errno::ENOENT,
        Error::IsDirectory(_) => Errno::EISDIR,
        Error::Exists(_) => Errno::EEXIST,
        Error::NotEmpty(_) => Errno::ENOTEMPTY,
        Error::Denied(_) => {
            warn(error.to_string());
            Errno::EACCES
        }
        Error::OverQuota(_) => Errno::EDQUOT,
        error if error.is_no_space() => Errno::ENOSPC,
        error => {
            warn(error.to_string());
            if matches!(error, Error::Invalid(_)) { Errno::EINVAL } else { Errno::EIO }
        }
    }
}

/// Logs a warning, unless it repeats the last within a minute: one cause fails many calls.
pub fn warn(message: String) {
    const REPEAT_AFTER: Duration = Duration::from_secs(60);
    static LAST: Mutex<Option<(String, Instant)>> = Mutex::new(None);
    let mut last = LAST.lock();
    if last.as_ref().is_none_or(|(text, at)| *text != message || at.elapsed() > REPEAT_AFTER) {
        tracing::warn!("{message}");
        *last = Some((message, Instant::now()));
    }
}

pub fn ensure(holds: bool, otherwise: Errno) -> Result<()> {
    if holds { Ok(()) } else { Err(otherwise) }
}
