//! Locks hold within a site, so a SQLite or LMDB database is written only at its [home](plait_model::writers::Writers::home).
//! Both are known by the bytes that they lock. See journal/databases.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use fuser::Errno;
use plait_client::{Attrs, Hold, Kind, LockKind, Path, Span, Stat};
use plait_model::lost::vacant;
use plait_model::origin;

use super::Target;
use super::shared_memory::{LMDB_IN_USE, LMDB_MAGIC, SQLITE_IN_USE};
use crate::backlog::{Edit, Witness};
use crate::errors::{Result, ensure, warn};
use crate::owners::Owner;
use crate::volume::Volume;

/// SQLite's locks. A writer takes the second, and then the other two before it changes the file. Without the second,
/// those roll a journal back.
const PENDING: Span = Span::new(1 << 30, 1 << 30, false);
const RESERVED: Span = Span::new(PENDING.first + 1, PENDING.first + 1, false);
const SHARED: Span = Span::new(PENDING.first + 2, PENDING.first + 511, false);

/// A SQLite database has this metadata while its home may be changing it. So other sites can tell a committed state,
/// whatever the journal mode.
const COMMITTING: &str = "plait.committing";

fn is(span: Span, lock: Span) -> bool {
    Span { exclusive: false, ..span } == lock
}

/// The path with another end.
fn sibling(path: &Path, end: &str, other: &str) -> Option<Path> {
    Path::file([path.as_bytes().strip_suffix(end.as_bytes())?, other.as_bytes()].concat()).ok()
}

fn refuse(path: &Path, why: &str, errno: Errno) -> Result<()> {
    warn(format!("{path:?} {why}"));
    Err(errno)
}

impl Volume {
    /// Follows the grant of `span`, which its caller takes back if this fails.
    pub(super) async fn admit_to_database(self: &Arc<Self>, target: Target, span: Span) -> Result<()> {
        let (LockKind::Bytes, ino) = target else { return Ok(()) };
        if is(span, SHARED) || (span.exclusive && (is(span, PENDING) || is(span, RESERVED))) {
            self.admit_to_sqlite(target, span).await
        } else if is(span, SQLITE_IN_USE) {
            self.refuse_foreign_part(self.path_of(ino)?.and_then(|path| sibling(&path, "-shm", "-wal"))).await
        } else if is(span, LMDB_IN_USE) {
            self.admit_to_lmdb(ino).await
        } else {
            Ok(())
        }
    }

    fn is_foreign(&self, stat: &Stat) -> bool {
        stat.writers.home.is_some_and(|home| Some(home) != self.session.site_id())
    }

    async fn foreign_file(&self, path: Option<Path>) -> Result<Option<Stat>> {
        let Some(path) = path else { return Ok(None) };
        let found = self.look(&path, |_, found| found).await?;
        Ok(found.filter(|stat| stat.kind == Kind::File && stat.size > 0 && self.is_foreign(stat)))
    }

    async fn admit_to_sqlite(self: &Arc<Self>, target @ (_, ino): Target, span: Span) -> Result<()> {
        let node = {
            let _pin = self.pin(ino).await;
            self.node(ino).await?
        };
        let (stat, is_recovery) = (&node.stat, !self.holds(target, RESERVED));
        match span.exclusive {
            _ if node.links == 0 => Ok(()),
            false if self.is_foreign(stat) => self.admit_foreign_reader(target, stat).await,
            false => Ok(()),
            // A reader has taken the home's journal for a crashed one. It tries again.
            true if self.is_foreign(stat) && is_recovery => Err(Errno::EAGAIN),
            true if self.is_foreign(stat) => refuse(
                &stat.path,
                "is a SQLite database of another site; write it there, or replace it here with a copy",
                Errno::EPERM,
            ),
            true if is(span, SHARED) => self.begin_commit(ino, stat.size == 0).await,
            true if is_recovery && !stat.meta.contains_key(COMMITTING) => {
                self.refuse_foreign_part(sibling(&stat.path, "", "-journal")).await
            }
            true => Ok(()),
        }
    }

    /// Whether a program here has all of `lock` to itself.
    fn holds(&self, target: Target, lock: Span) -> bool {
        self.locks
            .is_held(target, |_, span| span.exclusive && span.first <= lock.first && lock.last <= span.last)
    }

    /// If two sites have each made the database, the loser's journal must not be applied to the winner's file.
    async fn refuse_foreign_part(&self, journal: Option<Path>) -> Result<()> {
        let Some(Stat { path, .. }) = self.foreign_file(journal).await? else { return Ok(()) };
        let why =
            "belongs to a database that another site has made under the same name; if it stays, move it away";
        refuse(&path, why, Errno::EBUSY)
    }

    /// The home does not wait for this reader, whose reads therefore fail once the file has changed.
    async fn admit_foreign_reader(&self, target @ (_, ino): Target, stat: &Stat) -> Result<()> {
        const VERSIONS: std::ops::Range<u64> = 18..20;
        let version = self.version_now(ino).await?;
        if version.clone().read(VERSIONS, None).await? == [2, 2][..] {
            let why =
                "is a SQLite database in WAL mode of another site; use it there, or use a rollback journal";
            return refuse(&stat.path, why, Errno::EPERM);
        }
        ensure(version.matches(stat) && !stat.meta.contains_key(COMMITTING), Errno::EAGAIN)?;
        let (mut all, state) = (self.locks.held.lock(), (stat.lineage, stat.size));
        let held = all.get_mut(&target).ok_or(Errno::ENOLCK)?;
        ensure(*held.committed.get_or_insert(state) == state, Errno::EAGAIN)
    }

    /// Fails if the file is not in the state in which its readers have locked it.
    pub(super) fn check_committed(&self, ino: u64, stat: &Stat) -> Result<()> {
        let committed = self.locks.held.lock().get(&(LockKind::Bytes, ino)).and_then(|held| held.committed);
        match committed.is_none_or(|state| state == (stat.lineage, stat.size)) {
            true => Ok(()),
            false => refuse(
                &stat.path,
                "was changed by its own site during a transaction here; try again, or read a snapshot",
                Errno::ENOLCK,
            ),
        }
    }

    /// Two sites that each create a file share it, and their pages would mix. So an empty one is first put anew: the
    /// later put wins, and keeps the other as a lost write. It has the same identity, so open files go on with it.
    async fn begin_commit(self: &Arc<Self>, ino: u64, is_empty: bool) -> Result<()> {
        let _pin = self.pin(ino).await;
        if !is_empty {
            return self.mark_committing(ino, true);
        }
        let claim = self.claim_to_change(ino, Hold::Shared, true).await?;
        let begun = self.state.lock().inodes.get(ino)?.writes.written();
        self.stamped(begun).await;
        let node = self.node(ino).await?;
        ensure(!self.is_foreign(&node.stat), Errno::EPERM)?;
        if let Some(identity) = node.stat.identity_abroad().filter(|_| node.stat.size == 0 && node.links == 1)
        {
            let mut attrs = Attrs { mtime: None, ..node.stat.attrs() };
            origin::insert(&mut attrs.meta, identity, None);
            vacant::insert_unique(&mut attrs.meta, self.session.id());
            let (state, put) = (&mut *self.state.lock(), Edit::Put(attrs, Vec::new()));
            self.queue(state, &node.stat.path, None, Witness::File(ino), put)?;
            state.inodes.get(ino)?.stat.lineage.born = crate::predict::UNSTAMPED;
        }
        self.mark_committing(ino, true)?;
        futures::try_join!(self.release_changed(ino, claim), self.announce_file(ino)).map(drop)
    }

    fn mark_committing(&self, ino: u64, is_set: bool) -> Result<()> {
        let meta = BTreeMap::from([(COMMITTING.into(), is_set.then(String::new))]);
        let state = &mut *self.state.lock();
        match state.inodes.get(ino)?.is_named() {
            true => self.queue_for(state, ino, Edit::SetAttrs { mode: None, mtime: None, meta }),
            false => Ok(()),
        }
    }

    /// Comes before those owners give up their sole right to `span`.
    pub(super) fn end_commit(&self, target: Target, whose: impl Fn(Owner) -> bool, span: Span) {
        let is_writer = |owner, held: Span| {
            whose(owner) && held.exclusive && held.last == SHARED.last && held.first >= PENDING.first
        };
        if target.0 == LockKind::Bytes && span.overlaps(&SHARED) && self.locks.is_held(target, is_writer) {
            // After a write that was refused the mark stays, as it should.
            _ = self.mark_committing(target.1, false);
        }
    }

    async fn admit_to_lmdb(&self, ino: u64) -> Result<()> {
        const MAGIC_AT: u64 = 16;
        let data = |path| sibling(&path, "lock.mdb", "data.mdb").or_else(|| sibling(&path, "-lock", ""));
        let Some(Stat { path, .. }) = self.foreign_file(self.path_of(ino)?.and_then(data)).await? else {
            return Ok(());
        };
        let start = self.session.latest().read(&path, MAGIC_AT, Some(4)).await.map_err(super::lock_errno)?;
        if start.data != LMDB_MAGIC.to_ne_bytes()[..] {
            return Ok(());
        }
        let why = "is an LMDB database of another site; use it there, replace it here with a copy or, if nobody writes, open it without its lock";
        refuse(&path, why, Errno::EPERM)
    }

    /// If `path` is a further file of a database that a program here has locked, the attributes of the put that
    /// creates it. Like the database, it must not mix with another site's.
    pub(in crate::volume) fn part_of_database(&self, path: &Path, mode: u16) -> Option<Attrs> {
        let is_locked = |path: Option<Path>, lock: Span| {
            let ino = path.and_then(|path| self.state.lock().inodes.at(&path));
            let is_it = |_, span: Span| span.last == lock.last && span.first <= lock.first;
            ino.is_some_and(|ino| self.locks.is_held((LockKind::Bytes, ino), is_it))
        };
        let mut attrs = Attrs { mode: Some(mode), ..Attrs::default() };
        if crate::cache::split(path).1 == b"lock.mdb" {
            return Some(attrs);
        } else if self.locks.held.lock().is_empty() {
            return None;
        }
        let lmdb_lock = sibling(path, "data.mdb", "lock.mdb").or_else(|| sibling(path, "", "-lock"));
        if is_locked(sibling(path, "-wal", ""), SHARED) || is_locked(lmdb_lock, LMDB_IN_USE) {
            vacant::insert_unique(&mut attrs.meta, self.session.id());
        } else if !is_locked(sibling(path, "-shm", ""), SHARED) {
            return None;
        }
        Some(attrs)
    }
}

/// Whether a program still reads under SQLite's shared lock.
pub(super) fn is_read(span: Span) -> bool {
    span.overlaps(&SHARED)
}
