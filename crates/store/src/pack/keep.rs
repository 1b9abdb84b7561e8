//! Adds packs to a lane and takes them away. Compacted batches from other holders are stored here.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{fs, io, ops::Range, path::Path};

use plait_model::Offset;
use plait_model::batch::Batch;
use plait_model::disk::Outcome;

use super::file::Writer;
use super::set::{Pack, next_serial};
use crate::{disk::Disk, error::Fault, lane::Lane, segment};

const DRAFT: &str = "draft";

/// Takes in the file `name` of the lane's directory at a start, if it is a pack. It is held unread.
pub fn recover(lane: &Lane, name: &str) -> io::Result<()> {
    let path = lane.dir.join(name);
    if let Some(range) = Pack::named(name) {
        let bytes = fs::metadata(&path)?.len();
        lane.packs.add(Arc::new(Pack::new(path, range, bytes)));
    } else if path.extension() == Some(DRAFT.as_ref()) {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Makes a durable pack of the batches from `start` that `fill` pushes, which the lane does not list yet.
/// `prepare` is given the path of its draft.
pub fn write<E: From<Fault>>(
    lane: &Lane,
    start: Offset,
    prepare: impl FnOnce(&Path),
    fill: impl FnOnce(&mut Writer) -> Result<(), E>,
) -> Result<Arc<Pack>, E> {
    segment::create_directory(&lane.dir, true)?;
    let serial = next_serial();
    let draft = Pack::path(&lane.dir, &(start..start), serial).with_extension(DRAFT);
    prepare(&draft);
    let mut writer = Writer::create(draft, lane.id, start)?;
    fill(&mut writer)?;
    let range = start..writer.end();
    let path = Pack::path(&lane.dir, &range, serial);
    let bytes = writer.finish(&path)?;
    Ok(Arc::new(Pack::new(path, range, bytes)))
}

/// Deletes the packs that `picked` accepts. If a crash brings one back, it is one more copy.
pub fn discard(disk: &Disk, lane: &Lane, picked: impl Fn(&Pack) -> bool) {
    for pack in lane.packs.remove(picked) {
        if !pack.pinned.load(Relaxed)
            && let Err(error) = fs::remove_file(&pack.path)
        {
            tracing::debug!(path = ?pack.path, %error, "cannot delete a pack");
        }
        disk.packs.remove(&pack.id);
        disk.space.give_back(pack.bytes);
    }
}

/// Stores batches of one lane, of which some are compacted.
pub fn submit(disk: &Arc<Disk>, mut batches: Vec<Batch>) {
    let lane = disk.lane_or_new(batches[0].header.lane);
    if lane.compacted.add(|waiting| waiting.append(&mut batches)) {
        let shared = disk.clone();
        disk.writers.run(move || {
            while let Some(batches) = lane.compacted.take() {
                let report = |range| shared.report_durable(Outcome::Synced { lane: lane.id, range });
                if !commit(&shared, &lane, batches, report) {
                    (shared.report)(Outcome::NoRoom { lane: lane.id });
                }
            }
        });
    }
}

/// Packs the batches, and gives `stored` each run that is durable. False if there was no room for them all.
pub fn commit(disk: &Disk, lane: &Lane, mut batches: Vec<Batch>, stored: impl Fn(Range<Offset>)) -> bool {
    batches.sort_by_key(|batch| batch.header.start);
    batches.dedup_by_key(|batch| batch.header.start);
    for run in batches.chunk_by(|a, b| a.header.end() == b.header.start) {
        match store(disk, lane, run, &stored) {
            Ok(()) => {}
            Err(Fault::NoRoom | Fault::Busy) => return false,
            Err(Fault::Broken(reason)) => {
                disk.take_out_of_service(reason);
                break;
            }
        }
    }
    true
}

fn store(disk: &Disk, lane: &Lane, run: &[Batch], stored: impl Fn(Range<Offset>)) -> Result<(), Fault> {
    if disk.space.left() < run.iter().map(|batch| batch.bytes.len() as u64).sum() {
        return Err(Fault::NoRoom);
    }
    let fill = |writer: &mut Writer| run.iter().try_for_each(|it| writer.push(&it.outline(), &it.remains()));
    let pack = disk.attempt(|| write(lane, run[0].header.start, |_| {}, fill))?;
    let _alone = lane.changing.lock();
    disk.space.count(pack.bytes);
    lane.packs.add(pack.clone());
    stored(pack.range.clone());
    Ok(())
}
