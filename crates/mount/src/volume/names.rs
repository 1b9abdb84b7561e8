//! Looking up, making, removing and moving names. Each change returns once it is acknowledged.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Instant;

use fuser::{AccessFlags, Errno, RenameFlags};
use plait_client::{Attrs, Claim, Error, Kind, Path, Stat};
use plait_model::OrderKey;
use tokio::sync::OwnedRwLockWriteGuard;

use super::fence::Intent;
use super::{NAME, Node, State, Volume};
use crate::backlog::{Edit, Witness};
use crate::errors::{Result, ensure, errno};
use crate::inodes::{Inodes, Link};

/// The claim must outlast a caller that gives up.
fn release_after<F>(change: F, claim: Claim) -> impl Future<Output = Result<()>> + use<F>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let task = tokio::spawn(async move { change.await.and(claim.release().await.map_err(errno)) });
    async { task.await.unwrap_or(Err(Errno::EIO)) }
}

impl Volume {
    /// Also says whether it is a file at rest: not open, and with no write under way. `creates` guesses whether the
    /// caller will make the name exclusively if it is free.
    pub async fn lookup(
        self: &Arc<Self>,
        parent: u64,
        name: &OsStr,
        creates: impl FnOnce() -> bool,
    ) -> Result<(Node, bool)> {
        let may_be_free =
            self.path_in(parent, name).is_some_and(|path| self.cached(&path).flatten().is_none());
        let creates = may_be_free && creates() && self.outwait_creators_if_free(parent, name).await?;
        let _paths = self.paths.read().await;
        let (_, path) = self.child(parent, name, AccessFlags::X_OK).await?;
        // The site may yet refuse what is queued.
        let written = self.state.lock().cache.written(&path);
        self.acknowledged(written).await;
        let acknowledged = self.progress.borrow().acknowledged;
        self.locks.ahead.lock().remove(&path);
        let missing = if name.len() > NAME { Errno::ENAMETOOLONG } else { Errno::ENOENT };
        let look = || self.look(&path, |_, _| ());
        // The kernel answers many calls from this alone, by the kind, the mode or the size. So it always asks. A claim
        // shows that the name is free as surely as its panel's word would, and saves the create that trip.
        let is_settled = creates && self.cached(&path).flatten().is_none() && {
            self.catch_up_above(&path).await?;
            futures::join!(self.claim_ahead(&path), look()).0
        };
        if !is_settled {
            self.catch_up(&path, look()).await?;
            // That may have shown that the directory has gone.
            self.child(parent, name, AccessFlags::X_OK).await?;
        }
        self.check_first_name(&path).await?;
        let node = self.node_at(&path).await?.ok_or(missing)?;
        let noted = self.note_shown(parent, node.ino).await;
        noted.inspect_err(|_| self.state.lock().inodes.forget(node.ino, 1))?;
        let state = &mut *self.state.lock();
        let inode = state.inodes.get(node.ino)?;
        (inode.kernel_size, inode.found_at) = (node.stat.size, Some(Instant::now()));
        let is_at_rest = inode.handles == 0
            && node.links == 1
            && !node.stat.is_dir()
            && state.cache.written(&path) <= acknowledged;
        Ok((node, is_at_rest))
    }

    /// Calls on an inode act on its first name. If someone else has changed that, `path` is a file of its own.
    async fn check_first_name(&self, path: &Path) -> Result<()> {
        let mut checked = None;
        loop {
            let first = self.state.lock().inodes.first_name(path).cloned();
            let Some(first) = first.filter(|first| first != path && Some(first) != checked.as_ref()) else {
                return Ok(());
            };
            self.catch_up(&first, async {}).await?;
            self.look(&first, |_, _| ()).await?;
            checked = Some(first);
        }
    }

    /// Counts as one of the kernel's references.
    pub(super) async fn node_at(&self, path: &Path) -> Result<Option<Node>> {
        let remember = |inodes: &mut Inodes, found: Option<Stat>| {
            let (ino, inode) = inodes.remember(&found?);
            let needs_tenant = self.anchor(inode);
            let node = Node::of(ino, inode);
            Some((Node { stat: inodes.stat_at(path)?.clone(), ..node }, needs_tenant))
        };
        let Some((node, needs_tenant)) = self.look(path, remember).await? else { return Ok(None) };
        if needs_tenant {
            let found = self.find_tenant(node.ino, path).await;
            found.inspect_err(|_| self.state.lock().inodes.forget(node.ino, 1))?;
        }
        Ok(Some(node))
    }

    /// The path for a new name, which the kernel has just found to be free.
    pub(super) async fn vacancy(&self, parent: u64, name: &OsStr) -> Result<Path> {
        ensure(name.len() <= NAME, Errno::ENAMETOOLONG)?;
        let (_, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        self.admit(Intent::Create(&path)).await?;
        self.room().await;
        Ok(path)
    }

    /// Gives the kernel the inode of something that it has just made.
    pub(super) fn adopt(state: &mut State, stat: Stat) -> Node {
        state.inodes.detach(&stat.path, |_| Link::Stale);
        Node { ino: state.inodes.remember(&stat).0, stat, links: 1, linked_at: None }
    }

    /// Makes anything but an open file. A symlink's `data` is its target.
    pub async fn make(
        &self,
        parent: u64,
        name: &OsStr,
        kind: Kind,
        mode: u16,
        data: Vec<u8>,
    ) -> Result<Node> {
        self.outwait_creators(parent, name).await?;
        let _paths = self.paths.read().await;
        let path = self.vacancy(parent, name).await?;
        let claim = self.claim(&path).await?;
        let edit = Edit::Put(Attrs { kind, mode: Some(mode), ..Attrs::default() }, data);
        let (stat, made) = {
            let state = &mut *self.state.lock();
            (state.cache.predict(&path, &edit).stat, self.commit(state, &path, None, edit))
        };
        release_after(made, claim).await?;
        self.announce_entry(&path).await?;
        Ok(Self::adopt(&mut self.state.lock(), stat.ok_or(Errno::EIO)?))
    }

    /// A directory that exists only through its children must outlast them, as in POSIX.
    pub(super) fn make_explicit(&self, state: &mut State, dir: &Stat) -> Result<()> {
        if dir.hides_file() {
            // The file shows again once the directory is empty.
            state.cache.doubt(&dir.path);
        } else if dir.last.is_none() && !dir.path.is_root() {
            let attrs = Attrs { kind: Kind::Directory, mtime: Some(dir.mtime), ..Attrs::default() };
            self.queue(state, &dir.path, None, Witness::Nobody, Edit::Put(attrs, Vec::new()))?;
        }
        Ok(())
    }

    /// The inode at `path`, if a program has it open.
    fn open_at(&self, path: &Path) -> Option<u64> {
        let inodes = &mut self.state.lock().inodes;
        inodes.at(path).filter(|&ino| inodes.get(ino).is_ok_and(|inode| inode.handles > 0))
    }

    /// Keeps the bytes of an open file that is about to lose its name. Nobody may write meanwhile.
    async fn preserve(&self, path: &Path) -> Result<()> {
        let Some(ino) = self.open_at(path) else { return Ok(()) };
        // `ESTALE` means that someone else has taken the name from it already.
        self.version(ino).await.map(drop).or_else(|errno| ensure(errno == Errno::ESTALE, errno))
    }

    /// The sole right at the site to remove or make `path`, and what is there by then.
    pub(super) async fn reserve(&self, path: &Path) -> Result<(Claim, Option<Stat>)> {
        self.locks.ahead.lock().remove(path);
        let claim = self.session.reserve(path).await.map_err(errno)?;
        self.state.lock().cache.doubt(path);
        Ok((claim, self.look(path, |_, found| found).await?))
    }

    /// Likewise for something that must be there, and be a directory or not.
    async fn reserve_existing(&self, path: &Path, is_dir: bool) -> Result<Claim> {
        let (claim, found) = self.reserve(path).await?;
        let is_same_kind = found.ok_or(Errno::ENOENT)?.is_dir() == is_dir;
        ensure(is_same_kind, if is_dir { Errno::ENOTDIR } else { Errno::EISDIR }).map(|()| claim)
    }

    pub async fn unlink(self: &Arc<Self>, parent: u64, name: &OsStr) -> Result<()> {
        self.outwait_early(parent, name).await?;
        let shared = self.paths.read().await;
        let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        let claim = self.reserve_existing(&path, false).await?;
        self.admit_removal(parent, &path).await?;
        let (removed, path) = if self.open_at(&path).is_none() {
            let removed = self.remove(&dir, &path, claim, None);
            drop(shared);
            (removed, path)
        } else {
            // Whoever has the paths may be waiting for the claim.
            drop((claim, shared));
            let alone = self.paths.clone().write_owned().await;
            let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
            let claim = self.reserve_existing(&path, false).await?;
            self.drain().await;
            self.admit_removal(parent, &path).await?;
            self.preserve(&path).await?;
            (self.remove(&dir, &path, claim, Some(alone)), path)
        };
        removed?.await?;
        self.free_lost_names().await;
        self.announce_entry(&path).await
    }

    pub async fn rmdir(self: &Arc<Self>, parent: u64, name: &OsStr) -> Result<()> {
        self.outwait_early(parent, name).await?;
        let _paths = self.paths.read().await;
        let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        let claim = self.reserve_existing(&path, true).await?;
        self.catch_up_everywhere().await?;
        ensure(self.list(&path).await?.0.is_empty(), Errno::ENOTEMPTY)?;
        self.admit_removal(parent, &path).await?;
        // A file's listing is empty too, and other interfaces put one there without a claim.
        ensure(self.stat(&path).await?.ok_or(Errno::ENOENT)?.is_dir(), Errno::ENOTDIR)?;
        self.remove(&dir, &path, claim, None)?.await?;
        futures::try_join!(self.announce_dir(&path), self.announce_entry(&path)).map(drop)
    }

    /// The release of the claim announces it. With the paths held `alone`, the inode keeps its name until the site has
    /// taken the delete.
    fn remove(
        self: &Arc<Self>,
        dir: &Stat,
        path: &Path,
        claim: Claim,
        alone: Option<OwnedRwLockWriteGuard<()>>,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let state = &mut *self.state.lock();
        self.make_explicit(state, dir)?;
        let ino = state.inodes.at(path);
        if alone.is_none() {
            state.inodes.unlink(path);
        }
        let (deleted, volume, path) =
            (self.commit(state, path, None, Edit::Delete), self.clone(), path.clone());
        let removal = async move {
            let outcome = deleted.await;
            let inodes = &mut volume.state.lock().inodes;
            if outcome.is_ok() && alone.is_some() {
                inodes.unlink(&path);
            } else if let Err(errno) = outcome
                && let Some(inode) = ino.and_then(|ino| inodes.get(ino).ok())
                && matches!(inode.link, Link::Unlinked(_))
            {
                // The file lives on, and a program may have opened it meanwhile.
                (inode.link, inode.refused) = (Link::Stale, Some(errno));
            }
            outcome
        };
        Ok(release_after(removal, claim))
    }

    pub async fn rename(
        self: Arc<Self>,
        from: (u64, &OsStr),
        to: (u64, &OsStr),
        flags: RenameFlags,
    ) -> Result<()> {
        ensure(RenameFlags::RENAME_NOREPLACE.contains(flags), Errno::EINVAL)?;
        ensure(to.1.len() <= NAME, Errno::ENAMETOOLONG)?;
        let is_exclusive = flags.contains(RenameFlags::RENAME_NOREPLACE);
        match is_exclusive {
            true => {
                futures::try_join!(self.outwait_early(from.0, from.1), self.outwait_creators(to.0, to.1))?
            }
            false => futures::try_join!(self.outwait_early(from.0, from.1), self.outwait_early(to.0, to.1))?,
        };
        let alone = self.paths.clone().write_owned().await;
        let ends = async move |volume: &Self| {
            let (dir, from) = volume.child(from.0, from.1, AccessFlags::W_OK).await?;
            Ok::<_, Errno>((dir, from, volume.child(to.0, to.1, AccessFlags::W_OK).await?.1))
        };
        let (_, from, to) = ends(&self).await?;
        futures::try_join!(self.catch_up(&from, async {}), self.catch_up(&to, async {}))?;
        let is_dir = self.stat(&from).await?.ok_or(Errno::ENOENT)?.is_dir();
        // Of two that move one name, the second must find it gone, and whoever makes the target next must find
        // it taken. All take their claims in one order.
        let (mut claims, mut is_taken) = (Vec::new(), false);
        for name in BTreeSet::from([&from, &to]) {
            if !is_exclusive || *name != to {
                claims.push(self.reserve(name).await?.0);
                continue;
            }
            match self.claim(name).await {
                // A source that has gone is the better reason.
                Err(Errno::EEXIST) => is_taken = true,
                claim => claims.push(claim?),
            }
        }
        // Only what the view has is moved. From here on, a writer's `close` waits for the claim.
        self.catch_up_unless_told().await?;
        if is_dir {
            self.catch_up_everywhere().await?;
            self.check_dirs_below(&from).await?;
        } else {
            self.catch_up(&from, async {}).await?;
        }
        ensure(self.stat(&from).await?.ok_or(Errno::ENOENT)?.is_dir() == is_dir, Errno::ESTALE)?;
        ensure(!is_taken, Errno::EEXIST)?;
        // Either directory may have turned out to be gone.
        let (dir, ..) = ends(&self).await?;
        // The kernel has checked this too, but against what it found earlier.
        if let Some(old) = self.stat(&to).await? {
            ensure(!is_exclusive, Errno::EEXIST)?;
            ensure(old.is_dir() == is_dir, if is_dir { Errno::ENOTDIR } else { Errno::EISDIR })?;
        }
        self.preserve(&to).await?;
        ensure(!self.state.lock().closed, Errno::EIO)?;
        self.make_explicit(&mut self.state.lock(), &dir)?;
        let last = self.drain().await;
        self.admit(Intent::Change).await?;
        // Once begun it runs to its end, even if the caller gives up: the inodes must follow their files.
        let renaming = tokio::spawn(async move {
            let mut left_behind = self.state.lock().inodes.files_from(&from);
            let renamed = self.session.rename_each(&from, &to, |moved| {
                left_behind.remove(&moved.path);
                // An open file that someone else has replaced must not follow the replacement.
                let inodes = &mut self.state.lock().inodes;
                if let Some(ino) =
                    inodes.at(&moved.path).filter(|&ino| inodes.get(ino).is_ok_and(|it| !it.stat.is_dir()))
                {
                    inodes.observe(ino, &moved.path, Some(moved));
                }
            });
            let mut renamed = renamed.await;
            // A writer below who has waited for the claim looks there next.
            let left = if is_dir && renamed.is_ok() { self.announce_dir(&from).await } else { Ok(()) };
            renamed =
                futures::future::try_join_all(claims.into_iter().map(Claim::release)).await.and(renamed);
            {
                let (_alone, mut state) = (alone, self.state.lock());
                state.cache.moved(&from, &to);
                if is_dir || renamed.is_err() {
                    state.cache.clear(last);
                }
                if let Some(key) = renamed.map_err(errno)? {
                    // Someone else has just taken these away, so the rename has none of their writes.
                    for (path, ino) in left_behind {
                        state.inodes.observe(ino, &path, None);
                    }
                    state.inodes.rename(&from, &to, key);
                }
            }
            self.free_lost_names().await;
            let announced = if is_dir { self.announce_dir(&to).await } else { Ok(()) };
            let listed = futures::try_join!(self.announce_entry(&from), self.announce_entry(&to));
            listed.and(announced).and(left)
        });
        renaming.await.unwrap_or(Err(Errno::EIO))
    }

    /// A name that the inode still has.
    async fn name_of(&self, ino: u64) -> Result<Path> {
        let node = self.node_or_last(ino).await?;
        ensure(node.links > 0, Errno::ENOENT).map(|()| node.stat.path)
    }

    /// Copies the inode's own file, and never one that someone else has just put under its name.
    async fn copy(&self, ino: u64, to: &Path) -> Result<Option<OrderKey>> {
        loop {
            let from = self.name_of(ino).await?;
            let is_own = |source: &Stat| {
                let state = &mut *self.state.lock();
                if state.inodes.stat_at(&from) != Some(source) {
                    state.cache.doubt(&from);
                    state.inodes.observe(ino, &from, Some(source));
                }
                (state.inodes.at(&from) == Some(ino)).then_some(()).ok_or(Error::NotFound(from.clone()))
            };
            match self.session.link_checked(&from, to, is_own).await {
                Err(Error::NotFound(_)) => self.state.lock().cache.doubt(&from),
                copied => return copied.map_err(errno),
            }
        }
    }

    /// The new name shares the stored bytes.
    pub async fn link(self: Arc<Self>, ino: u64, parent: u64, name: &OsStr) -> Result<Node> {
        self.outwait_creators(parent, name).await?;
        let alone = self.paths.clone().write_owned().await;
        self.catch_up_inode(ino).await?;
        self.name_of(ino).await?;
        let to = self.vacancy(parent, name).await?;
        let claim = self.claim(&to).await?;
        ensure(!self.state.lock().closed, Errno::EIO)?;
        self.drain().await;
        self.admit(Intent::Change).await?;
        // As for a rename, and no write may come before the inode has both names.
        let linking = tokio::spawn(async move {
            let _alone = alone;
            let copied = self.copy(ino, &to).await;
            let released = claim.release().await.map_err(errno);
            self.state.lock().cache.doubt_name(&to);
            let key = copied?;
            released?;
            self.announce_entry(&to).await?;
            let stat = self.stat(&to).await?.ok_or(Errno::ENOENT)?;
            let inodes = &mut self.state.lock().inodes;
            if stat.last == key {
                inodes.add_twin(ino, stat.clone());
            } else {
                // Someone else has changed the new name already.
                inodes.detach(&to, |_| Link::Stale);
            }
            let (ino, inode) = inodes.remember(&stat);
            inode.kernel_size = stat.size;
            Ok(Node { stat, ..Node::of(ino, inode) })
        });
        linking.await.unwrap_or(Err(Errno::EIO))
    }
}
