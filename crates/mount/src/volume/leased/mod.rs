//! Lets the kernel keep names and attributes. It keeps no misses, since only their directory's lock could drop those.
//!
//! Two things must hold. The kernel has nothing older than what the mount has shown: a [`watch`] finds what has changed,
//! and that is [dropped](drops) before any newer answer. And it has nothing that another mount's finished call has
//! outdated: the mount holds read leases, which such a call [recalls](recalls).

mod answers;
mod drops;
mod kept;
mod moves;
mod recalls;
mod receipts;
mod unhash;
mod unwatched;
mod watch;

use std::time::Duration;

use parking_lot::Mutex;
use plait_client::{Path, ReadLeases, Scope, Session, Stat};
use plait_model::path::ancestors;
use tokio::sync::Notify;

pub use self::answers::Keep;
pub use self::kept::Kept;
pub use self::receipts::Asker;
use self::receipts::Receipts;
use self::unhash::Unhashing;
use super::{State, Volume};
use crate::cache::{Asked, parent_in};
use crate::errors::Result;

pub struct Leases {
    held: ReadLeases,
    wanted: Mutex<Vec<Scope>>,
    is_wanted: Notify,
    /// An answer waits for the watch.
    is_awaited: Notify,
    has_checked: Notify,
    has_asked: Notify,
    has_forgotten: Notify,
    receipts: Receipts,
    unhashing: Unhashing,
}

impl Leases {
    pub fn new(session: Session) -> Self {
        let (wanted, is_wanted, is_awaited, has_checked, has_asked, has_forgotten, receipts, unhashing) =
            Default::default();
        Self {
            held: ReadLeases::new(session),
            wanted,
            is_wanted,
            is_awaited,
            has_checked,
            has_asked,
            has_forgotten,
            receipts,
            unhashing,
        }
    }

    /// How long the lease lasts. It is asked for if that is due.
    fn using(&self, scope: Scope) -> Duration {
        if self.held.is_due(scope) {
            self.wanted.lock().push(scope);
            self.is_wanted.notify_one();
        }
        self.held.remaining(scope)
    }

    /// A directory's name is covered by either lease. It asks for the one that writers beside it do not recall.
    fn using_place(&self, dir: &[u8]) -> Duration {
        let among_entries = self.held.remaining(Scope::entries(parent_in(dir)));
        if among_entries > kept::LONGEST + kept::MARGIN {
            among_entries
        } else {
            among_entries.max(self.using(Scope::place(dir)))
        }
    }
}

/// What an answer is about.
#[derive(Clone, Copy)]
enum Subject<'a> {
    /// The name of a directory.
    Place(&'a [u8]),
    Entries(&'a [u8]),
}

impl<'a> Subject<'a> {
    fn name(state: &State, path: &'a Path) -> Self {
        match state.inodes.stat_at(path).is_some_and(Stat::is_dir) {
            true => Self::Place(path.as_bytes()),
            false => Self::Entries(parent_in(path.as_bytes())),
        }
    }

    /// The directories that must stay where they are.
    fn places(self) -> impl Iterator<Item = &'a [u8]> {
        let (Self::Place(dir) | Self::Entries(dir)) = self;
        std::iter::once(dir).filter(|dir| !dir.is_empty()).chain(ancestors(dir))
    }

    fn watch(self, state: &mut State) {
        self.places().for_each(|dir| state.cache.watched.add_place(dir));
        if let Self::Entries(dir) = self {
            state.cache.watched.add_entries(dir);
        }
    }
}

impl State {
    /// Whether the watch vouches that the inode at `dir` is still the directory there.
    fn is_in_place(&mut self, dir: &Path, now: Asked) -> bool {
        let Some(inode) = self.inodes.at(dir).and_then(|ino| self.inodes.get(ino).ok()) else { return false };
        let Some((Some(found), asked)) = self.cache.covered(dir, now) else { return false };
        let checked = inode.dir.anchor.as_ref().and_then(|anchor| anchor.checked);
        found.is_dir()
            && inode.stat.is_dir()
            && (found.lineage.born, found.mode) == (inode.stat.lineage.born, inode.stat.mode)
            && (found.last.is_some() || checked.is_some_and(|checked| checked.at >= asked))
    }

    fn displaced(&mut self, subject: Subject, now: Asked) -> impl Iterator<Item = Path> {
        subject.places().filter_map(|dir| Path::file(dir).ok()).filter(move |dir| !self.is_in_place(dir, now))
    }
}

impl Volume {
    /// How long no other mount can change the subject unheard. It is watched and leased from now on.
    fn lease(&self, state: &mut State, subject: Subject) -> Duration {
        let Some(leases) = &self.leases else { return Duration::ZERO };
        subject.watch(state);
        if state.cache.watched.run.is_none() {
            return Duration::ZERO;
        } else if !self.names.is_close_to_open() {
            return Duration::MAX;
        }
        let entries = if let Subject::Entries(dir) = subject {
            leases.using(Scope::entries(dir))
        } else {
            Duration::MAX
        };
        subject.places().map(|dir| leases.using_place(dir)).fold(entries, Duration::min)
    }

    /// Likewise, if the directories on the way are known to be in place too.
    fn lease_in_place(&self, state: &mut State, subject: Subject, now: Asked) -> Option<Duration> {
        let lease = self.lease(state, subject);
        (!lease.is_zero() && state.displaced(subject, now).next().is_none()).then_some(lease)
    }

    /// Comes before the site is asked about a name.
    pub(super) fn watch_name(&self, path: &Path) {
        if self.leases.is_some() {
            let state = &mut *self.state.lock();
            Subject::name(state, path).watch(state);
        }
    }

    /// Whether the cache, or else the site, has all that other mounts have finished at `path`.
    pub(super) fn has_leased(&self, path: &Path) -> bool {
        let (now, state) = (self.now(), &mut *self.state.lock());
        self.lease_in_place(state, Subject::name(state, path), now).is_some()
    }

    /// Likewise for all names in `dir`.
    pub(super) fn has_leased_entries(&self, dir: &Path) -> bool {
        let now = self.now();
        self.lease_in_place(&mut self.state.lock(), Subject::Entries(dir.as_bytes()), now).is_some()
    }

    /// Looks at the directories above `path` that keep its leases from counting. The kernel may not look them up again.
    pub(super) async fn check_above(&self, path: &Path) {
        let displaced: Vec<_> = {
            let (now, state) = (self.now(), &mut *self.state.lock());
            if state.cache.watched.remaining().is_zero() {
                return;
            }
            let then = state.last_checked(now);
            state.displaced(Subject::Entries(parent_in(path.as_bytes())), then).collect()
        };
        futures::future::join_all(displaced.iter().map(|dir| self.look(dir, |_, _| ())).collect::<Vec<_>>())
            .await;
    }

    /// Makes up for the look-up that the kernel has saved, if the lease on that name has been recalled since.
    pub(super) async fn catch_up_if_kept(&self, ino: u64) -> Result<()> {
        let path = self.path_of(ino)?.filter(|path| !path.is_root() && self.state.lock().kept.has(path));
        if let Some(path) = path.filter(|path| !self.has_leased(path)) {
            self.catch_up(&path, self.check_above(&path)).await?;
            self.node(ino).await?;
        }
        Ok(())
    }
}
