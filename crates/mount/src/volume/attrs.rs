//! Reading and changing a file's size, mode and mtime.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fuser::{AccessFlags, Errno, TimeOrNow};
use plait_client::{Hold, Kind, Stat};
use plait_model::byte_mask::ByteMask;
use plait_model::{OrderKey, limits};

use super::names::{ChangeClaim, Pin};
use super::writes::Intent;
use super::{Node, OpenFile, Volume};
use crate::backlog::Edit;
use crate::errors::{Result, ensure, errno};
use crate::inodes::ROOT;
use crate::predict::predict;
use crate::times;

#[derive(Default)]
pub struct Changes {
    pub size: Option<u64>,
    /// The file is lengthened to this, unless it is longer where the change takes effect.
    pub least_size: Option<u64>,
    /// It comes through an open file, and like a write is waited for only by `fsync` and `close`.
    pub is_write: bool,
    /// The size is set through an open file that writes at offsets, and was opened after so many takeovers.
    pub takeovers: Option<u64>,
    pub mode: Option<u16>,
    pub mtime: Option<TimeOrNow>,
    pub meta: BTreeMap<String, Option<String>>,
}

impl Changes {
    fn into_edits(self, stat: &Stat, now: i64) -> Vec<Edit> {
        let Self { size, least_size, mode, mtime, meta, .. } = self;
        let mut edits = Vec::from_iter(size.map(Edit::Truncate));
        // A write of the last byte, in which that byte does not count.
        let lengthening = |size| Edit::Patch(size - 1, vec![0], ByteMask::new([], Vec::new()).into());
        edits.extend(least_size.map(lengthening));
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
    /// The caller has the file open, has found it in the same system call, or by a name that the kernel has kept.
    pub async fn getattr(&self, ino: u64) -> Result<Node> {
        self.following(ino, || self.saved_node(ino)).await
    }

    async fn saved_node(&self, ino: u64) -> Result<Node> {
        let _pin = self.pin(ino).await;
        self.catch_up_if_kept(ino).await?;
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
        let mut node = self.getattr(ino).await?;
        self.state.lock().inodes.get(ino)?.open.kernel_size = node.stat.size;
        node.links = self.count_links(&node).await?;
        if node.stat.is_dir() && node.links > 0 {
            let _pin = self.pin(ino).await;
            self.catch_up_entries(&node.stat.path, self.learn_entry_times(std::slice::from_ref(&node.stat)))
                .await?;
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
        self.prefetch.note_time_asked();
        self.learn_entry_times(std::slice::from_ref(dir)).await?;
        self.state.lock().cache.follow_entries(dir);
        Ok(())
    }

    pub(super) async fn learn_entry_times(&self, dirs: &[Stat]) -> Result<()> {
        let now = self.now();
        let dirs: Vec<_> =
            dirs.iter().filter(|it| !self.state.lock().cache.knows_entry_time(&it.path, now)).collect();
        if !dirs.is_empty() {
            let (asked, paths) = (self.ask_after(0).await, dirs.iter().map(|it| it.path.clone()).collect());
            let times = self.session.latest().entry_times(paths).await.map_err(errno)?;
            for (dir, entries) in dirs.into_iter().zip(times) {
                self.state.lock().cache.learn_entry_time(dir, entries, asked);
            }
        }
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

    pub async fn setattr(self: &Arc<Self>, ino: u64, changes: Changes) -> Result<Node> {
        let (_pin, claim, node) =
            self.prepare_change(ino, (!changes.is_write).then_some(Hold::Shared)).await?;
        if changes.size.is_some() && !changes.is_write {
            // An open file has shown its rights.
            self.permit(&node.stat, AccessFlags::W_OK)?;
        }
        let stat = self.change(&node, changes, claim).await?;
        Ok(Node { stat, ..node })
    }

    /// Pins the inode and looks at it. A change by path needs a `hold` on its name.
    pub(super) async fn prepare_change(
        self: &Arc<Self>,
        ino: u64,
        hold: Option<Hold>,
    ) -> Result<(Pin, ChangeClaim, Node)> {
        let prepare = || async {
            let pin = self.pin(ino).await;
            let claim = match hold {
                Some(hold) => self.claim_to_change(ino, hold, false).await?,
                None => ChangeClaim::default(),
            };
            Ok((pin, claim, self.node(ino).await?))
        };
        self.following(ino, prepare).await
    }

    /// The inode with all that other mounts have closed.
    pub(super) async fn current_node(&self, ino: u64) -> Result<Node> {
        if !self.is_unsaved(ino) {
            self.catch_up_names(ino).await?;
        }
        self.node(ino).await
    }

    /// Waits for the acknowledgement, unless it [is a write](Changes::is_write).
    pub(in crate::volume) async fn change(
        &self,
        node: &Node,
        changes: Changes,
        claim: ChangeClaim,
    ) -> Result<Stat> {
        let (is_write, mut is_queued) = (changes.is_write, false);
        ensure(changes.size.is_none_or(|size| size <= limits::FILE), Errno::EFBIG)?;
        let empties = changes.size == Some(0);
        self.admit_to(node.ino, |path| if empties { Intent::Discard(path) } else { Intent::Change }).await?;
        self.room().await;
        let (mut stat, mut outcomes, mut changed) = (node.stat.clone(), Vec::new(), BTreeSet::new());
        // The record at a directory's path may be a hidden file's, and that file's alias has none.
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
        // A truncation beats the rewrites that the mount has not seen, so no answer from before it may bring one afterwards.
        let turn = if changes.size.is_some() { Some(self.turns.take(&node.stat.path).await) } else { None };
        if let Some(takeovers) = changes.takeovers {
            self.state.lock().check_not_taken(node.ino, takeovers)?;
        }
        for edit in changes.into_edits(&node.stat, now) {
            let state = &mut *self.state.lock();
            let next = predict(&stat.path, Some(stat.clone()), &edit).stat.ok_or(Errno::EIO)?;
            let inode = state.inodes.get(node.ino)?;
            inode.open.kernel_size = next.size;
            if node.ino == ROOT {
                inode.stat = next.clone();
            } else if !inode.takes_writes() {
                inode.edit_nameless(edit, self.files.scratch())?;
            } else if inode.open.writers() > 0 {
                self.queue_for(state, node.ino, edit)?;
                is_queued = true;
            } else {
                let target = inode.target();
                self.make_explicit(state, &stat)?;
                outcomes.push(self.commit_at(state, &target, edit.clone()));
                changed.extend(target.names().map(|(path, _)| path.clone()));
                if matches!(edit, Edit::Truncate(1..)) {
                    state.inodes.get(node.ino)?.writes.note_filled(state.writes.last());
                }
            }
            stat = next;
        }
        drop(turn);
        futures::future::try_join_all(outcomes).await?;
        let announcing = futures::future::try_join_all(changed.iter().map(|path| self.announce(path)));
        futures::try_join!(self.release_changed(node.ino, claim), announcing)?;
        if is_queued && !is_write {
            let written = self.state.lock().inodes.get(node.ino)?.writes.written();
            // In the same round trip, this leaves nothing to do for a `close` that follows.
            let announced = self.meet_renames(node.ino, written, self.node_or_last(node.ino)).await.map(drop);
            self.state.lock().inodes.get(node.ino)?.writes.refused().map_or(announced, Err)?;
        }
        Ok(stat)
    }
}

impl OpenFile {
    /// Makes the file at least `end` long, unless it `keeps_size`. No room is set aside, but there must be enough now.
    pub async fn allocate(self: &Arc<Self>, end: u64, keeps_size: bool) -> Result<()> {
        /// Less is not worth asking the site about.
        const SIZABLE: u64 = 1 << 20;
        let (volume, ino) = (&self.volume, self.ino);
        ensure(end <= limits::FILE, Errno::EFBIG)?;
        let size = {
            let _pin = volume.pin(ino).await;
            volume.current_node(ino).await?.stat.size
        };
        let more = end.saturating_sub(size);
        ensure(more < SIZABLE || more <= volume.space().await?.available, Errno::ENOSPC)?;
        if keeps_size {
            return Ok(());
        }
        if more > 0 {
            let takeovers = self.check_truncation().await?;
            volume
                .setattr(
                    ino,
                    Changes { least_size: Some(end), is_write: true, takeovers, ..Changes::default() },
                )
                .await?;
        }
        let state = &mut *volume.state.lock();
        let open = &mut state.inodes.get(ino)?.open;
        open.kernel_size = open.kernel_size.max(end);
        open.sizes.tell(end);
        Ok(())
    }
}
