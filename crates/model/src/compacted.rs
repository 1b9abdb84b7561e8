//! A batch from which data has been freed. It keeps its place in the lane and its whole index, so it is
//! held, shipped and indexed like any other.
//!
//! ```text
//! magic "PLT" 2 | header | the lane ranges that are kept (postcard) | their bytes | index
//! ```
//!
//! The header gives the lengths that the batch was written with. Its data checksum covers the list of
//! ranges and their bytes.

use std::ops::Range;

use bytes::Bytes;

use crate::batch::{Batch, HEADER, Header, Outline};
use crate::codec::{self, Damaged, checksum};
use crate::{LaneId, Offset, Ranges};

const MAGIC: [u8; 4] = *b"PLT\x02";
const BODY: usize = MAGIC.len() + HEADER;

/// Some bytes of a lane: those of `ranges`, back to back.
#[derive(Clone, Debug, Default)]
pub struct Remains {
    pub ranges: Ranges,
    pub bytes: Bytes,
}

impl Remains {
    /// Each range with its bytes.
    pub fn runs(&self) -> impl Iterator<Item = (Range<Offset>, Bytes)> {
        let mut rest = self.bytes.clone();
        self.ranges
            .iter()
            .map(move |range| (range.clone(), rest.split_to((range.end - range.start) as usize)))
    }

    /// `None` if any of `range` has been freed.
    pub fn read(&self, range: &Range<Offset>) -> Option<Bytes> {
        let at = self.ranges.rank(range)? as usize;
        Some(self.bytes.slice(at..at + (range.end - range.start) as usize))
    }

    pub fn without(&self, freed: &Ranges) -> Remains {
        let (mut ranges, mut bytes) = (Ranges::default(), Vec::new());
        for (run, data) in self.runs() {
            for range in freed.gaps(run.clone()).iter() {
                bytes.extend(&data[(range.start - run.start) as usize..(range.end - run.start) as usize]);
                ranges.insert(range);
            }
        }
        Remains { ranges, bytes: bytes.into() }
    }

    /// The bytes that either has.
    pub fn with(&self, other: &Remains) -> Remains {
        let mut runs: Vec<_> = self.runs().chain(other.without(&self.ranges).runs()).collect();
        runs.sort_by_key(|(range, _)| range.start);
        let bytes: Vec<u8> = runs.iter().flat_map(|(_, bytes)| bytes).copied().collect();
        Remains { ranges: runs.into_iter().map(|(range, _)| range).collect(), bytes: bytes.into() }
    }
}

impl Header {
    /// Where the batch's blocks lie in the lane.
    pub fn data(&self) -> Range<Offset> {
        self.start + HEADER as u64..self.index_start()
    }
}

impl Batch {
    /// The batch with this outline and no data but `kept`.
    pub fn compacted(outline: &Outline, kept: &Remains) -> Batch {
        let mut bytes = vec![0; BODY];
        codec::encode_into(&kept.ranges, &mut bytes);
        bytes.extend_from_slice(&kept.bytes);
        let header = Header { data_checksum: checksum(&bytes[BODY..]), ..outline.header };
        bytes[..MAGIC.len()].copy_from_slice(&MAGIC);
        bytes[MAGIC.len()..BODY].copy_from_slice(&header.encode());
        bytes.extend_from_slice(&outline.index);
        Batch { header, bytes: bytes.into() }
    }

    pub fn is_compacted(&self) -> bool {
        self.bytes.starts_with(&MAGIC)
    }

    /// Verifies a batch of either form. A compacted one must take all of `bytes`.
    pub fn parse_shipped(bytes: &Bytes, lane: LaneId, start: Offset) -> Result<Batch, Damaged> {
        let Some(rest) = bytes.strip_prefix(&MAGIC) else { return Batch::parse(bytes, lane, start) };
        let batch = Batch { header: Header::parse(rest, lane, start)?, bytes: bytes.clone() };
        let is_sound = |body: Bytes| {
            checksum(&body) == batch.header.data_checksum
                && checksum(&batch.outline().index) == batch.header.index_checksum
                && decode(&body, batch.header.data()).is_some()
        };
        if batch.body().is_some_and(is_sound) { Ok(batch) } else { Err(Damaged("compacted batch")) }
    }

    /// The data that it still has.
    pub fn remains(&self) -> Remains {
        let data = self.header.data();
        if self.is_compacted() {
            return self.body().and_then(|body| decode(&body, data)).unwrap_or_default();
        }
        let bytes = self.bytes.slice(HEADER..HEADER + self.header.data_len as usize);
        Remains { ranges: Ranges::from_iter([data]), bytes }
    }

    fn body(&self) -> Option<Bytes> {
        let end = self.bytes.len().checked_sub(self.header.index_len as usize)?;
        (BODY <= end).then(|| self.bytes.slice(BODY..end))
    }
}

/// `None` unless the ranges are in order within `data`, and account for all the bytes after them.
fn decode(body: &Bytes, data: Range<Offset>) -> Option<Remains> {
    let (ranges, bytes): (Vec<Range<Offset>>, _) = postcard::take_from_bytes(body).ok()?;
    let edges = ranges.iter().flat_map(|range| [range.start, range.end]);
    let in_order = [data.start].into_iter().chain(edges).chain([data.end]).is_sorted();
    let ranges: Ranges = in_order.then_some(ranges)?.into_iter().collect();
    (ranges.bytes() == bytes.len() as u64).then(|| Remains { ranges, bytes: body.slice_ref(bytes) })
}
