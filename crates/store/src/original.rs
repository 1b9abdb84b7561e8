//! Tells a data directory from a copy of it, by a pair of files like a [note's](crate::notes).

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::{Error, directory, notes};

const MARK: &str = "original";
/// A second mark, so that the first is in place while this one is made anew.
const POLICY_MARK: &str = "original-policy";

/// False for a directory that was never marked, and for a snapshot of its file system.
pub fn is_copy(dir: &Path) -> bool {
    [MARK, POLICY_MARK].map(|name| dir.join(name)).iter().any(|mark| {
        fs::read(mark.with_extension("id"))
            .is_ok_and(|stored| !notes::id_of(mark).is_ok_and(|id| stored.starts_with(&id.to_le_bytes())))
    })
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

/// Makes the directory count as the original. Each topology and each policy gets a new mark, so that a restore
/// which skips unchanged files shows too.
pub fn mark(dir: &Path, topology_version: u64, policy_digest: u64) -> io::Result<()> {
    renew(dir, MARK, topology_version).and(renew(dir, POLICY_MARK, policy_digest))
}

fn renew(dir: &Path, name: &str, version: u64) -> io::Result<()> {
    let mark = dir.join(name);
    let (file, draft) = (mark.with_extension("id"), mark.with_extension("new"));
    let contents = || notes::id_of(&mark).map(|id| [id, version].map(u64::to_le_bytes).concat());
    if matches!((fs::read(&file), contents()), (Ok(stored), Ok(due)) if stored == due) {
        return Ok(());
    }
    // The id goes first, since one that a crash left alone would pass for a copy's.
    notes::remove(&file)?;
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
        mark(original, 1, 0).unwrap();
        assert!(!is_copy(original) && !is_copy(copy));
        for name in ["original", "original.id"] {
            fs::copy(original.join(name), copy.join(name)).unwrap();
        }
        assert!(is_copy(copy));

        // The link keeps the old inode's number from being used again within one tick of the clock.
        fs::hard_link(original.join(MARK), original.join("link")).unwrap();
        mark(original, 2, 0).unwrap();
        fs::copy(copy.join("original.id"), original.join("original.id")).unwrap();
        mark(copy, 1, 0).unwrap();
        assert!(is_copy(original) && !is_copy(copy));
    }
}
