//! Puts what programs have written through mappings before the mount's next change.
//!
//! The kernel tells of neither a mapping nor a changed page. So before each change it is made to write back every file
//! that is open for both reading and writing, and of which it has read pages.

use std::sync::Arc;

use futures::StreamExt;

use super::FileState;
use crate::volume::{State, Volume};

/// How many files are written back at a time. Each takes a thread.
const AT_ONCE: usize = 8;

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
        let mapped: Vec<_> = {
            let State { inodes, files: FileState { pages }, .. } = &mut *self.state.lock();
            let mut path_of =
                |ino| inodes.get(ino).ok().filter(|it| it.is_named()).map(|it| it.stat.path.clone());
            let mapped = pages.iter().filter(|(_, pages)| pages.may_be_changed());
            mapped.filter_map(|(&ino, _)| Some((ino, path_of(ino)?))).collect()
        };
        // The kernel holds that file's write-backs until the answer, so two such calls could wait for each other.
        if mapped.is_empty() || mapped.iter().any(|&(ino, _)| Some(ino) == resized) {
            return;
        }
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
