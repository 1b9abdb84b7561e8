//! Which nodes share a machine. A write is safe once two machines have it, so a slip here costs data.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};

use plait_model::topology::{Member, Site};
use plait_model::{NodeId, Topology};

use crate::config::Address;

/// A node, with its host in one spelling.
struct Placed<'a> {
    id: NodeId,
    member: &'a Member,
    host: String,
    is_labelled: bool,
    is_loopback: bool,
}

fn placed(site: &Site) -> impl Iterator<Item = Placed<'_>> {
    site.members().filter_map(|(id, member)| {
        let name = member.address.parse::<Address>().ok()?.machine();
        let ip = match name.as_str() {
            "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
            name => name.trim_matches(['[', ']']).parse::<IpAddr>().ok().map(|ip| ip.to_canonical()),
        };
        let (is_labelled, is_loopback) = (member.machine != name, ip.is_some_and(|ip| ip.is_loopback()));
        Some(Placed { id, member, host: ip.map_or(name, |ip| ip.to_string()), is_labelled, is_loopback })
    })
}

/// Refuses a change that makes one host count as two machines. Only labels on a loopback host may do that, as
/// in a cluster for trying things out.
pub fn check_machines(old: &Topology, new: &Topology) -> Result<(), String> {
    let is_changed = |node: &Placed| {
        let before = old.member(node.id).map(|member| (&member.address, &member.machine));
        before != Some((&node.member.address, &node.member.machine))
    };
    for site in &new.sites {
        let nodes: Vec<_> = placed(site).collect();
        let mut on_host = HashMap::<&str, Vec<&Placed>>::new();
        nodes.iter().for_each(|node| on_host.entry(&node.host).or_default().push(node));
        for a in &nodes {
            // `a0` is taken to be `a0.example.org`.
            let spellings = [Some(a.host.as_str()), a.host.split_once('.').map(|(short, _)| short)];
            for b in spellings.into_iter().flatten().filter_map(|host| on_host.get(host)).flatten() {
                let (first, second) = (&a.member.machine, &b.member.machine);
                let is_meant =
                    a.is_loopback && a.is_labelled && b.is_labelled && !first.eq_ignore_ascii_case(second);
                if first != second && !is_meant && (is_changed(a) || is_changed(b)) {
                    return Err(format!(
                        "{} and {} are on one host, but would count as the two machines {first:?} and {second:?}; \
                         give both the same label",
                        a.member.address, b.member.address
                    ));
                }
            }
        }
    }
    Ok(())
}

/// Refuses a label of an `added` node that changes nothing, since that word was probably meant as something else.
pub(super) fn check_labels(topology: &Topology, added: &[NodeId]) -> Result<(), String> {
    let nodes: Vec<_> = topology.sites.iter().flat_map(placed).collect();
    for node in nodes.iter().filter(|node| node.is_labelled && added.contains(&node.id)) {
        let Member { address, machine, .. } = node.member;
        let is_affected = |other: &Placed| other.member.machine == *machine || other.host == node.host;
        if !nodes.iter().any(|other| other.id != node.id && is_affected(other)) {
            return Err(format!(
                "{address} has the label {machine:?}, which no other node shares. If that is a host, give it a line \
                 of its own. If not, leave it out: a label only says which nodes are on one machine"
            ));
        }
    }
    Ok(())
}
