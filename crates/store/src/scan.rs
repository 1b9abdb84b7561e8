//! Finds the sound batches in a segment file, reading past the page cache.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use plait_model::batch::{Batch, HEADER, Header, MAGIC};
use plait_model::{LaneId, Offset, Ranges};
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use crate::error::is_shortage;
use crate::segment::Segment;

const PAGE: usize = 4096;
const WINDOW: usize = 1 << 20;

/// Told the size of each read before it is made. An error ends the scan.
pub type Pace<'a> = &'a dyn Fn(usize) -> io::Result<()>;

pub const AT_ONCE: Pace<'static> = &|_| Ok(());

/// The sound batches within `ranges`, each of which starts at a batch boundary.
pub fn sound(lane: LaneId, segment: &Segment, ranges: &Ranges, pace: Pace) -> io::Result<Ranges> {
    match segment.with_path(open_uncached) {
        Err(error) if is_refusal(&error) => Ok(Ranges::default()),
        file => Ok(Scanner::new(file?, segment.start, pace)?.survey(lane, ranges, drop)?.sound),
    }
}

/// For aligned reads of the disk itself, where the file system allows them.
pub fn open_uncached(path: &Path) -> io::Result<File> {
    File::options()
        .read(true)
        .custom_flags(OFlags::DIRECT.bits() as i32)
        .open(path)
        .or_else(|_| File::open(path))
}

#[derive(Default)]
pub struct Survey {
    pub sound: Ranges,
    /// What is neither sound nor blank: damaged, torn, or refused by the disk.
    pub marred: Ranges,
}

pub struct Scanner<'a> {
    file: File,
    /// The lane offsets of the file's bytes.
    extent: Range<Offset>,
    /// Direct reads need their buffer, position and length to be multiples of this.
    align: usize,
    window: Bytes,
    /// The window's position in the file.
    window_start: u64,
    pace: Pace<'a>,
    refused: Ranges,
}

impl<'a> Scanner<'a> {
    /// `start` is the lane offset of the file's first byte.
    pub fn new(file: File, start: Offset, pace: Pace<'a>) -> io::Result<Self> {
        let stats = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE | StatxFlags::DIOALIGN)?;
        let align = PAGE.max(stats.stx_dio_offset_align.max(stats.stx_dio_mem_align) as usize);
        let (window, window_start, refused) = Default::default();
        Ok(Self { file, extent: start..start + stats.stx_size, align, window, window_start, pace, refused })
    }

    /// Gives `found` each sound batch that starts within `ranges`.
    pub fn survey(
        mut self,
        lane: LaneId,
        ranges: &Ranges,
        mut found: impl FnMut(Batch),
    ) -> io::Result<Survey> {
        let mut survey = Survey::default();
        for range in ranges.iter() {
            let (mut at, end) = (range.start, range.end.min(self.extent.end));
            while at < end {
                let bytes = self.read(at..end, HEADER)?;
                at = match Header::parse(&bytes, lane, at) {
                    Ok(header) if header.end() > self.extent.end => {
                        survey.marred.insert(at..end);
                        end
                    }
                    Ok(header) => {
                        let batch = Batch::parse(&self.read(at..end, header.size())?, lane, at);
                        let kind = if batch.is_ok() { &mut survey.sound } else { &mut survey.marred };
                        kind.insert(at..header.end());
                        batch.into_iter().for_each(&mut found);
                        header.end()
                    }
                    // A header names its own lane and offset, so a stray magic does not pass for one.
                    Err(_) => {
                        let next = memchr::memmem::find(&bytes[1..], &MAGIC);
                        let len = 1 + next.unwrap_or(bytes.len() - MAGIC.len());
                        let filled = filled(&bytes[..len.min((end - at) as usize)]);
                        survey.marred.insert(at + filled.start as u64..at + filled.end as u64);
                        at + len as u64
                    }
                };
            }
            let refused: Ranges = self.refused.within(range.start..end.max(range.start)).collect();
            refused.without(&survey.sound).iter().for_each(|range| survey.marred.insert(range));
        }
        Ok(survey)
    }

    /// The whole file. What cannot be read is zeros.
    pub fn all(mut self) -> io::Result<Bytes> {
        let len = (self.extent.end - self.extent.start) as usize;
        Ok(self.read(self.extent.clone(), len)?.slice(..len))
    }

    /// At least `least` bytes from the start of `range`. What cannot be read is zeros.
    fn read(&mut self, range: Range<Offset>, least: usize) -> io::Result<Bytes> {
        let from = range.start - self.extent.start;
        if from < self.window_start || from + least as u64 > self.window_start + self.window.len() as u64 {
            let lead = from as usize % self.align;
            let len = lead + least.max(WINDOW.min((range.end - range.start) as usize));
            self.load(from - lead as u64, len.next_multiple_of(self.align))?;
        }
        Ok(self.window.slice((from - self.window_start) as usize..))
    }

    fn load(&mut self, position: u64, len: usize) -> io::Result<()> {
        (self.pace)(len)?;
        let align = self.align;
        let mut buffer = vec![0; len + align];
        let skip = buffer.as_ptr().align_offset(align);
        let window = &mut buffer[skip..skip + len];
        // A read ends early at the file's end or at a bad sector. The pages after that may be good.
        let whole_pages = self.try_read(window, position)?.unwrap_or(0) / align;
        for (number, page) in window.chunks_mut(align).enumerate().skip(whole_pages) {
            let at = position + (number * align) as u64;
            if self.try_read(page, at)?.is_none() {
                self.refused.insert(self.extent.start + at..self.extent.start + at + align as u64);
            }
        }
        self.window = Bytes::from(buffer).slice(skip..skip + len);
        self.window_start = position;
        Ok(())
    }

    /// `None` if the disk refuses.
    fn try_read(&self, buffer: &mut [u8], position: u64) -> io::Result<Option<usize>> {
        match self.file.read_at(buffer, position) {
            Err(error) if is_refusal(&error) => Ok(None),
            result => result.map(Some),
        }
    }
}

/// From the first to the last byte that is not zero.
fn filled(bytes: &[u8]) -> Range<usize> {
    let start = bytes.iter().position(|&byte| byte != 0).unwrap_or(0);
    start..bytes.iter().rposition(|&byte| byte != 0).map_or(start, |last| last + 1)
}

/// Whether the disk will not give a file's bytes, so that it is no copy for now. Any other error says nothing of
/// a file that is there.
pub fn is_refusal(error: &io::Error) -> bool {
    let silent = [ErrorKind::NotFound, ErrorKind::Interrupted, ErrorKind::InvalidInput];
    !is_shortage(error) && !silent.contains(&error.kind())
}
