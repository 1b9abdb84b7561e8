//! What the cluster says of itself, and waiting until it has recovered.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use plait_client::{Options, Session};
use plait_model::status::Status;
use plait_model::topology::MemberState;
use rustix::process::Signal;
use tokio::time::sleep;

use super::nemesis::Nemesis;
use crate::history::Event;
use crate::log;
use crate::record::Final;

/// A site counts as whole once it has said so this many times, since one answer may predate the fault.
const CONFIRMATIONS: u32 = 3;

fn is_whole(status: &Status, version: u64, dead: &[String]) -> bool {
    let has_all = status
        .nodes
        .iter()
        .all(|node| node.up || node.state == MemberState::Removed || dead.contains(&node.name));
    let is_current = status.topology_version >= version && status.links.iter().all(|link| link.reachable);
    has_all && is_current && status.publishing && status.short_of_copies_bytes == 0 && status.index_complete
}

pub fn freed_bytes(status: &Status) -> u64 {
    status.nodes.iter().map(|node| node.freed_bytes).sum()
}

impl Nemesis<'_> {
    pub async fn admin(&self, site: &str) -> Result<Session> {
        let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
        Ok(Session::connect_with(&self.cluster.operator_config(site)?, "check", options).await?)
    }

    pub async fn status(&self, site: &str) -> Result<Status> {
        Ok(self.admin(site).await?.status().await?)
    }

    /// A site that is catching up can report all its copies, and yet serve no read.
    async fn status_after_a_read(&self, site: &str) -> Result<Status> {
        let session = self.admin(site).await?;
        session.latest().stat_many(["probe"]).await?;
        Ok(session.status().await?)
    }

    pub async fn cutter(&self, site: &str) -> Result<String> {
        Ok(self.status(site).await?.cutter)
    }

    /// Waits until every site serves reads, and has all its nodes, copies and index replicas.
    pub async fn recover(&self) -> Result<()> {
        self.await_sites(|_| true).await
    }

    /// Stops all recorders, and waits until every site is whole and says that it has caught up.
    pub async fn level(&self) -> Result<()> {
        let since = log::now();
        self.signal_recorders(Signal::STOP)?;
        // The nodes still take what was sent, and what the sites last heard of one another has an age.
        sleep(Final::STEADY).await;
        self.await_sites(|status| Final::is_settled(status, &[])).await?;
        self.record(Event::Level { since })
    }

    pub fn resume_recorders(&self) -> Result<()> {
        self.signal_recorders(Signal::CONT)
    }

    fn signal_recorders(&self, signal: Signal) -> Result<()> {
        self.recorders.iter().chain(&self.mounts).try_for_each(|recorder| recorder.signal(signal))
    }

    async fn await_sites(&self, is_also: fn(&Status) -> bool) -> Result<()> {
        let version = self.cluster.topology()?.version;
        let is_ready = move |status: &Status| is_whole(status, version, &self.dead) && is_also(status);
        let sites = self.sites.iter().map(|site| self.await_site(site, is_ready));
        futures::future::try_join_all(sites).await.map(drop)
    }

    async fn await_site(&self, site: &str, is_ready: impl Fn(&Status) -> bool) -> Result<()> {
        let (deadline, mut confirmations) = (Instant::now() + Duration::from_secs(Final::PATIENCE.into()), 0);
        while confirmations < CONFIRMATIONS {
            for node in self.nodes_at(site)? {
                if self.cluster.pid(&node)?.is_none() {
                    bail!("{node} exited by itself; see {}", self.cluster.log_file(&node).display());
                }
            }
            match self.status_after_a_read(site).await {
                Ok(status) if is_ready(&status) => confirmations += 1,
                _ if Instant::now() < deadline => {}
                Ok(status) => bail!(
                    "{site} did not recover in {} s: {}",
                    Final::PATIENCE,
                    serde_json::to_string(&status)?
                ),
                Err(error) => bail!("{site} did not answer in {} s: {error:#}", Final::PATIENCE),
            }
            sleep(Duration::from_millis(150)).await;
        }
        Ok(())
    }
}
