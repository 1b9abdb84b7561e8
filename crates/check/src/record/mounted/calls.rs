//! The system calls that make up each read and write.

use std::fs;
use std::io::{self, ErrorKind, Read as _, Write as _};
use std::os::unix::fs::{FileExt, MetadataExt};

use plait_client::{Path, Stat};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

use super::Mounted;
use crate::history::{File, Op, Outcome, Stamp};
use crate::layout::{self, CELL_BYTES, META_KEY};

/// One `read` up to this long is of one view. Only the first log grows longer.
const ONE_READ: usize = 512 << 10;

impl Mounted {
    pub(super) fn fetch(&self, file: File) -> io::Result<Option<(Stat, Vec<u8>)>> {
        let mut open = match fs::File::open(self.path(file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            open => open?,
        };
        let path = Path::file(layout::path(self.round, file)).map_err(io::Error::other)?;
        let (mut stat, mut data) = (Stat::implicit_dir(path), Vec::new());
        if let File::Register(_) | File::Leaf(..) = file {
            // An open file stays the same file, so several calls agree even if it is replaced meanwhile.
            open.read_to_end(&mut data)?;
            let (attrs, mut meta) = (open.metadata()?, [0; 64]);
            let len = fgetxattr(&open, format!("user.{META_KEY}"), &mut meta)?;
            stat.meta.insert(META_KEY.into(), String::from_utf8_lossy(&meta[..len]).into());
            (stat.size, stat.mtime) = (attrs.size(), attrs.mtime() * 1_000_000_000 + attrs.mtime_nsec());
        } else {
            data.resize(ONE_READ, 0);
            let len = open.read(&mut data)?;
            if len == ONE_READ {
                return Err(ErrorKind::FileTooLarge.into());
            }
            data.truncate(len);
            stat.size = len as u64;
        }
        Ok(Some((stat, data)))
    }

    pub(super) fn perform(&self, stamp: Stamp, op: Op, len: usize) -> io::Result<Outcome> {
        let offset = |cell: u8| u64::from(cell) * CELL_BYTES as u64;
        let tree_dir = |tree| self.dir.join(layout::tree_dir(self.round, tree));
        match op {
            Op::Put(file) | Op::Install(file) => {
                let draft = self.dir.join(format!("drafts/{stamp:?}"));
                let mut open = fs::File::create_new(with_parents(&draft)?)?;
                open.write_all(&layout::payload(stamp, len))?;
                for (key, value) in layout::meta(stamp, len) {
                    fsetxattr(&open, format!("user.{key}"), value.as_bytes(), XattrFlags::empty())?;
                }
                open.sync_all()?;
                fs::rename(draft, with_parents(&self.path(file))?)?;
            }
            Op::Delete(file) => match fs::remove_file(self.path(file)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Outcome::Raised),
                removed => removed?,
            },
            Op::Append { log } => {
                self.edit(File::Log(log), |mut open| open.write_all(&layout::payload(stamp, len)))?;
            }
            Op::WriteAt { sheet, cells } => {
                let data = layout::payload(stamp, CELL_BYTES).repeat(cells.len());
                self.edit(File::Sheet(sheet), |open| open.write_all_at(&data, offset(cells.start)))?;
            }
            Op::Truncate { sheet, cells } => {
                self.edit(File::Sheet(sheet), |open| open.set_len(offset(cells)))?
            }
            Op::Copy { register, to } => {
                let (from, to) = (self.path(File::Register(register)), self.path(File::Leaf(to, 0)));
                match fs::hard_link(from, with_parents(&to)?) {
                    // On any file system, also if the source is replaced during the call.
                    Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Outcome::Raised),
                    linked => linked?,
                }
            }
            Op::Move { register, to } => {
                let (from, to) = (self.path(File::Register(register)), self.path(File::Leaf(to, 0)));
                match fs::rename(from, with_parents(&to)?) {
                    Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Outcome::NoSource),
                    renamed => renamed?,
                }
            }
            Op::Rename { tree, .. } => fs::rename(tree_dir(tree), tree_dir(tree.next()))?,
        }
        Ok(Outcome::Acked)
    }

    /// Changes a file in place, which it creates if there is none.
    fn edit(&self, file: File, change: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
        let (path, is_log) = (self.path(file), matches!(file, File::Log(_)));
        let mut options = fs::File::options();
        let open = options.write(true).append(is_log).create(true).open(with_parents(&path)?)?;
        change(&open).and_then(|()| open.sync_all())
    }
}

pub fn with_parents(path: &std::path::Path) -> io::Result<&std::path::Path> {
    match path.parent().map_or(Ok(()), fs::create_dir_all) {
        // It says so too when it cannot look at a directory that exists. The next call gives the real error.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(path),
        made => made.map(|()| path),
    }
}
