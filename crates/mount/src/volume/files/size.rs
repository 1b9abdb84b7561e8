//! Makes sure that the kernel has the size of an open file. `SEEK_END`, `sendfile` and mappings go by that.
//!
//! No answer [proves](crate::sizes) it. Storing the last byte does, but only raises the size, and would undo a mapping's
//! change of that byte. Otherwise the mount has the kernel ask for the size, and reads back what it has taken.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use futures::FutureExt;
use plait_client::Path;

use super::FileState;
use crate::errors::{Result, ensure};
use crate::inodes::{Link, Open};
use crate::sizes::Bounds;
use crate::volume::{OpenFile, State, Volume};

/// How long the mount first waits for the kernel's size. A call that changes that goes on to wait for the reads of
/// pages, so it may take a second one to report it. Each has twice the time.
const FIRST_PATIENCE: Duration = Duration::from_millis(10);
const TRIES: u32 = 8;

impl Volume {
    fn with_open<T>(&self, ino: u64, change: impl FnOnce(&mut Open) -> T) -> Result<T> {
        self.state.lock().inodes.get(ino).map(|inode| change(&mut inode.open))
    }

    /// The size to raise the kernel's to, if that may be below one that was found, and the file still is as long.
    fn lacking_size(&self, ino: u64, found: u64) -> Option<u64> {
        let inodes = &mut self.state.lock().inodes;
        let inode = inodes.get(ino).ok().filter(|it| !matches!(it.link, Link::Unlinked(_)))?;
        Some(found.min(inode.stat.size))
            .filter(|&it| inode.open.handles() > 0 && inode.open.sizes.now().least < it)
    }

    pub(super) fn may_be_too_long(&self, ino: u64) -> bool {
        let inodes = &mut self.state.lock().inodes;
        inodes
            .get(ino)
            .is_ok_and(|it| it.open.handles() > 0 && it.is_named() && it.stat.size < it.open.sizes.now().most)
            && self.root.get().is_some()
    }

    fn is_unproven(&self, ino: u64, size: u64) -> bool {
        self.lacking_size(ino, size).is_some() || self.may_be_too_long(ino)
    }

    /// Comes before an answer that shows a state of the file with this size.
    pub async fn tell_size(self: &Arc<Self>, ino: u64, size: u64) {
        if self.kernel.get().is_some() && self.is_unproven(ino, size) {
            self.start_proof(ino, size).await;
        }
    }

    /// It outlasts a caller that gives up.
    pub(super) fn start_proof(self: &Arc<Self>, ino: u64, size: u64) -> impl Future<Output = ()> + use<> {
        let volume = self.clone();
        let proving = async move {
            let file = Path::file(ino.to_string()).expect("a number is a name");
            let _turn = volume.files.proofs.take(&file).await;
            // Each way fails only for a file that the kernel cannot find, or that can no longer be read.
            _ = volume.store_last_byte(ino, size, Self::may_be_mapped).await;
            if volume.is_unproven(ino, size) {
                let asked = volume.have_size_asked(ino).await;
                _ = volume.with_open(ino, |open| open.due_size = None);
                if asked.is_err() && volume.lacking_size(ino, size).is_some() {
                    volume.write_back(ino).await;
                    _ = volume.store_last_byte(ino, size, |_, _, _| false).await;
                }
            }
        };
        tokio::spawn(proving).map(drop)
    }

    /// Whether a program may be changing the last byte of a file of this size through a mapping.
    fn may_be_mapped(&self, ino: u64, size: u64) -> bool {
        let State { inodes, files: FileState { pages }, .. } = &mut *self.state.lock();
        pages.get(&ino).is_some_and(|pages| pages.is_mappable)
            && inodes.get(ino).is_ok_and(|inode| inode.open.sizes.now().most >= size)
    }

    async fn store_last_byte(
        self: &Arc<Self>,
        ino: u64,
        size: u64,
        must_spare: fn(&Self, u64, u64) -> bool,
    ) -> Result<()> {
        let Some(size) = self.lacking_size(ino, size).filter(|&size| !must_spare(self, ino, size)) else {
            return Ok(());
        };
        let last = match self.with_pages(ino, |pages| pages.is_readable) {
            Some(true) => self.version_now(ino).await?.read(size - 1..size, None).await?,
            // It is dropped again before an `open` for reading returns.
            _ => Bytes::from_static(&[0]),
        };
        ensure(!last.is_empty(), Errno::ESTALE)?;
        self.drop_older().await;
        self.notify(move |volume, kernel| {
            let Ok(end) = volume.with_open(ino, |open| open.sizes.now().least) else { return };
            // The page with the old end has zeros after that, and the stored byte must not pass for a mapping's.
            let drop_tail = || kernel.inval_inode(INodeNo(ino), end.min(size - 1) as i64, 0);
            if drop_tail().is_err() || must_spare(volume, ino, size) {
                return;
            }
            _ = volume.with_open(ino, |open| (open.sizes.begin_proof(), open.sizes.tell(size)));
            if kernel.store(INodeNo(ino), size - 1, &last).and_then(|()| drop_tail()).is_ok() {
                _ = volume.with_open(ino, |open| {
                    open.sizes.end_proof(Bounds { least: size, ..open.sizes.now() });
                    open.kernel_size = open.kernel_size.max(size);
                });
            }
        })
        .await;
        Ok(())
    }

    async fn have_size_asked(self: &Arc<Self>, ino: u64) -> Result<()> {
        let root = self.root.get().ok_or(Errno::ENOENT)?;
        for tries in 0..TRIES {
            self.with_open(ino, |open| (open.due_size.take(), open.sizes.begin_proof()))?;
            let node = {
                let _pin = self.pin(ino).await;
                self.node_or_last(ino).await?
            };
            let (size, bounds) = (node.stat.size, self.with_open(ino, |open| open.sizes.now())?);
            if bounds == Bounds::exactly(size) {
                return Ok(());
            }
            ensure(node.links > 0, Errno::ESTALE)?;
            self.drop_older().await;
            if bounds.least < size {
                self.notify(move |_, kernel| _ = kernel.inval_inode(INodeNo(ino), bounds.least as i64, 0))
                    .await;
            }
            self.with_open(ino, |open| open.due_size = Some(size))?;
            let asking = root.refresh(&node.stat.path, ino);
            let Ok(taken) = tokio::time::timeout(FIRST_PATIENCE * (1 << tries), asking).await else {
                continue;
            };
            let taken = taken.ok_or(Errno::ESTALE)?.stx_size;
            let is_right = self.with_open(ino, |open| {
                open.sizes.end_proof(Bounds::exactly(taken));
                open.kernel_size = taken;
                (size..=size.max(open.sizes.most_written())).contains(&taken)
            });
            if is_right? {
                return Ok(());
            }
        }
        Err(Errno::EAGAIN)
    }
}

impl OpenFile {
    /// Comes before the answer to its `open`.
    pub async fn tell_end(&self) {
        if !self.truncates {
            self.volume.tell_size(self.ino, u64::MAX).await;
        }
    }
}
