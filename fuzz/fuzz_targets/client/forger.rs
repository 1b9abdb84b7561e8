//! Makes well-formed requests out of extreme values and altered copies of what nodes really said.

use std::sync::Arc;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use plait_model::access::SessionKey;
use plait_model::change::Payload;
use plait_model::compression::Codec;
use plait_model::origin::Descent;
use plait_model::query::{Detail, FileEnd, GrowthCursor, Share};
use plait_model::*;
use plait_protocol::wire::client::*;
use plait_protocol::wire::locks::*;

use crate::bystander::{container, diary};
use crate::cluster::EPOCH;

const EDGES: [u64; 8] =
    [0, limits::BLOCK as u64, limits::REPLY as u64, 1 << 32, limits::FILE, EPOCH, 1 << 63, u64::MAX];

pub struct Forger<'a> {
    pub input: Unstructured<'a>,
    positions: Vec<Position>,
    pieces: Vec<Piece>,
    cuts: Vec<Arc<Cut>>,
    marks: Vec<CutName>,
    keys: Vec<OrderKey>,
    sent: u64,
}

impl<'a> Forger<'a> {
    pub fn new(input: Unstructured<'a>) -> Self {
        Self {
            input,
            positions: vec![Position { lane: LaneId(0), log: 0, end: 0 }],
            pieces: vec![Piece::Zeros(1)],
            cuts: vec![Arc::default()],
            marks: vec![CutName::default()],
            keys: vec![OrderKey::default()],
            sent: 0,
        }
    }

    /// A correct start, whose answers give real positions, cuts and pieces to forge from.
    pub fn opening(&self, session: SessionId) -> [Request; 3] {
        let call = |id, read| Request::Call {
            id,
            basis: Basis { fresh: true, ..Basis::default() },
            call: Call::Read { at: At::Latest, read },
        };
        let hello = Hello {
            zone: Default::default(),
            key: SessionKey(session),
            container: container(),
            machine: String::new(),
            opening: true,
        };
        [Request::Hello(hello), call(0, Read::View), call(1, Read::Layout(diary()))]
    }

    pub fn learn(&mut self, reply: Reply) {
        match reply {
            Reply::Acked { position, staged, .. } => {
                self.positions.push(position);
                self.pieces.extend(staged.into_iter().map(|(_, piece)| piece));
            }
            Reply::Done { result: Ok(response), .. } => {
                self.positions.extend(response.decided_by);
                self.marks.extend(response.mark);
                self.cuts.extend(response.view.map(|view| view.cut));
                if let Value::Layout(Some(file)) = response.value {
                    self.pieces.extend(file.pieces.first());
                    self.keys.extend(file.stat.last);
                }
            }
            _ => {}
        }
    }

    fn pick(&mut self, ways: u8) -> Result<u8> {
        self.input.int_in_range(0..=ways - 1)
    }

    fn flag(&mut self) -> Result<bool> {
        self.input.arbitrary()
    }

    fn maybe<T>(&mut self, make: fn(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.flag()?.then(|| make(self)).transpose()
    }

    fn few<T, C: FromIterator<T>>(&mut self, make: fn(&mut Self) -> Result<T>) -> Result<C> {
        (0..self.pick(4)?).map(|_| make(self)).collect()
    }

    fn number(&mut self) -> Result<u64> {
        Ok(match self.pick(4)? {
            0 | 1 => self.pick(255)?.into(),
            2 => self.input.choose(&EDGES)?.wrapping_add_signed(self.input.int_in_range(-1..=1)?),
            _ => self.input.arbitrary()?,
        })
    }

    /// Usually `real`.
    fn near(&mut self, real: u64) -> Result<u64> {
        Ok(match self.pick(8)? {
            6 => real.wrapping_add_signed(self.input.arbitrary::<i8>()?.into()),
            7 => self.number()?,
            _ => real,
        })
    }

    fn own_path(&mut self) -> Result<Path> {
        let name = match self.pick(8)? {
            7 => "d/".repeat(40) + &"x".repeat(limits::PATH - 80),
            at => ["a", "a/b", "a/b/c", "a\u{1}", "b", "\u{10ffff}", ""][usize::from(at)].into(),
        };
        Ok(Path::dir(name).unwrap())
    }

    fn path(&mut self) -> Result<Path> {
        if self.pick(4)? == 3 { Ok(diary()) } else { self.own_path() }
    }

    fn position(&mut self) -> Result<Position> {
        let Position { lane, log, end } = *self.input.choose(&self.positions)?;
        Ok(Position { lane: LaneId(self.near(lane.0)?), log: self.near(log)?, end: self.near(end)? })
    }

    fn key(&mut self) -> Result<OrderKey> {
        let OrderKey { time, session } = *self.input.choose(&self.keys)?;
        Ok(OrderKey { time: self.near(time)?, session: self.near(session)? })
    }

    fn mark(&mut self) -> Result<CutName> {
        let CutName { term, round } = *self.input.choose(&self.marks)?;
        Ok(CutName { term: self.near(term)?, round: self.near(round)? })
    }

    fn cut(&mut self) -> Result<Arc<Cut>> {
        let mut cut = Cut::clone(self.input.choose(&self.cuts)?);
        for Position { lane, log, end } in self.few::<_, Vec<_>>(Self::position)? {
            let lane = cut.lanes.entry(lane).or_default();
            *if self.flag()? { lane.held.entry(log).or_default() } else { &mut lane.upto } = end;
        }
        (cut.time, cut.retired) = (self.near(cut.time)?, self.near(cut.retired)?);
        Ok(Arc::new(cut))
    }

    fn deps(&mut self) -> Result<Deps> {
        Ok(Deps { positions: self.few(Self::position)?, whole: self.maybe(Self::cut)? })
    }

    fn piece(&mut self) -> Result<Piece> {
        let Piece::Data { mut block, skip, len } = *self.input.choose(&self.pieces)? else {
            return self.number().map(Piece::Zeros);
        };
        (block.lane.0, block.offset) = (self.near(block.lane.0)?, self.near(block.offset)?);
        block.stored = self.near(block.stored.into())? as u32;
        Ok(Piece::Data { block, skip: self.near(skip.into())? as u32, len: self.near(len.into())? as u32 })
    }

    /// Now and then enough for the index to store them apart from their record.
    fn pieces(&mut self) -> Result<Vec<Piece>> {
        let repeats = if self.pick(16)? == 15 { 1500 } else { 1 };
        Ok(self.few::<_, Vec<_>>(Self::piece)?.repeat(repeats))
    }

    fn edit(&mut self) -> Result<Edit> {
        let change = match self.pick(7)? {
            0 => Change::Append { pieces: self.pieces()? },
            1 => {
                let kind = *self.input.choose(&[Kind::File, Kind::Directory, Kind::Symlink, Kind::Fifo])?;
                let (mode, mtime) = self.input.arbitrary()?;
                let attrs = Attrs { kind, mode, mtime, meta: Meta::new() };
                Change::Put { attrs, pieces: self.pieces()? }
            }
            2 => Change::WriteAt { offset: self.number()?, pieces: self.pieces()? },
            3 => Change::Truncate { size: self.number()? },
            4 => Change::Delete,
            5 => {
                let (mode, mtime, meta) = self.input.arbitrary()?;
                Change::SetAttrs { mode, mtime, meta }
            }
            _ => Change::MovedAway(Moved { through: self.maybe(Self::key)?, seen: self.few(Self::key)? }),
        };
        Ok(Edit { path: self.own_path()?, change })
    }

    fn payload(&mut self) -> Result<Payload> {
        let size = *self.input.choose(&[5, 5, 5, 0, 1, 4096, limits::BLOCK, limits::BLOCK + 1])?;
        let (data, forged) = (vec![7; size].into(), Codec::Zstd { len: self.near(size as u64)? as u32 });
        Ok(match self.input.choose_index(4)? {
            0 => Payload::encoded(forged, data),
            1 => Payload { codec: forged, ..Payload::new(data) },
            2 => Payload::new(data),
            _ => Payload::encoded(Codec::Plain, data),
        })
    }

    fn op(&mut self) -> Result<Op> {
        let time = self.near(EPOCH + self.sent)?;
        self.keys.push(OrderKey { time, session: 1 });
        Ok(Op {
            part: 0,
            lead: 0,
            is_early: false,
            is_resent: false,
            follows_unchecked: self.pick(16)? == 15,
            vouchers: Vec::new(),
            seq: self.near(self.sent)?,
            time,
            deps: if self.pick(8)? == 7 { self.deps()? } else { Deps::default() },
            edits: self.few(Self::edit)?,
            payload: self.maybe(Self::payload)?,
            more: self.pick(8)? == 7,
            source: if self.pick(8)? == 7 { self.deps()?.whole } else { None },
            snapshot: self.pick(16)? == 15,
            locks: if self.pick(16)? == 15 { self.few(Self::grant)? } else { Vec::new() },
            staged_before: if self.pick(16)? == 15 { self.near(0)? } else { 0 },
            is_awaited: self.flag()?,
            is_unfinished: self.flag()?,
        })
    }

    fn wait(&mut self) -> Result<Duration> {
        Ok(*self.input.choose(&[Duration::ZERO, Duration::from_millis(30), Duration::MAX])?)
    }

    fn read(&mut self) -> Result<Read> {
        Ok(match self.pick(7)? {
            0 => Read::View,
            1 => Read::Stat(self.few(Self::path)?),
            2 => Read::Get { paths: self.few(Self::path)?, offset: self.number()?, len: self.number()? },
            3 => Read::Layout(self.path()?),
            4 => Read::List {
                dir: self.path()?,
                recursive: self.flag()?,
                after: self.maybe(Self::path)?,
                limit: self.number()? as u32,
                detail: match self.pick(3)? {
                    0 => Detail::Stat,
                    1 => Detail::Layout,
                    _ => Detail::Range { offset: self.number()?, len: self.number()? },
                },
            },
            5 => Read::Changes {
                dir: self.path()?,
                gaps: None,
                share: self
                    .maybe(|it| Ok(Share { number: it.pick(3)?.into(), of: it.number()? as u32, salt: 0 }))?,
                since: self.maybe(Self::cut)?,
                after: self.maybe(Self::path)?,
                wait: self.wait()?,
            },
            _ => Read::Growth {
                path: self.path()?,
                since: self.maybe(Self::cut)?,
                from: self.maybe(|it| {
                    let end = it.maybe(|it| {
                        Ok(FileEnd {
                            last: it.key()?,
                            through: it.key()?,
                            shortened: it.maybe(Self::key)?,
                            is_version: it.flag()?,
                            horizon: it.maybe(Self::key)?,
                        })
                    })?;
                    Ok(GrowthCursor {
                        key: it.key()?,
                        skip: it.number()?,
                        has_ended: it.flag()?,
                        end,
                        starts_over: it.flag()?,
                        is_of_links: it.flag()?,
                    })
                })?,
                wait: self.wait()?,
            },
        })
    }

    fn grant(&mut self) -> Result<Grant> {
        let kind = *self.input.choose(&[LockKind::File, LockKind::Bytes, LockKind::Name])?;
        Ok(Grant { key: LockKey { kind, path: self.flag()?.into() }, version: self.number()? })
    }

    fn span(&mut self) -> Result<Span> {
        let (from, until, renames, trail) =
            (self.number()?, self.number()?, self.number()? as u32, self.number()?);
        let (taken_by, left_by) = (self.number()? as u32, self.number()? as u32);
        let of = if self.flag()? {
            Descent::ANY
        } else {
            Descent { from, until, renames, trail, taken_by, left_by }
        };
        Ok(Span { first: self.number()?, last: self.number()?, exclusive: self.flag()?, of })
    }

    fn lock_call(&mut self) -> Result<LockCall> {
        let grant @ Grant { key, version } = self.grant()?;
        Ok(match self.pick(8)? {
            0 => LockCall::Check(grant),
            1 => LockCall::Test(key, self.span()?),
            2 => LockCall::Pause(version as u32),
            _ => {
                let (granted, held) = (self.maybe(Self::number)?, self.few(Self::span)?);
                let (want, wrote) = (self.maybe(Self::span)?, self.maybe(Self::position)?);
                let (unasked_until, saved) = (self.number()?, self.number()?);
                LockCall::Tell(
                    key,
                    Telling {
                        version,
                        granted,
                        held,
                        want,
                        wrote,
                        unasked_until,
                        saved,
                        has_given_up: saved % 3 == 1,
                        is_early: saved % 2 == 1,
                        closing: granted,
                        tests: self.flag()?,
                    },
                )
            }
        })
    }

    fn call(&mut self) -> Result<Call> {
        let at = match self.pick(8)? {
            0..=2 => At::Latest,
            3 => At::Published(self.deps()?),
            4 | 5 => At::Pinned(View { cut: self.cut()?, ahead: self.few(Self::position)? }),
            6 => return Ok(Call::Flush { position: self.position()?, losses: self.number()? as u32 }),
            _ => {
                return Ok(match self.pick(8)? {
                    0 => Call::Status,
                    1 => Call::Topology,
                    2 => Call::Gather,
                    _ => Call::Lock(self.lock_call()?),
                });
            }
        };
        Ok(Call::Read { at, read: self.read()? })
    }

    fn basis(&mut self) -> Result<Basis> {
        Ok(Basis {
            as_of: None,
            fresh: self.flag()?,
            marks: self.few(Self::mark)?,
            own: self.few(Self::position)?,
            whole: self.flag()?,
        })
    }

    pub fn request(&mut self) -> Result<Request> {
        self.sent += 1;
        Ok(match self.pick(16)? {
            0..=5 => Request::Write(self.op()?),
            6..=11 => Request::Call {
                id: self.near(self.sent)?,
                basis: self.maybe(Self::basis)?.unwrap_or_default(),
                call: self.call()?,
            },
            12 | 13 => Request::Resume,
            14 => Request::Cancel(self.number()?),
            _ => {
                let (session, opening) = (self.pick(4)?.into(), self.flag()?);
                Request::Hello(Hello {
                    zone: Default::default(),
                    key: SessionKey(session),
                    container: container(),
                    machine: "host1".into(),
                    opening,
                })
            }
        })
    }
}
