//! What is left of a file that was unlinked while open.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Bytes, BytesMut};
use fuser::Errno;
use plait_model::Ranges;
use rustix::fs::{Mode, OFlags};

/// Where the temporary files go. It is opened before mounting, since a mount that wrote to itself would wait for good.
pub struct ScratchDir(OwnedFd);

impl ScratchDir {
    /// `TMPDIR`, unless that is missing or in a FUSE mount, such as one that waits for this process.
    pub fn open() -> io::Result<Self> {
        let mounts = std::fs::read("/proc/self/mounts")?;
        let mounts = String::from_utf8_lossy(&mounts);
        let fuse = |line: &str| {
            let mut fields = line.split(' ').skip(1);
            let (place, kind) = (fields.next()?, fields.next()?);
            (kind.split('.').next() == Some("fuse")).then(|| place.replace("\\040", " "))
        };
        let fuse: Vec<_> = mounts.lines().filter_map(fuse).filter(|place| place != "/").collect();
        let open = |dir: &Path| {
            rustix::fs::open(dir, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
        };
        let wanted =
            Some(std::env::temp_dir()).filter(|dir| !fuse.iter().any(|place| dir.starts_with(place)));
        Ok(Self(wanted.and_then(|dir| open(&dir).ok()).map_or_else(|| open("/tmp".as_ref()), Ok)?))
    }

    fn new_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(format!("/proc/self/fd/{}", self.0.as_raw_fd()))
    }
}

/// The changes to it. They stay on this machine, in a temporary file.
pub struct Scratch {
    /// How much of the file's version still counts.
    pub kept: u64,
    written: Ranges,
    file: Option<File>,
}

impl Scratch {
    pub fn over(kept: u64) -> Self {
        Self { kept, written: Ranges::default(), file: None }
    }

    pub fn write(&mut self, dir: Option<&ScratchDir>, offset: u64, data: &[u8]) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(dir.ok_or(io::ErrorKind::NotFound)?.new_file()?),
        };
        file.write_all_at(data, offset)?;
        self.written.insert(offset..offset + data.len() as u64);
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) {
        self.kept = self.kept.min(size);
        self.written.remove(size..u64::MAX);
    }

    /// The bytes of `range`, given those that the version has from its start.
    pub fn over_base(&self, base: &[u8], range: Range<u64>) -> Result<Bytes, Errno> {
        let mut data = BytesMut::from(base);
        data.truncate(self.kept.saturating_sub(range.start) as usize);
        data.resize(range.end.saturating_sub(range.start) as usize, 0);
        for written in self.written.iter() {
            let (from, to) = (written.start.max(range.start), written.end.min(range.end));
            if let Some(file) = self.file.as_ref().filter(|_| from < to) {
                file.read_exact_at(
                    &mut data[(from - range.start) as usize..(to - range.start) as usize],
                    from,
                )?;
            }
        }
        Ok(data.freeze())
    }
}
