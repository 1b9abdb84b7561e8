//! Counts the copies of every range at the site, to order repairs and to answer flushes.

use std::collections::BTreeMap;
use std::ops::Range;

use plait_model::{Cut, LaneId, NodeId, Offset, Ranges};

use super::roster::Roster;
use crate::node::context::Context;
use crate::wire::peer::Message;
use crate::wire::round::{Presence, Standing};

const ORDERS_PER_NODE: usize = 16;

/// A range with too few copies, and the machines that have one.
pub struct Shortage<'a> {
    pub lane: LaneId,
    pub range: Range<Offset>,
    machines: Vec<&'a str>,
}

/// The exact holdings of some of the site's nodes.
pub struct Census(BTreeMap<LaneId, Vec<(NodeId, Ranges)>>);

impl Census {
    pub fn of(roster: &Roster, counted: impl Fn(NodeId) -> bool) -> Self {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for &node in roster.attendees.keys().filter(|&&node| counted(node)) {
            roster
                .holdings(node)
                .for_each(|(lane, ranges)| lanes.entry(lane).or_default().push((node, ranges)));
        }
        Self(lanes)
    }

    /// Of the active nodes that are no more absent than `worst`.
    pub fn of_active(cx: &Context, roster: &Roster, worst: Presence) -> Self {
        Self::of(roster, |node| cx.is_active(node) && roster.presence(node) as u8 <= worst as u8)
    }

    fn holders(&self, lane: LaneId) -> &[(NodeId, Ranges)] {
        self.0.get(&lane).map_or(&[], Vec::as_slice)
    }

    /// Lets `narrow` take ranges out of each node's copy of each lane.
    pub fn narrow(&mut self, narrow: impl Fn(NodeId, LaneId, &mut Ranges)) {
        for (&lane, holders) in &mut self.0 {
            holders.iter_mut().for_each(|(node, ranges)| narrow(*node, lane, ranges));
        }
    }

    /// Whether there is a copy of all of `range`, apart from the first `losses` lost ranges.
    pub fn covers(&self, cx: &Context, lane: LaneId, range: &Range<Offset>, losses: usize) -> bool {
        let held = self.holders(lane).iter().flat_map(|(_, ranges)| ranges.iter());
        let lost = cx.topology.lost.iter().take(losses).filter(|lost| lost.lane == lane);
        held.chain(lost.map(|lost| lost.range.clone())).collect::<Ranges>().covers(range)
    }

    pub fn holds(&self, cx: &Context, cut: &Cut, losses: usize) -> bool {
        cut.lanes.iter().all(|(&lane, cut)| self.covers(cx, lane, &(0..cut.upto), losses))
    }

    /// The parts of `cut` that have too few copies, the least copied first.
    pub fn shortages<'a>(&self, cx: &'a Context, cut: &Cut) -> Vec<Shortage<'a>> {
        let mut shortages = Vec::new();
        for (&lane, cut) in &cut.lanes {
            let copies = if lane.author().site == cx.me.site { 2 } else if crate::knob(3) > 0 { 1 } else { cx.site().remote_copies.into() };
            let lost =
                cx.topology.lost.iter().filter(|lost| lost.lane == lane).map(|lost| lost.range.clone());
            let ranges = self.holders(lane).iter().flat_map(|(_, ranges)| ranges.iter()).chain(lost);
            let mut edges: Vec<_> =
                ranges.flat_map(|range| [range.start, range.end]).filter(|&edge| edge < cut.upto).collect();
            edges.extend([0, cut.upto]);
            edges.sort_unstable();
            edges.dedup();
            for range in edges.windows(2).map(|pair| pair[0]..pair[1]) {
                let holders = self.holders(lane).iter().filter(|(_, ranges)| ranges.covers(&range));
                let mut machines: Vec<_> = holders.filter_map(|&(node, _)| cx.machine(node)).collect();
                machines.sort_unstable();
                machines.dedup();
                if machines.len() < copies && cx.topology.lost_at(lane, range.start).is_none() {
                    shortages.push(Shortage { lane, range, machines });
                }
            }
        }
        shortages.sort_by_key(|shortage| shortage.machines.len());
        shortages
    }
}

/// Tells nodes to copy what the site is short of. Nodes that are only briefly down still count.
pub fn order_repairs(cx: &mut Context, roster: &Roster, cut: &Cut, worst: Presence) {
    let mut orders = BTreeMap::<NodeId, Vec<_>>::new();
    for Shortage { lane, range, machines } in Census::of_active(cx, roster, worst).shortages(cx, cut) {
        let able = |node| {
            roster
                .listing(node)
                .is_some_and(|it| it.presence == Presence::Up && it.card.standing == Standing::Fit)
        };
        let target = cx
            .ring_of(lane.author())
            .find(|&(node, member)| able(node) && !machines.contains(&member.machine.as_str()));
        let has_source = |&(_, ranges): &(NodeId, &Ranges)| ranges.run_from(range.start) > range.start;
        if let Some((node, _)) = target
            && cx.directory.holders(lane).filter(has_source).any(|(holder, _)| cx.directory.is_up(holder))
        {
            orders.entry(node).or_default().push((lane, range));
        }
    }
    for (node, mut ranges) in orders {
        ranges.truncate(ORDERS_PER_NODE);
        cx.send(node, Message::Repair(ranges));
    }
}
