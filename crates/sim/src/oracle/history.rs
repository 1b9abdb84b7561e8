//! Every operation that a session has sent: what came before it, and where it was stored.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::batch::{Batch, Part};
use plait_model::topology::Lost;
use plait_model::{Change, LaneId, Offset, OrderKey, Path, Piece, Position, codec};
use plait_protocol::Now;
use plait_protocol::wire::client::Seq;

use super::SessionNumber;

/// Operations are numbered as they are first sent, so causes have lower numbers.
pub type OpId = usize;

#[derive(Clone, Default)]
pub struct OpSet {
    ops: Vec<bool>,
    /// For each large rename that is partly lost, the paths of its records that are left.
    remnants: BTreeMap<OpId, BTreeSet<Path>>,
}

impl OpSet {
    pub fn has(&self, op: OpId) -> bool {
        self.ops.get(op).is_some_and(|&has| has)
    }

    /// Whether it has what `op` does to `path`.
    pub fn has_at(&self, op: OpId, path: &Path) -> bool {
        self.has(op) && self.remnants.get(&op).is_none_or(|left| left.contains(path))
    }

    pub fn insert(&mut self, op: OpId) {
        self.ops.resize(self.ops.len().max(op + 1), false);
        self.ops[op] = true;
    }

    /// Adds only what `op` does to `paths`, if there are any.
    pub fn insert_remnant(&mut self, op: OpId, paths: BTreeSet<Path>) {
        if !paths.is_empty() {
            self.insert(op);
            self.remnants.insert(op, paths);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(OpId) -> bool) {
        self.ops.iter_mut().enumerate().for_each(|(op, has)| *has = *has && keep(op));
    }

    pub fn iter(&self) -> impl Iterator<Item = OpId> {
        (0..self.ops.len()).filter(|&op| self.ops[op])
    }
}

impl Extend<OpId> for OpSet {
    fn extend<I: IntoIterator<Item = OpId>>(&mut self, ops: I) {
        ops.into_iter().for_each(|op| self.insert(op));
    }
}

/// A record of an attempt.
pub struct Record {
    pub path: Path,
    pub at: Position,
    pub lost: bool,
}

/// An operation in one log. A resent one has several, and a large rename spans several chunks.
pub struct Attempt {
    pub first: Position,
    pub last: Position,
    pub complete: bool,
    /// Whether any of its records is.
    pub lost: bool,
    pub records: Vec<Record>,
    /// Its batches and the blocks that it names.
    pub bytes: Vec<(LaneId, Range<Offset>)>,
}

pub struct Op {
    pub session: SessionNumber,
    pub key: OrderKey,
    pub seq: Seq,
    /// The session's previous operation, and what it saw since.
    pub causes: Vec<OpId>,
    pub attempts: Vec<Attempt>,
    /// A node refused it or one before it, so the session may have dropped it.
    pub refused: bool,
    /// Its caller was told that it changed nothing.
    pub void: bool,
    /// When its caller was told that it is safe.
    pub returned: Option<Now>,
}

impl Op {
    pub fn is_dropped(&self) -> bool {
        self.refused && self.attempts.is_empty()
    }

    pub fn is_lost(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.lost)
    }
}

#[derive(Default)]
pub struct History {
    pub ops: Vec<Op>,
    pub by_key: BTreeMap<OrderKey, OpId>,
}

impl History {
    /// Notes the operations in a batch that is written for the first time.
    pub fn stored(&mut self, batch: &Batch) {
        let (outline, lane, end) = (batch.outline(), batch.header.lane, batch.header.end());
        for chunk in outline.decode().expect("a batch decodes").chunks {
            let position = Position { lane, log: chunk.log, end };
            for record in &chunk.records {
                let op = &mut self.ops[self.by_key[&OrderKey { time: record.time, session: chunk.session }]];
                assert!(!op.void, "refusal: {:?} was stored, though its caller was told otherwise", op.key);
                if op.attempts.iter().all(|attempt| !attempt.first.same_log(&position)) {
                    let (first, last, records, bytes) = (position, position, Vec::new(), Vec::new());
                    op.attempts.push(Attempt { first, last, complete: false, lost: false, records, bytes });
                }
                let attempt = op.attempts.iter_mut().find(|attempt| attempt.first.same_log(&position));
                let attempt = attempt.expect("it was just added");
                (attempt.last, attempt.complete) = (position, chunk.part != Part::More);
                let path = Path::file(record.path).expect("a stored path is valid");
                attempt.records.push(Record { path, at: position, lost: false });
                attempt.bytes.push((lane, batch.header.start..end));
                let mut change: Change = codec::decode(record.change, "change").expect("a change decodes");
                for piece in change.pieces_mut().into_iter().flatten() {
                    if let Piece::Data { block, .. } = *piece {
                        attempt
                            .bytes
                            .push((block.lane, block.offset..block.offset + u64::from(block.stored)));
                    }
                }
            }
        }
    }

    pub fn give_up(&mut self, lost: &Lost) {
        for attempt in self.ops.iter_mut().flat_map(|op| &mut op.attempts) {
            for record in &mut attempt.records {
                record.lost |= record.at.lane == lost.lane && lost.range.contains(&(record.at.end - 1));
                attempt.lost |= record.lost;
            }
        }
    }

    /// `ops` and all their causes, but for those that were dropped.
    pub fn causal_past(&self, ops: impl IntoIterator<Item = OpId>) -> Vec<OpId> {
        let mut past = OpSet::default();
        past.extend(ops);
        for op in (0..self.ops.len()).rev() {
            if past.has(op) {
                past.extend(self.ops[op].causes.iter().copied());
            }
        }
        past.iter().filter(|&op| !self.ops[op].is_dropped()).collect()
    }
}
