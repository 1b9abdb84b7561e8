//! Making hard links.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::Errno;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use plait_client::{Claim, Error, Hold, Path, Stat};
use plait_model::OrderKey;

use crate::aliases;
use crate::errors::{Result, ensure, errno};
use crate::inodes::{Inode, Link};
use crate::volume::writes::Intent;
use crate::volume::{Node, Volume};

impl Volume {
    /// A name that the inode still has.
    async fn name_of(&self, ino: u64) -> Result<Path> {
        let node = self.node_or_last(ino).await?;
        aliases::refuse(&node.stat)?;
        // The kernel tries what has the path now. A file may be kept for a second try that an earlier call never made.
        let is_gone = self
            .state
            .lock()
            .inodes
            .get(ino)
            .map(|it| matches!(it.link, Link::Stale) && !it.open.is_used_by_a_program())?;
        ensure(!is_gone, Errno::ESTALE)?;
        ensure(node.links > 0, Errno::ENOENT).map(|()| node.stat.path)
    }

    /// Copies the inode's own file, and never one that someone else has just put under its name. Gives that name too.
    async fn copy(&self, ino: u64, to: &Path) -> Result<(Path, Option<OrderKey>)> {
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
            let session = self.session_for(self.has_unfinished(&from));
            match session.link_checked(&from, to, is_own).await {
                Err(Error::NotFound(_)) => self.state.lock().cache.doubt(&from),
                copied => return copied.map(|key| (from, key)).map_err(errno),
            }
        }
    }

    /// Claims a name of the inode, the free name `to` in `parent`, and the file's links.
    async fn claim_link(&self, ino: u64, parent: u64, to: &Path) -> Result<Vec<Claim>> {
        self.drop_claims_ahead(to);
        loop {
            let from = self.name_of(ino).await?;
            let names = [(from.clone(), Hold::Reserved), (to.clone(), Hold::Exclusive)];
            let claim = self.session.claim_without_look(&names).await.map_err(errno)?;
            names.iter().for_each(|(name, _)| self.state.lock().cache.doubt(name));
            let (occupant, source) =
                futures::try_join!(self.find_reserved(parent, to, &claim), self.node_or_last(ino))?;
            if source.links > 0 && source.stat.path == from {
                ensure(occupant.is_none(), Errno::EEXIST)?;
                let links = self.session.claim_links(&source.stat).await.map_err(errno)?;
                self.session.make_room_for_name(&source.stat, to).await.map_err(errno)?;
                return Ok([claim].into_iter().chain(links).collect());
            }
        }
    }

    /// The new name shares the stored bytes.
    pub async fn link(self: Arc<Self>, ino: u64, parent: u64, name: &OsStr) -> Result<Node> {
        self.follow_file(ino, Inode::is_astray).await?;
        let alone = self.pin_alone(&[(parent, name)], Some(ino)).await;
        self.name_of(ino).await?;
        let to = self.vacancy(parent, name).await?;
        let claims = self.claim_link(ino, parent, &to).await?;
        self.state.lock().writes.check_open()?;
        self.drain().await;
        self.admit(Intent::Change).await?;
        // As for a rename, and no write may come before the inode has both names.
        let linking = tokio::spawn(async move {
            let _alone = alone;
            let was_unfinished = self.state.lock().inodes.get(ino)?.open.is_unfinished;
            let copied = self.copy(ino, &to).await;
            self.state.lock().cache.doubt_name(&to);
            let (from, key) = match copied {
                Ok(copied) => copied,
                Err(errno) => {
                    return join_all(claims.into_iter().map(Claim::release)).map(|_| Err(errno)).await;
                }
            };
            // It now lists the new name, which a change in another mount must reach.
            self.state.lock().cache.doubt(&from);
            let releasing = try_join_all(claims.into_iter().map(Claim::release_acknowledged)).map_err(errno);
            let (.., stat) = futures::try_join!(
                releasing,
                self.announce_entry(&to),
                self.announce(&from),
                self.stat(&to)
            )?;
            let stat = stat.ok_or(Errno::ENOENT)?;
            let inodes = &mut self.state.lock().inodes;
            let branch = inodes.get(ino)?.stat.ties.branch;
            if stat.lineage.born == key && stat.ties.branch == branch {
                inodes.add_linked_name(ino, stat.clone());
                let inode = inodes.get(ino)?;
                inode.linked_at = key.map(|key| key.time);
                inode.writes.note_shared(inode.writes.written());
            } else {
                // Someone else has made the new name another file already.
                inodes.detach(&to, |_| Link::Stale);
            }
            if was_unfinished {
                self.tell_closed(inodes, [to]);
            }
            let (ino, inode) = inodes.remember(&stat);
            inode.open.kernel_size = stat.size;
            Ok(Node { stat, ..Node::of(ino, inode) })
        });
        linking.await.unwrap_or(Err(Errno::EIO))
    }
}
