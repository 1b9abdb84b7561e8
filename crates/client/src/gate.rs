//! Keeps a session's writes off the paths of its renames, from the start of those until they are queued.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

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
    /// The ends of those that have begun and may still wait for a claim.
    waiting: Vec<[Path; 2]>,
    /// The ends of those that writes may follow, each with whether one has.
    queued: Vec<([Path; 2], Arc<AtomicBool>)>,
    /// The names that the session has claimed for other changes. A waiting rename may need one, so writes there pass it.
    claimed: Vec<Path>,
    /// Nothing may be queued.
    is_shut: bool,
}

/// Of a rename's paths, or else of the whole gate.
pub(crate) struct Hold<'a>(&'a Gate, Option<[Path; 2]>);

/// A rename's place in the order of its session's writes.
pub(crate) struct Turn<'a>(&'a Gate, Vec<[Path; 2]>, Arc<AtomicBool>);

/// Whether a write to `path` can change what a rename between `ends` does.
pub(crate) fn touches(ends: &[Path; 2], path: &Path) -> bool {
    ends.iter().any(|end| end == path || path.below(end).is_some() || end.below(path).is_some())
}

fn is_touched(renames: &[[Path; 2]], path: &Path) -> bool {
    renames.iter().any(|ends| touches(ends, path))
}

fn remove_one<T: PartialEq>(all: &mut Vec<T>, one: &T) {
    if let Some(at) = all.iter().position(|it| it == one) {
        all.swap_remove(at);
    }
}

impl Held {
    fn note_write(&self, path: &Path) {
        let followed = self.queued.iter().filter(|(ends, _)| touches(ends, path));
        followed.for_each(|(_, is_followed)| is_followed.store(true, Relaxed));
    }
}

impl Gate {
    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs `act` on `subject` at a moment when the gate is open, and no rename is in its way.
    async fn when_clear<S, T>(
        &self,
        subject: S,
        is_blocked: impl Fn(&S, &Held) -> bool,
        act: impl FnOnce(S, &mut Held) -> T,
    ) -> T {
        loop {
            let released = {
                let mut held = self.held();
                if !held.is_shut && !is_blocked(&subject, &held) {
                    return act(subject, &mut held);
                }
                self.released.notified()
            };
            released.await;
        }
    }

    /// Queues a write once no rename touches it.
    pub async fn pass<T>(&self, draft: Draft, queue: impl FnOnce(Draft) -> T) -> T {
        let is_blocked = |draft: &Draft, held: &Held| {
            let paths = || draft.edits.iter().map(|edit| &edit.path);
            let is_claimed =
                |path: &Path| held.claimed.iter().any(|it| it == path || path.below(it).is_some());
            paths().any(|path| is_touched(&held.renames, path))
                || (paths().any(|path| is_touched(&held.waiting, path)) && !paths().any(is_claimed))
        };
        let pass = |draft: Draft, held: &mut Held| {
            draft.edits.iter().for_each(|edit| held.note_write(&edit.path));
            queue(draft)
        };
        self.when_clear(draft, is_blocked, pass).await
    }

    /// For records that change no file. Unless the gate is shut, `queue` runs now, and is told which paths no rename touches.
    pub fn pass_now<T>(&self, queue: impl FnOnce(&dyn Fn(&Path) -> bool) -> T) -> Option<T> {
        let held = self.held();
        let is_clear = |path: &Path| {
            let mut ends =
                held.renames.iter().chain(&held.waiting).chain(held.queued.iter().map(|(ends, _)| ends));
            !ends.any(|ends| touches(ends, path))
        };
        (!held.is_shut).then(|| queue(&is_clear))
    }

    /// Its caller must have no claim that a rename with a turn may wait for.
    pub async fn take_turn(&self, ends: [Path; 2]) -> Turn<'_> {
        let is_blocked = |ends: &[Path; 2], held: &Held| {
            ends.iter().any(|end| is_touched(&held.renames, end) || is_touched(&held.waiting, end))
        };
        let take = |ends: [Path; 2], held: &mut Held| {
            ends.iter().for_each(|end| held.note_write(end));
            held.waiting.push(ends.clone());
            Turn(self, vec![ends], Arc::default())
        };
        self.when_clear(ends, is_blocked, take).await
    }

    pub fn add_claimed(&self, name: Path) {
        self.held().claimed.push(name);
        self.released.notify_waiters();
    }

    pub fn remove_claimed(&self, name: &Path) {
        remove_one(&mut self.held().claimed, name);
    }

    pub async fn hold(&self, ends: [Path; 2]) -> Hold<'_> {
        let is_blocked =
            |ends: &[Path; 2], held: &Held| ends.iter().any(|end| is_touched(&held.renames, end));
        let hold = |ends: [Path; 2], held: &mut Held| {
            held.renames.push(ends.clone());
            Hold(self, Some(ends))
        };
        self.when_clear(ends, is_blocked, hold).await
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

impl Turn<'_> {
    /// Also keeps writes off the paths that its names have turned out to lead to.
    pub fn extend(&mut self, ends: [Path; 2]) {
        self.0.held().waiting.push(ends.clone());
        self.1.push(ends);
    }

    /// Lets writes follow a rename that has its [`Hold`], as soon as it is queued.
    pub fn open(&mut self) {
        let mut held = self.0.held();
        for ends in self.1.drain(..) {
            remove_one(&mut held.waiting, &ends);
            held.queued.push((ends, self.2.clone()));
        }
    }

    /// Holds them back again, for another attempt. False if one has followed, which that would replace.
    pub fn close(&mut self) -> bool {
        let Held { waiting, queued, .. } = &mut *self.0.held();
        for (ends, _) in queued.extract_if(.., |(_, it)| Arc::ptr_eq(it, &self.2)) {
            waiting.push(ends.clone());
            self.1.push(ends);
        }
        !self.2.load(Relaxed)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.close();
        self.1.iter().for_each(|ends| remove_one(&mut self.0.held().waiting, ends));
        self.0.released.notify_waiters();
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
    fn only_a_claimed_write_passes_a_rename_that_waits_for_its_claim() {
        let (gate, path) = (Gate::default(), Path::file("b").unwrap());
        let edits = || vec![Edit { path: path.clone(), change: Change::Delete }];
        let passes =
            || gate.pass(Draft { edits: edits(), ..Draft::default() }, drop).now_or_never().is_some();
        let turn = gate.take_turn(ends("a", "b")).now_or_never().unwrap();
        assert!(!passes() && gate.take_turn(ends("b", "c")).now_or_never().is_none());
        gate.add_claimed(path.clone());
        assert!(passes());
        gate.remove_claimed(&path);
        assert!(!passes() && gate.hold(ends("a", "b")).now_or_never().is_some());
        drop(turn);
        assert!(passes());
    }

    #[test]
    fn a_rename_that_a_write_has_followed_is_not_made_again() {
        let gate = Gate::default();
        let passes = |path: &str| {
            let edits = vec![Edit { path: Path::file(path).unwrap(), change: Change::Delete }];
            gate.pass(Draft { edits, ..Draft::default() }, drop).now_or_never().is_some()
        };
        let mut turn = gate.take_turn(ends("a", "b")).now_or_never().unwrap();
        turn.open();
        assert!(passes("c") && turn.close() && !passes("b"));
        turn.open();
        assert!(passes("b") && !turn.close());
        drop(turn);
        assert!(passes("b") && gate.held().queued.is_empty());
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
