//! Keeps a session's writes off the paths of its renames, from before those read until they are queued.

use std::sync::{Mutex, MutexGuard, PoisonError};

use plait_model::Path;
use plait_protocol::session::Draft;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Gate {
    held: Mutex<Held>,
    released: Notify,
}

#[derive(Default)]
struct Held {
    /// The source and the target of each rename under way.
    renames: Vec<[Path; 2]>,
    /// Nothing may be queued.
    is_shut: bool,
}

/// Of a rename's paths, or else of the whole gate.
pub(crate) struct Hold<'a>(&'a Gate, Option<[Path; 2]>);

/// Whether a write to `path` can change what a rename between `ends` does.
pub(crate) fn touches(ends: &[Path; 2], path: &Path) -> bool {
    ends.iter().any(|end| end == path || path.below(end).is_some() || end.below(path).is_some())
}

impl Gate {
    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs `act` on `subject` at a moment when the gate is open, and no rename's ends are in its way.
    async fn when_clear<S, T>(
        &self,
        subject: S,
        is_in_way: impl Fn(&S, &[Path; 2]) -> bool,
        act: impl FnOnce(S, &mut Held) -> T,
    ) -> T {
        loop {
            let released = {
                let mut held = self.held();
                if !held.is_shut && !held.renames.iter().any(|ends| is_in_way(&subject, ends)) {
                    return act(subject, &mut held);
                }
                self.released.notified()
            };
            released.await;
        }
    }

    /// Queues a write once no rename touches it.
    pub async fn pass<T>(&self, draft: Draft, queue: impl FnOnce(Draft) -> T) -> T {
        let is_in_way = |draft: &Draft, ends: &_| draft.edits.iter().any(|edit| touches(ends, &edit.path));
        self.when_clear(draft, is_in_way, |draft, _| queue(draft)).await
    }

    pub async fn hold(&self, ends: [Path; 2]) -> Hold<'_> {
        let is_in_way = |ends: &[Path; 2], other: &_| ends.iter().any(|end| touches(other, end));
        let hold = |ends: [Path; 2], held: &mut Held| {
            held.renames.push(ends.clone());
            Hold(self, Some(ends))
        };
        self.when_clear(ends, is_in_way, hold).await
    }

    /// Lets nothing else be queued. It waits for no rename's paths, so one that holds some may call it.
    pub async fn shut(&self) -> Hold<'_> {
        let shut = |(), held: &mut Held| {
            held.is_shut = true;
            Hold(self, None)
        };
        self.when_clear((), |_, _| false, shut).await
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        match &self.1 {
            Some(own) => self.0.held().renames.retain(|ends| ends != own),
            None => self.0.held().is_shut = false,
        }
        self.0.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use plait_model::Change;
    use plait_protocol::wire::client::Edit;

    use super::*;

    fn ends(from: &str, to: &str) -> [Path; 2] {
        [from, to].map(|path| Path::file(path).unwrap())
    }

    #[test]
    fn only_what_touches_a_rename_waits_for_it() {
        let gate = Gate::default();
        let write = |path: &str| {
            let edits = vec![Edit { path: Path::file(path).unwrap(), change: Change::Delete }];
            Box::pin(gate.pass(Draft { edits, ..Draft::default() }, drop))
        };
        let hold = gate.hold(ends("a/b", "c")).now_or_never().unwrap();
        for path in ["a/bb", "a/c", "cc"] {
            assert!(write(path).now_or_never().is_some(), "{path}");
            assert!(gate.hold(ends(path, "d")).now_or_never().is_some(), "{path}");
        }
        assert!(gate.hold(ends("d", "c/e")).now_or_never().is_none());
        let mut waiting = ["a", "a/b", "a/b/c", "c"].map(write);
        assert!(waiting.iter_mut().all(|write| write.now_or_never().is_none()));
        drop(hold);
        assert!(waiting.iter_mut().all(|write| write.now_or_never().is_some()));
    }
}
