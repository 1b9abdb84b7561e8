//! What a fast path knows of the site's live nodes. Like the directory, it only ever says whom to ask.

use plait_model::{Block, LaneId, NodeId, Ranges, ShardId};
use rustc_hash::FxHashMap;

use crate::state::context::Context;

#[derive(Debug)]
pub struct Neighbours {
    pub me: NodeId,
    /// How many nodes the site has ever had.
    ring: usize,
    /// The ready replicas of each shard, by its number.
    replicas: Vec<Vec<NodeId>>,
    holders: FxHashMap<LaneId, Vec<(NodeId, Ranges)>>,
}

impl Neighbours {
    pub fn new(cx: &Context, shards: u16) -> Self {
        let ready = |shard| cx.directory().replicas(shard).iter().filter(|it| it.1).map(|it| it.0).collect();
        let mut holders = FxHashMap::<_, Vec<_>>::default();
        for (&node, listing) in cx.directory().listings() {
            if node.site == cx.me().site && cx.directory().is_up(node) {
                for (&lane, ranges) in &listing.node_report.holdings {
                    holders.entry(lane).or_default().push((node, ranges.clone()));
                }
            }
        }
        Self {
            me: cx.me(),
            ring: cx.site().nodes.len(),
            replicas: ShardId::all(shards).map(ready).collect(),
            holders,
        }
    }

    pub fn holders(&self, block: Block) -> impl Iterator<Item = NodeId> {
        let all = self.holders.get(&block.lane).into_iter().flatten();
        all.filter(move |(_, ranges)| ranges.covers(&block.range())).map(|&(node, _)| node)
    }

    pub fn replicas(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.replicas.get(usize::from(shard.number)).into_iter().flatten().copied()
    }

    /// One of `nodes`, unless this node is among them. Two that stand side by side get half of the site's
    /// nodes each, and at a site of three each node asks only the next, so that its side requests travel together.
    pub fn choose(&self, nodes: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let distance = |node: NodeId| {
            (usize::from(node.number) + self.ring - usize::from(self.me.number) % self.ring) % self.ring
        };
        nodes.min_by_key(|&node| (node != self.me, distance(node) % 2 == 0)).filter(|&node| node != self.me)
    }
}
