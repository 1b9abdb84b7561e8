//! Who owns a file. The mount's user does, unless the mount lets others in and the file's metadata names another.

use std::sync::Arc;

use fuser::Errno;
use plait_client::Stat;

use super::{Changes, Node, Volume};
use crate::errors::{Result, ensure};

/// The key in a file's metadata, whose value is `UID:GID`.
pub const OWNER: &str = "plait.owner";

#[derive(Clone, Copy, PartialEq)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
}

#[derive(Clone, Copy)]
pub struct Ownership {
    mounter: User,
    /// Others may use the mount, and the kernel checks their rights.
    is_shared: bool,
}

impl Ownership {
    pub fn new(is_shared: bool) -> Self {
        let (uid, gid) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        Self { mounter: User { uid, gid }, is_shared }
    }

    pub fn of(&self, stat: &Stat) -> User {
        let parse = |text: &String| {
            let (uid, gid) = text.split_once(':')?;
            Some(User { uid: uid.parse().ok()?, gid: gid.parse().ok()? })
        };
        stat.meta.get(OWNER).filter(|_| self.is_shared).and_then(parse).unwrap_or(self.mounter)
    }

    fn give(&self, stat: &Stat, to: User, changes: &mut Changes) {
        if to != self.of(stat) {
            changes.meta.insert(OWNER.into(), (to != self.mounter).then(|| format!("{}:{}", to.uid, to.gid)));
        }
    }
}

impl Volume {
    /// Adds a `chown` to `changes`. In a private mount it has no effect. Root's succeeds even there, since `tar` and
    /// `cp -a` expect it to.
    pub async fn chown(
        &self,
        ino: u64,
        uid: Option<u32>,
        gid: Option<u32>,
        changes: &mut Changes,
    ) -> Result<()> {
        let Ownership { mounter, is_shared } = self.ownership;
        let from = |old: User| User { uid: uid.unwrap_or(old.uid), gid: gid.unwrap_or(old.gid) };
        if !is_shared || uid.or(gid).is_none() {
            return ensure(mounter.uid == 0 || from(mounter) == mounter, Errno::EPERM);
        }
        let _pin = self.pin(ino).await;
        let stat = self.current_node(ino).await?.stat;
        self.ownership.give(&stat, from(self.ownership.of(&stat)), changes);
        Ok(())
    }

    /// Gives what has just been made to its maker. If it `is_open`, its `close` waits for that.
    pub async fn give_to(self: &Arc<Self>, maker: User, node: Node, is_open: bool) -> Result<Node> {
        let mut changes = Changes { is_write: is_open, ..Changes::default() };
        if self.ownership.is_shared {
            self.ownership.give(&node.stat, maker, &mut changes);
        }
        if changes.meta.is_empty() {
            return Ok(node);
        }
        self.setattr(node.ino, changes).await.inspect_err(|_| self.state.lock().inodes.forget(node.ino, 1))
    }
}
