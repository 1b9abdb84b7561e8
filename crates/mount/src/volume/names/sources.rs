//! The kernel looks up a rename's source and then its target. If they are one inode, it reports success and sends no request.
//! That is wrong if another mount has taken the source away between the two, so the target then gets an inode of its own.

use parking_lot::Mutex;
use plait_client::Path;
use rustc_hash::FxHashMap;

use crate::errors::Result;
use crate::inodes::Link;
use crate::volume::{Node, Volume};

/// Nothing marks the end of a rename that the kernel refuses.
const MOST: usize = 4096;

/// For each thread that is renaming, the linked file that it has just found, and by which name.
#[derive(Default)]
pub struct Sources(Mutex<FxHashMap<u32, (u64, Path)>>);

impl Sources {
    pub fn has(&self, thread: u32) -> bool {
        self.0.lock().contains_key(&thread)
    }

    pub fn end(&self, thread: u32) {
        self.0.lock().remove(&thread);
    }

    /// Follows a look-up, and gives its answer.
    pub async fn check(
        &self,
        volume: &Volume,
        thread: u32,
        found: Node,
        renames: impl FnOnce() -> bool,
    ) -> Result<Node> {
        let (ino, path) = (found.ino, &found.stat.path);
        if found.stat.ties.names().is_empty() || !renames() {
            self.end(thread);
            return Ok(found);
        }
        let earlier = {
            let sources = &mut *self.0.lock();
            if sources.len() >= MOST {
                sources.clear();
            }
            // The kernel may ask for the target twice, so the source stays.
            let source =
                sources.get(&thread).filter(|(same, source)| *same == ino && source != path).cloned();
            if source.is_none() {
                sources.insert(thread, (ino, path.clone()));
            }
            source
        };
        let Some((_, source)) = earlier else { return Ok(found) };
        let _pin = volume.pin(ino).await;
        volume.state.lock().cache.doubt(&source);
        let parted = volume.look(&source, |inodes, _| {
            let has_others = inodes.get(ino).is_ok_and(|inode| inode.links() > 1);
            let parts = inodes.at(&source) != Some(ino) && inodes.at(path) == Some(ino) && has_others;
            if parts {
                inodes.detach(path, |_| Link::Stale);
            }
            parts
        });
        let parted = parted.await;
        if parted == Ok(false) {
            return Ok(found);
        }
        volume.state.lock().inodes.forget(ino, 1);
        parted?;
        volume.node_at(path).await?.ok_or(fuser::Errno::ENOENT)
    }
}
