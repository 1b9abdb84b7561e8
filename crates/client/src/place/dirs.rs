//! Directories that last while they are empty. One without a record goes with its last file.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use plait_model::path::ancestors;
use plait_model::{Change, Path};
use plait_protocol::Error;

use super::Purpose;
use crate::{Hold, Place, Result, Session};

impl Session {
    /// Makes the directory that `name` leads to. One that is there takes only `mode`.
    pub async fn make_dir(&self, name: &[u8], mode: Option<u16>) -> Result<()> {
        let make = |Place { path, stat, .. }| async move {
            match stat {
                Some(dir) if mode.is_none() && (dir.last.is_some() || dir.hides_file()) => Ok(()),
                Some(dir) if dir.hides_file() => Err(hides_file(&path)),
                Some(dir) if dir.last.is_some() => self.set_attrs(&path, mode, None, BTreeMap::new()).await,
                _ => self.mkdir(&path, mode).await,
            }
        };
        self.check_writable()?;
        self.write_in_place((name, Purpose::Directory, Hold::Shared), make).await
    }

    /// Removes the empty directory at `path`, and no file that has taken its place.
    pub async fn remove_dir(&self, path: &Path) -> Result<()> {
        if self.latest().list(path, false)?.next().await?.is_some() {
            return Err(Error::NotEmpty(path.clone()));
        }
        let seen = self.latest().dir_as_seen(path).await?;
        self.awaited().start_change(path, Change::MovedAway(seen)).await?.await
    }

    /// Gives a record to the directory that each of `paths` is in, if that exists only through its files.
    pub async fn keep_parents(&self, paths: &[Path]) -> Result<()> {
        let parent = |path: &Path| Path::file(ancestors(path.as_bytes()).next()?).ok();
        let parents: BTreeSet<_> = paths.iter().filter_map(parent).collect();
        let found = if parents.is_empty() { Vec::new() } else { self.latest().stat_many(parents).await? };
        let mut dirs =
            Vec::from_iter(found.into_iter().flatten().filter(|dir| dir.last.is_none() && !dir.hides_file()));
        self.latest().add_entry_times(&mut dirs).await?;
        let mut queued = Vec::new();
        for dir in dirs {
            queued.push(self.awaited().start_keeping_dir(&dir.path, dir.mtime).await?);
        }
        try_join_all(queued).await.map(drop)
    }
}

pub(super) fn hides_file(dir: &Path) -> Error {
    Error::Invalid(format!("the directory {dir:?} hides a file, so it has no attributes"))
}
