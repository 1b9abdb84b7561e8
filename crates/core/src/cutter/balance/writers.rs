//! Picks the nodes that writers avoid: those that stay slow or swamped, and those that lag.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::{Now, ms};

use super::laggards::Laggards;
use super::most_relieved;
use super::strain::Strain;
use crate::cutter::roster::Roster;
use crate::state::context::Context;

/// A node without writers may only seem sound. So if it loses them again, they stay away this much longer.
const RELAPSE: Duration = ms(10_000);
/// That is forgotten once it has kept them for this long.
const RELAPSES_LAST: Duration = ms(120_000);
/// A node that lags is avoided for this long at least, so that those who take its writers know to send them back.
const LAGGARDS_REST: Duration = ms(2000);

/// Until when a node is avoided, and how long it stays so after its trouble.
struct Avoidance {
    until: Now,
    hold: Duration,
}

#[derive(Default)]
pub struct Writers {
    avoided: BTreeMap<NodeId, Avoidance>,
    laggards: Laggards,
}

impl Writers {
    pub fn step(
        &mut self,
        cx: &Context,
        roster: &mut Roster,
        nodes: &[Strain],
        is_in_trouble: impl Fn(NodeId) -> bool,
    ) {
        let is_listed = |&node: &NodeId| roster.listing(node).is_some_and(|listing| listing.avoided);
        let listed: Vec<_> = cx.members().filter(is_listed).collect();
        let mut laggards = self.laggards.find(cx, roster);
        // A machine that is more strained without its writers than others are with theirs has not recovered.
        let strained = nodes.iter().filter(|it| it.stands_out(nodes));
        laggards.extend(strained.map(|it| it.node).filter(|node| listed.contains(node)));
        let is_held =
            |node| listed.contains(&node) && self.avoided.get(&node).is_some_and(|it| cx.now() <= it.until);
        let mut chosen: Vec<_> = cx
            .members()
            .filter(|&node| is_in_trouble(node) || laggards.contains(&node) || is_held(node))
            .collect();
        // A node gives up its place only to one that is in worse trouble.
        chosen.sort_by_key(|node| {
            let strain = nodes.iter().position(|it| it.node == *node).unwrap_or(usize::MAX);
            (!is_in_trouble(*node), !listed.contains(node), strain)
        });
        chosen.truncate(most_relieved(cx.members().count()));
        for node in cx.members() {
            let (lags, was_avoided, is_avoided) =
                (laggards.contains(&node), listed.contains(&node), chosen.contains(&node));
            if is_avoided && (lags || is_in_trouble(node)) {
                let hold_after = |last: &Avoidance| if was_avoided { last.hold } else { RELAPSE };
                let hold = self.avoided.get(&node).map_or(Duration::ZERO, hold_after);
                let until = cx.now() + if lags { hold.max(LAGGARDS_REST) } else { hold };
                self.avoided.insert(node, Avoidance { until, hold });
            }
            if is_avoided != was_avoided {
                tracing::debug!(%node, is_avoided, "moved writers");
                roster.set_avoided(node, is_avoided);
            }
        }
        self.avoided.retain(|_, it| cx.now() < it.until + RELAPSES_LAST);
    }
}
