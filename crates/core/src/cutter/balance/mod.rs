//! Moves work from a site's strained machines to its idle ones: what is cheapest to move goes first.
//!
//! Machines differ in speed, in disk and in what else they run. Copies of lanes leave at once. Index
//! replicas leave a machine that stays strained, and sessions one that stays slow. One that is swamped
//! loses several copies together, and its sessions if that does not help. One that lags loses its sessions, and its
//! copies too if it holds up a lane.
//!
//! Moving work makes it no less. So only a fifth of a site is relieved at once, and the rest share that work evenly.

mod copies;
mod laggards;
mod late_lanes;
mod relief;
mod replicas;
mod strain;
mod writers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId, NodeId};
use plait_protocol::{Now, ms};

use self::copies::{Duties, Shed};
use self::late_lanes::LateLanes;
use self::relief::Relief;
use self::replicas::Replicas;
use self::strain::Strain;
use self::writers::Writers;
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
/// Each move of a copy leaves a range in the directory for good. So a site makes this many for each node,
/// and then one more for each in this time. A node that is slow or fuller than others can always shed.
const MOVES: (f64, Duration) = (3.0, ms(600_000));

/// How many of a site's nodes may be emptied of copies at once, and how many may be without their writers.
fn most_relieved(nodes: usize) -> usize {
    nodes.div_ceil(5)
}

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

#[derive(Default)]
pub struct Balancer {
    steps: Every,
    replicas: Replicas,
    writers: Writers,
    relief: Relief,
    slow: Spells,
    looks: Every,
    swamped: Spells,
    /// The moves of copies that are not yet forgotten.
    moves: f64,
    moved_at: Now,
    late_lanes: LateLanes,
}

/// The more strained of the two nodes that copy a late lane.
struct Culprit<'a> {
    strain: &'a Strain,
    author: NodeId,
    /// It shows other signs of trouble too.
    is_suspect: bool,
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
        self.writers.step(cx, roster, &nodes, |node| {
            self.slow.has_lasted(cx.now(), node, patience(cx))
                || self.swamped.has_lasted(cx.now(), node, RECOVERY)
        });
    }

    fn culprits<'a>(&self, cx: &Context, nodes: &'a [Strain]) -> impl Iterator<Item = Culprit<'a>> {
        self.late_lanes.late.iter().filter(|late| late.is_overdue).filter_map(|late| {
            let author = late.lane.author();
            let primary = cx.primary_for(author)?;
            let partner = cx.best_partner(author, primary).filter(|_| cx.is_doubled(author));
            // A bulk lane is meant to give way, so its lateness proves little.
            let is_shared = !late.lane.is_bulk();
            let is_suspect =
                |it: &Strain| (is_shared && it.stands_out(nodes)) || cx.directory().is_avoided(it.node);
            let both = nodes.iter().filter(|it| it.node == primary || Some(it.node) == partner);
            let strain = both.max_by_key(|it| (is_suspect(it), it.percent, it.node == primary))?;
            let is_outrun = is_shared && late.falls_behind && !cx.directory().is_slow(author);
            Some(Culprit { strain, author, is_suspect: is_suspect(strain) })
                .filter(|it| it.is_suspect || is_outrun)
        })
    }

    fn move_work(&mut self, cx: &Context, roster: &mut Roster, nodes: &[Strain]) {
        let is_due = self.steps.due(cx.now(), EVERY);
        if is_due {
            tracing::debug!(?nodes, "strains");
            self.moves = (self.moves - nodes.len() as f64 * EVERY.div_duration_f64(MOVES.1)).max(0.0);
            self.replicas.step(cx, roster, nodes);
            self.slow.observe(cx.now(), nodes.iter().filter(|it| it.is_slow()).map(|it| it.node));
        }
        let may_move = self.moves < MOVES.0 * nodes.len().max(10) as f64;
        let culprits: Vec<_> = self.culprits(cx, nodes).filter(|it| it.is_suspect || may_move).collect();
        if !is_due && culprits.is_empty() && !nodes.iter().any(|it| it.is_swamped) {
            return;
        }
        let duties = Duties::new(cx, nodes.len());
        let mut sheds: Vec<_> = culprits.iter().map(|it| (it.strain, Shed::For(it.author))).collect();
        let is_suspect = |node| culprits.iter().any(|it| it.is_suspect && it.strain.node == node);
        self.relief.expire(cx.now());
        for strain in nodes.iter().filter(|it| it.is_swamped || is_suspect(it.node)) {
            let granted = self.relief.grant(cx.now(), strain.node, is_suspect(strain.node), &duties);
            sheds.extend(granted.map(|shed| (strain, shed)));
        }
        for strain in nodes.iter().filter(|_| is_due) {
            let is_strained = nodes.last().is_some_and(|to| strain.is_well_above(to));
            if duties.overfill(strain) {
                sheds.push((strain, Shed::ForSpace));
            } else if is_strained && (may_move || strain.is_in_trouble()) {
                sheds.push((strain, Shed::One));
            }
        }
        let may_take = |it: &Strain| {
            !it.is_in_trouble() && !cx.directory().is_avoided(it.node) && !self.relief.is_resting(it.node)
        };
        let moved = duties.shed(cx, roster, nodes, &sheds, may_take);
        if !moved.is_empty() {
            tracing::debug!(?moved, late = self.late_lanes.late.len(), "moved copies");
            let counted = moved.iter().filter(|(_, shed)| *shed != Shed::ForSpace).count();
            (self.moves, self.moved_at) = (self.moves + counted as f64, cx.now());
        }
    }
}
