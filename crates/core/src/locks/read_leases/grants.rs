//! The read leases that one voter has granted, and the recalls that keep it from granting more. They are only in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::cut::keep_highest;
use plait_model::{Cut, CutName, NodeId, Position, SessionId};
use plait_protocol::wire::read_leases::{LeaseId, LeaseVote, TERM};
use plait_protocol::{Now, ms};

/// A write that is not published by then is held back or lost, and no look-up waits for it.
const UNPUBLISHED: Duration = ms(600_000);
const MOST_LEASES: usize = 1 << 20;

#[derive(Default)]
pub struct Grants {
    /// Each with its holder's home node, and its end.
    leases: BTreeMap<(LeaseId, SessionId), (NodeId, Now)>,
    /// The writes that the floor may lack, and when the last was recalled.
    recalls: BTreeMap<(LeaseId, SessionId), (Vec<Position>, Now)>,
}

fn others<T>(
    all: &BTreeMap<(LeaseId, SessionId), T>,
    (lease, session): (LeaseId, SessionId),
) -> impl Iterator<Item = (SessionId, &T)> {
    let on_it = all.range((lease, 0)..=(lease, SessionId::MAX));
    on_it.map(|(&(_, other), it)| (other, it)).filter(move |&(other, _)| other != session)
}

impl Grants {
    pub fn take(&mut self, now: Now, key: (LeaseId, SessionId), home: NodeId, floor: CutName) -> LeaseVote {
        let is_contested = others(&self.recalls, key).next().is_some();
        if is_contested || self.leases.len() >= MOST_LEASES {
            return LeaseVote::Refused;
        }
        self.leases.insert(key, (home, now + TERM));
        LeaseVote::Granted(floor)
    }

    pub fn give_back(&mut self, key: (LeaseId, SessionId)) {
        self.leases.remove(&key);
    }

    pub fn recall(&mut self, now: Now, key: (LeaseId, SessionId), wrote: Option<Position>) -> LeaseVote {
        let (written, last) = self.recalls.entry(key).or_default();
        written.extend(wrote);
        keep_highest(written);
        *last = now;
        let holders = others(&self.leases, key).filter(|&(_, &(_, end))| end > now);
        LeaseVote::Holders(holders.map(|(holder, &(home, end))| (holder, home, end - now)).collect())
    }

    pub fn sweep(&mut self, now: Now, floor: Option<&Cut>) {
        self.leases.retain(|_, (_, end)| *end > now);
        self.recalls.retain(|_, (written, last)| {
            written.retain(|&position| floor.is_none_or(|floor| !floor.contains(position)));
            now < *last + if written.is_empty() { TERM / 2 } else { UNPUBLISHED }
        });
    }
}
