//! A rename of a file that its own session has just put. It reads no layout, and need not wait for the put's acknowledgement.
//!
//! It is queued without its bytes, and names the put by its time. Whoever first knows where the put's block lies fills that
//! in: the home node, or the session from the put's acknowledgement. So a rename that is sent again names a block that is
//! either acknowledged, or before it in its own log.

use plait_model::change::MovedData;
use plait_model::{Attrs, Change, Path, Piece, Time};

use crate::wire::client::{Edit, Op};

pub(crate) fn awaited_by(edits: &[Edit]) -> Option<Time> {
    match edits {
        [
            Edit { change: Change::Put { pieces, .. }, .. },
            Edit { change: Change::DepartedTo { departure, moved_data: Some(_), .. }, .. },
        ] if pieces.is_empty() => Some(departure.began.time),
        _ => None,
    }
}

impl Op {
    /// The path and attributes of a put that carries all of its bytes.
    pub fn as_short_put(&self) -> Option<(&Path, &Attrs)> {
        match &self.edits[..] {
            [Edit { path, change: Change::Put { attrs, pieces } }] if pieces.is_empty() => {
                self.payload.as_ref().map(|_| (path, attrs))
            }
            _ => None,
        }
    }

    /// The time of the put whose block this rename has yet to be given.
    pub fn awaited_put(&self) -> Option<Time> {
        awaited_by(&self.edits)
    }

    /// Gives it that block.
    pub fn fill_in(&mut self, piece: Piece) {
        for edit in &mut self.edits {
            match &mut edit.change {
                Change::Put { pieces, .. } => pieces.push(piece),
                Change::DepartedTo { moved_data: Some(moved_data), .. } => {
                    **moved_data = MovedData::of(&[piece], moved_data.losses)
                }
                _ => {}
            }
        }
    }
}
