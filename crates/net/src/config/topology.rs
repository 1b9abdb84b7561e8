//! The topology as a TOML file.

use std::collections::{BTreeSet, HashSet};
use std::num::NonZeroU32;
use std::path::Path;

use plait_model::topology::{Lost, Member, MemberState, Membership, MembershipState, Placement, Site, Zone};
use plait_model::wan::Wan;
use plait_model::{Container, LaneId, NodeId, Offset, SiteId, Time, Topology};
use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::file::{Kind, save_toml, unplaced};
use super::{Address, ConfigError, Source};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    version: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ended: Vec<Spanned<String>>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    being_placed: BTreeSet<Container>,
    site: Vec<SiteEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost: Vec<LostEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    cap: Vec<CapEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    placement: Vec<ZoneEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ZoneEntry {
    containers: BTreeSet<Container>,
    since: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    separate: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ended: Vec<Spanned<String>>,
    site: Vec<MembershipEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost: Vec<LostEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MembershipEntry {
    name: Spanned<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    state: MembershipState,
    #[serde(default, skip_serializing_if = "is_default")]
    left_at: Time,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteEntry {
    name: Spanned<String>,
    id: u8,
    shards: u16,
    remote_copies: Option<u8>,
    #[serde(default, skip_serializing_if = "is_default")]
    retired: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    closed: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    outbound_only: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    placed_only: bool,
    node: Vec<NodeEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeEntry {
    number: u16,
    address: Spanned<Address>,
    /// The address's host if absent.
    machine: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    state: MemberState,
    /// Makes the node a gateway, which other sites dial here.
    gateway: Option<Address>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CapEntry {
    from: Spanned<String>,
    to: Spanned<String>,
    mbit: NonZeroU32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LostEntry {
    lane: Spanned<String>,
    start: Offset,
    end: Offset,
    #[serde(default, skip_serializing_if = "is_default")]
    time: Time,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Reads a topology, and checks that the promises can be kept on it.
pub fn load_topology(path: &Path) -> Result<Topology, ConfigError> {
    let source = Source::read(path)?;
    let file: TopologyFile = source.parse_as(Kind::Topology)?;
    let lane = |text: &Spanned<String>| {
        text.as_ref().parse().map_err(|_| source.error_at(text, "a lane is 16 hexadecimal digits"))
    };
    let lost = |entry: &LostEntry| {
        lane(&entry.lane).map(|lane| Lost { lane, range: entry.start..entry.end, time: entry.time })
    };
    let membership = |entry: &MembershipEntry| {
        Ok(Membership {
            site: file.site_id(&source, &entry.name)?,
            state: entry.state,
            left_at: entry.left_at,
        })
    };
    let zone = |entry: &ZoneEntry| {
        Ok(Zone {
            since: entry.since,
            containers: entry.containers.clone(),
            is_separate: entry.separate,
            sites: entry.site.iter().map(membership).collect::<Result<_, ConfigError>>()?,
            lost: entry.lost.iter().map(lost).collect::<Result<_, _>>()?,
            ended: entry.ended.iter().map(lane).collect::<Result<_, _>>()?,
        })
    };
    let placement = Placement {
        zones: file.placement.iter().map(zone).collect::<Result<_, ConfigError>>()?,
        pending: file.being_placed.clone(),
        small_sites: file.site.iter().filter(|site| site.placed_only).map(|site| SiteId(site.id)).collect(),
    };
    let topology = Topology {
        placement,
        version: file.version,
        sites: file.site.iter().map(SiteEntry::to_site).collect(),
        lost: file.lost.iter().map(lost).collect::<Result<_, _>>()?,
        wan: file.to_wan(&source)?,
        closed: file.site.iter().filter(|site| site.closed).map(|site| SiteId(site.id)).collect(),
        ended: file.ended.iter().map(lane).collect::<Result<_, _>>()?,
    };
    topology.check().map_err(|cause| {
        let blamed = |site: &&SiteEntry| cause.starts_with(&format!("site {:?}", site.name.as_ref()));
        match file.site.iter().rfind(blamed) {
            Some(site) => source.error_at(&site.name, &cause),
            None => ConfigError::new(path, &cause),
        }
    })?;
    let mut taken = HashSet::new();
    let nodes = file.site.iter().filter(|site| !site.retired).flat_map(|site| &site.node);
    match nodes.filter(|node| node.state != MemberState::Removed).find(|node| !taken.insert(&node.address)) {
        Some(node) => Err(source.error_at(&node.address, "another node has this address")),
        None => Ok(topology),
    }
}

pub fn save_topology(path: &Path, topology: &Topology) -> Result<(), ConfigError> {
    let lost = |lost: &Lost| LostEntry {
        lane: unplaced(lost.lane.to_string()),
        start: lost.range.start,
        end: lost.range.end,
        time: lost.time,
    };
    let lanes = |lanes: &BTreeSet<LaneId>| lanes.iter().map(|lane| unplaced(lane.to_string())).collect();
    let name = |site| Some(unplaced(topology.site(site)?.name.clone()));
    let membership = |it: &Membership| {
        Some(MembershipEntry { name: name(it.site)?, state: it.state, left_at: it.left_at })
    };
    let zone = |zone: &Zone| ZoneEntry {
        containers: zone.containers.clone(),
        since: zone.since,
        separate: zone.is_separate,
        ended: lanes(&zone.ended),
        site: zone.sites.iter().filter_map(membership).collect(),
        lost: zone.lost.iter().map(lost).collect(),
    };
    let cap = |(&(from, to), &mbit): (&(SiteId, SiteId), _)| {
        Some(CapEntry { from: name(from)?, to: name(to)?, mbit })
    };
    let sites = topology.sites.iter().map(|site| SiteEntry::from_site(site, topology));
    let file = TopologyFile {
        version: topology.version,
        ended: lanes(&topology.ended),
        being_placed: topology.placement.pending.clone(),
        placement: topology.placement.zones.iter().map(zone).collect(),
        site: sites.collect::<Result<_, _>>().map_err(|cause| ConfigError::new(path, cause))?,
        lost: topology.lost.iter().map(lost).collect(),
        cap: topology.wan.caps.iter().filter_map(cap).collect(),
    };
    save_toml(path, "A Plait cluster. Raise the version with every edit: nodes adopt the highest.", &file)
}

impl TopologyFile {
    fn site_id(&self, source: &Source, name: &Spanned<String>) -> Result<SiteId, ConfigError> {
        let site = self.site.iter().find(|site| site.name.as_ref() == name.as_ref());
        let unknown = || source.error_at(name, format!("there is no site {:?}", name.as_ref()));
        site.map(|site| SiteId(site.id)).ok_or_else(unknown)
    }

    fn to_wan(&self, source: &Source) -> Result<Wan, ConfigError> {
        let mut wan = Wan::default();
        let site_id = |name| self.site_id(source, name);
        for cap in &self.cap {
            if wan.caps.insert((site_id(&cap.from)?, site_id(&cap.to)?), cap.mbit).is_some() {
                return Err(source.error_at(&cap.from, "this direction has a cap already"));
            }
        }
        for site in &self.site {
            if site.outbound_only && wan.outbound_only.replace(SiteId(site.id)).is_some() {
                let cause = "only one site can be outbound only, because two could not reach each other";
                return Err(source.error_at(&site.name, cause));
            }
            for node in &site.node {
                let id = NodeId { site: SiteId(site.id), number: node.number };
                wan.gateways.extend(node.gateway.clone().map(|address| (id, address.into())));
            }
        }
        Ok(wan)
    }
}

impl SiteEntry {
    fn to_site(&self) -> Site {
        let member = |node: &NodeEntry| Member {
            number: node.number,
            address: node.address.as_ref().clone().into(),
            machine: node.machine.clone().unwrap_or_else(|| node.address.as_ref().machine()),
            state: node.state,
        };
        Site {
            id: SiteId(self.id),
            name: self.name.as_ref().clone(),
            shards: self.shards,
            remote_copies: self.remote_copies.unwrap_or(2),
            retired: self.retired,
            nodes: self.node.iter().map(member).collect(),
        }
    }

    fn from_site(site: &Site, Topology { wan, closed, placement, .. }: &Topology) -> Result<Self, String> {
        let node = |member: &Member| {
            let address: Address = member.address.parse()?;
            let machine = (member.machine != address.machine()).then(|| member.machine.clone());
            let gateway = wan.gateways.get(&NodeId { site: site.id, number: member.number });
            Ok(NodeEntry {
                number: member.number,
                address: unplaced(address),
                machine,
                state: member.state,
                gateway: gateway.map(|address| address.parse()).transpose()?,
            })
        };
        Ok(Self {
            name: unplaced(site.name.clone()),
            id: site.id.0,
            shards: site.shards,
            remote_copies: Some(site.remote_copies),
            retired: site.retired,
            closed: closed.contains(&site.id),
            outbound_only: wan.outbound_only == Some(site.id),
            placed_only: placement.small_sites.contains(&site.id),
            node: site.nodes.iter().map(node).collect::<Result<_, String>>()?,
        })
    }
}
