//! Finds the sound batches in a segment file, reading past the page cache.

use std::fs::File;
use std::{io, ops::Range, os::unix::fs::FileExt};

use bytes::Bytes;
use plait_model::batch::{Batch, HEADER, Header, MAGIC};
use plait_model::{LaneId, Offset, Ranges};
use rustix::io::Errno;

use crate::segment::Segment;

/// Direct reads need their buffer, position and length to be multiples of this.
const ALIGN: usize = 4096;
const WINDOW: usize = 1 << 20;

/// Told the size of each read before it is made. An error ends the scan.
pub type Pace<'a> = &'a dyn Fn(usize) -> io::Result<()>;

pub const AT_ONCE: Pace<'static> = &|_| Ok(());

/// The sound batches within `ranges`, each of which starts at a batch boundary.
pub fn sound(lane: LaneId, segment: &Segment, ranges: &Ranges, pace: Pace) -> io::Result<Ranges> {
    survey(lane, segment, ranges, pace).map(|survey| survey.sound)
}

pub struct Survey {
    pub sound: Ranges,
    /// Whether the disk refused a read. It may give those bytes another time.
    pub had_errors: bool,
}

pub fn survey(lane: LaneId, segment: &Segment, ranges: &Ranges, pace: Pace) -> io::Result<Survey> {
    let file = segment.open_uncached()?;
    let file_end = segment.start + file.metadata()?.len();
    let mut reader =
        Reader { file, base: segment.start, window: Bytes::new(), window_start: 0, pace, had_errors: false };
    let mut sound = Ranges::default();
    for range in ranges.iter() {
        let (mut at, end) = (range.start, range.end.min(file_end));
        while at + HEADER as u64 <= end {
            let bytes = reader.read(at..end, HEADER)?;
            match Header::parse(&bytes, lane, at) {
                Ok(header) if header.end() > end => break,
                Ok(header) => {
                    if Batch::parse(&reader.read(at..end, header.size())?, lane, at).is_ok() {
                        sound.insert(at..header.end());
                    }
                    at = header.end();
                }
                // A header names its own lane and offset, so a stray magic does not pass for one.
                Err(_) => {
                    let next = memchr::memmem::find(&bytes[1..], &MAGIC);
                    at += 1 + next.unwrap_or(bytes.len() - MAGIC.len()) as u64;
                }
            }
        }
    }
    Ok(Survey { sound, had_errors: reader.had_errors })
}

struct Reader<'a> {
    file: File,
    /// The lane offset of the file's first byte.
    base: Offset,
    window: Bytes,
    /// The window's position in the file.
    window_start: u64,
    pace: Pace<'a>,
    had_errors: bool,
}

impl Reader<'_> {
    /// At least `least` bytes from the start of `range`. What cannot be read is zeros.
    fn read(&mut self, range: Range<Offset>, least: usize) -> io::Result<Bytes> {
        let from = range.start - self.base;
        if from < self.window_start || from + least as u64 > self.window_start + self.window.len() as u64 {
            let lead = from as usize % ALIGN;
            let len = lead + least.max(WINDOW.min((range.end - range.start) as usize));
            self.load(from - lead as u64, len.next_multiple_of(ALIGN))?;
        }
        Ok(self.window.slice((from - self.window_start) as usize..))
    }

    fn load(&mut self, position: u64, len: usize) -> io::Result<()> {
        (self.pace)(len)?;
        let mut buffer = vec![0; len + ALIGN];
        let skip = buffer.as_ptr().align_offset(ALIGN);
        let window = &mut buffer[skip..skip + len];
        // A read ends early at the file's end or at a bad sector. The pages after that may be good.
        let whole_pages = self.try_read(window, position)? / ALIGN;
        for (number, page) in window.chunks_mut(ALIGN).enumerate().skip(whole_pages) {
            self.try_read(page, position + (number * ALIGN) as u64)?;
        }
        self.window = Bytes::from(buffer).slice(skip..skip + len);
        self.window_start = position;
        Ok(())
    }

    fn try_read(&mut self, buffer: &mut [u8], position: u64) -> io::Result<usize> {
        match self.file.read_at(buffer, position) {
            Err(error) if is_bad_media(&error) => {
                self.had_errors = true;
                Ok(0)
            }
            result => result,
        }
    }
}

/// Only such errors count as damage; any other leaves the question open.
pub fn is_bad_media(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::NODATA | Errno::BADMSG | Errno::UCLEAN | Errno::ILSEQ)
    )
}
