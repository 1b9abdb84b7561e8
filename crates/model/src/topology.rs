//! The sites and nodes of a cluster. Nodes pass the highest version on to each other.

mod placement;

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::placement::{
    Departure, MOST_ZONES_AT_A_SITE, Membership, MembershipState, Placement, Zone, ZoneId, room_needed,
    usable_room,
};
use crate::wan::Wan;
use crate::{LaneId, NodeId, Offset, SiteId, Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub version: u64,
    pub sites: Vec<Site>,
    /// Ranges of which an operator has declared every copy gone.
    pub lost: Vec<Lost>,
    pub wan: Wan,
    /// Sites that confirm no write and no flush, so that nothing new comes to rest on them while they are being retired.
    pub closed: BTreeSet<SiteId>,
    /// Lanes of retired sites whose rest an operator has stopped waiting for. Unlike a loss this changes no view: the
    /// logs that depend on that rest stay held back, and show if a copy of it returns.
    pub ended: BTreeSet<LaneId>,
    pub placement: Placement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub id: SiteId,
    pub name: String,
    /// How many ways the site's index is split.
    pub shards: u16,
    /// Copies that the site keeps of other sites' lanes: one or two.
    pub remote_copies: u8,
    /// A retired site keeps its id and name, and takes no part.
    pub retired: bool,
    pub nodes: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub number: u16,
    /// The `host:port` at which clients and other nodes reach it.
    pub address: String,
    /// Nodes with the same label share a machine, so their copies count once.
    pub machine: String,
    pub state: MemberState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    #[default]
    Active,
    /// Takes no new work, and its data is copied to other nodes.
    Draining,
    /// Keeps its number, and takes no part.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub lane: LaneId,
    pub range: Range<Offset>,
    /// Writers until then may have seen it: the latest time in any site's cut when it was declared. Zero if a release
    /// before 0.6.0 did that.
    pub time: Time,
}

impl Lost {
    /// The time of a range that no cut had at any site that was left.
    pub const NEVER_SHOWN: Time = 1;
}

impl Site {
    /// The nodes that take part, draining ones included.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, &Member)> + Clone {
        let taking_part = |member: &&Member| !self.retired && member.state != MemberState::Removed;
        self.nodes
            .iter()
            .filter(taking_part)
            .map(|member| (NodeId { site: self.id, number: member.number }, member))
    }

    pub fn member_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.members().map(|(node, _)| node)
    }
}

impl Topology {
    /// On how many machines `site` keeps the lanes of `author`. The oldest site stands in for a retired one, so every lane
    /// has a site with two copies, even if that is the only one or the others are still filling.
    pub fn copies_due(&self, site: &Site, author: SiteId) -> usize {
        let is_heir = || self.is_retired(author) && self.live_sites().all(|other| other.id >= site.id);
        if author == site.id || is_heir() { 2 } else { site.remote_copies.into() }
    }

    pub fn site(&self, id: SiteId) -> Option<&Site> {
        self.sites.iter().find(|site| site.id == id)
    }

    pub fn site_named(&self, name: &str) -> Option<&Site> {
        self.sites.iter().find(|site| site.name == name)
    }

    /// The sites that have not been retired.
    pub fn live_sites(&self) -> impl Iterator<Item = &Site> {
        self.sites.iter().filter(|site| !site.retired)
    }

    /// The nodes of all sites that take part.
    pub fn member_ids(&self) -> impl Iterator<Item = NodeId> {
        self.sites.iter().flat_map(Site::member_ids)
    }

    /// The node, if it takes part.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        let site = self.site(id.site).filter(|site| !site.retired)?;
        // Numbers usually equal places in the list.
        let usual = site.nodes.get(usize::from(id.number)).filter(|member| member.number == id.number);
        let member = usual.or_else(|| site.nodes.iter().find(|member| member.number == id.number))?;
        (member.state != MemberState::Removed).then_some(member)
    }

    /// Whether the node has been removed, or its site retired.
    pub fn is_removed(&self, id: NodeId) -> bool {
        let listed = |site: &Site| site.retired || site.nodes.iter().any(|member| member.number == id.number);
        self.member(id).is_none() && self.site(id.site).is_some_and(listed)
    }

    pub fn is_retired(&self, id: SiteId) -> bool {
        self.site(id).is_some_and(|site| site.retired)
    }

    pub fn retired_sites(&self) -> Vec<SiteId> {
        self.sites.iter().filter(|site| site.retired).map(|site| site.id).collect()
    }

    /// The name that operators use, such as `arden-0`.
    pub fn node_name(&self, id: NodeId) -> String {
        self.site(id.site).map_or_else(|| id.to_string(), |site| format!("{}-{}", site.name, id.number))
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        let (site, number) = name.rsplit_once('-')?;
        let (site, number) = (self.site_named(site)?, number.parse().ok()?);
        site.nodes.iter().any(|member| member.number == number).then_some(NodeId { site: site.id, number })
    }

    /// The lost range of `lane` that includes `offset`.
    pub fn lost_at(&self, lane: LaneId, offset: Offset) -> Option<&Lost> {
        self.lost.iter().find(|lost| lost.lane == lane && lost.range.contains(&offset))
    }

    /// The nodes that take part in both, and have another address in `new`.
    pub fn moved_in(&self, new: &Topology) -> impl Iterator<Item = NodeId> {
        let address = |topology: &Topology, node| topology.member(node).map(|member| member.address.clone());
        self.member_ids()
            .filter(move |&node| address(new, node).is_some_and(|it| Some(it) != address(self, node)))
    }

    /// The nodes that `new` adds to the sites that this one lists.
    pub fn joined_in(&self, new: &Topology) -> impl Iterator<Item = NodeId> {
        new.member_ids().filter(|&node| self.site(node.site).is_some() && self.member(node).is_none())
    }

    /// Refuses a topology that cannot be the next version.
    pub fn check_successor(&self, new: &Topology) -> Result<(), String> {
        new.check()?;
        if new.version <= self.version {
            return Err(format!("the cluster's topology is already at version {}", self.version));
        }
        self.check_kept_by(new)
    }

    /// Refuses a topology that forgets or takes back something that is for good.
    pub fn check_kept_by(&self, new: &Topology) -> Result<(), String> {
        if !new.lost.starts_with(&self.lost) || new.lost.iter().any(|lost| lost.range.is_empty()) {
            return Err("a range that was declared lost stays lost, and is not empty".into());
        }
        for site @ Site { name, .. } in &self.sites {
            let kept = new.site(site.id).filter(|kept| kept.name == *name);
            let kept = kept.ok_or(format!("site {name} must keep its entry, name and id"))?;
            if site.retired && !kept.retired {
                return Err(format!("site {name} is retired for good; add it again under a new name"));
            }
            for Member { number, state, .. } in &site.nodes {
                let flaw = match kept.nodes.iter().find(|member| member.number == *number) {
                    None => "must keep its entry; `plait admin remove` removes a node",
                    Some(member) if *state == MemberState::Removed && member.state != *state => {
                        "is removed for good; add it again as a new node"
                    }
                    Some(_) => continue,
                };
                return Err(format!("{name}-{number} {flaw}"));
            }
        }
        self.check_placement_kept_by(new)
    }

    /// Says what is wrong with a topology on which the promises could not be kept.
    pub fn check(&self) -> Result<(), String> {
        for (at, site) in self.sites.iter().enumerate() {
            let name = &site.name;
            let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
            let working = || site.nodes.iter().filter(|member| member.state == MemberState::Active);
            let flaw = if name.len() > 40
                || !name.starts_with(|c: char| c.is_ascii_lowercase())
                || !name.chars().all(plain)
            {
                "a name has up to 40 lower-case letters, digits and '-', and starts with a letter"
            } else if site.id.0 >= SiteId::LIMIT {
                "a cluster has at most 64 sites"
            } else if self.sites[..at].iter().any(|other| other.id == site.id || other.name == site.name) {
                "its name or id is used twice"
            } else if site.nodes.iter().any(|member| member.number >= NodeId::LIMIT) {
                "a site has at most 4,096 nodes"
            } else if !site.nodes.is_sorted_by(|a, b| a.number < b.number) {
                "its node numbers must rise"
            } else if !(1..=1024).contains(&site.shards) {
                "it needs 1 to 1,024 shards"
            } else if !(1..=2).contains(&site.remote_copies) {
                "remote_copies is 1 or 2"
            } else if !site.retired && working().zip(working().skip(1)).all(|(a, b)| a.machine == b.machine) {
                "it needs active nodes on at least two machines, because a write is acknowledged by two"
            } else {
                continue;
            };
            return Err(format!("site {name:?}: {flaw}"));
        }
        if self.sites.iter().all(|site| site.retired) {
            Err("a cluster needs a site".into())
        } else if let Some(lane) = self.ended.iter().find(|lane| !self.is_retired(lane.author().site)) {
            Err(format!("lane {lane} cannot end, since its site is not retired"))
        } else {
            self.check_wan().and_then(|()| self.check_placement())
        }
    }
}
