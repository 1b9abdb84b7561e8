//! Writes that may have `RWF_APPEND`, which FUSE sends as a plain write at the size that the kernel last heard of.
//!
//! If others have written there since, no outcome suits both an appender and a program that chose the offset. So the
//! kernel is told the size and the write is turned back. Made again, it goes where its caller means.

use std::ops::Range;

use fuser::Errno;
use plait_client::Path;

use super::OpenFile;
use crate::errors::{Result, ensure, errno};

impl OpenFile {
    /// Fails with `EINTR`, once, if `range` starts at the kernel's end of the file and has another writer's bytes.
    pub async fn check_end(&self, range: Range<u64>) -> Result<()> {
        let (volume, ino) = (&self.volume, self.ino);
        let is_at_end = volume.state.lock().inodes.get(ino)?.open.kernel_size == range.start;
        let Some(path) = volume.path_of(ino)?.filter(|_| is_at_end) else { return Ok(()) };
        if !self.may_go_beyond(&path, range.start).await? {
            return Ok(());
        }
        let (size, is_taken) = {
            let _pin = volume.pin(self.ino).await;
            let node = volume.node_or_last(ino).await?;
            if node.links == 0 || node.stat.size <= range.start {
                return Ok(());
            }
            let is_taken = volume.session.latest().has_data(&node.stat.path, range).await;
            (node.stat.size, is_taken.map_err(errno)?)
        };
        volume.state.lock().files.pages.entry(ino).or_default();
        volume.showing(async {}).await;
        volume.tell_size(ino, size).await;
        ensure(!is_taken, Errno::EINTR)
    }

    /// Unlike a `stat`, this does not wait for the mount's own writes.
    async fn may_go_beyond(&self, path: &Path, end: u64) -> Result<bool> {
        let volume = &self.volume;
        if let Some(stat) = volume.cached(path) {
            return Ok(stat.is_some_and(|stat| stat.size > end));
        }
        let (then, now) = (*self.end_asked.lock(), volume.now());
        if volume.state.lock().cache.trust.allows(then, now) {
            return Ok(false);
        }
        let asked = volume.ask_after(0).await;
        let stat = volume.session.latest().stat_many([path]).await.map_err(errno)?.pop().flatten();
        let goes_beyond = stat.is_some_and(|stat| stat.size > end);
        *self.end_asked.lock() = (!goes_beyond).then_some(asked);
        Ok(goes_beyond)
    }
}
