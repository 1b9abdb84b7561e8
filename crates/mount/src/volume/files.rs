//! Open files. A write returns once it is queued; `close` and `fsync` wait for the acknowledgement.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{AccessFlags, Errno};
use parking_lot::Mutex;
use plait_client::{Attrs, Kind};
use plait_model::limits;
use rustix::fs::OFlags;

use super::{Changes, Node, Volume};
use crate::backlog::{Edit, Witness};
use crate::errors::{Result, ensure};
use crate::inodes::{Inode, Link};
use crate::read_ahead::ReadAhead;
use crate::version::Version;

/// Keeps its inode open until it is dropped.
pub struct OpenFile {
    volume: Arc<Volume>,
    ino: u64,
    pub writes: bool,
    ahead: Mutex<ReadAhead>,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let inodes = &mut self.volume.state.lock().inodes;
        let Ok(inode) = inodes.get(self.ino) else { return };
        inode.handles -= 1;
        inode.writers -= u32::from(self.writes);
        if inode.handles == 0 && inode.is_named() {
            inode.version = None;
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

impl Volume {
    fn hold(self: &Arc<Self>, ino: u64, inode: &mut Inode, flags: OFlags) -> Result<OpenFile> {
        let writes = access_of(flags).contains(AccessFlags::W_OK);
        ensure(!writes || !matches!(inode.link, Link::Stale), Errno::ESTALE)?;
        if inode.writers == 0 && inode.written <= self.progress.borrow().acknowledged {
            inode.refused = None;
        }
        inode.handles += 1;
        inode.writers += u32::from(writes);
        Ok(OpenFile { volume: self.clone(), ino, writes, ahead: Mutex::default() })
    }

    pub async fn create(
        self: Arc<Self>,
        parent: u64,
        name: &OsStr,
        mode: u16,
        flags: OFlags,
    ) -> Result<(Node, OpenFile)> {
        let _paths = self.paths.read().await;
        let path = self.vacancy(parent, name).await?;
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
        let mut stat = state.cache.predict(&path, &edits[0]).stat.ok_or(Errno::EIO)?;
        stat.mode = mode;
        let node = Self::adopt(state, stat);
        for edit in edits {
            self.queue(state, &path, Witness::File(node.ino), edit)?;
        }
        // Creating is a write, for which `close` waits.
        let file = self.hold(node.ino, state.inodes.get(node.ino)?, OFlags::RDWR)?;
        Ok((node, file))
    }

    pub async fn open(self: Arc<Self>, ino: u64, flags: OFlags) -> Result<OpenFile> {
        let _paths = self.paths.read().await;
        let (access, truncates) = (access_of(flags), flags.contains(OFlags::TRUNC));
        let node = self.node(ino).await?;
        self.permit(&node.stat, if truncates { access | AccessFlags::W_OK } else { access })?;
        let file = if truncates || access == AccessFlags::W_OK {
            self.hold(ino, self.state.lock().inodes.get(ino)?, OFlags::RDWR)?
        } else {
            // It must stay readable if someone else removes it.
            self.with_version(&node, |inode, _| self.hold(ino, inode, flags)).await??
        };
        if truncates {
            self.change(&node, Changes { size: Some(0), ..Changes::default() }).await?;
        }
        Ok(file)
    }

    /// The inode's bytes as they are now, or as they were when it lost its name.
    pub(super) async fn version(&self, ino: u64) -> Result<Arc<Version>> {
        self.with_version(&self.node(ino).await?, |_, version| version).await
    }

    /// Calls `then` with bytes that are no older than `node`, before another program can make them go.
    async fn with_version<T>(
        &self,
        node: &Node,
        then: impl FnOnce(&mut Inode, Arc<Version>) -> T,
    ) -> Result<T> {
        let (ino, path, mut turn) = (node.ino, &node.stat.path, None);
        let (size, written) = loop {
            {
                let state = &mut *self.state.lock();
                let inode = state.inodes.get(ino)?;
                if let Some(version) = inode.readable()? {
                    return Ok(then(inode, version));
                } else if turn.is_some() {
                    break (inode.stat.size, state.cache.written(path));
                }
            }
            turn = Some(self.turns.take(path).await);
        };
        let asked = self.ask_after(written).await;
        let taken = Version::take(&self.session, path, size).await?.map(Arc::new);

        let state = &mut *self.state.lock();
        match &taken {
            Some(version) => state.cache.learn(path, Some(version.stat.clone()), asked),
            None => state.cache.doubt(path),
        }
        state.inodes.observe(ino, path, taken.as_ref().map(|version| &version.stat));
        let inode = state.inodes.get(ino)?;
        let version = match taken.filter(|_| inode.is_named()) {
            Some(version) => {
                inode.version = (inode.written <= asked.acknowledged).then(|| version.clone());
                version
            }
            None => inode.readable()?.ok_or(Errno::ESTALE)?,
        };
        Ok(then(inode, version))
    }

    pub async fn readlink(&self, ino: u64) -> Result<Bytes> {
        let _paths = self.paths.read().await;
        self.version(ino).await?.read(0..limits::PATH as u64, None).await
    }
}

impl OpenFile {
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let volume = &self.volume;
        let version = {
            let _paths = volume.paths.read().await;
            volume.version(self.ino).await?
        };
        let parts = self.ahead.lock().read(&volume.streams, version, range.clone());
        let parts = parts.await?;
        let mut state = volume.state.lock();
        let inode = state.inodes.get(self.ino)?;
        match &inode.link {
            Link::Unlinked(scratch) => {
                Ok(vec![scratch.over_base(&parts.concat(), range.start..range.end.min(inode.stat.size))?])
            }
            _ => Ok(parts),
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
        let _paths = volume.paths.read().await;
        let state = &mut *volume.state.lock();
        for edit in edits {
            let inode = state.inodes.get(self.ino)?;
            if inode.is_named() {
                let path = inode.stat.path.clone();
                volume.queue(state, &path, Witness::File(self.ino), edit)?;
            } else {
                inode.edit_nameless(edit)?;
            }
        }
        Ok(())
    }

    pub async fn sync(&self) -> Result<()> {
        let written = self.volume.state.lock().inodes.get(self.ino)?.written;
        self.volume.acknowledged(written).await;
        self.volume.state.lock().inodes.get(self.ino)?.refused.map_or(Ok(()), Err)
    }
}
