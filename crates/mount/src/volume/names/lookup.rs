//! Looking up names.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{AccessFlags, Errno};
use futures::future::OptionFuture;
use plait_client::{Path, Stat};

use crate::caller::Creation;
use crate::errors::Result;
use crate::inodes::Inodes;
use crate::volume::{NAME, Node, Volume};

impl Volume {
    /// Also says whether it is a file at rest: not open, and with no write under way. `creates` guesses whether the
    /// caller will make the name if it is free.
    pub async fn lookup(
        self: &Arc<Self>,
        parent: u64,
        name: &OsStr,
        creates: impl FnOnce() -> Option<Creation>,
    ) -> Result<(Node, bool)> {
        let may_be_free =
            self.path_in(parent, name).is_some_and(|path| self.cached(&path).flatten().is_none());
        let creates = may_be_free.then(creates).flatten();
        let mut _pin = self.pin_name(parent, name).await;
        let (_, mut path) = self.child(parent, name, AccessFlags::X_OK).await?;
        // The site may yet refuse what is queued.
        let written = self.state.lock().cache.written(&path);
        self.acknowledged(written).await;
        let acknowledged = self.writes.progress().acknowledged;
        self.names.ahead.lock().remove(&path);
        let missing = if name.len() > NAME { Errno::ENAMETOOLONG } else { Errno::ENOENT };
        let look = || self.look(&path, |_, _| ());
        // The kernel answers many calls from this alone, by the kind, the mode or the size. So it always asks. A claim
        // shows that the name is free as surely as its voter group's word would, and saves the create that trip.
        let creates = creates.filter(|_| self.cached(&path).flatten().is_none());
        let is_settled = creates == Some(Creation::Exclusive) && {
            self.catch_up_above(&path).await?;
            futures::join!(self.claim_ahead(&path, Creation::Exclusive), look()).0
        };
        if creates == Some(Creation::Never) {
            self.catch_up_to_change(&path).await?;
            self.child(parent, name, AccessFlags::X_OK).await?;
        } else if !is_settled {
            let holds = creates == Some(Creation::Plain) && self.names.is_close_to_open();
            let holding = OptionFuture::from(holds.then(|| self.claim_ahead(&path, Creation::Plain)));
            self.catch_up_unless_leased(&path, futures::future::join(look(), holding)).await?;
            // That may have shown that the directory has gone.
            self.child(parent, name, AccessFlags::X_OK).await?;
        }
        let renamed = self.look(&path, |_, found| found.filter(|it| it.lineage.origin.is_some())).await?;
        let writer = renamed.and_then(|found| self.writer_of(&found));
        if self.join_known_linked_name(&path).await? || writer.is_some() {
            // It must cover the other names too.
            drop(_pin);
            if let Some(writer) = writer {
                self.find_writer(writer).await?;
            }
            _pin = self.pin_name(parent, name).await;
            path = self.child(parent, name, AccessFlags::X_OK).await?.1;
        }
        self.check_first_name(&path).await?;
        let node = self.node_at(&path).await?.ok_or(missing)?;
        self.names.ahead.lock().remove(&path);
        let state = &mut *self.state.lock();
        let inode = state.inodes.get(node.ino)?;
        inode.open.kernel_size = node.stat.size;
        inode.dir.note_found();
        let is_at_rest = inode.open.handles() == 0
            && node.links == 1
            && node.stat.ties.names().is_empty()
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
    pub(in crate::volume) async fn node_at(&self, path: &Path) -> Result<Option<Node>> {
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
}
