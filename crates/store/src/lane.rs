//! What the disk holds of one lane, and in which files. Nothing here does I/O.

use std::sync::atomic::Ordering::Relaxed;
use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc, time::Instant};

use parking_lot::{Mutex, RwLock};
use plait_model::{LaneId, Offset, Ranges, batch::Batch};

use crate::{pack::set::Packs, pool::Inbox, scrap::Scraps, segment::Segment};

pub struct Lane {
    pub id: LaneId,
    pub dir: Arc<Path>,
    pub work: Inbox<Work>,
    /// Compacted batches that wait to be packed.
    pub compacted: Inbox<Vec<Batch>>,
    /// Held while what the lane holds is changed, and that is reported.
    pub changing: Mutex<()>,
    pub packs: Packs,
    pub scraps: Scraps,
    /// What its segments hold.
    holdings: RwLock<Holdings>,
}

#[derive(Default)]
pub struct Work {
    pub batches: Vec<Batch>,
    /// Ranges that looked damaged to another thread.
    pub suspects: Vec<(Arc<Segment>, Ranges)>,
    /// Segments that should free the blocks set aside for them.
    pub resting: Vec<Arc<Segment>>,
}

#[derive(Default)]
struct Holdings {
    /// Whole batches, synced and not known to be damaged.
    held: Ranges,
    /// By start. They do not overlap, and every held batch lies within one.
    extents: BTreeMap<Offset, Extent>,
}

/// A segment and how far it is filled.
#[derive(Clone)]
pub struct Extent {
    pub segment: Arc<Segment>,
    /// The end of its last held batch.
    pub end: Offset,
    pub written: Instant,
}

impl Lane {
    pub fn new(lanes: &Path, id: LaneId) -> Self {
        Self {
            id,
            dir: lanes.join(id.to_string()).into(),
            work: Inbox::default(),
            compacted: Inbox::default(),
            changing: Mutex::default(),
            packs: Packs::default(),
            scraps: Scraps::default(),
            holdings: RwLock::default(),
        }
    }

    pub fn held(&self) -> Ranges {
        self.holdings.read().held.clone()
    }

    /// In segments or in packs.
    pub fn held_anywhere(&self) -> Ranges {
        Ranges::union(self.held().iter().chain(self.packs.held().iter()).collect())
    }

    pub fn stored_bytes(&self) -> u64 {
        self.held().bytes() + self.packs.all().iter().map(|pack| pack.bytes).sum::<u64>()
    }

    pub fn held_within(&self, range: Range<Offset>) -> Ranges {
        clip(&self.holdings.read().held, range)
    }

    /// What is held in `segment`: nothing once it has been forgotten.
    pub fn held_in(&self, segment: &Segment) -> Ranges {
        let holdings = self.holdings.read();
        let extent = holdings.extents.get(&segment.start).filter(|extent| extent.segment.id == segment.id);
        clip(&holdings.held, segment.start..extent.map_or(0, |extent| extent.end))
    }

    /// How far the lane is held without a gap from `offset`.
    pub fn run_from(&self, offset: Offset) -> Offset {
        self.holdings.read().held.run_from(offset)
    }

    /// The segment that holds `offset`, and how far it does so without a gap.
    pub fn locate(&self, offset: Offset) -> Option<(Arc<Segment>, Offset)> {
        let holdings = self.holdings.read();
        let (_, extent) = holdings.extents.range(..=offset).next_back()?;
        let end = extent.end.min(holdings.held.run_from(offset));
        (end > offset).then(|| (extent.segment.clone(), end))
    }

    /// The segment to which a batch at `offset` belongs, if it exists yet, and the offset from which
    /// batches belong to a later one.
    pub fn place(&self, offset: Offset, segment_bytes: u64) -> (Option<Extent>, Offset) {
        let extents = &self.holdings.read().extents;
        let next = extents.range(offset + 1..).next().map_or(Offset::MAX, |(&start, _)| start);
        let full_at = |start: Offset| start.saturating_add(segment_bytes.max(1));
        let before = extents.range(..=offset).next_back();
        let takes_more = |extent: &Extent| !extent.segment.closed.load(Relaxed);
        let limit = |start, extent: &Extent| {
            extent.end.max(if takes_more(extent) { full_at(start) } else { start + 1 })
        };
        match before.map(|(&start, extent)| (extent, limit(start, extent))) {
            Some((extent, limit)) if offset < limit => (Some(extent.clone()), limit.min(next)),
            _ => (None, full_at(offset).min(next)),
        }
    }

    pub fn first_extent_from(&self, offset: Offset) -> Option<Extent> {
        self.holdings.read().extents.range(offset..).next().map(|(_, extent)| extent.clone())
    }

    /// Records that `range`, which may be empty, is synced in `segment`.
    pub fn hold(&self, segment: &Arc<Segment>, range: Range<Offset>) {
        let mut holdings = self.holdings.write();
        let end = holdings.extents.get(&segment.start).map_or(range.end, |extent| extent.end.max(range.end));
        let extent = Extent { segment: segment.clone(), end, written: Instant::now() };
        holdings.extents.insert(segment.start, extent);
        holdings.held.insert(range);
    }

    /// Stops holding these ranges of `segment`.
    pub fn release(&self, segment: &Segment, ranges: &Ranges) {
        let Holdings { held, extents } = &mut *self.holdings.write();
        ranges.iter().for_each(|range| held.remove(range));
        if let Some(extent) = extents.get_mut(&segment.start).filter(|extent| extent.segment.id == segment.id)
        {
            extent.end = clip(held, segment.start..extent.end).end().max(segment.start);
        }
    }

    /// Drops a segment whose file is gone, once its ranges are released.
    pub fn forget(&self, segment: &Segment) {
        self.holdings.write().extents.retain(|_, extent| extent.segment.id != segment.id);
    }
}

fn clip(ranges: &Ranges, to: Range<Offset>) -> Ranges {
    ranges.within(to).collect()
}
