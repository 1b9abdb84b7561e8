//! Within a site, a write through an open file goes along with a rename, or its writer learns that it has not.
//!
//! A renamer claims the name that it moves, then looks for announced writes, and keeps the claim until it has announced
//! the rename. A writer announces its writes, waits until nobody has a claim at or above its path, and then looks for
//! renames. So either the renamer finds the writes or the writer finds the rename. If the site does not answer one of
//! them, a [late file](plait_model::late) keeps the writes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use plait_model::query::Stat;
use plait_model::{OrderKey, Path, path};
use plait_protocol::Error;
use plait_protocol::wire::locks::{LockKey, LockKind, Span};
use tokio::runtime::Handle;

use super::Relocation;
use crate::{Claim, Result, Session};

/// How long a call waits for a word that decides only in which file a write ends up.
const PATIENCE: Duration = Duration::from_secs(2);

/// A directory's rename is announced under the outermost directory above it.
fn outermost(path: &Path) -> Path {
    path::ancestors(path.as_bytes()).last().and_then(|top| Path::file(top).ok()).unwrap_or(path.clone())
}

async fn if_prompt<T>(call: impl Future<Output = Result<T>>) -> Option<T> {
    tokio::time::timeout(PATIENCE, call).await.ok()?.ok()
}

/// The claims of a directory's rename. They end after its announcement, even if its caller has given up.
struct Moving {
    session: Session,
    top: Path,
    claims: Vec<Claim>,
}

impl Moving {
    async fn end(&mut self) -> Result<()> {
        // Everybody below would wait for an early session's backlog. To them, its rename is then another site's.
        if self.session.await_arrival(PATIENCE).await.is_ok() {
            if_prompt(self.session.announce(&self.top)).await;
        }
        try_join_all(self.claims.drain(..).map(Claim::release)).await.map(drop)
    }
}

impl Drop for Moving {
    fn drop(&mut self) {
        if let Some(runtime) = Handle::try_current().ok().filter(|_| !self.claims.is_empty()) {
            let (session, top, claims) =
                (self.session.clone(), self.top.clone(), std::mem::take(&mut self.claims));
            runtime.spawn(async move {
                if !session.is_early() {
                    if_prompt(session.announce(&top)).await;
                }
                drop(claims);
            });
        }
    }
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
            if_prompt(try_join_all([path, &outermost(path)].map(|name| self.await_announced(name)))).await;
        }
        Ok(())
    }

    /// A rename that takes along all that the site's writers have had confirmed through open files.
    pub(crate) async fn rename_with_writers(
        &self,
        [from, to]: [&[u8]; 2],
        kind: Relocation,
        is_dir: bool,
        each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        self.check_writable()?;
        let (from, to) = (Path::dir(from)?, Path::dir(to)?);
        match is_dir {
            true => self.rename_dir([&from, &to], kind, each).await,
            false => self.rename_file([&from, &to], kind, each).await,
        }
    }

    async fn rename_file(
        &self,
        ends @ [from, _]: [&Path; 2],
        kind: Relocation,
        each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        // It is made here, so that it speaks of a read that begins here.
        let (look, mut claim) = (self.await_announced(from), None);
        let news = async {
            let answer;
            // The second tells a name that is busy from a panel that is silent.
            (claim, answer) =
                futures::join!(if_prompt(self.reserve(from)), if_prompt(self.await_announced(from)));
            (claim.is_some() || answer.is_some()) && if_prompt(look).await != Some(false)
        };
        let key = self.relocate_after(news, ends.map(Path::as_bytes), kind, each).await?;
        match claim {
            Some(claim) => if_prompt(claim.release()).await,
            None => if_prompt(self.announce(from)).await,
        };
        Ok(key)
    }

    async fn rename_dir(
        &self,
        ends @ [from, _]: [&Path; 2],
        kind: Relocation,
        each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        // Of two directories that move to one name, the second must find the first there. All renamers claim in one order.
        let mut moving = Moving { session: self.clone(), top: outermost(from), claims: Vec::new() };
        for name in BTreeSet::from(ends) {
            moving.claims.push(self.reserve(name).await?);
        }
        let news = async { if_prompt(self.await_site()).await.is_some() };
        let key = self.relocate_after(news, ends.map(Path::as_bytes), kind, each).await?;
        moving.end().await.map(|()| key)
    }
}
