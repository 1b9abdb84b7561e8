//! Takes a name out of the kernel's cache, even against an answer that is still on its way.
//!
//! A program that has it open no longer finds its path. And it needs the directory's lock. If a request holds that and
//! waits for it, a new epoch ends all names at once. Where that cannot be done, the request gives way.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use plait_client::Path;
use tokio::sync::Notify;

use super::kept::Name;
use crate::cache::split;
use crate::errors::Result;
use crate::volume::{Node, Volume};

/// If unhashing takes longer, a request is taken to be in its way.
const BLOCKED_AFTER: Duration = Duration::from_millis(20);

/// The names under way, and what tells them of a new epoch.
#[derive(Default)]
pub struct Unhashing(Mutex<Vec<Arc<Entry>>>, Notify);

struct Entry {
    dir: u64,
    path: Path,
    /// Unless it can also end in another way.
    required_since: Option<Instant>,
    /// A listing that is taken in late gives its names the new epoch.
    ends_with_epoch: bool,
    /// An own call has reached it. Its path may also lead to another directory.
    is_denied: AtomicBool,
}

struct Listed<'a>(&'a Unhashing, Arc<Entry>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let all = &mut *self.0.0.lock();
        _ = all.iter().position(|it| Arc::ptr_eq(it, &self.1)).map(|at| all.swap_remove(at));
    }
}

impl Volume {
    /// True if it has worked, as it does if it `is_required`.
    pub(super) async fn unhash(&self, path: &Path, name: &Name, is_required: bool) -> bool {
        let Some((leases, kernel)) = self.leases.as_ref().zip(self.kernel.get().cloned()) else {
            return true;
        };
        // A look-up that found the same directory again would put it back.
        self.state.lock().cache.outdate(path);
        let (dir, required_since) = (name.parent, is_required.then(Instant::now));
        let (ends_with_epoch, new_epoch) = (!name.name.await_listing(), leases.unhashing.1.notified());
        let listed = Listed(
            &leases.unhashing,
            Arc::new(Entry {
                dir,
                path: path.clone(),
                required_since,
                ends_with_epoch,
                is_denied: false.into(),
            }),
        );
        leases.unhashing.0.lock().push(listed.1.clone());
        let with_lock = async {
            if let Some(root) = self.root.get()
                && root.look_up_afresh(path).await
                && listed.1.is_denied.load(Relaxed)
            {
                return true;
            } else if is_required {
                // No path leads there. Unlike a call, this cannot be killed while it waits.
                let name = OsStr::from_bytes(split(path).1).to_owned();
                _ = tokio::task::spawn_blocking(move || kernel.inval_entry(INodeNo(dir), &name)).await;
            }
            is_required
        };
        tokio::select! {
            has_worked = with_lock => has_worked,
            () = new_epoch, if ends_with_epoch => true,
        }
    }

    /// What a look-up answers if it must give way. On `ESTALE` the kernel frees the lock and tries again.
    pub fn give_way<T>(&self, found: Result<(Node, T)>) -> Result<(Node, T)> {
        let (node, rest) = found.map_err(|_| Errno::ESTALE)?;
        // A directory that the kernel has already shows nothing new, and an error would unhash it.
        if node.stat.is_dir() && self.state.lock().inodes.get(node.ino)?.lookups() > 1 {
            return Ok((node, rest));
        }
        self.forget(node.ino, 1);
        Err(Errno::ESTALE)
    }

    /// Whether an own call is to be told that the name is missing.
    pub fn denies(&self, parent: u64, name: &OsStr) -> bool {
        let Some(all) = self.leases.as_ref().map(|leases| leases.unhashing.0.lock()) else { return false };
        let entries = all.iter().filter(|it| (it.dir, split(&it.path).1) == (parent, name.as_bytes()));
        entries.inspect(|it| it.is_denied.store(true, Relaxed)).count() > 0
    }

    /// Like [`Self::drop_older`], for a request that may hold the locks of some directories. False if it must give way.
    pub async fn drop_older_holding(&self, is_held: impl Fn(u64) -> bool) -> bool {
        let Some(leases) = &self.leases else { return true };
        let is_blocked = |it: &&Arc<Entry>| {
            is_held(it.dir) && it.required_since.is_some_and(|it| it.elapsed() > BLOCKED_AFTER)
        };
        let begin_epoch = || self.kernel.get().is_some_and(|kernel| kernel.inc_epoch().is_ok());
        let blocks = async {
            loop {
                tokio::time::sleep(BLOCKED_AFTER).await;
                match leases.unhashing.0.lock().iter().find(is_blocked) {
                    Some(it) if it.ends_with_epoch && begin_epoch() => leases.unhashing.1.notify_waiters(),
                    Some(_) => break,
                    None => {}
                }
            }
        };
        tokio::select! {
            biased;
            () = self.drop_older() => true,
            () = blocks => false,
        }
    }
}
