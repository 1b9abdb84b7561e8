//! Counts a file's links, and keeps the kernel's count above zero while the file has a name. At zero it refuses `link` unasked.
//!
//! It subtracts one some time after the answer to a removal, from whatever count it has taken by then. That may be from
//! before the mount knew of the other names, or from after the removal. So around a removal it takes none below [`SAFE_COUNT`].

use std::ffi::OsStr;
use std::time::{Duration, Instant};

use plait_client::{Path, are_all_names};

use crate::errors::{Result, errno};
use crate::volume::{Node, Volume};

pub const SAFE_COUNT: u32 = 2;
/// How long the remover may take to wake. No request marks that.
const WAKES_WITHIN: Duration = Duration::from_secs(2);
/// A name that the kernel has forgotten takes its directory's lock, which the removal holds.
const ASKS_WITHIN: Duration = Duration::from_millis(250);
const TRIES: usize = 8;

impl Volume {
    /// How many names the site has of the file. With more than a name can list, some that have gone may still count.
    pub(in crate::volume) async fn count_links(&self, node: &Node) -> Result<u32> {
        let Node { ino, stat, links, .. } = node;
        if *links == 0 || stat.ties.names().is_empty() {
            return Ok(*links);
        }
        let likely = [self.linked_names_of(*ino)?, stat.ties.names().to_vec()].concat();
        let names = match self.names.is_close_to_open() {
            true => self.session.current_hard_links(stat, &likely).await,
            false => self.session.latest().hard_links(&stat.path, &likely).await,
        };
        let (names, unlinked) = (names.map_err(errno)?, self.state.lock().inodes.get(*ino)?.unlinked);
        let Some(own) = names.first().filter(|own| own.is_link_of(stat)) else { return Ok(*links) };
        let found = names.len() as u32;
        if are_all_names(&names, unlinked) {
            return Ok(found);
        }
        let listed = names.iter().filter(|name| own.ties.names().contains(&name.path)).count() as u32;
        Ok(found.max(own.ties.unlisted.saturating_add(1 + listed)))
    }

    /// Comes before a change to the pinned inode, and before any claim for that.
    pub(in crate::volume) async fn recount_links(&self, ino: u64) -> Result<()> {
        let file = self
            .state
            .lock()
            .inodes
            .get(ino)
            .map(|it| (it.is_named() && it.stat.ties.unlisted > 0).then(|| it.stat.clone()))?;
        let Some(file) = file else { return Ok(()) };
        if self.session.recount_links(&file, &mut *self.names.many.lock().await).await.map_err(errno)? {
            self.state.lock().cache.clear(self.writes.progress().acknowledged);
        }
        Ok(())
    }

    /// Comes before the removal of `path` from a file that lives on.
    pub(super) async fn raise_link_count(&self, ino: u64, path: &Path) {
        self.guard_link_count(ino);
        let Some(root) = self.root.get() else { return };
        let raising = async {
            for _ in 0..TRIES {
                if root.refresh(path, ino).await.is_none_or(|taken| taken.stx_nlink >= SAFE_COUNT) {
                    break;
                }
            }
        };
        _ = tokio::time::timeout(ASKS_WITHIN, raising).await;
    }

    /// Does `work`, which removes or replaces this name.
    pub async fn removing<T>(&self, (parent, name): (u64, &OsStr), work: impl Future<Output = T>) -> T {
        let Some(ino) = self.known_child(parent, name) else { return work.await };
        let _removal = self.state.lock().inodes.get(ino).map(|inode| inode.removals.clone());
        let outcome = work.await;
        self.guard_link_count(ino);
        outcome
    }

    fn guard_link_count(&self, ino: u64) {
        if let Ok(inode) = self.state.lock().inodes.get(ino) {
            inode.counted_down_by = inode.lives_on.then(|| Instant::now() + WAKES_WITHIN);
        }
    }

    /// Whether the kernel must not take this count of the inode's links.
    pub fn is_unsafe_count(&self, ino: u64, links: u32) -> bool {
        links < SAFE_COUNT && self.state.lock().inodes.get(ino).is_ok_and(|inode| inode.is_losing_a_link())
    }
}
