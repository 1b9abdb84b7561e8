//! The file system's operations, in terms of inode numbers and the session.
//!
//! The state has four owners, each with fields that only it can reach: [`names`], [`files`] for open files, [`writes`]
//! for those that are unconfirmed, and the [`Cache`], which [`cached`] fills.
//!
//! An operation may be dropped wherever it waits, so each changes the state in one step.

mod attrs;
mod cached;
mod files;
mod internal;
mod leased;
mod locks;
mod names;
mod ownership;
mod prefetch;
mod space;
#[cfg(test)]
mod tests;
mod writes;
mod xattrs;

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::Instant;

use fuser::{AccessFlags, Errno, Notifier};
use parking_lot::Mutex;
use plait_client::{Session, Stat};
use plait_model::Time;
use tokio::sync::Notify;

pub use self::attrs::Changes;
pub use self::files::OpenFile;
use self::files::{FileState, Files};
pub use self::leased::{Asker, Keep};
use self::leased::{Kept, Leases};
use self::locks::Locks;
pub use self::locks::{Obstacle, Target};
use self::names::Names;
pub use self::names::sources::Sources;
pub use self::names::{Closes, OpenDir, SAFE_COUNT};
use self::ownership::Ownership;
pub use self::ownership::User;
use self::prefetch::Prefetch;
pub use self::space::Space;
use self::writes::{WriteState, Writes};
pub use self::xattrs::awaited_by;
use crate::cache::Cache;
use crate::errors::{Result, ensure};
use crate::inodes::{Inode, Inodes};
use crate::place::Root;
use crate::streams::Streams;
use crate::turns::Turns;

/// The longest name that can be made. Longer ones that other interfaces made can be used.
pub const NAME: usize = 255;

pub struct State {
    pub cache: Cache,
    pub inodes: Inodes,
    pub last_used: Instant,
    pub kept: Kept,
    files: FileState,
    writes: WriteState,
}

pub struct Volume {
    pub session: Session,
    pub state: Mutex<State>,
    /// Told whenever the site is asked something.
    pub used: Notify,
    pub kernel: OnceLock<Notifier>,
    /// The FUSE device.
    pub device: OnceLock<OwnedFd>,
    /// Never set behind a descriptor.
    pub root: OnceLock<Root>,
    /// Whether modes are checked here: root needs no check, and a shared mount leaves it to the kernel.
    checks_modes: bool,
    pub ownership: Ownership,
    turns: Turns,
    /// `None` without read leases.
    leases: Option<Leases>,
    locks: Locks,
    names: Names,
    prefetch: Prefetch,
    files: Files,
    writes: Writes,
}

/// A file as the kernel is told of it.
pub struct Node {
    pub ino: u64,
    pub stat: Stat,
    /// How many names it has.
    pub links: u32,
    /// When it last got another. That moves its ctime, and no record of the old name says so.
    pub linked_at: Option<Time>,
}

impl Node {
    fn of(ino: u64, inode: &Inode) -> Self {
        Self { ino, stat: inode.stat.clone(), links: inode.links(), linked_at: inode.linked_at }
    }
}

impl Volume {
    pub fn new(session: Session, streams: Streams, private: bool, closes: Option<Closes>) -> Self {
        let state = State {
            cache: Cache::default(),
            inodes: Inodes::new(session.id()),
            last_used: Instant::now(),
            kept: Kept::default(),
            files: FileState::default(),
            writes: WriteState::default(),
        };
        Self {
            session,
            state: Mutex::new(state),
            used: Notify::new(),
            kernel: OnceLock::new(),
            device: OnceLock::new(),
            root: OnceLock::new(),
            checks_modes: private && !rustix::process::geteuid().is_root(),
            ownership: Ownership::new(!private),
            turns: Turns::default(),
            leases: None,
            locks: Locks::default(),
            names: Names::new(closes),
            prefetch: Prefetch::default(),
            files: Files::new(streams),
            writes: Writes::default(),
        }
    }

    pub fn with_leases(self) -> Self {
        Self { leases: Some(Leases::new(self.session.clone())), ..self }
    }

    /// In a private mount its user owns every file, so only the owner's bits count.
    fn permit(&self, stat: &Stat, access: AccessFlags) -> Result<()> {
        ensure(!(access.contains(AccessFlags::W_OK) && self.session.is_reader()), Errno::EACCES)?;
        let granted = AccessFlags::from_bits_truncate((stat.mode >> 6).into());
        ensure(!self.checks_modes || granted.contains(access), Errno::EACCES)
    }
}
