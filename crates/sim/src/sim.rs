//! The event loop, and the handle with which tasks reach the world and wait for simulated time.

use std::cell::{RefCell, RefMut};
use std::io::Write as _;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::{LocalPool, LocalSpawner};
use futures::future::{Either, select};
use futures::task::LocalSpawnExt;
use plait_protocol::Now;
use rand::RngExt;
use rand::distr::uniform::{SampleRange, SampleUniform};

pub use crate::world::Trace;
use crate::world::World;
use crate::{Shape, Tally, ms, shape};

/// A run that lasts longer has a call that never ends.
const LONGEST_RUN: Duration = Duration::from_secs(900);
/// A script with so long a history waits for its end.
const DAY: Duration = Duration::from_secs(86_400);

/// What a run did.
#[derive(Debug, Default, PartialEq)]
pub struct Record {
    pub faults: Tally,
    pub checks: Tally,
    pub simulated: Duration,
    /// From the end of the last fault until all sites showed and served the same files.
    pub recovery: Duration,
    /// A hash of the whole trace, with [`Trace::Digest`].
    pub digest: u64,
}

#[derive(Clone)]
pub struct Sim {
    world: Rc<RefCell<World>>,
    spawner: LocalSpawner,
    /// That of the sessions which this handle opens.
    pub(crate) timeout: Duration,
}

/// Prints the oracle's table when a printed run ends, by a failure or not.
struct Epilogue(Sim);

impl Drop for Epilogue {
    fn drop(&mut self) {
        if let Ok(Ok(table)) = self.0.world.try_borrow().map(|world| world.oracle.table()) {
            _ = std::io::stdout().write_all(table.as_bytes());
        }
    }
}

impl Sim {
    /// Starts a cluster with these sites and runs `script` to its end.
    ///
    /// # Panics
    /// When a promise is broken.
    pub fn run(seed: u64, sites: &[Shape], trace: Trace, script: impl AsyncFnOnce(Sim) + 'static) -> Record {
        let mut pool = LocalPool::new();
        let world = Rc::new(RefCell::new(World::new(seed, shape::topology(sites), sites[0], trace)));
        let sim = Sim { world, spawner: pool.spawner(), timeout: crate::client::TIMEOUT };
        let _epilogue = trace.prints().then(|| Epilogue(sim.clone()));
        let (finish, mut finished) = oneshot::channel();
        sim.spawn(script(sim.clone()).map(|()| _ = finish.send(())));
        loop {
            pool.run_until_stalled();
            let mut world = sim.world();
            if finished.try_recv() != Ok(None) {
                let (faults, checks) = (world.faults.clone(), world.oracle.checks.clone());
                let (simulated, recovery, digest) = (world.now(), world.recovery, world.digest());
                return Record { faults, checks, simulated, recovery, digest };
            }
            let longest = if world.history >= DAY { 2 * world.history } else { LONGEST_RUN };
            assert!(world.run_until_a_task_wakes(longest), "progress: a call never ended");
        }
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// It must not be held across an `await`.
    #[track_caller]
    pub fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    /// Leaves it to the script to check what files hold.
    pub fn ignore_files(&self) {
        self.world().oracle.ignores_files = true;
    }

    pub fn now(&self) -> Now {
        self.world().now()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("the pool outlives its tasks");
    }

    pub fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Unpin + use<> {
        self.world().timer(time).map(drop)
    }

    /// `None` if `future` takes longer than `limit`.
    pub async fn within<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        match select(std::pin::pin!(future), self.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Whether `test` comes to hold within `limit`.
    pub async fn comes_true(&self, limit: Duration, test: impl Fn(&World) -> bool) -> bool {
        let deadline = self.now() + limit;
        while !test(&self.world()) {
            if self.now() > deadline {
                return false;
            }
            self.sleep(ms(20)).await;
        }
        true
    }

    pub fn random<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.world().rng.random_range(range)
    }

    pub fn one_in(&self, odds: u32) -> bool {
        self.random(0..odds) == 0
    }

    pub fn pick<T: Clone>(&self, from: &[T]) -> T {
        from[self.random(0..from.len())].clone()
    }

    /// Up to `most`, and as likely to be a few milliseconds as a few hundred.
    pub fn a_while(&self, most: Duration) -> Duration {
        (most / (1 << self.random(0..7))).mul_f64(self.random(0.5..1.0))
    }
}
