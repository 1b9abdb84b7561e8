//! A [`Change`] as lanes and the index store it: encoded, and after a mark if it gives bytes to an open file,
//! or is a put that expects a [vacant] path.
//!
//! Releases before 0.9.0 wrote no marks, and freed the bytes of void writes. A site that sought those would fail its flushes.

use crate::Change;
use crate::codec::{self, Damaged};
use crate::lost::vacant;

/// No encoded change starts with it.
const MARK: u8 = 0x7f;

pub fn encode_into(change: &Change, out: &mut Vec<u8>) {
    let is_marked = match change {
        Change::ToFile { .. } => !change.pieces().is_empty(),
        Change::Put { attrs, .. } | Change::PutInParts { attrs, .. } => vacant::find(&attrs.meta).is_some(),
        _ => false,
    };
    out.extend(is_marked.then_some(MARK));
    codec::encode_into(change, out);
}

/// The mark, which may be empty, and the encoded change.
pub fn split(stored: &[u8]) -> (&[u8], &[u8]) {
    stored.split_at(usize::from(is_marked(stored)))
}

pub fn is_marked(stored: &[u8]) -> bool {
    stored.first() == Some(&MARK)
}

pub fn decode(stored: &[u8]) -> Result<Change, Damaged> {
    codec::decode(split(stored).1, "change")
}
