//! The kernel's pages of open files. `mmap` and `sendfile` use them, and so does `read` in a snapshot.
//!
//! Pages that are out of date are dropped before the mount gives an answer that shows something newer.
//! Dropping waits for the file's reads of pages, write-backs and truncations, so the last two never wait for their own
//! file's, and [reads](super::page_reads) take care.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{AccessFlags, Errno, INodeNo, Notifier, RequestId};
use futures::future::join_all;
use plait_client::Stat;
use plait_model::limits;
use plait_model::query::Lineage;

use super::FileState;
use crate::backlog::Edit;
use crate::errors::{Result, errno};
use crate::originals::Originals;
use crate::sizes::Bounds;
use crate::volume::writes::WriteBack;
use crate::volume::{OpenFile, State, Volume};

/// The kernel must give up a file's pages when their originals take this much memory.
const ORIGINALS: usize = 512 << 20;
/// More changes than this in a block's worth of pages go as one patch.
const CHANGES: usize = 64;

/// One state of a file's bytes: its lineage and its size.
pub type FileVersion = (Lineage, u64);

/// What the kernel has of one file.
#[derive(Default)]
pub struct Pages {
    /// A writer has closed a descriptor.
    may_outlast_close: bool,
    /// A write-back that is yet to begin its sync.
    gathering: Option<RequestId>,
    /// The states of the file that it has read pages from.
    from: Vec<FileVersion>,
    reading: u32,
    /// While they are being dropped, it may still have pages from states that are no longer listed.
    dropping: u32,
    /// It has read some since the last write was answered.
    are_new: bool,
    originals: Originals,
    is_shrinking: bool,
    /// It has been opened for reading.
    pub(super) is_readable: bool,
    /// It has been opened for both reading and writing, as it must be for a mapping that can change it.
    pub(super) is_mappable: bool,
}

impl Pages {
    pub(super) fn note_open(&mut self, access: AccessFlags) {
        self.is_readable = true;
        self.is_mappable |= access.contains(AccessFlags::R_OK | AccessFlags::W_OK);
    }

    /// Whether the kernel may have pages that a mapping has changed.
    pub(super) fn may_be_changed(&self) -> bool {
        self.is_mappable && self.originals.bytes() > 0
    }

    fn are_of(&self, file: Option<FileVersion>) -> bool {
        self.reading == 0 && self.are_from(file)
    }

    /// Like [`Self::are_of`], without the reads that have no version yet.
    pub(super) fn are_from(&self, file: Option<FileVersion>) -> bool {
        self.dropping == 0 && self.from.iter().all(|from| Some(*from) == file)
    }

    pub(super) fn has_only(&self, state: FileVersion) -> bool {
        self.dropping == 0 && self.from == [state]
    }

    /// True if they have just become mixed.
    pub(super) fn add_state(&mut self, state: FileVersion) -> bool {
        let is_new = self.from.len() < 2 && !self.from.contains(&state);
        self.from.extend(is_new.then_some(state));
        is_new && self.from.len() > 1
    }

    /// Gives how many originals have been noted.
    pub(super) fn begin_dropping(&mut self) -> u64 {
        self.dropping += 1;
        self.originals.noted
    }

    /// All are gone that it had when so many originals were `noted`, and it has got none since.
    pub(super) fn note_dropped(&mut self, noted: u64) {
        self.from.clear();
        self.originals.forget_up_to(noted);
    }

    pub(super) fn end_dropping(&mut self) {
        // The file may have been closed and opened again meanwhile.
        self.dropping = self.dropping.saturating_sub(1);
    }
}

/// Counts a read of pages that is under way.
pub(super) struct Reading<'a>(&'a OpenFile);

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        self.0.volume.with_pages(self.0.ino, |pages| pages.reading -= 1);
    }
}

/// A write-back that will sync the later ones too. Whoever waits for those waits for all pages that the kernel had sent before.
struct Gathering<'a>(&'a OpenFile, RequestId);

impl Drop for Gathering<'_> {
    fn drop(&mut self) {
        self.0.volume.with_pages(self.0.ino, |pages| pages.gathering.take_if(|it| *it == self.1));
    }
}

impl Volume {
    pub(super) fn with_pages<T>(&self, ino: u64, change: impl FnOnce(&mut Pages) -> T) -> Option<T> {
        self.state.lock().files.pages.get_mut(&ino).map(change)
    }

    /// Rises whenever the session sees something that an earlier check of the pages may have missed. With leases, a check
    /// goes by the watch, which can be behind the session's cut.
    pub(super) fn news(&self) -> u64 {
        let horizon = self.session.horizon();
        if self.leases.is_some() { horizon.sightings } else { horizon.news }
    }

    /// Does `work`, whose result a program will be shown, and then drops the pages that are older.
    pub async fn showing<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let result = work.await;
        let news = self.news();
        if !self.state.lock().files.pages.is_empty() {
            let mut checked = self.files.pages_checked.lock().await;
            if *checked < news {
                let news = self.news();
                join_all(self.maybe_behind().await.into_iter().map(|ino| self.check_pages(ino))).await;
                *checked = news;
            }
        }
        result
    }

    /// Like [`Self::showing`], for the taker of a lock. An appender's position comes from the kernel's size too.
    pub async fn show_end(self: &Arc<Self>, ino: u64) {
        let is_new = {
            let State { inodes, files: FileState { pages }, .. } = &mut *self.state.lock();
            let is_open = inodes.get(ino).is_ok_and(|inode| inode.open.writers() > 0);
            is_open && !pages.contains_key(&ino) && pages.insert(ino, Pages::default()).is_none()
        };
        if is_new {
            self.check_pages(ino).await;
        }
        self.showing(async {}).await;
        self.tell_size(ino, u64::MAX).await;
    }

    /// The open files that may have changed, found with one question for all.
    pub(super) async fn maybe_behind(&self) -> Vec<u64> {
        let open: Vec<_> = self.state.lock().files.pages.keys().copied().collect();
        let (mut found, mut unknown) = (Vec::new(), Vec::new());
        for (ino, path) in open.into_iter().filter_map(|ino| Some((ino, self.path_of(ino).ok()??))) {
            match self.cached(&path) {
                Some(stat) => found.push((ino, stat)),
                None => unknown.push((ino, path)),
            }
        }
        if !unknown.is_empty() {
            let stats = self.session.latest().stat_many(unknown.iter().map(|(_, path)| path)).await;
            let mut stats = stats.unwrap_or_default().into_iter();
            found.extend(unknown.into_iter().map(|(ino, _)| (ino, stats.next().flatten())));
        }
        let State { inodes, files: FileState { pages }, .. } = &mut *self.state.lock();
        let mut is_current = |ino, stat: Option<Stat>| {
            let Stat { lineage, size, .. } = stat?;
            Some(
                inodes.get(ino).ok()?.open.sizes.now() == Bounds::exactly(size)
                    && pages.get(&ino)?.are_of(Some((lineage, size))),
            )
        };
        found
            .into_iter()
            .filter_map(|(ino, stat)| (is_current(ino, stat) != Some(true)).then_some(ino))
            .collect()
    }

    /// The state that the file's pages should be from, if the site gives one. `None` if nobody else can change it any more.
    pub(super) async fn pages_due(&self, ino: u64) -> Option<Option<FileVersion>> {
        let _pin = self.pin(ino).await;
        match self.node_or_last(ino).await {
            Ok(node) if node.links == 0 && self.with_pages(ino, |pages| pages.from.len()) < Some(2) => None,
            found => Some(found.ok().map(|node| (node.stat.lineage, node.stat.size))),
        }
    }

    pub(super) async fn check_pages(self: &Arc<Self>, ino: u64) {
        let Some(now) = self.pages_due(ino).await else { return };
        if self.with_pages(ino, |pages| pages.are_of(now)) == Some(false) {
            self.drop_pages(ino).await;
        }
        if let Some((_, size)) = now {
            self.tell_size(ino, size).await;
        }
    }

    /// Has the kernel send what mappings have changed.
    pub(in crate::volume) async fn write_back(self: &Arc<Self>, ino: u64) {
        if self.with_pages(ino, |pages| pages.may_be_changed()) == Some(true) {
            self.drop_pages(ino).await;
        }
    }

    /// Likewise for every file, since a lock may guard any.
    pub(in crate::volume) async fn write_back_all(self: &Arc<Self>) {
        let open: Vec<_> = self.state.lock().files.pages.keys().copied().collect();
        for ino in open {
            self.write_back(ino).await;
        }
    }

    /// Changed pages are written back first.
    async fn drop_pages(self: &Arc<Self>, ino: u64) {
        let dropping = move |volume: &Volume, kernel: &Notifier| {
            let noted = volume.with_pages(ino, |pages| {
                pages.from.clear();
                pages.begin_dropping()
            });
            let _ = kernel.inval_inode(INodeNo(ino), 0, 0);
            volume.with_pages(ino, |pages| {
                pages.originals.forget_up_to(noted.unwrap_or(0));
                pages.is_shrinking = false;
                pages.end_dropping();
            });
        };
        self.notify(dropping).await;
    }

    /// The kernel may keep such a call waiting. It fails only for an inode that is gone, with its pages.
    pub(super) async fn notify(self: &Arc<Self>, call: impl FnOnce(&Volume, &Notifier) + Send + 'static) {
        if let Some(kernel) = self.kernel.get().cloned() {
            let volume = self.clone();
            let _ = tokio::task::spawn_blocking(move || call(&volume, &kernel)).await;
        }
    }
}

impl OpenFile {
    pub(super) fn begin_reading(&self) -> Reading<'_> {
        self.volume.state.lock().files.pages.entry(self.ino).or_default().reading += 1;
        Reading(self)
    }

    /// Comes before the kernel gets `parts` for these pages.
    pub(super) fn note_given(&self, range: Range<u64>, parts: &[Bytes]) -> Result<()> {
        let State { inodes, files: FileState { pages }, .. } = &mut *self.volume.state.lock();
        let (open, pages) = (&mut inodes.get(self.ino)?.open, pages.entry(self.ino).or_default());
        let end = range.start + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        if end < range.end {
            // The kernel takes that for the file's end.
            open.sizes.tell(end);
        }
        pages.are_new = true;
        // Opening a file drops its pages, so a writer can change none that were read before.
        if open.writers() > 0 {
            pages.originals.note(range.start, &parts.concat());
            if pages.originals.bytes() > ORIGINALS && !std::mem::replace(&mut pages.is_shrinking, true) {
                let (volume, ino) = (self.volume.clone(), self.ino);
                tokio::spawn(async move { volume.drop_pages(ino).await });
            }
        }
        Ok(())
    }

    /// Comes before the answer to a write. The kernel dropped its pages when the call began, but may have read them
    /// again since. They would show the old bytes, or the zeros after the old end once it has raised the size.
    pub async fn drop_written(&self, written: Range<u64>) {
        let ino = self.ino;
        let may_have = |pages: &mut Pages| std::mem::take(&mut pages.are_new) || pages.reading > 0;
        if self.volume.with_pages(ino, may_have) == Some(true) {
            let (start, len) = (written.start as i64, (written.end - written.start) as i64);
            self.volume.notify(move |_, kernel| _ = kernel.inval_inode(INodeNo(ino), start, len)).await;
        }
    }

    /// Writes what a mapping has changed in these pages.
    pub async fn write_pages(self: &Arc<Self>, request: RequestId, offset: u64, data: Vec<u8>) -> Result<()> {
        // The call may be given up wherever it waits.
        let mut write_back = WriteBack { file: self, outcome: Err(Errno::EIO) };
        write_back.outcome = {
            let _writing_back = self.volume.files.writing_back.read().await;
            // The append's own call may be waiting for this.
            self.volume.end_append_if(|_| true);
            self.volume.await_append(0).await;
            self.queue_pages(offset, data).await
        };
        write_back.outcome?;
        if let Some(gathering) = self.gather(request) {
            self.volume.acknowledged(self.written()?).await;
            drop(gathering);
            // The inode keeps a refusal for the next call, and the mount for its exit code.
            _ = self.sync().await;
        }
        Ok(())
    }

    /// `None` if a write-back that has been queued needs no sync of its own.
    fn gather(&self, request: RequestId) -> Option<Gathering<'_>> {
        let State { files: FileState { pages }, .. } = &mut *self.volume.state.lock();
        let pages = pages.get_mut(&self.ino)?;
        (pages.may_outlast_close && pages.gathering.is_none_or(|other| request < other)).then(|| {
            pages.gathering = Some(request);
            Gathering(self, request)
        })
    }

    /// A mapping lasts beyond the `close` of its descriptor, and no call follows its last write-back.
    pub fn note_close(&self) {
        self.volume.with_pages(self.ino, |pages| pages.may_outlast_close |= self.writes);
    }

    async fn queue_pages(self: &Arc<Self>, offset: u64, data: Vec<u8>) -> Result<()> {
        let (volume, ino) = (&self.volume, self.ino);
        volume.review_losses().await?;
        let mut edits = Vec::new();
        for (offset, data) in (offset..).step_by(limits::BLOCK).zip(data.chunks(limits::BLOCK)) {
            let changes =
                volume.state.lock().files.pages.entry(ino).or_default().originals.changes(offset, data);
            let path = volume.path_of(ino)?;
            if let Some(path) = path.filter(|_| changes.len() > CHANGES) {
                let written = volume.state.lock().cache.written(&path);
                volume.acknowledged(written).await;
                let changed: Vec<_> = changes.into_iter().flatten().collect();
                let (byte_mask, data) =
                    volume.session.latest().patch(&path, offset, data, &changed).await.map_err(errno)?;
                edits.push(Edit::Patch(offset, data, byte_mask.into()));
                continue;
            }
            for change in changes {
                edits.extend(Self::edits(Some(offset + change.start as u64), &data[change])?);
            }
        }
        self.write(edits).await?;
        volume.with_pages(ino, |pages| pages.originals.note(offset, &data));
        Ok(())
    }
}
