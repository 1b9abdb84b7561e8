//! Fetches blocks from whichever nodes hold them, and checks each against its writer's checksum.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use plait_model::change::Flaw;
use plait_model::{Block, NodeId, Ranges};
use plait_protocol::Now;
use plait_protocol::wire::peer::{Message, RequestId};
use rustc_hash::FxHashMap;

use super::hedge::{Avoided, HEDGE_AFTER};
use super::remote_reads::{self, RemoteReads};
use crate::state::context::Context;
use crate::state::pace::backoff;

pub type Blocks = FxHashMap<Block, Bytes>;

struct Fetch {
    /// Each with how many holders have been asked for it.
    lacking: BTreeMap<Block, usize>,
    got: Blocks,
    /// The holders that have said that they lack the first block that is still wanted.
    denials: (Option<Block>, BTreeSet<NodeId>),
    requests: Vec<RequestId>,
    /// Those of them that wait for another site, and are not hedged.
    remote_reads: Vec<RequestId>,
    rounds: u32,
    retry_at: Now,
}

/// Whom to ask, best first. If no holder is up, any disk of the site may still have the block in a damaged file.
fn candidates(cx: &Context, block: &Block) -> Vec<NodeId> {
    let mut nodes = cx.sources(block.lane, block.offset);
    let has = |(node, ranges): (NodeId, &Ranges)| {
        cx.directory().is_up(node) && ranges.run_from(block.offset) > block.offset
    };
    if !cx.directory().holders(block.lane).any(has) {
        let others =
            cx.topology().member_ids().filter(|node| node.site == cx.me().site && !nodes.contains(node));
        nodes.extend(others.filter(|&node| cx.directory().is_up(node)).collect::<Vec<_>>());
    }
    nodes
}

/// Whether a block that no node has given is gone.
#[derive(PartialEq)]
pub enum Absence {
    /// Every node of the cluster is up, and none has it.
    Certain,
    /// No node that is known to hold its batch has it.
    Likely,
    /// A node that is down may well have it.
    OutOfReach,
}

#[derive(Default)]
pub struct Fetcher {
    /// By the reading that wants them.
    fetches: BTreeMap<u64, Fetch>,
    requests: FxHashMap<RequestId, (u64, Vec<Block>)>,
    avoided: Avoided,
    remote_reads: RemoteReads,
}

impl Fetcher {
    pub fn fetch(&mut self, cx: &mut Context, reading: u64, blocks: Vec<Block>) {
        let lacking = blocks.iter().map(|&block| (block, 0)).collect();
        let fetch = Fetch {
            lacking,
            got: Blocks::default(),
            denials: Default::default(),
            requests: Vec::new(),
            remote_reads: Vec::new(),
            rounds: 0,
            retry_at: cx.now() + HEDGE_AFTER,
        };
        self.fetches.insert(reading, fetch);
        self.request(cx, reading, blocks, false);
    }

    /// Asks the next holder of each block. It starts over with the first only if `again`.
    fn request(&mut self, cx: &mut Context, reading: u64, blocks: Vec<Block>, again: bool) {
        let Some(fetch) = self.fetches.get_mut(&reading) else { return };
        let mut by_holder = BTreeMap::<NodeId, Vec<Block>>::new();
        for block in blocks {
            let Some(asked) = fetch.lacking.get_mut(&block) else { continue };
            let holder = if *asked == 0 && cx.disk().run_from(block.lane, block.offset) > block.offset {
                Some(cx.me())
            } else {
                let sources = candidates(cx, &block);
                if let [first, second, ..] = sources[..]
                    && *asked == 0
                    && second.site == cx.me().site
                    && self.avoided.has(cx.now(), first)
                {
                    *asked = 1;
                }
                sources
                    .get(if again { asked.checked_rem(sources.len()).unwrap_or(0) } else { *asked })
                    .copied()
            };
            if let Some(holder) = holder {
                *asked += 1;
                by_holder.entry(holder).or_default().push(block);
            }
        }
        for (holder, blocks) in by_holder {
            let is_remote_reads = remote_reads::is_needed(cx, holder, &blocks);
            for blocks in if is_remote_reads { remote_reads::portions(blocks) } else { vec![blocks] } {
                let id = cx.next_id();
                fetch.requests.push(id);
                if is_remote_reads {
                    fetch.remote_reads.push(id);
                    self.remote_reads.push(id, holder, blocks.clone());
                } else {
                    cx.send(holder, Message::Fetch { id, blocks: blocks.clone(), late: 0 });
                }
                self.requests.insert(id, (reading, blocks));
            }
        }
        self.send_remote_reads(cx);
    }

    fn send_remote_reads(&mut self, cx: &mut Context) {
        self.remote_reads.send(cx, |id| self.requests.contains_key(&id));
    }

    /// A reading's blocks, once it has them all.
    pub fn fetched(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: RequestId,
        stored: Vec<Option<Bytes>>,
    ) -> Option<(u64, Blocks)> {
        self.remote_reads.answered(cx.now(), id);
        self.send_remote_reads(cx);
        let (reading, blocks) = self.requests.remove(&id)?;
        let (fetch, mut failed) = (self.fetches.get_mut(&reading)?, Vec::new());
        fetch.remote_reads.retain(|&other| other != id);
        for (block, stored) in blocks.into_iter().zip(stored) {
            match stored.map(|stored| block.open(stored)) {
                Some(Err(Flaw::Damaged)) => {
                    cx.send(from, Message::Suspect { lane: block.lane, offset: block.offset })
                }
                // A malformed block is left out, which fails the read: no copy is better.
                Some(opened) => {
                    fetch.lacking.remove(&block);
                    fetch.got.extend(opened.ok().map(|bytes| (block, bytes)));
                    continue;
                }
                None if fetch.lacking.keys().next() == Some(&block) => {
                    if fetch.denials.0.replace(block) != Some(block) {
                        fetch.denials.1.clear();
                    }
                    fetch.denials.1.insert(from);
                }
                None => {}
            }
            failed.push(block);
        }
        if fetch.lacking.is_empty() {
            return self.cancel(reading).map(|blocks| (reading, blocks));
        }
        self.request(cx, reading, failed, false);
        None
    }

    /// The readings for one of whose blocks every holder that is up has been asked in vain.
    pub fn hopeless(&self, cx: &Context) -> impl Iterator<Item = (u64, Absence)> {
        let absence = |Fetch { lacking, denials: (block, denied), .. }: &Fetch| {
            let (block, directory) = (block.filter(|block| lacking.contains_key(block))?, cx.directory());
            let holders =
                directory.holders(block.lane).filter(|(_, held)| held.run_from(block.offset) > block.offset);
            let (holders, unheard): (Vec<_>, Vec<_>) =
                holders.map(|(node, _)| node).partition(|it| denied.contains(it));
            if !unheard.is_empty() {
                unheard.iter().all(|&node| !directory.is_up(node)).then_some(Absence::OutOfReach)
            } else if cx
                .topology()
                .member_ids()
                .all(|node| directory.is_up(node) && directory.has_node_report(node))
            {
                Some(Absence::Certain)
            } else {
                // After a restart, nothing is known of what the nodes hold that have not been heard since.
                let knows_all = cx.topology().member_ids().all(|node| directory.has_node_report(node));
                Some(if holders.is_empty() || !knows_all { Absence::OutOfReach } else { Absence::Likely })
            }
        };
        let repeated = self.fetches.iter().filter(|(_, fetch)| fetch.rounds > 1);
        repeated.filter_map(move |(&reading, fetch)| Some((reading, absence(fetch)?)))
    }

    pub fn cancel(&mut self, reading: u64) -> Option<Blocks> {
        let fetch = self.fetches.remove(&reading)?;
        fetch.requests.iter().for_each(|id| drop(self.requests.remove(id)));
        Some(fetch.got)
    }

    pub fn tick(&mut self, cx: &mut Context) {
        for id in self.remote_reads.overdue(cx) {
            let fetch = self.requests.get(&id).and_then(|(reading, _)| self.fetches.get_mut(reading));
            if let Some(fetch) = fetch {
                fetch.remote_reads.retain(|&other| other != id);
            }
        }
        self.send_remote_reads(cx);
        let mut overdue = Vec::new();
        let is_due = |fetch: &Fetch| fetch.retry_at <= cx.now() && fetch.remote_reads.is_empty();
        for (&reading, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| is_due(fetch)) {
            fetch.rounds += 1;
            fetch.retry_at = cx.now() + backoff(HEDGE_AFTER, fetch.rounds.min(3));
            let first = fetch
                .lacking
                .keys()
                .next()
                .and_then(|block| cx.sources(block.lane, block.offset).first().copied());
            self.avoided.add(cx.now(), first);
            overdue.push((reading, fetch.lacking.keys().copied().collect()));
        }
        overdue.into_iter().for_each(|(reading, blocks)| self.request(cx, reading, blocks, true));
    }
}
