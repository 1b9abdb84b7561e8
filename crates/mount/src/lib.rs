//! A container as a FUSE file system. One mount is one session.
//!
//! The kernel keeps names, attributes and pages until an answer would show something newer. Writes go through one queue,
//! in the order in which they were made; reads go through a cache that follows the session's horizon. docs/mount.md has
//! the semantics.

mod aliases;
mod backlog;
mod blocks;
mod cache;
mod caller;
mod calls;
mod dir_times;
mod errors;
mod freshness;
mod handles;
mod inodes;
mod interrupts;
mod kernel;
mod lease;
mod numbers;
mod originals;
mod own_calls;
mod owners;
mod place;
mod predict;
mod read_ahead;
mod renewal;
mod replies;
mod retries;
mod scratch;
mod sizes;
mod streams;
mod times;
mod turns;
mod version;
mod volume;
mod watched;
mod writes;

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{Config, MountOption, SessionACL, SessionUnmounter};
use plait_client::{ClientConfig, Session, Token};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::caller::Syscalls;
use crate::kernel::Kernel;
use crate::lease::Lease;
use crate::own_calls::OwnCalls;
use crate::place::{Place, Root};
use crate::streams::Streams;
use crate::volume::{Closes, Volume};

/// They only answer from memory or hand a request to the runtime.
const KERNEL_THREADS: usize = 4;
/// The kernel ends an unmounted file system sooner, unless a program is still inside.
const ENDS_WITHIN: Duration = Duration::from_millis(100);
/// By then the read leases have run out anyway.
const GIVEN_BACK_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Site(#[from] plait_client::Error),
    #[error("cannot mount on {0:?}: {1}")]
    Mount(PathBuf, io::Error),
    #[error("cannot unmount: {0}")]
    Unmount(io::Error),
    #[error("the site did not answer within {0:?}, so the last writes may not be saved")]
    Stalled(Duration),
    #[error("not all writes were saved: {0}")]
    Refused(String),
}

#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call may wait for the site before it fails with `EIO`.
    pub timeout: Duration,
    /// Mount only once the site shows all that this names.
    pub after: Option<Token>,
    /// See [`plait_client::Options::report_arrival`].
    pub report_arrival: fn(Duration, u64),
    /// A file that another mount at the site has closed opens whole in this one, and the reverse.
    pub close_to_open: bool,
    /// Hold leases on directories, under which the kernel keeps names and attributes.
    pub read_leases: bool,
    pub read_only: bool,
    /// Let other users in, as far as the files' modes allow.
    pub allow_other: bool,
}

/// A mounted container or, read-only, `CONTAINER@SNAPSHOT`. It serves from the Tokio runtime on which it was made.
pub struct Mount {
    volume: Arc<Volume>,
    timeout: Duration,
    unmounter: SessionUnmounter,
    ended: oneshot::Receiver<io::Result<()>>,
    _tasks: JoinSet<()>,
}

impl Mount {
    /// `dir` may be `/dev/fd/N`, a FUSE device that the caller has opened and mounted.
    pub async fn new(
        config: &ClientConfig,
        container: &str,
        dir: &Path,
        options: Options,
    ) -> Result<Self, Error> {
        let cannot_mount = |error| Error::Mount(dir.to_owned(), error);
        // It comes first, since it keeps a copy of each descriptor. Behind one that is the device, it must not last.
        let own_calls = OwnCalls::start().await.map_err(cannot_mount)?;
        let place = Place::find(dir).map_err(cannot_mount)?;
        if matches!(place, Place::Descriptor(_)) && (options.read_only || options.allow_other) {
            let reason = "whoever mounted the descriptor decides who may use it, and whether to write";
            return Err(cannot_mount(io::Error::other(reason)));
        }
        let Options { timeout, report_arrival, .. } = options;
        let waiting = |timeout| plait_client::Options { timeout, report_arrival, ..Default::default() };
        let after = options.after.clone().map(|token| (token, timeout));
        let connect = |timeout| Session::connect_after(config, container, waiting(timeout), after.clone());
        let watcher = connect(timeout).await?;
        // A write that a program was told had succeeded is never given up on. Only calls time out.
        let session = tokio::time::timeout(timeout, connect(Duration::MAX))
            .await
            .map_err(|_| plait_client::Error::Unavailable("could not open a session".into()))??;
        let options = Options { read_only: options.read_only || session.is_snapshot(), ..options };

        let streams = Streams::new(config.clone(), container.into(), waiting(timeout));
        let closes = (options.close_to_open && !session.is_snapshot()).then(|| Closes::new(timeout));
        let has_leases = options.read_leases && !session.is_snapshot();
        let volume = Volume::new(session, streams, !options.allow_other, closes);
        let volume = Arc::new(if has_leases { volume.with_leases() } else { volume });
        let mut tasks = JoinSet::new();
        tasks.spawn(volume.clone().pump());
        if !watcher.is_snapshot() {
            tasks.spawn(renewal::keep(volume.clone(), watcher.clone()));
        }
        if has_leases {
            tasks.spawn(volume.clone().keep_watch(watcher));
            tasks.spawn(volume.clone().keep_leases());
        } else {
            tasks.spawn(freshness::keep(volume.clone(), watcher));
        }

        let lease = Arc::new(Lease::default());
        let syscalls = Syscalls::new(matches!(place, Place::Descriptor(_)));
        let (kernel, config) =
            (Kernel::new(volume.clone(), lease.clone(), syscalls, timeout), fuse_config(container, &options));
        let (fuse, root) = match place {
            Place::Directory(dir, _reserved) => (fuser::Session::new(kernel, &dir, &config), Some(dir)),
            Place::Descriptor(device) => (fuser::Session::from_fd(kernel, device, config.acl, config), None),
        };
        let mut fuse = fuse.map_err(cannot_mount)?;
        lease.notifier.get_or_init(|| fuse.notifier());
        volume.kernel.get_or_init(|| fuse.notifier());
        _ = volume.device.set(fuse.as_fd().try_clone_to_owned().map_err(cannot_mount)?);
        let (mut unmounter, (end, ended)) = (fuse.unmount_callable(), oneshot::channel());
        std::thread::spawn(move || end.send(fuse.run()));
        // In a user namespace the kernel refuses writes in the root until it has asked who owns it.
        if let Some(root) = root {
            let root = tokio::fs::metadata(&root).await.and_then(|_| Root::of(root, own_calls));
            _ = volume.root.set(root.inspect_err(|_| _ = unmounter.unmount()).map_err(cannot_mount)?);
        }
        Ok(Self { volume, timeout, unmounter, ended, _tasks: tasks })
    }

    /// Resolves when someone has unmounted the directory.
    pub async fn unmounted(&mut self) -> Result<(), Error> {
        (&mut self.ended).await.unwrap_or(Ok(())).map_err(Error::Unmount)
    }

    /// Whether its directory no longer leads to it, so that programs' paths now lead elsewhere.
    pub fn is_displaced(&self) -> bool {
        // A later mount can get the device number of one that has ended.
        let has_ended = self.ended.is_terminated() || !self.ended.is_empty();
        self.volume.root.get().is_some_and(|root| has_ended || !root.is_in_place())
    }

    pub fn session(&self) -> Session {
        self.volume.session.clone()
    }

    /// The path of a file that a program has open for writing.
    pub fn open_for_writing(&self) -> Option<plait_client::Path> {
        self.volume.open_for_writing()
    }

    /// Unmounts, and waits until all writes are published at the site. Programs that still have files
    /// open can no longer write. The session is returned for a flush or a token.
    pub async fn finish(mut self) -> Result<Session, Error> {
        let unmounted = match if self.is_displaced() { Ok(()) } else { self.unmounter.unmount() } {
            // Someone else has just unmounted it.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            unmounted => unmounted,
        };
        let session = self.volume.session.clone();
        let publish = async {
            self.volume.await_append(0).await;
            let refusal = self.volume.close().await;
            let leases = async {
                let is_lazy = !self.ended.is_terminated()
                    && tokio::time::timeout(ENDS_WITHIN, &mut self.ended).await.is_err();
                _ = tokio::time::timeout(GIVEN_BACK_WITHIN, self.volume.give_leases_back(is_lazy)).await;
            };
            futures::join!(session.unlock_all(), leases);
            session.publish().await?;
            refusal.map_or(Ok(()), |refusal| Err(Error::Refused(refusal)))
        };
        tokio::time::timeout(self.timeout, publish).await.map_err(|_| Error::Stalled(self.timeout))??;
        unmounted.map_err(Error::Unmount).map(|()| session)
    }
}

fn fuse_config(container: &str, options: &Options) -> Config {
    let mut config = Config::default();
    config.n_threads = Some(KERNEL_THREADS);
    config.mount_options = vec![
        MountOption::FSName(container.into()),
        MountOption::Subtype("plait".into()),
        MountOption::NoAtime,
        MountOption::NoDev,
        MountOption::NoSuid,
        if options.read_only { MountOption::RO } else { MountOption::RW },
    ];
    if options.allow_other {
        config.acl = SessionACL::All;
        config.mount_options.push(MountOption::DefaultPermissions);
    }
    config
}
