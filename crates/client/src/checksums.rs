//! Tells whether bytes are already stored, from the checksums in the index and without moving them.

use bytes::Bytes;
use plait_model::change::Payload;
use plait_model::{Path, Piece, limits};
use plait_protocol::wire::client::Read;

use crate::{Reader, Result};

/// The checksums of the start of a file. The same bytes can have others, if they were written in other parts.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Checksums(Vec<Part>);

#[derive(Debug, PartialEq, Eq)]
struct Part {
    /// Of its block, and where in that it starts; `None` for a hole.
    stored: Option<(u32, u32)>,
    len: u64,
}

impl Checksums {
    /// Adds the next bytes as a put would store them. All but the last must be whole blocks.
    pub fn add(&mut self, mut data: Bytes) {
        while !data.is_empty() {
            self.add_block(&Payload::new(data.split_to(data.len().min(limits::BLOCK))));
        }
    }

    pub(crate) fn add_block(&mut self, block: &Payload) {
        self.0.push(Part { stored: Some((block.checksum, 0)), len: block.decoded_len() as u64 });
    }
}

impl Reader {
    /// The checksums of a file's first `len` bytes, if it has so many.
    pub async fn checksums(&self, path: &Path, len: u64) -> Result<Option<Checksums>> {
        let reader = if len > limits::BLOCK as u64 { self.fixed().await? } else { self.clone() };
        let (mut parts, mut offset) = (Vec::new(), 0);
        while offset < len {
            let file = reader.file(Read::Pieces { path: path.clone(), offset, len: len - offset }).await?;
            let Some(pieces) = file.map(|file| file.pieces).filter(|it| !it.is_empty()) else {
                return Ok(None);
            };
            offset += Piece::total_size(&pieces);
            parts.extend(pieces.iter().map(|piece| match *piece {
                Piece::Zeros(len) => Part { stored: None, len },
                Piece::Data { block, skip, len } => {
                    Part { stored: Some((block.checksum, skip)), len: len.into() }
                }
            }));
        }
        Ok(Some(Checksums(parts)))
    }
}
