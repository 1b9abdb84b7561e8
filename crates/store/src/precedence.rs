//! Lets the syncs that acknowledgements wait for go ahead of other sites' lanes.
//!
//! A disk serves its queue in order, so a sync waits for all the bytes before it. When this site's syncs slow
//! down, other sites' lanes may have fewer bytes in that queue, and their backlog waits elsewhere.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Bounds on the limit. Less than this would leave the disk idle between syncs.
const LEAST: usize = 512 << 10;
const MOST: usize = 64 << 20;
/// A sync is slow if it takes this long, and this many times as long as the disk needs.
const SLOW: (Duration, u32) = (Duration::from_millis(6), 3);
/// A larger write is slow by its own size.
const TELLING: usize = 512 << 10;
/// The limit lapses when this site has written nothing for so long.
const LAPSE: Duration = Duration::from_millis(200);

pub struct Precedence {
    state: Mutex<State>,
    freed: Condvar,
}

struct State {
    /// Bytes of other sites' lanes that may be on their way to the disk, and that are.
    limit: usize,
    queued: usize,
    /// About the least that a sync has taken lately.
    quickest: Duration,
    timed: Instant,
    /// Turns are taken in the order of these tickets.
    next: u64,
    serving: u64,
}

/// Room in the disk's queue, until it is dropped.
pub struct Turn<'a>(&'a Precedence, usize);

impl Default for Precedence {
    fn default() -> Self {
        let state = State {
            limit: MOST,
            queued: 0,
            quickest: Duration::from_secs(1),
            timed: Instant::now(),
            next: 0,
            serving: 0,
        };
        Self { state: Mutex::new(state), freed: Condvar::new() }
    }
}

impl Precedence {
    /// Takes in how long a write of this site's took, with its sync.
    pub fn timed(&self, bytes: usize, took: Duration, now: Instant) {
        if bytes <= TELLING {
            let state = &mut *self.state.lock();
            state.quickest = took.min(state.quickest + state.quickest / 1024);
            let is_slow = took > SLOW.0.max(state.quickest * SLOW.1);
            let limit = if is_slow { state.limit / 2 } else { state.limit + state.limit / 16 };
            (state.limit, state.timed) = (limit.clamp(LEAST, MOST), now);
        }
    }

    /// Waits for room for as many of these writes as the limit allows, and at least one. Says how many.
    pub fn turn(&self, sizes: impl Iterator<Item = usize>, now: Instant) -> (Turn<'_>, usize) {
        let mut state = self.state.lock();
        if now > state.timed + LAPSE {
            state.limit = MOST;
        }
        let (mut count, mut bytes) = (0, 0);
        for size in sizes {
            if count > 0 && bytes + size > state.limit {
                break;
            }
            (count, bytes) = (count + 1, bytes + size);
        }
        let ticket = state.next;
        state.next += 1;
        self.freed.wait_while(&mut state, |state| {
            state.serving != ticket || (state.queued > 0 && state.queued + bytes > state.limit)
        });
        (state.serving, state.queued) = (ticket + 1, state.queued + bytes);
        self.freed.notify_all();
        (Turn(self, bytes), count)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.state.lock().queued -= self.1;
        self.0.freed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, thread};

    use super::*;

    const WRITE: usize = 64 << 10;

    fn sync(precedence: &Precedence, times: usize, ms: u64, now: Instant) {
        (0..times).for_each(|_| precedence.timed(WRITE, Duration::from_millis(ms), now));
    }

    fn allowed(precedence: &Precedence, now: Instant) -> usize {
        precedence.turn(iter::repeat(WRITE), now).1 * WRITE
    }

    #[test]
    fn the_limit_falls_while_syncs_are_slower_than_the_disk_can_be() {
        let (precedence, now) = (Precedence::default(), Instant::now());
        sync(&precedence, 20, 15, now);
        assert_eq!(allowed(&precedence, now), MOST);
        sync(&precedence, 20, 100, now);
        assert_eq!(allowed(&precedence, now), LEAST);
        assert_eq!(precedence.turn([MOST + 1, 1].into_iter(), now).1, 1);
        sync(&precedence, 100, 15, now);
        assert_eq!(allowed(&precedence, now), MOST);
        sync(&precedence, 20, 100, now);
        assert_eq!(allowed(&precedence, now + 2 * LAPSE), MOST);
    }

    #[test]
    fn every_lane_gets_its_turns_within_the_limit() {
        let (precedence, now) = (Precedence::default(), Instant::now());
        sync(&precedence, 1, 1, now);
        sync(&precedence, 20, 100, now);
        let lane = |writes| {
            for _ in 0..200 {
                let _turn = precedence.turn(iter::repeat_n(WRITE, writes), now);
                thread::yield_now();
                assert!(precedence.state.lock().queued <= LEAST);
            }
        };
        thread::scope(|scope| (1..=12).for_each(|writes| _ = scope.spawn(move || lane(writes))));
        assert_eq!(precedence.state.lock().queued, 0);
    }
}
