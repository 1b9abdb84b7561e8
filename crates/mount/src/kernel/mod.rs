//! Translates between the kernel's requests and the volume's operations.

#[macro_use]
mod serve;

mod locks;
mod reads;
mod requests;
mod writes;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, InitFlags, KernelConfig, OpenFlags};
use rustix::fs::OFlags;

use crate::caller::Syscalls;
use crate::calls::Calls;
use crate::errors::Result;
use crate::handles::Handles;
use crate::interrupts::Interrupts;
use crate::lease::Lease;
use crate::replies::Attributes;
use crate::retries::Retries;
use crate::volume::{OpenDir, OpenFile, Sources, Volume};

/// How many write-backs of pages the kernel sends at a time.
const IN_BACKGROUND: u16 = 64;

pub struct Kernel {
    volume: Arc<Volume>,
    calls: Calls,
    interrupts: Arc<Interrupts>,
    lease: Arc<Lease>,
    retries: Arc<Retries>,
    sources: Arc<Sources>,
    syscalls: Arc<Syscalls>,
    can_revoke: bool,
    attrs: Attributes,
    files: Arc<Handles<OpenFile>>,
    dirs: Arc<Handles<tokio::sync::Mutex<OpenDir>>>,
}

fn open_flags(flags: OpenFlags) -> OFlags {
    OFlags::from_bits_retain(flags.0 as u32)
}

impl Kernel {
    pub fn new(volume: Arc<Volume>, lease: Arc<Lease>, syscalls: Syscalls, timeout: Duration) -> Self {
        let (calls, attrs) = (Calls::new(volume.session.clone(), timeout), Attributes::new(volume.clone()));
        Self {
            volume,
            calls,
            interrupts: Arc::default(),
            lease,
            retries: Arc::default(),
            sources: Arc::default(),
            syscalls: syscalls.into(),
            can_revoke: false,
            attrs,
            files: Arc::default(),
            dirs: Arc::default(),
        }
    }

    fn file(&self, fh: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.get(fh).inspect(|file| file.note_request())
    }

    fn configure(&mut self, config: &mut KernelConfig) -> io::Result<()> {
        // With the last, a `read` of the kernel's pages first asks for attributes that have no lease.
        let mut needed = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_AUTO_INVAL_DATA;
        // Nobody can change a snapshot, so its locks stay with the kernel.
        needed.set(
            InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS,
            !self.volume.session.is_snapshot(),
        );
        let mut wanted = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
            | InitFlags::FUSE_HANDLE_KILLPRIV_V2
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_READDIRPLUS_AUTO;
        wanted.set(InitFlags::FUSE_CACHE_SYMLINKS, self.volume.session.is_snapshot());
        _ = config.set_max_background(IN_BACKGROUND);
        if !self.volume.session.is_snapshot() {
            // See `volume::files::page_reads`.
            config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
        }
        // Kernels with this (5.11) also drop attributes that are on their way when a lease is revoked.
        self.can_revoke = config.capabilities().contains(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
        self.volume.state.lock().kept.is_possible = self.can_revoke;
        (config.add_capabilities(needed | (wanted & config.capabilities())))
            .map_err(|lacking| io::Error::other(format!("this kernel's FUSE lacks {lacking:?}")))
    }
}
