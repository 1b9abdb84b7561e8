//! Work that takes turns, so that a crowd waits for itself and others pass it.
//!
//! A thread lets only a few turns through before it looks at its sockets again, and serves whatever else has
//! come. It is never idle while one waits. Sessions take turns while many of them are at one path, and
//! handshakes always do.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Poll;

use plait_model::{Container, Path, path};
use plait_protocol::wire::client::{Call, Read, Request};
use tokio::sync::Semaphore;

/// This many sessions at one path are a crowd.
const CROWD: u32 = 32;
const TURNS_AT_ONCE: usize = 8;

/// How many sessions last named a path with this hash.
static PRESENT: [AtomicU32; 4096] = [const { AtomicU32::new(0) }; _];

thread_local! {
    static TURNS: Arc<Semaphore> = Arc::new(Semaphore::new(TURNS_AT_ONCE));
    static LONG_TURNS: Arc<Semaphore> = Arc::new(Semaphore::new(1));
}

async fn wait_for(turns: Arc<Semaphore>) {
    let _turn = turns.acquire().await;
    tokio::task::yield_now().await;
}

/// Runs `work`, whose steps are long, with a turn for each.
pub async fn in_turns<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        wait_for(LONG_TURNS.with(Arc::clone)).await;
        let mut has_stepped = false;
        let step = poll_fn(|cx| match std::mem::replace(&mut has_stepped, true) {
            false => work.as_mut().poll(cx).map(Some),
            true => Poll::Ready(None),
        });
        if let Some(output) = step.await {
            return output;
        }
    }
}

fn path_of(request: &Request) -> Option<&Path> {
    match request {
        Request::Write(op) => op.edits.first().map(|edit| &edit.path),
        Request::Call { call: Call::Read { read, .. } | Call::ReadEarly { read, .. }, .. } => match read {
            Read::Stat(paths) | Read::EntryTimes(paths) | Read::Get { paths, .. } => paths.first(),
            Read::Layout(path)
            | Read::Seen(path)
            | Read::PlainLayout { from: path, .. }
            | Read::MoreLayout { path, .. }
            | Read::Pieces { path, .. }
            | Read::Fate { path, .. }
            | Read::AnyVoid { path, .. }
            | Read::SizeAfter { path, .. }
            | Read::Writes { path, .. }
            | Read::Whereabouts { path, .. }
            | Read::Lifespan { path, .. }
            | Read::Growth { path, .. } => Some(path),
            Read::List { dir, .. } | Read::Changes { dir, .. } => Some(dir),
            Read::View
            | Read::Nothing
            | Read::Snapshots { .. }
            | Read::Written
            | Read::Exists
            | Read::Voided
            | Read::Unforwarded
            | Read::History(_)
            | Read::ConflictCounts
            | Read::Containers { .. }
            | Read::Search(..)
            | Read::Lost(_) => None,
        },
        _ => None,
    }
}

/// The path that a session last named.
#[derive(Default)]
pub struct Place(Option<&'static AtomicU32>);

impl Place {
    pub fn follow(&mut self, container: Option<&Container>, request: &Request) {
        let Some(path) = path_of(request) else { return };
        let hash = path::hash(container.map_or("", Container::as_str), path.as_bytes());
        let present = &PRESENT[hash as usize % PRESENT.len()];
        if self.0.is_none_or(|last| !std::ptr::eq(last, present)) {
            present.fetch_add(1, Relaxed);
            *self = Self(Some(present));
        }
    }

    pub async fn wait_turn(&self) {
        if self.0.is_some_and(|present| present.load(Relaxed) >= CROWD) {
            wait_for(TURNS.with(Arc::clone)).await;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.inspect(|present| _ = present.fetch_sub(1, Relaxed));
    }
}
