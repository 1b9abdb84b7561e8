//! The file system's operations, in terms of inode numbers and the session.
//!
//! An operation may be dropped wherever it waits, so each changes the state in one step.

mod attrs;
mod closes;
mod ends;
mod fence;
mod files;
mod implicit;
mod listing;
mod locks;
mod names;
mod pages;
mod pump;
mod shifts;
mod space;
mod successors;
#[cfg(test)]
mod tests;
mod twins;
mod xattrs;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use fuser::{AccessFlags, Errno, Notifier};
use parking_lot::Mutex;
use plait_client::{Path, Session, Stat};
use plait_model::Time;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, RwLock, watch};

pub use self::attrs::Changes;
pub use self::closes::Closes;
use self::fence::Fence;
pub use self::files::OpenFile;
pub use self::listing::OpenDir;
use self::locks::Locks;
pub use self::locks::{Obstacle, Target};
pub use self::pages::Caching;
use self::pages::Pages;
use self::pump::Progress;
pub use self::space::Space;
pub use self::xattrs::awaited_by;
use crate::backlog::Backlog;
use crate::cache::{Asked, Cache, parent_of};
use crate::errors::{Result, ensure, errno};
use crate::inodes::{Inode, Inodes, ROOT};
use crate::place::Root;
use crate::scratch::ScratchDir;
use crate::streams::Streams;
use crate::turns::Turns;

/// The longest name that can be made. Longer ones that other interfaces made can be used.
pub const NAME: usize = 255;

/// A directory up to about this long is listed when several of its names are asked for.
const INSTEAD_OF_STATS: usize = 2000;

pub struct State {
    pub cache: Cache,
    pub inodes: Inodes,
    pub last_used: Instant,
    backlog: Backlog,
    /// By inode, for the files that are open for reading.
    pages: FxHashMap<u64, Pages>,
    /// The first write that the site refused.
    refusal: Option<String>,
    refusals: u64,
    fence: Fence,
    closed: bool,
}

pub struct Volume {
    pub session: Session,
    pub state: Mutex<State>,
    /// Told whenever the site is asked something.
    pub used: Notify,
    pub kernel: OnceLock<Notifier>,
    /// Never set behind a descriptor.
    pub root: OnceLock<Root>,
    /// Without one, a file that has no name cannot be written.
    scratch: Option<ScratchDir>,
    /// The session's news up to which the kernel's pages are known to be current.
    pages_checked: tokio::sync::Mutex<u64>,
    streams: Arc<Streams>,
    /// Whether modes are checked here: root needs no check, and a shared mount leaves it to the kernel.
    checks_modes: bool,
    /// Held shared while an inode's path is in use, and alone while paths change under open files.
    paths: Arc<RwLock<()>>,
    turns: Turns,
    locks: Locks,
    /// `None` without close-to-open.
    closes: Option<Closes>,
    queued: Notify,
    progress: watch::Sender<Progress>,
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
            backlog: Backlog::default(),
            pages: FxHashMap::default(),
            refusal: None,
            refusals: 0,
            fence: Fence::default(),
            closed: false,
        };
        Self {
            session,
            streams: Arc::new(streams),
            state: Mutex::new(state),
            used: Notify::new(),
            kernel: OnceLock::new(),
            root: OnceLock::new(),
            scratch: ScratchDir::open().ok(),
            pages_checked: Default::default(),
            checks_modes: private && !rustix::process::geteuid().is_root(),
            paths: Arc::default(),
            turns: Turns::default(),
            locks: Locks::default(),
            closes,
            queued: Notify::new(),
            progress: watch::Sender::default(),
        }
    }

    fn now(&self) -> Asked {
        let acknowledged = self.progress.borrow().acknowledged;
        Asked { at: Instant::now(), horizon: self.session.horizon(), acknowledged }
    }

    /// Prepares to ask the site about something that the operations up to `written` changed.
    async fn ask_after(&self, written: u64) -> Asked {
        self.used.notify_one();
        self.acknowledged(written).await;
        self.now()
    }

    fn cached(&self, path: &Path) -> Option<Option<Stat>> {
        let now = self.now();
        let mut state = self.state.lock();
        state.last_used = now.at;
        if path.is_root() {
            return Some(state.inodes.get(ROOT).ok().map(|root| root.stat.clone()));
        }
        state.cache.stat(path, now)
    }

    async fn stat(&self, path: &Path) -> Result<Option<Stat>> {
        if let Some(stat) = self.cached(path) {
            return Ok(stat);
        }
        let dir = parent_of(path);
        if self.state.lock().cache.is_worth_listing(&dir, Instant::now()) {
            self.list_up_to(&dir, INSTEAD_OF_STATS).await?;
            if let Some(stat) = self.cached(path) {
                return Ok(stat);
            }
        }
        let written = self.state.lock().cache.written(path);
        let asked = self.ask_after(written).await;
        let stat = self.session.latest().stat_many([path]).await.map_err(errno)?.pop().flatten();
        self.state.lock().cache.learn(path, stat.clone(), asked);
        Ok(stat)
    }

    fn path_of(&self, ino: u64) -> Result<Option<Path>> {
        let mut state = self.state.lock();
        let inode = state.inodes.get(ino)?;
        Ok(inode.is_named().then(|| inode.stat.path.clone()))
    }

    /// The path of `name` by what is known of `parent`.
    fn path_in(&self, parent: u64, name: &OsStr) -> Option<Path> {
        self.path_of(parent).ok()??.join(name.as_bytes()).ok()
    }

    /// Brings the inode at `path` up to date, and in the same step gives `then` what is there.
    async fn look<T>(&self, path: &Path, then: impl FnOnce(&mut Inodes, Option<Stat>) -> T) -> Result<T> {
        if let Some(found) = self.cached(path) {
            let state = &mut *self.state.lock();
            if state.inodes.stat_at(path) == found.as_ref() && !self.may_have_double(state, path) {
                return Ok(then(&mut state.inodes, found));
            }
        }
        let mut turn = self.turns.take(path).await;
        if let Some(found) = turn.shared() {
            return Ok(then(&mut self.state.lock().inodes, found));
        }
        let (asked, known) = (Instant::now(), self.state.lock().inodes.at(path));
        let found = self.stat(path).await?;
        let mut is_touched = false;
        if let Some((ino, found)) = known.zip(found.as_ref()) {
            self.yield_to_successor(ino, found).await?;
            is_touched = self.is_touched(ino, Some(found)).await?;
        }
        turn.share(asked, found.clone());
        let inodes = &mut self.state.lock().inodes;
        if let Some(ino) = known {
            inodes.observe_with(ino, path, found.as_ref(), is_touched);
        }
        Ok(then(inodes, found))
    }

    /// The inode's present state, or its last one if it is a file that has lost its name.
    async fn node_or_last(&self, ino: u64) -> Result<Node> {
        let describe = |inodes: &mut Inodes, path: Option<&Path>, is_found: bool| {
            let inode = inodes.get(ino)?;
            if inode.is_named() && path != Some(&inode.stat.path) {
                // That name has gone, and it has another.
                return Ok(None);
            }
            let is_missing = if inode.is_named() {
                !is_found
            } else {
                inode.is_gone() && inode.stat.is_dir() && !inode.is_listed_by_path()
            };
            ensure(!is_missing, Errno::ESTALE)?;
            Ok(Some(Node::of(ino, inode)))
        };
        loop {
            let node: Result<_> = match self.path_of(ino)? {
                Some(path) => {
                    self.look(&path, |inodes, found| describe(inodes, Some(&path), found.is_some())).await?
                }
                None => describe(&mut self.state.lock().inodes, None, false),
            };
            if let Some(node) = node? {
                return Ok(node);
            }
        }
    }

    /// The state of an inode that is to be used. `ESTALE` makes the kernel resolve the caller's path afresh.
    async fn node(&self, ino: u64) -> Result<Node> {
        let node = self.node_or_last(ino).await?;
        ensure(node.links > 0 || !self.state.lock().inodes.get(ino)?.is_gone(), Errno::ESTALE).map(|()| node)
    }

    /// The directory `parent`, if the caller may use it so, and the path of `name` in it.
    async fn child(&self, parent: u64, name: &OsStr, access: AccessFlags) -> Result<(Stat, Path)> {
        let Node { stat: dir, links, .. } = match self.node(parent).await {
            Err(Errno::ESTALE) => return Err(self.missing_from(parent).await),
            found => found?,
        };
        ensure(links > 0, Errno::ENOENT)?;
        self.permit(&dir, access | AccessFlags::X_OK)?;
        let path = dir.path.join(name.as_bytes()).map_err(|_| Errno::ENAMETOOLONG)?;
        Ok((dir, path))
    }

    /// The mount's user owns every file, so only the owner's bits count.
    fn permit(&self, stat: &Stat, access: AccessFlags) -> Result<()> {
        let granted = AccessFlags::from_bits_truncate((stat.mode >> 6).into());
        ensure(!self.checks_modes || granted.contains(access), Errno::EACCES)
    }
}
