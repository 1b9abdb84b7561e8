//! Finds the data that records name and that a lane's packs lack.

use std::sync::Arc;

use plait_model::Ranges;
use plait_model::disk::Lack;

use super::file::{Frame, Reader};
use super::read::each_frame;
use crate::{disk::Disk, lane::Lane};

/// What the packs lack of the `due` bytes.
pub fn of(disk: &Arc<Disk>, lane: &Arc<Lane>, due: &Ranges) -> Vec<Lack> {
    let span = due.iter().next().map_or(0, |first| first.start)..due.end();
    find(disk, lane, &span.clone().into(), &due.gaps(span))
}

/// What the packs lack of the data in `checked` that is not `unused`. A pack that cannot be read lacks all of it.
///
/// A segment does not make up for a pack: a rewrite that begins in the pack would not read it.
pub fn find(disk: &Arc<Disk>, lane: &Arc<Lane>, checked: &Ranges, unused: &Ranges) -> Vec<Lack> {
    let mut lacks = Vec::new();
    for stretch in checked.iter() {
        let (packs, mut kept) = (lane.packs.overlapping(&stretch), Vec::new());
        for pack in &packs {
            let lists = each_frame(disk, lane, pack, &stretch, Reader::kept_ranges).unwrap_or_default();
            kept.extend(lists.iter().flat_map(Ranges::iter));
        }
        let kept = Ranges::union(kept);
        let absent =
            Ranges::union(kept.iter().chain(unused.within(stretch.clone())).collect()).gaps(stretch.clone());
        let lack_in = |reader: &Reader, frame: &Frame| {
            let is_affected = absent.bytes_within(frame.range.clone()) > 0;
            let outlines = if is_affected { reader.outlines(frame)? } else { Vec::new() };
            let bytes = outlines.iter().flat_map(|outline| absent.within(outline.header.data())).collect();
            Ok(Lack::new(lane.id, frame.range.clone(), bytes, &kept))
        };
        for pack in &packs {
            let whole = || {
                let bytes = absent.within(pack.range.clone()).collect();
                vec![Lack::new(lane.id, pack.range.clone(), bytes, &kept)]
            };
            lacks.extend(each_frame(disk, lane, pack, &stretch, lack_in).unwrap_or_else(whole));
        }
    }
    lacks.retain(|lack| !lack.bytes.is_empty());
    lacks
}
