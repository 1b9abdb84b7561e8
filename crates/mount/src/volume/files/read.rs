//! Reading files, each from one version of its bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use plait_model::limits;
use plait_model::query::Lineage;

use super::shifts::Delivery;
use crate::errors::Result;
use crate::inodes::{Inode, Link};
use crate::version::Version;
use crate::volume::{OpenFile, Volume};

impl Volume {
    /// The inode's bytes as they are now, or as they were when it lost its name.
    pub(in crate::volume) async fn version(&self, ino: u64) -> Result<Arc<Version>> {
        self.node(ino).await?;
        self.with_version(ino, |_, version| version).await
    }

    /// Like [`Self::version`], for a caller that does not hold the paths.
    pub(in crate::volume) async fn version_now(&self, ino: u64) -> Result<Arc<Version>> {
        let read = || async {
            let _pin = self.pin(ino).await;
            self.version(ino).await
        };
        self.following(ino, read).await
    }

    /// Calls `then` with bytes that are no older than the inode as last seen, before another program can make them go.
    pub(super) async fn with_version<T>(
        &self,
        ino: u64,
        then: impl FnOnce(&mut Inode, Arc<Version>) -> T,
    ) -> Result<T> {
        loop {
            let path = {
                let inodes = &mut self.state.lock().inodes;
                let inode = inodes.get(ino)?;
                match inode.readable()? {
                    Some(version) => return Ok(then(inode, version)),
                    None => inode.stat.path.clone(),
                }
            };
            if let Some(stat) = self.cached(&path).flatten().filter(|stat| stat.lineage.digest != 0)
                && let Some(version) = Version::recall(&self.files.blocks, stat).map(Arc::new)
                && let state = &mut *self.state.lock()
                && let Ok(inode) = state.inodes.get(ino)
                && inode.stat == version.stat
                && state.cache.known(&path) == Some(Some(&version.stat))
            {
                inode.open.version = Some(version.clone());
                return Ok(then(inode, version));
            }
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
            taken.iter().for_each(|version| version.remember(&self.files.blocks));
            let now = taken.as_ref().map(|version| &version.stat);
            let needs_all =
                self.state.lock().inodes.get(ino).map(|it| now.is_some_and(|now| it.needs_all_names(now)))?;
            if needs_all {
                self.look_at_all_names(ino).await?;
            }

            let state = &mut *self.state.lock();
            match &taken {
                Some(version) => state.cache.learn(&path, Some(version.stat.clone()), asked),
                None => state.cache.doubt(&path),
            }
            if !needs_all {
                state.inodes.observe(ino, &path, now);
            }
            let inode = state.inodes.get(ino)?;
            // Otherwise it has lost that name, and may have another.
            if inode.is_named() && inode.stat.path == path {
                let version = taken.ok_or(Errno::ESTALE)?;
                inode.open.version = (inode.writes.written() <= asked.acknowledged).then(|| version.clone());
                return Ok(then(inode, version));
            }
        }
    }

    pub async fn readlink(&self, ino: u64) -> Result<Bytes> {
        self.version_now(ino).await?.read(0..limits::PATH as u64, None).await
    }
}

impl OpenFile {
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (parts, from) =
            self.fetch(range.clone(), self.whole_version(range.start), Delivery::Direct).await?;
        if let Some((_, size)) = from {
            self.volume.tell_size(self.ino, size).await;
        }
        Ok(parts)
    }

    /// Also gives the lineage and size of the file that the bytes are from, unless they are this mount's alone.
    pub(super) async fn fetch(
        &self,
        range: Range<u64>,
        version: impl Future<Output = Result<Arc<Version>>>,
        delivery: Delivery,
    ) -> Result<(Vec<Bytes>, Option<(Lineage, u64)>)> {
        let volume = &self.volume;
        let kept = match &volume.state.lock().inodes.get(self.ino)?.link {
            Link::Unlinked(scratch) => Some(scratch.kept),
            _ => None,
        };
        let (mut parts, mut from) = (Vec::new(), None);
        if kept != Some(0) {
            let version = version.await?;
            volume.confirm_read(self.ino, &version.stat).await?;
            from = Some((version.stat.lineage, version.stat.size));
            let reading = self.ahead.lock().read(
                &volume.files.streams,
                &volume.files.blocks,
                version.clone(),
                range.clone(),
            );
            parts = reading.await?;
            if delivery != Delivery::Mapped {
                self.check_place(&version, range.start, delivery).await?;
                self.mark(&version.stat, range.start, &parts, delivery);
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
}
