//! Moves work from a site's strained machines to its idle ones: what is cheapest to move goes first.
//!
//! Machines differ in speed, in disk and in what else they run. Copies of lanes leave at once. Index
//! replicas leave a machine that stays strained, and sessions one that stays slow. One that is swamped
//! loses all its copies together, and its sessions if that does not help. One that lags loses only its sessions.

mod copies;
mod laggards;
mod replicas;
mod strain;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::{Now, ms};

use self::laggards::Laggards;
use self::replicas::Replicas;
use self::strain::Strain;
use super::roster::Roster;
use crate::state::context::Context;
use crate::state::pace::Every;

/// Long enough for the last moves to show in the nodes' reports.
const EVERY: Duration = ms(2000);
const LOOK_EVERY: Duration = ms(100);
/// A node that other nodes' lanes had swamped has recovered this long after they were moved.
const RECOVERY: Duration = ms(800);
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
}

impl Balancer {
    pub fn tick(&mut self, cx: &Context, roster: &mut Roster) {
        let is_due = self.steps.due(cx.now(), EVERY);
        if is_due || self.looks.due(cx.now(), LOOK_EVERY) {
            if is_due || !self.swamped.0.is_empty() || roster.reports().any(|(_, it)| it.is_swamped) {
                self.move_work(cx, roster, is_due);
            }
            self.shun(cx, roster);
        }
    }

    fn move_work(&mut self, cx: &Context, roster: &mut Roster, is_due: bool) {
        let nodes = strain::ranking(cx, roster);
        if is_due {
            tracing::debug!(?nodes, "strains");
            self.moves = (self.moves - nodes.len() as f64 * EVERY.div_duration_f64(MOVES.1)).max(0.0);
            self.replicas.step(cx, roster, &nodes);
            self.slow.observe(cx.now(), nodes.iter().filter(|it| it.is_slow()).map(|it| it.node));
        }
        let may_move = self.moves < MOVES.0 * nodes.len().max(10) as f64;
        let sheds = |it: &Strain| match it.is_swamped && !self.swamped.0.contains_key(&it.node) {
            true => usize::MAX,
            false => usize::from(is_due && (may_move || it.is_in_trouble())),
        };
        if nodes.iter().any(|it| sheds(it) > 0) {
            self.moves += copies::step(cx, roster, &nodes, sheds) as f64;
        }
        self.swamped.observe(cx.now(), nodes.iter().filter(|it| it.is_swamped).map(|it| it.node));
    }

    fn shun(&mut self, cx: &Context, roster: &mut Roster) {
        let is_listed = |&node: &NodeId| roster.listing(node).is_some_and(|listing| listing.avoided);
        let listed: BTreeSet<_> = cx.members().filter(is_listed).collect();
        let room = cx.members().count().div_ceil(AVOIDED_ONE_IN).saturating_sub(listed.len());
        let (mut laggards, new): (Vec<_>, _) =
            self.laggards.find(cx, roster).into_iter().partition(is_listed);
        laggards.extend(new.into_iter().take(room));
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
                roster.set_avoided(node, !was_avoided);
            }
        }
        self.avoided.retain(|_, it| cx.now() < it.until + RELAPSES_LAST);
    }
}
