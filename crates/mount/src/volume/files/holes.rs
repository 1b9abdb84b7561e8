//! A file's holes, so that `cp` and `tar` can leave them out.

use std::sync::Arc;

use fuser::{Errno, Whence};
use plait_client::Stat;
use plait_model::Piece;

use crate::errors::{Result, ensure, errno};
use crate::volume::{Node, Volume};

/// A shorter file is not worth a question about its holes at each `open`.
pub const LARGE: u64 = 16 << 20;

fn is_hole(piece: &Piece) -> bool {
    piece.block().is_none()
}

impl Volume {
    /// Counts the holes among the first pieces of a large file that is open only for reading. Programs look for holes
    /// only if `st_blocks` shows some. If this fails, the file counts as having none.
    pub async fn count_holes(&self, Node { ino, stat, links, .. }: &Node) {
        let is_due = self.state.lock().inodes.get(*ino).is_ok_and(|inode| {
            inode.open.handles() > 0 && inode.open.writers() == 0 && inode.open.holes_of(stat).is_none()
        });
        if stat.size < LARGE || *links == 0 || !is_due {
            return;
        }
        let Ok(Some(file)) = self.session.latest().pieces(&stat.path, 0..stat.size).await else { return };
        let holes = file.pieces.iter().filter(|piece| is_hole(piece)).map(Piece::size).sum();
        if let Ok(inode) = self.state.lock().inodes.get(*ino) {
            inode.open.note_holes(&file.stat, holes);
        }
    }

    /// How many of its bytes are known to be in holes.
    pub fn holes_in(&self, ino: u64, stat: &Stat) -> u64 {
        self.state.lock().inodes.get(ino).ok().and_then(|inode| inode.open.holes_of(stat)).unwrap_or(0)
    }

    /// Where the next data or hole begins, as in lseek(2).
    pub async fn seek(self: &Arc<Self>, ino: u64, mut offset: u64, whence: Whence) -> Result<u64> {
        self.write_back_mappings(None).await;
        let written = self.state.lock().inodes.get(ino)?.writes.written();
        self.acknowledged(written).await;
        let (Node { stat, links, .. }, wants_hole) = (self.getattr(ino).await?, whence == Whence::Hole);
        ensure(offset < stat.size, Errno::ENXIO)?;
        while offset < stat.size {
            let file = self.session.latest().pieces(&stat.path, offset..stat.size).await.map_err(errno)?;
            let Some(file) = file
                .filter(|it| links > 0 && it.stat.lineage.born == stat.lineage.born && !it.pieces.is_empty())
            else {
                // The path has another file by now, or a shorter one. It is never wrong to take a hole for data.
                return Ok(if wants_hole { stat.size } else { offset });
            };
            for piece in file.pieces {
                if is_hole(&piece) == wants_hole {
                    return Ok(offset);
                }
                offset += piece.size();
            }
        }
        ensure(wants_hole, Errno::ENXIO).map(|()| stat.size)
    }
}
