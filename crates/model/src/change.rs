//! What one index record does to one path.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::byte_mask::ByteMask;
use crate::codec::checksum;
use crate::compression::{self, Codec};
use crate::late::{Departure, Target};
use crate::lost::{Dismissal, Unsaved};
use crate::ranges::LaneRanges;
use crate::resend::Resend;
pub use crate::verb::{Amends, Verb};
use crate::{LaneId, Offset, OrderKey, Position, limits};

pub type Meta = BTreeMap<String, String>;
/// A `None` removes the key.
pub type MetaChanges = BTreeMap<String, Option<String>>;

/// As the limits count them.
pub fn meta_bytes(meta: &Meta) -> usize {
    let shown = meta.iter().filter(|(name, value)| {
        crate::origin::parse(name, value).is_none()
            && crate::lost::vacant::parse(name, value).is_none()
            && crate::condition::Condition::parse(name, value).is_none()
            && !crate::ties::Ties::are_in(name, value)
    });
    shown.map(|(name, value)| name.len() + value.len()).sum()
}

/// Deals metadata, or changes to it, into as much as one operation carries.
pub fn meta_shares<V>(meta: BTreeMap<String, V>, len: impl Fn(&V) -> usize) -> Vec<BTreeMap<String, V>> {
    let (mut shares, mut bytes) = (vec![BTreeMap::new()], 0);
    for (name, value) in meta {
        bytes += name.len() + len(&value);
        if bytes > limits::META {
            bytes = name.len() + len(&value);
            shares.push(BTreeMap::new());
        }
        shares.last_mut().expect("there is always one").insert(name, value);
    }
    shares
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    File,
    Directory,
    /// Its bytes are its target.
    Symlink,
    Fifo,
    /// Only its name. It leads to a program in the mount that made it.
    Socket,
}

impl Kind {
    pub fn default_mode(self) -> u16 {
        match self {
            Kind::File | Kind::Fifo | Kind::Socket => 0o644,
            Kind::Directory => 0o755,
            Kind::Symlink => 0o777,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attrs {
    pub kind: Kind,
    /// Permission bits; the kind's default if absent.
    pub mode: Option<u16>,
    /// Nanoseconds since the Unix epoch; the operation's time if absent.
    pub mtime: Option<i64>,
    pub meta: Meta,
}

/// Stored bytes under one checksum, which their writer computed. The address is the same at every site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block {
    pub lane: LaneId,
    pub offset: Offset,
    pub stored: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    pub codec: Codec,
}

/// A run of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    Zeros(u64),
    /// `len` bytes of the decoded block, from `skip`.
    Data {
        block: Block,
        skip: u32,
        len: u32,
    },
}

impl Piece {
    pub fn size(&self) -> u64 {
        match *self {
            Piece::Zeros(len) => len,
            Piece::Data { len, .. } => len.into(),
        }
    }

    pub fn total_size(pieces: &[Piece]) -> u64 {
        pieces.iter().map(Piece::size).fold(0, u64::saturating_add)
    }

    pub fn block(&self) -> Option<Block> {
        match *self {
            Piece::Zeros(_) => None,
            Piece::Data { block, .. } => Some(block),
        }
    }

    /// The `len` bytes from `from`, which must lie within the piece.
    pub fn slice(&self, from: u64, len: u64) -> Piece {
        match *self {
            Piece::Zeros(_) => Piece::Zeros(len),
            Piece::Data { block, skip, .. } => {
                Piece::Data { block, skip: skip + from as u32, len: len as u32 }
            }
        }
    }
}

/// The operations that a rename carried away from its old path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    /// Everything up to and including this key.
    pub through: Option<OrderKey>,
    /// And above it, each named session's operations up to and including its key. If a session is named twice, an
    /// earlier rename had taken those up to the lower key, so they were part of another file.
    pub seen: Vec<OrderKey>,
}

/// The stored bytes that a rename names at the new path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedData {
    pub ranges: Vec<(LaneId, Range<Offset>)>,
    /// How many ranges had been declared lost before the rename. It moves a file that has lost those like any other.
    pub losses: u32,
}

impl MovedData {
    /// Beyond this many ranges in a lane, one stands for them all.
    const EXACT: usize = 16 << 10;

    pub fn of(pieces: &[Piece], losses: u32) -> Self {
        let mut blocks: Vec<_> = pieces.iter().filter_map(Piece::block).collect();
        blocks.sort_unstable();
        let mut ranges: LaneRanges = blocks.iter().map(|block| (block.lane, block.range())).collect();
        ranges.coarsen(Self::EXACT);
        Self { ranges: ranges.iter().collect(), losses }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put {
        attrs: Attrs,
        pieces: Vec<Piece>,
    },
    Append {
        pieces: Vec<Piece>,
    },
    WriteAt {
        offset: u64,
        pieces: Vec<Piece>,
    },
    Truncate {
        size: u64,
    },
    Delete,
    /// Changes a file that exists, and never revives one. A `None` in `meta` removes the key.
    SetAttrs {
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    },
    MovedAway(Moved),
    /// A change through an open file. It is void if the file that began at `born` has since been replaced,
    /// deleted or renamed, so it never starts a file and never lands in another.
    ToFile {
        born: OrderKey,
        amendment: Amendment,
    },
    /// Empties the file for a writer who starts it over, and who then gives this key as `born`. Writers who
    /// opened it earlier can still append, but their changes at an offset are void.
    Rewrite,
    /// A [`Self::MovedAway`] that says which file it took, so that the writes to that file which it lacks are kept.
    Departed(Box<Departure>),
    /// A [`Self::Rewrite`] with the mode that the file gets if it has gone meanwhile, and so begins again.
    RewriteAs {
        mode: u16,
    },
    /// Makes a directory with the default mode, unless something has the path. Unlike a put, it undoes nothing
    /// that its writer has not seen.
    EnsureDir {
        mtime: Option<i64>,
    },
    /// A [`Self::Departed`] that takes nothing if some of the moved data is declared lost.
    DepartedWith {
        departure: Box<Departure>,
        moved_data: Box<MovedData>,
    },
    /// This and the next change no file, and the index stores them apart from their path's records.
    Unsaved(Box<Unsaved>),
    Dismiss(Box<Dismissal>),
    /// The [`Self::Put`] of a file that arrives in the parts from 0 to `last`. Each has a record at every path that the
    /// change touches, so each shard can tell alone if one is lost. The put then yields to the file before it.
    PutInParts {
        attrs: Attrs,
        pieces: Vec<Piece>,
        last: u8,
    },
    /// Likewise a [`Self::DepartedWith`] in one of those parts, which then takes nothing.
    DepartedInParts {
        departure: Box<Departure>,
        moved_data: Box<MovedData>,
        part: u8,
        last: u8,
    },
    /// An [`Self::EnsureDir`] that gives the directory these attributes, also if it was there. It leaves any other kind
    /// of file as it is. The mtime is the operation's time if absent, and `meta` may have [digests](crate::digests).
    SetDir {
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: MetaChanges,
    },
    /// A [`Self::Delete`] that spares a directory, if that was made after the path's last write.
    DeleteFile,
    /// Any of the departures above, of a file that goes on at a target.
    DepartedTo {
        departure: Box<Departure>,
        moved_data: Option<Box<MovedData>>,
        /// See [`Self::parts`].
        parts: Option<(u8, u8)>,
        to: Box<Target>,
    },
    /// The put of a link or a rename that lists the file's latest writes, so that one which it has missed can still sort
    /// among them. The index stores it as a put of the base, and a resend in the place of its next part.
    PutAndResend {
        attrs: Attrs,
        writes: Resend,
    },
    /// Writes that wait in a [late file](crate::late) to be forwarded. Only the index makes it.
    Resend(Resend),
}

/// The changes that an open file can take.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    Append {
        pieces: Vec<Piece>,
    },
    WriteAt {
        offset: u64,
        pieces: Vec<Piece>,
    },
    Truncate {
        size: u64,
    },
    SetAttrs {
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    },
    Patch {
        offset: u64,
        pieces: Vec<Piece>,
        byte_mask: Box<ByteMask>,
    },
    /// This and the next two are truncations to nothing that only earlier releases stored. The index's `compat` module
    /// says what each means.
    Empty {
        seen: Vec<Position>,
    },
    Clear,
    StartOver {
        seen: Option<Vec<Position>>,
    },
    /// Truncates to nothing. If it follows a rewrite that it had not seen, it voids that rewriter's later writes at
    /// offsets, and [admits](crate::incarnation) its own again.
    ///
    /// It frees no append by path until a node follows it with a copy that has `seen`. The appends up to those
    /// positions lose their bytes even if it turns out void.
    TruncateToZero {
        seen: Option<Vec<Position>>,
    },
    /// Such a truncation that is also a [rewrite](Change::Rewrite). It names its file by a new
    /// [alias](crate::incarnation::alias), and only those later writes at offsets count that do so too.
    Rewrite {
        seen: Option<Vec<Position>>,
    },
    /// No rewrite makes it void. Its plain form is an append: like that, it covers nothing, and its bytes may lie anywhere.
    Resend(Resend),
}

impl From<Amendment> for Change {
    fn from(amendment: Amendment) -> Self {
        match amendment {
            Amendment::Append { pieces } => Change::Append { pieces },
            Amendment::WriteAt { offset, pieces } | Amendment::Patch { offset, pieces, .. } => {
                Change::WriteAt { offset, pieces }
            }
            Amendment::Resend(writes) => Change::Append { pieces: writes.pieces },
            Amendment::Truncate { size } => Change::Truncate { size },
            Amendment::SetAttrs { mode, mtime, meta } => Change::SetAttrs { mode, mtime, meta },
            Amendment::TruncateToZero { .. }
            | Amendment::Rewrite { .. }
            | Amendment::Empty { .. }
            | Amendment::Clear
            | Amendment::StartOver { .. } => Change::Truncate { size: 0 },
        }
    }
}

impl Change {
    /// Takes the place of a directory's put, and replaces only the metadata that its writer has `seen` there.
    pub fn set_dir(Attrs { mode, mtime, meta, .. }: Attrs, seen: Option<&Meta>) -> Self {
        let removed = seen.into_iter().flat_map(Meta::keys).filter(|name| !meta.contains_key(*name));
        let mut changes: MetaChanges = removed.map(|name| (name.clone(), None)).collect();
        changes.extend(meta.into_iter().map(|(name, value)| (name, Some(value))));
        Change::SetDir { mode, mtime, meta: changes }
    }

    pub fn byte_mask(&self) -> Option<&ByteMask> {
        if let Change::ToFile { amendment: Amendment::Patch { byte_mask, .. }, .. } = self {
            Some(byte_mask)
        } else {
            None
        }
    }

    pub fn is_delete(&self) -> bool {
        matches!(self, Change::Delete | Change::DeleteFile)
    }

    pub fn is_put(&self) -> bool {
        matches!(self, Change::Put { .. } | Change::PutInParts { .. } | Change::PutAndResend { .. })
    }

    pub fn departure(&self) -> Option<&Departure> {
        match self {
            Change::Departed(departure)
            | Change::DepartedWith { departure, .. }
            | Change::DepartedInParts { departure, .. }
            | Change::DepartedTo { departure, .. } => Some(departure),
            _ => None,
        }
    }

    /// The same departure, of a file that goes on there.
    pub fn leading_to(self, to: Target) -> Self {
        let (moved_data, parts, to) = (self.moved_data().cloned().map(Box::new), self.parts(), to.into());
        match self {
            Change::Departed(departure)
            | Change::DepartedWith { departure, .. }
            | Change::DepartedInParts { departure, .. }
            | Change::DepartedTo { departure, .. } => Change::DepartedTo { departure, moved_data, parts, to },
            change => change,
        }
    }

    /// Where the file goes on, if it is a departure with this key that says so. The answer has a `born`.
    pub fn target(&self, key: OrderKey) -> Option<Target> {
        let Change::DepartedTo { to, parts, .. } = self else { return None };
        let session = key.session.wrapping_sub(parts.map_or(0, |(part, _)| part.into()));
        Some(Target { born: to.born.or(Some(OrderKey { session, ..key })), ..Target::clone(to) })
    }

    pub fn resend(&self) -> Option<&Resend> {
        match self {
            Change::ToFile { amendment: Amendment::Resend(writes), .. } | Change::Resend(writes) => {
                Some(writes)
            }
            _ => None,
        }
    }

    /// What it carries away, if it is a rename's.
    pub fn moved(&self) -> Option<&Moved> {
        if let Change::MovedAway(moved) = self { Some(moved) } else { self.departure().map(|it| &it.moved) }
    }

    /// The same put or departure, as the `part` of a change that counts only with all its parts up to `last`.
    pub fn in_parts(self, part: u8, last: u8) -> Self {
        match self {
            Change::Put { attrs, pieces } => Change::PutInParts { attrs, pieces, last },
            Change::Departed(departure) => {
                Change::DepartedInParts { departure, moved_data: Box::default(), part, last }
            }
            Change::DepartedWith { departure, moved_data } => {
                Change::DepartedInParts { departure, moved_data, part, last }
            }
            Change::DepartedTo { departure, moved_data, to, .. } => {
                let moved_data = Some(moved_data.unwrap_or_default());
                Change::DepartedTo { departure, moved_data, parts: Some((part, last)), to }
            }
            change => change,
        }
    }

    /// The two numbers that [`Self::in_parts`] gave it.
    pub fn parts(&self) -> Option<(u8, u8)> {
        match *self {
            Change::PutInParts { last, .. } => Some((0, last)),
            Change::DepartedInParts { part, last, .. } => Some((part, last)),
            Change::DepartedTo { parts, .. } => parts,
            _ => None,
        }
    }

    pub fn moved_data(&self) -> Option<&MovedData> {
        match self {
            Change::DepartedWith { moved_data, .. } | Change::DepartedInParts { moved_data, .. } => {
                Some(moved_data)
            }
            Change::DepartedTo { moved_data, .. } => moved_data.as_deref(),
            _ => None,
        }
    }

    /// See [`Amendment::TruncateToZero`].
    pub fn seen(&self) -> Option<&[Position]> {
        match self {
            Change::ToFile { amendment: Amendment::Empty { seen }, .. } => Some(seen),
            Change::ToFile {
                amendment:
                    Amendment::TruncateToZero { seen }
                    | Amendment::Rewrite { seen }
                    | Amendment::StartOver { seen },
                ..
            } => seen.as_deref(),
            _ => None,
        }
    }

    pub fn truncates_to_zero(&self) -> bool {
        matches!(self, Change::ToFile { amendment: Amendment::TruncateToZero { .. }, .. })
            || self.rewrites_open_file()
    }

    pub fn rewrites_open_file(&self) -> bool {
        matches!(self, Change::ToFile { amendment: Amendment::Rewrite { .. }, .. })
    }

    /// The same change, for only the file that began at `born`. One that only a path can take stays as it is.
    pub fn to_file(self, born: OrderKey) -> Self {
        let amendment = match self {
            Change::Append { pieces } => Amendment::Append { pieces },
            Change::WriteAt { offset, pieces } => Amendment::WriteAt { offset, pieces },
            Change::Truncate { size } => Amendment::Truncate { size },
            Change::SetAttrs { mode, mtime, meta } => Amendment::SetAttrs { mode, mtime, meta },
            Change::ToFile { amendment, .. } => amendment,
            _ => return self,
        };
        Change::ToFile { born, amendment }
    }

    /// The reverse of [`Self::to_file`]. Each change comes out in its plain form: a patch as a write without its
    /// [`Self::byte_mask`], a departure as moved away, and a rewrite or a directory without its attributes.
    pub fn split_file(self) -> (Self, Option<OrderKey>) {
        match self {
            Change::ToFile { born, amendment } => (amendment.into(), Some(born)),
            Change::PutInParts { attrs, pieces, .. } => (Change::Put { attrs, pieces }, None),
            Change::Departed(departure)
            | Change::DepartedWith { departure, .. }
            | Change::DepartedInParts { departure, .. }
            | Change::DepartedTo { departure, .. } => (Change::MovedAway(departure.moved), None),
            Change::RewriteAs { .. } => (Change::Rewrite, None),
            Change::SetDir { mtime, .. } => (Change::EnsureDir { mtime }, None),
            Change::DeleteFile => (Change::Delete, None),
            Change::Resend(writes) => (Amendment::Resend(writes).into(), None),
            Change::PutAndResend { attrs, writes } => (Change::Put { attrs, pieces: writes.pieces }, None),
            change => (change, None),
        }
    }

    /// Whether it counts on what lies before some offset.
    pub fn has_offset(&self) -> bool {
        matches!(self, Change::WriteAt { .. } | Change::Truncate { size: 1.. })
    }

    pub fn pieces(&self) -> &[Piece] {
        match self {
            Change::Put { pieces, .. } | Change::Append { pieces } | Change::WriteAt { pieces, .. } => pieces,
            Change::ToFile {
                amendment:
                    Amendment::Append { pieces }
                    | Amendment::WriteAt { pieces, .. }
                    | Amendment::Patch { pieces, .. },
                ..
            } => pieces,
            Change::PutInParts { pieces, .. } => pieces,
            Change::ToFile { amendment: Amendment::Resend(writes), .. }
            | Change::PutAndResend { writes, .. }
            | Change::Resend(writes) => writes.pieces(),
            Change::Unsaved(file) => &file.pieces,
            _ => &[],
        }
    }

    /// `None` also for resent writes, whose pieces are counted.
    pub fn pieces_mut(&mut self) -> Option<&mut Vec<Piece>> {
        match self {
            Change::Put { pieces, .. } | Change::Append { pieces } | Change::WriteAt { pieces, .. } => {
                Some(pieces)
            }
            Change::ToFile {
                amendment:
                    Amendment::Append { pieces }
                    | Amendment::WriteAt { pieces, .. }
                    | Amendment::Patch { pieces, .. },
                ..
            } => Some(pieces),
            Change::PutInParts { pieces, .. } => Some(pieces),
            Change::Unsaved(file) => Some(&mut file.pieces),
            _ => None,
        }
    }

    /// Holds the change to the stated limits. Sessions check it before they send, and nodes again.
    pub fn check(&self) -> Result<(), String> {
        let (offset, pieces, meta): (u64, &[Piece], usize) = match self {
            Change::Put { attrs, pieces } | Change::PutInParts { attrs, pieces, .. } => {
                (0, pieces, meta_bytes(&attrs.meta))
            }
            Change::Append { pieces } => (0, pieces, 0),
            Change::WriteAt { offset, pieces } => (*offset, pieces, 0),
            Change::Truncate { size } => (*size, &[], 0),
            Change::SetAttrs { meta, .. } | Change::SetDir { meta, .. } => {
                (0, &[], meta.iter().map(|(k, v)| k.len() + v.as_ref().map_or(0, String::len)).sum())
            }
            Change::Delete | Change::MovedAway(_) | Change::Departed(_) | Change::DepartedWith { .. } => {
                return Ok(());
            }
            Change::DepartedTo { .. } => return Ok(()),
            Change::Resend(_) => return Err("a resent write must name its file".into()),
            Change::PutAndResend { attrs, writes } => {
                writes.check(true).map(|()| (0, writes.pieces(), meta_bytes(&attrs.meta)))?
            }
            Change::ToFile { amendment: Amendment::Resend(writes), .. } => {
                writes.check(false).map(|()| (0, writes.pieces(), 0))?
            }
            Change::Rewrite | Change::RewriteAs { .. } | Change::EnsureDir { .. } => return Ok(()),
            Change::Dismiss(_) | Change::DepartedInParts { .. } | Change::DeleteFile => return Ok(()),
            Change::ToFile {
                amendment: Amendment::Empty { .. } | Amendment::Clear | Amendment::StartOver { .. },
                ..
            } => {
                return Err("only earlier releases store that kind of truncation".into());
            }
            Change::Unsaved(file) => file.check().map(|()| (0, &file.pieces[..], 0))?,
            _ if self.byte_mask().is_some_and(|byte_mask| !byte_mask.is_within_limits()) => {
                return Err("a patch may cover one block".into());
            }
            _ if self.seen().is_some_and(|seen| seen.len() > limits::PIECES) => {
                return Err(format!("a truncation may name {} logs", limits::PIECES));
            }
            Change::ToFile { amendment, .. } => return Change::from(amendment.clone()).check(),
        };
        let overruns = |piece: &Piece| match *piece {
            Piece::Data { block, skip, len } => {
                block.weight() > limits::BLOCK
                    || block.offset > limits::FILE
                    || skip as usize + len as usize > limits::BLOCK
            }
            Piece::Zeros(_) => false,
        };
        if meta > limits::META {
            Err(format!("metadata may be {} bytes long, and this has {meta}", limits::META))
        } else if pieces.len() > limits::PIECES {
            Err(format!("one operation may carry {} pieces, and this has {}", limits::PIECES, pieces.len()))
        } else if pieces.iter().any(overruns) {
            Err("a piece lies outside its block".into())
        } else if offset.saturating_add(Piece::total_size(pieces)) > limits::FILE {
            Err(format!("a file may be {} bytes long", limits::FILE))
        } else {
            Ok(())
        }
    }
}

/// A block on its way from its writer into a lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    pub stored: Bytes,
    pub checksum: u32,
    pub codec: Codec,
}

impl Payload {
    /// Compresses `data` if that pays. It is at most [`limits::BLOCK`] long.
    pub fn new(data: Bytes) -> Self {
        let (codec, stored) = compression::compress(data);
        Self::encoded(codec, stored)
    }

    /// Bytes that are already in their stored form.
    pub fn encoded(codec: Codec, stored: Bytes) -> Self {
        Self { checksum: checksum(&stored), codec, stored }
    }

    pub fn decoded_len(&self) -> usize {
        self.codec.decoded_len(self.stored.len())
    }

    /// Whether it is within the limits and as its writer sent it. Only a read finds out if it decodes.
    pub fn is_intact(&self) -> bool {
        self.stored.len().max(self.decoded_len()) <= limits::BLOCK && checksum(&self.stored) == self.checksum
    }

    pub fn stored_at(&self, lane: LaneId, offset: Offset) -> Piece {
        let stored = self.stored.len() as u32;
        let block = Block { lane, offset, stored, checksum: self.checksum, codec: self.codec };
        Piece::Data { block, skip: 0, len: self.decoded_len() as u32 }
    }
}

/// Why stored bytes do not give a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// They fail the writer's checksum. Another copy may pass.
    Damaged,
    /// They are what the writer sent, and do not decode. Every copy is the same.
    Malformed,
}

impl Block {
    /// Where it lies in its lane.
    pub fn range(&self) -> Range<Offset> {
        self.offset..self.offset.saturating_add(self.stored.into())
    }

    /// The most memory that it takes to read, stored or decoded.
    pub fn weight(&self) -> usize {
        self.codec.decoded_len(self.stored as usize).max(self.stored as usize)
    }

    /// The block's decoded bytes.
    pub fn open(&self, stored: Bytes) -> Result<Bytes, Flaw> {
        if stored.len() != self.stored as usize || checksum(&stored) != self.checksum {
            return Err(Flaw::Damaged);
        }
        self.codec.decode(stored).ok_or(Flaw::Malformed)
    }
}
