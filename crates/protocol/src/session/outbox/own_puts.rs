//! The session's side of [renaming its own puts](crate::own_put).

use std::collections::VecDeque;
use std::time::Duration;

use plait_model::access::Voucher;
use plait_model::{Attrs, OrderKey, Path, Piece, Time};

use super::{Outbox, Queued};
use crate::session::Session;
use crate::wire::client::{Op, Seq};
use crate::{Now, ms};

const REMEMBERED: usize = 32;
/// No lease keeps a put's block, so it is used only well within the retention window.
const LONGEST_USE: Duration = ms(1000);

/// A short put that the session has just made.
pub struct OwnPut {
    pub key: OrderKey,
    /// Its attributes and size, until it is acknowledged.
    pub under_way: Option<(Attrs, u64)>,
}

struct Acknowledged {
    seq: Seq,
    time: Time,
    path: Path,
    queued: Now,
    block: Option<(Piece, Option<Voucher>)>,
}

#[derive(Default)]
pub struct OwnPuts {
    acknowledged: VecDeque<Acknowledged>,
    /// The queued renames that have no block yet.
    unfilled: Vec<Seq>,
}

impl OwnPuts {
    pub(super) fn note(&mut self, Queued { mut op, since, .. }: Queued) {
        if op.as_short_put().is_some() {
            let (seq, time, path) = (op.seq, op.time, op.edits.swap_remove(0).path);
            self.acknowledged.push_back(Acknowledged { seq, time, path, queued: since, block: None });
        }
    }

    fn block(&self, time: Time) -> Option<(Piece, Option<Voucher>)> {
        self.acknowledged[self.acknowledged.binary_search_by_key(&time, |put| put.time).ok()?].block
    }

    pub(super) fn fill(&mut self, op: &mut Op) {
        match op.awaited_put().map(|time| self.block(time)) {
            Some(Some((piece, voucher))) => {
                op.fill_in(piece);
                op.vouchers.extend(voucher);
            }
            Some(None) => self.unfilled.push(op.seq),
            None => {}
        }
    }
}

impl Outbox {
    /// Follows [`Self::acknowledge`], with where the node has stored the blocks.
    pub fn place_puts(&mut self, blocks: &[(Seq, Piece)], vouchers: &[Voucher]) {
        let puts = &mut self.own_puts;
        for put in puts.acknowledged.iter_mut().rev().take_while(|put| put.block.is_none()) {
            let at = blocks.binary_search_by_key(&put.seq, |&(seq, _)| seq);
            put.block = at.ok().map(|at| (blocks[at].1, vouchers.get(at).copied()));
        }
        for seq in std::mem::take(&mut puts.unfilled) {
            if let Ok(at) = self.queue.binary_search_by_key(&seq, |queued| queued.op.seq) {
                puts.fill(&mut self.queue[at].op);
            }
        }
        puts.acknowledged.drain(..puts.acknowledged.len().saturating_sub(REMEMBERED));
    }

    /// Whether a rename that is queued now can get the block of the put with this time.
    pub fn has_put(&self, time: Time) -> bool {
        self.own_puts.block(time).is_some()
            || self.queue.binary_search_by_key(&time, |queued| queued.op.time).is_ok()
    }
}

impl<W> Session<W> {
    /// Its last short put to `path`, if that is recent. Other writes may have followed it there.
    pub fn own_put(&self, now: Now, path: &Path) -> Option<OwnPut> {
        let key = |time| OrderKey { time, session: self.id };
        let under_way = self.outbox.queue.iter().rev().find_map(|Queued { op, .. }| {
            let (_, attrs) = op.as_short_put().filter(|(other, _)| *other == path)?;
            let size = op.payload.as_ref()?.decoded_len() as u64;
            Some(OwnPut { key: key(op.time), under_way: Some((attrs.clone(), size)) })
        });
        under_way.or_else(|| {
            let put = self.outbox.own_puts.acknowledged.iter().rfind(|put| put.path == *path)?;
            let is_of_use = put.block.is_some() && now < put.queued + LONGEST_USE.min(self.leases.renewal);
            is_of_use.then(|| OwnPut { key: key(put.time), under_way: None })
        })
    }
}
