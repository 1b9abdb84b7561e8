//! Placed containers in a site's status.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Status;
use crate::topology::{Departure, ZoneId};
use crate::{Container, NodeId, SiteId, Topology};

/// Containers that share their sites.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Placed {
    /// The label of their metrics.
    pub placement: ZoneId,
    /// Those that the client may read.
    pub containers: Vec<String>,
    pub sites: Vec<String>,
    pub is_here: bool,
    /// The site was once taken away. A client clears this, unless nodes with older disks have kept their copies.
    pub has_old_copies: bool,
    /// Of those containers alone. A client adds it, if their nodes answer.
    pub status: Option<Status>,
}

impl Placed {
    pub fn all(topology: &Topology, here: SiteId) -> Vec<Placed> {
        let placed = topology.zones().map(|(id, zone)| Placed {
            placement: id,
            containers: zone.containers.iter().map(ToString::to_string).collect(),
            sites: topology.sites_of(id).map(|site| site.name.clone()).collect(),
            is_here: topology.id_in(id, here).is_some(),
            has_old_copies: topology.departures(here).any(|(it, _)| it.zone == id),
            status: None,
        });
        placed.collect()
    }
}

/// What a site has of placed containers outside their zones. No other site has that, and no inventory of a zone counts it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leftovers {
    /// The nodes that answered, and the old copies that each keeps.
    pub old_copies: BTreeMap<NodeId, BTreeSet<Departure>>,
    /// The placed containers that may have misplaced files there. `None` if no node could say.
    pub misplaced: Option<BTreeSet<Container>>,
}

impl Leftovers {
    pub fn is_kept(&self, departure: Departure) -> bool {
        self.old_copies.values().any(|kept| kept.contains(&departure))
    }
}

impl Status {
    /// Makes it speak for the containers of another zone of the site too. The floor and the shards stay its own.
    pub fn absorb(&mut self, other: Status) {
        self.publishing &= other.publishing;
        self.caught_up &= other.caught_up;
        self.index_complete &= other.index_complete;
        self.floor.sure &= other.floor.sure;
        self.floor.unreached |= other.floor.unreached;
        self.waiting = self.waiting.or(other.waiting);
        self.topology_version = self.topology_version.min(other.topology_version);
        // Nothing that has only one site is ever flushed.
        self.unflushed_bytes += if other.links.is_empty() { 0 } else { other.unflushed_bytes };
        self.short_of_copies_bytes += other.short_of_copies_bytes;
        self.gone_bytes += other.gone_bytes;
        self.declared_bytes += other.declared_bytes;
        for (own, theirs) in [(&mut self.hiding, other.hiding), (&mut self.unheard, other.unheard)] {
            own.retain(|node| !theirs.contains(node));
            own.extend(theirs);
        }
        self.held_back.extend(other.held_back);
        self.stranded.extend(other.stranded);
        self.dropped.extend(other.dropped);
        self.unshown.extend(other.unshown);
        self.missing.extend(other.missing);
        self.gaps.extend(other.gaps);
        self.ended.extend(other.ended);
        for (own, theirs) in [(&mut self.voided, other.voided), (&mut self.unsaved, other.unsaved)] {
            *own = own.take().zip(theirs).map(|(own, theirs)| [own, theirs].concat());
        }
        self.conflicts = self.conflicts.zip(other.conflicts).map(|(own, theirs)| own + theirs);
        self.conflicts_in.extend(other.conflicts_in);
        for node in other.nodes {
            let Some(own) = self.nodes.iter_mut().find(|it| it.name == node.name) else { continue };
            own.in_doubt |= node.in_doubt;
            own.held_bytes += node.held_bytes;
            own.freed_bytes += node.freed_bytes;
        }
        for link in other.links {
            let Some(own) = self.links.iter_mut().find(|it| it.site == link.site) else {
                self.links.push(link);
                continue;
            };
            let longer = |own: Option<f64>, theirs| own.zip(theirs).map(|(own, theirs)| own.max(theirs));
            (own.silent_s, own.lag_s) = (longer(own.silent_s, link.silent_s), longer(own.lag_s, link.lag_s));
            own.reachable &= link.reachable;
            own.lacks_majority |= link.lacks_majority;
            own.is_one_way |= link.is_one_way;
            own.lag_bytes += link.lag_bytes;
            own.lead_bytes += link.lead_bytes;
        }
    }

    /// What the site's disks hold together.
    pub fn held_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.held_bytes).sum()
    }
}
