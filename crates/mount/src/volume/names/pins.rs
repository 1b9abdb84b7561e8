//! Keeps the mount's own renames away from the paths that a call is using.
//!
//! A call holds one pin at a time.

use std::ffi::OsStr;

use tokio::sync::RwLockReadGuard;

use crate::volume::Volume;

pub type Pin<'a> = RwLockReadGuard<'a, ()>;

impl Volume {
    /// Until the result is dropped, this mount neither moves the inode nor changes its names.
    pub(in crate::volume) async fn pin(&self, _ino: u64) -> Pin<'_> {
        self.pin_all().await
    }

    /// Likewise for whatever has `name` in `parent`.
    pub(in crate::volume) async fn pin_name(&self, _parent: u64, _name: &OsStr) -> Pin<'_> {
        self.pin_all().await
    }

    pub(in crate::volume) async fn pin_all(&self) -> Pin<'_> {
        self.names.paths.read().await
    }
}
