//! LMDB, and SQLite in WAL mode, keep their state in a shared mapping. Two mounts would each have their own, and damage
//! the database. Both hold a shared lock on one byte of that file while they use it, so a second mount is refused that.

use fuser::Errno;
use plait_client::{LockKind, Span};

use super::{Target, lock_errno};
use crate::errors::{Result, warn};
use crate::volume::Volume;

pub(super) const LMDB_IN_USE: Span = Span::new(0, 0, false);
pub(super) const LMDB_MAGIC: u32 = 0xBEEF_C0DE;
pub(super) const SQLITE_IN_USE: Span = Span::new(128, 128, false);

impl Volume {
    /// Follows the grant of `span`, so that of two mounts which come at once, at least one finds the other. One that
    /// was first is not asked again, since it would find the lock of a mount that is just being refused.
    pub(super) async fn refuse_second_mapping(&self, target @ (kind, ino): Target, span: Span) -> Result<()> {
        let path = self.state.lock().inodes.get(ino)?.stat.path.clone();
        let mark = Span { exclusive: false, ..span };
        let is_sqlite = mark == SQLITE_IN_USE && path.as_bytes().ends_with(b"-shm");
        let was_first = || self.locks.held.lock().get(&target).is_some_and(|it| it.first_use == Some(mark));
        if kind != LockKind::Bytes || !(is_sqlite || mark == LMDB_IN_USE) || was_first() {
            return Ok(());
        } else if span.exclusive || !self.is_held_elsewhere(target, span).await? || was_first() {
            self.locks.held.lock().entry(target).and_modify(|held| held.first_use = Some(mark));
            return Ok(());
        }
        let remedy = if is_sqlite {
            "use SQLite's rollback journal in place of WAL"
        } else if self.version_now(ino).await?.read(0..4, None).await? == LMDB_MAGIC.to_ne_bytes()[..] {
            "if nobody writes, open LMDB without its lock"
        } else {
            return Ok(());
        };
        warn(format!(
            "{path:?} is a database's shared memory, and another mount is using it; close it there, or {remedy}"
        ));
        Err(Errno::EBUSY)
    }

    async fn is_held_elsewhere(&self, target: Target, span: Span) -> Result<bool> {
        for key in self.keys_of(target).await?.all() {
            let alone = key.narrow(Span { exclusive: true, ..span });
            if self.session.test_lock(key.lock, alone).await.map_err(lock_errno)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
