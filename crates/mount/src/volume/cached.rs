//! Answers about paths and inodes: from the cache where that may be trusted, and otherwise from the site.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::Instant;

use fuser::{AccessFlags, Errno};
use plait_client::{Path, Stat};

use super::{Node, Volume};
use crate::aliases;
use crate::cache::{Asked, parent_of};
use crate::errors::{Result, ensure, errno};
use crate::inodes::{Inodes, ROOT};

/// A directory up to about this long is listed when several of its names are asked for.
const INSTEAD_OF_STATS: usize = 2000;

impl Volume {
    pub(super) fn now(&self) -> Asked {
        let acknowledged = self.writes.progress().acknowledged;
        Asked { at: Instant::now(), horizon: self.session.horizon(), acknowledged }
    }

    /// Prepares to ask the site about something that the operations up to `written` changed.
    pub(super) async fn ask_after(&self, written: u64) -> Asked {
        self.used.notify_one();
        self.acknowledged(written).await;
        self.now()
    }

    pub(super) fn cached(&self, path: &Path) -> Option<Option<Stat>> {
        let now = self.now();
        let mut state = self.state.lock();
        state.last_used = now.at;
        if path.is_root() {
            return Some(state.inodes.get(ROOT).ok().map(|root| root.stat.clone()));
        }
        state.cache.stat(path, now)
    }

    pub(super) async fn stat(&self, path: &Path) -> Result<Option<Stat>> {
        if let Some(stat) = self.cached(path) {
            return Ok(stat);
        }
        self.watch_name(path);
        let (dir, now) = (parent_of(path), self.now());
        // Each `close` asks about its own file, which is no sign of a walk through the directory.
        let is_own = self.state.lock().cache.written(path) > 0;
        if !is_own && self.state.lock().cache.is_worth_listing(&dir, now) {
            self.list_up_to(&dir, INSTEAD_OF_STATS).await?;
            if let Some(stat) = self.cached(path) {
                return Ok(stat);
            }
        }
        let written = self.state.lock().cache.written(path);
        let asked = self.ask_after(written).await;
        let stat = match self.session.latest().stat_many([path]).await.map_err(errno)?.pop().flatten() {
            None => aliases::find(&self.session.latest(), path).await.map_err(errno)?,
            found => found,
        };
        self.state.lock().cache.learn(path, stat.clone(), asked);
        Ok(stat)
    }

    pub(super) fn path_of(&self, ino: u64) -> Result<Option<Path>> {
        let mut state = self.state.lock();
        let inode = state.inodes.get(ino)?;
        Ok(inode.is_named().then(|| inode.stat.path.clone()))
    }

    /// The path of `name` by what is known of `parent`.
    pub(super) fn path_in(&self, parent: u64, name: &OsStr) -> Option<Path> {
        self.path_of(parent).ok()??.join(name.as_bytes()).ok()
    }

    /// Brings the inode at `path` up to date, and in the same step gives `then` what is there.
    pub(super) async fn look<T>(
        &self,
        path: &Path,
        then: impl FnOnce(&mut Inodes, Option<Stat>) -> T,
    ) -> Result<T> {
        if let Some(found) = self.cached(path) {
            let state = &mut *self.state.lock();
            let inode = state.inodes.at(path).and_then(|ino| state.inodes.get(ino).ok());
            let found = found.or_else(|| inode.filter(|it| it.dir.is_emptied).map(|it| it.stat.clone()));
            if state.inodes.stat_at(path) == found.as_ref() && !self.may_have_double(state, path) {
                return Ok(then(&mut state.inodes, found));
            }
        }
        let mut turn = self.turns.take(path).await;
        if let Some(found) = turn.shared() {
            return Ok(then(&mut self.state.lock().inodes, found));
        }
        let (asked, known) = (Instant::now(), self.state.lock().inodes.at(path));
        let mut found = self.stat(path).await?;
        if let Some((ino, now)) = known.zip(found.as_ref()) {
            self.yield_to_successor(ino, now).await?;
            if self.state.lock().inodes.get(ino).is_ok_and(|inode| inode.needs_all_names(now)) {
                let mut names = self.look_at_all_names(ino).await?.into_iter();
                found = names.find(|(name, _)| name == path).map_or(found, |(_, newer)| newer);
            }
        } else if let Some(ino) = known {
            found = self.emptied_dir(ino, path).await?;
        }
        turn.share(asked, found.clone());
        let inodes = &mut self.state.lock().inodes;
        if let Some(ino) = known {
            inodes.observe(ino, path, found.as_ref());
        }
        Ok(then(inodes, found))
    }

    /// The inode's present state, or its last one if it is a file that has lost its name.
    pub(super) async fn node_or_last(&self, ino: u64) -> Result<Node> {
        let describe = |inodes: &mut Inodes, path: Option<&Path>, is_found: bool| {
            let inode = inodes.get(ino)?;
            if inode.is_named() && path != Some(&inode.stat.path) {
                // That name has gone, and it has another.
                return Ok(None);
            }
            let is_missing =
                if inode.is_named() { !is_found } else { inode.is_gone() && inode.stat.is_dir() };
            ensure(!is_missing, Errno::ESTALE)?;
            Ok(Some(Node::of(ino, inode)))
        };
        loop {
            let node: Result<_> = match self.path_of(ino)? {
                Some(path) => {
                    self.look(&path, |inodes, found| describe(inodes, Some(&path), found.is_some())).await?
                }
                None => describe(&mut self.state.lock().inodes, None, false),
            };
            if let Some(node) = node? {
                return Ok(node);
            }
        }
    }

    /// The state of an inode that is to be used. `ESTALE` makes the kernel resolve the caller's path afresh.
    pub(super) async fn node(&self, ino: u64) -> Result<Node> {
        let node = self.node_or_last(ino).await?;
        ensure(node.links > 0 || !self.state.lock().inodes.get(ino)?.is_gone(), Errno::ESTALE).map(|()| node)
    }

    /// The directory `parent`, if the caller may use it so, and the path of `name` in it.
    pub(super) async fn child(&self, parent: u64, name: &OsStr, access: AccessFlags) -> Result<(Stat, Path)> {
        let Node { stat: dir, links, .. } = match self.node(parent).await {
            Err(Errno::ESTALE) => return Err(self.missing_from(parent).await),
            found => found?,
        };
        ensure(links > 0, Errno::ENOENT)?;
        self.permit(&dir, access | AccessFlags::X_OK)?;
        let path = dir.path.join(name.as_bytes()).map_err(|_| Errno::ENAMETOOLONG)?;
        Ok((dir, path))
    }
}
