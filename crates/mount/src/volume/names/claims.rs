//! The right to make or remove a name, which one session of the site has at a time.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{AccessFlags, Errno};
use futures::FutureExt;
use plait_client::{Claim, Path, Stat};
use tokio::sync::{Notify, OwnedRwLockReadGuard, RwLock, watch};

use crate::cache::split;
use crate::caller::Creation;
use crate::errors::{Result, errno};
use crate::inodes::Inode;
use crate::volume::Volume;

/// How long a claim waits for the request that it was made ahead of.
pub(super) const UNUSED: Duration = Duration::from_millis(50);

/// How long a new file's claim waits for its `close`. Until then no rename can miss its writes.
const UNTIL_CLOSE: Duration = Duration::from_millis(2);

/// The claim of a new file's name.
#[derive(Clone)]
pub(super) struct Kept {
    /// Ends it without more ado.
    hurry: Arc<Notify>,
    /// Locked for writing from just before its release, and for reading by each change that counts on it.
    uses: Arc<RwLock<()>>,
    /// How its release went. It closes once the file has been announced as well.
    released: watch::Receiver<Option<plait_client::Result<()>>>,
}

/// Puts off the release of a new file's claim.
pub(super) struct Borrowed {
    kept: Kept,
    guard: OwnedRwLockReadGuard<()>,
}

impl Borrowed {
    /// Ends the claim, and waits to hear whether it has held.
    pub(super) async fn release(self) -> plait_client::Result<()> {
        let Self { mut kept, guard } = self;
        drop(guard);
        kept.hurry.notify_one();
        let released = kept.released.wait_for(Option::is_some).await;
        released.ok().and_then(|it| it.clone()).unwrap_or(Err(plait_client::Error::LockLost))
    }
}

impl Volume {
    /// Once the name `path` has come or gone by `change`, releases its claim and announces that. All of this outlasts
    /// a caller that gives up.
    pub(super) fn release_after<F>(
        self: &Arc<Self>,
        change: F,
        claim: Claim,
        path: &Path,
    ) -> impl Future<Output = Result<()>> + use<F>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (volume, path) = (self.clone(), path.clone());
        let task = tokio::spawn(async move {
            if let Err(errno) = change.await {
                _ = claim.release().await;
                return Err(errno);
            }
            let (released, announced) =
                futures::join!(claim.release_acknowledged(), volume.announce_entry(&path));
            released.map_err(errno).and(announced)
        });
        async { task.await.unwrap_or(Err(Errno::EIO)) }
    }

    /// Gives back the claims that were made ahead at or below `top`, which a change there would wait for.
    pub(super) fn drop_claims_ahead(&self, top: &Path) {
        self.names.ahead.lock().retain(|path, _| path != top && path.below(top).is_none());
        self.names.sweeps.end_within(top);
        self.names.bursts.end_within(top);
    }

    /// Follows a claim of `path`. Fails if its directory, the inode `parent`, was moved or removed before that.
    pub(super) async fn check_parent(&self, parent: u64, path: &Path, is_news: bool) -> Result<Stat> {
        if is_news {
            self.doubt_above(path);
        }
        let name = OsStr::from_bytes(split(path).1);
        Ok(self.child(parent, name, AccessFlags::X_OK).await?.0)
    }

    /// The sole right at the site to remove `path`.
    pub(super) async fn reserve(&self, path: &Path, is_dir: bool) -> Result<Claim> {
        self.drop_claims_ahead(path);
        self.ask_to_reserve(path, is_dir).await
    }

    /// It finds out meanwhile what is there.
    pub(super) async fn ask_to_reserve(&self, path: &Path, is_dir: bool) -> Result<Claim> {
        let claiming = async {
            if is_dir { self.session.reserve_dir(path).await } else { self.session.reserve(path).await }
        };
        self.state.lock().cache.doubt(path);
        futures::join!(claiming, self.look(path, |_, _| ())).0.map_err(errno)
    }

    /// What is at `path`, in the inode `parent`, once that is reserved.
    pub(super) async fn find_reserved(
        &self,
        parent: u64,
        path: &Path,
        claim: &Claim,
    ) -> Result<Option<Stat>> {
        self.names.bursts.note(path, claim);
        if claim.is_news() {
            self.state.lock().cache.doubt(path);
        }
        let (checked, found) = futures::join!(
            self.check_parent(parent, path, claim.is_news()),
            self.look(path, |_, found| found)
        );
        checked.and(found)
    }

    async fn claim_at_site(&self, path: &Path, creation: Creation) -> plait_client::Result<Claim> {
        let asked = self.now();
        let claim = match creation {
            Creation::Never | Creation::Plain => self.session.claim_loosely(path).await,
            Creation::Exclusive => self.session.claim(path).await,
        };
        let cache = &mut self.state.lock().cache;
        claim.inspect(|_| cache.learn(path, None, asked)).inspect_err(|_| cache.doubt_name(path))
    }

    async fn claim_for(&self, parent: u64, path: &Path, creation: Creation) -> Result<Claim> {
        let ahead = self.names.ahead.lock().remove(path).filter(|&(_, kind, _)| kind == creation);
        let claim = match ahead {
            Some((.., claim)) => claim,
            None => self.claim_at_site(path, creation).await.map_err(errno)?,
        };
        self.names.bursts.note(path, &claim);
        self.check_parent(parent, path, claim.is_news()).await.map(|_| claim)
    }

    /// The sole right at the site to create `path` in `parent`, or `EEXIST`.
    pub(in crate::volume) async fn claim(&self, parent: u64, path: &Path) -> Result<Claim> {
        self.claim_for(parent, path, Creation::Exclusive).await
    }

    /// Likewise for a creation that need not be the only one. Without close-to-open there is no claim.
    pub(in crate::volume) async fn claim_loosely(&self, parent: u64, path: &Path) -> Result<Option<Claim>> {
        match self.names.is_close_to_open() {
            true => self.claim_for(parent, path, Creation::Plain).await.map(Some),
            false => Ok(None),
        }
    }

    /// Keeps `parent` where it is.
    pub(in crate::volume) async fn hold_parent(&self, parent: u64, path: &Path) -> Result<Claim> {
        let claim = self.session.hold_dirs_above(path).await.map_err(errno)?;
        self.check_parent(parent, path, claim.is_news()).await.map(|_| claim)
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

    /// Keeps a new file's claim for a moment, and then until the operations so far are acknowledged. The `close` of
    /// one that was created exclusively fails unless the claim has held.
    pub(in crate::volume) fn keep_claim(
        self: &Arc<Self>,
        claim: Claim,
        (path, ino): (Path, u64),
        begun: u64,
        is_exclusive: bool,
    ) {
        let (volume, (end, released)) = (self.clone(), watch::channel(None));
        let kept = Kept { hurry: Arc::default(), uses: Arc::default(), released };
        self.names.claims.lock().insert(ino, kept.clone());
        tokio::spawn(async move {
            volume.stamped(begun).await;
            _ = tokio::time::timeout(UNTIL_CLOSE, kept.hurry.notified()).await;
            let _unused = kept.uses.write().await;
            let sent = volume.writes.progress().sent;
            let announcing = async {
                volume.acknowledged(sent).await;
                volume.announce_new(ino).await
            };
            let releasing = claim.release().inspect(|outcome| _ = end.send_replace(Some(outcome.clone())));
            match futures::join!(releasing, announcing).0 {
                Ok(()) => {
                    let inodes = &mut volume.state.lock().inodes;
                    let is_only_name =
                        |inode: &&mut Inode| inode.stat.path == path && inode.linked_names.is_empty();
                    inodes.get(ino).into_iter().filter(is_only_name).for_each(|it| it.writes.meet(sent));
                }
                Err(error) if is_exclusive => volume.refuse(&path, crate::backlog::Witness::File(ino), error),
                Err(_) => {}
            }
            volume.names.claims.lock().remove(&ino);
            drop(end);
        });
    }

    /// Whether the file is so new that no other mount can have changed it.
    pub(in crate::volume) fn is_unsaved(&self, ino: u64) -> bool {
        let begun = self.state.lock().inodes.get(ino).map_or(0, |inode| inode.writes.begun());
        self.has_claim(ino) && begun > self.writes.progress().acknowledged
    }

    pub(in crate::volume) fn has_claim(&self, ino: u64) -> bool {
        self.borrow_claim(ino).is_some()
    }

    /// The claim of a new file, unless its release has begun.
    pub(super) fn borrow_claim(&self, ino: u64) -> Option<Borrowed> {
        let kept = self.names.claims.lock().get(&ino)?.clone();
        Some(Borrowed { guard: kept.uses.clone().try_read_owned().ok()?, kept })
    }

    /// Ends the claim of a new file, and waits to hear whether it has held.
    pub(in crate::volume) async fn settle_claim(&self, ino: u64) {
        let kept = self.names.claims.lock().get(&ino).cloned();
        if let Some(Kept { hurry, mut released, .. }) = kept {
            hurry.notify_one();
            while released.changed().await.is_ok() {}
        }
    }
}
