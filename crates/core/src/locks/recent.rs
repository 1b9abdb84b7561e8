//! The shares of directories that each connection has just asked for. A write need not ask their panels again, since no
//! voter can have ended a hold that is so young. It still asks about its names, so a node that is cut off stores nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_protocol::Now;
use plait_protocol::wire::client::Op;
use plait_protocol::wire::locks::{Grant, LEASE, LockKey, LockKind, Span, Telling, Version};

use crate::state::io::ConnId;

const YOUNG: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 100);

#[derive(Default)]
pub struct Recent(BTreeMap<(ConnId, LockKey), (Version, Now)>);

impl Recent {
    /// A session names a version in its writes only once that is granted.
    pub fn note(&mut self, now: Now, conn: ConnId, key: LockKey, telling: &Telling) {
        if (key.kind, telling.want) == (LockKind::Tree, Some(Span::whole(false))) {
            self.0.insert((conn, key), (telling.version, now));
        } else if telling.held.is_empty() {
            self.0.remove(&(conn, key));
        }
    }

    /// Leaves the locks that the operation must ask about.
    pub fn strike(&self, now: Now, conn: ConnId, op: &mut Op) {
        let is_young = |grant: &Grant| {
            let want = self.0.get(&(conn, grant.key));
            want.is_some_and(|&(version, asked)| version == grant.version && now < asked + YOUNG)
        };
        op.locks.retain(|grant| !is_young(grant));
    }

    pub fn tick(&mut self, now: Now) {
        self.0.retain(|_, (_, asked)| now < *asked + YOUNG);
    }
}
