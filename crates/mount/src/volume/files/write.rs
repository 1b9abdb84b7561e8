//! Writing through open files. A write returns once it is queued; `close` and `fsync` wait for the acknowledgement.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use fuser::Errno;
use futures::future::join_all;
use plait_model::limits;

use crate::backlog::Edit;
use crate::errors::{Result, ensure, errno};
use crate::inodes::Inode;
use crate::volume::{OpenFile, State, Volume};

impl Volume {
    /// Comes before an unlock, since a lock may guard any file. A file keeps its error for its next `fsync` or `close`.
    pub(in crate::volume) async fn sync_written_files(&self) {
        let mut files: Vec<_> = self.files.writers.lock().values().filter_map(Weak::upgrade).collect();
        let has_writes = |inode: &mut Inode| inode.writes.written() > inode.writes.handed_over();
        files.retain(|file| self.state.lock().inodes.get(file.ino).is_ok_and(has_writes));
        join_all(files.iter().map(|file| file.sync())).await;
    }
}

impl OpenFile {
    /// Comes before each change through it.
    fn note_writer(self: &Arc<Self>) {
        self.volume.files.writers.lock().entry(self.address()).or_insert_with(|| Arc::downgrade(self));
    }

    /// The edits for one write at `offset`, or at the end. An append stays whole.
    pub fn edits(offset: Option<u64>, data: &[u8]) -> Result<Vec<Edit>> {
        let Some(offset) = offset else { return Ok(vec![Edit::Append(data.to_vec())]) };
        ensure(offset.saturating_add(data.len() as u64) <= limits::FILE, Errno::EFBIG)?;
        let blocks = data.chunks(limits::BLOCK).zip((offset..).step_by(limits::BLOCK));
        Ok(blocks.map(|(block, offset)| Edit::WriteAt(offset, block.to_vec())).collect())
    }

    pub async fn write(self: &Arc<Self>, edits: Vec<Edit>) -> Result<()> {
        self.note_writer();
        let volume = &self.volume;
        volume.room().await;
        let shares = self.shares();
        if shares {
            self.meet_rewrites().await?;
            volume.confirm(self.ino).await?;
        }
        let pause = volume.state.lock().inodes.get(self.ino)?.pause.upgrade();
        if let Some(pause) = pause {
            drop(pause.read().await);
        }
        volume.follow_file(self.ino, Inode::is_astray).await?;
        let _pin = volume.pin(self.ino).await;
        self.save_if_replaced(&edits).await?;
        let state = &mut *volume.state.lock();
        for edit in edits {
            let places = matches!(edit, Edit::WriteAt(..) | Edit::Patch(..));
            if places {
                self.note_placing(state, shares)?;
            }
            if places && !shares {
                self.check_not_taken(state).inspect_err(|_| self.placed.store(u64::MAX, Relaxed))?;
            }
            let inode = state.inodes.get(self.ino)?;
            let end = match &edit {
                Edit::WriteAt(offset, data) | Edit::Patch(offset, data, _) => {
                    inode.open.kernel_size.max(offset + data.len() as u64)
                }
                edit => inode.open.kernel_size + edit.len() as u64,
            };
            if inode.takes_writes() {
                volume.queue_for(state, self.ino, edit)?;
            } else {
                inode.edit_nameless(edit, volume.files.scratch())?;
            }
            let inode = state.inodes.get(self.ino)?;
            inode.open.kernel_size = end;
            if places && !shares {
                self.placed.fetch_max(inode.writes.written(), Relaxed);
            }
        }
        let inode = state.inodes.get(self.ino)?;
        if inode.writes.begin_check() {
            tokio::spawn(volume.clone().check(self.ino));
        }
        Ok(())
    }

    /// Appends to a [replaced](Inode::replaced) file go to the site too, where they are void or end in a late file.
    async fn save_if_replaced(&self, edits: &[Edit]) -> Result<()> {
        let volume = &self.volume;
        let Some(target) = volume.state.lock().inodes.get(self.ino)?.replaced.clone() else { return Ok(()) };
        for edit in edits.iter().filter(|edit| matches!(edit, Edit::Append(_))) {
            let saved = volume.commit_at(&mut volume.state.lock(), &target, edit.clone());
            saved.await?;
        }
        Ok(())
    }

    /// Programs that wait for a lock file open it with `O_TRUNC`, and that must not fail the one that has it.
    fn shares(&self) -> bool {
        self.truncates && self.volume.locks.has_any(self.ino)
    }

    fn note_placing(&self, state: &mut State, shares: bool) -> Result<()> {
        self.has_placed.store(true, Relaxed);
        state.inodes.get(self.ino).map(|inode| inode.writes.file.note_placing(shares))
    }

    /// A writer whose next write would be refused must not cut the contents that took the place of its own.
    /// Gives the [`Changes::takeovers`](crate::volume::Changes::takeovers) of its truncation.
    pub async fn check_truncation(self: &Arc<Self>) -> Result<Option<u64>> {
        self.note_writer();
        let shares = self.shares();
        self.note_placing(&mut self.volume.state.lock(), shares)?;
        self.meet_rewrites().await?;
        Ok((!self.appends && !shares).then_some(self.takeovers))
    }

    /// Makes its next change name the last rewrite that another mount has closed, so that it counts as following that.
    async fn meet_rewrites(&self) -> Result<()> {
        let (volume, ino) = (&self.volume, self.ino);
        let look = || async {
            let _pin = volume.pin(ino).await;
            volume.catch_up_names(ino).await?;
            volume.node_or_last(ino).await.map(drop)
        };
        volume.following(ino, look).await
    }

    /// Fails if someone else has started the file over, before its writes at an offset were made or handed over.
    async fn check_takeovers(&self) -> Result<()> {
        let volume = &self.volume;
        let (takeovers, handed_over) = volume
            .state
            .lock()
            .inodes
            .get(self.ino)
            .map(|it| (it.open.takeovers(), it.writes.handed_over()))?;
        let has_lost = takeovers != self.takeovers
            && self.has_placed.load(Relaxed)
            && (self.placed.load(Relaxed) > handed_over || self.has_void_fill().await?);
        if has_lost { self.check_not_taken(&mut volume.state.lock()) } else { Ok(()) }
    }

    async fn has_void_fill(&self) -> Result<bool> {
        let file = self.volume.acknowledged_writes(self.ino).await?;
        file.has_void_fill(&self.volume.session, self.since).await.map_err(errno)
    }

    fn check_not_taken(&self, state: &mut State) -> Result<()> {
        state.check_not_taken(self.ino, self.takeovers)
    }

    /// Saves the writes so far, and announces them, so that no rename in another mount leaves them behind.
    pub async fn sync(&self) -> Result<()> {
        let written = self.written()?;
        let (volume, ino) = (&self.volume, self.ino);
        volume
            .hand_over(ino, written, async {
                self.check_takeovers().await?;
                if self.writes { volume.confirm_saved(ino, self.written()?).await } else { Ok(()) }
            })
            .await
    }

    pub(in crate::volume) fn written(&self) -> Result<u64> {
        Ok(self.volume.state.lock().inodes.get(self.ino)?.writes.written())
    }
}
