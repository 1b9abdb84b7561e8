//! Where a mount goes: on a directory, or behind a descriptor that someone else has mounted.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, Statx, StatxFlags};
use rustix::io::Errno;
use tokio::sync::oneshot;

use crate::inodes::ROOT;
use crate::own_calls::OwnCalls;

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
pub struct Root {
    dir: PathBuf,
    device: (u32, u32),
    pub calls: OwnCalls,
}

impl Root {
    pub fn of(dir: PathBuf, calls: OwnCalls) -> io::Result<Self> {
        device_at(&dir).map(|device| Self { dir, device, calls })
    }

    /// False once someone has unmounted it, also lazily. The directory may then show another mount.
    pub fn is_in_place(&self) -> bool {
        is_at(self.device, &self.dir)
    }

    /// Makes `call` on the file at `path`, unless that now leads out of the mount.
    fn on<T, F: FnOnce(&Path) -> T>(
        &self,
        path: &plait_client::Path,
        call: F,
    ) -> impl FnOnce() -> Option<T> + use<T, F> {
        let (dir, device, path) = (self.dir.clone(), self.device, path.clone());
        move || is_at(device, &dir).then(|| call(&dir.join(OsStr::from_bytes(path.as_bytes()))))
    }

    /// Has the kernel ask for a file's attributes. Gives those that it has afterwards, unless it finds another inode.
    pub async fn refresh(&self, path: &plait_client::Path, ino: u64) -> Option<Statx> {
        let refresh = |path: &Path| {
            let file =
                rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
            let stat = |how| rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS);
            stat(AtFlags::STATX_FORCE_SYNC).and_then(|_| stat(AtFlags::STATX_DONT_SYNC))
        };
        let found = self.calls.run_internal(None, self.on(path, refresh)).await??.ok()?;
        (found.stx_ino == ino).then_some(found)
    }

    /// Has the kernel look a name up with its directory locked. True if it has found the name free.
    pub async fn look_up_afresh(&self, path: &plait_client::Path) -> bool {
        // No directory can be linked, so this makes nothing wherever it leads.
        let link = |path: &Path| matches!(rustix::fs::link("/", path), Err(Errno::XDEV | Errno::ROFS));
        self.calls.run_internal(None, self.on(path, link)).await.flatten() == Some(true)
    }

    /// Has the kernel take its lock on a file, and send a request while it holds that.
    pub async fn probe_lock(&self, path: &plait_client::Path) {
        // The kernel checks no rights for names of this kind.
        let probe = |path: &Path| _ = rustix::fs::lremovexattr(path, "system.plait.probe");
        self.calls.run_internal(None, self.on(path, probe)).await;
    }

    /// Has the kernel send the changed pages of a file, and keep them. Gives its inode, if that has worked.
    pub async fn write_back(&self, path: &plait_client::Path) -> Option<u64> {
        /// A name that the kernel has forgotten takes its directory's lock, which the waiting request may hold.
        const OPENS_WITHIN: Duration = Duration::from_millis(250);
        const ALL: u32 = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let ((opening, opened), (done, is_done)) = (oneshot::channel(), oneshot::channel());
        let sync = |path: &Path| {
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            // Unlike `fsync`, it does not take the file's lock, which the waiting request may hold too.
            // SAFETY: the descriptor is open.
            let sync = |file: OwnedFd| unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, ALL) } == 0;
            _ = done.send(rustix::fs::open(path, flags, Mode::empty()).is_ok_and(sync));
        };
        drop(self.calls.run_internal(Some(opening), self.on(path, sync)));
        let (ino, released) = tokio::time::timeout(OPENS_WITHIN, opened).await.ok()?.ok()?;
        // The release is queued behind the write-backs.
        _ = released.await;
        is_done.await.ok()?.then_some(ino)
    }
}

fn is_at(device: (u32, u32), dir: &Path) -> bool {
    device_at(dir).is_ok_and(|found| found == device)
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
