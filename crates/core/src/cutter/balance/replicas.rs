//! Moves an index replica from a machine that it strains, when other machines bear theirs with ease.
//!
//! The new replica is built from the lanes, at a cost to the whole site, and the old one serves until
//! it is ready. So a move waits the longer, the more there is to read and the more often the shard has moved.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{NodeId, ShardId};

use super::strain::Strain;
use super::{Spells, patience};
use crate::cutter::roster::Roster;
use crate::state::context::Context;

/// A move waits a second for this many bytes of lanes at each node.
const BYTES_PER_SECOND: f64 = 50e6;
/// At most one shard in this many, or else one, is being rebuilt at a time.
const SHARDS_PER_MOVE: usize = 8;
/// The strain that a node could lose with each copy that has been moved to it.
const COPY: usize = 5;

#[derive(Default)]
pub struct Replicas {
    strained: Spells,
    moves: BTreeMap<ShardId, u32>,
}

impl Replicas {
    pub fn step(&mut self, cx: &Context, roster: &mut Roster, nodes: &[Strain]) {
        let homes: Vec<_> = ShardId::all(cx.site().shards).map(|shard| (shard, cx.homes_of(shard))).collect();
        let holds = |strain: &&Strain| homes.iter().any(|(_, homes)| homes.contains(&strain.node));
        let (holders, mut takers): (Vec<&Strain>, Vec<_>) = nodes.iter().partition(holds);
        let strained =
            holders.iter().filter(|it| holders.last().is_some_and(|least| it.is_well_above(least)));
        self.strained.observe(cx.now(), strained.clone().map(|it| it.node));

        let copies = |node: NodeId| roster.listing(node).map_or(0, |listing| listing.duties.len());
        takers.sort_by_key(|it| i64::from(it.percent) - (COPY * copies(it.node)) as i64);
        let (mut settled, unsettled): (Vec<_>, Vec<_>) =
            homes.iter().partition(|(shard, homes)| homes.len() == 2 && cx.is_settled(*shard));
        let mut room = (homes.len() / SHARDS_PER_MOVE).max(1).saturating_sub(unsettled.len());
        let history: u64 = cx.cuts().known.lanes.values().map(|lane| lane.upto).sum();
        let reading = Duration::from_secs_f64(history as f64 / nodes.len().max(1) as f64 / BYTES_PER_SECOND);
        for from in strained {
            let Some(at) = settled.iter().position(|(_, homes)| homes.contains(&from.node)) else { continue };
            let (shard, homes) = settled[at];
            let twin = if homes[0] == from.node { homes[1] } else { homes[0] };
            let moves = self.moves.entry(*shard).or_default();
            // Each of its replicas may move once before the wait grows.
            let wait = (patience(cx) + reading) * (1 << (moves.saturating_sub(1) * 2).min(20));
            let fits = |to: &&Strain| from.is_well_above(to) && cx.machine(to.node) != cx.machine(twin);
            if room > 0
                && self.strained.has_lasted(cx.now(), from.node, wait)
                && let Some(taker) = takers.iter().position(fits)
            {
                let to = takers.remove(taker).node;
                let name = |node| cx.topology().node_name(node);
                tracing::info!(%shard, from = name(from.node), to = name(to), "moving an index replica");
                roster.pin(cx, *shard, [twin, to]);
                settled.swap_remove(at);
                (*moves, room) = (*moves + 1, room - 1);
            }
        }
    }
}
