//! The data directory: its lock and its out-of-service marker.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};

use crate::error::{Error, is_shortage};
use crate::identity::{self, Owner};

const BROKEN: &str = "BROKEN";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub struct Directory {
    pub path: PathBuf,
    /// It is on a RAM disk.
    pub is_in_memory: bool,
    lock: File,
}

/// Keeps other processes out of the directory until the file is closed.
pub fn lock(path: &Path) -> Result<File, Error> {
    let lock = File::open(path).map_err(Error::at(path))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::Locked(path.into()),
        TryLockError::Error(error) => Error::at(path)(error),
    })?;
    Ok(lock)
}

impl Directory {
    pub fn open(path: &Path, owner: &Owner) -> Result<Self, Error> {
        let failed = Error::at(path);
        create(path).map_err(failed)?;
        let lock = lock(path)?;
        let is_in_memory = rustix::fs::fstatfs(&lock).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let directory = Self { path: path.into(), is_in_memory, lock };
        identity::establish(path, owner)?;
        directory.make_private().map_err(failed)?;
        if let Some(reason) = directory.read(BROKEN)? {
            return Err(Error::Broken { dir: path.into(), reason });
        }
        create(&directory.lanes()).map_err(failed)?;
        Ok(directory)
    }

    /// One that an operator has made may be open to others, and the files in it follow the umask.
    fn make_private(&self) -> io::Result<()> {
        let mode = self.lock.metadata()?.permissions().mode();
        if mode & 0o077 == 0 {
            return Ok(());
        }
        self.lock.set_permissions(fs::Permissions::from_mode(mode & !0o077)).map_err(|error| {
            let advice = "others may enter it: give it to the node's user, with mode 700";
            io::Error::new(error.kind(), format!("{advice} ({error})"))
        })
    }

    pub fn lanes(&self) -> PathBuf {
        self.path.join("lanes")
    }

    /// Makes later opens refuse the directory.
    pub fn mark_broken(&self, reason: &str) {
        if let Err(error) = self.write(BROKEN, reason).and_then(|()| sync(&self.path)) {
            tracing::error!(%error, "cannot mark the data directory as broken: check the disk before a restart");
        }
    }

    /// The kernel reports a failed sync once, so the next start would take what it dropped for durable.
    pub fn after_failed_recovery(&self, error: Error) -> Error {
        if let Error::Io { cause, .. } = &error
            && is_failed_sync(cause)
        {
            self.mark_broken(&cause.to_string());
            return Error::Broken { dir: self.path.clone(), reason: cause.to_string() };
        }
        error
    }

    pub fn unlock(&self) -> io::Result<()> {
        self.lock.unlock()
    }

    fn read(&self, name: &str) -> Result<Option<String>, Error> {
        let path = self.path.join(name);
        match fs::read(&path) {
            Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into())),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(Error::at(&path)(error)),
        }
    }

    fn write(&self, name: &str, text: &str) -> io::Result<()> {
        let mut file = File::create(self.path.join(name))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    }
}

/// Makes the entries of `dir` durable.
pub fn sync(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all().map_err(failed_sync)
}

/// Gives `path` these contents, atomically and durably, by way of `draft`.
pub fn replace(path: &Path, draft: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = File::create(draft)?;
    file.write_all(contents)?;
    file.sync_all().map_err(failed_sync)?;
    fs::rename(draft, path)?;
    sync(&path.with_file_name(""))
}

#[derive(Debug, thiserror::Error)]
#[error("a sync failed: {0}")]
struct FailedSync(io::Error);

/// Marks the error of a sync for [`Directory::after_failed_recovery`], unless the disk is only full.
pub fn failed_sync(error: io::Error) -> io::Error {
    if is_shortage(&error) { error } else { io::Error::new(error.kind(), FailedSync(error)) }
}

pub fn is_failed_sync(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<FailedSync>())
}

/// Syncs a file at a start, so that what is then read from it is durable. Pages that found no room, now or in
/// an earlier process, pass for clean. So a second sync covers the rest, and only the disk's word counts.
pub fn settle(file: &File) -> io::Result<()> {
    let again = |error| if is_shortage(&error) { file.sync_data() } else { Err(error) };
    file.sync_data().or_else(again).map_err(failed_sync)?;
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Creates `dir` and any missing parents, durably and for their owner alone.
pub fn create(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|above| !above.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    dir.ancestors().skip(1).take(missing).try_for_each(sync)
}
