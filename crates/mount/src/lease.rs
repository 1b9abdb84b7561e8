//! Lets the kernel use a look-up's attributes for the `stat` that caused it, which saves a round trip.
//!
//! Only an answer can show a program a newer state. So one inode at most has the lease, and it is
//! taken back before the next answer of any kind.
//!
//! A file that is read through the kernel's pages has a longer one, without which each `read` first asks for its
//! attributes. That is taken back before the first answer that follows a write which the session had not seen.

use std::sync::OnceLock;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use plait_client::Session;
use rustc_hash::FxHashSet;

/// The kernel rounds it up to a tick.
const SHORTEST: Duration = Duration::from_nanos(1);
/// How long `read` may go on from the kernel's pages before it asks whether the file has changed.
const FOR_READS: Duration = Duration::from_millis(10);

/// Counts the mount's answers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Answers(u64);

pub struct Lease {
    /// No lease is given until this is set.
    pub notifier: OnceLock<Notifier>,
    session: Session,
    state: Mutex<(Answers, Option<INodeNo>)>,
    /// The files with the longer lease, and the session's news when they got it.
    reading: Mutex<(FxHashSet<INodeNo>, u64)>,
}

impl Lease {
    pub fn new(session: Session) -> Self {
        let (notifier, state, reading) = Default::default();
        Self { notifier, session, state, reading }
    }

    /// Comes after [`Self::pass_on`], for attributes and pages that were current at the session's `news`.
    pub fn for_reads(&self, ino: INodeNo, news: u64) -> Duration {
        let (files, since) = &mut *self.reading.lock();
        if self.session.horizon().news != news {
            return Duration::ZERO;
        } else if std::mem::replace(since, news) != news {
            files.drain().for_each(|ino| self.revoke(ino));
        }
        files.insert(ino);
        FOR_READS
    }

    /// A handle of the file has been closed.
    pub fn end_reads(&self, ino: INodeNo) {
        let (files, _) = &mut *self.reading.lock();
        if files.remove(&ino) {
            self.revoke(ino);
        }
    }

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
        let (files, since) = &mut *self.reading.lock();
        if !files.is_empty() && self.session.horizon().news != *since {
            files.drain().for_each(|ino| self.revoke(ino));
        }
        let offered = offered.filter(|(_, since)| since == answers && self.notifier.get().is_some());
        (answers.0, *holder) = (answers.0 + 1, offered.map(|(ino, _)| ino));
        holder.map_or(Duration::ZERO, |_| SHORTEST)
    }

    /// Drops the inode's attributes, and those that are on their way to it. An inode that the kernel has
    /// yet to make misses this, so it is repeated when one is opened.
    pub fn revoke(&self, ino: INodeNo) {
        const NO_PAGES: i64 = -1;
        // It fails only once the mount is gone.
        let _ = self.notifier.get().map(|kernel| kernel.inval_inode(ino, NO_PAGES, 0));
    }
}
