//! The local side of a download.
//!
//! Paths in a container have no `..`, so only a symbolic link could lead out of the destination. Every
//! directory on the way is checked not to be one, and files arrive by a rename, which neither follows a
//! link nor replaces a directory.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use plait_client::{Kind, Stat};
use rustix::fs::{AtFlags, CWD, Mode, Timespec, Timestamps, UTIME_OMIT};
use tempfile::{Builder, TempPath};

use crate::sink::{Partial, Writing};
use crate::{Error, Progress, Result, metadata, partials, target};

/// The copy of one file looks at only so many of its neighbours, since a script may make a million.
const NEIGHBOURS: usize = 4096;
/// In nanoseconds.
const COARSEST_TIME: i64 = 2_000_000_000;

pub struct Destination {
    root: PathBuf,
    top: plait_client::Path,
    directories: Mutex<Directories>,
    progress: Progress,
    writing: Writing,
}

#[derive(Default)]
struct Directories {
    /// Each with its mode, if it was there before.
    checked: HashMap<PathBuf, Option<u16>>,
    /// Those whose attributes are set at the end, when nothing more is written into them.
    unfinished: BTreeMap<PathBuf, Stat>,
    /// Links that would replace files. Where they lead is known only once the other links are in place.
    postponed: Vec<(Stat, Vec<u8>)>,
}

pub fn mode_of(status: &Metadata) -> u16 {
    (status.mode() & 0o7777) as u16
}

/// Whether an earlier download may have closed this directory to its owner, as its source is.
pub fn must_be_opened(source: u16, old: u16) -> bool {
    old & 0o700 != 0o700 && old & 0o700 == source & 0o700
}

fn set_mtime(path: &Path, mtime: i64) -> io::Result<()> {
    let (tv_sec, tv_nsec) = (mtime.div_euclid(1_000_000_000), mtime.rem_euclid(1_000_000_000));
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec, tv_nsec },
    };
    Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

impl Destination {
    /// `root` is absolute, and becomes the copy of `top`.
    pub fn new(root: PathBuf, top: &Stat, writing: Writing, progress: &Progress) -> Result<Self> {
        let root: PathBuf = root.components().collect();
        let parent = root.parent().unwrap_or(&root);
        fs::create_dir_all(parent).map_err(Error::at(parent))?;
        if !top.is_dir() {
            partials::remove_abandoned(parent, NEIGHBOURS);
        }
        let checked = [(parent.into(), Some(0))].into();
        let directories = Mutex::new(Directories { checked, ..Directories::default() });
        let destination =
            Self { root, top: top.path.clone(), directories, progress: progress.clone(), writing };
        if top.is_dir() {
            destination.expect(top);
            destination.make_directory(&destination.root).map_err(Error::at(&destination.root))?;
        }
        Ok(destination)
    }

    pub fn locate(&self, stat: &Stat) -> PathBuf {
        stat.path.below(&self.top).map_or(self.root.clone(), |rest| self.root.join(OsStr::from_bytes(rest)))
    }

    /// Notes a directory before anything in it is stored, so that it is never more open than its source.
    pub fn expect(&self, stat: &Stat) {
        if stat.is_dir() && stat.last.is_some() {
            self.directories().unfinished.insert(self.locate(stat), stat.clone());
        }
    }

    /// Whether a file with this size and these attributes is there already.
    pub fn is_alike(&self, stat: &Stat) -> bool {
        let path = self.locate(stat);
        let Ok(old) = fs::symlink_metadata(&path) else { return false };
        (old.is_file() && stat.kind == Kind::File && old.len() == stat.size)
            && metadata::mtime(&old) == stat.mtime
            && plait_model::mode::narrow(stat.mode & 0o777, mode_of(&old)) == mode_of(&old)
            && self.make_parent(&path).is_ok()
            && metadata::read(&path).is_ok_and(|meta| meta == stat.meta)
    }

    pub fn has(&self, stat: &Stat, data: &[u8]) -> bool {
        self.is_alike(stat) && fs::read(self.locate(stat)).is_ok_and(|old| old == data)
    }

    pub fn store(&self, stat: &Stat, data: &[u8]) -> Result<()> {
        let path = self.locate(stat);
        match stat.kind {
            Kind::File => self.begin(&path).and_then(|mut file| {
                file.write_all(data)?;
                self.complete(file, stat, &path)
            }),
            Kind::Symlink if fs::symlink_metadata(&path).is_ok_and(|old| old.is_file()) => {
                self.directories().postponed.push((stat.clone(), data.into()));
                Ok(())
            }
            Kind::Symlink => return self.make_link(stat, data),
            Kind::Fifo => self.make_special(&path, stat, |at| Ok(rustix::fs::mkfifoat(CWD, at, Mode::RUSR)?)),
            Kind::Socket => self.make_special(&path, stat, |at| {
                Ok(rustix::fs::mknodat(CWD, at, rustix::fs::FileType::Socket, Mode::RUSR, 0)?)
            }),
            Kind::Directory => self.make_directory(&path),
        }
        .map_err(Error::at(&path))
    }

    /// An empty file beside `path`.
    pub fn begin(&self, path: &Path) -> io::Result<Partial> {
        Ok(Partial::new(
            Builder::new().prefix(&partials::prefix()).tempfile_in(self.make_parent(path)?)?.into_parts(),
            self.writing.clone(),
        ))
    }

    pub fn complete(&self, file: Partial, stat: &Stat, path: &Path) -> io::Result<()> {
        self.install(file.close()?, stat, path)
    }

    /// The links that [`Self::store`] has left for the caller to judge and [make](Self::make_link).
    pub fn take_postponed(&self) -> Vec<(Stat, Vec<u8>)> {
        std::mem::take(&mut self.directories().postponed)
    }

    pub fn make_link(&self, stat: &Stat, text: &[u8]) -> Result<()> {
        let path = self.locate(stat);
        self.make_special(&path, stat, |at| symlink(OsStr::from_bytes(text), at)).map_err(Error::at(&path))
    }

    pub fn finish(&self) -> Result<()> {
        let Directories { checked, unfinished, .. } = std::mem::take(&mut *self.directories());
        for (path, stat) in unfinished.iter().rev() {
            match checked.get(path) {
                // A destination that was there before, such as `/tmp` or a home, keeps its own attributes.
                Some(&Some(old)) if *path == self.root && must_be_opened(stat.mode, old) => {
                    // If it is another user's, it has not been opened either.
                    let _ = fs::set_permissions(path, Permissions::from_mode(old.into()));
                }
                Some(Some(_)) if *path == self.root => {}
                Some(&old) => self.set_attributes(path, path, stat, old).map_err(Error::at(path))?,
                None => {}
            }
        }
        Ok(())
    }

    fn install(&self, partial: TempPath, stat: &Stat, path: &Path) -> io::Result<()> {
        let old = fs::symlink_metadata(path).ok().filter(Metadata::is_file);
        self.set_attributes(&partial, path, stat, old.as_ref().map(mode_of))?;
        Ok(partial.persist(path)?)
    }

    fn make_special(
        &self,
        path: &Path,
        stat: &Stat,
        make: impl FnMut(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let partial = Builder::new().prefix(&partials::prefix()).make_in(self.make_parent(path)?, make)?;
        self.install(partial.into_temp_path(), stat, path)?;
        // It must not pass for the caller's own, also where times are coarse and the source's is the present.
        for mtime in [stat.mtime.saturating_sub(COARSEST_TIME), stat.mtime] {
            if target::was_copied(&fs::symlink_metadata(path)?) {
                return Ok(());
            }
            set_mtime(path, mtime)?;
        }
        if stat.kind == Kind::Symlink && path == self.root {
            fs::remove_file(path)?;
            return Err(io::Error::other("on this file system, the next download would follow a link here"));
        }
        Ok(())
    }

    fn make_parent<'a>(&self, path: &'a Path) -> io::Result<&'a Path> {
        let parent = path.parent().unwrap_or(path);
        self.make_directory(parent).map(|()| parent)
    }

    fn make_directory(&self, path: &Path) -> io::Result<()> {
        let Directories { checked, unfinished, .. } = &mut *self.directories();
        let unchecked: Vec<_> = path.ancestors().take_while(|above| !checked.contains_key(*above)).collect();
        for path in unchecked.into_iter().rev() {
            let mode = unfinished.get(path).map_or(0o777, |stat| u32::from(stat.mode) | 0o700);
            let old = match DirBuilder::new().mode(mode).create(path) {
                Ok(()) => None,
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                Err(_) => Some(fs::symlink_metadata(path)?),
            };
            if old.as_ref().is_some_and(|old| !old.is_dir()) {
                let reason = format!("{path:?} is a file or a link, where the copy needs a directory");
                return Err(io::Error::new(io::ErrorKind::NotADirectory, reason));
            }
            if let Some(old) = old.as_ref().map(mode_of) {
                if unfinished.get(path).is_some_and(|stat| must_be_opened(stat.mode, old)) {
                    // Writing there reports errors.
                    let _ = fs::set_permissions(path, Permissions::from_mode(u32::from(old) | 0o700));
                }
                partials::remove_abandoned(path, usize::MAX);
            } else if let Some(stat) = unfinished.get(path) {
                // After an interruption, the next download takes these for the user's choice. `finish` reports errors.
                let _ = fs::set_permissions(path, Permissions::from_mode(mode));
                let _ = metadata::write(path, &stat.meta);
            }
            checked.insert(path.into(), old.as_ref().map(mode_of));
        }
        Ok(())
    }

    /// Messages call `path` by its final `name`. `old` is the mode of what had that name.
    fn set_attributes(&self, path: &Path, name: &Path, stat: &Stat, old: Option<u16>) -> io::Result<()> {
        if let Err(cause) = metadata::write(path, &stat.meta) {
            self.progress.note_stripped(Error::at(name)(cause));
        }
        // Owners are not copied, so a set-id bit would lend the downloader's rights to another's program.
        let mode = stat.mode & if stat.is_dir() { 0o7777 } else { 0o777 };
        if stat.kind != Kind::Symlink {
            let mode = old.map_or(mode, |old| plait_model::mode::narrow(mode, old));
            fs::set_permissions(path, Permissions::from_mode(mode.into()))?;
        }
        set_mtime(path, stat.mtime)
    }

    fn directories(&self) -> MutexGuard<'_, Directories> {
        self.directories.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stat(path: &str, kind: Kind) -> Stat {
        Stat { kind, ..Stat::implicit_dir(plait_client::Path::dir(path).unwrap()) }
    }

    #[test]
    fn links_never_lead_out_of_the_destination() {
        let scratch = tempfile::tempdir().unwrap();
        let (root, outside) = (scratch.path().join("copy"), scratch.path().join("outside"));
        fs::create_dir(&outside).unwrap();
        let (_writers, writing) = crate::sink::Writers::new();
        let destination =
            Destination::new(root.clone(), &stat("top", Kind::Directory), writing, &Progress::default())
                .unwrap();

        destination.store(&stat("top/dir", Kind::Symlink), b"../outside").unwrap();
        assert!(destination.store(&stat("top/dir/file", Kind::File), b"x").is_err());
        assert!(destination.store(&stat("top/dir", Kind::Directory), b"").is_err());
        destination.store(&stat("top/file", Kind::Symlink), b"../outside/file").unwrap();
        destination.store(&stat("top/file", Kind::File), b"x").unwrap();
        destination.store(&stat("top/late/first", Kind::File), b"x").unwrap();
        assert!(destination.store(&stat("top/late", Kind::Symlink), b"../outside").is_err());

        assert_eq!(fs::read_dir(&outside).unwrap().count(), 0);
        assert_eq!(fs::read(root.join("file")).unwrap(), b"x");
    }
}
