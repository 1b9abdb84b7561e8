//! The writer's side of [unfinished files](plait_model::unfinished): it marks writes, and says when their file is closed.
//!
//! No call waits for a closing. It goes out with the session's next write, so that it needs no sync of its own.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use plait_model::{Path, unfinished};
use plait_protocol::Now;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;
use tokio::runtime::Handle;

use crate::Session;
use crate::session::Manner;

/// How long a closing waits for another write to travel with.
const LINGER: Duration = Duration::from_millis(20);
const MOST_AT_ONCE: usize = 64;

#[derive(Default)]
pub(crate) struct Closings {
    state: Mutex<State>,
    /// How many [`Writer`]s have written each path. No other lock is taken under this one.
    kept: Mutex<BTreeMap<Path, usize>>,
}

#[derive(Default)]
struct State {
    due: BTreeSet<Path>,
    /// When the first of those became due.
    since: Now,
    has_timer: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What a handle from [`Session::keeping_open`] has written.
pub(crate) struct Writer {
    session: Session,
    paths: Mutex<BTreeSet<Path>>,
}

impl Writer {
    pub fn note(&self, edits: &[Edit]) {
        for Edit { path, .. } in edits.iter().filter(|edit| lock(&self.paths).insert(edit.path.clone())) {
            *lock(&self.session.0.closings.kept).entry(path.clone()).or_default() += 1;
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        for path in std::mem::take(&mut *lock(&self.paths)) {
            if let Entry::Occupied(mut count) = lock(&self.session.0.closings.kept).entry(path.clone()) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            self.session.note_closed(path);
        }
    }
}

impl Session {
    fn closings(&self) -> MutexGuard<'_, State> {
        lock(&self.0.closings.state)
    }

    /// The same session, for writes that more may follow. Until the handle and its clones are dropped, a reader of their
    /// files at another site [asks for the rest](crate::Reader::whole).
    pub fn keeping_open(&self) -> Self {
        let writer = Writer { session: self.clone(), paths: Mutex::default() };
        Self(self.0.clone(), Manner { writer: Some(writer.into()), ..self.unfinished().1 })
    }

    /// Likewise, for a caller that counts each file's writers itself, and [says](Self::note_closed) when none is left.
    pub fn unfinished(&self) -> Self {
        Self(self.0.clone(), Manner { is_unfinished: true, ..self.1.clone() })
    }

    /// All writes to the file must be queued.
    pub fn note_closed(&self, path: Path) {
        let mut state = self.closings();
        if state.due.is_empty() {
            state.since = self.port().now();
        }
        state.due.insert(path);
        let Ok(runtime) = Handle::try_current() else {
            drop(state);
            return self.send_closings();
        };
        if !std::mem::replace(&mut state.has_timer, true) {
            let (inner, manner) = (Arc::downgrade(&self.0), Manner { writer: None, ..self.1.clone() });
            runtime.spawn(async move {
                let mut wait = Some(LINGER);
                while let Some(time) = wait {
                    tokio::time::sleep(time).await;
                    wait = inner
                        .upgrade()
                        .and_then(|inner| Session(inner, manner.clone()).send_overdue_closings());
                }
            });
        }
    }

    /// Says when to look again, if at all.
    fn send_overdue_closings(&self) -> Option<Duration> {
        let since = self.closings().since;
        let left = (since + LINGER).saturating_sub(self.port().now());
        if left.is_zero() {
            self.send_closings();
        }
        let mut state = self.closings();
        state.has_timer = !state.due.is_empty();
        state.has_timer.then_some(if left.is_zero() { LINGER } else { left })
    }

    /// Sends the closings that are due.
    pub fn send_closings(&self) {
        if self.queue_closings(&[]) {
            self.uncork();
        }
    }

    /// Queues them ahead of a write with these edits, but for the files that this opens again. Whether there were any.
    pub(crate) fn queue_closings(&self, edits: &[Edit]) -> bool {
        let mut state = self.closings();
        for Edit { path, .. } in edits.iter().filter(|_| self.1.is_unfinished) {
            state.due.remove(path);
        }
        !state.due.is_empty()
            && self.0.gate.pass_now(|is_clear| {
                let mut paths: Vec<_> = state.due.extract_if(.., |path| is_clear(path)).collect();
                paths.retain(|path| !lock(&self.0.closings.kept).contains_key(path));
                for paths in paths.chunks(MOST_AT_ONCE) {
                    let edit = |path: &Path| Edit { path: path.clone(), change: unfinished::closing() };
                    let draft = Draft { edits: paths.iter().map(edit).collect(), ..Draft::default() };
                    // If it is refused, readers elsewhere ask about a file that is whole.
                    let (waiter, _) = tokio::sync::oneshot::channel();
                    self.port().step(|machine, now| machine.write(now, [draft], Duration::MAX, waiter));
                }
                !paths.is_empty()
            }) == Some(true)
    }
}
