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
        let partner = cx.best_partner(author, primary).filter(|_| cx.is_doubled(author));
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

/// Which of its duties a node gives up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shed {
    /// The one that is best given up, if another node is much less strained.
    One,
    /// That for this author's lanes.
    For(NodeId),
    All,
}

/// Moves each duty that a node sheds to another of those that `may_take` it. Returns how many it moved.
pub fn step(
    cx: &Context,
    roster: &mut Roster,
    nodes: &[Strain],
    sheds: &[(&Strain, Shed)],
    may_take: impl Fn(&Strain) -> bool,
) -> usize {
    let duties = duties(cx);
    let of = |node| duties.get(&node).map_or(&[][..], Vec::as_slice);
    // An idle processor says nothing of a disk or a network, so none takes more than twice its share.
    let most = 2 * duties.values().map(Vec::len).sum::<usize>().div_ceil(nodes.len());
    let mut takers: Vec<_> = nodes.iter().filter(|it| may_take(it) && of(it.node).len() < most).collect();
    // Only one copy of a lane moves at a time, or both might land on one machine.
    let mut moving = Vec::new();
    for &(from, shed) in sheds {
        let before = moving.len();
        for &(mut duty, other) in of(from.node) {
            let is_shed = match shed {
                Shed::One => moving.len() == before && (duty.second || from.is_overloaded()),
                Shed::For(author) => duty.author == author,
                Shed::All => true,
            };
            let fits = |to: &&Strain| {
                let is_better = if shed == Shed::One { from.is_well_above(to) } else { to.node != from.node };
                is_better && other.is_none_or(|other| cx.machine(other) != cx.machine(to.node))
            };
            if !is_shed || moving.contains(&duty.author) {
                continue;
            }
            let Some(taker) = takers.iter().rposition(fits) else { continue };
            let mut taker = takers.remove(taker).node;
            // Only the successor has its connections to the author open. A lane that is late cannot wait for others'.
            let is_sound = |&node: &NodeId| {
                nodes.iter().any(|it| it.node == node && may_take(it) && !it.stands_out(nodes))
            };
            let is_urgent = !duty.second && shed != Shed::One;
            match cx.successor(duty.author, from.node).filter(|it| is_urgent && is_sound(it)) {
                Some(partner) if Some(partner) == other => {
                    roster.assign(cx, duty, partner);
                    duty.second = true;
                }
                Some(node) if other.is_none_or(|it| cx.machine(it) != cx.machine(node)) => taker = node,
                _ => {}
            }
            roster.assign(cx, duty, taker);
            moving.push(duty.author);
        }
    }
    moving.len()
}
