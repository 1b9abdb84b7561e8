//! Filling a site with files, and timing calls to it.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{ClientConfig, Error, Session, Write};
use plait_dev::Cluster;
use plait_model::Change;
use tokio::time::sleep_until;

use crate::{Latency, Pool, noise};

pub const CONTAINER: &str = "bench";
/// How long a row waits for something that must happen.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// Numbered files, whose names and bytes follow from their numbers.
#[derive(Clone, Copy)]
pub struct Files {
    pub dir: &'static str,
    /// How many folders they spread over.
    pub folders: u64,
    pub size: usize,
}

impl Files {
    pub const SMALL: Self = Self { dir: "small", folders: 1000, size: 4096 };
    pub const TINY: Self = Self { dir: "tiny", folders: 1000, size: 8 };

    pub fn path(self, number: u64) -> String {
        format!("{}/{}/{number}.dat", self.dir, number % self.folders)
    }

    pub fn data(self, number: u64) -> Vec<u8> {
        noise::make(number, self.size)
    }

    pub async fn put(self, session: &Session, numbers: impl Iterator<Item = u64>) -> Result<()> {
        Ok(session.put_many(numbers.map(move |number| (self.path(number), self.data(number)))).await?)
    }

    pub async fn delete(self, session: &Session, numbers: &[u64]) -> Result<(), Error> {
        let mut pending = Vec::new();
        for &number in numbers {
            pending.push(session.start_change(self.path(number), Change::Delete).await?);
        }
        try_join_all(pending).await.map(drop)
    }

    pub async fn get_verified(self, session: Session, number: u64) -> Result<()> {
        ensure!(session.get(self.path(number)).await? == self.data(number), "file {number} has wrong bytes");
        Ok(())
    }
}

#[derive(Clone)]
pub struct Site {
    pub config: ClientConfig,
    pub pool: Pool,
}

impl Site {
    pub fn of(cluster: &Cluster, name: &str, pool: &Pool) -> Result<Self> {
        Ok(Self { config: cluster.client_config(name)?, pool: pool.clone() })
    }

    pub fn all_of(cluster: &Cluster, pool: &Pool) -> Result<Vec<Self>> {
        cluster.sites()?.iter().map(|name| Self::of(cluster, name, pool)).collect()
    }

    /// Opens a session on the caller's thread.
    pub async fn connect(&self) -> Result<Session> {
        Ok(Session::connect(&self.config, CONTAINER).await?)
    }

    /// Opens sessions, each on the pool's thread for its index.
    pub async fn sessions(&self, count: u64) -> Result<Vec<Session>> {
        let open = async |slot| {
            let site = self.clone();
            self.pool.spawn(slot, async move { site.connect().await }).await?
        };
        stream::iter(0..count as usize).map(open).buffered(128).try_collect().await
    }

    /// Runs `task` with each session and its index, on that session's thread.
    pub async fn with_each<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        sessions: &[Session],
        task: impl Fn(Session, u64) -> F,
    ) -> Result<Vec<T>> {
        self.pool.each(sessions.len(), |slot| task(sessions[slot].clone(), slot as u64)).await
    }

    /// Runs `step` for each number in a short session of its own, 256 at a time.
    pub async fn steps<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        numbers: Range<u64>,
        step: impl Fn(Session, u64) -> F + Copy + Send + 'static,
    ) -> Result<()> {
        const AT_ONCE: usize = 256;
        let visit = |first| {
            let (site, mine) = (self.clone(), numbers.clone().skip(first).step_by(AT_ONCE));
            async move {
                for number in mine {
                    let session = site.connect().await?;
                    step(session.clone(), number).await?;
                    session.close().await?;
                }
                Ok(())
            }
        };
        self.pool.each(AT_ONCE, visit).await.map(drop)
    }

    /// Has `writers` sessions take turns at the files, and returns when all are published.
    pub async fn fill(&self, files: Files, numbers: Range<u64>, writers: u64) -> Result<()> {
        let write = |session: Session, index| {
            let mut mine = (numbers.start + index..numbers.end).step_by(writers as usize).peekable();
            async move {
                while mine.peek().is_some() {
                    files.put(&session, mine.by_ref().take(4096)).await?;
                }
                Ok(session.close().await?)
            }
        };
        self.with_each(&self.sessions(writers).await?, write).await.map(drop)
    }

    /// Has the sessions take turns at `count` puts, each sent when it is `due`, however many are under way.
    /// Returns when all are acknowledged.
    pub async fn put_paced(
        &self,
        sessions: &[Session],
        count: u64,
        due: impl Fn(u64) -> Instant + Copy + Send + 'static,
        file: impl Fn(u64) -> (String, Vec<u8>) + Copy + Send + 'static,
    ) -> Result<()> {
        let step = sessions.len();
        let write = |session: Session, first| async move {
            let session = session.in_order();
            for number in (first..count).step_by(step) {
                sleep_until(due(number).into()).await;
                let (path, data) = file(number);
                drop(session.start(path, Write::put(), data).await?);
            }
            Ok(session.sync().await?)
        };
        self.with_each(sessions, write).await.map(drop)
    }

    /// Has `count` sessions each repeat `call` for `time`.
    pub async fn hammer<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        count: u64,
        time: Duration,
        call: impl Fn(Session) -> F + Copy + Send + Sync + 'static,
    ) -> Result<Latency> {
        let repeating = |session: Session, _| repeat(time, move |_| call(session.clone()));
        Ok(self.with_each(&self.sessions(count).await?, repeating).await?.into_iter().sum())
    }
}

/// Times calls, one after another, until `time` is up. Each is given its number.
pub async fn repeat<T, E, F: Future<Output = Result<T, E>>>(
    time: Duration,
    call: impl Fn(u64) -> F,
) -> Result<Latency>
where
    anyhow::Error: From<E>,
{
    let (mut latency, end) = (Latency::default(), Instant::now() + time);
    while latency.count() == 0 || Instant::now() < end {
        let began = Instant::now();
        call(latency.count()).await?;
        latency.record(began.elapsed());
    }
    Ok(latency)
}

/// The result of `work`, and the seconds that it took.
pub async fn timed<T, E>(work: impl Future<Output = Result<T, E>>) -> Result<(T, f64), E> {
    let began = Instant::now();
    work.await.map(|output| (output, began.elapsed().as_secs_f64()))
}

/// Lists all below `dir`, and counts it.
pub async fn count(session: &Session, dir: &str, recursive: bool) -> Result<u64> {
    let (mut listing, mut count) = (session.latest().list(dir, recursive)?, 0);
    while let names @ 1.. = listing.next_page().await?.len() {
        count += names as u64;
    }
    Ok(count)
}

pub fn any_below(count: u64) -> u64 {
    rand::random_range(0..count)
}
