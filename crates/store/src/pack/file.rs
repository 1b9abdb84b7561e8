//! A pack: one file with a run of a lane's batches, less the data that has been freed. It is written
//! whole under a draft's name, and never changed.
//!
//! ```text
//! frame | frame | ... | directory | length of the directory (4 bytes)
//! frame: the lane ranges that are kept | their bytes | the batches' indexes, compressed
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use plait_model::batch::{HEADER, Header, Outline};
use plait_model::codec::{self, Damaged, checksum};
use plait_model::compacted::Remains;
use plait_model::{LaneId, Offset, Ranges};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

use crate::error::Fault;
use crate::scan::{self, Scanner};
use crate::segment::sync_directory;

const FORMAT: u8 = 1;
/// A frame ends with the batch that takes it to this much data, or to this much index.
const FRAME_DATA: usize = 512 << 10;
const FRAME_INDEX: usize = 128 << 10;
/// A pack is synced in steps of this size, since acknowledgements queue behind whatever the disk is given.
const SYNC_BYTES: u64 = 2 << 20;
const LEVEL: i32 = 3;

/// One checksummed part of a frame.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Part {
    position: u64,
    len: u32,
    checksum: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Frame {
    /// Whole batches.
    pub range: Range<Offset>,
    kept: Part,
    data: Part,
    indexes: Part,
}

impl Frame {
    /// The frame at position `at` of a pack, which moves on. Each of its parts says how long it or the next is.
    fn find(pack: &[u8], at: &mut usize, start: Offset) -> Option<Self> {
        let (ranges, rest): (Vec<Range<Offset>>, _) = postcard::take_from_bytes(&pack[*at..]).ok()?;
        let data_len =
            ranges.iter().try_fold(0u64, |sum, it| sum.checked_add(it.end.checked_sub(it.start)?))?;
        let after = rest.get(data_len as usize..)?;
        let compressed = &after[..zstd::zstd_safe::find_frame_compressed_size(after).ok()?];
        let skeletons: Vec<Skeleton> = codec::decode(&zstd::decode_all(compressed).ok()?, "frame").ok()?;
        let len: u64 =
            skeletons.iter().map(|(data, index)| u64::from(*data) + (HEADER + index.len()) as u64).sum();
        let [kept, data, indexes] =
            [pack.len() - rest.len() - *at, data_len as usize, compressed.len()].map(|len| {
                let part =
                    Part { position: *at as u64, len: len as u32, checksum: checksum(&pack[*at..][..len]) };
                *at += len;
                part
            });
        Some(Self { range: start..start + len, kept, data, indexes })
    }
}

/// A batch's data length and its index, from which the rest of its header follows.
type Skeleton = (u32, Bytes);

/// A pack that is open for reading. Damage gives an error of the kind `InvalidData`.
pub struct Reader {
    pub file: File,
    lane: LaneId,
    pub frames: Vec<Frame>,
}

fn invalid(damage: Damaged) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, damage)
}

fn read_at(file: &File, position: u64, len: usize) -> io::Result<Bytes> {
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, position)?;
    Ok(bytes.into())
}

impl Reader {
    pub fn open(path: &Path, lane: LaneId, range: &Range<Offset>) -> io::Result<Self> {
        let file = File::open(path)?;
        let damaged = || invalid(Damaged("pack"));
        let (end, mut len) = (file.metadata()?.len().checked_sub(4).ok_or_else(damaged)?, [0; 4]);
        file.read_exact_at(&mut len, end)?;
        let len = u32::from_le_bytes(len);
        let directory = read_at(&file, end.checked_sub(len.into()).ok_or_else(damaged)?, len as usize)?;
        let (named, frames): (LaneId, Vec<Frame>) =
            codec::unwrap(FORMAT, &directory, "pack").map_err(invalid)?;
        let covered: Ranges = frames.iter().map(|frame| frame.range.clone()).collect();
        if named == lane && covered.covers(range) { Ok(Self { file, lane, frames }) } else { Err(damaged()) }
    }

    /// Opens a pack whose directory may be damaged, and says whether its frames are as they were written.
    /// Otherwise only a block's own checksum can tell.
    pub fn rescue(path: &Path, lane: LaneId, range: &Range<Offset>) -> io::Result<(Self, bool)> {
        if let Ok(reader) = Self::open(path, lane, range) {
            _ = fadvise(&reader.file, 0, None, Advice::DontNeed);
            return Ok((reader, true));
        }
        let bytes = Scanner::new(scan::open_uncached(path)?, 0, scan::AT_ONCE)?.all()?;
        let (mut frames, mut at, mut start) = (Vec::new(), 0, range.start);
        while start < range.end
            && let Some(frame) = Frame::find(&bytes, &mut at, start)
        {
            start = frame.range.end;
            frames.push(frame);
        }
        let rebuilt = codec::wrap(FORMAT, &(lane, &frames));
        let (listing, sum) = rebuilt.split_at(rebuilt.len() - size_of::<u32>());
        let stored = bytes[at..].split_at_checked(listing.len());
        let is_proven = stored.is_some_and(|(first, rest)| first == listing || rest.starts_with(sum));
        Ok((Self { file: File::open(path)?, lane, frames }, is_proven))
    }

    pub fn frame_at(&self, offset: Offset) -> Option<&Frame> {
        self.frames.get(self.frames.partition_point(|frame| frame.range.end <= offset))
    }

    fn part(&self, part: Part) -> io::Result<Bytes> {
        let bytes = read_at(&self.file, part.position, part.len as usize)?;
        if checksum(&bytes) == part.checksum { Ok(bytes) } else { Err(invalid(Damaged("frame"))) }
    }

    pub fn kept_ranges(&self, frame: &Frame) -> io::Result<Ranges> {
        codec::decode(&self.part(frame.kept)?, "frame").map_err(invalid)
    }

    /// `None` if any of `range` has been freed. The caller has its checksum.
    pub fn block(&self, frame: &Frame, range: &Range<Offset>) -> io::Result<Option<Bytes>> {
        let read = |at| read_at(&self.file, frame.data.position + at, (range.end - range.start) as usize);
        self.kept_ranges(frame)?.rank(range).map(read).transpose()
    }

    pub fn outlines(&self, frame: &Frame) -> io::Result<Vec<Outline>> {
        let encoded = zstd::decode_all(&self.part(frame.indexes)?[..])?;
        let skeletons: Vec<Skeleton> = codec::decode(&encoded, "frame").map_err(invalid)?;
        let mut start = frame.range.start;
        let outline = |(data_len, index): Skeleton| {
            let (index_len, index_checksum) = (index.len() as u32, checksum(&index));
            let header =
                Header { lane: self.lane, start, data_len, index_len, data_checksum: 0, index_checksum };
            start = header.end();
            Outline { header, index }
        };
        Ok(skeletons.into_iter().map(outline).collect())
    }

    /// The frame's batches, verified.
    pub fn batches(&self, frame: &Frame) -> io::Result<Vec<(Outline, Remains)>> {
        let (all, mut data) = (self.kept_ranges(frame)?, self.part(frame.data)?);
        if all.bytes() != data.len() as u64 {
            return Err(invalid(Damaged("frame")));
        }
        let with_data = |outline: Outline| {
            let ranges: Ranges = all.within(outline.header.data()).collect();
            (outline, Remains { bytes: data.split_to(ranges.bytes() as usize), ranges })
        };
        Ok(self.outlines(frame)?.into_iter().map(with_data).collect())
    }
}

/// A pack that is being written. Its file is deleted unless it is finished.
pub struct Writer {
    file: File,
    draft: PathBuf,
    lane: LaneId,
    written: u64,
    frames: Vec<Frame>,
    /// The open frame.
    range: Range<Offset>,
    kept: Ranges,
    data: Vec<u8>,
    skeletons: Vec<Skeleton>,
    index_bytes: usize,
}

impl Writer {
    /// If `draft` exists, its blocks are used.
    pub fn create(draft: PathBuf, lane: LaneId, start: Offset) -> Result<Self, Fault> {
        let file =
            File::options().write(true).create(true).truncate(false).open(&draft).map_err(Fault::of_write)?;
        let (frames, kept, data, skeletons) = Default::default();
        let range = start..start;
        Ok(Self { file, draft, lane, written: 0, frames, range, kept, data, skeletons, index_bytes: 0 })
    }

    /// Where the next batch starts.
    pub fn end(&self) -> Offset {
        self.range.end
    }

    pub fn push(&mut self, outline: &Outline, kept: &Remains) -> Result<(), Fault> {
        assert_eq!(outline.header.start, self.end(), "a pack's batches are consecutive");
        self.range.end = outline.header.end();
        kept.ranges.iter().for_each(|range| self.kept.insert(range));
        self.data.extend_from_slice(&kept.bytes);
        // A slice would keep all the data that was read with it in memory.
        self.skeletons.push((outline.header.data_len, Bytes::copy_from_slice(&outline.index)));
        self.index_bytes += HEADER + outline.index.len();
        if self.data.len() >= FRAME_DATA || self.index_bytes >= FRAME_INDEX {
            self.end_frame().map_err(Fault::of_write)?;
        }
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<Part> {
        self.file.write_all(bytes)?;
        let part = Part { position: self.written, len: bytes.len() as u32, checksum: checksum(bytes) };
        self.written += bytes.len() as u64;
        if self.written / SYNC_BYTES > part.position / SYNC_BYTES {
            self.file.sync_data()?;
        }
        Ok(part)
    }

    fn end_frame(&mut self) -> io::Result<()> {
        if self.range.is_empty() {
            return Ok(());
        }
        let (kept, data) = (std::mem::take(&mut self.kept), std::mem::take(&mut self.data));
        let indexes = zstd::bulk::compress(&codec::encode(&std::mem::take(&mut self.skeletons)), LEVEL)?;
        let frame = Frame {
            range: self.range.clone(),
            kept: self.append(&codec::encode(&kept))?,
            data: self.append(&data)?,
            indexes: self.append(&indexes)?,
        };
        self.frames.push(frame);
        (self.range.start, self.index_bytes) = (self.range.end, 0);
        Ok(())
    }

    /// Makes the pack durable under `path`, and returns its size.
    pub fn finish(mut self, path: &Path) -> Result<u64, Fault> {
        self.end_frame().map_err(Fault::of_write)?;
        let mut directory = codec::wrap(FORMAT, &(self.lane, &self.frames));
        directory.extend((directory.len() as u32).to_le_bytes());
        self.append(&directory).map_err(Fault::of_write)?;
        self.file.set_len(self.written).map_err(Fault::of_write)?;
        self.file.sync_data().map_err(Fault::of_sync)?;
        fs::rename(&self.draft, path).map_err(Fault::of_write)?;
        sync_directory(&path.with_file_name("")).inspect_err(|_| _ = fs::remove_file(path))?;
        Ok(self.written)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // It is gone if the pack was finished, and otherwise the next start tries again.
        _ = fs::remove_file(&self.draft);
    }
}
