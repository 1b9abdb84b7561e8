//! Reading and changing a file's size, mode and mtime.

use std::collections::{BTreeMap, BTreeSet};

use fuser::{AccessFlags, Errno, TimeOrNow};
use plait_client::{Kind, Stat};
use plait_model::{OrderKey, limits};

use super::writes::Intent;
use super::{Node, Volume};
use crate::backlog::Edit;
use crate::errors::{Result, ensure, errno};
use crate::inodes::ROOT;
use crate::predict::predict;
use crate::times;

#[derive(Default)]
pub struct Changes {
    pub size: Option<u64>,
    /// The size is set through an open file that writes at offsets.
    pub is_by_placer: bool,
    pub mode: Option<u16>,
    pub mtime: Option<TimeOrNow>,
    pub meta: BTreeMap<String, Option<String>>,
}

impl Changes {
    fn into_edits(self, stat: &Stat, now: i64) -> Vec<Edit> {
        let Self { size, is_by_placer, mode, mtime, meta } = self;
        let truncation =
            |size| if size == 0 && is_by_placer { Edit::StartOver } else { Edit::Truncate(size) };
        let mut edits = Vec::from_iter(size.map(truncation));
        let mtime = match mtime {
            Some(TimeOrNow::SpecificTime(time)) => Some(times::nanoseconds(time)),
            // An empty append takes the site's time, which is never before a cause, as this machine's may be.
            Some(TimeOrNow::Now) if stat.kind == Kind::File => {
                edits.extend(size.is_none().then_some(Edit::Append(Vec::new())));
                None
            }
            Some(TimeOrNow::Now) => Some(now),
            None => None,
        };
        let mode = mode.filter(|&mode| mode != stat.mode);
        if mode.is_some() || mtime.is_some() || !meta.is_empty() {
            edits.push(Edit::SetAttrs { mode, mtime, meta });
        }
        edits
    }
}

impl Volume {
    /// The kernel keeps no file's name, so the caller has this one open or found it in the same system call.
    pub async fn getattr(&self, ino: u64) -> Result<Node> {
        let _pin = self.pin(ino).await;
        // Until then a written file's mtime is not known.
        let written = self.state.lock().inodes.get(ino)?.writes.written();
        self.stamped(written).await;
        loop {
            let saved = self.writes.progress().acknowledged;
            let refusals = self.state.lock().writes.refusals();
            let node = self.node_or_last(ino).await?;
            // It counts the queued writes, and must not be shown if the site refuses one.
            let filled = self.state.lock().inodes.get(ino)?.writes.filled();
            self.acknowledged(filled).await;
            if filled <= saved || self.state.lock().writes.refusals() == refusals {
                return Ok(node);
            }
        }
    }

    /// Like [`Self::getattr`], for the kernel to keep.
    pub async fn attributes(&self, ino: u64) -> Result<Node> {
        let is_listed = self.state.lock().inodes.get(ino)?.dir.is_listed();
        let mut node = match self.getattr(ino).await {
            // libc's `opendir` ends with an `fstat`, which the kernel does not try again.
            Err(Errno::ESTALE) if is_listed && self.has_just_emptied(ino).await? => {
                Node { links: 0, ..Node::of(ino, self.state.lock().inodes.get(ino)?) }
            }
            found => found?,
        };
        self.state.lock().inodes.get(ino)?.open.kernel_size = node.stat.size;
        if node.stat.is_dir() && node.links > 0 {
            let _pin = self.pin(ino).await;
            self.catch_up_entries(&node.stat.path, async {}).await?;
            self.follow_entries(&mut node.stat).await?;
            // This gives its ctime.
            let time = node.stat.dated;
            node.stat.last = node.stat.last.map(|last| OrderKey { time: time.max(last.time), ..last });
        }
        Ok(node)
    }

    /// Gives a directory the time at which its entries last changed. That takes all shards, so no look-up asks for it.
    pub(super) async fn follow_entries(&self, dir: &mut Stat) -> Result<()> {
        let written = self.state.lock().cache.written_in(&dir.path);
        self.stamped(written).await;
        let now = self.now();
        if !self.state.lock().cache.knows_entry_time(&dir.path, now) {
            let asked = self.ask_after(0).await;
            for entries in self.session.latest().entry_times(vec![dir.path.clone()]).await.map_err(errno)? {
                self.state.lock().cache.learn_entry_time(dir, entries, asked);
            }
        }
        self.state.lock().cache.follow_entries(dir);
        Ok(())
    }

    pub async fn access(&self, ino: u64, access: AccessFlags) -> Result<()> {
        let stat = self.getattr(ino).await?.stat;
        ensure(
            !access.contains(AccessFlags::X_OK) || stat.is_dir() || stat.mode & 0o111 != 0,
            Errno::EACCES,
        )?;
        self.permit(&stat, access)
    }

    /// `by_path` is false if the caller came through an open file, which has shown its rights.
    pub async fn setattr(&self, ino: u64, changes: Changes, by_path: bool) -> Result<Node> {
        let _pin = self.pin(ino).await;
        if by_path && changes.size.is_some() {
            return self.truncate_by_path(ino, changes).await;
        }
        let node = self.node_to_change(ino).await?;
        let stat = self.change(&node, changes).await?;
        Ok(Node { stat, ..node })
    }

    /// Its caller has opened nothing and will close nothing, even if another program has the file open for writing.
    async fn truncate_by_path(&self, ino: u64, changes: Changes) -> Result<Node> {
        self.catch_up_names(ino).await?;
        let node = self.node(ino).await?;
        self.permit(&node.stat, AccessFlags::W_OK)?;
        let before = self.state.lock().inodes.get(ino)?.writes.written();
        let stat = self.change(&node, changes).await?;
        let written = self.state.lock().inodes.get(ino)?.writes.written();
        if written > before {
            let ((), announced) = futures::join!(self.acknowledged(written), self.announce_file(ino));
            self.state.lock().inodes.get(ino)?.writes.refused().map_or(announced, Err)?;
        }
        Ok(Node { stat, ..node })
    }

    /// A change to a file that another mount has replaced would be void. One that is open for writing has asked.
    pub(super) async fn node_to_change(&self, ino: u64) -> Result<Node> {
        if self.state.lock().inodes.get(ino)?.open.writers() == 0 {
            self.catch_up_names(ino).await?;
        }
        self.node(ino).await
    }

    /// Waits for the acknowledgement, unless the file is open for writing and its `close` will.
    pub(super) async fn change(&self, node: &Node, changes: Changes) -> Result<Stat> {
        ensure(changes.size.is_none_or(|size| size <= limits::FILE), Errno::EFBIG)?;
        let empties = changes.size == Some(0);
        self.admit_to(node.ino, |path| if empties { Intent::Discard(path) } else { Intent::Change }).await?;
        self.room().await;
        let (mut stat, mut outcomes, mut changed) = (node.stat.clone(), Vec::new(), BTreeSet::new());
        // The record at the path is the hidden file's.
        ensure(!stat.hides_file(), Errno::EPERM)?;
        if stat.is_dir() && (stat.last.is_none() || node.ino == ROOT) {
            self.follow_entries(&mut stat).await?;
        }
        let mut now = 0;
        if stat.kind != Kind::File && changes.mtime == Some(TimeOrNow::Now) {
            // It must come after those of the writes so far.
            let last = self.state.lock().writes.last();
            self.stamped(last).await;
            now = self.session.site_time().await.map_err(errno)? as i64;
        }
        for edit in changes.into_edits(&node.stat, now) {
            let state = &mut *self.state.lock();
            let next = predict(&stat.path, Some(stat.clone()), &edit).stat.ok_or(Errno::EIO)?;
            let inode = state.inodes.get(node.ino)?;
            inode.open.kernel_size = next.size;
            if node.ino == ROOT {
                inode.stat = next.clone();
            } else if !inode.is_named() {
                inode.edit_nameless(edit, self.files.scratch())?;
            } else if inode.open.writers() > 0 {
                self.queue_for(state, node.ino, edit)?;
            } else {
                let targets = inode.targets();
                self.make_explicit(state, &stat)?;
                for (path, born) in targets {
                    outcomes.push(self.commit(state, &path, born, edit.clone()));
                    changed.insert(path);
                }
                if matches!(edit, Edit::Truncate(1..)) {
                    state.inodes.get(node.ino)?.writes.note_filled(state.writes.last());
                }
            }
            stat = next;
        }
        futures::future::try_join_all(outcomes).await?;
        futures::future::try_join_all(changed.iter().map(|path| self.announce(path))).await?;
        Ok(stat)
    }
}
