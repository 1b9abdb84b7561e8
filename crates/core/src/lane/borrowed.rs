//! What a chunk names or may uncover of the data that was stored before its batch.

use plait_model::batch::{BatchIndex, Chunk};
use plait_model::retained::Claim;
use plait_model::snapshot::Snapshot;
use plait_model::{Change, Container, LaneId, Offset, Piece, stored};
use plait_protocol::wire::floor::Borrowed;

use crate::state::compat;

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
    let mut borrowed = Borrowed { is_uncleared: compat::author_clears(index), ..Borrowed::default() };
    for record in &chunk.records {
        let Ok(change) = stored::decode(record.change) else { continue };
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
                    borrowed.ranges.coarsen(Borrowed::MOST_RANGES);
                }
            }
        }
    }
    stated.inspect(|&claim| borrowed.claim.clone_from(claim));
    (!borrowed.ranges.is_empty() || borrowed.departs.is_some()).then(|| borrowed.into())
}
