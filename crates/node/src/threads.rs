//! The threads that serve connections, each with a runtime of its own.
//!
//! Waking a thread costs as much as a small write's whole work, so the main thread does all that it can until it is busy.
//! Three groups of other threads relieve it, each with as few as will do:
//!
//! - Links with bulk data are on theirs at any load, since each of their messages would hold the main thread for long.
//! - The links that carry second copies for acknowledgements move to theirs when they carry many bytes.
//! - Clients move to the spare threads when the main one is busy all the same, but for the first few that write.
//!
//! The timer and the site's other links never move. Once anything else has, the main thread runs the node's state machine
//! for the others, which leave their inputs in its [inbox](crate::inbox).

mod width;

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_model::{NodeId, SiteId};
use plait_net::tls::Peer;
use plait_protocol::wire::peer::Channel;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::width::{LinkWidth, Width};
use crate::busy_poll::BusyPoll;
use crate::naps::Naps;

/// Host names that a runtime may be in the course of resolving at once.
const RESOLVERS: usize = 128;
/// Clients that stay on the main thread.
const SEATS: usize = 4;
const PERIOD: Duration = Duration::from_millis(100);
/// Bulk links get a thread for each such share of one that they use. It is low because a few links carry most bytes.
const BULK_LOAD: f64 = 0.4;
/// Own copies leave the main thread above this many bytes a second, which take a tenth of it.
const MANY_COPIED: f64 = 70e6;

thread_local! {
    static IS_MAIN: Cell<bool> = const { Cell::new(false) };
}

/// Keeps a connection on the main thread, for as long as that holds it.
pub type Seat = Arc<Permit>;

#[derive(Default)]
pub struct Permit {
    /// Only clients' seats are counted.
    _count: Option<OwnedSemaphorePermit>,
    has_own_copies: AtomicBool,
}

impl Permit {
    /// The connection is of [`Kind::OwnCopies`] from now on.
    pub fn note_own_copies(&self) {
        self.has_own_copies.store(true, Relaxed);
    }
}

/// Each kind of task is dealt out to the threads on its own, since they differ in weight.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Client,
    Helper,
    /// A link between sites, or one that carries bulk data within the site.
    Bulk,
    /// A link with the second copies of its sender's own lanes.
    OwnCopies,
    Other,
}

struct Group {
    threads: Vec<Handle>,
    /// How many of them are in use.
    width: Arc<AtomicUsize>,
}

impl Group {
    fn width(&self) -> usize {
        self.width.load(Relaxed).min(self.threads.len())
    }

    fn worked(&self) -> Duration {
        self.threads.iter().map(worked).sum()
    }
}

/// A runtime counts naps and polling as work.
fn worked(thread: &Handle) -> Duration {
    thread.metrics().worker_total_busy_duration(0)
}

struct Runtimes {
    main: Handle,
    spare: Group,
    bulk: Group,
    copies: Group,
    turns: [AtomicUsize; 5],
    /// Of own copies, both ways, in this period.
    copied_bytes: AtomicUsize,
}

impl Runtimes {
    /// Runs `task` on the thread where it belongs for now, and moves it when it wakes after that has changed.
    fn place(
        self: Arc<Self>,
        kind: Kind,
        mut task: Pin<Box<dyn Future<Output = ()> + Send>>,
        seat: Weak<Permit>,
    ) {
        let choice = self.choice(kind, &seat);
        let thread = choice.map_or(&self.main, |(kind, width)| {
            &self.group(kind).threads[self.turns[kind as usize].fetch_add(1, Relaxed) % width]
        });
        thread.clone().spawn(async move {
            let moves = poll_fn(|cx| match self.choice(kind, &seat) == choice {
                true => task.as_mut().poll(cx).map(|()| false),
                false => Poll::Ready(true),
            });
            if moves.await {
                self.place(kind, task, seat);
            }
        });
    }

    fn group(&self, kind: Kind) -> &Group {
        match kind {
            Kind::Bulk => &self.bulk,
            Kind::OwnCopies => &self.copies,
            _ => &self.spare,
        }
    }

    /// What a task counts as, and among how many threads such are dealt out. `None` for the main thread.
    fn choice(&self, kind: Kind, seat: &Weak<Permit>) -> Option<(Kind, usize)> {
        let kind = match seat.upgrade() {
            Some(seat) => seat.has_own_copies.load(Relaxed).then_some(Kind::OwnCopies)?,
            None => kind,
        };
        Some((kind, self.group(kind).width())).filter(|&(_, width)| width > 0)
    }

    async fn follow_load(self: Arc<Self>, naps: Arc<Naps>, busy_poll: Arc<BusyPoll>) {
        let (mut spare, mut bulk, mut copies) =
            (Width::default(), LinkWidth::default(), LinkWidth::default());
        let times = || {
            [worked(&self.main) + self.spare.worked(), naps.total(), busy_poll.total(), self.bulk.worked()]
        };
        loop {
            let (began, before) = (Instant::now(), times());
            tokio::time::sleep(PERIOD).await;
            let (period, after) = (began.elapsed(), times());
            let [busy, napped, polled, on_bulk] =
                std::array::from_fn(|at| (after[at] - before[at]).div_duration_f64(period));
            if polled > 0.0 {
                spare.note_polling(busy_poll.machine());
            }
            spare.adjust(busy - napped - polled, self.spare.threads.len());
            bulk.adjust(|times| 1 + (times * on_bulk / BULK_LOAD) as usize);
            let copied = self.copied_bytes.swap(0, Relaxed) as f64 / period.as_secs_f64();
            copies.adjust(|times| if times * copied > MANY_COPIED { self.copies.threads.len() } else { 0 });
            for (group, width) in
                [(&self.spare, spare.spare), (&self.bulk, bulk.threads), (&self.copies, copies.threads)]
            {
                group.width.store(width, Relaxed);
            }
        }
    }
}

pub struct Threads {
    site: SiteId,
    runtimes: Arc<Runtimes>,
    seats: Arc<Semaphore>,
    pub naps: Arc<Naps>,
    pub busy_poll: Arc<BusyPoll>,
}

impl Threads {
    /// The calling thread runs the main runtime. The others, which come last, run by themselves. Up to `count` threads
    /// serve clients. If that is one, it serves the links too.
    pub fn start(site: SiteId, count: usize) -> io::Result<(Self, Runtime, Vec<Runtime>)> {
        IS_MAIN.set(true);
        let (naps, spread) = (Arc::new(Naps::new(Instant::now())), Arc::new(AtomicUsize::new(0)));
        // Only the threads that have the clients nap.
        let nap = |builder: &mut Builder, is_main: bool| {
            let (naps, woke, spread) = (naps.clone(), Mutex::new(Instant::now()), spread.clone());
            builder.on_thread_park(move || {
                if is_main == (spread.load(Relaxed) == 0) {
                    naps.take(&mut woke.lock());
                }
            });
        };
        let build = |builder: &mut Builder| builder.enable_all().max_blocking_threads(RESOLVERS).build();
        let (mut main, mut others) = (Builder::new_current_thread(), Vec::new());
        nap(&mut main, true);
        let main = build(&mut main)?;
        let mut group = |name, count, width: Arc<AtomicUsize>| -> io::Result<Group> {
            let start = |_| {
                let mut builder = Builder::new_multi_thread();
                if Arc::ptr_eq(&width, &spread) {
                    nap(&mut builder, false);
                }
                let runtime = build(builder.worker_threads(1).thread_name(name))?;
                Ok(others.push_mut(runtime).handle().clone())
            };
            Ok(Group { threads: (0..count).map(start).collect::<io::Result<_>>()?, width })
        };
        let runtimes = Arc::new(Runtimes {
            main: main.handle().clone(),
            spare: group("plait-spare", count - 1, spread.clone())?,
            bulk: group("plait-bulk", (2 * count).saturating_sub(4).max(count - 1), Arc::new(1.into()))?,
            copies: group("plait-copies", (count - 1).min(2), Arc::default())?,
            turns: Default::default(),
            copied_bytes: 0.into(),
        });
        let busy_poll = Arc::<BusyPoll>::default();
        if !others.is_empty() {
            main.spawn(runtimes.clone().follow_load(naps.clone(), busy_poll.clone()));
        }
        Ok((Self { site, runtimes, seats: Arc::new(Semaphore::new(SEATS)), naps, busy_poll }, main, others))
    }

    pub fn has_spare(&self) -> bool {
        !self.runtimes.spare.threads.is_empty()
    }

    pub fn is_on_main(&self) -> bool {
        IS_MAIN.get()
    }

    /// Whether the spare threads have the clients.
    pub fn is_spread(&self) -> bool {
        self.runtimes.spare.width() > 0
    }

    /// Whether the calling thread should leave its inputs in the inbox. At a quiet node, that would only add a wake-up.
    pub fn should_post(&self) -> bool {
        !self.is_on_main() && (self.is_spread() || self.runtimes.copies.width() > 0)
    }

    /// Counts bytes that pass a link of [`Kind::OwnCopies`].
    pub fn count_own_copy(&self, bytes: usize) {
        self.runtimes.copied_bytes.fetch_add(bytes, Relaxed);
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
            Channel::Own { .. } => self.spawn_as(Kind::OwnCopies, task),
            _ => drop(self.runtimes.main.spawn(task)),
        }
    }

    /// Starts the task of an accepted connection. A client's gets a seat if one is free, and a link within the site always.
    pub fn spawn_for<F>(&self, peer: &Peer, task: impl FnOnce(Option<Seat>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (kind, seat) = match peer {
            Peer::Node(node) => (Kind::Bulk, (node.site == self.site).then(Seat::default)),
            Peer::Client { .. } => {
                let count = self.seats.clone().try_acquire_owned().ok();
                (Kind::Client, count.map(|it| Arc::new(Permit { _count: Some(it), ..Permit::default() })))
            }
        };
        let held = seat.as_ref().map_or_else(Weak::new, Arc::downgrade);
        self.runtimes.clone().place(kind, Box::pin(task(seat)), held);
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
