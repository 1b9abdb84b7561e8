//! Tells a data directory from a copy of it, by an empty file. A second file has a hash of its inode number and its time of
//! change, which only the kernel can set.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use plait_model::{codec, path};

use crate::{Error, directory};

const MARK: &str = "original";
/// A file whose size a running node keeps changing, so that a restore which skips unchanged files puts it back.
const TIME_MARK: &str = "original-time";
/// A mark without it is made anew, since the backups that have it lack [`TIME_MARK`].
const LAYOUT: u64 = 2;
/// How far apart one write may set a file's two times. Some file systems read the clock twice.
const ONE_WRITE_NANOS: i128 = 100_000_000;

fn id_of(mark: &Path) -> io::Result<u64> {
    let found = fs::metadata(mark)?;
    Ok(path::hash("", &codec::encode(&(found.ino(), found.ctime(), found.ctime_nsec()))))
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// False for a directory that was never marked, and for a snapshot of its file system.
pub fn is_copy(dir: &Path) -> bool {
    let mark = dir.join(MARK);
    let is_another = fs::read(mark.with_extension("id"))
        .is_ok_and(|stored| !id_of(&mark).is_ok_and(|id| stored.starts_with(&id.to_le_bytes())));
    is_another || fs::metadata(dir.join(TIME_MARK)).is_ok_and(|it| was_put_back(&it))
}

/// A restore can set back the time of modification, but not that of change.
fn was_put_back(file: &fs::Metadata) -> bool {
    let seconds = i128::from(file.ctime()) - i128::from(file.mtime());
    seconds * 1_000_000_000 + i128::from(file.ctime_nsec() - file.mtime_nsec()) > ONE_WRITE_NANOS
}

/// Syncs every file of a directory that may be a copy. A start syncs only those that the store had yet to, and a
/// restore may have synced none.
pub fn sync_if_copied(dir: &Path) -> Result<(), Error> {
    let is_marked = dir.join(MARK).with_extension("id").exists();
    if is_marked && !is_copy(dir) {
        Ok(())
    } else {
        sync_tree(dir).and(sync(&dir.join(".."))).map_err(Error::at(dir))
    }
}

fn sync_tree(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => sync_tree(&entry.path())?,
            Ok(kind) if kind.is_file() => sync(&entry.path())?,
            _ => {}
        }
    }
    sync(dir)
}

/// Neither an unreadable file nor a full disk keeps a node from starting.
fn sync(path: &Path) -> io::Result<()> {
    match File::open(path).map(|file| file.sync_all()) {
        Ok(Err(error)) if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            Err(error)
        }
        _ => Ok(()),
    }
}

/// Makes the directory count as the original. A restore in place shows if this was called after its backup.
pub fn mark(dir: &Path, topology_version: u64) -> io::Result<()> {
    resize(&dir.join(TIME_MARK)).and(renew(dir, topology_version))
}

/// `rsync` compares sizes, but times only by whole seconds.
fn resize(path: &Path) -> io::Result<()> {
    let file = File::options().append(true).create(true).open(path)?;
    file.set_len((file.metadata()?.len() + 1) % 1024)
}

fn renew(dir: &Path, version: u64) -> io::Result<()> {
    let mark = dir.join(MARK);
    let (file, draft) = (mark.with_extension("id"), mark.with_extension("new"));
    let contents = || id_of(&mark).map(|id| [id, version, LAYOUT].map(u64::to_le_bytes).concat());
    if matches!((fs::read(&file), contents()), (Ok(stored), Ok(due)) if stored == due) {
        return Ok(());
    }
    // The id goes first, since one that a crash left alone would pass for a copy's.
    remove(&file)?;
    remove(&mark)?;
    directory::sync(dir)?;
    File::create(&mark)?.sync_all()?;
    directory::replace(&file, &draft, &contents()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_shows_until_it_is_marked_and_so_does_a_restore_in_place() {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (original, copy) = (first.path(), second.path());
        mark(original, 1).unwrap();
        assert!(!is_copy(original) && !is_copy(copy));
        for name in ["original", "original.id"] {
            fs::copy(original.join(name), copy.join(name)).unwrap();
        }
        assert!(is_copy(copy));

        // The link keeps the old inode's number from being used again within one tick of the clock.
        fs::hard_link(original.join(MARK), original.join("link")).unwrap();
        mark(original, 2).unwrap();
        fs::copy(copy.join("original.id"), original.join("original.id")).unwrap();
        mark(copy, 1).unwrap();
        assert!(is_copy(original) && !is_copy(copy));
    }

    #[test]
    fn a_restore_of_only_the_changed_files_shows() {
        let dir = tempfile::tempdir().unwrap();
        mark(dir.path(), 1).unwrap();
        let backed_up = std::time::SystemTime::now() - std::time::Duration::from_secs(60);
        File::create(dir.path().join(TIME_MARK)).unwrap().set_modified(backed_up).unwrap();
        assert!(is_copy(dir.path()));
        mark(dir.path(), 1).unwrap();
        assert!(!is_copy(dir.path()));
    }
}
