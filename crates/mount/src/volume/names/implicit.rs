//! The site shows an implicit directory only while it has a file. One that a program has found through this mount
//! stays until it is renamed or removed, as on a local disk.

use std::collections::BTreeSet;
use std::time::Instant;

use fuser::Errno;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{Path, Stat};
use plait_model::OrderKey;
use plait_model::late::Fate;
use plait_model::path::ancestors;

use super::successors::{CHECKS_AT_ONCE, is_implicit};
use crate::errors::{Result, errno};
use crate::inodes::Anchor;
use crate::volume::Volume;

/// The retention window lasts at least this many renewals of a lease. Until then the site remembers a removal.
const RENEWALS_REMEMBERED: u32 = 4;

impl Volume {
    /// Whether the site still knows of all renames and removals since then.
    pub(in crate::volume) fn is_remembered(&self, since: Instant) -> bool {
        since.elapsed() < self.session.lease_renewal() * RENEWALS_REMEMBERED
    }

    /// Whether it is certain that neither `dir` nor a directory above it has been renamed or removed since `anchor`.
    pub(super) async fn has_stayed_in_place(&self, dir: &Path, anchor: &Anchor) -> Result<bool> {
        // A removal that arrives late can be older than the anchor, but not older than what it removed.
        // Without a tenant, one may have come between the look-up that found the directory and its anchor, so all count.
        let since = anchor.tenant.as_ref().map_or(OrderKey::default(), |&(_, born)| born.min(anchor.since));
        let above = ancestors(dir.as_bytes()).filter_map(|dir| Path::file(dir).ok());
        let fate = async |dir: Path| self.session.fate_of_dir(&dir, since).await.map_err(errno);
        let fates = try_join_all(above.chain([dir.clone()]).map(fate).collect::<Vec<_>>()).await?;
        Ok(self.is_remembered(anchor.seen) && fates.iter().all(|&fate| fate == Fate::Stays))
    }

    /// The directory that `ino` still is, though the site shows nothing at its path.
    pub(in crate::volume) async fn emptied_dir(&self, ino: u64, path: &Path) -> Result<Option<Stat>> {
        let anchor = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino).ok().filter(|inode| is_implicit(inode) && !inode.dir.was_missing);
            inode.and_then(|inode| inode.dir.anchor.clone())
        };
        let Some(anchor) = anchor else { return Ok(None) };
        let asked = self.now();
        let stays = self.has_stayed_in_place(path, &anchor).await?;
        if let Ok(inode) = self.state.lock().inodes.get(ino) {
            inode.dir.is_emptied = stays;
            inode.dir.anchor.iter_mut().filter(|_| stays).for_each(|anchor| {
                (anchor.checked, anchor.seen) = (Some(asked), Instant::now());
            });
        }
        Ok(stays.then(|| Stat::implicit_dir(path.clone())))
    }

    /// The directories in `dir` that have emptied, and so are not among the names that the site has `listed`.
    pub(super) async fn emptied_in(&self, dir: &Path, listed: &[&[u8]]) -> Result<Vec<Stat>> {
        let mut missing: BTreeSet<_> = {
            let inodes = &self.state.lock().inodes;
            let known = inodes.children(dir).filter(|(_, it)| is_implicit(it) && !it.dir.was_missing);
            known.filter_map(|(path, _)| Some(path.below(dir)?.to_vec())).collect()
        };
        if !missing.is_empty() {
            listed.iter().for_each(|&name| _ = missing.remove(name));
        }
        let look = async |path: Path| self.look(&path, |_, found| found).await;
        let looks: Vec<_> = missing.into_iter().filter_map(|name| dir.join(name).ok()).map(look).collect();
        let found: Vec<_> = stream::iter(looks).buffered(CHECKS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().filter(Stat::is_dir).collect())
    }

    /// The error for a name in a directory that is missing. If that has only moved, the name may well exist.
    pub(in crate::volume) async fn missing_from(&self, ino: u64) -> Errno {
        let known =
            self.state.lock().inodes.get(ino).ok().filter(|inode| inode.is_named()).and_then(|inode| {
                let since = inode.stat.lineage.born.or(inode.dir.anchor.as_ref().map(|anchor| anchor.since));
                Some((inode.stat.path.clone(), since?))
            });
        let Some((path, since)) = known else { return Errno::ESTALE };
        match self.session.fate_of_dir(&path, since).await {
            Ok(Fate::Stays | Fate::Deleted) => Errno::ENOENT,
            _ => Errno::ESTALE,
        }
    }
}
