//! Checks the writes that lean on something stored before them: renames, copies, commits and snapshots.

use plait_model::retained::Claim;
use plait_model::snapshot::Snapshot;
use plait_model::{Change, Container, Cut, Deps, LaneId, LogId, Piece, Position};
use plait_protocol::wire::client::Op;

use crate::lane::author::Claims;
use crate::state::context::Context;

/// No lane has this log, so a cut takes it as far as the lane itself.
const WHOLE_LANE: LogId = 0;

/// What must not have been reclaimed for `op` to be taken. A cut is long, so its batch states that only if the
/// places of its blocks would not pass the prepared floor. One that takes something from a path also states it if it has no blocks,
/// or if some floor may have passed its view already: neither new blocks nor its stamp would tell.
pub fn claims_of(cx: &Context, op: &Op) -> Claims {
    let mut by_place = Claim::default();
    for block in op.edits.iter().flat_map(|edit| edit.change.pieces()).filter_map(Piece::block) {
        by_place.stage(block.lane, block.offset);
    }
    let Some(source) = &op.source else { return Claims { exact: by_place.clone(), stated: by_place } };
    let by_view = |cut| Claim { cut: Some(cut), ..Claim::default() };
    let departs = op.edits.iter().any(|edit| edit.change.moved().is_some());
    let needs_view = op.snapshot || (departs && (by_place.is_empty() || !cx.knows_every_floor()));
    let stated = match needs_view || !by_place.allows(&cx.floor().pledge.prepared_floor) {
        true => by_view(Cut { lanes: source.lanes.clone(), ..Cut::default() }.into()),
        false => by_place,
    };
    Claims { exact: by_view(source.clone()), stated }
}

/// Makes `op`, which goes into `lane`, wait for the bytes that it names in other lanes. It follows from them
/// anyway, but perhaps only through a record that is declared lost, and then nothing would miss them.
pub fn depend_on_bytes(op: &mut Op, lane: LaneId) {
    let blocks = op.edits.iter().flat_map(|edit| edit.change.pieces()).filter_map(Piece::block);
    let positions = blocks
        .filter(|block| block.lane != lane)
        .map(|block| Position { lane: block.lane, log: WHOLE_LANE, end: block.range().end })
        .collect();
    op.deps.merge(Deps { positions, whole: None });
}

/// Fills in the records of an operation on the snapshots of `container`, or says what is wrong with it.
pub fn complete_snapshot(container: &Container, op: &mut Op, mid_change: bool) -> Result<(), String> {
    let folder = Snapshot::folder(container, None)?;
    let strays = op.edits.iter().any(|edit| edit.path.below(&folder).is_none());
    if strays || mid_change || op.more || op.payload.is_some() {
        return Err("a session may only create or delete snapshots of its own container".into());
    }
    let change = op.source.as_ref().map_or(Ok(Change::Delete), Snapshot::change)?;
    op.edits.truncate(if op.source.is_some() { 1 } else { usize::MAX });
    op.edits.iter_mut().for_each(|edit| edit.change = change.clone());
    // So a site that shows the snapshot has all of it.
    op.deps.merge(Deps { positions: Vec::new(), whole: op.source.clone() });
    Ok(())
}
