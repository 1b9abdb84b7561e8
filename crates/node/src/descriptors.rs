//! Divides the process's file descriptors, so that no crowd of clients takes those of the disk or of other nodes.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Clients leave this many, or half if that is less.
const KEPT: usize = 8192;

#[derive(Clone)]
pub struct Descriptors {
    pub limit: usize,
    clients: Arc<Semaphore>,
    handshakes: Arc<Semaphore>,
}

impl Descriptors {
    pub fn of_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into()) as usize;
        let kept = KEPT.min(limit / 2);
        let share = |count: usize| Arc::new(Semaphore::new(count));
        Self { limit, clients: share(limit - kept), handshakes: share(kept / 4) }
    }

    /// The most that each of the store's two caches of open files may hold.
    pub fn for_store(&self) -> usize {
        self.limit / 16
    }

    /// Further connections wait in the kernel's queue, where they take no descriptor.
    pub async fn for_handshake(&self) -> OwnedSemaphorePermit {
        self.handshakes.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub fn for_client(&self) -> Option<OwnedSemaphorePermit> {
        self.clients.clone().try_acquire_owned().ok()
    }
}
