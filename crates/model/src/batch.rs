//! The stored and shipped form of a lane: batches back to back, the same bytes on every holder.
//!
//! ```text
//! header (40 bytes, little-endian) | data | index
//!
//! 0 magic "PLT"   3 version   4 data length   8 lane   16 offset of this header in the lane
//! 24 index length   28 data checksum   32 index checksum   36 checksum of bytes 0..36
//! ```
//!
//! The header alone says where the index is, so index records can be read without the data.

mod redact;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::redact::owner;
use crate::access::Bearer;
use crate::codec::{self, Damaged, as_bytes, checksum};
use crate::retained::Claim;
use crate::{Block, Deps, LaneId, LogId, Offset, SessionId, Time};

pub const HEADER: usize = 40;
/// The magic and the format version.
pub const MAGIC: [u8; 4] = *b"PLT\x01";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub lane: LaneId,
    pub start: Offset,
    pub data_len: u32,
    pub index_len: u32,
    pub data_checksum: u32,
    pub index_checksum: u32,
}

impl Header {
    /// Reads the header at the front of `bytes`, which must be the one at `start` in `lane`.
    pub fn parse(bytes: &[u8], lane: LaneId, start: Offset) -> Result<Self, Damaged> {
        let bytes: &[u8; HEADER] = bytes.first_chunk().ok_or(Damaged("batch header"))?;
        let word = |at: usize| u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]]);
        let header = Self {
            lane,
            start,
            data_len: word(4),
            index_len: word(24),
            data_checksum: word(28),
            index_checksum: word(32),
        };
        let sound = header.encode() == *bytes && start <= crate::limits::FILE;
        if sound { Ok(header) } else { Err(Damaged("batch header")) }
    }

    pub(crate) fn encode(&self) -> [u8; HEADER] {
        let mut out = [0; HEADER];
        out[0..4].copy_from_slice(&MAGIC);
        out[4..8].copy_from_slice(&self.data_len.to_le_bytes());
        out[8..16].copy_from_slice(&self.lane.0.to_le_bytes());
        out[16..24].copy_from_slice(&self.start.to_le_bytes());
        out[24..28].copy_from_slice(&self.index_len.to_le_bytes());
        out[28..32].copy_from_slice(&self.data_checksum.to_le_bytes());
        out[32..36].copy_from_slice(&self.index_checksum.to_le_bytes());
        let sum = checksum(&out[..36]);
        out[36..].copy_from_slice(&sum.to_le_bytes());
        out
    }

    pub fn index_start(&self) -> Offset {
        self.start + HEADER as u64 + u64::from(self.data_len)
    }

    pub fn end(&self) -> Offset {
        self.index_start() + u64::from(self.index_len)
    }

    /// The length of the whole batch.
    pub fn size(&self) -> usize {
        (self.end() - self.start) as usize
    }
}

/// One batch whose checksums have been verified.
#[derive(Clone, Debug)]
pub struct Batch {
    pub header: Header,
    /// Header, data and index, or the shorter form of [`crate::compacted`].
    pub bytes: Bytes,
}

impl Batch {
    /// Verifies the batch at the front of `bytes`, which must be the one at `start` in `lane`.
    pub fn parse(bytes: &Bytes, lane: LaneId, start: Offset) -> Result<Self, Damaged> {
        let header = Header::parse(bytes, lane, start)?;
        let body = bytes.get(HEADER..header.size()).ok_or(Damaged("batch: it is cut short"))?;
        let (data, index) = body.split_at(header.data_len as usize);
        if checksum(data) != header.data_checksum || checksum(index) != header.index_checksum {
            return Err(Damaged("batch"));
        }
        Ok(Self { header, bytes: bytes.slice(..header.size()) })
    }

    /// Verifies a run of whole batches that begins at `start`.
    pub fn parse_run(mut bytes: Bytes, lane: LaneId, mut start: Offset) -> Result<Vec<Self>, Damaged> {
        let mut run = Vec::new();
        while !bytes.is_empty() {
            let batch = Self::parse(&bytes, lane, start)?;
            start = batch.header.end();
            bytes = bytes.slice(batch.bytes.len()..);
            run.push(batch);
        }
        Ok(run)
    }

    /// Completes a batch. `buffer` holds [`HEADER`] spare bytes and then the data.
    pub fn finish(lane: LaneId, start: Offset, mut buffer: Vec<u8>, index: &BatchIndex<'_>) -> Self {
        let index_at = buffer.len();
        index.encode_into(&mut buffer);
        let header = Header {
            lane,
            start,
            data_len: (index_at - HEADER) as u32,
            index_len: (buffer.len() - index_at) as u32,
            data_checksum: checksum(&buffer[HEADER..index_at]),
            index_checksum: checksum(&buffer[index_at..]),
        };
        buffer[..HEADER].copy_from_slice(&header.encode());
        Self { header, bytes: buffer.into() }
    }

    pub fn outline(&self) -> Outline {
        Outline {
            header: self.header,
            index: self.bytes.slice(self.bytes.len() - self.header.index_len as usize..),
        }
    }
}

/// A batch without its data.
#[derive(Clone, Debug)]
pub struct Outline {
    pub header: Header,
    pub index: Bytes,
}

impl Outline {
    pub fn decode(&self) -> Result<BatchIndex<'_>, Damaged> {
        let damaged = |_| Damaged("batch index");
        let (mut index, mut rest): (BatchIndex<'_>, _) =
            postcard::take_from_bytes(&self.index).map_err(damaged)?;
        if !rest.is_empty() {
            let claims;
            (claims, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            index.claims = Some(claims);
        }
        if !rest.is_empty() {
            (index.unproven, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
        }
        if !rest.is_empty() {
            let sealed;
            (sealed, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            index.sealed = Some(sealed);
        }
        if !rest.is_empty() {
            (index.cleared, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
        }
        if !rest.is_empty() {
            (index.staged, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
        }
        if !rest.is_empty() {
            let follows;
            (follows, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            index.follows = Some(follows).filter(|&follows| follows > 0);
        }
        if !rest.is_empty() {
            let stagers;
            (stagers, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            index.stagers = Some(stagers);
        }
        // Zeros take the place of records that were [left out](Batch::without).
        if rest.iter().all(|&byte| byte == 0) { Ok(index) } else { Err(Damaged("batch index")) }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BatchIndex<'a> {
    /// The version of the topology that the author held.
    pub topology: u64,
    /// At most one for each log.
    #[serde(borrow)]
    pub chunks: Vec<Chunk<'a>>,
    /// Directories that the lane writes in, named no later than the first record below them. One that is
    /// [deep](crate::deep) stands for the deep ones above it too.
    pub hints: Vec<Hint<'a>>,
    /// What the floor must allow, for each chunk that names data stored before it. This follows the rest, and
    /// batches from before 0.4.0 lack it.
    #[serde(skip)]
    pub claims: Option<Vec<(LogId, Claim)>>,
    /// The logs of limited credentials whose chunks depend on more than the author's cut had, in order. This follows
    /// the claims, unless it is empty and last.
    #[serde(skip)]
    pub unproven: Vec<LogId>,
    /// How far the lane was sealed when the batch was made. This follows those, and batches from before 0.5.0 lack it.
    #[serde(skip)]
    pub sealed: Option<Offset>,
    /// Logs, and the ends of earlier chunks that borrow and that the prepared floor still allowed when they were sealed. No such
    /// chunk is acknowledged before a sealed batch clears it. This follows that, unless it is empty and last.
    #[serde(skip)]
    pub cleared: Vec<(LogId, Offset)>,
    /// The blocks that none of its records names, so that each can be verified by itself. This follows that, unless it
    /// is empty and last, and batches from before 0.10.0 lack it.
    #[serde(skip)]
    pub staged: Vec<Block>,
    /// The author and its partner write the batch only once they have synced all before this offset, or that is sealed. So a
    /// gap there is no torn write. This follows that, unless `sealed` says as much and it is last, and batches from before 0.10.0 lack it.
    #[serde(skip)]
    pub follows: Option<Offset>,
    /// The log of each of `staged`. This comes last, and batches from before 0.11.0 lack it.
    #[serde(skip)]
    pub stagers: Option<Vec<LogId>>,
}

impl BatchIndex<'_> {
    fn encode_into(&self, out: &mut Vec<u8>) {
        let has_follows = self.follows.is_some() || self.stagers.is_some();
        let has_staged = !self.staged.is_empty() || has_follows;
        let has_cleared = !self.cleared.is_empty() || has_staged;
        let has_sealed = self.sealed.is_some() || has_cleared;
        let has_unproven = !self.unproven.is_empty() || has_sealed;
        codec::encode_into(self, out);
        if self.claims.is_some() || has_unproven {
            codec::encode_into(self.claims.as_deref().unwrap_or_default(), out);
        }
        if has_unproven {
            codec::encode_into(&self.unproven, out);
        }
        if has_sealed {
            codec::encode_into(&self.sealed.unwrap_or(0), out);
        }
        if has_cleared {
            codec::encode_into(&self.cleared, out);
        }
        if has_staged {
            codec::encode_into(&self.staged, out);
        }
        if has_follows {
            codec::encode_into(&self.follows.unwrap_or(0), out);
        }
        self.stagers.iter().for_each(|stagers| codec::encode_into(stagers, out));
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Hint<'a> {
    pub container: &'a str,
    #[serde(serialize_with = "as_bytes")]
    pub dir: &'a [u8],
}

/// Whether a chunk stands alone, or belongs to a run of chunks that a cut takes whole or not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    #[default]
    Whole,
    More,
    Last,
}

/// Who opened a log.
#[derive(Debug, Serialize, Deserialize)]
pub enum Opener<'a> {
    /// Only its first chunk says.
    Unnamed,
    Named(&'a str),
    /// The node had not caught up with the revocations, so a cut takes the log only once a site that has finds
    /// none for these credentials.
    Unchecked(Box<Bearer>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk<'a> {
    pub log: LogId,
    #[serde(with = "postcard::fixint::le")]
    pub session: SessionId,
    pub container: &'a str,
    #[serde(borrow)]
    pub principal: Opener<'a>,
    /// The time of the chunk's last operation.
    pub time: Time,
    pub part: Part,
    pub deps: Deps,
    pub records: Vec<Record<'a>>,
}

impl<'a> Chunk<'a> {
    /// Its session's container.
    pub fn owner(&self) -> Option<&'a str> {
        owner(self.container, self.records.first().map_or(&[], |it| it.path)).filter(|it| !it.is_empty())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Record<'a> {
    #[serde(serialize_with = "as_bytes")]
    pub path: &'a [u8],
    pub time: Time,
    /// An encoded [`crate::Change`], which only the index needs to open.
    #[serde(serialize_with = "as_bytes")]
    pub change: &'a [u8],
}
