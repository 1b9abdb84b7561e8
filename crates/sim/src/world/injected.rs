//! Tells the oracle which faults are in force.

use std::collections::BTreeSet;

use plait_model::topology::MemberState;
use plait_model::{NodeId, SiteId};

use super::agenda::Pipe;
use super::net::{Scope, WAN_BYTES_PER_S};
use super::{Fullness, World};
use crate::oracle::Faults;

/// The term that marks the stored cut of a disk which has yet to catch up.
const STILL_FILLING: u64 = 0;

fn blame(faults: &mut Faults, from: &BTreeSet<NodeId>, to: &BTreeSet<NodeId>) {
    let sites = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.site).collect::<BTreeSet<_>>();
    let at = |site: SiteId, nodes: &BTreeSet<NodeId>| -> Vec<_> {
        nodes.iter().copied().filter(|node| node.site == site).collect()
    };
    for here in sites(from) {
        for there in sites(to) {
            if here == there {
                faults.severed.extend(std::cmp::min_by_key(at(here, from), at(here, to), Vec::len));
            } else {
                faults.apart.extend([(here, there), (there, here)]);
            }
        }
    }
}

impl World {
    /// Whether its disk says that it has never caught up.
    pub(crate) fn is_blank(&self, node: NodeId) -> bool {
        self.hosts[&node].disk.cut().is_none_or(|cut| cut.terms.contains_key(&STILL_FILLING))
    }

    pub(super) fn review_faults(&mut self) {
        let (mut faults, nodes) = (Faults::default(), BTreeSet::from_iter(self.nodes()));
        let mut scopes: Vec<_> = self.net.filters.values().map(|(scope, _)| *scope).collect();
        scopes.extend((self.net.wan_bytes_per_s < WAN_BYTES_PER_S).then_some(Scope::BetweenSites));
        faults.crowded = self.net.shipments.crowded(self.now(), &self.topology);
        for scope in scopes {
            match scope {
                Scope::Inside(site) => faults.severed.extend(self.nodes_of(site)),
                Scope::Backlog => faults.backlog = true,
                Scope::Anywhere => blame(&mut faults, &nodes, &nodes),
                Scope::BetweenSites => {
                    let sites = self.sites();
                    faults.apart.extend(sites.iter().flat_map(|&a| sites.iter().map(move |&b| (a, b))));
                }
            }
        }
        self.net.cuts.values().for_each(|(from, to)| blame(&mut faults, from, to));
        for (pipe, _) in self.net.crawling.iter().filter(|(_, delay)| !delay.is_zero()) {
            if let Pipe::Peer(from, to, _) = *pipe {
                blame(&mut faults, &[from].into(), &[to].into());
            }
        }
        for (&node, host) in self.hosts.iter().filter(|(node, _)| nodes.contains(node)) {
            let is_draining = self.topology.member(node).is_some_and(|it| it.state == MemberState::Draining);
            if host.process.as_ref().is_none_or(|process| process.paused)
                || host.conditions.is_slow()
                || is_draining
            {
                faults.ailing.insert(node);
            }
            if host.conditions.fullness != Fullness::Roomy || host.conditions.capacity.is_some() {
                faults.full.insert(node);
            }
            faults.stopped.extend(host.process.is_none().then_some(node));
            faults.off.extend((host.process.is_none() && !host.disk.is_proven).then_some(node));
            faults.blank.extend(self.is_blank(node).then_some(node));
            let is_hindered = faults.ailing.contains(&node) || faults.severed.contains(&node);
            let is_cramped = matches!(host.conditions.fullness, Fullness::Small | Fullness::Nearly);
            faults.cramped.extend((is_cramped && !is_hindered).then_some(node));
        }
        faults.ailing.extend(faults.severed.iter().chain(&faults.full));
        self.reviewed = self.now();
        self.check(|oracle| oracle.review(&faults));
        for site in self.sites() {
            let cuts: Vec<_> = self.nodes_of(site).iter().map(|node| self.hosts[node].disk.cut()).collect();
            self.check(|oracle| oracle.note_stored(site, &cuts));
        }
        let disks = nodes.iter().map(|node| &self.hosts[node].disk);
        let cuts = disks.flat_map(|disk| disk.elsewhere.0.values().cloned().chain(disk.cut())).collect();
        self.oracle.note_remembered(cuts);
    }
}
