//! Where a mount goes: on a directory, or behind a descriptor that someone else has mounted.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags};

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

/// A directory, and the device that a mount has put there.
pub struct Root(PathBuf, (u32, u32));

impl Root {
    pub fn of(dir: PathBuf) -> io::Result<Self> {
        device_at(&dir).map(|device| Self(dir, device))
    }

    /// False once someone has unmounted it, also lazily. The directory may then show another mount.
    pub fn is_in_place(&self) -> bool {
        device_at(&self.0).is_ok_and(|device| device == self.1)
    }

    /// Has the kernel ask this mount for a file's attributes.
    pub async fn stat(&self, path: &plait_client::Path) {
        let path = self.0.join(OsStr::from_bytes(path.as_bytes()));
        let ask = move || {
            // A thread that waits for the mount cannot be killed while the FUSE device is open, so it must not hold that.
            // SAFETY: it closes only this thread's copies of the descriptors, and the thread uses none.
            if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } == 0 {
                _ = path.symlink_metadata();
            }
        };
        _ = tokio::task::spawn_blocking(|| std::thread::Builder::new().spawn(ask).map(|it| it.join())).await;
    }
}

/// It puts no question to the file system there.
fn device_at(dir: &Path) -> io::Result<(u32, u32)> {
    let found = rustix::fs::statx(CWD, dir, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((found.stx_dev_major, found.stx_dev_minor))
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
