//! The sessions that one thread keeps open for its users, and the steps that make their requests consistent.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use plait_client::{Changes, Hold, Options, Path, Reader, Result, Session, Stat};
use plait_model::access::KeyId;
use plait_model::path::ancestors;
use s3s::S3ErrorCode;
use tokio::sync::{OnceCell, Semaphore};

use crate::batcher::Batcher;
use crate::error;
use crate::users::User;

/// A request can wait twice for this long, and clients give up after a minute.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A session that no request has asked for in this time is closed.
pub const IDLE: Duration = Duration::from_secs(60);
/// In each pool.
const MOST_SESSIONS: usize = 1024;
/// The names and directories that one session claims at once. It may hold 8,192 locks of each kind.
const MOST_CLAIMED: usize = 4096;

/// The records that a look found.
pub type Seen = HashMap<Path, Stat>;

/// A session that never writes, so it shows only what is published.
pub struct ReadSession {
    session: Session,
    questions: Batcher<Path, ()>,
    was_written: AtomicBool,
}

pub struct WriteSession {
    pub session: Session,
    catch_ups: Batcher<(), ()>,
    publications: Batcher<(), ()>,
    claims: Semaphore,
}

/// The records at these paths, at one view. A directory that exists only through its files has none.
pub async fn records(reader: &Reader, paths: Vec<Path>) -> Result<Seen> {
    let found = reader.read_many(paths, 0, Some(0)).await?.into_iter().flatten();
    Ok(found.map(|content| (content.stat.path.clone(), content.stat)).collect())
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
        let questions =
            batched(&session, 4, |session, keys| async move { session.await_present(&keys).await });
        Self { session, questions, was_written: false.into() }
    }
}

impl ReadSession {
    /// Its reads have all that the site had published when this was called, and every write at `path` that had returned.
    pub async fn fresh(&self, path: &Path) -> Result<Reader> {
        self.questions.call(path.clone()).await.map(|()| self.session.latest())
    }

    /// Likewise for all below `dir`. That often takes a later cut, for which no other request should wait.
    pub async fn fresh_below(&self, dir: &Path) -> Result<Reader> {
        self.session.await_present(std::slice::from_ref(dir)).await.map(|()| self.session.latest())
    }

    /// For a request that has had a fresh view already.
    pub fn latest(&self) -> Reader {
        self.session.latest()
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
        Self { session: session.awaited(), catch_ups, publications, claims: Semaphore::new(MOST_CLAIMED) }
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

    /// Makes a `write` that depends on a `look`, under a claim of `names`, and publishes it. The look has all that the site
    /// has published, and every write at those names that had returned there.
    pub async fn change<S, T, L, W>(
        &self,
        names: &[(Path, Hold)],
        look: impl Fn(Reader) -> L,
        write: impl FnOnce(S) -> W,
    ) -> error::Result<T>
    where
        L: Future<Output = error::Result<S>>,
        W: Future<Output = error::Result<T>>,
    {
        let locks: usize = names.iter().map(|(name, _)| 1 + ancestors(name.as_bytes()).count()).sum();
        let _turn = self.claims.acquire_many(locks as u32).await.expect("nothing closes it");
        let (unmet, look) = (&Mutex::new(None), &look);
        let caught_up = |view: Reader| async move {
            self.catch_up().await?;
            let missing =
                try_join_all(names.iter().map(|(name, _)| view.missing_dirs_above(name)).collect::<Vec<_>>());
            let (missing, found) = futures::join!(missing, look(view.clone()));
            match found {
                // Most losers so need no lock.
                Err(error) if *error.0.code() == S3ErrorCode::PreconditionFailed => {
                    *unmet.lock() = Some(error);
                    Err(plait_client::Error::Exists(Path::default()))
                }
                found => Ok((found, missing?.concat())),
            }
        };
        let (claim, (found, new_dirs)) = match Box::pin(self.session.claim_and_look(names, caught_up)).await {
            Ok(claimed) => claimed,
            Err(error) => {
                let unmet = unmet.lock().take().ok_or(error)?;
                return self.publish().await.map_err(Into::into).and(Err(unmet));
            }
        };
        match found {
            Ok(found) => {
                // After a failure the claim lasts until the write is settled, since that can still take effect.
                let written = Box::pin(write(found)).await?;
                let mut changes = Changes::default();
                names.iter().for_each(|(name, hold)| changes.add(name, *hold == Hold::Prompt));
                new_dirs.iter().for_each(|dir| changes.add(dir, false));
                futures::try_join!(
                    claim.release_unbroken(),
                    self.publish(),
                    self.session.tell_mounts(&changes).map(Ok)
                )?;
                Ok(written)
            }
            Err(error) => {
                drop(claim);
                self.publish().await.map_err(Into::into).and(Err(error))
            }
        }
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
        let is_spent = |(session, _): &(Session, _)| session.has_ended() || session.has_outlived_a_loss();
        if pooled.slot.get().is_some_and(|it| it.as_ref().map_or(true, is_spent)) {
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
