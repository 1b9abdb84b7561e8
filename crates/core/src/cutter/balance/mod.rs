//! Moves work from a site's strained machines to its idle ones: what is cheapest to move goes first.
//!
//! Machines differ in speed, in disk and in what else they run. Copies of lanes leave at once. Index
//! replicas leave a machine that stays strained, and sessions one that stays slow. One that is swamped
//! loses all its copies together, and its sessions if that does not help. One that lags loses its sessions, and its
//! copies too if it holds up a lane.

mod copies;
mod laggards;
mod late_lanes;
mod replicas;
mod strain;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId, NodeId};
use plait_protocol::{Now, ms};

use self::copies::Shed;
use self::laggards::Laggards;
use self::late_lanes::LateLanes;
use self::replicas::Replicas;
use self::strain::Strain;
use super::roster::Roster;
use super::sites::Sites;
use crate::state::context::Context;
use crate::state::pace::Every;

/// Long enough for the last moves to show in the nodes' reports.
const EVERY: Duration = ms(2000);
const LOOK_EVERY: Duration = ms(100);
/// A node that other nodes' lanes had swamped has recovered this long after they were moved.
const RECOVERY: Duration = ms(800);
/// By then the cutter's own directory shows the last moves.
const SHOWN_AFTER: Duration = ms(300);
/// A node that has lost all its copies looks idle. It takes none for this long.
const EMPTIED_FOR: Duration = ms(30_000);
/// Each move of a copy leaves a range in the directory for good. So a site makes this many for each node,
/// and then one more for each in this time. A node that is slow or short of space can always shed.
const MOVES: (f64, Duration) = (3.0, ms(600_000));

/// A node without writers may only seem sound. So each time that it loses them again, they stay away this much longer.
const RELAPSE: Duration = ms(30_000);
/// That is forgotten once it has kept them for this long.
const RELAPSES_LAST: Duration = ms(120_000);
/// A node that lags is avoided for this long at least, so that those who take its writers know to send them back.
const LAGGARDS_REST: Duration = ms(2000);
/// That stops once one node in this many is avoided.
const AVOIDED_ONE_IN: usize = 4;

/// How long trouble must last to count as lasting. By then a node has shed its usual five copies.
fn patience(cx: &Context) -> Duration {
    (5 * EVERY).min(cx.repair_after())
}

/// Since when something has held for each node without a break.
#[derive(Default)]
struct Spells(BTreeMap<NodeId, Now>);

impl Spells {
    fn observe(&mut self, now: Now, nodes: impl Iterator<Item = NodeId>) {
        self.0 = nodes.map(|node| (node, self.0.get(&node).copied().unwrap_or(now))).collect();
    }

    fn has_lasted(&self, now: Now, node: NodeId, time: Duration) -> bool {
        self.0.get(&node).is_some_and(|&since| now - since >= time)
    }
}

/// Until when a node is avoided, and how long it stays so after its trouble.
struct Avoidance {
    until: Now,
    hold: Duration,
}

#[derive(Default)]
pub struct Balancer {
    avoided: BTreeMap<NodeId, Avoidance>,
    steps: Every,
    replicas: Replicas,
    slow: Spells,
    looks: Every,
    swamped: Spells,
    laggards: Laggards,
    /// The moves of copies that are not yet forgotten.
    moves: f64,
    moved_at: Now,
    late_lanes: LateLanes,
    /// When each node last had to shed all its copies.
    emptied: BTreeMap<NodeId, Now>,
}

impl Balancer {
    pub fn late_lanes(&self) -> Vec<LaneId> {
        self.late_lanes.late.iter().map(|it| it.lane).collect()
    }

    pub fn tick(&mut self, cx: &Context, roster: &mut Roster, sites: &Sites, cut: &Arc<Cut>) {
        if !self.looks.due(cx.now(), LOOK_EVERY) {
            return;
        }
        let nodes = strain::ranking(cx, roster);
        self.swamped.observe(cx.now(), nodes.iter().filter(|it| it.is_swamped).map(|it| it.node));
        self.late_lanes.find(cx, sites, cut);
        if cx.now() >= self.moved_at + SHOWN_AFTER {
            self.move_work(cx, roster, &nodes);
        }
        self.shun(cx, roster, &nodes);
    }

    /// The more strained of the two nodes that copy each late lane, and what it sheds.
    fn culprits<'a>(&self, cx: &Context, nodes: &'a [Strain]) -> impl Iterator<Item = (&'a Strain, Shed)> {
        self.late_lanes.late.iter().filter(|late| late.is_overdue).filter_map(|late| {
            let author = late.lane.author();
            let primary = cx.primary_for(author)?;
            let partner = cx.best_partner(author, primary).filter(|_| cx.is_doubled(author));
            // A bulk lane is meant to give way, so its lateness proves little.
            let is_shared = !late.lane.is_bulk();
            let is_suspect =
                |it: &Strain| (is_shared && it.stands_out(nodes)) || cx.directory().is_avoided(it.node);
            let both = nodes.iter().filter(|it| it.node == primary || Some(it.node) == partner);
            let culprit = both.max_by_key(|it| (is_suspect(it), it.percent, it.node == primary))?;
            match is_suspect(culprit) {
                true => Some((culprit, Shed::All)),
                false => (is_shared && late.falls_behind && !cx.directory().is_slow(author))
                    .then_some((culprit, Shed::For(author))),
            }
        })
    }

    fn move_work(&mut self, cx: &Context, roster: &mut Roster, nodes: &[Strain]) {
        let is_due = self.steps.due(cx.now(), EVERY);
        if is_due {
            tracing::debug!(?nodes, "strains");
            self.moves = (self.moves - nodes.len() as f64 * EVERY.div_duration_f64(MOVES.1)).max(0.0);
            self.replicas.step(cx, roster, nodes);
            self.slow.observe(cx.now(), nodes.iter().filter(|it| it.is_slow()).map(|it| it.node));
            self.emptied.retain(|_, at| cx.now() < *at + EMPTIED_FOR);
        }
        let may_move = self.moves < MOVES.0 * nodes.len().max(10) as f64;
        let swamped = nodes.iter().filter(|it| it.is_swamped);
        let mut sheds: Vec<_> = swamped.map(|it| (it, Shed::All)).collect();
        sheds.extend(self.culprits(cx, nodes).filter(|&(_, shed)| shed == Shed::All || may_move));
        let emptied = sheds.iter().filter(|(_, shed)| *shed == Shed::All);
        self.emptied.extend(emptied.map(|(it, _)| (it.node, cx.now())));
        let is_strained = |it: &&Strain| {
            is_due && (may_move || it.is_in_trouble()) && nodes.last().is_some_and(|to| it.is_well_above(to))
        };
        sheds.extend(nodes.iter().filter(is_strained).map(|it| (it, Shed::One)));
        if sheds.is_empty() {
            return;
        }
        let may_take = |it: &Strain| {
            !it.is_in_trouble() && !cx.directory().is_avoided(it.node) && !self.emptied.contains_key(&it.node)
        };
        if let moved @ 1.. = copies::step(cx, roster, nodes, &sheds, may_take) {
            tracing::debug!(?sheds, late = ?self.late_lanes.late, moved, "moved copies");
            (self.moves, self.moved_at) = (self.moves + moved as f64, cx.now());
        }
    }

    fn shun(&mut self, cx: &Context, roster: &mut Roster, nodes: &[Strain]) {
        let is_listed = |&node: &NodeId| roster.listing(node).is_some_and(|listing| listing.avoided);
        let listed: BTreeSet<_> = cx.members().filter(is_listed).collect();
        let room = cx.members().count().div_ceil(AVOIDED_ONE_IN).saturating_sub(listed.len());
        let (mut laggards, new): (Vec<_>, _) =
            self.laggards.find(cx, roster).into_iter().partition(is_listed);
        laggards.extend(new.into_iter().take(room));
        // A machine that is more strained without its writers than others are with theirs has not recovered.
        let strained = nodes.iter().filter(|it| room > 0 && it.stands_out(nodes));
        laggards.extend(strained.map(|it| it.node).filter(|node| listed.contains(node)));
        for node in cx.members() {
            let (lags, was_avoided) = (laggards.contains(&node), listed.contains(&node));
            let is_in_trouble = self.slow.has_lasted(cx.now(), node, patience(cx))
                || self.swamped.has_lasted(cx.now(), node, RECOVERY);
            if lags || is_in_trouble {
                let more = if was_avoided { Duration::ZERO } else { RELAPSE };
                let hold = self.avoided.get(&node).map_or(Duration::ZERO, |last| last.hold + more);
                let until = cx.now() + if lags { hold.max(LAGGARDS_REST) } else { hold };
                self.avoided.insert(node, Avoidance { until, hold });
            }
            if self.avoided.get(&node).is_some_and(|it| cx.now() <= it.until) != was_avoided {
                tracing::debug!(%node, avoided = !was_avoided, "moved writers");
                roster.set_avoided(node, !was_avoided);
            }
        }
        self.avoided.retain(|_, it| cx.now() < it.until + RELAPSES_LAST);
    }
}
