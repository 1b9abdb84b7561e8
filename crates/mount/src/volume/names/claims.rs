//! The right to make or remove a name, which one session of the site has at a time.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{AccessFlags, Errno};
use plait_client::{Claim, Path, Stat};
use tokio::sync::watch;

use crate::cache::split;
use crate::caller::Creation;
use crate::errors::{Result, errno};
use crate::inodes::Inode;
use crate::volume::Volume;

/// How long a look-up's claim waits for its create.
const UNUSED: Duration = Duration::from_millis(50);

/// The claim must outlast a caller that gives up.
pub(super) fn release_after<F>(change: F, claim: Claim) -> impl Future<Output = Result<()>> + use<F>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let task = tokio::spawn(async move { change.await.and(claim.release().await.map_err(errno)) });
    async { task.await.unwrap_or(Err(Errno::EIO)) }
}

impl Volume {
    /// Gives back the claims that look-ups have made at or below `top`, which a change there would wait for.
    pub(super) fn drop_claims_ahead(&self, top: &Path) {
        self.names.ahead.lock().retain(|path, _| path != top && path.below(top).is_none());
    }

    /// Follows a claim of `path`. Fails if its directory, the inode `parent`, was moved or removed before that.
    pub(super) async fn check_parent(&self, parent: u64, path: &Path, is_news: bool) -> Result<Stat> {
        if is_news {
            self.doubt_above(path);
        }
        let name = OsStr::from_bytes(split(path).1);
        Ok(self.child(parent, name, AccessFlags::X_OK).await?.0)
    }

    /// The sole right at the site to remove `path` from `parent`, and what is there by then.
    pub(super) async fn reserve(
        &self,
        parent: u64,
        path: &Path,
        is_dir: bool,
    ) -> Result<(Claim, Option<Stat>)> {
        self.drop_claims_ahead(path);
        let claim =
            if is_dir { self.session.reserve_dir(path).await } else { self.session.reserve(path).await };
        let claim = claim.map_err(errno)?;
        self.state.lock().cache.doubt(path);
        let (checked, found) = futures::join!(
            self.check_parent(parent, path, claim.is_news()),
            self.look(path, |_, found| found)
        );
        checked.and(found).map(|found| (claim, found))
    }

    async fn claim_at_site(&self, path: &Path, creation: Creation) -> plait_client::Result<Claim> {
        match creation {
            Creation::Plain => self.session.hold_dirs_above(path).await,
            Creation::Exclusive => {
                self.session.claim(path).await.inspect_err(|_| self.state.lock().cache.doubt_name(path))
            }
        }
    }

    async fn claim_for(&self, parent: u64, path: &Path, creation: Creation) -> Result<Claim> {
        let ahead = self.names.ahead.lock().remove(path).filter(|&(_, kind, _)| kind == creation);
        let claim = match ahead {
            Some((.., claim)) => claim,
            None => self.claim_at_site(path, creation).await.map_err(errno)?,
        };
        self.check_parent(parent, path, claim.is_news()).await.map(|_| claim)
    }

    /// The sole right at the site to create `path` in `parent`, or `EEXIST`.
    pub(in crate::volume) async fn claim(&self, parent: u64, path: &Path) -> Result<Claim> {
        self.claim_for(parent, path, Creation::Exclusive).await
    }

    /// For a creation that need not be the only one: keeps `parent` where it is.
    pub(in crate::volume) async fn hold_parent(&self, parent: u64, path: &Path) -> Result<Option<Claim>> {
        match self.names.is_close_to_open() {
            true => self.claim_for(parent, path, Creation::Plain).await.map(Some),
            false => Ok(None),
        }
    }

    /// Whether it has claimed `path` for the creation that follows a look-up.
    pub(super) async fn claim_ahead(self: &Arc<Self>, path: &Path, creation: Creation) -> bool {
        let Ok(claim) = self.claim_at_site(path, creation).await else { return false };
        self.names.ahead.lock().insert(path.clone(), (Instant::now(), creation, claim));
        let volume = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(UNUSED).await;
            volume.names.ahead.lock().retain(|_, (since, ..)| since.elapsed() < UNUSED);
        });
        true
    }

    /// Keeps the claim until the operations so far are in the session, without hurrying them. The `close` of a file that
    /// was created exclusively, which is given with its inode, fails unless the claim has held.
    pub(in crate::volume) fn keep_claim(self: &Arc<Self>, claim: Claim, file: Option<(Path, u64)>, seq: u64) {
        let (volume, (end, ended)) = (self.clone(), watch::channel(()));
        self.names.claims.lock().extend(file.as_ref().map(|&(_, ino)| (ino, ended)));
        tokio::spawn(async move {
            volume.sent_in_time(seq).await;
            let Some((path, ino)) = file else { return };
            let sent = volume.writes.progress().sent;
            match claim.release().await {
                Ok(()) => {
                    let inodes = &mut volume.state.lock().inodes;
                    let is_only_name = |inode: &&mut Inode| inode.stat.path == path && inode.twins.is_empty();
                    inodes.get(ino).into_iter().filter(is_only_name).for_each(|it| it.writes.announce(sent));
                }
                Err(error) => volume.refuse(&path, crate::backlog::Witness::File(ino), error),
            }
            volume.names.claims.lock().remove(&ino);
            drop(end);
        });
    }

    /// Waits to hear whether the claim of a new file has held.
    pub(in crate::volume) async fn settle_claim(&self, ino: u64) {
        let claim = self.names.claims.lock().get(&ino).cloned();
        if let Some(mut ended) = claim {
            let _ = ended.changed().await;
        }
    }
}
