//! Finds damage in packs. A damaged frame is no longer held, and the rest of its pack still is.

use std::io::{self, ErrorKind};
use std::sync::{Arc, atomic::Ordering::Relaxed};

use plait_model::Ranges;
use rustix::fs::{Advice, fadvise};

use super::file::Reader;
use super::keep;
use super::set::Pack;
use crate::lane::Lane;
use crate::scrap::{self, Origin};
use crate::{disk::Disk, scan};

pub fn soon(disk: &Arc<Disk>, lane: &Arc<Lane>, pack: Arc<Pack>) {
    if !pack.suspected.swap(true, Relaxed) {
        let (shared, lane) = (disk.clone(), lane.clone());
        disk.background.run(move || {
            pack.suspected.store(false, Relaxed);
            now(&shared, &lane, &pack, scan::AT_ONCE);
        });
    }
}

pub fn now(disk: &Disk, lane: &Lane, pack: &Pack, pace: scan::Pace) {
    let damaged = match sound(lane, pack, pace) {
        Ok(sound) => pack.held().without(&sound),
        Err(error) if error.kind() == ErrorKind::Interrupted => return,
        Err(error) => return tracing::warn!(lane = %lane.id, %error, "cannot read a pack to verify it"),
    };
    if damaged.is_empty() {
        return;
    }
    let _alone = lane.changing.lock();
    if !lane.packs.has(pack) {
        return;
    }
    let is_kept = scrap::keep(lane, &pack.path, Origin::Pack { range: pack.range.clone() }, damaged.clone());
    pack.pinned.fetch_or(!is_kept, Relaxed);
    lane.packs.release(pack, &damaged);
    keep::discard(disk, lane, |pack| pack.held().is_empty());
    disk.report_damage(lane, &damaged);
}

/// Notices a deleted or truncated file long before the scrub would.
pub fn patrol(disk: &Arc<Disk>, lane: &Arc<Lane>, pack: Arc<Pack>) {
    if !std::fs::metadata(&pack.path).is_ok_and(|file| file.len() == pack.bytes) {
        soon(disk, lane, pack);
    }
}

/// The frames that verify, as read from the disk itself.
fn sound(lane: &Lane, pack: &Pack, pace: scan::Pace) -> io::Result<Ranges> {
    let mut sound = Ranges::default();
    let Some(reader) = unless_damaged(Reader::open(&pack.path, lane.id, &pack.range))? else {
        return Ok(sound);
    };
    // It is only advice.
    _ = fadvise(&reader.file, 0, None, Advice::DontNeed);
    for frame in &reader.frames {
        pace(pack.bytes as usize / reader.frames.len())?;
        if unless_damaged(reader.batches(frame))?.is_some() {
            sound.insert(frame.range.clone());
        }
    }
    Ok(sound)
}

/// `None` for an error that shows damage, or a refusal to read. Any other leaves the question open.
fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound || scan::is_refusal(&error) => Ok(None),
        read => read.map(Some),
    }
}
