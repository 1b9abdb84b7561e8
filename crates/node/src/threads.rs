//! The threads that serve connections, each with a runtime of its own.
//!
//! Waking a thread costs as much as a small write's whole work, so the main thread does everything until
//! it is busy. Connections then move to spare threads, and come back when the load falls. What an
//! acknowledgement passes through never moves: the timer, the site's prompt links and the first few clients.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_model::{NodeId, SiteId};
use plait_net::tls::Peer;
use plait_protocol::wire::peer::Channel;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::naps::Naps;

/// Host names that a runtime may be in the course of resolving at once.
const RESOLVERS: usize = 128;
/// Clients that stay on the main thread.
const SEATS: usize = 4;
const PERIOD: Duration = Duration::from_millis(100);
/// Connections spread out when all threads together have been busy for this share of a period.
const SPREAD_ABOVE: f64 = 0.7;
/// They gather again after this many periods in a row below that.
const CALM_PERIODS: u32 = 10;

struct Runtimes {
    main: Handle,
    spare: Vec<Handle>,
    turn: AtomicUsize,
    spread: AtomicBool,
}

impl Runtimes {
    /// Runs `task` on the thread where it belongs for now, and moves it when it wakes after that has changed.
    fn place(self: Arc<Self>, mut task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let spread = self.spread.load(Relaxed);
        let here =
            if spread { &self.spare[self.turn.fetch_add(1, Relaxed) % self.spare.len()] } else { &self.main };
        here.clone().spawn(async move {
            let moves = poll_fn(|cx| match self.spread.load(Relaxed) == spread {
                true => task.as_mut().poll(cx).map(|()| false),
                false => Poll::Ready(true),
            });
            if moves.await {
                self.place(task);
            }
        });
    }

    async fn follow_load(self: Arc<Self>, naps: Arc<Naps>) {
        let busy = || -> Duration {
            self.spare
                .iter()
                .chain([&self.main])
                .map(|each| each.metrics().worker_total_busy_duration(0))
                .sum()
        };
        let mut calm = CALM_PERIODS;
        loop {
            let (began, before, napped) = (Instant::now(), busy(), naps.total());
            tokio::time::sleep(PERIOD).await;
            // A runtime counts naps as work.
            let worked = (busy() - before).saturating_sub(naps.total() - napped);
            let is_busy = worked.div_duration_f64(began.elapsed()) > SPREAD_ABOVE;
            calm = if is_busy { 0 } else { CALM_PERIODS.min(calm + 1) };
            self.spread.store(calm < CALM_PERIODS, Relaxed);
        }
    }
}

pub struct Threads {
    site: SiteId,
    runtimes: Arc<Runtimes>,
    seats: Arc<Semaphore>,
    pub naps: Arc<Naps>,
}

impl Threads {
    /// The caller runs the main runtime. The spare ones, which come last, run by themselves.
    pub fn start(site: SiteId, count: usize) -> io::Result<(Self, Runtime, Vec<Runtime>)> {
        let naps = Arc::new(Naps::new(Instant::now()));
        let build = |builder: &mut Builder| {
            let (naps, woke) = (naps.clone(), Mutex::new(Instant::now()));
            builder.on_thread_park(move || naps.take(&mut woke.lock()));
            builder.enable_all().max_blocking_threads(RESOLVERS).build()
        };
        let main = build(&mut Builder::new_current_thread())?;
        let spare = (1..count)
            .map(|_| build(Builder::new_multi_thread().worker_threads(1).thread_name("plait-spare")));
        let spare = spare.collect::<io::Result<Vec<_>>>()?;
        let runtimes = Arc::new(Runtimes {
            main: main.handle().clone(),
            spare: spare.iter().map(|runtime| runtime.handle().clone()).collect(),
            turn: AtomicUsize::new(0),
            spread: AtomicBool::new(false),
        });
        if !spare.is_empty() {
            main.spawn(runtimes.clone().follow_load(naps.clone()));
        }
        Ok((Self { site, runtimes, seats: Arc::new(Semaphore::new(SEATS)), naps }, main, spare))
    }

    pub fn has_spare(&self) -> bool {
        !self.runtimes.spare.is_empty()
    }

    /// Starts a task that moves between threads with the load.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtimes.clone().place(Box::pin(task));
    }

    pub fn spawn_link(&self, to: NodeId, channel: Channel, task: impl Future<Output = ()> + Send + 'static) {
        match to.site == self.site && channel != Channel::Bulk {
            true => drop(self.runtimes.main.spawn(task)),
            false => self.spawn(task),
        }
    }

    /// The main thread, if an accepted connection should stay there. A client holds its seat meanwhile.
    pub fn main_for(&self, peer: &Peer) -> Option<(&Handle, Option<OwnedSemaphorePermit>)> {
        let main = &self.runtimes.main;
        match peer {
            _ if !self.has_spare() => None,
            Peer::Node(node) => (node.site == self.site).then_some((main, None)),
            Peer::Client { .. } => Some((main, Some(self.seats.clone().try_acquire_owned().ok()?))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_busy_task_moves_to_a_spare_thread_and_back_when_it_calms_down() {
        let (threads, main, _spare) = Threads::start(SiteId(0), 2).unwrap();
        let (home, (done, finished)) = (thread::current().id(), tokio::sync::oneshot::channel());
        threads.spawn(async move {
            assert_eq!(thread::current().id(), home);
            while thread::current().id() == home {
                thread::sleep(PERIOD / 2);
                tokio::task::yield_now().await;
            }
            while thread::current().id() != home {
                tokio::time::sleep(PERIOD).await;
            }
            done.send(()).unwrap();
        });
        main.block_on(async { tokio::time::timeout(Duration::from_secs(120), finished).await })
            .unwrap()
            .unwrap();
    }
}
