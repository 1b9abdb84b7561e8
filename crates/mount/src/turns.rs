//! Lets one question about a path be under way at a time.
//!
//! A session's answers go forward only from one call to the next: those to calls that overlap may come from views
//! in any order. In turns, what the mount knows of a path never goes back.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use plait_client::{Path, Stat};
use rustc_hash::FxHashMap;
use tokio::sync::OwnedMutexGuard;

/// When the last turn's question was asked, and what it found.
type LastAnswer = Option<(Instant, Option<Stat>)>;
type Queue = Arc<tokio::sync::Mutex<LastAnswer>>;

#[derive(Default)]
pub struct Turns {
    /// The paths for which a call has the turn or waits, and how many calls.
    queues: Mutex<FxHashMap<Path, (usize, Queue)>>,
}

pub struct Turn<'a> {
    last: OwnedMutexGuard<LastAnswer>,
    /// When the call began to wait.
    since: Instant,
    _place: Place<'a>,
}

struct Place<'a>(&'a Turns, &'a Path);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut queues = self.0.queues.lock();
        match queues.get_mut(self.1) {
            Some((calls, _)) if *calls > 1 => *calls -= 1,
            _ => drop(queues.remove(self.1)),
        }
    }
}

impl Turns {
    pub async fn take<'a>(&'a self, path: &'a Path) -> Turn<'a> {
        let since = Instant::now();
        let (queue, _place) = {
            let mut queues = self.queues.lock();
            let (calls, queue) = queues.entry(path.clone()).or_default();
            *calls += 1;
            (queue.clone(), Place(self, path))
        };
        Turn { last: queue.lock_owned().await, since, _place }
    }
}

impl Turn<'_> {
    /// The answer to a question that was asked while this call waited, which is as good as its own.
    pub fn shared(&self) -> Option<Option<Stat>> {
        self.last.as_ref().filter(|(asked, _)| *asked > self.since).map(|(_, found)| found.clone())
    }

    pub fn share(&mut self, asked: Instant, found: Option<Stat>) {
        *self.last = Some((asked, found));
    }
}
