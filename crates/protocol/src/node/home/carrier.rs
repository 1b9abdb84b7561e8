//! Copies the blocks that a write names into the writer's lane, so that it borrows nothing.
//!
//! A site that has restarted whole and hears no other cannot know whether its disks are old ones, with data
//! that the others have freed. Its renames, copies and commits therefore take their bytes along.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use plait_model::change::Payload;
use plait_model::{Block, LaneId, NodeId, Piece, limits};

use super::fetcher::{Blocks, Fetcher};
use crate::node::context::Context;
use crate::node::io::ConnId;
use crate::node::lane::author::Author;
use crate::node::refusal::Refusal;
use crate::wire::client::Op;
use crate::wire::floor::Certainty;
use crate::wire::peer::RequestId;
use crate::{Error, Now, ms};

/// The bytes that one write fetches at a time.
const PORTION: usize = 16 * limits::BLOCK;
const FETCH_WITHIN: Duration = ms(5000);

struct Load {
    op: Op,
    /// Which of the node's two lanes it goes into.
    bulk: bool,
    /// The blocks that it has yet to ask for, the last first.
    left: Vec<Block>,
    /// Those that it has asked for, and when.
    asked: (Vec<Block>, Now),
    fetched: Option<Blocks>,
    copies: BTreeMap<Block, Block>,
}

#[derive(Default)]
pub struct Carrier {
    loads: BTreeMap<ConnId, Load>,
    fetcher: Fetcher,
}

impl Carrier {
    /// Takes `op` on, or gives it back if it may borrow, or is to be refused anyway.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        op: Op,
        own: [LaneId; 2],
        bulk: bool,
    ) -> Option<Op> {
        if cx.floor.certainty != Certainty::Alone || op.snapshot {
            return Some(op);
        }
        let blocks = op.edits.iter().flat_map(|edit| edit.change.pieces()).filter_map(Piece::block);
        let is_fresh = |it: &Block| own.contains(&it.lane) && it.offset >= cx.floor.pledge.bar.upto(it.lane);
        let borrowed: BTreeSet<_> = blocks.filter(|block| !is_fresh(block)).collect();
        let is_valid = op.edits.iter().all(|edit| edit.change.check().is_ok());
        if (borrowed.is_empty() && op.source.is_none()) || !is_valid {
            return Some(op);
        }
        let (left, asked) = (borrowed.into_iter().rev().collect(), (Vec::new(), cx.now));
        self.loads.insert(conn, Load { op, bulk, left, asked, fetched: None, copies: BTreeMap::new() });
        cx.wake_now();
        None
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.loads.contains_key(&conn)
    }

    pub fn is_idle(&self) -> bool {
        self.loads.is_empty()
    }

    /// The connections whose writes wait for blocks.
    pub fn fetching(&self) -> impl Iterator<Item = ConnId> {
        self.loads.iter().filter(|(_, load)| !load.asked.0.is_empty()).map(|(&conn, _)| conn)
    }

    pub fn forget(&mut self, conn: ConnId) -> Option<Op> {
        self.fetcher.cancel(conn);
        self.loads.remove(&conn).map(|load| load.op)
    }

    pub fn fetched(&mut self, cx: &mut Context, from: NodeId, id: RequestId, stored: Vec<Option<Bytes>>) {
        if let Some((conn, blocks)) = self.fetcher.fetched(cx, from, id, stored)
            && let Some(load) = self.loads.get_mut(&conn)
        {
            load.fetched = Some(blocks);
            cx.wake_now();
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.fetcher.tick(cx);
    }

    /// The writes that are ready to be appended, or that have failed.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        authors: &mut [Author; 2],
    ) -> Vec<(ConnId, Op, Option<Refusal>)> {
        let mut ended = Vec::new();
        for (&conn, load) in &mut self.loads {
            let author = &mut authors[usize::from(load.bulk)];
            if cx.floor.certainty == Certainty::Sure || cx.disk.is_full() {
                // As it came, the write is now taken or refused like any other.
                ended.push((conn, None));
            } else if let Err(error) = load.store(cx, author) {
                ended.push((conn, Some(Refusal::anywhere(error))));
            } else if load.asked.0.is_empty() && load.left.is_empty() {
                load.name_the_copies();
                ended.push((conn, None));
            } else if load.asked.0.is_empty() && !author.is_congested() {
                self.fetcher.fetch(cx, conn, load.next_portion(cx.now));
            }
        }
        ended.into_iter().filter_map(|(conn, refusal)| Some((conn, self.forget(conn)?, refusal))).collect()
    }
}

impl Load {
    fn next_portion(&mut self, now: Now) -> Vec<Block> {
        let mut bytes = 0;
        let fits = |block: &mut Block| {
            bytes += block.weight();
            bytes <= PORTION
        };
        let count = self.left.iter_mut().rev().map(fits).take_while(|&fits| fits).count();
        self.asked = (self.left.drain(self.left.len() - count..).rev().collect(), now);
        self.asked.0.clone()
    }

    /// Puts what has been fetched into the lane.
    fn store(&mut self, cx: &mut Context, author: &mut Author) -> Result<(), Error> {
        let Some(mut fetched) = self.fetched.take() else {
            let is_overdue = !self.asked.0.is_empty() && cx.now > self.asked.1 + FETCH_WITHIN;
            let reason = "the site is cut off, and none of its nodes gives the data that the write names";
            return if is_overdue { Err(Error::Unavailable(reason.into())) } else { Ok(()) };
        };
        for block in self.asked.0.drain(..) {
            let malformed = || Error::Invalid("the write names a block that does not decode".into());
            let data = fetched.remove(&block).ok_or_else(malformed)?;
            self.copies.extend(author.stash(cx, &Payload::new(data)).block().map(|copy| (block, copy)));
        }
        Ok(())
    }

    fn name_the_copies(&mut self) {
        self.op.source = None;
        for piece in self.op.edits.iter_mut().filter_map(|edit| edit.change.pieces_mut()).flatten() {
            if let Piece::Data { block, .. } = piece {
                *block = self.copies.get(block).copied().unwrap_or(*block);
            }
        }
    }
}
