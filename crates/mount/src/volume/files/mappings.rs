//! Puts what programs have written through mappings before the mount's next change.
//!
//! The kernel tells of neither a mapping nor a changed page. So before each change it is made to write back every file
//! that is open for both reading and writing, and of which it has read pages.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use plait_client::Path;
use rustc_hash::FxHashMap;

use super::FileState;
use crate::volume::{State, Volume};

/// How many files are written back at a time. Each takes a thread.
const AT_ONCE: usize = 8;
/// How long the resizing of a mapped file waits. Another file's pages can be stuck behind a read that waits for this one's.
const PATIENCE: Duration = Duration::from_secs(5);

/// The files that are being resized, each with those whose write-backs it waits for. The kernel holds a file's own until the answer.
#[derive(Default)]
pub struct Resizings(Mutex<FxHashMap<u64, Vec<u64>>>);

struct Resizing<'a>(&'a Resizings, u64);

impl Resizings {
    /// Leaves in `mapped` the files that `ino` can wait for. One that is waited for waits for no earlier one, so there is no cycle.
    fn begin(&self, ino: u64, mapped: &mut Vec<(u64, Path)>) -> Resizing<'_> {
        let mut earlier = self.0.lock();
        let is_awaited = earlier.values().any(|awaited| awaited.contains(&ino));
        mapped.retain(|(other, _)| *other != ino && !(is_awaited && earlier.contains_key(other)));
        earlier.insert(ino, mapped.iter().map(|(other, _)| *other).collect());
        Resizing(self, ino)
    }
}

impl Drop for Resizing<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Volume {
    /// Comes first in a request that sets a file's size. The kernel holds the file's write-backs until the answer,
    /// and an append's call may be waiting for those.
    pub fn begin_resizing(&self, ino: u64) {
        if self.with_pages(ino, |pages| pages.may_be_changed()) == Some(true) {
            self.end_append_if(|_| true);
        }
    }

    /// Comes before a change, with no pin held. `resized` is the file whose size that sets, if any.
    pub async fn write_back_mappings(self: &Arc<Self>, resized: Option<u64>) {
        let mut mapped: Vec<_> = {
            let State { inodes, files: FileState { pages }, .. } = &mut *self.state.lock();
            let mut path_of =
                |ino| inodes.get(ino).ok().filter(|it| it.is_named()).map(|it| it.stat.path.clone());
            let mapped = pages.iter().filter(|(_, pages)| pages.may_be_changed());
            mapped.filter_map(|(&ino, _)| Some((ino, path_of(ino)?))).collect()
        };
        let is_mapped = mapped.iter().any(|&(ino, _)| Some(ino) == resized);
        let _resizing = resized.map(|ino| self.files.resizings.begin(ino, &mut mapped));
        if mapped.is_empty() {
            return;
        }
        let writing = self.clone().write_back_each(mapped);
        if is_mapped {
            _ = tokio::time::timeout(PATIENCE, tokio::spawn(writing)).await;
        } else {
            writing.await;
        }
    }

    async fn write_back_each(self: Arc<Self>, mapped: Vec<(u64, Path)>) {
        let write_back = async |(ino, path)| {
            let is_written = match self.root.get() {
                Some(root) => root.write_back(&path).await == Some(ino),
                None => false,
            };
            if !is_written {
                self.write_back(ino).await;
            }
        };
        futures::stream::iter(mapped).for_each_concurrent(AT_ONCE, write_back).await;
        // Before Linux 6.16, nothing that is asked of the kernel waits for the answers to them.
        drop(self.files.writing_back.write().await);
    }
}
