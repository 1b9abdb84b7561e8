//! Within a site, a write through an open file goes along with a rename, or its writer learns that it has not.
//!
//! A renamer claims the name that it moves, then looks for announced writes, and keeps the claim until it has announced
//! the rename. A writer announces its writes, waits until nobody has a claim at or above its path, and then looks for
//! renames. So either the renamer finds the writes or the writer finds the rename. If the site does not answer the
//! writer, or the renamer loses its claim, a [late file](plait_model::late) keeps the writes.

use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join_all;
use plait_model::{Path, path};
use plait_protocol::Error;
use plait_protocol::wire::locks::{LockKey, LockKind, Span};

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
    /// Waits for the renames of `path`, and of the directories above it, that other sessions have under way. Any
    /// later one takes along what this session had announced there before the call.
    pub async fn outwait_renames(&self, path: &Path) -> Result<()> {
        let deadline = self.port().now().saturating_add(self.0.timeout);
        let outwait = |name: Path| async move {
            let (key, mut attempts) = (LockKey::new(LockKind::Name, &name), 0);
            while self.test_lock(key, Span::whole(false)).await?.is_some() {
                if self.port().now() >= deadline {
                    return Err(Error::Unavailable(format!("another session is still moving {name:?}")));
                }
                self.back_off(attempts).await?;
                attempts += 1;
            }
            Ok(())
        };
        let above = path::ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok());
        try_join_all(above.chain([path.clone()]).map(outwait)).await.map(drop)
    }

    /// For a writer of `path`: tells renamers of its writes, and makes later views have the renames that missed them.
    pub(crate) async fn meet_renames(&self, path: &Path) -> Result<()> {
        if if_prompt(self.announce(path)).await.is_some() {
            self.outwait_renames(path).await?;
            let look = |name| self.await_announced(name).or_else(|_| self.await_announced_promptly(name));
            if_prompt(try_join_all([path, &outermost(path)].map(look))).await;
        }
        Ok(())
    }
}
