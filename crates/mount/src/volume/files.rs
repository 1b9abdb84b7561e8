//! Open files. A write returns once it is queued; `close` and `fsync` wait for the acknowledgement.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use fuser::{AccessFlags, Errno};
use futures::future::try_join_all;
use parking_lot::Mutex;
use plait_client::{Attrs, Error, Kind, Path};
use plait_model::late::Fate;
use plait_model::query::Lineage;
use plait_model::{OrderKey, limits};
use rustix::fs::OFlags;

use super::fence::Intent;
use super::shifts::Bookmark;
use super::{Caching, Node, State, Volume};
use crate::backlog::{Edit, Witness};
use crate::cache::Asked;
use crate::errors::{Result, ensure, errno, warn};
use crate::inodes::{CHECK_EVERY, Inode, Link};
use crate::predict::UNSTAMPED;
use crate::read_ahead::ReadAhead;
use crate::version::Version;
use crate::writes::Rests;

/// Keeps its inode open until it is dropped.
pub struct OpenFile {
    pub(super) volume: Arc<Volume>,
    pub ino: u64,
    pub writes: bool,
    pub caching: Caching,
    /// It was opened with `O_TRUNC`.
    pub(super) truncates: bool,
    /// It was opened with `O_APPEND`.
    pub appends: bool,
    /// The inode's takeovers when it was opened. After another, its offsets mean nothing.
    takeovers: u64,
    /// The key of the inode's last write by then.
    since: Option<OrderKey>,
    /// It has written at an offset, or set the size.
    has_placed: AtomicBool,
    /// Its last write at an offset, unless it [shares](Self::shares) the file. The highest number once one was refused.
    placed: AtomicU64,
    ahead: Mutex<ReadAhead>,
    /// When the site last showed nothing beyond the kernel's end of the file.
    pub(super) end_asked: Mutex<Option<Asked>>,
    pub(super) bookmark: Mutex<Option<Bookmark>>,
    pub rests: Rests,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let State { inodes, pages, .. } = &mut *self.volume.state.lock();
        let Ok(inode) = inodes.get(self.ino) else { return };
        inode.handles -= 1;
        inode.writers -= u32::from(self.writes);
        if inode.handles == 0 {
            inode.paged = pages.remove(&self.ino).and_then(|pages| pages.only_state());
            let is_named = inode.is_named();
            inode.version.take_if(|_| is_named);
        }
        inodes.forget(self.ino, 0);
    }
}

fn access_of(flags: OFlags) -> AccessFlags {
    /// The kernel sets this when it opens a program to run it.
    const EXEC: OFlags = OFlags::from_bits_retain(0x20);
    match flags & OFlags::RWMODE {
        _ if flags.contains(EXEC) => AccessFlags::X_OK,
        OFlags::RDONLY => AccessFlags::R_OK,
        OFlags::WRONLY => AccessFlags::W_OK,
        _ => AccessFlags::R_OK | AccessFlags::W_OK,
    }
}

fn as_writer(flags: OFlags) -> OFlags {
    OFlags::RDWR | flags & (OFlags::TRUNC | OFlags::APPEND)
}

impl State {
    fn note_stale(&mut self, path: Path) {
        let refusal = Error::Stale(path).to_string();
        warn(format!("a write may not have been saved: {refusal}"));
        self.refusal.get_or_insert(refusal);
    }
}

impl Volume {
    fn hold(self: &Arc<Self>, ino: u64, inode: &mut Inode, flags: OFlags) -> OpenFile {
        let writes = access_of(flags).contains(AccessFlags::W_OK);
        if inode.writers == 0 && inode.written <= self.progress.borrow().acknowledged {
            (inode.refused, inode.is_amended) = (None, false);
            (inode.fills, inode.fills_and_starts, inode.is_filled_late, inode.is_shared) = Default::default();
        }
        if inode.writers == 0 {
            inode.taken.clear();
        }
        inode.handles += 1;
        inode.writers += u32::from(writes);
        let (truncates, takeovers) = (flags.contains(OFlags::TRUNC), inode.takeovers);
        OpenFile {
            volume: self.clone(),
            ino,
            writes,
            caching: Caching::None,
            truncates,
            appends: flags.contains(OFlags::APPEND),
            takeovers,
            since: inode.last_write.as_ref().map(|&(.., key)| key),
            has_placed: false.into(),
            placed: 0.into(),
            ahead: Mutex::default(),
            end_asked: Mutex::default(),
            bookmark: Mutex::default(),
            rests: Rests::default(),
        }
    }

    pub async fn create(
        self: Arc<Self>,
        parent: u64,
        name: &OsStr,
        mode: u16,
        flags: OFlags,
    ) -> Result<(Node, OpenFile)> {
        if flags.contains(OFlags::EXCL) {
            self.outwait_creators(parent, name).await?;
        }
        let _paths = self.paths.read().await;
        let path = self.vacancy(parent, name).await?;
        let claim = if flags.contains(OFlags::EXCL) { Some(self.claim(&path).await?) } else { None };
        let (node, file) = self.begin_file(&path, mode, flags)?;
        // Its first operation goes to whatever has the path, so what is put there after this call must sort above it.
        if let Some(claim) = claim {
            self.keep_claim(claim, path, node.ino, file.written()?);
            self.stamped(file.written()?).await;
        } else {
            self.announce_file(node.ino)
                .await
                .inspect_err(|_| self.state.lock().inodes.forget(node.ino, 1))?;
        }
        Ok((node, file))
    }

    fn begin_file(self: &Arc<Self>, path: &Path, mode: u16, flags: OFlags) -> Result<(Node, OpenFile)> {
        let edits = if flags.intersects(OFlags::EXCL | OFlags::TRUNC) {
            vec![Edit::Put(Attrs { mode: Some(mode), ..Attrs::default() }, Vec::new())]
        } else {
            // A put would erase what others who create the file at the same time have written.
            let chmod = Edit::SetAttrs { mode: Some(mode), mtime: None, meta: BTreeMap::new() };
            [Edit::Append(Vec::new())]
                .into_iter()
                .chain((mode != Kind::File.default_mode()).then_some(chmod))
                .collect()
        };
        let state = &mut *self.state.lock();
        ensure(!state.closed, Errno::EIO)?;
        let mut stat = state.cache.predict(path, &edits[0]).stat.ok_or(Errno::EIO)?;
        stat.mode = mode;
        let node = Self::adopt(state, stat);
        for (edit, born) in edits.into_iter().zip([None, UNSTAMPED]) {
            self.queue(state, path, born, Witness::File(node.ino), edit)?;
        }
        if access_of(flags) != AccessFlags::W_OK {
            state.pages.entry(node.ino).or_default();
        }
        state.inodes.get(node.ino)?.is_new = true;
        // Creating is a write, for which `close` waits.
        let file = self.hold(node.ino, state.inodes.get(node.ino)?, as_writer(flags));
        Ok((node, file))
    }

    /// On the kernel's last try, a file that someone else has just removed opens, and writes to it fail.
    pub async fn open(self: Arc<Self>, ino: u64, flags: OFlags, is_last_try: bool) -> Result<OpenFile> {
        let _paths = self.paths.read().await;
        let (access, truncates) = (access_of(flags), flags.contains(OFlags::TRUNC));
        if let Some(path) = self.path_of(ino)?.filter(|_| self.closes.is_some() && !is_last_try) {
            let fetch = async {
                self.node(ino).await?;
                if truncates || access == AccessFlags::W_OK {
                    Ok(())
                } else {
                    self.with_version(ino, |_, _| ()).await
                }
            };
            self.catch_up(&path, fetch).await?;
            // The kernel may have found a file that was replaced before this call began.
            ensure(self.node_or_last(ino).await?.links > 0, Errno::ESTALE)?;
        }
        let node = self.node(ino).await?;
        self.permit(&node.stat, if truncates { access | AccessFlags::W_OK } else { access })?;
        if access.contains(AccessFlags::W_OK) || truncates {
            self.check_twins(ino).await?;
        }
        if truncates && node.links > 0 {
            self.admit(Intent::Discard(&node.stat.path)).await?;
        }
        let mut file = if truncates || access == AccessFlags::W_OK {
            self.hold(ino, self.state.lock().inodes.get(ino)?, as_writer(flags))
        } else if is_last_try {
            // The look-up has kept its bytes.
            self.hold(ino, self.state.lock().inodes.get(ino)?, flags)
        } else {
            // It must stay readable if someone else removes it.
            self.with_version(ino, |inode, _| self.hold(ino, inode, flags)).await?
        };
        if access != AccessFlags::W_OK {
            self.state.lock().pages.entry(ino).or_default();
        }
        if file.writes {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            if matches!(inode.link, Link::Stale) {
                ensure(is_last_try, Errno::ESTALE)?;
                inode.refused = inode.refused.or(truncates.then_some(Errno::ESTALE));
                return Ok(file);
            }
        }
        if truncates {
            self.room().await;
            let state = &mut *self.state.lock();
            let inode = state.inodes.get(ino)?;
            (inode.kernel_size, file.takeovers) = (0, inode.takeovers);
            if inode.is_named() {
                self.queue_for(state, ino, Edit::Rewrite)?;
            } else {
                inode.edit_nameless(Edit::Rewrite, self.scratch.as_ref())?;
            }
        }
        if truncates {
            // As in `create`.
            self.announce_file(ino).await?;
        }
        Ok(file)
    }

    /// Looks a name up and, if it has bytes, keeps them readable whatever becomes of the name.
    pub async fn lookup_and_keep(
        self: &Arc<Self>,
        parent: u64,
        name: &OsStr,
    ) -> Result<(Node, Option<OpenFile>)> {
        {
            // The `open` that follows does not ask.
            let _paths = self.paths.read().await;
            let (_, path) = self.child(parent, name, AccessFlags::X_OK).await?;
            self.catch_up(&path, async {}).await?;
        }
        loop {
            let (node, _) = self.lookup(parent, name, || false).await?;
            if node.stat.is_dir() {
                return Ok((node, None));
            }
            let _paths = self.paths.read().await;
            match self.with_version(node.ino, |inode, _| self.hold(node.ino, inode, OFlags::RDONLY)).await {
                Ok(kept) => return Ok((node, Some(kept))),
                Err(errno) => {
                    self.state.lock().inodes.forget(node.ino, 1);
                    ensure(errno == Errno::ESTALE, errno)?;
                }
            }
        }
    }

    /// The path of a file that a program may still write to.
    pub fn open_for_writing(&self) -> Option<Path> {
        self.state.lock().inodes.open_for_writing().cloned()
    }

    /// The inode's bytes as they are now, or as they were when it lost its name.
    pub(super) async fn version(&self, ino: u64) -> Result<Arc<Version>> {
        self.node(ino).await?;
        self.with_version(ino, |_, version| version).await
    }

    /// Like [`Self::version`], for a caller that does not hold the paths.
    pub(super) async fn version_now(&self, ino: u64) -> Result<Arc<Version>> {
        let _paths = self.paths.read().await;
        self.version(ino).await
    }

    /// Calls `then` with bytes that are no older than the inode as last seen, before another program can make them go.
    async fn with_version<T>(&self, ino: u64, then: impl FnOnce(&mut Inode, Arc<Version>) -> T) -> Result<T> {
        loop {
            let path = {
                let inodes = &mut self.state.lock().inodes;
                let inode = inodes.get(ino)?;
                match inode.readable()? {
                    Some(version) => return Ok(then(inode, version)),
                    None => inode.stat.path.clone(),
                }
            };
            let _turn = self.turns.take(&path).await;
            let (size, written) = {
                let state = &mut *self.state.lock();
                let inode = state.inodes.get(ino)?;
                if inode.readable()?.is_some() {
                    continue;
                }
                (inode.stat.size, state.cache.written(&path))
            };
            let asked = self.ask_after(written).await;
            let taken = Version::take(&self.session, &path, size).await?.map(Arc::new);
            let now = taken.as_ref().map(|version| &version.stat);
            let is_touched = self.is_touched(ino, now).await?;

            let state = &mut *self.state.lock();
            match &taken {
                Some(version) => state.cache.learn(&path, Some(version.stat.clone()), asked),
                None => state.cache.doubt(&path),
            }
            state.inodes.observe_with(ino, &path, now, is_touched);
            let inode = state.inodes.get(ino)?;
            // Otherwise it has lost that name, and may have another.
            if inode.is_named() && inode.stat.path == path {
                let version = taken.ok_or(Errno::ESTALE)?;
                inode.version = (inode.written <= asked.acknowledged).then(|| version.clone());
                return Ok(then(inode, version));
            }
        }
    }

    /// Refuses the file's further writes if someone else has ended it, unless that has cost none of those so far.
    async fn confirm(&self, ino: u64) -> Result<()> {
        let _paths = self.paths.read().await;
        self.node_or_last(ino).await?;
        let is_parted = self.has_left_twin(ino).await?;
        if is_parted {
            self.state.lock().inodes.detach_all(ino);
        }
        if !matches!(self.state.lock().inodes.get(ino)?, Inode { link: Link::Stale, refused: None, .. })
            || (!is_parted && self.has_ended_whole(ino).await?)
        {
            return Ok(());
        }
        let state = &mut *self.state.lock();
        let inode = state.inodes.get(ino)?;
        if inode.refused.is_none() {
            inode.refused = Some(Errno::ESTALE);
            let path = inode.stat.path.clone();
            state.note_stale(path);
        }
        Ok(())
    }

    /// Whether no write of bytes to the file is void, and a rename took its last change or its bytes had been handed
    /// over. One that was given no bytes, as a lock file, loses nothing unless it lives on under another name.
    async fn has_ended_whole(&self, ino: u64) -> Result<bool> {
        let (last_write, may_end) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            let is_handed_over = inode.filled <= inode.handed_over && !inode.is_filled_late;
            (inode.last_write.clone(), is_handed_over && inode.linked_at.is_none())
        };
        let Some((path, born, key)) = last_write else { return Ok(false) };
        let fate = self.session.fate(&path, born, Some(key)).await.map_err(errno)?;
        Ok((fate == Fate::Carried || (fate == Fate::Stays && may_end))
            && !self.has_void_fill(ino, None, false).await?)
    }

    /// Whether a write of bytes after `since` is void. What became of the file after that write makes no difference.
    async fn has_void_fill(&self, ino: u64, since: Option<OrderKey>, with_starts: bool) -> Result<bool> {
        let (fills, written) =
            self.state.lock().inodes.get(ino).map(|it| (it.fills_after(since, with_starts), it.written))?;
        self.acknowledged(written).await;
        let asks: Vec<_> = fills.iter().map(|(path, fills)| self.session.is_any_void(path, *fills)).collect();
        Ok(try_join_all(asks).await.map_err(errno)?.contains(&true))
    }

    /// Makes the next look at the file show the renames that its announced writes came too late for. Any other
    /// rename finds those writes.
    async fn meet_renames(&self, ino: u64) -> Result<()> {
        // Not with the paths held, since the renamer may be waiting for a call that needs them.
        if let Some(path) = self.path_of(ino)? {
            self.outwait_renames(&path).await?;
        }
        let twins = self.twins_of(ino)?;
        let meet = async |path: &Path| {
            self.outwait_renames(path).await?;
            self.catch_up(path, async {}).await
        };
        try_join_all(twins.iter().map(meet).collect::<Vec<_>>()).await?;
        let _paths = self.paths.read().await;
        let Some(path) = self.path_of(ino)? else { return Ok(()) };
        self.state.lock().cache.doubt(&path);
        self.catch_up(&path, self.node_or_last(ino)).await
    }

    /// No write waits for this. If it fails, `fsync` and `close` ask again.
    async fn check(self: Arc<Self>, ino: u64) {
        _ = self.confirm(ino).await;
        if let Ok(inode) = self.state.lock().inodes.get(ino) {
            inode.check_at = Some(Instant::now() + CHECK_EVERY);
        }
    }

    pub async fn readlink(&self, ino: u64) -> Result<Bytes> {
        self.version_now(ino).await?.read(0..limits::PATH as u64, None).await
    }
}

impl OpenFile {
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (parts, from) = self.fetch(range, true).await?;
        if let Some((_, size)) = from {
            self.volume.tell_size(self.ino, size).await;
        }
        Ok(parts)
    }

    /// Also gives the lineage and size of the file that the bytes are from, unless they are this mount's alone.
    /// `is_direct` if they go to the program, and not to the kernel's pages.
    pub(super) async fn fetch(
        &self,
        range: Range<u64>,
        is_direct: bool,
    ) -> Result<(Vec<Bytes>, Option<(Lineage, u64)>)> {
        let volume = &self.volume;
        let kept = match &volume.state.lock().inodes.get(self.ino)?.link {
            Link::Unlinked(scratch) => Some(scratch.kept),
            _ => None,
        };
        let (mut parts, mut from) = (Vec::new(), None);
        if kept != Some(0) {
            let version = volume.version_now(self.ino).await?;
            volume.confirm_read(self.ino, &version.stat).await?;
            from = Some((version.stat.lineage, version.stat.size));
            let reading = self.ahead.lock().read(&volume.streams, version.clone(), range.clone());
            parts = reading.await?;
            if is_direct {
                self.check_place(&version, &range).await?;
                self.mark(&version.stat, range.start, &parts);
            }
        }
        let mut state = volume.state.lock();
        let inode = state.inodes.get(self.ino)?;
        match &inode.link {
            // It lost its name during the read, and its scratch may lie over a later version.
            Link::Unlinked(_) if kept.is_none() => Ok((parts, None)),
            Link::Unlinked(scratch) => Ok((
                vec![scratch.over_base(&parts.concat(), range.start..range.end.min(inode.stat.size))?],
                None,
            )),
            _ => Ok((parts, from)),
        }
    }

    /// The edits for one write at `offset`, or at the end. An append stays whole.
    pub fn edits(offset: Option<u64>, data: &[u8]) -> Result<Vec<Edit>> {
        let Some(offset) = offset else { return Ok(vec![Edit::Append(data.to_vec())]) };
        ensure(offset.saturating_add(data.len() as u64) <= limits::FILE, Errno::EFBIG)?;
        let blocks = data.chunks(limits::BLOCK).zip((offset..).step_by(limits::BLOCK));
        Ok(blocks.map(|(block, offset)| Edit::WriteAt(offset, block.to_vec())).collect())
    }

    pub async fn write(&self, edits: Vec<Edit>) -> Result<()> {
        let volume = &self.volume;
        volume.room().await;
        let shares = self.shares();
        if shares {
            self.meet_rewrites().await?;
            volume.confirm(self.ino).await?;
        }
        let _paths = volume.paths.read().await;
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
                    inode.kernel_size.max(offset + data.len() as u64)
                }
                edit => inode.kernel_size + edit.len() as u64,
            };
            if inode.is_named() {
                volume.queue_for(state, self.ino, edit)?;
            } else {
                inode.edit_nameless(edit, volume.scratch.as_ref())?;
            }
            let inode = state.inodes.get(self.ino)?;
            inode.kernel_size = end;
            if places && !shares {
                self.placed.fetch_max(inode.written, Relaxed);
            }
        }
        let inode = state.inodes.get(self.ino)?;
        if inode.is_amended && inode.check_at.take_if(|at| *at <= Instant::now()).is_some() {
            tokio::spawn(volume.clone().check(self.ino));
        }
        Ok(())
    }

    /// Programs that wait for a lock file open it with `O_TRUNC`, and that must not fail the one that has it.
    fn shares(&self) -> bool {
        self.truncates && self.volume.locks.has_any(self.ino)
    }

    fn note_placing(&self, state: &mut State, shares: bool) -> Result<()> {
        self.has_placed.store(true, Relaxed);
        state.inodes.get(self.ino).map(|inode| *inode.is_shared.get_or_insert(true) &= shares)
    }

    /// A writer whose next write would be refused must not cut the contents that took the place of its own.
    pub async fn check_truncation(&self) -> Result<()> {
        let shares = self.shares();
        self.note_placing(&mut self.volume.state.lock(), shares)?;
        self.meet_rewrites().await?;
        if self.appends || shares { Ok(()) } else { self.check_not_taken(&mut self.volume.state.lock()) }
    }

    /// Makes its next change name the last rewrite that another mount has closed, which would otherwise void that.
    async fn meet_rewrites(&self) -> Result<()> {
        let _paths = self.volume.paths.read().await;
        self.volume.catch_up_names(self.ino).await?;
        self.volume.node_or_last(self.ino).await.map(drop)
    }

    /// Fails if someone else has started the file over, before its writes at an offset were made or handed over.
    async fn check_takeovers(&self) -> Result<()> {
        let volume = &self.volume;
        let (takeovers, handed_over) =
            volume.state.lock().inodes.get(self.ino).map(|it| (it.takeovers, it.handed_over))?;
        let has_lost = takeovers != self.takeovers
            && self.has_placed.load(Relaxed)
            && (self.placed.load(Relaxed) > handed_over
                || volume.has_void_fill(self.ino, self.since, true).await?);
        if has_lost { self.check_not_taken(&mut volume.state.lock()) } else { Ok(()) }
    }

    fn check_not_taken(&self, state: &mut State) -> Result<()> {
        let inode = state.inodes.get(self.ino)?;
        if inode.takeovers != self.takeovers {
            let path = inode.stat.path.clone();
            state.note_stale(path);
            return Err(Errno::ESTALE);
        }
        Ok(())
    }

    /// Saves the writes so far, and announces them, so that no rename in another mount leaves them behind.
    pub async fn sync(&self) -> Result<()> {
        let announcing = async {
            self.volume.stamped(self.written()?).await;
            self.volume.settle_claim(self.ino).await;
            self.volume.announce_file(self.ino).await
        };
        let written = self.written()?;
        let ((), announced) = futures::join!(self.volume.acknowledged(written), announcing);
        self.check_saved().await.and(announced)?;
        self.volume.state.lock().inodes.get(self.ino).map(|inode| inode.hand_over(written))
    }

    pub(super) fn written(&self) -> Result<u64> {
        Ok(self.volume.state.lock().inodes.get(self.ino)?.written)
    }

    async fn check_saved(&self) -> Result<()> {
        self.volume.settle_claim(self.ino).await;
        if self.volume.state.lock().inodes.get(self.ino).map(|it| it.is_amended && it.refused.is_none())? {
            self.volume.meet_renames(self.ino).await?;
            self.volume.confirm(self.ino).await?;
        }
        self.volume.state.lock().inodes.get(self.ino)?.refused.map_or(Ok(()), Err)?;
        self.check_takeovers().await?;
        if self.writes { self.volume.confirm_saved(self.ino, self.written()?).await } else { Ok(()) }
    }
}
