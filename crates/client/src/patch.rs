//! Many small changes to a file as one write, which leaves the bytes between them to other writers.

use std::ops::Range;

use plait_model::byte_mask::ByteMask;
use plait_model::query::File;
use plait_model::{Path, Piece};
use plait_protocol::wire::client::Read;

use crate::{Reader, Result};

impl Reader {
    /// Whether any byte in `range` has been written, as opposed to lying in a hole or past the end.
    pub async fn has_data(&self, path: &Path, range: Range<u64>) -> Result<bool> {
        let file = self.pieces(path, range).await?;
        Ok(file.is_some_and(|file| file.pieces.iter().any(|piece| piece.block().is_some())))
    }

    /// The file with the first pieces of `range`, which may end early.
    pub async fn pieces(&self, path: &Path, range: Range<u64>) -> Result<Option<File>> {
        self.file(Read::Pieces { path: path.clone(), offset: range.start, len: range.end - range.start })
            .await
    }

    /// The byte mask and the bytes for a [`Write::Patch`](crate::Write::Patch) that changes the file only at `changed`,
    /// which count from `offset`, as `data` does. That is at most a block long.
    pub async fn patch(
        &self,
        path: &Path,
        offset: u64,
        data: &[u8],
        changed: &[usize],
    ) -> Result<(ByteMask, Vec<u8>)> {
        let (view, len) = (self.fixed().await?, data.len() as u64);
        let (file, mut contents) = futures::try_join!(
            view.file(Read::Pieces { path: path.clone(), offset, len }),
            view.read_many([path], offset, Some(len))
        )?;
        let mut bytes = contents.pop().flatten().map_or_else(Vec::new, |content| content.data.into());
        let mut under = file.map_or_else(Vec::new, |file| file.pieces);
        if Piece::total_size(&under) == bytes.len() as u64 && bytes.len() < data.len() {
            under.push(Piece::Zeros(len - bytes.len() as u64));
        }
        bytes.resize(data.len(), 0);
        changed.iter().for_each(|&at| bytes[at] = data[at]);
        Ok((ByteMask::new(changed.iter().copied(), under), bytes))
    }
}
