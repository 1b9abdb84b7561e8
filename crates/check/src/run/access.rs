//! What operators do to credentials, keys and quotas, while a node is away or before it loses its disk.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use plait_client::{ClientConfig, Error, Session};
use plait_dev::{Cluster, Program};
use rand::prelude::*;

use super::Fault;
use super::nemesis::Nemesis;
use crate::history::Event;
use crate::{Rule, log, record};

const LIMITED: &str = "limited";
/// A quota that is counted, and never reached.
const AMPLE: &str = "--bytes=1000TiB";
/// Less than any write, so that no count of the container matters.
const NO_ROOM: &str = "--bytes=1";
/// Time enough for a flush to succeed after a heal, if it is going to.
const INTRUDER_PATIENCE: Duration = Duration::from_secs(10);

/// A client file with rights to the run's containers alone, so that its renames and commits need vouchers.
pub fn limited_client(cluster: &Cluster, site: &str) -> PathBuf {
    cluster.client_file(&format!("{site}.{LIMITED}"))
}

/// Runs the commands that take the deployment directory.
#[derive(Clone, Copy)]
pub struct Operator<'a> {
    cluster: &'a Cluster,
    program: &'a Program,
    seed: u64,
}

impl Operator<'_> {
    pub fn run(self, command: &[&str], args: &[&str]) -> Result<()> {
        let output = self.program.command().args(command).arg(self.cluster.dir()).args(args).output()?;
        ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// A client file for each site.
    pub fn issue(self, name: &str) -> Result<Vec<ClientConfig>> {
        let container = record::container(self.seed);
        let both = format!("{container},{}", record::side_container(&container));
        let issue = |site: &String| {
            self.run(&["credential"], &[site, name, "--write", &both])?;
            self.cluster.client_config(&format!("{site}.{name}"))
        };
        self.cluster.sites()?.iter().map(issue).collect()
    }

    /// The command must fail if a node is down, and name only such nodes.
    pub fn revoke(self, name: &str) -> Result<()> {
        let (mut down, running) = (self.cluster.nodes()?, self.cluster.pids()?);
        down.retain(|node| running.iter().all(|(other, _)| other != node));
        let outcome = self.run(&["admin", "revoke"], &[name]);
        if down.is_empty() {
            return outcome;
        }
        let said = outcome.err().with_context(|| format!("`revoke` succeeded without {down:?}"))?.to_string();
        let names = |node| said.contains(&format!("{node} did not confirm"));
        ensure!(down.iter().all(names) && said.matches(" did not confirm:").count() == down.len(), said);
        Ok(())
    }

    fn set_quota(self, limit: &str) -> Result<()> {
        self.run(&["admin", "quota"], &[&record::container(self.seed), limit])
    }
}

/// Issues the limited credentials and sets a quota. Returns other credentials, which it has revoked.
pub fn prepare(cluster: &Cluster, program: &Program, seed: u64) -> Result<Vec<ClientConfig>> {
    let operator = Operator { cluster, program, seed };
    operator.issue(LIMITED)?;
    operator.set_quota(AMPLE)?;
    let revoked = operator.issue("revoked")?;
    operator.revoke("revoked").map(|()| revoked)
}

impl<'a> Nemesis<'a> {
    pub fn operator(&self) -> Operator<'a> {
        Operator { cluster: self.cluster, program: self.program, seed: self.options.seed }
    }

    /// The node is down during `act`, or afterwards gets an empty disk or one from before.
    fn behind_the_back<T>(
        &mut self,
        site: &str,
        node: String,
        act: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let node = [self.expendable(site, node)];
        let outcome = match self.rng.random_range(0..3) {
            0 => {
                eprintln!("    {} is down", node[0]);
                self.cluster.kill(&node[0]).and_then(|()| act(self))?
            }
            1 => {
                eprintln!("    {} gets an old disk", node[0]);
                self.back_up(&node)?;
                act(self).and_then(|outcome| self.restore(&node).map(|()| outcome))?
            }
            _ => {
                eprintln!("    {} is wiped", node[0]);
                act(self).and_then(|outcome| self.cluster.wipe(&node[0]).map(|()| outcome))?
            }
        };
        self.cluster.start(&node[0]).map(|()| outcome)
    }

    /// Revokes credentials that have a session open at each site.
    pub async fn revoke(&mut self, site: &str, node: String) -> Result<()> {
        let (operator, name) = (self.operator(), format!("revoked-{}", log::now()));
        self.announce(Fault::Revoke, &name)?;
        let (clients, mut sessions) = (operator.issue(&name)?, Vec::new());
        for client in &clients {
            let session = Session::connect(client, &record::container(self.options.seed)).await?;
            sessions.push((client.site.clone(), session));
        }
        self.behind_the_back(site, node, |nemesis| {
            operator.revoke(&name).map(|()| nemesis.revoked.add(clients))
        })?;
        for (site, session) in sessions {
            match session.latest().stat_many(["probe"]).await {
                Ok(_) => self.record(Event::Broke(Rule::Access, format!("{site} still serves {name}")))?,
                Err(Error::Denied(_)) => self.record(Event::ShutOut)?,
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Writes with revoked credentials at a site that waits, and does not know of that. Then the WAN heals.
    pub async fn intrude(&mut self, site: &str, clients: Vec<ClientConfig>) -> Result<()> {
        let (container, path) = (record::container(self.options.seed), format!("intruders/{}", log::now()));
        let client = clients.iter().find(|client| client.site == site).context("no credentials")?;
        let write = async {
            let session = Session::connect(client, &container).await?;
            session.put(&path, "").await.map(|()| session)
        };
        let written = write.await;
        self.heal(false)?;
        if let Ok(session) = written
            && session.flush(INTRUDER_PATIENCE).await.is_ok()
        {
            self.record(Event::Broke(
                Rule::Access,
                format!("{site} flushed {path} for revoked credentials"),
            ))?;
        }
        self.recover().await?;
        self.level().await?;
        for site in &self.sites {
            let session = Session::connect(&self.cluster.client_config(site)?, &container).await?;
            self.record(match session.latest().stat_many([&path]).await?[..] {
                [None] => Event::ShutOut,
                _ => Event::Broke(
                    Rule::Access,
                    format!("{site} shows {path}, which revoked credentials wrote"),
                ),
            })?;
        }
        self.revoked.add(clients);
        self.resume_recorders()
    }

    /// Gives all nodes new keys, and revokes their earlier ones.
    pub async fn rotate(&mut self, site: &str, node: String) -> Result<()> {
        let operator = self.operator();
        self.announce(Fault::Rotate, "all nodes")?;
        self.behind_the_back(site, node, |_| operator.run(&["admin", "rotate"], &[]))?;
        self.hold().await;
        operator.run(&["admin", "rotate"], &["--finish"])
    }

    /// Lowers the container's quota until it leaves no room, and raises it again.
    pub async fn squeeze(&mut self, site: &str, node: String) -> Result<()> {
        let (operator, since) = (self.operator(), log::now());
        self.announce(Fault::Quota, "no room")?;
        let lower = |_: &Self| operator.set_quota(NO_ROOM).map(|()| log::now());
        let lowered = self.behind_the_back(site, node, lower)?;
        self.hold().await;
        let certain = lowered..log::now();
        operator.set_quota(AMPLE)?;
        self.record(Event::Squeezed { since, certain })
    }
}
