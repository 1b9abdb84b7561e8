//! Moves the copying of lanes. Five of the six copies that a node writes are of others' lanes.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::wire::round::Duty;

use super::strain::Strain;
use crate::cutter::roster::Roster;
use crate::state::context::Context;

/// Each node's duties, with who holds the other copy. Those that are best given up come first: a second
/// copy moves without a pause in its lane, and one of a local lane is what writers wait for.
fn duties(cx: &Context) -> BTreeMap<NodeId, Vec<(Duty, Option<NodeId>)>> {
    let mut duties = BTreeMap::<_, Vec<_>>::new();
    for author in cx.topology().member_ids() {
        let local = author.site == cx.me().site;
        let Some(primary) = (if local { Some(author) } else { cx.primary_for(author) }) else { continue };
        let doubled = local || cx.site().remote_copies > 1;
        let partner = cx.best_partner(author, primary).filter(|_| doubled);
        if !local {
            duties.entry(primary).or_default().push((Duty { author, second: false }, partner));
        }
        if let Some(partner) = partner {
            duties.entry(partner).or_default().push((Duty { author, second: true }, Some(primary)));
        }
    }
    for held in duties.values_mut() {
        held.sort_by_key(|(duty, _)| (!duty.second, duty.author.site != cx.me().site));
    }
    duties
}

/// Moves as many duties from each strained node as it `sheds`, each to another taker. Returns how many it moved.
pub fn step(cx: &Context, roster: &mut Roster, nodes: &[Strain], sheds: impl Fn(&Strain) -> usize) -> usize {
    if nodes.first().zip(nodes.last()).is_none_or(|(from, to)| !from.is_well_above(to)) {
        return 0;
    }
    let duties = duties(cx);
    let of = |node| duties.get(&node).map_or(&[][..], Vec::as_slice);
    // An idle processor says nothing of a disk or a network, so none takes more than twice its share.
    let most = 2 * duties.values().map(Vec::len).sum::<usize>().div_ceil(nodes.len());
    let mut takers: Vec<_> = nodes.iter().filter(|it| of(it.node).len() < most).collect();
    // Only one copy of a lane moves at a time, or both might land on one machine.
    let mut moving = Vec::new();
    for from in nodes {
        let enough = moving.len().saturating_add(sheds(from));
        for &(duty, other) in of(from.node) {
            let fits = |to: &&Strain| {
                from.is_well_above(to) && other.is_none_or(|other| cx.machine(other) != cx.machine(to.node))
            };
            if moving.len() < enough
                && (duty.second || from.is_overloaded())
                && !moving.contains(&duty.author)
                && let Some(taker) = takers.iter().rposition(fits)
            {
                roster.assign(cx, duty, takers.remove(taker).node);
                moving.push(duty.author);
            }
        }
    }
    moving.len()
}
