//! The one file that says which runs there are and how far they have each lane.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::sync::Arc;

use plait_model::codec;

use super::file::FileInfo;
use super::run::{EXTENSION, Run, RunFolder};
use crate::error::{Error, Result};
use crate::table::{Frontier, progress};

/// The version of everything in the folder: keys, values, packs, filters and this file.
const FORMAT: u8 = 1;
const NAME: &str = "checkpoint";
const DRAFT: &str = "checkpoint.new";

#[derive(Clone, Default)]
pub struct Checkpoint {
    pub frontier: Frontier,
    pub runs: Vec<Arc<Run>>,
}

impl Checkpoint {
    /// Opens the last checkpoint, or an empty one in place of a damaged one, and deletes other runs.
    pub fn recover(run_folder: &RunFolder) -> Result<Self> {
        let checkpoint = match fs::read(run_folder.dir.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Self::default(),
            bytes => match Self::open(run_folder, &bytes?) {
                Ok(checkpoint) => checkpoint,
                Err(Error::NoRoom) => return Err(Error::NoRoom),
                Err(Error::Io(error))
                    if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidInput) =>
                {
                    return Err(Error::Io(error));
                }
                Err(error) => {
                    tracing::warn!(dir = ?run_folder.dir, %error, "the index replica starts empty");
                    fs::remove_file(run_folder.dir.join(NAME))?;
                    Self::default()
                }
            },
        };
        let infos = checkpoint.runs.iter().flat_map(|run| run.infos());
        let named: BTreeSet<_> = infos.map(|info| run_folder.path(info.id)).collect();
        for file in fs::read_dir(&run_folder.dir)? {
            let path = file?.path();
            if path.extension() == Some(EXTENSION.as_ref()) && !named.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        Ok(checkpoint)
    }

    fn open(run_folder: &RunFolder, bytes: &[u8]) -> Result<Self> {
        let (frontier, runs): (Frontier, Vec<Vec<FileInfo>>) = codec::unwrap(FORMAT, bytes, "checkpoint")?;
        let open = |infos| run_folder.open(infos, progress(&frontier)).map(Arc::new);
        let runs = runs.into_iter().map(open).collect::<Result<_>>()?;
        Ok(Self { frontier, runs })
    }

    /// Replaces the stored checkpoint atomically. The runs must be synced already.
    pub fn save(&self, run_folder: &RunFolder) -> Result<()> {
        let runs: Vec<Vec<&FileInfo>> = self.runs.iter().map(|run| run.infos().collect()).collect();
        // It is opened first: after the rename, a failure would cost the runs that the new checkpoint names.
        let dir = File::open(&run_folder.dir)?;
        let mut draft = File::create(run_folder.dir.join(DRAFT))?;
        draft.write_all(&codec::wrap(FORMAT, &(&self.frontier, runs)))?;
        draft.sync_all()?;
        fs::rename(run_folder.dir.join(DRAFT), run_folder.dir.join(NAME))?;
        Ok(dir.sync_all()?)
    }
}
