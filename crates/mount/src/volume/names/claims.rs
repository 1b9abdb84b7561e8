//! The right to make or remove a name, which one session of the site has at a time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use plait_client::{Claim, Path, Stat};
use tokio::sync::watch;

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
    /// The sole right at the site to remove or make `path`, and what is there by then.
    pub(super) async fn reserve(&self, path: &Path) -> Result<(Claim, Option<Stat>)> {
        self.names.ahead.lock().remove(path);
        let claim = self.session.reserve(path).await.map_err(errno)?;
        self.state.lock().cache.doubt(path);
        Ok((claim, self.look(path, |_, found| found).await?))
    }

    /// The sole right at the site to create `path`, or `EEXIST`.
    pub(in crate::volume) async fn claim(&self, path: &Path) -> Result<Claim> {
        if let Some((_, claim)) = self.names.ahead.lock().remove(path) {
            return Ok(claim);
        }
        self.session.claim(path).await.map_err(|error| {
            self.state.lock().cache.doubt_name(path);
            errno(error)
        })
    }

    /// Whether it has claimed `path` for the next call of [`Self::claim`].
    pub(super) async fn claim_ahead(self: &Arc<Self>, path: &Path) -> bool {
        let Ok(claim) = self.session.claim(path).await else {
            self.state.lock().cache.doubt_name(path);
            return false;
        };
        self.names.ahead.lock().insert(path.clone(), (Instant::now(), claim));
        let volume = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(UNUSED).await;
            volume.names.ahead.lock().retain(|_, (since, _)| since.elapsed() < UNUSED);
        });
        true
    }

    /// Keeps the claim until the operations so far are in the session, without hurrying them.
    pub(in crate::volume) fn keep_claim(self: &Arc<Self>, claim: Claim, path: Path, ino: u64, seq: u64) {
        let (volume, (end, ended)) = (self.clone(), watch::channel(()));
        self.names.claims.lock().insert(ino, ended);
        tokio::spawn(async move {
            volume.sent_in_time(seq).await;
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
