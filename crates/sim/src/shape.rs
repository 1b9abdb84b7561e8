//! The cluster that a run starts with.

use std::time::Duration;

use plait_model::topology::{Member, MemberState, Site};
use plait_model::{NodeId, SiteId, Topology};

pub const fn node(site: u8, number: u16) -> NodeId {
    NodeId { site: SiteId(site), number }
}

/// One site.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: u16,
    pub nodes_per_machine: u16,
    pub shards: u16,
    pub remote_copies: u8,
    /// The operator's cap on what it sends to each other site; zero for none.
    pub cap_mbit: u32,
    /// The first site's holds for all.
    pub retention: Duration,
    pub history: Duration,
}

impl Shape {
    /// A machine for each node, and two copies of everything.
    pub const fn of(nodes: u16) -> Self {
        Self {
            nodes,
            nodes_per_machine: 1,
            shards: 2,
            remote_copies: 2,
            cap_mbit: 0,
            retention: Duration::from_secs(600),
            history: Duration::ZERO,
        }
    }

    pub fn site(self, id: SiteId) -> Site {
        let nodes = (0..self.nodes).map(|number| member(node(id.0, number), number / self.nodes_per_machine));
        let Self { shards, remote_copies, .. } = self;
        Site { id, name: format!("s{}", id.0), shards, remote_copies, retired: false, nodes: nodes.collect() }
    }
}

pub(crate) fn member(node: NodeId, machine: u16) -> Member {
    let (address, machine) =
        (format!("s{}-{}", node.site.0, node.number), format!("m{}.{machine}", node.site.0));
    Member { number: node.number, address, machine, state: MemberState::Active }
}

pub(crate) fn topology(shapes: &[Shape]) -> Topology {
    let sites = (0..).zip(shapes).map(|(id, shape)| shape.site(SiteId(id))).collect();
    let mut topology = Topology { version: 1, sites, ..Topology::default() };
    for (from, shape) in (0..).zip(shapes) {
        let caps = (0..shapes.len() as u8)
            .filter(|&to| to != from)
            .filter_map(|to| Some(((SiteId(from), SiteId(to)), shape.cap_mbit.try_into().ok()?)));
        topology.wan.caps.extend(caps);
    }
    topology
}
