//! Reads scraps again and again, since a fault may pass, and stores what has become sound.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use plait_model::batch::Batch;
use plait_model::disk::Outcome;
use plait_model::{Offset, Ranges};
use rustix::fs::{FallocateFlags, fallocate};

use crate::pack::{file::Reader, keep};
use crate::scan::{self, Scanner};
use crate::scrap::{Origin, Scrap};
use crate::{disk::Disk, lane::Lane, write};

const TICK: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A failing disk is slow, and is left alone this many times as long as it took.
const RESTS: u32 = 10;

pub fn run(disk: &Arc<Disk>) {
    let mut waits = HashMap::new();
    while disk.rest(TICK) {
        let mut earlier = std::mem::take(&mut waits);
        for lane in disk.lanes().iter().filter(|lane| !lane.scraps.all().is_empty()) {
            lane.scraps.replace(&lane.held());
            for scrap in lane.scraps.all() {
                let began = Instant::now();
                let (mut due, mut pause) = earlier.remove(&scrap.path).unwrap_or((began, TICK));
                if due <= began && !disk.is_broken() {
                    try_again(disk, lane, &scrap);
                    pause = LONGEST_PAUSE.min(2 * pause);
                    due = began + pause.max(began.elapsed() * RESTS);
                }
                waits.insert(scrap.path.clone(), (due, pause));
            }
        }
    }
}

fn try_again(disk: &Arc<Disk>, lane: &Arc<Lane>, scrap: &Scrap) {
    let outcome = match &scrap.origin {
        Origin::Segment { start } => from_segment(disk, lane, scrap, *start),
        Origin::Pack { range } => from_pack(disk, lane, scrap, range),
    };
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => *scrap.left.lock() = Ranges::default(),
        Err(error) => tracing::debug!(path = ?scrap.path, %error, "cannot read a scrap"),
        Ok(()) => {}
    }
}

fn from_segment(disk: &Arc<Disk>, lane: &Arc<Lane>, scrap: &Scrap, start: Offset) -> io::Result<()> {
    let (asked, mut batches) = (scrap.left.lock().clone(), Vec::new());
    let scanner = Scanner::new(scan::open_uncached(&scrap.path)?, start, scan::AT_ONCE)?;
    let survey = scanner.survey(lane.id, &asked, |batch| batches.push(batch))?;
    let blank = asked.without(&survey.sound).without(&survey.marred);
    blank.iter().for_each(|range| scrap.left.lock().remove(range));
    // A rewrite of a pack would not read a segment that lies within it.
    let packed = lane.packs.held();
    let (thinned, whole) =
        batches.into_iter().partition(|it| packed.bytes_within(it.header.start..it.header.end()) > 0);
    pack(disk, lane, scrap, thinned);
    write::submit(disk, whole);
    let left = scrap.left.lock().clone();
    shrink(scrap, start, &packed.without(&left))
}

/// Gives back the room of what has been packed, once the segment itself is gone.
fn shrink(scrap: &Scrap, start: Offset, packed: &Ranges) -> io::Result<()> {
    let file = File::options().write(true).open(&scrap.path)?;
    let metadata = file.metadata()?;
    for range in packed.within(start..start + metadata.len()).filter(|_| metadata.nlink() == 1) {
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&file, hole, range.start - start, range.end - range.start)?;
    }
    Ok(())
}

fn from_pack(disk: &Disk, lane: &Lane, scrap: &Scrap, range: &Range<Offset>) -> io::Result<()> {
    scrap.forget_frames();
    let (reader, is_proven) = Reader::rescue(&scrap.path, lane.id, range)?;
    let left = scrap.left.lock().clone();
    let frames = reader.frames.iter().filter(|frame| is_proven && left.bytes_within(frame.range.clone()) > 0);
    let sound = frames.filter_map(|frame| reader.batches(frame).ok()).flatten();
    pack(disk, lane, scrap, sound.map(|(outline, kept)| Batch::thinned(&outline, &kept)).collect());
    Ok(())
}

fn pack(disk: &Disk, lane: &Lane, scrap: &Scrap, batches: Vec<Batch>) {
    // What finds no room is still left, and is tried again.
    _ = keep::commit(disk, lane, batches, |range| {
        scrap.left.lock().remove(range.clone());
        (disk.report)(Outcome::Thinner { lane: lane.id, range: range.clone() });
        disk.report_durable(Outcome::Synced { lane: lane.id, range });
    });
}
