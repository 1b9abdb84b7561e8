//! The threads that serve connections, each with a runtime of its own.
//!
//! Waking a thread costs as much as a small write's whole work, so the main thread does everything until
//! it is busy. Connections then move to as few spare threads as will do, and come back when the load falls. What an
//! acknowledgement passes through never moves: the timer, the site's prompt links and the first few
//! clients, unless they only read. Links with bulk data stay off the main thread at any load, since each of their
//! messages would hold it for long.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_model::{NodeId, SiteId};
use plait_net::tls::Peer;
use plait_protocol::wire::peer::Channel;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::naps::Naps;
use crate::vigil::Vigil;

/// Host names that a runtime may be in the course of resolving at once.
const RESOLVERS: usize = 128;
/// Clients that stay on the main thread.
const SEATS: usize = 4;
const PERIOD: Duration = Duration::from_millis(100);
/// Connections leave the main thread when it has been busy for this share of a period.
const SPREAD_ABOVE: f64 = 0.7;
/// They take one more spare thread when those that they have were this busy, and give one up when the rest would
/// have been below [`SPREAD_ABOVE`].
const WIDEN_ABOVE: f64 = 0.9;
/// A thread is given up after this many such periods in a row.
const CALM_PERIODS: u32 = 10;
/// A thread that polls takes a whole processor, and none polls once the machine is full. So after polling on a
/// machine that is this busy, a node keeps to two spare threads for this many periods.
const CRAMPED: (f64, u32) = (0.75, 20);

/// How many spare threads are in use. One alone would only add wake-ups, so there are two at first.
#[derive(Default)]
struct Width {
    spare: usize,
    calm: u32,
    /// For how many more periods.
    cramped: u32,
}

impl Width {
    fn note_polling(&mut self, machine: f64) {
        if machine > CRAMPED.0 {
            (self.spare, self.cramped) = (self.spare.min(2), CRAMPED.1);
        }
    }

    /// `busy` is how many threads' worth of work the last period had.
    fn adjust(&mut self, busy: f64, most: usize) {
        let most = if self.cramped > 0 { most.min(2) } else { most };
        self.cramped = self.cramped.saturating_sub(1);
        let (fewer, more) =
            (if self.spare > 2 { self.spare - 1 } else { 0 }, (self.spare + 1).max(2).min(most));
        let full = if self.spare == 0 { SPREAD_ABOVE } else { WIDEN_ABOVE * self.spare as f64 };
        self.calm = if busy < SPREAD_ABOVE * fewer.max(1) as f64 { self.calm + 1 } else { 0 };
        if busy > full {
            self.spare = more;
        } else if self.calm == CALM_PERIODS {
            (self.spare, self.calm) = (fewer, 0);
        }
    }
}

/// Keeps a connection on the main thread, for as long as that holds it.
pub type Seat = Arc<Permit>;
/// Only clients' seats are counted.
type Permit = Option<OwnedSemaphorePermit>;

/// Each kind of task is dealt out to the threads on its own, since they differ in weight.
#[derive(Clone, Copy)]
pub enum Kind {
    Client,
    Helper,
    /// A link between sites, or one that carries bulk data within the site.
    Bulk,
    Other,
}

struct Runtimes {
    main: Handle,
    spare: Vec<Handle>,
    turns: [AtomicUsize; 4],
    width: Arc<AtomicUsize>,
}

impl Runtimes {
    /// Runs `task` on the thread where it belongs for now, and moves it when it wakes after that has changed.
    fn place(
        self: Arc<Self>,
        kind: Kind,
        mut task: Pin<Box<dyn Future<Output = ()> + Send>>,
        seat: Weak<Permit>,
    ) {
        let width = self.width_for(kind, &seat);
        let turn = self.turns[kind as usize].fetch_add(1, Relaxed).checked_rem(width);
        turn.map_or(&self.main, |turn| &self.spare[turn]).clone().spawn(async move {
            let moves = poll_fn(|cx| match self.width_for(kind, &seat) == width {
                true => task.as_mut().poll(cx).map(|()| false),
                false => Poll::Ready(true),
            });
            if moves.await {
                self.place(kind, task, seat);
            }
        });
    }

    fn width_for(&self, kind: Kind, seat: &Weak<Permit>) -> usize {
        let least = usize::from(matches!(kind, Kind::Bulk)).min(self.spare.len());
        if seat.strong_count() > 0 { 0 } else { self.width.load(Relaxed).max(least) }
    }

    async fn follow_load(self: Arc<Self>, naps: Arc<Naps>, vigil: Arc<Vigil>) {
        // A runtime counts naps and polling as work.
        let (mut width, idle) = (Width::default(), || naps.total() + vigil.total());
        let busy = || -> Duration {
            self.spare
                .iter()
                .chain([&self.main])
                .map(|each| each.metrics().worker_total_busy_duration(0))
                .sum()
        };
        let bulk = || self.spare[0].metrics().worker_total_busy_duration(0);
        loop {
            let (began, before, idled, polled) = (Instant::now(), busy(), idle(), vigil.total());
            let bulk_before = bulk();
            tokio::time::sleep(PERIOD).await;
            if vigil.total() > polled {
                width.note_polling(vigil.machine());
            }
            let worked = (busy() - before).saturating_sub(idle() - idled);
            // Until connections spread, the main thread and that of the bulk links each have to keep up alone.
            let apart = if width.spare == 0 { worked.min(bulk() - bulk_before) } else { Duration::ZERO };
            let worked = apart.max(worked - apart);
            width.adjust(worked.div_duration_f64(began.elapsed()), self.spare.len());
            self.width.store(width.spare, Relaxed);
        }
    }
}

pub struct Threads {
    site: SiteId,
    runtimes: Arc<Runtimes>,
    seats: Arc<Semaphore>,
    pub naps: Arc<Naps>,
    pub vigil: Arc<Vigil>,
}

impl Threads {
    /// The caller runs the main runtime. The spare ones, which come last, run by themselves.
    pub fn start(site: SiteId, count: usize) -> io::Result<(Self, Runtime, Vec<Runtime>)> {
        let naps = Arc::new(Naps::new(Instant::now()));
        let width = Arc::new(AtomicUsize::new(0));
        let build = |builder: &mut Builder, is_main: bool| {
            let (naps, woke, width) = (naps.clone(), Mutex::new(Instant::now()), width.clone());
            builder.on_thread_park(move || {
                if is_main || width.load(Relaxed) > 0 {
                    naps.take(&mut woke.lock());
                }
            });
            builder.enable_all().max_blocking_threads(RESOLVERS).build()
        };
        let main = build(&mut Builder::new_current_thread(), true)?;
        let spare = (1..count)
            .map(|_| build(Builder::new_multi_thread().worker_threads(1).thread_name("plait-spare"), false));
        let spare = spare.collect::<io::Result<Vec<_>>>()?;
        let runtimes = Arc::new(Runtimes {
            main: main.handle().clone(),
            spare: spare.iter().map(|runtime| runtime.handle().clone()).collect(),
            turns: Default::default(),
            width,
        });
        let vigil = Arc::<Vigil>::default();
        if !spare.is_empty() {
            main.spawn(runtimes.clone().follow_load(naps.clone(), vigil.clone()));
        }
        Ok((Self { site, runtimes, seats: Arc::new(Semaphore::new(SEATS)), naps, vigil }, main, spare))
    }

    pub fn has_spare(&self) -> bool {
        !self.runtimes.spare.is_empty()
    }

    pub fn is_on_main(&self) -> bool {
        Handle::current().id() == self.runtimes.main.id()
    }

    /// Starts a task that moves between threads with the load.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_as(Kind::Other, task);
    }

    pub fn spawn_as(&self, kind: Kind, task: impl Future<Output = ()> + Send + 'static) {
        self.runtimes.clone().place(kind, Box::pin(task), Weak::new());
    }

    pub fn spawn_link(&self, to: NodeId, channel: Channel, task: impl Future<Output = ()> + Send + 'static) {
        match channel {
            _ if to.site != self.site || channel == Channel::Bulk => self.spawn_as(Kind::Bulk, task),
            Channel::Own { bulk: true } => self.spawn(task),
            _ => drop(self.runtimes.main.spawn(task)),
        }
    }

    /// Starts the task of an accepted connection. A client's gets a seat if one is free, and a link within the site always.
    pub fn spawn_for<F>(&self, peer: &Peer, task: impl FnOnce(Option<Seat>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        match peer {
            Peer::Node(node) if node.site == self.site => {
                let seat = Arc::new(None);
                let held = Arc::downgrade(&seat);
                self.runtimes.clone().place(Kind::Bulk, Box::pin(task(Some(seat))), held);
            }
            Peer::Node(_) => self.spawn_as(Kind::Bulk, task(None)),
            Peer::Client { .. } => {
                let seat = self.seats.clone().try_acquire_owned().ok().map(|it| Arc::new(Some(it)));
                let held = seat.as_ref().map_or_else(Weak::new, Arc::downgrade);
                self.runtimes.clone().place(Kind::Client, Box::pin(task(seat)), held);
            }
        }
    }
}

/// Goes behind the tasks that are ready. Tokio's own yield would also poll the sockets.
pub async fn let_others_run() {
    let mut has_waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn threads_are_taken_as_the_others_fill_and_given_up_slowly() {
        let mut width = Width::default();
        let mut after = |busy, periods| {
            (0..periods).for_each(|_| width.adjust(busy, 4));
            width.spare
        };
        assert_eq!(
            [after(0.6, 50), after(1.0, 1), after(1.7, 50), after(2.5, 50), after(9.0, 50)],
            [0, 2, 2, 3, 4]
        );
        assert_eq!([after(1.5, 9), after(1.5, 50), after(0.8, 50), after(0.1, 10)], [4, 3, 2, 0]);
    }

    #[test]
    fn a_node_that_polls_on_a_busy_machine_keeps_to_two_spare_threads_for_a_while() {
        let mut width = Width::default();
        let mut after = |polled_at: Option<f64>, periods| {
            for _ in 0..periods {
                polled_at.inspect(|&machine| width.note_polling(machine));
                width.adjust(9.0, 4);
            }
            width.spare
        };
        assert_eq!(
            [after(Some(0.5), 5), after(Some(0.8), 1), after(None, 10), after(None, 20)],
            [4, 2, 2, 4]
        );
    }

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
