//! Discards the last batches of a lane.

use std::io;
use std::sync::{Arc, atomic::Ordering::Relaxed};

use plait_model::{LaneId, Offset, Ranges, disk::Outcome};

use crate::disk::Disk;
use crate::error::Fault;
use crate::lane::Lane;
use crate::segment::Segment;

pub fn submit(disk: &Arc<Disk>, id: LaneId, from: Offset) {
    let shared = disk.clone();
    disk.writers.run(move || {
        let (disk, lane) = (&shared, shared.lane_or_new(id));
        let _alone = lane.changing.lock();
        let (before, mut next) = (lane.held_anywhere(), 0);
        while let Some(extent) = lane.first_extent_from(next) {
            next = extent.segment.start + 1;
            if extent.end > from
                && let Err(error) = shorten(disk, &lane, &extent.segment, from.max(extent.segment.start))
            {
                tracing::warn!(lane = %id, %error, "cannot shorten a segment");
            }
        }
        disk.report_durable(Outcome::Truncated { lane: id, ranges: before.without(&lane.held_anywhere()) });
    });
}

/// A crash may leave a mark beyond the file's end, which recovery takes for void.
fn shorten(disk: &Disk, lane: &Lane, segment: &Segment, end: Offset) -> io::Result<()> {
    let file = disk.file(segment)?;
    file.set_len(end - segment.start)?;
    segment.reserved.store(0, Relaxed);
    if let Err(Fault::Broken(reason)) = file.sync_all().map_err(Fault::of_sync) {
        disk.take_out_of_service(reason);
    }
    let gone: Ranges = lane.held_in(segment).within(end..Offset::MAX).collect();
    lane.release(segment, &gone);
    disk.space.give_back(gone.bytes());
    if lane.held_in(segment).is_empty() {
        disk.discard(lane, segment)
    } else {
        disk.update_mark(lane, segment)
    }
    Ok(())
}
