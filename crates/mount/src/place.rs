//! Where a mount goes: on a directory, or behind a descriptor that someone else has mounted.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use crate::inodes::ROOT;

pub enum Place {
    /// With what keeps others from mounting there, until the mount itself does.
    Directory(PathBuf, UnixDatagram),
    Descriptor(OwnedFd),
}

impl Place {
    /// `/dev/fd/N` names an open FUSE device, as it does for libfuse.
    pub fn find(path: &Path) -> io::Result<Self> {
        const FUSE: rustix::fs::FsWord = 0x6573_5546;
        let found = path.metadata()?;
        let is_device = found.file_type().is_char_device() && found.rdev() == rustix::fs::makedev(10, 229);
        if let Some(number) = descriptor_number(path).filter(|_| is_device) {
            // SAFETY: it is open, and it was inherited, so nothing in this process closes it.
            unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned().map(Self::Descriptor)
        } else if !found.is_dir() {
            Err(io::ErrorKind::NotADirectory.into())
        } else {
            let dir = path.canonicalize()?;
            // Two mounts on one directory would take each other's writes, and each unmount the other.
            let reserved = reserve(&dir)?;
            if dir.metadata()?.ino() == ROOT && rustix::fs::statfs(&dir)?.f_type == FUSE {
                return Err(io::Error::other("something is mounted there already"));
            }
            Ok(Self::Directory(dir, reserved))
        }
    }
}

/// A socket's name ends with its process. A lock on the directory could meet the user's own, or another machine's.
fn reserve(dir: &Path) -> io::Result<UnixDatagram> {
    let namespace = Path::new("/proc/self/ns/mnt").metadata()?.ino();
    let name =
        format!("plait-mount-{namespace}-{:x}", plait_model::path::hash("", dir.as_os_str().as_bytes()));
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => io::Error::other("something is being mounted there already"),
        _ => error,
    })
}

fn descriptor_number(path: &Path) -> Option<RawFd> {
    path.strip_prefix("/dev/fd").ok()?.to_str()?.parse().ok()
}
