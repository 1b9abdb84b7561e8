//! The claims that each connection has just asked for. A write need not ask their voter groups again, since no voter can have
//! ended a hold that is so young. If the write is then held up, the next holder [waits](super::pending_writes) for it.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::Time;
use plait_protocol::Now;
use plait_protocol::wire::client::Op;
use plait_protocol::wire::locks::{Grant, LEASE, LockKey, LockKind, Telling, Version};

use crate::state::io::ConnId;

pub const YOUNG: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 100);

struct Want {
    version: Version,
    young_until: Now,
    /// The voter group makes the next holder's writes sort after this.
    latest_write: Time,
}

#[derive(Default)]
pub struct Recent(BTreeMap<(ConnId, LockKey), Want>);

impl Recent {
    /// A session names a version in its writes only once that is granted.
    pub fn note(&mut self, now: Now, conn: ConnId, key: LockKey, telling: &Telling) {
        let latest_write = match (key.kind, telling.want) {
            (LockKind::Tree, Some(want)) if !want.exclusive => Time::MAX,
            (LockKind::Name, Some(_)) => telling.unasked_until,
            _ if telling.held.is_empty() => {
                self.0.remove(&(conn, key));
                return;
            }
            _ => return,
        };
        self.0.insert((conn, key), Want { version: telling.version, young_until: now + YOUNG, latest_write });
    }

    /// Leaves the locks that the operation must ask about.
    pub fn strike(&self, now: Now, conn: ConnId, op: &mut Op) {
        let is_young = |grant: &Grant| {
            let want = self.0.get(&(conn, grant.key)).filter(|want| want.version == grant.version);
            want.is_some_and(|want| now < want.young_until && op.time <= want.latest_write)
        };
        op.locks.retain(|grant| !is_young(grant));
    }

    pub fn tick(&mut self, now: Now) {
        self.0.retain(|_, want| now < want.young_until);
    }
}
