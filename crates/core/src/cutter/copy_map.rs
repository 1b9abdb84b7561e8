//! Counts the copies of every range at the site, to order repairs and to answer flushes and operators.
//!
//! A machine has a write if it has the record and every byte that this still needs: [`CopyMap::whole`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::ranges::LaneRanges;
use plait_model::{Cut, LaneId, NodeId, Offset, Ranges};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{NodeReport, OPEN, Presence, Standing};

use super::roster::Roster;
use crate::state::context::Context;

const ORDERS_PER_NODE: usize = 16;

/// A range with too few copies, and the machines that have one.
pub struct Shortage<'a> {
    pub lane: LaneId,
    pub range: Range<Offset>,
    machines: Vec<&'a str>,
}

/// The exact holdings of some of the site's nodes.
pub struct CopyMap(BTreeMap<LaneId, Vec<(NodeId, Ranges)>>);

fn is_counted(cx: &Context, roster: &Roster, node: NodeId, worst: Presence) -> bool {
    cx.is_active(node) && roster.presence(node) as u8 <= worst as u8
}

impl CopyMap {
    fn gather<I: Iterator<Item = (LaneId, Ranges)>>(
        nodes: impl Iterator<Item = NodeId>,
        ranges_of: impl Fn(NodeId) -> I,
    ) -> Self {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            ranges_of(node).for_each(|(lane, ranges)| lanes.entry(lane).or_default().push((node, ranges)));
        }
        Self(lanes)
    }

    /// The records that the `counted` nodes have, with or without their bytes.
    pub fn of(roster: &Roster, counted: impl Fn(NodeId) -> bool) -> Self {
        Self::gather(roster.participants.keys().copied().filter(|&it| counted(it)), |it| roster.holdings(it))
    }

    /// What they have with its bytes.
    pub fn whole(roster: &Roster, counted: impl Fn(NodeId) -> bool) -> Self {
        Self::gather(roster.participants.keys().copied().filter(|&it| counted(it)), |it| roster.copies(it))
    }

    /// That of the active nodes that are no more absent than `worst`. No copy is short of bytes that the site
    /// has nowhere, if they are [`gone`], lost or not shown.
    pub fn of_active(cx: &Context, roster: &Roster, worst: Presence) -> Self {
        let mut copy_map = Self::whole(roster, |node| is_counted(cx, roster, node, worst));
        let mut moot = without_a_copy(roster, |node_report| {
            node_report.gone.iter().chain(node_report.excused.iter()).collect()
        });
        // A holder that has found lost bytes dead no longer lists them, and so seems to have them.
        moot.extend(cx.topology().lost.iter().map(|it| (it.lane, it.range.clone())));
        copy_map.narrow(|node, lane, held| {
            if let Some(listing) = roster.listing(node).filter(|_| !moot.is_empty()) {
                let lacks = listing.node_report.lacks(lane);
                lacks.iter().flat_map(|it| moot.of(lane).within(it)).for_each(|range| held.insert(range));
            }
        });
        copy_map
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

    /// The parts of `range` that have no copy, apart from the first `losses` lost ranges.
    pub fn gaps(&self, cx: &Context, lane: LaneId, range: Range<Offset>, losses: usize) -> Ranges {
        let held = self.holders(lane).iter().flat_map(|(_, ranges)| ranges.iter());
        let lost = cx.topology().lost.iter().take(losses).filter(|lost| lost.lane == lane);
        held.chain(lost.map(|lost| lost.range.clone())).collect::<Ranges>().gaps(range)
    }

    pub fn holds(&self, cx: &Context, cut: &Cut, losses: usize) -> bool {
        cut.lanes.iter().all(|(&lane, cut)| self.gaps(cx, lane, 0..cut.upto, losses).is_empty())
    }

    /// What has too few copies, the least copied first: of `cut`, and of all that the draining nodes hold. Those may
    /// have the last copy of acknowledged writes that no cut has taken yet.
    pub fn shortages<'a>(&self, cx: &'a Context, roster: &Roster, cut: &Cut) -> Vec<Shortage<'a>> {
        let is_leaving = |&node: &NodeId| !cx.is_active(node) && roster.presence(node) != Presence::Gone;
        let mut leaving = LaneRanges::default();
        for (lane, held) in
            roster.participants.keys().copied().filter(is_leaving).flat_map(|it| roster.holdings(it))
        {
            held.iter().for_each(|range| leaving.insert(lane, range));
        }
        let lanes: BTreeSet<_> =
            cut.lanes.keys().copied().chain(leaving.iter().map(|(lane, _)| lane)).collect();
        let mut shortages = Vec::new();
        for lane in lanes {
            let due: Ranges = leaving.of(lane).iter().chain(std::iter::once(0..cut.upto(lane))).collect();
            let copies = cx.copies_due(lane);
            // Lost bytes may lie inside a batch that is still held, and that is only ever copied whole.
            let is_held = |range: &Range<Offset>| {
                // An open end says only what a node expects to get.
                let has_it = |held: &Ranges| (range.end..OPEN).contains(&held.run_from(range.start));
                self.holders(lane).iter().any(|(_, held)| has_it(held))
                    || cx
                        .directory()
                        .holders(lane)
                        .any(|(node, held)| has_it(held) && cx.directory().is_up(node))
            };
            let lost = cx.topology().lost.iter().filter(|lost| lost.lane == lane && !is_held(&lost.range));
            let lost: Ranges = lost.map(|lost| lost.range.clone()).collect();
            let ranges = self.holders(lane).iter().flat_map(|(_, ranges)| ranges.iter()).chain(lost.iter());
            let mut edges: Vec<_> =
                ranges.chain(due.iter()).flat_map(|range| [range.start, range.end]).collect();
            edges.sort_unstable();
            edges.dedup();
            for range in edges.windows(2).map(|pair| pair[0]..pair[1]).filter(|range| due.covers(range)) {
                let holders = self.holders(lane).iter().filter(|(_, ranges)| ranges.covers(&range));
                let mut machines: Vec<_> = holders.filter_map(|&(node, _)| cx.machine(node)).collect();
                machines.sort_unstable();
                machines.dedup();
                if machines.len() < copies && !lost.covers(&range) {
                    shortages.push(Shortage { lane, range, machines });
                }
            }
        }
        shortages.sort_by_key(|shortage| shortage.machines.len());
        shortages
    }
}

/// The parts of `cut` that are not declared lost, and of which no node has a copy that is no more absent than `worst`.
pub fn uncopied(cx: &Context, roster: &Roster, cut: &Cut, worst: Presence) -> LaneRanges {
    let copy_map = CopyMap::whole(roster, |node| roster.presence(node) as u8 <= worst as u8);
    let mut lacks = LaneRanges::default();
    for (&lane, cut) in &cut.lanes {
        lacks.extend(copy_map.gaps(cx, lane, 0..cut.upto, usize::MAX).iter().map(|gap| (lane, gap)));
    }
    lacks
}

/// The same for the live nodes, but for bytes that are nowhere and that the cut does not show. Nobody can wait for those.
pub fn lacks(cx: &Context, roster: &Roster, cut: &Cut) -> LaneRanges {
    uncopied(cx, roster, cut, Presence::Up).without(&nowhere(roster).without(&gone(cx, roster)))
}

/// What some live node's node report has `listed`, and no live node of the site has a copy of.
fn without_a_copy(roster: &Roster, listed: impl Fn(&NodeReport) -> LaneRanges) -> LaneRanges {
    let mut ranges = LaneRanges::default();
    for listing in roster.reports().filter_map(|(node, _)| roster.listing(node)) {
        ranges.extend(listed(&listing.node_report).iter());
    }
    if !ranges.is_empty() {
        for (lane, copy) in roster.reports().flat_map(|(node, _)| roster.copies(node)) {
            copy.iter().for_each(|range| ranges.remove(lane, range));
        }
    }
    ranges
}

/// The named bytes that a node of the site has sought everywhere in vain, and that no other has got since.
fn nowhere(roster: &Roster) -> LaneRanges {
    without_a_copy(roster, |node_report| node_report.gone.clone())
}

/// Those of them that are not declared lost, if the cut may show any. The others are of versions that come to light
/// once those are.
pub fn gone(cx: &Context, roster: &Roster) -> LaneRanges {
    let node_reports = roster.reports().filter_map(|(node, _)| Some(&roster.listing(node)?.node_report));
    let excused = node_reports.flat_map(|node_report| node_report.excused.iter()).collect();
    let lost = cx.topology().lost.iter().map(|lost| (lost.lane, lost.range.clone())).collect();
    Some(nowhere(roster).without(&lost))
        .filter(|it| !it.clone().without(&excused).is_empty())
        .unwrap_or_default()
}

/// Tells nodes to copy what the site is short of. Those that are no more absent than `worst` count. If only live ones do,
/// it is for a flush, which needs one copy.
pub fn order_repairs(cx: &mut Context, roster: &Roster, cut: &Cut, worst: Presence) {
    let mut orders = BTreeMap::<NodeId, Vec<_>>::new();
    // A node that has room fetches the bytes that it lacks by itself.
    let mut copy_map = CopyMap::of(roster, |node| is_counted(cx, roster, node, worst));
    copy_map.narrow(|node, lane, held| {
        if let Some(full) = roster.listing(node).filter(|it| it.node_report.standing == Standing::Full) {
            full.node_report.metadata_only.of(lane).iter().for_each(|range| held.remove(range));
        }
    });
    for Shortage { lane, range, machines } in copy_map.shortages(cx, roster, cut) {
        if worst == Presence::Up && !machines.is_empty() {
            break;
        }
        let able = |node| {
            roster
                .listing(node)
                .is_some_and(|it| it.presence == Presence::Up && it.standing() == Standing::Fit)
        };
        let target = cx
            .ring_of(lane.author())
            .find(|&(node, member)| able(node) && !machines.contains(&member.machine.as_str()));
        let has_source = |&(_, ranges): &(NodeId, &Ranges)| ranges.run_from(range.start) > range.start;
        if let Some((node, _)) = target
            && cx.directory().holders(lane).filter(has_source).any(|(holder, _)| cx.directory().is_up(holder))
        {
            orders.entry(node).or_default().push((lane, range));
        }
    }
    for (node, mut ranges) in orders {
        ranges.truncate(ORDERS_PER_NODE);
        cx.send(node, Message::Repair(ranges));
    }
}
