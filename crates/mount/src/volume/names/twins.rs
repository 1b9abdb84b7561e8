//! The names of a hard link are files of their own at the site, so others can change or rename each by itself.

use futures::future::try_join_all;
use plait_client::{Path, Stat};

use crate::errors::{Result, errno};
use crate::volume::Volume;

impl Volume {
    /// Lets go of the inode's other names that someone else has changed, since a write goes to all that it has.
    pub(in crate::volume) async fn check_twins(&self, ino: u64) -> Result<()> {
        let twins = self.twins_of(ino)?;
        let check = async |path: &Path| {
            self.catch_up(path, async {}).await?;
            self.look(path, |_, _| ()).await
        };
        try_join_all(twins.iter().map(check).collect::<Vec<_>>()).await.map(drop)
    }

    /// Makes the next look at the inode show what other mounts have closed under any of its names.
    pub(in crate::volume) async fn catch_up_names(&self, ino: u64) -> Result<()> {
        self.catch_up_inode(ino).await?;
        self.check_twins(ino).await
    }

    /// Whether someone else has renamed one of the names of a linked file, without its last write.
    pub(in crate::volume) async fn has_left_twin(&self, ino: u64) -> Result<bool> {
        let (names, write) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            let Some((.., write)) = inode.writes.last_write() else { return Ok(false) };
            let twins = inode.twins.iter().filter_map(|twin| Some((twin.path.clone(), twin.lineage.born?)));
            (twins.chain(inode.taken.clone()).collect::<Vec<_>>(), write)
        };
        let asks: Vec<_> =
            names.iter().map(|(path, born)| self.session.was_left(path, *born, write)).collect();
        Ok(try_join_all(asks).await.map_err(errno)?.contains(&true))
    }

    pub(in crate::volume) fn twins_of(&self, ino: u64) -> Result<Vec<Path>> {
        Ok(self.state.lock().inodes.get(ino)?.twins.iter().map(|twin| twin.path.clone()).collect())
    }

    /// Whether another writer has changed one of several names. `now` does not show that if a write of the mount's followed.
    pub(in crate::volume) async fn is_touched(&self, ino: u64, now: Option<&Stat>) -> Result<bool> {
        let since = now.and_then(|now| self.state.lock().inodes.get(ino).ok()?.parts_above(now));
        let Some((now, since)) = now.zip(since) else { return Ok(false) };
        Ok(self.session.last_change_by_others(&now.path).await.map_err(errno)? > since)
    }
}
