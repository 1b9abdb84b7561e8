//! A node's side of the links to other sites: what it may send on each, and what it asks the cutter for.

mod awaited;
mod link;

use std::collections::{BTreeMap, BTreeSet};

use plait_model::{Container, LaneId, SiteId};
use plait_protocol::Now;
use plait_protocol::wire::patcher::Patcher;
use plait_protocol::wire::wan::Demands;

use self::awaited::Awaited;
pub use self::link::Link;

#[derive(Default)]
pub struct Wan {
    pub links: BTreeMap<SiteId, Link>,
    pub throttled_at: Option<Now>,
    /// Stand in for the connections that cutter calls take, to tell how short they are there.
    pub cutter_calls: BTreeMap<SiteId, Patcher>,
    pub awaited: Awaited,
    /// The containers that other members have said are placed, even in topologies that this node did not take.
    pub(super) heard_as_placed: BTreeSet<Container>,
    /// Those that are being placed, and of which sessions had sent bytes by then. No record may name these yet.
    pub uploading: BTreeSet<Container>,
}

impl Wan {
    pub fn link(&mut self, to: SiteId) -> &mut Link {
        self.links.entry(to).or_default()
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.links.values()
    }

    /// The shipper counts them afresh each time that it goes through its streams.
    pub fn forget_needs(&mut self) {
        self.links.values_mut().for_each(|link| link.needs = Default::default());
    }

    pub fn is_awaited(&self, lane: LaneId) -> bool {
        self.awaited.has(lane)
    }

    /// For a report. The next bandwidth shares apply to these.
    pub fn demands(&mut self, now: Now) -> Demands {
        self.links.iter_mut().map(|(&site, link)| (site, link.demands(now))).collect()
    }
}
