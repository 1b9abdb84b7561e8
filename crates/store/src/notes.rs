//! Notes on absent nodes, which no backup can bring back once they are erased.
//!
//! A note is an empty file. A second file has a hash of its inode number and its time of change, which only the kernel can set.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use plait_model::disk::{Notes, Outcome};
use plait_model::{NodeId, SiteId, codec, path};

use crate::error::Fault;
use crate::{directory, disk::Disk, segment};

const PREFIX: &str = "absent-";

fn path_of(disk: &Disk, node: NodeId) -> PathBuf {
    disk.directory.path.join(format!("{PREFIX}{}", node.number))
}

pub fn id_of(note: &Path) -> io::Result<u64> {
    let found = fs::metadata(note)?;
    Ok(path::hash("", &codec::encode(&(found.ino(), found.ctime(), found.ctime_nsec()))))
}

pub fn remove(note: &Path) -> io::Result<()> {
    [note, &note.with_extension("id")].into_iter().try_for_each(|file| match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    })
}

/// Removes those that are copies or torn. The caller syncs the directory.
pub fn recover(dir: &Path, site: SiteId) -> io::Result<Notes> {
    let mut notes = Notes::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        let Some(number) = name.to_str().and_then(|it| it.strip_prefix(PREFIX)?.parse().ok()) else {
            continue;
        };
        let note = dir.join(name);
        match (id_of(&note), fs::read(note.with_extension("id"))) {
            (Ok(id), Ok(stored)) if stored == id.to_le_bytes() => {
                _ = notes.insert(NodeId { site, number }, id)
            }
            _ => remove(&note)?,
        }
    }
    Ok(notes)
}

pub fn store(disk: &Arc<Disk>, node: NodeId) {
    let (disk, writers, note) = (disk.clone(), &disk.writers, path_of(disk, node));
    writers.run(move || {
        let stored = disk.calls.timed(|| {
            File::create(&note)?.sync_all()?;
            let (id, mut file) = (id_of(&note)?, File::create(note.with_extension("id"))?);
            file.write_all(&id.to_le_bytes())?;
            file.sync_all()?;
            directory::sync(&disk.directory.path).map(|()| id)
        });
        let id = stored.inspect_err(|error| tracing::warn!(%error, "cannot note that {node} is absent")).ok();
        disk.report_durable(Outcome::NoteChanged { node, id });
    });
}

pub fn erase(disk: &Arc<Disk>, node: NodeId) {
    let (disk, writers, note) = (disk.clone(), &disk.writers, path_of(disk, node));
    writers.run(move || {
        let erase =
            || remove(&note).map_err(Fault::of_write).and(segment::sync_directory(&disk.directory.path));
        loop {
            match disk.attempt(erase) {
                Ok(()) => return disk.report_durable(Outcome::NoteChanged { node, id: None }),
                Err(Fault::Broken(reason)) => return disk.take_out_of_service(reason),
                Err(Fault::NoRoom) if disk.rest(std::time::Duration::from_millis(100)) => {}
                Err(Fault::NoRoom | Fault::Busy) => return,
            }
        }
    });
}
