//! Lets the kernel use a look-up's attributes for the `stat` that caused it, which saves a round trip.
//!
//! Only an answer can show a program a newer state. So one inode at most has the lease, and it is
//! taken back before the next answer of any kind.

use std::sync::OnceLock;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;

/// The kernel rounds it up to a tick.
const SHORTEST: Duration = Duration::from_nanos(1);
/// The offset in a notice that leaves an inode its pages.
pub const NO_PAGES: i64 = -1;

/// Counts the mount's answers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Answers(u64);

#[derive(Default)]
pub struct Lease {
    /// No lease is given until this is set.
    pub notifier: OnceLock<Notifier>,
    state: Mutex<(Answers, Option<INodeNo>)>,
}

impl Lease {
    pub fn answers(&self) -> Answers {
        self.state.lock().0
    }

    /// Comes before every answer, and says how long the kernel may keep its attributes. That is zero
    /// unless they are `offered`: those of an inode, found after so many answers, and none has come since.
    pub fn pass_on(&self, offered: Option<(INodeNo, Answers)>) -> Duration {
        // The lock keeps other answers back until the old lease has ended.
        let (answers, holder) = &mut *self.state.lock();
        if let Some(ino) = holder.take() {
            self.revoke(ino);
        }
        let offered = offered.filter(|(_, since)| since == answers && self.notifier.get().is_some());
        (answers.0, *holder) = (answers.0 + 1, offered.map(|(ino, _)| ino));
        holder.map_or(Duration::ZERO, |_| SHORTEST)
    }

    /// Drops the inode's attributes, and those that are on their way to it. An inode that the kernel has
    /// yet to make misses this, so it is repeated when one is opened.
    pub fn revoke(&self, ino: INodeNo) {
        // It fails only once the mount is gone.
        let _ = self.notifier.get().map(|kernel| kernel.inval_inode(ino, NO_PAGES, 0));
    }
}
