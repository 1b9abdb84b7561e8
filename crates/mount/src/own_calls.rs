//! System calls that the mount makes on its own files, to have the kernel do what no notice can ask of it.
//!
//! A thread that waits for the mount cannot be killed while the FUSE device is open. So these threads have a table of
//! descriptors of their own, copied before the device is opened: `SIGKILL` then closes the device, which frees them.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use fuser::FileHandle;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// The handles from here on are those of own calls.
const FIRST_HANDLE: u64 = 1 << 63;

type Job = Box<dyn FnOnce() + Send>;

/// Gives word of the `open` in an internal call: the inode, and what resolves once the kernel has released it.
type Opening = oneshot::Sender<(u64, oneshot::Receiver<()>)>;

pub struct OwnCalls {
    jobs: mpsc::Sender<Job>,
    /// The threads that are in an [internal](Self::run_internal) call.
    internal: Arc<Mutex<FxHashMap<u32, Option<Opening>>>>,
    next_handle: AtomicU64,
    /// Each is dropped at its handle's release.
    open: Mutex<FxHashMap<u64, oneshot::Sender<()>>>,
}

struct Pool {
    jobs: Mutex<mpsc::Receiver<Job>>,
    idle: AtomicUsize,
}

impl Pool {
    fn work(self: Arc<Self>) {
        self.idle.fetch_add(1, Relaxed);
        while let Ok(job) = { self.jobs.lock().recv() } {
            // A job may wait for a later one. The new thread inherits this one's table and signal mask.
            if self.idle.fetch_sub(1, Relaxed) == 1 {
                let pool = self.clone();
                _ = thread::Builder::new().spawn(move || pool.work());
            }
            job();
            self.idle.fetch_add(1, Relaxed);
        }
    }
}

/// Gives this thread its own table of descriptors, unless a filter denies both calls that can.
fn copy_descriptors() {
    // SAFETY: these only change the thread's own mask and table, and the range to close is empty.
    unsafe {
        // A signal's handler may write to a descriptor that is opened later.
        let mut all = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        if libc::unshare(libc::CLONE_FILES) != 0 {
            libc::syscall(libc::SYS_close_range, u32::MAX, u32::MAX, libc::CLOSE_RANGE_UNSHARE);
        }
    }
}

impl OwnCalls {
    /// What is open now stays open as long as this does.
    pub async fn start() -> io::Result<Self> {
        let ((jobs, queue), (ready, is_ready)) = (mpsc::channel(), oneshot::channel());
        thread::Builder::new().name("own calls".into()).spawn(move || {
            copy_descriptors();
            _ = ready.send(());
            Arc::new(Pool { jobs: queue.into(), idle: 0.into() }).work();
        })?;
        is_ready.await.map_err(io::Error::other)?;
        Ok(Self { jobs, internal: Arc::default(), next_handle: FIRST_HANDLE.into(), open: Mutex::default() })
    }

    /// Starts a call that the mount serves like any program's. The future waits for its end.
    pub fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        call: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (done, result) = oneshot::channel();
        _ = self.jobs.send(Box::new(move || drop(done.send(call()))));
        async { result.await.ok() }
    }

    /// Likewise for a call that the mount must answer at once and from memory, since other requests wait for it.
    pub fn run_internal<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        opening: Option<Opening>,
        call: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let internal = self.internal.clone();
        self.run(move || {
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            internal.lock().insert(thread, opening);
            let result = call();
            internal.lock().remove(&thread);
            result
        })
    }

    pub fn is_internal(&self, thread: u32) -> bool {
        self.internal.lock().contains_key(&thread)
    }

    /// The handle for an `open`, if that is an internal call's.
    pub fn open(&self, thread: u32, ino: u64) -> Option<FileHandle> {
        let opening = self.internal.lock().get_mut(&thread)?.take()?;
        let ((release, released), handle) = (oneshot::channel(), self.next_handle.fetch_add(1, Relaxed));
        self.open.lock().insert(handle, release);
        _ = opening.send((ino, released));
        Some(FileHandle(handle))
    }

    /// False if the handle is a program's.
    pub fn release(&self, handle: FileHandle) -> bool {
        self.open.lock().remove(&handle.0).is_some()
    }
}
