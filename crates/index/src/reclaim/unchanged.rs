//! The check that pruning changes no file, which only builds with debug assertions make.

use plait_model::{Piece, View};

use super::{Inquiry, Pruned};
use crate::error::Result;
use crate::fold::Inode;
use crate::history::Reader;
use crate::key;
use crate::record::Sight;
use crate::summaries::Summaries;
use crate::table::Cursor;
use crate::vacancies::Vacancies;

/// It looks at the first so many paths that have several rows, among so many rows, and at so many pieces of each.
const PATHS: usize = 64;
const ROWS: usize = 4096;
const PIECES: usize = 256;

type Fold = Option<(Inode, Vec<Piece>)>;

/// Some paths, each with its file at the floor.
pub struct Sample(Vec<(Vec<u8>, Fold)>);

fn fold(inquiry: &Inquiry, pruned: &Pruned, name: &[u8]) -> Result<Fold> {
    let reader = Reader {
        table: inquiry.table,
        summaries: &Summaries::new(inquiry.tuning.summary_bytes),
        vacancies: &Vacancies::default(),
        arrivals: &crate::Arrivals::default(),
        tuning: inquiry.tuning,
        pruned,
        sight: Sight { view: &View::from(inquiry.retained.floor.clone()), lost: inquiry.lost },
        allowance: None,
        last: None,
    };
    let version = reader.version(name)?;
    let with_pieces =
        |inode: &Inode| Ok((inode.clone(), reader.pieces(name, &version, 0..inode.size, PIECES)?));
    version.state.inode.as_ref().map(with_pieces).transpose()
}

impl Sample {
    pub fn before_pruning(inquiry: &Inquiry, pruned: &Pruned) -> Result<Self> {
        let (mut paths, mut last) = (Vec::<(Vec<u8>, Fold)>::new(), Vec::new());
        // Only the names of containers begin with a printable character.
        let mut cursor = Cursor::range(inquiry.table, b" ", vec![u8::MAX])?;
        for _ in 0..ROWS {
            let Some(name) = cursor.row().map(|(row, _)| key::name_of(row).to_vec()) else { break };
            if name == last && paths.len() < PATHS && paths.last().is_none_or(|(it, _)| *it != name) {
                paths.push((name.clone(), fold(inquiry, pruned, &name)?));
            }
            last = name;
            cursor.advance()?;
        }
        Ok(Self(paths))
    }

    pub fn assert_unchanged(self, inquiry: &Inquiry, pruned: &Pruned) -> Result<()> {
        for (name, whole) in self.0 {
            assert_eq!(
                fold(inquiry, pruned, &name)?,
                whole,
                "pruning has changed {:?}",
                name.escape_ascii().to_string()
            );
        }
        Ok(())
    }
}
