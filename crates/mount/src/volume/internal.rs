//! Answers to the mount's [internal calls](crate::own_calls::OwnCalls::run_internal), which show no program anything.

use std::ffi::OsStr;

use super::{Node, SAFE_COUNT, Volume};

impl Volume {
    pub fn is_internal(&self, thread: u32) -> bool {
        self.root.get().is_some_and(|root| root.calls.is_internal(thread))
    }

    /// The inode that has this name, as far as the mount knows.
    pub fn known_child(&self, parent: u64, name: &OsStr) -> Option<u64> {
        let path = self.path_in(parent, name)?;
        self.state.lock().inodes.at(&path)
    }

    /// What the mount last saw of an inode, and whether the kernel is to take that. The size is the kernel's own unless one is due.
    /// `is_found` counts a look-up of it.
    pub fn known_node(&self, ino: u64, is_found: bool) -> Option<(Node, bool)> {
        let inodes = &mut self.state.lock().inodes;
        let inode = inodes.get(ino).ok().filter(|inode| inode.is_named() || !is_found)?;
        let (mut node, open) = (Node::of(ino, inode), &inode.open);
        let due = open.due_size.map(|due| due.max(open.sizes.most_written()));
        node.stat.size = due.unwrap_or(open.kernel_size);
        let is_losing = inode.is_losing_a_link();
        if is_losing {
            node.links = node.links.max(SAFE_COUNT);
        }
        if is_found {
            inodes.remember(&node.stat);
        }
        Some((node, due.is_some() || is_losing))
    }

    pub fn is_closed_file(&self, node: &Node) -> bool {
        !node.stat.is_dir()
            && self.state.lock().inodes.get(node.ino).is_ok_and(|inode| inode.open.handles() == 0)
    }

    /// Comes before the kernel hears that a truncation has worked.
    pub fn note_truncation(&self, ino: u64, size: u64) {
        _ = self.state.lock().inodes.get(ino).map(|inode| inode.open.sizes.truncated(size));
    }

    /// Comes before the kernel is told of this size.
    pub fn note_size(&self, ino: u64, size: u64) {
        _ = self.state.lock().inodes.get(ino).map(|inode| inode.open.sizes.tell(size));
    }
}
