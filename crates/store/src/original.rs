//! Tells a data directory from a copy of it, by a pair of files like a [note's](crate::notes).

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::{Error, directory, notes};

const MARK: &str = "original";

/// False for a directory that was never marked, and for a snapshot of its file system.
pub fn is_copy(dir: &Path) -> bool {
    let mark = dir.join(MARK);
    fs::read(mark.with_extension("id"))
        .is_ok_and(|stored| !notes::id_of(&mark).is_ok_and(|id| stored.starts_with(&id.to_le_bytes())))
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

/// Makes the directory count as the original. Each version of the topology gets a new mark, so that a restore
/// which skips unchanged files shows too.
pub fn mark(dir: &Path, topology_version: u64) -> io::Result<()> {
    let mark = dir.join(MARK);
    let (file, draft) = (mark.with_extension("id"), mark.with_extension("new"));
    let contents = || notes::id_of(&mark).map(|id| [id, topology_version].map(u64::to_le_bytes).concat());
    if matches!((fs::read(&file), contents()), (Ok(stored), Ok(due)) if stored == due) {
        return Ok(());
    }
    notes::remove(&mark)?;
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
}
