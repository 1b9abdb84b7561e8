//! Cuts of version 1, which say only how late the latest of all their records is.

use plait_model::Cut;
use plait_model::history::seen::Seen;

use crate::register::{SeenCut, Stored, parse};

impl Stored for Cut {
    const VERSION: u8 = 1;
}

/// A slot's sequence number and its value.
pub fn read(slot: &[u8]) -> Option<(u64, SeenCut)> {
    let ((sequence, cut), mut seen) = (parse::<Cut>(slot)?, Seen::default());
    cut.lanes.keys().for_each(|&lane| seen.note(lane, cut.time));
    Some((sequence, SeenCut { cut: cut.into(), seen }))
}
