//! A load that keeps a fixed number of 4 KiB files at every site: for each that it writes, it deletes
//! one at random.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use plait_client::{Error, Session};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::site::{Files, Site, any_below, count};

pub const FILES: Files = Files::SMALL;
/// Files that a writer puts at once.
const STEP: u64 = 16;
/// Steps that a session lasts.
const SESSION: u64 = 64;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct Churn {
    pub writers: u64,
    /// Files a second, by all writers.
    pub rate: u64,
    /// Files to write, and how many of them exist at a time.
    pub files: u64,
    pub live: u64,
}

#[derive(Default)]
pub struct Progress {
    pub written: AtomicU64,
    pub sessions: AtomicU64,
    /// Steps that found the site full, and were tried again.
    pub refused: AtomicU64,
}

impl Churn {
    /// Then checks that every site has exactly the files that were not deleted.
    pub async fn run(self, sites: &[Site], progress: &Arc<Progress>) -> Result<()> {
        let writer =
            |index: usize| self.write(sites[index % sites.len()].clone(), index as u64, progress.clone());
        let (live, tokens): (Vec<_>, Vec<_>) =
            sites[0].pool.each(self.writers as usize, writer).await?.into_iter().unzip();
        let live = live.concat();
        for site in sites {
            let session = site.connect().await?;
            try_join_all(tokens.iter().map(|token| session.wait_for(token, PATIENCE))).await?;
            ensure!(count(&session, FILES.dir, true).await? == live.len() as u64, "a site lists other files");
            for numbers in live.chunks(1024) {
                let found =
                    session.latest().get_many(numbers.iter().map(|&number| FILES.path(number))).await?;
                let is_right = |(found, &number): (&Option<_>, _)| *found == Some(FILES.data(number).into());
                ensure!(found.iter().zip(numbers).all(is_right), "a file is gone or has wrong bytes");
            }
        }
        Ok(())
    }

    /// Returns the files that it has left, and a token for all that it did.
    async fn write(
        self,
        site: Site,
        index: u64,
        progress: Arc<Progress>,
    ) -> Result<(Vec<u64>, plait_client::Token)> {
        let mut pace = interval(Duration::from_secs_f64((STEP * self.writers) as f64 / self.rate as f64));
        pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut live, mut session) = (Vec::new(), site.connect().await?);
        for step in 0..self.files.div_ceil(STEP * self.writers) {
            pace.tick().await;
            let first = (step * self.writers + index) * STEP;
            let excess = (live.len() as u64 + STEP).saturating_sub(STEP.max(self.live / self.writers));
            let doomed: Vec<_> =
                (0..excess).map(|_| live.swap_remove(any_below(live.len() as u64) as usize)).collect();
            let deadline = Instant::now() + PATIENCE;
            while let Err(error) = Self::step(&session, &doomed, first).await {
                ensure!(error.is_no_space() && Instant::now() < deadline, error);
                progress.refused.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(500)).await;
                if error.is_ended() {
                    session = site.connect().await?;
                }
            }
            live.extend(first..first + STEP);
            progress.written.fetch_add(STEP, Relaxed);
            if (step + index) % SESSION == SESSION - 1 {
                session.close().await?;
                session = site.connect().await?;
                progress.sessions.fetch_add(1, Relaxed);
            }
        }
        // A token names what its session has read, and so the earlier sessions' last files.
        session.latest().stat_many(live.iter().map(|&number| FILES.path(number))).await?;
        Ok((live, session.token().await?))
    }

    async fn step(session: &Session, doomed: &[u64], first: u64) -> Result<(), Error> {
        FILES.delete(session, doomed).await?;
        session.put_many((first..first + STEP).map(|number| (FILES.path(number), FILES.data(number)))).await
    }
}
