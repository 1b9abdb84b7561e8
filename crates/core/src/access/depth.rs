//! Paces writes to very deep paths. Each new directory above one is an entry for the index, so a few bytes on the wire
//! can be thousands of those.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{Container, Path, deep, path};
use plait_protocol::Now;
use plait_protocol::wire::client::Op;

use crate::state::context::Context;
use crate::state::pace::Pacer;

/// So many deep directories above a path cost nothing.
const FREE: usize = 16;
/// The time set aside for each further one.
const COST: Duration = Duration::from_micros(8);

#[derive(Default)]
struct Turns {
    pacer: Pacer,
    /// The last path that was paced. The directories above it are known.
    last: Path,
}

/// Each user of a container has turns of her own, so that none waits for another's.
#[derive(Default)]
pub struct Depths(BTreeMap<(Container, String), Turns>);

/// The directories above `path` that may cost time, nearest first.
fn costly(path: &Path) -> impl Iterator<Item = &[u8]> {
    let path = if deep::is_deep(path.as_bytes()) { path.as_bytes() } else { &[] };
    path::ancestors(path).take_while(|dir| deep::is_deep(dir)).skip(FREE)
}

fn paced_paths(op: &Op) -> impl Iterator<Item = &Path> {
    op.edits.iter().map(|edit| &edit.path).filter(|path| costly(path).next().is_some())
}

impl Depths {
    pub fn must_wait(&self, cx: &mut Context, (container, user): (&Container, &str), op: &Op) -> bool {
        let turns = paced_paths(op).next().and_then(|_| self.0.get(&(container.clone(), user.into())));
        let turn = turns.map(|turns| turns.pacer.next()).filter(|&turn| cx.now() < turn);
        turn.inspect(|&turn| cx.wake_at(turn)).is_some()
    }

    pub fn admitted(&mut self, now: Now, (container, user): (&Container, &str), op: &Op) {
        for path in paced_paths(op) {
            let Turns { pacer, last } = self.0.entry((container.clone(), user.into())).or_default();
            let shared = last.as_bytes().iter().zip(path.as_bytes()).take_while(|(a, b)| a == b).count();
            pacer.book(now, COST * costly(path).take_while(|dir| dir.len() >= shared).count() as u32);
            *last = path.clone();
        }
    }

    pub fn tick(&mut self, now: Now) {
        self.0.retain(|_, turns| now < turns.pacer.next() + Duration::from_secs(1));
    }
}
