//! A site that has restarted whole, and hears no other, must wait and say so until an operator vouches for it.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use plait_model::status::Waiting;
use rand::prelude::*;
use tokio::time::sleep;

use super::Fault;
use super::nemesis::Nemesis;
use crate::history::Event;
use crate::record::Final;
use crate::{Rule, log};

/// Longer than the clients' time-outs, so that a grace period would show.
const ALONE: Duration = Duration::from_secs(10);

impl Nemesis<'_> {
    /// The operator's word holds for one start, so the site may go through this twice.
    pub async fn restart_alone(&mut self, site: &str) -> Result<()> {
        let nodes = self.nodes_at(site)?;
        self.announce(Fault::RestartAlone, site)?;
        self.partition(Fault::IsolateSite, site)?;
        for _ in 0..self.rng.random_range(1..=2) {
            self.cluster.kill_all(&nodes)?;
            self.start_alone(site).await?;
            self.vouch(site).await?;
            self.endure_for(Duration::from_secs(2)).await?;
        }
        Ok(())
    }

    /// Starts a site that is down and cut off, and leaves it waiting.
    pub async fn start_alone(&mut self, site: &str) -> Result<()> {
        let since = log::now();
        self.cluster.start_all(&self.nodes_at(site)?)?;
        self.resume_recorders()?;
        sleep(ALONE).await;
        let waiting = self.status(site).await.map(|status| status.waiting);
        if !matches!(waiting, Ok(Some(Waiting::ForAnotherSite))) {
            self.record(Event::Broke(Rule::Waits, format!("{site} restarted alone, and says {waiting:?}")))?;
        }
        if let Err(error) = async { anyhow::Ok(self.admin(site).await?.put("waiting", "").await?) }.await {
            self.record(Event::Broke(
                Rule::LocalWrites,
                format!("{site} waits, and takes no put: {error:#}"),
            ))?;
        }
        self.record(Event::Alone { site: site.into(), since })
    }

    pub async fn vouch(&self, site: &str) -> Result<()> {
        self.announce("vouch", site)?;
        let deadline = Instant::now() + Duration::from_secs(Final::PATIENCE.into());
        while let Err(error) = self.operator().run(&["admin", "vouch"], &[site]) {
            if Instant::now() >= deadline {
                bail!("nobody could vouch for {site}: {error:#}");
            }
            sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    }
}
