//! What one topology changes in another, in words.

use anyhow::{Error, Result};
use plait_model::Topology;
use plait_model::topology::{MemberState, Membership, Site, Zone};

#[derive(Debug)]
pub struct Change {
    pub text: String,
    /// It can lose data, and has a command of its own that checks first.
    pub risky: bool,
}

/// Fails if `new` forgets or takes back something that is for good.
pub fn between(old: &Topology, new: &Topology) -> Result<Vec<Change>> {
    old.check_kept_by(new).map_err(Error::msg)?;
    let mut changes = Vec::new();
    let mut note = |risky, text| changes.push(Change { text, risky });
    for site in &new.sites {
        match old.site(site.id) {
            Some(was) => within_site(was, site, &mut note),
            None => note(false, format!("add site {} with {} nodes", site.name, site.nodes.len())),
        }
    }
    for site in new.live_sites().filter(|site| old.closed.contains(&site.id)) {
        note(false, format!("let {} take writes again", site.name));
    }
    for lost in new.lost.iter().filter(|lost| !old.lost.contains(lost)) {
        note(true, format!("declare {:?} of lane {} lost", lost.range, lost.lane));
    }
    for lane in new.ended.difference(&old.ended) {
        note(false, format!("stop waiting for the rest of lane {lane}"));
    }
    for lane in old.ended.difference(&new.ended) {
        note(false, format!("wait for the rest of lane {lane} again"));
    }
    for (id, zone) in new.zones().filter(|&(id, zone)| old.zone(id) != Some(zone)) {
        let departed = |zone: &Zone| Vec::from_iter(zone.sites.iter().copied().filter(Membership::has_left));
        let is_moved = old.zone(id).is_some_and(|was| {
            was.lost != zone.lost
                || departed(was) != departed(zone)
                || old.site_names(id) != new.site_names(id)
        });
        note(is_moved, format!("place {} at {}", zone.names(), new.site_names(id)));
    }
    for container in old.placement.pending.iter().filter(|it| !new.zone_of(it.as_str()).is_placed()) {
        note(false, format!("let {container} take writes again, at every site"));
    }
    between_sites(old, new, &mut |text| note(false, text));
    Ok(changes)
}

/// An edit of the file could place a container that has been written, whose files would then be gone from view.
pub fn check_placed_by_command<'a>(
    running: impl Iterator<Item = &'a Topology> + Clone,
    new: &Topology,
) -> Result<()> {
    let mut placed = new.zones().flat_map(|(_, zone)| &zone.containers);
    match placed.find(|it| {
        !running
            .clone()
            .any(|old| old.zone_of(it.as_str()).is_placed() || old.placement.pending.contains(*it))
    }) {
        Some(container) => {
            anyhow::bail!("only `plait admin place` can place {container}; `plait admin pull` drops the edit")
        }
        None => Ok(()),
    }
}

fn between_sites(old: &Topology, new: &Topology, note: &mut impl FnMut(String)) {
    for from in &new.sites {
        let name = &from.name;
        for to in new.sites.iter().filter(|to| old.cap(from.id, to.id) != new.cap(from.id, to.id)) {
            note(match new.wan.caps.get(&(from.id, to.id)) {
                Some(mbit) => format!("cap {name} to {} at {mbit} Mbit/s", to.name),
                None => format!("lift the cap from {name} to {}", to.name),
            });
        }
        if old.gateways(from.id).ne(new.gateways(from.id)) {
            let place = |(node, address)| format!("{} at {address}", new.node_name(node));
            note(match &new.gateways(from.id).map(place).collect::<Vec<_>>()[..] {
                [] => format!("use no gateways at {name}"),
                gateways => format!("use the gateways {}", gateways.join(", ")),
            });
        }
        match [old, new].map(|topology| topology.wan.outbound_only == Some(from.id)) {
            [false, true] => note(format!("make {name} outbound only")),
            [true, false] => note(format!("let other sites dial {name}")),
            _ => {}
        }
    }
}

fn within_site(was: &Site, site: &Site, note: &mut impl FnMut(bool, String)) {
    let name = &site.name;
    if site.retired != was.retired {
        note(true, format!("retire site {name}"));
    }
    if site.shards != was.shards {
        note(false, format!("split the index of {name} {} ways, not {}", site.shards, was.shards));
    }
    if site.remote_copies != was.remote_copies {
        note(false, format!("set remote_copies at {name} to {}", site.remote_copies));
    }
    for new in &site.nodes {
        let node = format!("{name}-{}", new.number);
        let Some(old) = was.nodes.iter().find(|old| old.number == new.number) else {
            note(false, format!("add {node} at {}", new.address));
            continue;
        };
        if new.state != old.state {
            let verb = match new.state {
                MemberState::Active => "stop draining",
                MemberState::Draining => "drain",
                MemberState::Removed => "remove",
            };
            note(new.state == MemberState::Removed, format!("{verb} {node}"));
        }
        if (&new.address, &new.machine) != (&old.address, &old.machine) {
            note(false, format!("move {node} to {} on machine {:?}", new.address, new.machine));
        }
    }
}

#[cfg(test)]
mod tests {
    use plait_model::SiteId;
    use plait_model::topology::Member;

    use super::*;

    fn topology(states: &[MemberState]) -> Topology {
        let member =
            |(number, &state)| Member { number, address: format!("h{number}:1"), machine: "m".into(), state };
        let nodes = (0..).zip(states).map(member).collect();
        let site =
            Site { id: SiteId(0), name: "arden".into(), shards: 2, remote_copies: 2, retired: false, nodes };
        Topology { version: 1, sites: vec![site], ..Topology::default() }
    }

    #[test]
    fn only_removal_is_risky_and_it_is_final() {
        use MemberState::*;
        let (old, new) = (topology(&[Active, Active]), topology(&[Draining, Removed, Active]));
        let changes = between(&old, &new).unwrap();
        let changes: Vec<_> = changes.iter().map(|change| (change.text.as_str(), change.risky)).collect();
        assert_eq!(
            changes,
            [("drain arden-0", false), ("remove arden-1", true), ("add arden-2 at h2:1", false)]
        );
        assert!(between(&new, &topology(&[Active, Active, Active])).is_err());
        assert!(between(&old, &topology(&[Active])).is_err());
    }
}
