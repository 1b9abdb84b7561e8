//! Injects one fault after another, and after each requires the cluster to recover by itself.

use std::collections::HashMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use plait_dev::{Cluster, Program};
use rand::prelude::*;
use tokio::time::sleep;

use super::recorders::Recorder;
use super::revoked::Revoked;
use super::{Fault, Options, RETENTION, access, clocks};
use crate::Rule;
use crate::history::{Event, Micros, Wait, seconds};
use crate::log::{self, Log};

/// Ample time for a recorder to start, and to open its first sessions.
const WARM_UP: Duration = Duration::from_secs(1);

/// A call outlasts a fault of this length without counting as stalled.
const BRIEF: Micros = 3_000_000;

/// A site of so many nodes has a majority without two.
const SPARES_TWO: u16 = 5;

/// Well below what the workload writes, so that early views run ahead of the data.
const THIN_MBIT: f64 = 2.0;

pub struct Nemesis<'a> {
    pub cluster: &'a Cluster,
    pub options: &'a Options,
    pub program: &'a Program,
    pub rng: StdRng,
    /// Those that are left.
    pub sites: Vec<String>,
    pub destroyed: Vec<String>,
    /// The nodes that stay dead until the faults end.
    pub dead: Vec<String>,
    pub recorders: Vec<Recorder>,
    /// These work through mounts, and meet only the faults of nodes and links.
    pub mounts: Vec<Recorder>,
    /// For each site, the node whose disk may hold damage that nothing has noticed yet.
    pub damaged: HashMap<String, String>,
    pub revoked: Revoked,
    /// The sites that need only work on their own, as the WAN is now.
    pub apart: Vec<String>,
    /// The site that is cut off from all others, and since when.
    isolated: Option<(String, Micros)>,
    /// Since when each site has had to serve every call.
    sound: HashMap<String, Micros>,
    log: Log,
}

impl<'a> Nemesis<'a> {
    pub fn start(
        cluster: &'a Cluster,
        records: &Path,
        options: &'a Options,
        program: &'a Program,
    ) -> Result<Self> {
        let revoked = Revoked::start(cluster, records, options.seed)?;
        revoked.add(access::prepare(cluster, program, options.seed)?);
        Ok(Self {
            cluster,
            options,
            program,
            rng: StdRng::seed_from_u64(options.seed),
            sites: cluster.sites()?,
            mounts: Recorder::start_mounts(cluster, records, options, program)?,
            recorders: Recorder::start_all(cluster, records, options, program)?,
            destroyed: Vec::new(),
            dead: Vec::new(),
            damaged: HashMap::new(),
            revoked,
            apart: Vec::new(),
            isolated: None,
            sound: HashMap::new(),
            log: Log::create(&records.join("faults"))?,
        })
    }

    /// Ends the workload too, and returns the sites that it destroyed.
    pub async fn run(mut self) -> Result<Vec<String>> {
        let end = Instant::now() + Duration::from_secs(self.options.workload.seconds.into());
        let mut menu = self.options.faults.clone();
        if menu.is_empty() {
            menu = Fault::value_variants().to_vec();
            if let Err(error) = clocks::library() {
                eprintln!("No clock faults: {error}");
                menu.retain(|fault| *fault != Fault::Clock);
            }
        }
        if self.options.faults.is_empty() && !self.options.mounts {
            menu.retain(|fault| *fault != Fault::PauseHolder);
        }
        self.record(Event::Window(RETENTION.as_micros() as Micros))?;
        self.record(Event::StallLimit(Micros::from(self.options.stall) * 1_000_000))?;
        let mut deck = Vec::new();
        sleep(WARM_UP).await;
        let mut outcome = self.recover().await;
        if outcome.is_ok() && self.options.one_dead {
            menu = vec![Fault::KillNode, Fault::KillCutter, Fault::PauseNode, Fault::KillSite];
            outcome = self.leave_one_dead().await;
        }
        while outcome.is_ok() && Instant::now() < end {
            if deck.is_empty() {
                deck.clone_from(&menu);
                deck.shuffle(&mut self.rng);
            }
            outcome = self.episode(deck.pop().context("there is no fault to draw")?, &menu).await;
        }
        self.resume_recorders()?;
        self.cluster.start_all(&std::mem::take(&mut self.dead))?;
        if outcome.is_ok() && self.options.restore {
            outcome = self.restore_unlevelled().await;
        } else if outcome.is_ok() && self.options.destroy {
            outcome = self.destroy().await;
        }
        if let Err(error) = outcome {
            self.broke(format!("the faults ended early: {error:#}"))?;
            self.heal(false)?;
            for site in &self.sites {
                self.cluster
                    .start_all(&self.nodes_at(site)?)
                    .or_else(|error| self.broke(format!("{error:#}")))?;
            }
        }
        self.recorders.append(&mut self.mounts);
        for complaint in Recorder::stop_all(&mut self.recorders).await? {
            self.broke(complaint)?;
        }
        self.revoked.stop().await?;
        self.log.finish().map(|()| self.destroyed)
    }

    async fn leave_one_dead(&mut self) -> Result<()> {
        for site in self.sites.clone() {
            self.dead.extend(self.nodes_at(&site)?.pop());
        }
        self.announce("leave-dead", &self.dead.join(" "))?;
        self.cluster.kill_all(&self.dead)?;
        sleep(3 * WARM_UP).await;
        self.recover().await
    }

    /// One fault, a third of the time during a WAN partition.
    async fn episode(&mut self, fault: Fault, menu: &[Fault]) -> Result<()> {
        let began = log::now();
        let partitions = menu.iter().filter(|fault| fault.is_wan_partition());
        let partition =
            partitions.choose(&mut self.rng).filter(|_| fault.mixes() && self.rng.random_ratio(1, 3));
        if let Some(partition) = partition {
            let site = self.any_site();
            self.partition(*partition, &site)?;
        }
        let site = self.any_site();
        self.inject(fault, &site).await?;
        self.heal(fault == Fault::IsolateSite)?;
        let since = log::now();
        sleep(WARM_UP).await;
        self.recover().await?;
        eprintln!("    whole again within {:.1} s", (log::now() - since) as f64 / 1e6);
        self.run_a_job(&site).await?;
        for other in self.sites.iter().filter(|other| fault.spares_nodes(**other == site)) {
            self.record(Event::Steady { site: other.clone(), since: began })?;
        }
        let mut is_linked = partition.is_none() && !fault.is_wan_partition();
        for other in &self.sites {
            // Damage that nothing has noticed, and a second fault, may leave the only copy at a site out of reach.
            let is_stranded = *other == site && partition.is_some() && self.damaged.contains_key(other);
            // Two silent machines may hide a write.
            let lacks_two = *other == site && !self.dead.is_empty() && since - began > BRIEF;
            let serves = fault.leaves_sound(*other == site) && !is_stranded;
            if serves && !lacks_two {
                let since = *self.sound.entry(other.clone()).or_insert(began);
                self.record(Event::Sound { site: other.clone(), since })?;
            } else if serves && self.options.nodes >= SPARES_TWO {
                let since = self.sound.remove(other).unwrap_or(began);
                self.record(Event::LackedTwo { site: other.clone(), since })?;
            } else {
                self.sound.remove(other);
                is_linked = false;
            }
        }
        if is_linked && fault.stops_one_node() {
            self.record(Event::Linked { since: began })?;
        }
        self.record(Event::Took { wait: Wait::Recovery, since })
    }

    /// Flushes return all the time, so some did just before this.
    async fn destroy(&mut self) -> Result<()> {
        let site = self.any_site();
        sleep(3 * WARM_UP).await;
        if self.rng.random() {
            // Then one survivor may have its last writes only by way of the other.
            self.partition(Fault::CutLink, &site)?;
            self.hold().await;
        }
        if self.rng.random() {
            // Then early sessions have read data that is about to be lost.
            self.partition(Fault::ThinLinks, &site)?;
            self.hold().await;
        }
        self.destroy_now(&site)?;
        self.cluster.set_cap(None)?;
        sleep(3 * WARM_UP).await;
        Ok(())
    }

    pub fn destroy_now(&mut self, site: &str) -> Result<()> {
        self.announce("destroy-site", site)?;
        self.strand_mounts(&[site.into()]);
        let nodes = self.nodes_at(site)?;
        // Otherwise the WAN would still deliver what is in flight, and hide a flush that returned early.
        self.cluster.partition(site, None)?;
        self.cluster.kill_all(&nodes)?;
        self.sites.retain(|other| other != site);
        self.destroyed.push(site.into());
        nodes.iter().try_for_each(|node| self.cluster.wipe(node))
    }

    /// The mounts at these sites may end without having published their writes.
    pub fn strand_mounts(&mut self, sites: &[String]) {
        for site in sites {
            self.mounts.iter_mut().for_each(|mount| mount.strand(site));
        }
    }

    pub fn partition(&mut self, fault: Fault, site: &str) -> Result<()> {
        let other =
            self.sites.iter().filter(|other| *other != site).choose(&mut self.rng).context("one site")?;
        match fault {
            Fault::IsolateSite => {
                self.cluster.partition(site, None)?;
                self.isolated = Some((site.into(), log::now()));
                self.apart.push(site.into());
                self.announce(fault, site)
            }
            Fault::ThinLinks => {
                self.cluster.set_cap(Some(THIN_MBIT))?;
                self.apart.clone_from(&self.sites);
                self.announce(fault, "all sites")
            }
            Fault::CutLink => {
                self.cluster.partition(site, Some(other))?;
                self.announce(fault, &format!("{site} and {other}"))
            }
            _ => {
                let other = self.rng.random::<bool>().then_some(other.as_str());
                self.cluster.partition_one_way(site, other)?;
                self.apart.extend(other.is_none().then(|| site.into()));
                self.announce(fault, &format!("{site} to {}", other.unwrap_or("all")))
            }
        }
    }

    pub fn heal(&mut self, calm: bool) -> Result<()> {
        if let Some((site, since)) = self.isolated.take() {
            self.record(Event::Isolated { site, since, calm })?;
        }
        self.apart.clear();
        self.cluster.set_cap(None)?;
        self.cluster.heal()
    }

    pub fn record(&self, event: Event) -> Result<()> {
        self.log.add(0, [event])
    }

    pub fn announce(&self, fault: impl ToString, victim: &str) -> Result<()> {
        let name = fault.to_string();
        eprintln!("{} {name}: {victim}", seconds(log::now()));
        self.record(Event::Fault { name, victim: victim.into() })
    }

    pub fn broke(&self, text: String) -> Result<()> {
        eprintln!("{} {text}", seconds(log::now()));
        self.record(Event::Broke(Rule::Progress, text))
    }

    /// How long a fault lasts: at times longer than the clients' time-outs.
    pub fn duration(&mut self) -> Duration {
        let range = if self.rng.random_ratio(1, 8) { 9_000..13_000 } else { 200..4_000 };
        Duration::from_millis(self.rng.random_range(range))
    }

    pub async fn hold(&mut self) {
        sleep(self.duration()).await;
    }

    fn any_site(&mut self) -> String {
        self.sites[self.rng.random_range(..self.sites.len())].clone()
    }

    pub fn nodes_at(&self, site: &str) -> Result<Vec<String>> {
        let is_there = |node: &String| node.rsplit_once('-').is_some_and(|(name, _)| name == site);
        Ok(self
            .cluster
            .nodes()?
            .into_iter()
            .filter(is_there)
            .filter(|node| !self.dead.contains(node))
            .collect())
    }

    pub fn one_or_all(&mut self, site: &str, node: String) -> Result<Vec<String>> {
        if self.rng.random() { Ok(vec![node]) } else { self.nodes_at(site) }
    }

    /// Half of the time the cutter.
    pub async fn any_node(&mut self, site: &str) -> Result<String> {
        let node = self.nodes_at(site)?.choose(&mut self.rng).cloned().context("a site has no node")?;
        Ok(if self.rng.random() { self.cutter(site).await.unwrap_or(node) } else { node })
    }
}
