//! The data directory: its lock, its owner and its out-of-service marker.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use plait_model::NodeId;
use rustix::fs::{Advice, fadvise};

use crate::error::{Error, is_shortage};

const FORMAT: &str = "5";
/// These have only what the present one can read too.
const EARLIER_FORMATS: [&str; 4] = ["1", "2", "3", "4"];
const IDENTITY: &str = "identity";
const IDENTITY_DRAFT: &str = "identity.new";
const BROKEN: &str = "BROKEN";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub struct Directory {
    pub path: PathBuf,
    /// It is on a RAM disk.
    pub is_in_memory: bool,
    lock: File,
}

impl Directory {
    pub fn open(path: &Path, node: NodeId) -> Result<Self, Error> {
        let failed = Error::at(path);
        create(path).map_err(failed)?;
        let lock = File::open(path).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.into()),
            TryLockError::Error(error) => failed(error),
        })?;
        let is_in_memory = rustix::fs::fstatfs(&lock).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let directory = Self { path: path.into(), is_in_memory, lock };
        match directory.read(IDENTITY)? {
            Some(identity) => directory.check(&identity, node)?,
            None => directory.claim(node)?,
        }
        if let Some(reason) = directory.read(BROKEN)? {
            return Err(Error::Broken { dir: path.into(), reason });
        }
        create(&directory.lanes()).map_err(failed)?;
        Ok(directory)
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
            && cause.get_ref().is_some_and(|inner| inner.is::<FailedSync>())
        {
            self.mark_broken(&cause.to_string());
            return Error::Broken { dir: self.path.clone(), reason: cause.to_string() };
        }
        error
    }

    pub fn unlock(&self) -> io::Result<()> {
        self.lock.unlock()
    }

    fn check(&self, identity: &str, node: NodeId) -> Result<(), Error> {
        let dir = self.path.clone();
        match identity.split_whitespace().collect::<Vec<_>>()[..] {
            ["plait", "format", found, ..] if found != FORMAT && !EARLIER_FORMATS.contains(&found) => {
                Err(Error::Format { dir, found: found.into() })
            }
            ["plait", "format", _, "node", owner] if owner != node.to_string() => {
                Err(Error::OtherNode { dir, owner: owner.escape_debug().collect(), node })
            }
            ["plait", "format", FORMAT, "node", _] => Ok(()),
            ["plait", "format", earlier, "node", _] => {
                self.raise_format(identity, earlier).map_err(Error::at(&self.path))
            }
            _ => Err(Error::Foreign { dir, entry: IDENTITY.into() }),
        }
    }

    /// Changes one byte in place, which is atomic and takes no room.
    fn raise_format(&self, identity: &str, earlier: &str) -> io::Result<()> {
        let mut file = File::options().write(true).open(self.path.join(IDENTITY))?;
        file.write_all(identity.replacen(earlier, FORMAT, 1).as_bytes())?;
        file.sync_all()
    }

    fn claim(&self, node: NodeId) -> Result<(), Error> {
        let failed = Error::at(&self.path);
        for entry in fs::read_dir(&self.path).map_err(failed)? {
            let name = entry.map_err(failed)?.file_name();
            if !matches!(name.to_str(), Some("audit" | "index" | "lost+found" | IDENTITY_DRAFT)) {
                return Err(Error::Foreign { dir: self.path.clone(), entry: name.into() });
            }
        }
        self.write(IDENTITY_DRAFT, &format!("plait\nformat {FORMAT}\nnode {node}\n")).map_err(failed)?;
        // No later start syncs the parent.
        sync(&self.path.join("..")).map_err(failed)?;
        fs::rename(self.path.join(IDENTITY_DRAFT), self.path.join(IDENTITY)).map_err(failed)?;
        sync(&self.path).map_err(failed)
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

#[derive(Debug, thiserror::Error)]
#[error("a sync failed: {0}")]
struct FailedSync(io::Error);

/// Marks the error of a sync for [`Directory::after_failed_recovery`], unless the disk is only full.
fn failed_sync(error: io::Error) -> io::Error {
    if is_shortage(&error) { error } else { io::Error::new(error.kind(), FailedSync(error)) }
}

/// Syncs a file at a start, so that what is then read from it is durable. Pages that found no room, now or in
/// an earlier process, pass for clean. So a second sync covers the rest, and only the disk's word counts.
pub fn settle(file: &File) -> io::Result<()> {
    let again = |error| if is_shortage(&error) { file.sync_data() } else { Err(error) };
    file.sync_data().or_else(again).map_err(failed_sync)?;
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Creates `dir` and any missing parents, durably and for their owner alone.
fn create(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|above| !above.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    dir.ancestors().skip(1).take(missing).try_for_each(sync)
}
