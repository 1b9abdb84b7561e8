//! Within a site, a write through an open file goes along with a rename, or its writer learns that it has not.
//!
//! A renamer claims the name that it moves, which shows it the announced writes, and keeps the claim until it has
//! announced the rename. A writer announces its writes to a majority that knows of no such claim, and which shows it the
//! earlier renames. So either the renamer finds the writes or the writer finds the rename. If the site does not answer the
//! writer, or the renamer loses its claim, a [late file](plait_model::late) keeps the writes.

use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join_all;
use plait_model::{CutName, Path, path};

use crate::{Result, Session};

/// How long a call waits for a word that decides only in which file a write ends up.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

/// A directory's rename is announced under the outermost directory above it.
pub(super) fn outermost(path: &Path) -> Path {
    path::ancestors(path.as_bytes()).last().and_then(|top| Path::file(top).ok()).unwrap_or(path.clone())
}

pub(super) async fn if_prompt<T>(call: impl Future<Output = Result<T>>) -> Option<T> {
    tokio::time::timeout(PATIENCE, call).await.ok()?.ok()
}

impl Session {
    async fn outwait_moves_above(&self, path: &Path) -> Result<Vec<CutName>> {
        let above: Vec<_> = path::ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok()).collect();
        let waits: Vec<_> = above.iter().map(|dir| self.outwait_moves(dir, false)).collect();
        Ok(try_join_all(waits).await?.concat())
    }

    /// For a writer of `path`: tells renamers of its writes, and makes later views have the renames that missed them.
    /// Gives the cuts that have those.
    pub async fn meet_renames(&self, path: &Path) -> Result<Vec<CutName>> {
        // A directory's renamer finds all that was acknowledged before it had its claim.
        let above = async {
            self.port().drain(self.1.timeout).await?;
            self.outwait_moves_above(path).await
        };
        futures::try_join!(self.outwait_moves(path, true), above).map(|(own, above)| [own, above].concat())
    }

    /// Likewise, with early sessions' renames, but it does without a voter group that is slow.
    pub(crate) async fn meet_renames_if_prompt(&self, path: &Path) -> Result<()> {
        let recalling = self.recall(path, None, Default::default());
        if futures::join!(if_prompt(self.announce(path)), if_prompt(recalling)).0.is_some() {
            self.meet_renames(path).await?;
            let look = |name| self.await_announced(name).or_else(|_| self.await_announced_promptly(name));
            if_prompt(try_join_all([path, &outermost(path)].map(look))).await;
        }
        Ok(())
    }
}
