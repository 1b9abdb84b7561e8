//! The end of a move to another container: removing what was copied.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use plait_model::Path;
use plait_model::change::MovedData;
use plait_model::path::ancestors;
use plait_model::query::{Detail, File};

use super::{bare_departure, parts};
use crate::{Claim, Error, Hold, Pending, Reader, Result, Session};

/// About so many names and directories are claimed at once.
const AT_ONCE: usize = 512;

impl Session {
    /// Removes a file or a tree as the fixed `view` shows it, file by file. A file that has changed at this site since
    /// stays whole, with the directories above it. Any other write that the view lacks stays too.
    pub async fn remove_seen(&self, view: &Reader, top: impl AsRef<[u8]>) -> Result<()> {
        let top = Path::file(top)?;
        let mut below = view.listing(top.clone(), true, Detail::Layout);
        let mut last = view.layout(top.clone()).await?;
        let (mut files, mut claimed_dirs, mut kept) = (Vec::new(), BTreeSet::new(), Vec::new());
        let mut dirs = BTreeMap::<Path, Option<File>>::new();
        while let Some(file) = below.next_file().await?.or_else(|| last.take()) {
            for dir in dirs_above(&file.stat.path).take_while(|dir| *dir >= top) {
                dirs.entry(dir).or_default();
            }
            if file.stat.is_dir() {
                dirs.insert(file.stat.path.clone(), Some(file));
                continue;
            }
            claimed_dirs.extend(dirs_above(&file.stat.path));
            files.push(view.whole_layout(file).await?);
            if files.len() + claimed_dirs.len() >= AT_ONCE {
                let locks = files.len() + std::mem::take(&mut claimed_dirs).len();
                kept.extend(self.remove_unchanged(view, std::mem::take(&mut files), locks).await?);
            }
        }
        if let locks @ 1.. = files.len() + claimed_dirs.len() {
            kept.extend(self.remove_unchanged(view, files, locks).await?);
        }
        kept.iter().flat_map(dirs_above).for_each(|dir| _ = dirs.remove(&dir));
        let mut queued = Vec::new();
        for (path, record) in dirs.into_iter().rev() {
            // By this record a mount knows that a directory has gone, and has not only emptied.
            queued.push(self.queue(view.removal(&path, bare_departure())).await?);
            if let Some(dir) = record {
                self.start_departure(view, view.whole_layout(dir).await?, &mut queued).await?;
            }
        }
        try_join_all(queued).await.map(drop)
    }

    /// Gives the paths of those that it has left.
    async fn remove_unchanged(&self, view: &Reader, files: Vec<File>, locks: usize) -> Result<Vec<Path>> {
        let _budget = self.0.trees.bulk.take(locks).await;
        loop {
            match self.remove_under_claim(view, &files).await {
                // A lost lock on a file refuses every write until its holder gives it up.
                Err(Error::LockLost) if self.confirm_locks().await.is_ok() => {}
                outcome => return outcome,
            }
        }
    }

    /// Closes of the files wait for the claim, so none confirms a write between the look and the removal.
    async fn remove_under_claim(&self, view: &Reader, files: &[File]) -> Result<Vec<Path>> {
        let paths = Vec::from_iter(files.iter().map(|file| file.stat.path.clone()));
        let names = Vec::from_iter(paths.iter().map(|path| (path.clone(), Hold::Prompt)));
        let claim = self.claim_without_look(&names).await?;
        let removing = async {
            self.await_tree(&Path::default()).await?;
            let (present, mut kept, mut queued) =
                (self.latest().stat_many(paths).await?, Vec::new(), Vec::new());
            for (file, now) in files.iter().zip(present) {
                match now {
                    Some(now) if now != file.stat => kept.push(now.path),
                    Some(_) => self.start_departure(view, file.clone(), &mut queued).await?,
                    None => {}
                }
            }
            join_all(queued).await.into_iter().collect::<Result<()>>().map(|()| kept)
        };
        Claim::during(Some(claim), removing).await
    }

    async fn start_departure(&self, view: &Reader, file: File, queued: &mut Vec<Pending>) -> Result<()> {
        for change in parts::departures(&file.stat, file.moved, &MovedData::default()) {
            queued.push(self.queue(view.removal(&file.stat.path, change)).await?);
        }
        Ok(())
    }
}

/// The innermost first.
fn dirs_above(path: &Path) -> impl Iterator<Item = Path> {
    ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok())
}
