//! The local path that a caller names, which may be a link, a pipe or a device.
//!
//! The caller's own are followed, as `cp` does. Those that a download has left were chosen by a writer of the
//! container, and are not. A copy gives them their source's mtime, which sets it apart from their ctime and their
//! time of birth. One that `ln` or `mkfifo` has made keeps the latter for its mtime, also through a rename or a `chmod`.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use plait_client::Kind;
use rustix::fs::OFlags;

/// As on Linux.
const MOST_LINKS: usize = 40;

pub enum Target {
    /// It stays, and takes the file's bytes.
    Through(File),
    /// An absolute path that becomes the copy.
    At(PathBuf),
}

pub fn was_copied(status: &Metadata) -> bool {
    (status.mtime(), status.mtime_nsec()) != (status.ctime(), status.ctime_nsec())
        && status.created().ok() != status.modified().ok()
}

/// Fails for a URL. As a local path, `s3://bucket/x` would be a folder named `s3:`.
pub fn refuse_url(path: &Path) -> io::Result<()> {
    let mut parts = path.as_os_str().as_bytes().splitn(3, |&byte| byte == b'/');
    match (parts.next().and_then(|first| first.strip_suffix(b":")), parts.next(), parts.next()) {
        (Some(scheme @ [_, ..]), Some([]), Some(_)) => Err(io::Error::new(
            io::ErrorKind::InvalidInput,
            format!(
                "{}:// URLs are not supported here; for a local path of that name, put ./ before it",
                scheme.escape_ascii()
            ),
        )),
        _ => Ok(()),
    }
}

/// Whether `to` is a directory, or the caller's own link to one.
pub fn is_directory(to: &Path) -> bool {
    to.is_dir() && own_links(to).is_ok()
}

/// The links that the last part of `to` leads through. It fails if a download may have made one.
pub fn own_links(to: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut path, mut links) = (to.to_owned(), Vec::new());
    while links.len() < MOST_LINKS && !path.as_os_str().as_bytes().ends_with(b"/.") {
        let link: PathBuf = path.components().collect();
        let Some(status) = link.symlink_metadata().ok().filter(Metadata::is_symlink) else { break };
        let text = link.read_link()?;
        if was_copied(&status) {
            return Err(io::Error::other(format!(
                "{link:?} is a link to {text:?} that a download may have left; remove it, or name what it leads to"
            )));
        }
        path = link.with_file_name(text);
        links.push(link);
    }
    Ok(links)
}

/// The regular file that `to` leads to, unless `to` stands for one that a process has open.
pub fn replaceable_file(to: &Path) -> io::Result<Option<PathBuf>> {
    let is_by_name = to.is_file() && !own_links(to)?.iter().any(|link| is_descriptor(link));
    is_by_name.then(|| fs::canonicalize(to)).transpose()
}

impl Target {
    /// For the copy of something of this `kind`. It may wait for a pipe's reader.
    pub fn open(to: &Path, kind: Kind) -> io::Result<Self> {
        refuse_url(to)?;
        let as_named = || std::path::absolute(to).map(Self::At);
        if kind != Kind::Directory && to.as_os_str().as_bytes().ends_with(b"/") {
            return Err(io::Error::other("a file cannot take the name of a directory"));
        } else if matches!(kind, Kind::Symlink | Kind::Fifo | Kind::Socket) {
            return as_named();
        }
        let links = own_links(to)?;
        let Ok(existing) = to.metadata() else { return as_named() };
        if kind == Kind::File {
            if existing.file_type().is_fifo() && was_copied(&existing) {
                return open_if_read(to)?.map(Self::Through).ok_or_else(|| {
                    io::Error::other("it is a FIFO that a download may have left, and nobody reads it")
                });
            } else if !existing.is_file() {
                return File::options().write(true).open(to).map(Self::Through);
            } else if let Some(link) = links.iter().find(|link| is_descriptor(link)) {
                return reopen(link).map(Self::Through);
            }
        }
        fs::canonicalize(to).map(Self::At)
    }
}

fn open_if_read(fifo: &Path) -> io::Result<Option<File>> {
    match File::options().write(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(fifo) {
        Ok(file) => Ok(rustix::fs::fcntl_setfl(&file, OFlags::empty()).map(|()| Some(file))?),
        Err(error) if error.raw_os_error() == Some(rustix::io::Errno::NXIO.raw_os_error()) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Whether the link stands for a file that a process has open, as the one behind `/dev/stdout` does.
fn is_descriptor(link: &Path) -> bool {
    rustix::fs::statfs(link.with_file_name(".")).is_ok_and(|it| it.f_type == rustix::fs::PROC_SUPER_MAGIC)
}

/// One of this process's descriptors shares its position with others, who write on after the copy.
fn reopen(link: &Path) -> io::Result<File> {
    let is_ours = fs::canonicalize(link.with_file_name("."))? == fs::canonicalize("/proc/self/fd")?;
    match link.file_name().and_then(|name| name.to_str()?.parse().ok()).filter(|_| is_ours) {
        // SAFETY: the caller has named this descriptor, which has just been seen open, and it is only duplicated.
        Some(number) => unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned().map(File::from),
        None => File::options().append(true).open(link),
    }
}
