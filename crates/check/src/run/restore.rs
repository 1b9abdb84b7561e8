//! Any set of disks goes back in time while the workload runs, with nothing done to protect its writes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rand::prelude::*;
use tokio::time::sleep;

use super::nemesis::Nemesis;
use super::{Fault, clocks};
use crate::history::{Event, Micros};
use crate::log;
use crate::record::Final;

/// Ample time for other sites to store word of a publication.
const HEARD_WITHIN: Micros = 2_000_000;
/// An operator gives a range up once it has been missing for this long, with all that is left in reach.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

impl Nemesis<'_> {
    /// One site, two sites, or any disks of those and one of the third.
    pub async fn restore_unlevelled(&mut self) -> Result<()> {
        let mut sites = self.sites.clone();
        sites.shuffle(&mut self.rng);
        let (mut nodes, mut lossy, shape) = (Vec::new(), Vec::new(), self.rng.random_range(0..3));
        for (rank, site) in sites.iter().enumerate() {
            let mut here = self.nodes_at(site)?;
            match (shape, rank) {
                (0, 0) | (1, 0 | 1) => {}
                (2, 0 | 1) => here.retain(|_| self.rng.random_ratio(2, 3)),
                (2, _) => here = vec![self.expendable(site, here.swap_remove(0))],
                _ => here.clear(),
            }
            if here.iter().chain(self.damaged.get(site)).collect::<BTreeSet<_>>().len() > 1 {
                lossy.push(site.clone());
            }
            nodes.append(&mut here);
        }
        self.announce("back-up", &nodes.join(" "))?;
        let backup = log::now();
        self.back_up(&nodes)?;
        self.age(&sites[0]).await?;

        // The first site is alone, or the first two hear only each other, or all are linked.
        let (cut_at, apart) = (log::now(), self.rng.random_range(0..3));
        if let Some(site) = [&sites[0], &sites[2]].get(apart) {
            self.partition(Fault::IsolateSite, site)?;
            if self.rng.random() {
                self.hold().await;
            }
        }
        let vouches = apart == 0 && lossy.contains(&sites[0]) && self.rng.random();
        let heard = if vouches || lossy.len() > 1 { backup } else { backup.max(cut_at - HEARD_WITHIN) };
        self.announce("restore", &nodes.join(" "))?;
        self.strand_mounts(&lossy);
        self.swap_in_backups(&nodes)?;
        self.record(Event::Restored { sites: lossy.clone(), backup, heard })?;
        if self.rng.random() && clocks::library().is_ok() {
            self.start_skewed(&nodes).map(drop)?
        } else {
            self.cluster.start_all(&nodes)?
        }
        self.hold().await;
        if vouches {
            self.vouch(&sites[0]).await?;
        }
        sleep(self.duration() + Duration::from_secs(5)).await;

        // The loss of a site that was not restored would be the loss of two.
        if self.options.destroy {
            self.destroy_now(lossy.first().unwrap_or(&sites[0]))?;
        }
        self.heal(false)?;
        self.give_up_missing(!lossy.is_empty() || self.options.destroy).await
    }

    /// Acts as an operator until the sites have given views and missed nothing for a while.
    async fn give_up_missing(&self, may_miss: bool) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(Final::PATIENCE.into());
        let (mut last, mut since) = (None, Instant::now());
        while Instant::now() < deadline {
            sleep(Duration::from_millis(500)).await;
            let statuses = futures::future::try_join_all(self.sites.iter().map(|site| self.status(site)));
            let Ok(statuses) = statuses.await else { continue };
            let mut links = statuses.iter().flat_map(|status| &status.links);
            let is_linked = links.all(|link| link.reachable || self.destroyed.contains(&link.site));
            let missing = statuses.iter().flat_map(|status| &status.missing);
            let lanes: BTreeSet<_> = missing.map(|range| range.lane.clone()).collect();
            let serves = statuses.iter().all(|status| status.waiting.is_none());
            let state = (is_linked && (serves || !lanes.is_empty())).then_some(lanes);
            if state != last {
                (last, since) = (state, Instant::now());
            }
            match &last {
                Some(_) if since.elapsed() < GIVE_UP_AFTER => {}
                Some(lanes) if lanes.is_empty() => return Ok(()),
                Some(lanes) if !may_miss => {
                    bail!("{lanes:?} are missing, though every write has a copy")
                }
                Some(lanes) => {
                    self.record(Event::Declared)?;
                    for lane in lanes {
                        self.announce("declare-lost", lane)?;
                        // A destroyed site never answers.
                        let options = [lane, "--yes", "--force"];
                        let options = &options[..if self.destroyed.is_empty() { 2 } else { 3 }];
                        if let Err(error) = self.operator().run(&["admin", "declare-lost"], options) {
                            eprintln!("    {error:#}");
                        }
                    }
                    since = Instant::now();
                }
                None => {}
            }
        }
        bail!("the sites did not get over a restore in {} s; missing: {last:?}", Final::PATIENCE)
    }
}
