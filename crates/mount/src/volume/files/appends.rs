//! Keeps an append whole that the kernel may have split, when the mount cannot see the program's call.
//!
//! No request says that another follows, but the kernel holds the file's lock for the whole call. So the parts gather here
//! until a request shows that the lock was free: one that has it, or one from the same thread. If none comes, the mount
//! makes one itself. Every other request waits for that, so the append keeps its place in the mount's order.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plait_model::limits;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::backlog::Edit;
use crate::volume::{OpenFile, Volume};
use crate::writes::ATOMIC;

/// The kernel splits a call only after this many pieces of pages, and each has a byte or more.
const SHORTEST_PART: usize = 256;
/// How long the parts wait for a request that saves the mount its own.
const LINGER: Duration = Duration::from_millis(2);
/// From here on they do not wait, since more than a block is slower to send.
const ENOUGH: usize = limits::BLOCK / 2;
/// The parts go as they are if the mount's own request takes longer, or more than [`MOST`] bytes gather.
const PATIENCE: Duration = Duration::from_secs(3);
const MOST: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Gathering,
    /// Someone waits for it.
    Wanted,
    /// It takes no more parts, and is about to be queued.
    Ended,
}

struct Append {
    file: Arc<OpenFile>,
    /// Zero for all threads outside the mount's PID namespace.
    thread: u32,
    data: Vec<u8>,
    /// Dropped once it is queued.
    stage: watch::Sender<Stage>,
}

impl Append {
    fn advance(&self, to: Stage) {
        self.stage.send_if_modified(|stage| *stage < to && std::mem::replace(stage, to) < to);
    }
}

/// A mount has one at a time, or each of two could wait for the other's lock.
#[derive(Default)]
pub struct HeldAppend(Mutex<Option<Append>>);

impl Volume {
    /// Comes first in a request for which the kernel holds this file's lock, or that a write to it may be waiting for.
    pub fn end_append(&self, ino: u64) {
        self.end_append_if(|held| held == ino);
    }

    pub fn end_append_if(&self, is_meant: impl FnOnce(u64) -> bool) -> bool {
        let held = self.files.held.0.lock();
        held.as_ref().filter(|held| is_meant(held.file.ino)).map(|held| held.advance(Stage::Ended)).is_some()
    }

    /// Waits until the appends that were answered before this thread's request are queued.
    pub async fn await_append(&self, thread: u32) {
        let stage = self.files.held.0.lock().as_ref().map(|held| {
            held.advance(if thread != 0 && thread == held.thread { Stage::Ended } else { Stage::Wanted });
            held.stage.subscribe()
        });
        if let Some(mut stage) = stage {
            while stage.changed().await.is_ok() {}
        }
    }

    /// Has the kernel send a request with the file's lock held. A rename above can make one try miss the file.
    async fn probe_lock(&self, ino: u64) {
        const TRIES: usize = 3;
        for _ in 0..TRIES {
            let Some((root, path)) = self.root.get().zip(self.path_of(ino).ok().flatten()) else { return };
            root.probe_lock(&path).await;
        }
    }
}

impl OpenFile {
    /// Takes an append that may be part of a longer one. Gives it back if it can be queued at once.
    pub async fn hold_append(self: &Arc<Self>, thread: u32, data: Vec<u8>) -> Option<Vec<u8>> {
        let volume = &self.volume;
        // A call with a longer part is not promised to stay whole.
        let may_go_on = (SHORTEST_PART..=ATOMIC).contains(&data.len());
        let can_probe = volume.root.get().is_some() && matches!(volume.path_of(self.ino), Ok(Some(_)));
        loop {
            match &mut *volume.files.held.0.lock() {
                None if !(may_go_on && can_probe) => return Some(data),
                free @ None => {
                    let first = if data.len() < ENOUGH { Stage::Gathering } else { Stage::Wanted };
                    let (stage, watching) = watch::channel(first);
                    *free = Some(Append { file: self.clone(), thread, data, stage });
                    tokio::spawn(self.clone().queue_held(watching));
                    return None;
                }
                Some(held)
                    if Arc::ptr_eq(&held.file, self)
                        && held.thread == thread
                        && *held.stage.borrow() < Stage::Ended
                        && data.len() <= ATOMIC =>
                {
                    held.data.extend(data);
                    if !may_go_on || held.data.len() > MOST {
                        held.advance(Stage::Ended);
                    } else if held.data.len() >= ENOUGH {
                        held.advance(Stage::Wanted);
                    }
                    return None;
                }
                Some(_) => {}
            }
            volume.end_append(self.ino);
            volume.await_append(thread).await;
        }
    }

    async fn queue_held(self: Arc<Self>, mut stage: watch::Receiver<Stage>) {
        let volume = &self.volume;
        let mut reach = async |goal| drop(stage.wait_for(|stage| *stage >= goal).await);
        _ = timeout(LINGER, reach(Stage::Wanted)).await;
        tokio::select! {
            biased;
            () = reach(Stage::Ended) => {}
            _ = timeout(PATIENCE, volume.probe_lock(self.ino)) => {}
        }
        let data = volume.files.held.0.lock().as_mut().map(|held| {
            held.advance(Stage::Ended);
            std::mem::take(&mut held.data)
        });
        if let Err(errno) = self.write(Vec::from_iter(data.map(Edit::Append))).await {
            self.lose_append(errno);
        }
        let held = volume.files.held.0.lock().take();
        drop(held);
    }
}
