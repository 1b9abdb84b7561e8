//! What a chunk names or may uncover of the data that was stored before its batch.

use plait_model::batch::{BatchIndex, Chunk};
use plait_model::retained::Claim;
use plait_model::snapshot::Snapshot;
use plait_model::{Change, Container, Cut, LaneId, Offset, Piece, codec};

use crate::wire::floor::Borrowed;

/// A lane's ranges become one when they are more.
const MOST_RANGES: usize = 64;

/// `start` is where the chunk's batch starts.
pub fn borrowed_by(
    index: &BatchIndex<'_>,
    chunk: &Chunk<'_>,
    start: (LaneId, Offset),
) -> Option<Box<Borrowed>> {
    let stated = match &index.claims {
        Some(claims) => Some(&claims[claims.binary_search_by_key(&chunk.log, |(log, _)| *log).ok()?].1),
        None => None,
    };
    // Earlier releases cleared nothing.
    let mut borrowed = Borrowed { is_uncleared: index.sealed.is_some(), ..Borrowed::default() };
    for record in &chunk.records {
        let Ok(change) = codec::decode::<Change>(record.change, "change") else { continue };
        if change.moved().is_some() && stated.is_some() {
            borrowed.departs.get_or_insert(record.time);
        }
        match change {
            Change::Put { attrs, .. } if chunk.container == Container::snapshots().as_str() => {
                let cut = Snapshot::cut_in(&attrs.meta);
                borrowed
                    .ranges
                    .extend(cut.iter().flat_map(|cut| &cut.lanes).map(|(&lane, cut)| (lane, 0..cut.upto)));
                borrowed.claim.merge(&Claim { cut, ..Claim::default() });
            }
            change => {
                let blocks = change.pieces().iter().filter_map(Piece::block);
                for block in blocks.filter(|block| block.lane != start.0 || block.offset < start.1) {
                    borrowed.claim.stage(block.lane, block.offset);
                    borrowed.ranges.insert(block.lane, block.range());
                    borrowed.ranges.coarsen(MOST_RANGES);
                }
            }
        }
    }
    stated.inspect(|&claim| borrowed.claim.clone_from(claim));
    (!borrowed.ranges.is_empty() || borrowed.departs.is_some()).then(|| borrowed.into())
}

impl Borrowed {
    /// Whether `floor` may have passed what they need. A claim that states only the places of their own blocks says
    /// nothing of the writes that they missed, so the stamp counts too.
    pub(crate) fn is_passed_by(&self, floor: &Cut) -> bool {
        !self.claim.allows(floor) || self.departs.is_some_and(|time| time <= floor.time)
    }

    pub(crate) fn merge(&mut self, other: &Borrowed) {
        self.claim.merge(&other.claim);
        self.is_uncleared |= other.is_uncleared;
        self.departs = self.departs.or(other.departs);
        self.ranges.extend(other.ranges.iter());
        self.ranges.coarsen(MOST_RANGES);
    }
}
