//! Deletes the files of a copy that the site has no need of.

use std::ops::Range;
use std::sync::{Arc, atomic::Ordering::Relaxed};

use plait_model::{LaneId, Offset, Ranges, disk::Outcome};

use crate::disk::Disk;
use crate::lane::Lane;
use crate::pack::{keep, set::Pack};

pub fn submit(disk: &Arc<Disk>, id: LaneId, range: Range<Offset>) {
    let shared = disk.clone();
    disk.background.run(move || {
        let (disk, lane) = (&shared, shared.lane_or_new(id));
        let (_no_rewrite, _alone) = (disk.freeing.lock(), lane.changing.lock());
        let (deleted, left) = (delete_within(disk, &lane, range), lane.held_anywhere());
        let ranges = deleted.without(&left);
        // A file that overlaps a deleted one may have less of their data.
        deleted.without(&ranges).iter().for_each(|range| (disk.report)(Outcome::Thinner { lane: id, range }));
        (disk.report)(Outcome::Released { lane: id, ranges });
    });
}

/// Gives what the files held.
fn delete_within(disk: &Disk, lane: &Lane, range: Range<Offset>) -> Ranges {
    let is_within = |pack: &Pack| {
        range.start <= pack.range.start && pack.range.end <= range.end && !pack.pinned.load(Relaxed)
    };
    let mut deleted = Ranges::default();
    for pack in lane.packs.overlapping(&range).iter().filter(|pack| is_within(pack)) {
        pack.held().iter().for_each(|range| deleted.insert(range));
    }
    if !deleted.is_empty() {
        keep::discard(disk, lane, is_within);
    }
    let mut from = range.start;
    while let Some(extent) = lane.first_extent_from(from).filter(|extent| extent.end <= range.end) {
        from = extent.segment.start + 1;
        if !extent.segment.pinned.load(Relaxed) {
            lane.held_in(&extent.segment).iter().for_each(|range| deleted.insert(range));
            disk.discard(lane, &extent.segment);
        }
    }
    deleted
}
