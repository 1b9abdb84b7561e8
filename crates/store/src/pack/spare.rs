//! Room for one pack, set aside while the file system is filling up, so that data can be freed even
//! when nothing else can be written. The pack is written over the spare file's own blocks.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::{disk::Disk, space};

/// There is a spare file while less than this is free, or a quarter of the file system if that is less.
const SCARCE: u64 = 4 << 30;
/// A segment's last batch may reach past its size.
const OVERHANG: u64 = 1 << 20;

static CHANGING: Mutex<()> = Mutex::new(());

fn path(disk: &Disk) -> PathBuf {
    disk.directory.path.join("spare")
}

fn free_and_total(disk: &Disk) -> io::Result<(u64, u64)> {
    space::shown(&disk.directory.path)
}

/// Makes the spare file, or gives it up, as the free space calls for.
pub fn adjust(disk: &Disk) {
    if let Err(error) = try_to_adjust(disk) {
        tracing::trace!(%error, "cannot set room aside for freeing");
    }
}

fn try_to_adjust(disk: &Disk) -> io::Result<()> {
    let _alone = CHANGING.lock();
    let ((free, total), path) = (free_and_total(disk)?, path(disk));
    let (scarce, has) = (SCARCE.min(total / 4), fs::metadata(&path).map_or(0, |file| file.len()));
    let size = (disk.options.segment_bytes + OVERHANG).min(total / 32).min(has + free);
    if free < scarce && has < size {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        fallocate(file, FallocateFlags::empty(), 0, size)?;
    } else if free > 2 * scarce && has > 0 {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Moves the spare file to `draft`, if there is one and `bytes` may not fit otherwise.
pub fn lend(disk: &Disk, draft: &Path, bytes: u64) {
    let _alone = CHANGING.lock();
    if free_and_total(disk).is_ok_and(|(free, _)| free < bytes + OVERHANG) {
        // Without it, the pack takes what room there is.
        _ = fs::rename(path(disk), draft);
    }
}
