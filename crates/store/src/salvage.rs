//! Reads scraps again and again, since a fault may pass, and stores what has become sound.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use plait_model::batch::{Batch, Outline};
use plait_model::disk::Outcome;
use plait_model::ranges::LaneRanges;
use plait_model::{Offset, Ranges};
use rustix::fs::{FallocateFlags, fallocate};

use crate::commits::Commits;
use crate::pack::{file::Reader, keep, read::each_frame};
use crate::remnant::{self, Damaged, Remnant};
use crate::scan::{self, Scanner};
use crate::scrap::{Origin, Scrap};
use crate::{disk::Disk, lane::Lane, write};

const TICK: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// The pause by which a whole copy would have come, if one were near.
const REMNANTS_FROM: Duration = Duration::from_secs(2);
/// A failing disk is slow, and is left alone this many times as long as it took.
const RESTS: u32 = 10;

struct Attempts {
    due: Instant,
    pause: Duration,
    /// The damaged batches of which the last found something left, or could not tell.
    damaged: Ranges,
    /// Those whose remnants it has stored. A compacted copy from elsewhere does not stand in for them.
    packed: Ranges,
    /// The bytes in those. Until its next sweep the node may still take them for gone.
    saved: Ranges,
    commits: Commits,
}

/// What an attempt could not read.
#[derive(Default)]
struct Damage {
    batches: Vec<Damaged>,
    /// Headers or indexes are damaged here. The blocks may be sound, and a shard may know their records.
    unoutlined: Ranges,
}

impl Damage {
    /// A compacted copy from elsewhere supplies the outlines that `marred` lacks among the scrap's `own`.
    fn new(disk: &Arc<Disk>, lane: &Arc<Lane>, marred: Ranges, own: Vec<Outline>) -> Self {
        let (mut batches, mut unoutlined) = (own, marred);
        batches.iter().for_each(|outline| unoutlined.remove(span(outline)));
        for range in unoutlined.clone().iter() {
            let packs = lane.packs.overlapping(&range);
            let frames =
                packs.iter().filter_map(|pack| each_frame(disk, lane, pack, &range, Reader::outlines));
            for outline in frames.flatten().flatten() {
                if unoutlined.bytes_within(span(&outline)) > 0 {
                    unoutlined.remove(span(&outline));
                    batches.push(outline);
                }
            }
        }
        let whole = |outline: Outline| Damaged { had: outline.header.data().into(), outline };
        Self { batches: batches.into_iter().map(whole).collect(), unoutlined }
    }
}

pub fn run(disk: &Arc<Disk>) {
    let (mut attempts, mut reported) = (HashMap::new(), LaneRanges::default());
    while disk.rest(TICK) {
        let (mut earlier, mut unheld) = (std::mem::take(&mut attempts), LaneRanges::default());
        for lane in disk.lanes().iter().filter(|lane| !lane.scraps.all().is_empty()) {
            // A range is still held when its scrap is made.
            let alone = lane.changing.lock();
            lane.scraps.replace(&lane.held());
            drop(alone);
            for scrap in lane.scraps.all() {
                let began = Instant::now();
                let first = Attempts {
                    due: began,
                    pause: TICK,
                    damaged: Ranges::default(),
                    packed: Ranges::default(),
                    saved: Ranges::default(),
                    commits: Commits::default(),
                };
                let mut it = earlier.remove(&scrap.path).unwrap_or(first);
                if it.due <= began && !disk.is_broken() {
                    if let Some(Damage { batches, unoutlined }) = try_again(disk, lane, &scrap) {
                        let remnants = remnants(disk, lane, &scrap, &batches, &mut it);
                        it.damaged = remnants
                            .iter()
                            .map(|(range, _)| range.clone())
                            .chain(unoutlined.iter())
                            .collect();
                        if it.pause >= REMNANTS_FROM {
                            pack_remnants(disk, lane, remnants, &mut it);
                        }
                    }
                    it.pause = LONGEST_PAUSE.min(2 * it.pause);
                    it.due = began + it.pause.max(began.elapsed() * RESTS);
                }
                let wanted = wanted(disk, lane, &it.packed);
                unheld.extend(it.damaged.iter().flat_map(|it| wanted.within(it)).map(|it| (lane.id, it)));
                unheld.extend(it.saved.iter().map(|it| (lane.id, it)));
                attempts.insert(scrap.path.clone(), it);
            }
        }
        if unheld != reported {
            reported = unheld.clone();
            (disk.report)(Outcome::Scraps(unheld));
        }
    }
}

fn span(outline: &Outline) -> Range<Offset> {
    outline.header.start..outline.header.end()
}

/// What a cut has, and is neither whole nor `packed`. A later batch may be a torn write, which was never acknowledged.
fn wanted(disk: &Disk, lane: &Lane, packed: &Ranges) -> Ranges {
    lane.held().gaps(0..disk.cut.lock().upto(lane.id)).without(packed)
}

fn try_again(disk: &Arc<Disk>, lane: &Arc<Lane>, scrap: &Scrap) -> Option<Damage> {
    let outcome = match &scrap.origin {
        Origin::Segment { start } => from_segment(disk, lane, scrap, *start),
        Origin::Pack { range } => from_pack(disk, lane, scrap, range),
    };
    match &outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => *scrap.left.lock() = Ranges::default(),
        Err(error) => tracing::debug!(path = ?scrap.path, %error, "cannot read a scrap"),
        Ok(_) => {}
    }
    outcome.ok()
}

fn remnants(
    disk: &Arc<Disk>,
    lane: &Lane,
    scrap: &Scrap,
    damaged: &[Damaged],
    attempts: &mut Attempts,
) -> Vec<(Range<Offset>, Remnant)> {
    let find = |commits: &Commits| -> Vec<_> {
        damaged
            .iter()
            .filter_map(|batch| Some((span(&batch.outline), remnant::of(scrap, batch, commits)?)))
            .collect()
    };
    let (found, wanted) = (find(&attempts.commits), wanted(disk, lane, &attempts.packed));
    let unknown = found.iter().filter_map(|(range, remnant)| match remnant {
        Remnant::Unknown(blocks) if wanted.covers(range) => Some(blocks.iter()),
        _ => None,
    });
    let unknown: Ranges = unknown.flatten().collect();
    if unknown.is_empty() || attempts.pause < REMNANTS_FROM {
        return found;
    }
    let left = scrap.left.lock().clone();
    attempts.commits.search(disk, lane.id, &left, unknown);
    find(&attempts.commits)
}

/// The scrap stays, since the other blocks may read well again.
fn pack_remnants(disk: &Disk, lane: &Lane, remnants: Vec<(Range<Offset>, Remnant)>, attempts: &mut Attempts) {
    let wanted = wanted(disk, lane, &attempts.packed);
    let sound = |(range, remnant)| match remnant {
        Remnant::Sound(batch) if wanted.covers(&range) => Some(batch),
        _ => None,
    };
    let remnants: Vec<_> = remnants.into_iter().filter_map(sound).collect();
    let spans: Vec<_> = remnants.iter().map(|it| (span(&it.outline()), it.remains().ranges)).collect();
    if keep::commit(disk, lane, remnants, |range| report_packed(disk, lane, range)) {
        for (span, saved) in spans {
            attempts.packed.insert(span);
            saved.iter().for_each(|range| attempts.saved.insert(range));
        }
    }
}

fn from_segment(disk: &Arc<Disk>, lane: &Arc<Lane>, scrap: &Scrap, start: Offset) -> io::Result<Damage> {
    let (asked, mut batches) = (scrap.left.lock().clone(), Vec::new());
    let scanner = Scanner::new(scan::open_uncached(&scrap.path)?, start, scan::AT_ONCE)?;
    let survey = scanner.survey(lane.id, &asked, |batch| batches.push(batch))?;
    let blank = asked.without(&survey.sound).without(&survey.marred);
    blank.iter().for_each(|range| scrap.left.lock().remove(range));
    // A rewrite of a pack would not read a segment that lies within it.
    let packed = lane.packs.held();
    let (compacted, whole) =
        batches.into_iter().partition(|it| packed.bytes_within(it.header.start..it.header.end()) > 0);
    pack(disk, lane, scrap, compacted);
    write::salvaged(disk, lane, scrap, whole);
    let left = scrap.left.lock().clone();
    shrink(scrap, start, &packed.without(&left))?;
    let own = survey.marred.iter().flat_map(|range| remnant::outlines(scrap, lane.id, range)).collect();
    Ok(Damage::new(disk, lane, survey.marred, own))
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

fn from_pack(disk: &Arc<Disk>, lane: &Arc<Lane>, scrap: &Scrap, range: &Range<Offset>) -> io::Result<Damage> {
    scrap.forget_frames();
    let (reader, is_proven) = Reader::rescue(&scrap.path, lane.id, range)?;
    let left = scrap.left.lock().clone();
    let frames = reader.frames.iter().filter(|frame| is_proven && left.bytes_within(frame.range.clone()) > 0);
    let (mut sound, mut damaged) = (Vec::new(), Damage::default());
    for frame in frames {
        match reader.batches(frame) {
            Ok(batches) => {
                sound.extend(batches.iter().map(|(outline, kept)| Batch::compacted(outline, kept)))
            }
            Err(_) => {
                let own = reader.outlines(frame).unwrap_or_default();
                let mut damage = Damage::new(disk, lane, frame.range.clone().into(), own);
                if let Ok(kept) = reader.kept_ranges(frame) {
                    damage
                        .batches
                        .iter_mut()
                        .for_each(|it| it.had = kept.within(it.outline.header.data()).collect());
                }
                damaged.batches.extend(damage.batches);
                damage.unoutlined.iter().for_each(|range| damaged.unoutlined.insert(range));
            }
        }
    }
    pack(disk, lane, scrap, sound);
    Ok(damaged)
}

fn pack(disk: &Disk, lane: &Lane, scrap: &Scrap, batches: Vec<Batch>) {
    // What finds no room is still left, and is tried again.
    _ = keep::commit(disk, lane, batches, |range| {
        scrap.left.lock().remove(range.clone());
        report_packed(disk, lane, range);
    });
}

fn report_packed(disk: &Disk, lane: &Lane, range: Range<Offset>) {
    (disk.report)(Outcome::Thinner { lane: lane.id, range: range.clone() });
    disk.report_durable(Outcome::Synced { lane: lane.id, range });
}
