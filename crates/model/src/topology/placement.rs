//! Which containers are kept at which sites.
//!
//! A *zone* is one instance of the protocol, with lanes, cuts and a floor of its own. A site has all of a zone or none
//! of it. The nodes of a zone go by [its own topology](Topology::of_zone), which lists no other site.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Lost, Site};
use crate::access::ANY_CONTAINER;
use crate::wan::Wan;
use crate::{Container, LaneId, NodeId, SiteId, Time, Topology};

/// Each costs every node of the site memory, threads and some processor time, even while it is idle.
pub const MOST_ZONES_AT_A_SITE: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ZoneId(pub u8);

impl ZoneId {
    /// Has every container that is not placed, at every site that is not small.
    pub const DEFAULT: Self = Self(0);
    /// Stands in for that at a small site, and has only that site. It keeps the topology and the policy, and no container.
    pub const EMPTY: Self = Self(u8::MAX);

    pub fn is_placed(self) -> bool {
        self != Self::DEFAULT && self != Self::EMPTY
    }
}

impl fmt::Display for ZoneId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Numbered from 1. None is ever dropped.
    pub zones: Vec<Zone>,
    /// Containers that take no write, so that they stay unwritten while they are being placed.
    pub pending: BTreeSet<Container>,
    /// Sites that keep only the containers which are placed at them.
    pub small_sites: BTreeSet<SiteId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    /// The version of the topology that began it.
    pub since: u64,
    pub containers: BTreeSet<Container>,
    /// No later container joins it.
    pub is_separate: bool,
    /// A site's id within the zone is its place here. One that returns gets a new entry, and so is a new site to the zone.
    pub sites: Vec<Membership>,
    /// As in [`Topology`], for the zone's lanes.
    pub lost: Vec<Lost>,
    pub ended: BTreeSet<LaneId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub site: SiteId,
    pub state: MembershipState,
    /// Once it has left, the time of its cut before that. The other sites have all that it wrote until then.
    /// It stays 0 if the site was forced away with no such proof.
    pub left_at: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MembershipState {
    #[default]
    Active,
    /// See [`Topology::closed`].
    Closed,
    /// The site is retired from the zone. If it [left with proof](Membership::left_with_proof), a node that was closed before
    /// deletes its copies. Any other may have writes that no other site has,
    /// so it goes on [cut off](Topology::of_zone) for those to be copied out.
    Left,
    /// Likewise, but every node deletes its copies.
    Wiped,
}

/// A membership in the state [`MembershipState::Left`]. The site's old copies of it are a zone with no other site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure {
    pub zone: ZoneId,
    /// The id that the site had there.
    pub id: SiteId,
}

impl Membership {
    pub fn has_left(&self) -> bool {
        self.state >= MembershipState::Left
    }

    /// Whether the other sites were shown to have all that it took before it was closed.
    pub fn left_with_proof(&self) -> bool {
        self.left_at != 0
    }
}

impl From<SiteId> for Membership {
    fn from(site: SiteId) -> Self {
        Self { site, state: MembershipState::Active, left_at: 0 }
    }
}

impl Borrow<str> for Container {
    fn borrow(&self) -> &str {
        self.as_str()
    }
}

impl Zone {
    /// Every entry, with its site's id within the zone.
    pub fn memberships(&self) -> impl Iterator<Item = (SiteId, Membership)> {
        (0..=u8::MAX).map(SiteId).zip(self.sites.iter().copied())
    }

    /// Its containers, for a message.
    pub fn names(&self) -> String {
        Vec::from_iter(self.containers.iter().map(Container::as_str)).join(", ")
    }

    pub fn reopen(&mut self) {
        let closed = self.sites.iter_mut().filter(|it| it.state == MembershipState::Closed);
        closed.for_each(|it| it.state = MembershipState::Active);
    }

    fn is_kept_by(&self, new: &Zone) -> bool {
        let is_kept = |(was, now): (&Membership, &Membership)| {
            was.site == now.site && (!was.has_left() || was.state <= now.state)
        };
        self.since == new.since
            && self.containers.is_subset(&new.containers)
            && self.sites.len() <= new.sites.len()
            && self.sites.iter().zip(&new.sites).all(is_kept)
            && new.lost.starts_with(&self.lost)
    }
}

impl Topology {
    /// The zones of placed containers.
    pub fn zones(&self) -> impl Iterator<Item = (ZoneId, &Zone)> {
        (1..ZoneId::EMPTY.0).map(ZoneId).zip(&self.placement.zones)
    }

    pub fn zone(&self, id: ZoneId) -> Option<&Zone> {
        self.placement.zones.get(usize::from(id.0).checked_sub(1)?)
    }

    pub fn zone_mut(&mut self, id: ZoneId) -> Option<&mut Zone> {
        self.placement.zones.get_mut(usize::from(id.0).checked_sub(1)?)
    }

    pub fn zones_at(&self, site: SiteId) -> impl Iterator<Item = (ZoneId, &Zone)> {
        self.zones().filter(move |&(id, _)| self.id_in(id, site).is_some())
    }

    /// The memberships of which `site` may keep old copies.
    pub fn departures(&self, site: SiteId) -> impl Iterator<Item = (Departure, Membership)> {
        self.zones()
            .flat_map(|(zone, it)| it.memberships().map(move |(id, entry)| (Departure { zone, id }, entry)))
            .filter(move |(_, it)| {
                it.site == site && it.state == MembershipState::Left && !self.is_retired(site)
            })
    }

    pub fn zone_of(&self, container: &str) -> ZoneId {
        self.zones().find(|(_, zone)| zone.containers.contains(container)).map_or(ZoneId::DEFAULT, |it| it.0)
    }

    /// The zone whose nodes at `site` keep the topology and the policy, and hand them to the other zones.
    pub fn main_zone(&self, site: SiteId) -> ZoneId {
        if self.placement.small_sites.contains(&site) { ZoneId::EMPTY } else { ZoneId::DEFAULT }
    }

    /// The id of `site` within the zone, if it takes part there.
    pub fn id_in(&self, zone: ZoneId, site: SiteId) -> Option<SiteId> {
        if self.is_retired(site) {
            return None;
        } else if zone == self.main_zone(site) {
            return Some(site);
        }
        let is_it = |(_, it): &(_, Membership)| it.site == site && !it.has_left();
        self.zone(zone)?.memberships().find(is_it).map(|(id, _)| id)
    }

    /// The site that has or had `id` within the zone.
    pub fn site_behind(&self, zone: ZoneId, id: SiteId) -> Option<SiteId> {
        if zone.is_placed() { Some(self.zone(zone)?.sites.get(usize::from(id.0))?.site) } else { Some(id) }
    }

    /// The sites that take part in the zone.
    pub fn sites_of(&self, zone: ZoneId) -> impl Iterator<Item = &Site> {
        self.sites.iter().filter(move |site| self.id_in(zone, site.id).is_some())
    }

    /// Those sites, for a message.
    pub fn site_names(&self, zone: ZoneId) -> String {
        let names = self.sites_of(zone).map(|site| site.name.clone());
        names.reduce(|all, name| all + ", " + &name).unwrap_or("sites that are retired".into())
    }

    /// The cluster as a zone with containers sees it. Its first version is 1.
    pub fn zone_topology(&self, id: ZoneId) -> Topology {
        let Some(zone) = self.zone(id) else {
            let sites = self.sites.iter().map(|site| site.id).filter(|&site| self.main_zone(site) == id);
            let topology = self.with_only(sites.map(|site| (site, site.into())).collect());
            return Topology { lost: self.lost.clone(), ended: self.ended.clone(), ..topology };
        };
        Topology {
            version: self.version.saturating_sub(zone.since) + 1,
            lost: zone.lost.clone(),
            ended: zone.ended.clone(),
            ..self.with_only(zone.memberships().collect())
        }
    }

    /// The same for its nodes at `here`. Those of a site that has left take the others to be retired.
    pub fn of_zone(&self, id: ZoneId, here: SiteId) -> Topology {
        if id == ZoneId::EMPTY {
            return self.with_only(vec![(here, here.into())]);
        }
        let mut topology = self.zone_topology(id);
        let entry = self.zone(id).and_then(|zone| zone.sites.get(usize::from(here.0)));
        if let Some(Site { name, .. }) = entry.filter(|it| it.has_left()).and_then(|it| self.site(it.site)) {
            for site in &mut topology.sites {
                site.retired = site.id != here;
                // The site may have joined again.
                if site.id == here {
                    site.name.clone_from(name);
                } else if site.name == *name {
                    site.name.insert_str(0, "later-");
                }
            }
            topology.ended.retain(|lane| lane.author().site != here);
        }
        topology
    }

    /// The entry with that id within the zone, if it is of `site`.
    pub fn membership(&self, zone: ZoneId, id: SiteId, site: SiteId) -> Option<Membership> {
        self.zone(zone)?
            .sites
            .get(usize::from(id.0))
            .copied()
            .filter(|it| it.site == site && !self.is_retired(site))
    }

    /// With only these sites, under these ids.
    fn with_only(&self, entries: Vec<(SiteId, Membership)>) -> Topology {
        let id_of = |site| entries.iter().rfind(|(_, it)| it.site == site).map(|&(id, _)| id);
        let site = |&(id, entry @ Membership { site, .. }): &(SiteId, Membership)| {
            let whole = self.site(site)?;
            let prefix = if id_of(site) == Some(id) { "" } else { "former-" };
            let retired = whole.retired || entry.has_left();
            Some(Site { id, name: format!("{prefix}{}", whole.name), retired, ..whole.clone() })
        };
        let is_closed = |(_, it): &&(SiteId, Membership)| match it.state {
            MembershipState::Active => self.closed.contains(&it.site),
            state => state == MembershipState::Closed,
        };
        let Wan { caps, gateways, outbound_only } = &self.wan;
        let gateway =
            |(node, at): (&NodeId, &String)| Some((NodeId { site: id_of(node.site)?, ..*node }, at.clone()));
        Topology {
            version: self.version,
            sites: entries.iter().filter_map(site).collect(),
            closed: entries.iter().filter(is_closed).map(|&(id, _)| id).collect(),
            wan: Wan {
                caps: caps.iter().filter_map(|(&(a, b), &cap)| Some(((id_of(a)?, id_of(b)?), cap))).collect(),
                gateways: gateways.iter().filter_map(gateway).collect(),
                outbound_only: outbound_only.and_then(id_of),
            },
            ..Topology::default()
        }
    }

    pub(super) fn check_placement_kept_by(&self, new: &Topology) -> Result<(), String> {
        if let Some(site) = self.sites.iter().find(|it| self.main_zone(it.id) != new.main_zone(it.id)) {
            return Err(format!("whether site {} keeps only placed containers cannot change", site.name));
        }
        match self.zones().find(|&(id, zone)| !new.zone(id).is_some_and(|it| zone.is_kept_by(it))) {
            Some((_, zone)) => Err(format!(
                "the placement of {} must keep its entries; `plait admin place` changes it",
                zone.names()
            )),
            None => Ok(()),
        }
    }

    pub(super) fn check_placement(&self) -> Result<(), String> {
        if self.sites_of(ZoneId::DEFAULT).next().is_none() {
            return Err("a cluster needs a site that keeps the containers which are not placed".into());
        } else if self.zones().count() < self.placement.zones.len() {
            return Err(format!("a cluster has at most {} placements", self.zones().count()));
        }
        let mut placed = BTreeSet::from([ANY_CONTAINER]);
        for (id, zone) in self.zones() {
            let mut present = BTreeSet::new();
            let mut staying = zone.sites.iter().filter(|it| !it.has_left());
            let flaw = if !zone.containers.iter().all(|it| !it.is_reserved() && placed.insert(it.as_str())) {
                "a container has one placement, and the name \"cluster\" has none"
            } else if !(1..=self.version).contains(&zone.since) {
                "`since` is a version of the topology"
            } else if zone.sites.len() > SiteId::LIMIT.into() {
                "sites can join it 64 times in all"
            } else if zone.sites.iter().any(|it| self.site(it.site).is_none()) {
                "it names a site that the cluster lacks"
            } else if !staying.all(|it| present.insert(it.site)) || present.is_empty() {
                "it needs a site, and has each once"
            } else if zone.lost.iter().any(|lost| lost.range.is_empty()) {
                "a range that was declared lost is not empty"
            } else if zone.ended.iter().any(|it| !self.zone_topology(id).is_retired(it.author().site)) {
                "only a lane of a site that has left can end"
            } else {
                continue;
            };
            return Err(format!("the placement of {}: {flaw}", zone.names()));
        }
        match self.sites.iter().find(|site| self.zones_at(site.id).count() > MOST_ZONES_AT_A_SITE) {
            Some(Site { name, .. }) => Err(format!(
                "{name} can be in at most {MOST_ZONES_AT_A_SITE} placements, since each costs its nodes memory and \
                 processor time; containers with the same sites share one"
            )),
            None => Ok(()),
        }
    }
}

/// What a site needs on all its disks for so many `copies` of what takes `held` bytes in two copies at another.
pub fn room_needed(held: u64, copies: u8) -> u64 {
    (held / 2).saturating_mul(copies.into())
}

/// The part of a disk's free space that is not in reserve.
pub fn usable_room(free: u64, total: u64) -> u64 {
    free.saturating_sub((total / 8).min(1 << 30))
}

#[cfg(test)]
mod tests {
    use super::MembershipState::*;
    use super::*;
    use crate::topology::Member;

    const ZONE: ZoneId = ZoneId(1);

    fn placed(entries: &[(u8, MembershipState)]) -> Topology {
        let member = |number: u16| Member {
            number,
            address: String::new(),
            machine: number.to_string(),
            state: Default::default(),
        };
        let site = |(id, name): (u8, &str)| Site {
            id: SiteId(id),
            name: name.into(),
            shards: 1,
            remote_copies: 2,
            retired: false,
            nodes: vec![member(0), member(1)],
        };
        let sites = (0..).zip(["arden", "brisk", "corvel"]).map(site).collect();
        let mut topology = Topology { version: 7, sites, ..Topology::default() };
        topology.wan.caps.insert((SiteId(2), SiteId(1)), 5.try_into().unwrap());
        topology.placement.zones.push(Zone {
            since: 6,
            containers: ["genomes".try_into().unwrap()].into(),
            sites: entries
                .iter()
                .map(|&(site, state)| Membership { site: SiteId(site), state, left_at: 0 })
                .collect(),
            ..Zone::default()
        });
        topology
    }

    #[test]
    fn a_zone_sees_only_its_sites_and_one_that_returns_as_a_new_one() {
        let topology = placed(&[(1, Left), (2, Active), (1, Closed)]);
        let zone = topology.of_zone(ZONE, SiteId(2));
        let sites = Vec::from_iter(zone.sites.iter().map(|it| (it.id.0, it.name.as_str(), it.retired)));
        assert_eq!(sites, [(0, "former-brisk", true), (1, "corvel", false), (2, "brisk", false)]);
        assert_eq!((zone.version, &zone.closed), (2, &[SiteId(2)].into()));
        assert_eq!(zone.cap(SiteId(1), SiteId(2)), Some(625_000));
        assert_eq!(
            [0, 1, 2].map(|it| topology.id_in(ZONE, SiteId(it))),
            [None, Some(SiteId(2)), Some(SiteId(1))]
        );
        assert_eq!((topology.check(), zone.check()), (Ok(()), Ok(())));
    }

    #[test]
    fn a_small_site_is_alone_in_its_main_zone() {
        let mut topology = placed(&[(0, Active)]);
        topology.placement.small_sites = [SiteId(1), SiteId(2)].into();
        let ids = |zone| Vec::from_iter(topology.of_zone(zone, SiteId(2)).sites.iter().map(|it| it.id.0));
        assert_eq!((ids(ZoneId::DEFAULT), ids(ZoneId::EMPTY)), (vec![0], vec![2]));
    }

    #[test]
    fn no_version_takes_back_a_placement_or_a_departure() {
        let old = placed(&[(0, Active), (1, Left)]);
        assert_eq!(old.check_kept_by(&placed(&[(0, Closed), (1, Left), (1, Active)])), Ok(()));
        let unplaced = Topology { placement: Placement::default(), ..old.clone() };
        for new in [unplaced, placed(&[(0, Active), (1, Active)]), placed(&[(2, Active), (1, Left)])] {
            assert!(old.check_kept_by(&new).is_err());
        }
    }
}
