//! Small reads that a node can answer from what it and its neighbours have at hand, on any thread and without
//! the state machine. They take the same steps as any other read, and are handed over at the first that needs more.
//!
//! A fast path may be a little old. Any recent cut will do for a session that has had a view, if it covers that one.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use plait_model::query::{Answer, Ask, Found};
use plait_model::topology::Lost;
use plait_model::{Block, Container, Cut, CutName, NodeId, Piece, ShardId, Topology, View};
use plait_protocol::Now;
use plait_protocol::wire::client::{At, Call, Read, Reply, Request};
use plait_protocol::wire::peer::CutRef;
use plait_protocol::wire::side::{Help, SideRequest};

use super::fetcher::Blocks;
use super::neighbours::Neighbours;
use super::reading::{Reading, Step};
use super::reads::ASSURED;
use crate::state::context::Context;
use crate::state::io::ConnId;

/// More would hold up the other connections of the caller's thread.
const MOST_BLOCKS: usize = 16;
/// More bytes would hold up the other side requests of a side link.
const MOST_LENT: u64 = 128 << 10;
/// A neighbour may be this many cuts behind.
const KNOWN_CUTS: usize = 8;

/// What the node has at hand. Both give `None` rather than take long.
pub trait Local {
    /// Only from a replica that has all of `view`.
    fn answer(&self, shard: ShardId, view: &View, lost: &[Lost], ask: &Ask) -> Option<Answer>;
    /// The block's stored bytes, unchecked.
    fn stored(&self, block: &Block) -> Option<Bytes>;
}

#[derive(Debug)]
pub struct FastPath {
    pub(super) name: CutName,
    cut: Arc<Cut>,
    /// When the cut stops being recent.
    pub(super) until: Now,
    /// The cuts that a side request may name.
    known: Vec<(CutName, Arc<Cut>)>,
    shards: u16,
    topology: Arc<Topology>,
    neighbours: Arc<Neighbours>,
}

/// A read that a fast path could not finish.
pub struct Unfinished {
    pub(in crate::home) reading: Box<Reading>,
    /// `None` if the cut was too old for it.
    pub(in crate::home) step: Option<Step>,
    /// A neighbour has failed to help with this step.
    declined: bool,
}

impl fmt::Debug for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Unfinished").field(&self.reading.caller).finish()
    }
}

pub enum Taken {
    Answered(Reply),
    /// For the state machine, in the place of the request.
    Passed(Passed),
}

pub enum Passed {
    Request(ConnId, Request),
    Unfinished(Unfinished),
}

fn is_small(read: &Read) -> bool {
    matches!(read, Read::Stat(paths) | Read::Get { paths, .. } if paths.len() == 1)
}

fn is_light(blocks: &[Block]) -> bool {
    blocks.len() <= MOST_BLOCKS
        && blocks.iter().map(|block| u64::from(block.stored)).sum::<u64>() <= MOST_LENT
}

impl FastPath {
    /// `last` is an earlier one, if the directory has not changed since.
    pub(super) fn new(
        cx: &Context,
        (name, cut): (CutName, Arc<Cut>),
        until: Now,
        shards: u16,
        last: Option<&Self>,
    ) -> Self {
        let neighbours = last.map_or_else(|| Neighbours::new(cx, shards).into(), |it| it.neighbours.clone());
        let known = cx.cuts().newest().take(KNOWN_CUTS).collect();
        Self { name, cut, until, known, shards, topology: cx.topology().clone(), neighbours }
    }

    /// Takes a request of the session that the node has on `conn`, in `container`.
    pub fn take(
        &self,
        local: &impl Local,
        now: Now,
        conn: ConnId,
        container: &Container,
        request: Request,
    ) -> Taken {
        match request {
            Request::Call { id, basis, call: Call::Read { at: At::Latest, read } }
                if now < self.until && !basis.fresh && basis.as_of.is_none() && is_small(&read) =>
            {
                let mut reading = Box::new(Reading::new(
                    (conn, id),
                    container.clone(),
                    basis,
                    None,
                    At::Latest,
                    read,
                    Now::ZERO,
                ));
                if !reading.choose_cut(self.name, &self.cut, None) {
                    return Taken::Passed(Passed::Unfinished(Unfinished {
                        reading,
                        step: None,
                        declined: false,
                    }));
                }
                let step = reading.start(self.shards);
                self.run(local, reading, step, &[], false)
            }
            request => Taken::Passed(Passed::Request(conn, request)),
        }
    }

    /// What another node of the site could do for the read. The owner need not ask it.
    pub fn side_request(&self, read: &Unfinished) -> Option<(NodeId, SideRequest)> {
        let (neighbours, scope) = (&self.neighbours, &read.reading.frame.as_ref()?.scope);
        match (read.step.as_ref().filter(|_| !read.declined)?, &scope.cut) {
            // The session's unpublished writes have to be fed to the replica first.
            (Step::Ask(asks), &CutRef::Named(cut)) if scope.ahead.is_empty() => {
                let [(shard, ask)] = &asks[..] else { return None };
                let node = neighbours.choose(neighbours.replicas(*shard))?;
                Some((node, SideRequest::LookUp { shard: *shard, cut, ask: ask.clone() }))
            }
            (Step::Fetch(blocks), _) if is_light(blocks) => {
                let node = neighbours.choose(neighbours.holders(*blocks.first()?))?;
                Some((node, SideRequest::Blocks(blocks.clone())))
            }
            _ => None,
        }
    }

    /// Serves a side request for the node `from`.
    pub fn help(&self, local: &impl Local, from: NodeId, side_request: SideRequest) -> Help {
        let (answer, blocks) = match side_request {
            _ if from.site != self.neighbours.me.site || self.topology.member(from).is_none() => {
                return Help::default();
            }
            SideRequest::Blocks(blocks) => (None, blocks),
            SideRequest::LookUp { shard, cut, ask } => {
                let known = self.known.iter().find(|(name, _)| *name == cut);
                let answer = known
                    .and_then(|(_, cut)| local.answer(shard, &cut.clone().into(), &self.topology.lost, &ask));
                let pieces = match &answer {
                    Some(Answer { found: Found::File { file: Some(file), .. }, .. }) => &file.pieces[..],
                    _ => &[],
                };
                let is_lacking = |block: &Block| self.neighbours.holders(*block).all(|node| node != from);
                let blocks = pieces.iter().filter_map(Piece::block).filter(is_lacking).collect();
                (answer, blocks)
            }
        };
        let lent = blocks.iter().filter(|_| is_light(&blocks));
        Help { answer, stored: lent.filter_map(|block| Some((*block, local.stored(block)?))).collect() }
    }

    /// Carries on with a read, given the help for its [`Self::side_request`].
    pub fn resume(&self, local: &impl Local, read: Unfinished, Help { answer, stored }: Help) -> Taken {
        let Unfinished { mut reading, step: Some(step), .. } = read else {
            return Taken::Passed(Passed::Unfinished(read));
        };
        let next = answer.filter(|_| matches!(step, Step::Ask(_))).and_then(|it| reading.take_answer(0, it));
        let declined = next.is_none();
        self.run(local, reading, next.unwrap_or(step), &stored, declined)
    }

    fn run(
        &self,
        local: &impl Local,
        mut reading: Box<Reading>,
        mut step: Step,
        lent: &[(Block, Bytes)],
        declined: bool,
    ) -> Taken {
        while let Some(next) = self.take_step(local, &mut reading, &step, lent) {
            step = next;
        }
        match step {
            // The guard signs a dependency on whole lanes.
            Step::Done(result) if !reading.rests_on_whole_lanes() => {
                let id = reading.caller.1;
                Taken::Answered(Reply::Done { id, result: result.map(|value| reading.respond(value)) })
            }
            step => Taken::Passed(Passed::Unfinished(Unfinished { reading, step: Some(step), declined })),
        }
    }

    fn take_step(
        &self,
        local: &impl Local,
        reading: &mut Reading,
        step: &Step,
        lent: &[(Block, Bytes)],
    ) -> Option<Step> {
        match step {
            Step::Ask(asks) => {
                let [(shard, ask)] = &asks[..] else { return None };
                let answer = local.answer(*shard, &reading.frame.as_ref()?.view, &self.topology.lost, ask)?;
                reading.take_answer(0, answer)
            }
            Step::Fetch(blocks)
                if blocks.len() <= MOST_BLOCKS && reading.cost_of_fetching(blocks) <= ASSURED =>
            {
                let stored = |block: &Block| {
                    let lent = lent.iter().find(|(it, _)| it == block);
                    lent.map(|(_, bytes)| bytes.clone()).or_else(|| local.stored(block))
                };
                let open = |block: &Block| match self.topology.lost_at(block.lane, block.offset) {
                    Some(_) => None,
                    None => Some((*block, block.open(stored(block)?).ok()?)),
                };
                Some(reading.take_blocks(&blocks.iter().map(open).collect::<Option<Blocks>>()?))
            }
            Step::Fetch(_) | Step::Done(_) => None,
        }
    }
}
