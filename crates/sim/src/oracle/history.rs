//! Every operation that a session has sent: what came before it, and where it was stored.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::batch::{Batch, Part};
use plait_model::topology::Lost;
use plait_model::{Block, Deps, Offset, OrderKey, Path, Piece, Position, SessionId, Time, stored};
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
    /// Where its batch starts.
    start: Offset,
    pub at: Position,
    pub lost: bool,
    pub pieces: Vec<Piece>,
    /// For a rename's removal of the file that the record before it puts: how many losses its session knew of.
    pub departs_after: Option<usize>,
    /// Its node could tell what its writer may have seen.
    pub has_lags: bool,
}

impl Record {
    pub fn blocks(&self) -> impl Iterator<Item = Block> {
        self.pieces.iter().filter_map(Piece::block)
    }
}

/// An operation in one log. A resent one has several, and a large rename spans several chunks.
pub struct Attempt {
    pub first: Position,
    pub last: Position,
    pub complete: bool,
    /// Whether any of its records is.
    pub lost: bool,
    pub records: Vec<Record>,
}

pub struct Op {
    pub session: SessionNumber,
    pub key: OrderKey,
    pub seq: Seq,
    /// The session's previous operation, and what it saw since.
    pub causes: Vec<OpId>,
    pub attempts: Vec<Attempt>,
    /// For a rename that read no layout, the put that it moves.
    pub own_put: Option<OpId>,
    /// For a rename or a copy, what the view showed that it went by.
    pub planned_at: OpSet,
    /// A node refused it or one before it, so the session may have dropped it.
    pub refused: bool,
    /// Its session has sent it again since the last refusal.
    pub is_resent: bool,
    /// It was refused, and no disk had an earlier attempt when its session went on.
    pub has_vanished: bool,
    /// Its caller was told that it changed nothing.
    pub void: bool,
    /// It names data or a cut that was stored before it.
    pub leans: bool,
    /// For a rename or a copy, the blocks that it asked to name.
    pub borrowed: Option<BTreeSet<Block>>,
    /// When its caller was told that it is safe.
    pub returned: Option<Now>,
}

impl Op {
    pub fn is_dropped(&self) -> bool {
        self.refused && (self.attempts.is_empty() || self.has_vanished)
    }

    pub fn is_lost(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.lost)
    }

    /// Its stamp, unless all of its records are declared lost. No write can lose to those.
    pub fn time_to_beat(&self) -> Option<Time> {
        let is_gone = self.is_lost() && self.attempts.iter().flat_map(|it| &it.records).all(|it| it.lost);
        (!is_gone).then_some(self.key.time)
    }
}

#[derive(Default)]
pub struct History {
    pub ops: Vec<Op>,
    pub by_key: BTreeMap<OrderKey, OpId>,
    /// Each chunk with what later ones of its session need not name again: what it names and, if it has no record
    /// to stand for that, what the session had seen.
    links: Vec<(Position, Deps, Vec<OpId>)>,
    /// Each chunk, and its latest time.
    pub chunks: Vec<(Position, Time)>,
    /// What is declared lost, and its causal past, which nothing may be left to name as a cause.
    pub orphans: OpSet,
}

fn reaches(later: Position, at: Position) -> bool {
    later.same_log(&at) && at.end <= later.end
}

fn names(deps: &Deps, at: Position) -> bool {
    deps.whole.as_ref().is_some_and(|cut| cut.contains(at))
        || deps.positions.iter().any(|&it| reaches(it, at))
}

impl History {
    /// Notes the operations in a batch that is written for the first time.
    pub fn stored(&mut self, batch: &Batch, causes_of: impl Fn(SessionId) -> Vec<OpId>) {
        let (outline, lane, end) = (batch.outline(), batch.header.lane, batch.header.end());
        for chunk in outline.decode().expect("a batch decodes").chunks {
            let position = Position { lane, log: chunk.log, end };
            let seen = if chunk.records.is_empty() { causes_of(chunk.session) } else { Vec::new() };
            self.chunks.push((position, chunk.time));
            self.links.push((position, chunk.deps.clone(), seen));
            for record in &chunk.records {
                let id = self.by_key[&OrderKey { time: record.time, session: chunk.session }];
                let put = self.ops[id].own_put.iter().flat_map(|&put| &self.ops[put].attempts);
                let blocks: Vec<_> = put.flat_map(|it| &it.records).flat_map(Record::blocks).collect();
                let op = &mut self.ops[id];
                op.has_vanished = false;
                op.borrowed.iter_mut().for_each(|borrowed| borrowed.extend(&blocks));
                require!(!op.void, "refusal: {:?} was stored, though its caller was told otherwise", op.key);
                if op.attempts.iter().all(|attempt| !attempt.first.same_log(&position)) {
                    let (first, last, records) = (position, position, Vec::new());
                    op.attempts.push(Attempt { first, last, complete: false, lost: false, records });
                }
                let attempt = op.attempts.iter_mut().find(|attempt| attempt.first.same_log(&position));
                let attempt = attempt.expect("it was just added");
                (attempt.last, attempt.complete) = (position, chunk.part != Part::More);
                let path = Path::file(record.path).expect("a stored path is valid");
                let change = stored::decode(record.change).expect("a change decodes");
                let record = Record {
                    path,
                    start: batch.header.start,
                    at: position,
                    has_lags: stored::outlook(record.change).is_some_and(|it| !it.lags.is_empty()),
                    lost: false,
                    pieces: change.pieces().into(),
                    departs_after: change.moved_data().map(|moved_data| moved_data.losses as usize),
                };
                let is_borrowed = |block| op.borrowed.as_ref().is_none_or(|blocks| blocks.contains(&block));
                require!(record.blocks().all(is_borrowed), "no copying: {:?} has copied its bytes", op.key);
                attempt.records.push(record);
            }
        }
    }

    /// Where each chunk ends, with or without records.
    pub fn chunks(&self) -> impl Iterator<Item = Position> {
        self.links.iter().map(|&(at, ..)| at)
    }

    pub fn records(&self) -> impl Iterator<Item = (OpId, &Record)> {
        let attempts =
            self.ops.iter().enumerate().flat_map(|(id, op)| op.attempts.iter().map(move |it| (id, it)));
        attempts.flat_map(|(id, attempt)| attempt.records.iter().map(move |record| (id, record)))
    }

    pub fn give_up(&mut self, lost: &Lost) {
        let is_lost = |at: Position| at.lane == lost.lane && lost.range.contains(&(at.end - 1));
        for attempt in self.ops.iter_mut().flat_map(|op| &mut op.attempts) {
            for record in &mut attempt.records {
                record.lost |= is_lost(record.at);
                attempt.lost |= record.lost;
            }
        }
        // A lost chunk was also the only link to all that the chunks before it had named. Those were stored earlier.
        let mut cut_off = Vec::<&(Position, Deps, Vec<OpId>)>::new();
        for link @ &(at, ..) in self.links.iter().rev() {
            let leads_here = |(later, deps, _): &&(Position, Deps, _)| reaches(*later, at) || names(deps, at);
            if is_lost(at) || cut_off.iter().any(leads_here) {
                cut_off.push(link);
            }
        }
        let linked = cut_off.into_iter().flat_map(|(_, deps, seen)| {
            let ops = &self.ops;
            let named = (0..ops.len()).filter(|&op| ops[op].attempts.iter().any(|it| names(deps, it.last)));
            named.chain(seen.iter().copied())
        });
        // An operator who cannot know where a batch ends declares only its start lost.
        let is_hit = |it: &Record| {
            it.at.lane == lost.lane && it.start < lost.range.end && lost.range.start < it.at.end
        };
        let past =
            self.causal_past(self.records().filter(|(_, it)| is_hit(it)).map(|(op, _)| op).chain(linked));
        self.orphans.extend(past);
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
