//! Files that may have sound bytes which their lane does not hold: damaged or unreadable ones, and those that
//! another file overlaps. Each gets a name in `lanes/scraps`, which keeps its bytes whatever becomes of the first.
//!
//! A scrap is no copy. But it serves the blocks that nothing else has, and stays until it has been replaced.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use plait_model::{LaneId, Offset, Ranges, limits};

use crate::pack::file::Reader;
use crate::{directory, lane::Lane};

pub const FOLDER: &str = "scraps";

/// What kind of file a scrap was.
#[derive(Clone)]
pub enum Origin {
    Segment { start: Offset },
    Pack { range: Range<Offset> },
}

pub struct Scrap {
    pub path: PathBuf,
    pub origin: Origin,
    /// The part that nothing has replaced yet.
    pub left: Mutex<Ranges>,
    /// A pack's frames, which may have taken a read of all of it to find.
    frames: Mutex<Option<Arc<Reader>>>,
}

impl Scrap {
    fn new(path: PathBuf, origin: Origin, left: Ranges) -> Arc<Self> {
        Arc::new(Self { path, origin, left: left.into(), frames: Mutex::default() })
    }

    fn name(lane: LaneId, origin: &Origin, span: &Range<Offset>, inode: u64) -> String {
        let (start, end, kind) = match origin {
            Origin::Segment { start } => (*start, *start, "whole"),
            Origin::Pack { range } => (range.start, range.end, "packed"),
        };
        format!("{lane}-{start:x}-{end:x}-{:x}-{:x}-{inode:x}.{kind}", span.start, span.end)
    }

    /// The scrap that the file `name` in `folder` is, if any, and its lane.
    pub fn named(folder: &Path, name: &str) -> Option<(LaneId, Arc<Self>)> {
        let (lane, numbers) = name.split_once('.')?.0.split_once('-')?;
        let numbers = numbers.split('-').map(|hex| u64::from_str_radix(hex, 16).ok());
        let [start, end, from, to, inode] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let origin =
            if start == end { Origin::Segment { start } } else { Origin::Pack { range: start..end } };
        let (lane, span) = (lane.parse().ok()?, from..to);
        let is_sound = start <= end && [start, from, to, limits::FILE].is_sorted() && end <= limits::FILE;
        (is_sound && Self::name(lane, &origin, &span, inode) == name)
            .then(|| (lane, Self::new(folder.join(name), origin, span.into())))
    }

    /// Makes the next read of a block look at the disk again.
    pub fn forget_frames(&self) {
        *self.frames.lock() = None;
    }

    pub fn block(&self, lane: LaneId, range: &Range<Offset>) -> Option<Bytes> {
        match &self.origin {
            Origin::Segment { start } => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                File::open(&self.path)
                    .ok()?
                    .read_exact_at(&mut bytes, range.start.checked_sub(*start)?)
                    .ok()?;
                Some(bytes.into())
            }
            Origin::Pack { range: packed } => {
                let mut frames = self.frames.lock();
                if frames.is_none() {
                    *frames = Some(Arc::new(Reader::rescue(&self.path, lane, packed).ok()?.0));
                }
                let reader = frames.clone()?;
                drop(frames);
                reader.block(reader.frame_at(range.start)?, range).ok()?
            }
        }
    }
}

/// Those of one lane.
#[derive(Default)]
pub struct Scraps(Mutex<Vec<Arc<Scrap>>>);

impl Scraps {
    pub fn all(&self) -> Vec<Arc<Scrap>> {
        self.0.lock().clone()
    }

    pub fn add(&self, scrap: Arc<Scrap>) {
        let mut scraps = self.0.lock();
        scraps.retain(|other| other.path != scrap.path);
        scraps.push(scrap);
    }

    /// The lane now has all that it needs of these ranges. Deletes the scraps that have no more than that.
    pub fn replace(&self, ranges: &Ranges) {
        self.0.lock().retain(|scrap| {
            let mut left = scrap.left.lock();
            *left = left.without(ranges);
            !left.is_empty() || fs::remove_file(&scrap.path).is_err_and(|it| it.kind() != ErrorKind::NotFound)
        });
    }

    /// Unverified bytes: the caller has their checksum.
    pub fn block(&self, lane: LaneId, range: &Range<Offset>) -> Option<Bytes> {
        let has = |scrap: &Arc<Scrap>| scrap.left.lock().bytes_within(range.clone()) > 0;
        self.all().into_iter().filter(has).find_map(|scrap| scrap.block(lane, range))
    }
}

/// Makes `file` a scrap for these ranges, under a second name. Unless that works, it must not be deleted.
pub fn keep(lane: &Lane, file: &Path, origin: Origin, ranges: Ranges) -> bool {
    link(lane, file, origin, ranges)
        .inspect_err(|error| tracing::warn!(?file, %error, "cannot keep a scrap"))
        .is_ok()
}

fn link(lane: &Lane, file: &Path, origin: Origin, ranges: Ranges) -> io::Result<()> {
    let Some(first) = ranges.iter().next() else { return Ok(()) };
    let inode = match fs::metadata(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        metadata => metadata?.ino(),
    };
    let folder = lane.dir.with_file_name(FOLDER);
    let path = folder.join(Scrap::name(lane.id, &origin, &(first.start..ranges.end()), inode));
    directory::create(&folder)?;
    match fs::hard_link(file, &path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
        _ => directory::sync(&folder)?,
    }
    lane.scraps.add(Scrap::new(path, origin, ranges));
    Ok(())
}
