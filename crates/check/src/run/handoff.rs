//! While a fault lasts, the sites must work around it.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use plait_client::{Attrs, Error};
use tokio::time::{sleep, sleep_until};

use super::nemesis::Nemesis;
use crate::history::{Event, Wait};
use crate::record::Final;
use crate::{Rule, log};

/// Shorter faults end on time, so that they race with the failover.
const LASTING: Duration = Duration::from_secs(2);
const REMOTE_PATIENCE: Duration = Duration::from_secs(5);

impl Nemesis<'_> {
    /// Holds a fault that leaves every site enough to work with.
    pub async fn endure(&mut self) -> Result<()> {
        let duration = self.duration();
        self.endure_for(duration).await
    }

    /// A lasting fault stays until every site has handed a file to all that it reaches.
    pub async fn endure_for(&self, duration: Duration) -> Result<()> {
        let (since, end) = (log::now(), Instant::now() + duration);
        if duration >= LASTING {
            try_join_all(self.sites.iter().map(|site| self.insist_on_hand_off(site))).await?;
            self.record(Event::Took { wait: Wait::HandOff, since })?;
        }
        sleep_until(end.into()).await;
        Ok(())
    }

    /// A site that says that it has recovered must do what needs all of its acknowledged writes, at the first try.
    pub async fn run_a_job(&self, site: &str) -> Result<()> {
        let job = async {
            let (session, dir) = (self.admin(site).await?, format!("jobs/{site}-{}", log::now()));
            session.create(format!("{dir}/part"), "data", Attrs::default()).await?;
            session.rename(&dir, format!("{dir}-done")).await?;
            anyhow::Ok(session.await_site().await?)
        };
        job.await
            .or_else(|error| self.broke(format!("a job failed at {site}, which had recovered: {error:#}")))
    }

    async fn insist_on_hand_off(&self, site: &str) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(Final::PATIENCE.into());
        while let Err(error) = self.hand_off(site).await {
            if Instant::now() >= deadline {
                let limit = Final::PATIENCE;
                return self.broke(format!("{site} did not work around a fault in {limit} s: {error:#}"));
            }
            sleep(Duration::from_millis(150)).await;
        }
        Ok(())
    }

    /// Writes a file, flushes it if another site is in reach, and reads it in a new session at each.
    async fn hand_off(&self, from: &str) -> Result<()> {
        let is_apart = |site: &str| self.apart.iter().any(|apart| apart == site);
        let in_reach = |site: &&String| *site == from || !(is_apart(from) || is_apart(site));
        let (writer, path) = (self.admin(from).await?, format!("hand-offs/{from}-{}", log::now()));
        writer.put(&path, path.clone()).await?;
        if !is_apart(from) {
            writer.flush(REMOTE_PATIENCE).await?;
        }
        let token = writer.token().await?;
        let read = async |site: &String| {
            let reader = self.admin(site).await?;
            reader.wait_for(&token, REMOTE_PATIENCE).await?;
            match reader.get(&path).await {
                Ok(data) if data == path => Ok(()),
                Ok(_) | Err(Error::NotFound(_)) => {
                    self.record(Event::Broke(Rule::Token, format!("{site} lacks {path} after its token")))
                }
                Err(error) => Err(error.into()),
            }
        };
        try_join_all(self.sites.iter().filter(in_reach).map(read)).await.map(drop)
    }
}
