//! The claims that each connection has just asked for. A write need not ask their panels again: no voter can have ended
//! a hold that is so young, and each has its bound on the write's time.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::Time;
use plait_protocol::Now;
use plait_protocol::wire::client::Op;
use plait_protocol::wire::locks::{Grant, LEASE, LockKey, LockKind, Telling, Version};

use crate::state::io::ConnId;

const YOUNG: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 100);

struct Want {
    version: Version,
    asked: Now,
    unasked_until: Time,
}

#[derive(Default)]
pub struct Recent(BTreeMap<(ConnId, LockKey), Want>);

impl Recent {
    /// A session names a version in its writes only once that is granted.
    pub fn note(&mut self, now: Now, conn: ConnId, key: LockKey, telling: &Telling) {
        if telling.want.is_some() && matches!(key.kind, LockKind::Name | LockKind::Tree) {
            let unasked_until = if key.kind == LockKind::Name { telling.unasked_until } else { Time::MAX };
            self.0.insert((conn, key), Want { version: telling.version, asked: now, unasked_until });
        } else if telling.held.is_empty() {
            self.0.remove(&(conn, key));
        }
    }

    /// Leaves the locks that the operation must ask about.
    pub fn strike(&self, now: Now, conn: ConnId, op: &mut Op) {
        let is_young = |&Grant { key, version }: &Grant| {
            let want = self.0.get(&(conn, key));
            want.is_some_and(|it| {
                it.version == version && now < it.asked + YOUNG && op.time <= it.unasked_until
            })
        };
        op.locks.retain(|grant| !is_young(grant));
    }

    pub fn tick(&mut self, now: Now) {
        self.0.retain(|_, want| now < want.asked + YOUNG);
    }
}
