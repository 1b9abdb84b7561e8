//! Where the bytes of a file lie, kept in memory for a history whose writes are scattered over it.
//!
//! Segments say only roughly which bytes they touch, so a read of such a file would go through most of them. The map
//! holds the result of the first segments, and a read replays only the rest. It serves every version that starts alike.

use std::ops::Range;

use plait_model::Piece;

use crate::error::Result;
use crate::fold::Window;
use crate::history::Reader;
use crate::version::{Version, Wanted};

/// A read may go through so many segments without counting towards a map.
const FREE_SEGMENTS: usize = 4;
/// A map that cannot hold the whole file is made once reads have wasted this fraction of the work of making it.
const WASTED_SHARE: usize = 16;

#[derive(Default)]
pub struct PieceMap {
    window: Option<Window>,
    /// How many segments the window has had, and the digest of the last.
    through: (usize, u64),
    /// The segments that it stays behind. It doubles when a late record or an older view has cost a map.
    lag: usize,
    /// The segments that reads have gone through in vain, since the map or its lag last changed.
    wasted: usize,
}

impl PieceMap {
    pub fn weight(&self) -> usize {
        // The nodes of a tree are little more than half full.
        self.window.as_ref().map_or(0, |window| window.len() * size_of::<(u64, Piece)>() * 7 / 4)
    }

    fn starts(&self, version: &Version) -> bool {
        let (count, digest) = self.through;
        count == 0 || version.segment(count - 1).is_some_and(|last| last.digest == digest)
    }

    fn has(&self, offset: u64) -> bool {
        self.window.as_ref().is_some_and(|window| window.range.contains(&offset))
    }

    /// Adds the version's later segments, but for the lag.
    fn advance(&mut self, reader: &Reader, name: &[u8], version: &Version) -> Result<()> {
        for number in self.through.0..version.segments().saturating_sub(self.lag) {
            let (Some(segment), Some(window)) = (version.segment(number), &self.window) else { break };
            if segment.touches(&window.range) {
                let records = reader.records_of(name, version, segment)?;
                // No map is left if a segment fails halfway.
                let Some(mut window) = self.window.take() else { break };
                let mut shape = segment.shape;
                for record in &records {
                    if !version.is_void(record, &shape)
                        && let Some(edit) = shape.apply(record)
                    {
                        reader.lay(name, record, edit, &mut window)?;
                    }
                }
                self.window = Some(window);
            }
            self.through = (number + 1, segment.digest);
        }
        Ok(())
    }

    /// Starts afresh, with as much of the file as fits and with `offset` in it.
    fn make(&mut self, reader: &Reader, name: &[u8], version: &Version, offset: u64) -> Result<()> {
        reader.spend(version.records)?;
        if !self.starts(version) {
            self.lag = (2 * self.lag + 1).min(version.segments() / 2);
        }
        let most = reader.tuning.map_pieces;
        for from in (version.records <= most).then_some(0).into_iter().chain([offset]) {
            (self.window, self.through, self.wasted) = (Some(Window::new(from..u64::MAX, most)), (0, 0), 0);
            self.advance(reader, name, version)?;
            if self.has(offset) {
                break;
            }
        }
        Ok(())
    }

    /// The start of `range` as it is before the segments that a read must replay, and their numbers in order.
    fn plan(
        &mut self,
        reader: &Reader,
        name: &[u8],
        version: &Version,
        range: Range<u64>,
        most: usize,
    ) -> Result<(Window, Vec<usize>)> {
        if self.starts(version) && self.has(range.start) {
            self.advance(reader, name, version)?;
        }
        if !self.starts(version) || !self.has(range.start) {
            let most_pieces = reader.tuning.map_pieces;
            let making =
                if version.records <= most_pieces { 0 } else { most_pieces / version.segment_records() };
            let patience = FREE_SEGMENTS + (making / WASTED_SHARE).saturating_sub(self.wasted);
            if let Some(numbers) = reader.surviving(name, version, range.clone(), patience)? {
                self.wasted += numbers.len().saturating_sub(FREE_SEGMENTS);
                return Ok((Window::new(range, most), numbers));
            }
            self.make(reader, name, version, range.start)?;
        }
        let window = self.window.as_ref().expect("a window keeps its first byte").part(range, most);
        let numbers = Vec::from_iter(version.wanted(self.through.0, &Wanted::Bytes(window.range.clone())));
        self.wasted += numbers.len();
        if self.wasted > version.segments() {
            (self.lag, self.wasted) = (self.lag / 2, 0);
        }
        Ok((window, numbers))
    }
}

impl Reader<'_> {
    /// The start of `range` in at most `most` pieces, for a version with many overwrites.
    pub fn scattered(
        &self,
        name: &[u8],
        version: &Version,
        range: Range<u64>,
        most: usize,
    ) -> Result<Window> {
        let hot = self.summaries.get(name).unwrap_or_else(|| self.summaries.register(name));
        let mut map = self.lock(&hot.map)?;
        let planned = map.plan(self, name, version, range, most);
        self.summaries.weigh_map(&hot, map.weight());
        drop(map);
        let (mut window, numbers) = planned?;
        let next = |from, wanted: &Wanted| {
            let later = numbers[numbers.partition_point(|&number| number < from)..].iter();
            later.copied().find(|&number| version.segment(number).is_some_and(|it| it.is(wanted)))
        };
        self.fill(name, version, &mut window, next)?;
        Ok(window)
    }
}
