//! Which bytes of a write count, where too many small changes lie together for an operation each.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::change::Payload;
use crate::{Piece, limits};

/// The most pieces that a byte mask names under it.
const UNDER: usize = 1024;

/// The write's other bytes repeat the pieces `under` it. Wherever the file still has those, all of the write's bytes
/// may stand for them, so a file breaks into small pieces only where another writer has come between.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteMask {
    /// A bit for each byte, from the lowest.
    changed: Payload,
    under: Vec<Piece>,
}

impl ByteMask {
    /// For a write of up to a block. `under` starts where the write does, and may end early.
    pub fn new(changed: impl IntoIterator<Item = usize>, mut under: Vec<Piece>) -> Self {
        let mut bits = Vec::new();
        for at in changed {
            bits.resize(bits.len().max(at / 8 + 1), 0u8);
            bits[at / 8] |= 1 << (at % 8);
        }
        under.truncate(UNDER);
        Self { changed: Payload::new(bits.into()), under }
    }

    /// The changed bytes among those `within` the write.
    pub fn changed(&self, within: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let bits = self.changed.codec.decode(self.changed.stored.clone()).unwrap_or_default();
        let within = within.start..within.end.min(8 * bits.len() as u64);
        within.filter(move |at| bits[*at as usize / 8] & (1 << (at % 8)) != 0)
    }

    /// Each piece, with where it lay in the file if the write starts at `offset`.
    pub fn under(&self, mut offset: u64) -> impl Iterator<Item = (Range<u64>, Piece)> {
        self.under.iter().map(move |piece| {
            let start = offset;
            offset = offset.saturating_add(piece.size());
            (start..offset, *piece)
        })
    }

    /// Roughly the memory that it holds.
    pub fn weight(&self) -> usize {
        self.changed.stored.len() + size_of_val(&self.under[..])
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        self.under.len() <= UNDER
            && self.changed.stored.len().max(self.changed.decoded_len()) <= limits::BLOCK / 8
    }
}
