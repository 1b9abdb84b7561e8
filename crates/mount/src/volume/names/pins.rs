//! Keeps the mount's own changes of name away from the paths that its other calls are using.
//!
//! A call holds one pin at a time, and takes it before any claim at the site. Pins that conflict are served in order.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::sync::Arc;

use parking_lot::Mutex;
use plait_client::Path;
use tokio::sync::Notify;

use crate::volume::Volume;

#[derive(Default)]
pub struct Pins {
    table: Mutex<Table>,
    released: Notify,
}

/// The pins that are held or waited for, by the order of their arrival.
#[derive(Default)]
struct Table {
    last: u64,
    shared: BTreeMap<u64, Vec<Path>>,
    /// Each is for all that lies at or below its paths.
    exclusive: BTreeMap<u64, Vec<Path>>,
}

pub struct Pin {
    pins: Arc<Pins>,
    number: u64,
}

/// Whether one of `paths` is at or below one of `tops`.
fn lies_within(paths: &[Path], tops: &[Path]) -> bool {
    paths.iter().any(|path| tops.iter().any(|top| top.is_root() || path == top || path.below(top).is_some()))
}

impl Table {
    fn must_wait(&self, number: u64) -> bool {
        let mut exclusive = self.exclusive.range(..number).map(|(_, tops)| tops);
        match self.exclusive.get(&number) {
            Some(own) => {
                exclusive.any(|tops| lies_within(own, tops) || lies_within(tops, own))
                    || self.shared.range(..number).any(|(_, paths)| lies_within(paths, own))
            }
            None => exclusive.any(|tops| lies_within(&self.shared[&number], tops)),
        }
    }
}

impl Pins {
    async fn take(self: &Arc<Self>, paths: Vec<Path>, is_exclusive: bool) -> Pin {
        let pin = {
            let Table { last, shared, exclusive } = &mut *self.table.lock();
            *last += 1;
            if is_exclusive { exclusive } else { shared }.insert(*last, paths);
            Pin { pins: self.clone(), number: *last }
        };
        self.wait_while(|table| table.must_wait(pin.number)).await;
        pin
    }

    async fn wait_while(&self, test: impl Fn(&Table) -> bool) {
        loop {
            let released = self.released.notified();
            if !test(&self.table.lock()) {
                return;
            }
            released.await;
        }
    }
}

impl Pin {
    fn is_for(&self, paths: &[Path]) -> bool {
        let table = self.pins.table.lock();
        let own = table.shared.get(&self.number).or(table.exclusive.get(&self.number));
        own.is_some_and(|own| paths.iter().all(|path| own.contains(path)))
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut table = self.pins.table.lock();
        // Nobody waits unless some pin is exclusive.
        let is_awaited = !table.exclusive.is_empty();
        table.shared.remove(&self.number);
        table.exclusive.remove(&self.number);
        drop(table);
        if is_awaited {
            self.pins.released.notify_waiters();
        }
    }
}

impl Volume {
    /// Pins what `find` gives. That can move while the call waits.
    async fn pin_found(&self, is_exclusive: bool, find: impl Fn() -> Vec<Path>) -> Pin {
        loop {
            let pin = self.names.pins.take(find(), is_exclusive).await;
            if pin.is_for(&find()) {
                return pin;
            }
        }
    }

    /// A directory that has lost its name may still be listed by it.
    fn names_of(&self, ino: u64) -> Vec<Path> {
        let inodes = &mut self.state.lock().inodes;
        let inode = inodes.get(ino).ok().filter(|inode| inode.is_named() || inode.stat.is_dir());
        inode
            .into_iter()
            .flat_map(|it| [&it.stat].into_iter().chain(&it.linked_names))
            .map(|it| it.path.clone())
            .collect()
    }

    /// The path, with the other names of the inode that is there.
    fn with_linked_names(&self, path: Option<Path>) -> Vec<Path> {
        let ino = path.as_ref().and_then(|path| self.state.lock().inodes.at(path));
        ino.map_or_else(|| Vec::from_iter(path), |ino| self.names_of(ino))
    }

    /// Until the result is dropped, this mount neither moves the inode nor changes its names.
    pub(in crate::volume) async fn pin(&self, ino: u64) -> Pin {
        self.pin_found(false, || self.names_of(ino)).await
    }

    /// Likewise for whatever has `name` in `parent`.
    pub(in crate::volume) async fn pin_name(&self, parent: u64, name: &OsStr) -> Pin {
        self.pin_found(false, || self.with_linked_names(self.path_in(parent, name))).await
    }

    pub(super) async fn pin_path(&self, path: &Path) -> Pin {
        self.pin_found(false, || self.with_linked_names(Some(path.clone()))).await
    }

    /// For a change to these names, and to those of `ino`. No other call uses them meanwhile, or anything below them.
    pub(super) async fn pin_alone(&self, names: &[(u64, &OsStr)], ino: Option<u64>) -> Pin {
        let find = || {
            let named =
                names.iter().flat_map(|&(parent, name)| self.with_linked_names(self.path_in(parent, name)));
            named.chain(ino.into_iter().flat_map(|ino| self.names_of(ino))).collect()
        };
        self.pin_found(true, find).await
    }

    /// Waits for all calls that are using a path.
    pub(in crate::volume) async fn pin_all(&self) -> Pin {
        self.names.pins.take(vec![Path::default()], true).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_what_lies_within_a_change_of_name_waits_for_it() {
        let pins = Arc::new(Pins::default());
        let take =
            |path: &str, is_exclusive| Box::pin(pins.take(vec![Path::dir(path).unwrap()], is_exclusive));
        let reader = take("a/b/file", false).now_or_never().unwrap();
        let mut renamer = take("a/b", true);
        assert!((&mut renamer).now_or_never().is_none());
        for (path, is_exclusive) in [("", false), ("a", false), ("a/bb", false), ("a/c", true)] {
            assert!(take(path, is_exclusive).now_or_never().is_some(), "{path}");
        }
        for (path, is_exclusive) in [("a/b", false), ("a/b/other", false), ("a", true), ("a/b/other", true)] {
            assert!(take(path, is_exclusive).now_or_never().is_none(), "{path}");
        }
        drop(reader);
        assert!(renamer.now_or_never().is_some());
    }
}
