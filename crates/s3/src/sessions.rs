//! The sessions that one thread keeps open for its users, and the steps that make their requests consistent.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_client::{Claim, Options, Path, Reader, Result, Session, Stat};
use plait_model::access::KeyId;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use crate::batcher::Batcher;
use crate::users::User;

/// A request can wait twice for this long, and clients give up after a minute.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A session that no request has asked for in this time is closed.
pub const IDLE: Duration = Duration::from_secs(60);
/// In each pool.
const MOST_SESSIONS: usize = 1024;
/// The keys that one session shares at once. It may hold 8,192 locks of that kind.
const MOST_SHARED: usize = 4096;

/// The records that a look found.
pub type Seen = Arc<HashMap<Path, Stat>>;

/// A session that never writes, so it shows only what is published.
pub struct ReadSession {
    session: Session,
    refreshes: Batcher<(), ()>,
    looks: Batcher<Vec<Path>, Seen>,
    was_written: AtomicBool,
}

pub struct WriteSession {
    pub session: Session,
    catch_ups: Batcher<(), ()>,
    publications: Batcher<(), ()>,
    shares: Arc<Semaphore>,
}

/// The lock of a write without a condition. While it lasts, no conditional write looks at the key.
pub struct SharedKey<'a> {
    writer: &'a WriteSession,
    held: Option<(Claim, OwnedSemaphorePermit)>,
    is_unpublished: bool,
}

impl SharedKey<'_> {
    /// Runs `write` and publishes it. That fails if the lock was lost, since a conditional write may then have missed it.
    pub async fn publish<T>(mut self, write: impl Future<Output = Result<T>>) -> Result<T> {
        self.is_unpublished = true;
        let written = write.await?;
        self.writer.publish().await?;
        let (claim, _turn) = self.held.take().expect("only its end takes it");
        claim.release_acknowledged().await.map(|()| written)
    }
}

impl Drop for SharedKey<'_> {
    /// A write whose client has gone can still take effect.
    fn drop(&mut self) {
        if let Some(held) = self.held.take().filter(|_| self.is_unpublished) {
            let session = self.writer.session.clone();
            tokio::spawn(async move { drop((session.publish().await, held)) });
        }
    }
}

/// The records at these paths, at one view. A directory that exists only through its files has none.
pub async fn records(reader: &Reader, paths: Vec<Path>) -> Result<impl Iterator<Item = Stat> + use<>> {
    Ok(reader.read_many(paths, 0, Some(0)).await?.into_iter().flatten().map(|content| content.stat))
}

fn batched<I, O, F>(session: &Session, at_once: usize, call: fn(Session, Vec<I>) -> F) -> Batcher<I, O>
where
    I: Send + 'static,
    O: Clone + Send + 'static,
    F: Future<Output = Result<O>> + Send + 'static,
{
    let session = session.clone();
    Batcher::new(at_once, move |inputs| call(session.clone(), inputs))
}

impl From<Session> for ReadSession {
    fn from(session: Session) -> Self {
        let refreshes = batched(&session, 1, |session, _| async move { session.refresh().await });
        let looks = batched(&session, 1, |session, paths: Vec<Vec<Path>>| async move {
            let paths: HashSet<_> = paths.into_iter().flatten().collect();
            session.refresh().await?;
            let found = records(&session.latest(), paths.into_iter().collect()).await?;
            Ok(Arc::new(found.map(|stat| (stat.path.clone(), stat)).collect()))
        });
        Self { session, refreshes, looks, was_written: false.into() }
    }
}

impl ReadSession {
    /// Its reads have all that the site had published when this was called.
    pub async fn fresh(&self) -> Result<Reader> {
        self.refreshes.call(()).await.map(|()| self.session.latest())
    }

    /// For a request that has had a fresh view already.
    pub fn latest(&self) -> Reader {
        self.session.latest()
    }

    /// The [`records`] at a fresh view. Other requests' may be among them.
    pub async fn look(&self, paths: Vec<Path>) -> Result<Seen> {
        self.looks.call(paths).await
    }

    pub async fn was_written(&self) -> Result<bool> {
        if !self.was_written.load(Relaxed) && self.session.latest().has_container().await? {
            self.was_written.store(true, Relaxed);
        }
        Ok(self.was_written.load(Relaxed))
    }
}

impl From<Session> for WriteSession {
    fn from(session: Session) -> Self {
        let catch_ups = batched(&session, 1, |session, _| async move { session.depend_on_published().await });
        let publications =
            batched(&session, 8, |session, _| async move { session.publish_acknowledged().await });
        Self {
            session: session.awaited(),
            catch_ups,
            publications,
            shares: Semaphore::new(MOST_SHARED).into(),
        }
    }
}

impl WriteSession {
    /// Comes before each write. Whatever its client has put or read was published, so the write then follows from it.
    pub async fn catch_up(&self) -> Result<()> {
        self.catch_ups.call(()).await
    }

    /// Comes before the reply to a write, and to any request that has read through this session.
    pub async fn publish(&self) -> Result<()> {
        self.publications.call(()).await
    }

    /// Later writes sort after the key's conditional writes so far.
    pub async fn share(&self, key: &Path) -> Result<SharedKey<'_>> {
        let turn = self.shares.clone().acquire_owned().await.expect("nothing closes it");
        let claim = Box::pin(self.session.share_path(key)).await?;
        Ok(SharedKey { writer: self, held: Some((claim, turn)), is_unpublished: false })
    }

    /// Catches up, runs `work` and publishes, while nobody else at the site can claim or share any of `names`.
    pub async fn exclusively<T, E: From<plait_client::Error>>(
        &self,
        names: &[Path],
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let claim = self.session.claim_names(names).await?;
        self.catch_up().await?;
        let outcome = work.await;
        futures::try_join!(claim.release_acknowledged(), self.publish())?;
        outcome
    }
}

/// Requests that come while it opens share the outcome.
type Slot<S> = Arc<OnceCell<Result<(Session, Arc<S>)>>>;

struct Pooled<S> {
    slot: Slot<S>,
    used: Instant,
}

/// A session for each user and bucket. One that leaves the pool ends when its last request does.
pub struct Pool<S>(Mutex<BTreeMap<(KeyId, String), Pooled<S>>>);

impl<S> Default for Pool<S> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<S: From<Session>> Pool<S> {
    pub async fn get(&self, user: &User, bucket: &str) -> Result<Arc<S>> {
        let open = || {
            Box::pin(async {
                let options = Options { timeout: TIMEOUT, ..Options::default() };
                let session = Session::connect_with(&user.config, bucket, options).await?;
                Ok((session.clone(), Arc::new(session.into())))
            })
        };
        let slot = self.slot(user.key, bucket);
        slot.get_or_init(open).await.as_ref().map(|(_, open)| open.clone()).map_err(Clone::clone)
    }

    fn slot(&self, user: KeyId, bucket: &str) -> Slot<S> {
        let (mut pool, now) = (self.0.lock(), Instant::now());
        if pool.len() > MOST_SESSIONS {
            let oldest = pool.values().map(|pooled| pooled.used).min();
            pool.retain(|_, pooled| Some(pooled.used) != oldest);
        }
        let new = || Pooled { slot: Slot::default(), used: now };
        let pooled = pool.entry((user, bucket.into())).or_insert_with(new);
        if pooled.slot.get().is_some_and(|it| it.as_ref().map_or(true, |(session, _)| session.has_ended())) {
            *pooled = new();
        }
        pooled.used = now;
        pooled.slot.clone()
    }

    fn close_idle(&self) {
        self.0.lock().retain(|_, pooled| pooled.used.elapsed() < IDLE);
    }
}

#[derive(Default)]
pub struct Sessions {
    pub reading: Pool<ReadSession>,
    pub writing: Pool<WriteSession>,
    /// For large objects, so that small ones do not queue behind their blocks.
    pub bulk: Pool<WriteSession>,
}

impl Sessions {
    pub fn close_idle(&self) {
        self.reading.close_idle();
        self.writing.close_idle();
        self.bulk.close_idle();
    }
}
