//! A [`Change`] as lanes and the index store it: encoded, and after a mark if it gives bytes to an open file.
//!
//! Releases before 0.9.0 wrote no marks, and freed the bytes of void writes. A site that sought those would fail its flushes.

use crate::Change;
use crate::codec::{self, Damaged};

/// No encoded change starts with it.
const MARK: u8 = 0x7f;

pub fn encode_into(change: &Change, out: &mut Vec<u8>) {
    out.extend((matches!(change, Change::ToFile { .. }) && !change.pieces().is_empty()).then_some(MARK));
    codec::encode_into(change, out);
}

/// The mark, which may be empty, and the encoded change.
pub fn split(stored: &[u8]) -> (&[u8], &[u8]) {
    stored.split_at(usize::from(is_kept_if_void(stored)))
}

pub fn is_kept_if_void(stored: &[u8]) -> bool {
    stored.first() == Some(&MARK)
}

pub fn decode(stored: &[u8]) -> Result<Change, Damaged> {
    codec::decode(split(stored).1, "change")
}
