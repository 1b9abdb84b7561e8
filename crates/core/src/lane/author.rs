//! The author of a lane: it multiplexes its writers' logs into batches, one group commit each.
//!
//! A write is acknowledged only once the lane itself shows that it may have been. That takes a later sealed batch
//! if the write borrows, or if its batch was full too soon to [follow](BatchIndex::follows) the one before. If no other
//! comes, that later batch is empty.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use plait_model::access::Bearer;
use plait_model::batch::{Batch, BatchIndex, Chunk, HEADER, Hint, Opener, Part, Record};
use plait_model::history::seen::Outlook;
use plait_model::retained::Claim;
use plait_model::{
    Container, Deps, LaneId, LogId, Offset, Path, Piece, Position, SessionId, Time, codec, deep, path, stored,
};
use plait_protocol::wire::client::{Op, Seq};
use plait_protocol::{Error, Now};
use rustc_hash::{FxHashMap, FxHashSet};

use super::closing::{Closing, InFlight, Urgency};
use super::outlooks::Outlooks;
use super::written::Written;
use crate::state::context::Context;
use crate::state::io::ConnId;

/// A batch this large goes out without waiting for the one before.
const FULL: usize = 1 << 20;
/// Writers are held off while this much is unsealed.
const CONGESTED: u64 = 16 << 20;
/// With what else a batch holds, an operation this large still fits one message.
const LARGEST_OP: usize = 48 << 20;
const MOST_EDITS: usize = 16 << 10;
/// The memory for directories already hinted. Forgetting one only repeats its hint.
const HINT_MEMORY: usize = 8 << 20;
/// About the bytes of the entry for a deep directory that a batch does not name.
const DEEP_HINT: usize = 64;
/// The directory that an upload hints at. A hint makes nothing show.
const UPLOAD: &str = "upload";

/// A session's log, as its home node knows it.
pub struct Log {
    pub conn: ConnId,
    pub id: LogId,
    pub session: SessionId,
    pub container: Container,
    pub principal: Arc<Bearer>,
    /// Until its first chunk, what ties it to the log that it carries on from.
    pub opening: Option<Deps>,
    /// The connection has had writes that were taken before some node had caught up with the revocations.
    pub has_unchecked: bool,
    /// Its credentials are for some containers only.
    pub is_limited: bool,
    /// Its last operation left an atomic change unfinished.
    pub mid_change: bool,
    /// What its session has seen, and the site does not show yet.
    pub unshown: Deps,
    /// Its writer sends each operation as soon as the last is acknowledged, so waiting gathers no more of them.
    pub eager: bool,
}

impl Log {
    pub fn new(
        conn: ConnId,
        id: LogId,
        session: SessionId,
        container: Container,
        principal: Arc<Bearer>,
    ) -> Self {
        Self {
            conn,
            id,
            session,
            container,
            principal,
            opening: Some(Deps::default()),
            has_unchecked: false,
            is_limited: false,
            mid_change: false,
            unshown: Deps::default(),
            eager: false,
        }
    }
}

pub struct Ack {
    pub conn: ConnId,
    pub seq: Seq,
    pub position: Position,
    /// A sealed batch must say this much.
    awaits: Stated,
    /// A later batch must [clear](BatchIndex::cleared) it.
    borrows: bool,
    /// It changes files, unlike a staged block.
    writes: bool,
    urgency: Urgency,
    pub staged: Vec<(Seq, Piece)>,
    /// The prepared floor must still allow it.
    pub claim: Claim,
    pub written: Written,
}

/// What an operation needs of the floor, and the form of that which goes into its batch.
#[derive(Default)]
pub struct Claims {
    pub exact: Claim,
    pub stated: Claim,
}

struct OpenChunk {
    ack: Ack,
    session: SessionId,
    container: Container,
    principal: Option<Arc<Bearer>>,
    /// If not, it shows only if its credentials pass the revocations.
    is_checked: bool,
    /// See [`BatchIndex::unproven`].
    is_unproven: bool,
    time: Time,
    part: Part,
    deps: Deps,
    stated: Claim,
    /// Each with its place in `Author::changes`.
    records: Vec<(Path, Time, Range<usize>)>,
}

/// What a batch says of those before it. See [`BatchIndex::sealed`] and [`BatchIndex::follows`].
#[derive(Clone, Copy, Default)]
struct Stated {
    sealed: Offset,
    follows: Offset,
}

impl Stated {
    fn covers(self, other: Stated) -> bool {
        self.sealed >= other.sealed && self.follows >= other.follows
    }
}

struct Unsealed {
    end: Offset,
    made: Now,
    states: Stated,
    acks: Vec<Ack>,
}

pub struct Author {
    pub lane: LaneId,
    /// Where the open batch starts.
    end: Offset,
    sealed: Offset,
    last_log: LogId,
    data: Vec<u8>,
    changes: Vec<u8>,
    index_bytes: usize,
    chunks: Vec<OpenChunk>,
    chunk_of: FxHashMap<LogId, usize>,
    outlooks: Outlooks,
    hints: Vec<(Container, Path, usize)>,
    /// Container, NUL, directory.
    hinted: FxHashSet<Box<[u8]>>,
    hinted_bytes: usize,
    /// Batches that are finished and wait to be taken by the primary, and what each follows.
    finished: Vec<(Batch, Offset)>,
    unsealed: VecDeque<Unsealed>,
    /// Those that are sealed, and wait for a batch that says so.
    waiting: Vec<Ack>,
    /// By the last sealed batch.
    stated: Stated,
    /// For the open batch.
    cleared: Vec<(LogId, Offset)>,
    /// One of `waiting` needs the open batch, even if that stays empty.
    is_owed: bool,
    closing: Closing,
    last_size: usize,
    pub last_sealed_at: Now,
}

fn hint_key(key: &mut Vec<u8>, container: &Container, dir: &[u8]) {
    key.clear();
    key.extend([container.as_str().as_bytes(), b"\0", dir].into_iter().flatten());
}

impl Author {
    pub fn new(lane: LaneId) -> Self {
        Self {
            lane,
            end: 0,
            sealed: 0,
            last_log: 0,
            outlooks: Outlooks::default(),
            data: vec![0; HEADER],
            changes: Vec::new(),
            index_bytes: 0,
            chunks: Vec::new(),
            chunk_of: FxHashMap::default(),
            hints: Vec::new(),
            hinted: FxHashSet::default(),
            hinted_bytes: 0,
            finished: Vec::new(),
            unsealed: VecDeque::new(),
            waiting: Vec::new(),
            stated: Stated::default(),
            cleared: Vec::new(),
            is_owed: false,
            closing: Closing::default(),
            last_size: 0,
            last_sealed_at: Now::ZERO,
        }
    }

    pub fn new_log(&mut self) -> LogId {
        self.last_log += 1;
        self.last_log
    }

    /// An offset that the lane is sealed beyond once all that was appended is sealed.
    pub fn last_batch(&self) -> Offset {
        if self.chunks.is_empty() { self.end.saturating_sub(1) } else { self.end }
    }

    /// Once the lane is sealed this far, so is all that was appended.
    pub fn appended(&self) -> Offset {
        self.end + u64::from(!self.chunks.is_empty())
    }

    pub fn sealed(&self) -> Offset {
        self.sealed
    }

    /// When the first unsealed batch was made.
    pub fn unsealed_since(&self) -> Option<Now> {
        self.unsealed.front().map(|batch| batch.made)
    }

    /// The connections whose changes are not sealed yet, some of them repeated.
    pub fn unsealed_writers(&self) -> impl Iterator<Item = ConnId> {
        let closed = self.unsealed.iter().flat_map(|batch| &batch.acks).filter(|ack| ack.writes);
        let open = self.chunks.iter().filter(|chunk| !chunk.records.is_empty()).map(|chunk| &chunk.ack);
        closed.chain(open).map(|ack| ack.conn)
    }

    pub fn is_congested(&self) -> bool {
        self.end.saturating_sub(self.sealed) > CONGESTED
    }

    /// Adds an operation to the open batch, or refuses it and changes nothing. Gives the place of its payload.
    pub fn append(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        mut op: Op,
        claims: &Claims,
    ) -> Result<Option<Piece>, Error> {
        if op.payload.as_ref().is_some_and(|payload| !payload.is_intact()) {
            return Err(Error::Invalid("the data does not match its checksum".into()));
        }
        let container = if op.snapshot { Container::snapshots() } else { log.container.clone() };
        if op.part > 0 && !log.mid_change {
            return Err(Error::Invalid("a later part must follow the start of its change".into()));
        }
        let session = log.session.wrapping_add(op.part.into());
        let ends_chunk = |&slot: &usize| {
            let chunk = &self.chunks[slot];
            (op.more && !log.mid_change) || chunk.container != container || chunk.session != session
        };
        if self.chunk_of.get(&log.id).is_some_and(ends_chunk) {
            self.finish(cx);
        }
        let mut staged = op
            .payload
            .as_ref()
            .map(|payload| payload.stored_at(self.lane, self.end + self.data.len() as u64));
        let block = staged;
        if let Some(piece) = staged.take_if(|_| !op.edits.is_empty()) {
            let takes_none = || Error::Invalid("this change takes no data".into());
            for edit in &mut op.edits {
                edit.change.pieces_mut().ok_or_else(takes_none)?.push(piece);
            }
        }
        let outlook = self.outlooks.of(cx, &op, log.opening.as_ref(), &mut log.unshown);
        let mark = self.changes.len();
        let records =
            self.encode(&container, outlook, &mut op).inspect_err(|_| self.changes.truncate(mark))?;
        records.iter().for_each(|(path, ..)| self.hint(&container, path));
        if staged.is_some() {
            self.hint_at_upload(&container);
        }
        if let Some(payload) = &op.payload {
            self.data.reserve(self.last_size.saturating_sub(self.data.len()));
            self.data.extend_from_slice(&payload.stored);
        }
        let slot = *self.chunk_of.entry(log.id).or_insert(self.chunks.len());
        log.has_unchecked |= op.follows_unchecked || !cx.is_caught_up();
        if slot == self.chunks.len() {
            // A log that carries on from one that may never show shares its fate, and is listed with it.
            let is_shown =
                || log.opening.iter().chain([&op.deps]).all(|deps| cx.cuts().known.satisfies(deps));
            let is_checked = !log.has_unchecked || log.opening.is_none() || (cx.is_caught_up() && is_shown());
            let position = Position { lane: self.lane, log: log.id, end: 0 };
            self.chunks.push(OpenChunk {
                ack: Ack {
                    conn: log.conn,
                    seq: 0,
                    position,
                    awaits: Stated::default(),
                    borrows: false,
                    writes: false,
                    urgency: Urgency::None,
                    staged: Vec::new(),
                    claim: Claim::default(),
                    written: Written::new(log.session, &container),
                },
                session,
                container,
                principal: log.opening.is_some().then(|| log.principal.clone()),
                is_checked,
                is_unproven: false,
                time: 0,
                part: Part::Whole,
                deps: log.opening.take().unwrap_or_default(),
                stated: Claim::default(),
                records: Vec::new(),
            });
        }
        let chunk = &mut self.chunks[slot];
        (chunk.ack.seq, chunk.time) = (op.seq, chunk.time.max(op.time));
        chunk.ack.staged.extend(staged.map(|piece| (op.seq, piece)));
        chunk.is_unproven |= log.is_limited && !cx.cuts().known.satisfies(&op.deps);
        chunk.deps.merge(op.deps);
        chunk.ack.claim.merge(&claims.exact);
        chunk.stated.merge(&claims.stated);
        records.iter().for_each(|(path, ..)| chunk.ack.written.add(&chunk.container, path));
        chunk.ack.written.may_wait_for_another_site |= op.is_early || op.snapshot || log.has_unchecked;
        if chunk.records.is_empty() {
            chunk.records = records
        } else {
            chunk.records.extend(records)
        }
        if op.more || log.mid_change {
            chunk.part = if op.more { Part::More } else { Part::Last };
        }
        log.mid_change = op.more;
        let urgency = match (log.eager, op.is_awaited) {
            (true, _) => Urgency::Eager,
            (false, true) => Urgency::Awaited,
            (false, false) => Urgency::None,
        };
        chunk.ack.urgency = chunk.ack.urgency.max(urgency);
        self.closing.urge(urgency);
        if self.data.len() + self.index_bytes >= FULL {
            self.finish(cx);
        }
        if log.eager {
            cx.hurry_for_own_writer();
        }
        if !self.finished.is_empty() {
            cx.wake_now();
        } else if let Some(at) = self.closes_at(cx) {
            cx.wake_at(at);
        }
        Ok(block)
    }

    fn encode(
        &mut self,
        container: &Container,
        outlook: Option<Outlook>,
        op: &mut Op,
    ) -> Result<Vec<(Path, Time, Range<usize>)>, Error> {
        let too_large = || Error::Invalid("the operation is too large".into());
        let whole = op.deps.whole.as_ref().map_or(0, |cut| codec::encode(cut).len());
        let mut size = 256 + whole + 32 * op.deps.positions.len();
        if op.edits.len() > MOST_EDITS {
            return Err(too_large());
        }
        let (mut records, mut key) = (Vec::with_capacity(op.edits.len()), Vec::new());
        let mut last_dir = Path::default();
        for edit in op.edits.drain(..) {
            if edit.path.is_root() {
                return Err(Error::Invalid("the root cannot be written".into()));
            }
            if !op.snapshot {
                edit.change.check().map_err(Error::Invalid)?;
            }
            let from = self.changes.len();
            outlook.iter().for_each(|it| stored::begin(it, &mut self.changes));
            if op.is_unfinished {
                stored::mark_unfinished(&mut self.changes);
            }
            stored::encode_into(&edit.change, &mut self.changes);
            size += 32 + edit.path.as_bytes().len() + self.changes.len() - from;
            // Hints are counted too: those of a long path outweigh it.
            for dir in deep::named_above(edit.path.as_bytes()) {
                hint_key(&mut key, container, dir);
                if last_dir.as_bytes().strip_prefix(dir).is_some_and(|rest| rest.starts_with(b"/"))
                    || self.hinted.contains(&key[..])
                {
                    break;
                }
                size += key.len();
            }
            if size > LARGEST_OP {
                return Err(too_large());
            }
            last_dir = edit.path.clone();
            records.push((edit.path, op.time, from..self.changes.len()));
        }
        if size > LARGEST_OP {
            return Err(too_large());
        }
        self.index_bytes += size;
        Ok(records)
    }

    /// A directory is only ever hinted along with all above it, so the first known one ends the walk.
    fn hint(&mut self, container: &Container, path: &Path) {
        let mut key = Vec::new();
        for dir in deep::named_above(path.as_bytes()) {
            hint_key(&mut key, container, dir);
            if self.hinted.contains(&key[..]) {
                break;
            }
            if deep::is_deep(dir) {
                self.index_bytes +=
                    DEEP_HINT * path::ancestors(dir).take_while(|dir| deep::is_deep(dir)).count();
            }
            self.hinted_bytes += key.len() + 32;
            self.hinted.insert(key.as_slice().into());
            self.hints.push((container.clone(), path.clone(), dir.len()));
        }
    }

    /// An upload that is given up leaves no record. Any hint tells the index that its container has been written.
    fn hint_at_upload(&mut self, container: &Container) {
        // Under the root's key, so that a real directory of that name still gets its own hint.
        let mut key = Vec::new();
        hint_key(&mut key, container, b"");
        if self.hinted.insert(key.as_slice().into()) {
            self.hinted_bytes += key.len() + 32;
            self.hints.push((container.clone(), Path::file(UPLOAD).expect("it is a name"), UPLOAD.len()));
        }
    }

    fn finish(&mut self, cx: &Context) {
        let deps: Vec<_> = self.chunks.iter_mut().map(|chunk| std::mem::take(&mut chunk.deps)).collect();
        let chunks = self.chunks.iter().zip(deps).map(|(chunk, deps)| Chunk {
            log: chunk.ack.position.log,
            session: chunk.session,
            container: chunk.container.as_str(),
            principal: match chunk.principal.as_deref() {
                None => Opener::Unnamed,
                Some(bearer) if chunk.is_checked => Opener::Named(&bearer.name),
                Some(bearer) => Opener::Unchecked(bearer.clone().into()),
            },
            time: chunk.time,
            part: chunk.part,
            deps,
            records: (chunk.records.iter())
                .map(|(path, time, change)| Record {
                    path: path.as_bytes(),
                    time: *time,
                    change: &self.changes[change.clone()],
                })
                .collect(),
        });
        let hints = self.hints.iter().map(|(container, path, len)| Hint {
            container: container.as_str(),
            dir: &path.as_bytes()[..*len],
        });
        let borrowers = self.chunks.iter().filter(|chunk| !chunk.stated.is_empty());
        let mut claims: Vec<_> =
            borrowers.map(|chunk| (chunk.ack.position.log, chunk.stated.clone())).collect();
        claims.sort_unstable_by_key(|(log, _)| *log);
        let unproven = self.chunks.iter().filter(|chunk| chunk.is_unproven);
        let mut unproven: Vec<_> = unproven.map(|chunk| chunk.ack.position.log).collect();
        unproven.sort_unstable();
        let (topology, claims) = (cx.topology().version, Some(claims));
        let (chunks, hints, sealed) = (chunks.collect(), hints.collect(), Some(self.sealed));
        let cleared = std::mem::take(&mut self.cleared);
        let staged = self.chunks.iter().flat_map(|OpenChunk { ack, .. }| {
            ack.staged.iter().filter_map(|(_, piece)| Some((piece.block()?, ack.position.log)))
        });
        let (staged, stagers): (Vec<_>, _) = staged.unzip();
        let stagers = (!staged.is_empty()).then_some(stagers);
        let states = self.statement(cx);
        let follows = (states.follows > states.sealed).then_some(states.follows);
        let index = BatchIndex {
            topology,
            chunks,
            hints,
            claims,
            unproven,
            sealed,
            cleared,
            staged,
            follows,
            stagers,
        };
        let batch =
            Batch::finish(self.lane, self.end, std::mem::replace(&mut self.data, vec![0; HEADER]), &index);
        self.end = batch.header.end();
        if !self.chunks.is_empty() {
            self.last_size = batch.bytes.len().min(FULL) * 5 / 4;
        }
        self.closing.closed(cx.now(), cx.pace().batch);
        self.is_owed = false;
        let ack = |chunk: OpenChunk| {
            // Neither a staged block nor the first part of a change is a write yet.
            let (borrows, writes) = match chunk.part {
                Part::Whole => (!chunk.stated.is_empty(), !chunk.records.is_empty()),
                Part::More => (false, false),
                Part::Last => (true, true),
            };
            let awaits = match (borrows, writes) {
                (true, _) => Stated { sealed: self.end, follows: 0 },
                (false, true) => Stated { sealed: 0, follows: batch.header.start },
                (false, false) => Stated::default(),
            };
            Ack {
                position: Position { end: self.end, ..chunk.ack.position },
                awaits,
                borrows,
                writes,
                ..chunk.ack
            }
        };
        let acks = self.chunks.drain(..).map(ack).collect();
        self.unsealed.push_back(Unsealed { end: self.end, made: cx.now(), states, acks });
        self.finished.push((batch, states.follows));
        self.chunk_of.clear();
        self.changes.clear();
        self.changes.shrink_to(FULL);
        self.hints.clear();
        self.index_bytes = 0;
        if self.hinted_bytes > HINT_MEMORY {
            self.hinted.clear();
            self.hinted_bytes = 0;
        }
    }

    fn in_flight(&self, cx: &Context) -> Option<InFlight> {
        let made = (self.unsealed.front()?.made, self.unsealed.back()?.made);
        let is_synced = cx.disk().holds(self.lane, &(self.sealed..self.end));
        Some(InFlight { count: self.unsealed.len(), made, is_synced })
    }

    /// What a batch that closes now says. One that is full before its turn may be synced along with the last, or a lane
    /// could take only one for each sync.
    fn statement(&self, cx: &Context) -> Stated {
        let is_in_turn = |in_flight: InFlight| in_flight.next().is_some_and(|at| at <= cx.now());
        let follows = match self.unsealed.back() {
            Some(last) if !self.in_flight(cx).is_some_and(is_in_turn) => last.states.follows.max(self.sealed),
            _ => self.end,
        };
        Stated { sealed: self.sealed, follows }
    }

    /// When the open batch closes; `None` if it is not needed, or waits for a sync or a seal.
    fn closes_at(&self, cx: &Context) -> Option<Now> {
        let is_needed = !self.chunks.is_empty() || self.is_owed;
        is_needed.then(|| self.closing.due(cx.pace().batch, self.in_flight(cx)))?.map(|at| at.max(cx.now()))
    }

    /// The batches to seal next, and what each follows.
    pub fn take_batches(&mut self, cx: &mut Context) -> Vec<(Batch, Offset)> {
        match self.closes_at(cx) {
            Some(at) if at <= cx.now() => self.finish(cx),
            Some(at) => cx.wake_at(at),
            None => {}
        }
        std::mem::take(&mut self.finished)
    }

    /// The acknowledgements that are due now that the lane is sealed to `sealed`. Each that has just been sealed is
    /// dropped unless it `may_go`.
    pub fn take_acks(&mut self, now: Now, sealed: Offset, mut may_go: impl FnMut(&Ack) -> bool) -> Vec<Ack> {
        if sealed <= self.sealed {
            return Vec::new();
        }
        (self.sealed, self.last_sealed_at) = (sealed, now);
        let promised = self.unsealed.back().map_or(self.stated, |last| last.states);
        while let Some(batch) = self.unsealed.pop_front_if(|batch| batch.end <= sealed) {
            self.stated = batch.states;
            // Also for one that is dropped, so that the lane shows that no batch clears it.
            self.is_owed |= batch.acks.iter().any(|ack| ack.borrows);
            for ack in batch.acks.into_iter().filter(&mut may_go) {
                self.cleared.extend(ack.borrows.then_some((ack.position.log, ack.position.end)));
                if !promised.covers(ack.awaits) {
                    self.is_owed = true;
                    self.closing.urge(ack.urgency);
                }
                self.waiting.push(ack);
            }
        }
        let mut blocked = FxHashSet::default();
        let is_due = |ack: &mut Ack| {
            blocked.extend((!self.stated.covers(ack.awaits)).then_some(ack.conn));
            !blocked.contains(&ack.conn)
        };
        self.waiting.extract_if(.., is_due).collect()
    }
}
