//! One zone of a running cluster, as an operator's command reaches it. Its sites and nodes have their ids within the zone.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::TryFutureExt;
use futures::future::{join_all, select_ok, try_join_all};
use plait_client::{Direct, Options, Past, Session};
use plait_model::status::{Inventory, Status};
use plait_model::topology::{Departure, Site, ZoneId};
use plait_model::{LaneId, NodeId, Offset, SiteId, Topology};
use tokio::time::timeout;

use super::cluster::{PATIENCE, operator_config};
use crate::remote::ANY_CONTAINER;

pub struct Zone {
    pub dir: PathBuf,
    pub id: ZoneId,
    /// If it is only the old copies of a site that has left.
    pub departure: Option<Departure>,
    pub cluster: Topology,
    /// As the zone's nodes see it.
    pub topology: Topology,
    /// One at each of its sites that answered.
    pub sessions: BTreeMap<SiteId, Session>,
}

impl Zone {
    pub fn site(&self, name: &str) -> Result<&Site> {
        self.topology.site_named(name).with_context(|| format!("there is no site {name:?}"))
    }

    /// Says which containers an error is about, if they are placed.
    pub fn blame<T>(&self, outcome: Result<T>) -> Result<T> {
        match self.cluster.zone(self.id) {
            Some(zone) if self.departure.is_some() => outcome.with_context(|| {
                format!(
                    "in the old copies of {}, which `plait admin place --delete-old-copies` gives up",
                    zone.names()
                )
            }),
            Some(zone) => outcome.with_context(|| format!("in {}", zone.names())),
            None => outcome,
        }
    }

    pub async fn session_in(&self, site: &Site, container: &str) -> Result<Session> {
        let past = self.departure.map_or(Past::in_zone(self.id), Past::in_old_copies);
        let options = Options { timeout: PATIENCE, past, ..Options::default() };
        Ok(Session::connect_with(&operator_config(&self.dir, site)?, container, options).await?)
    }

    /// Those of the zone that `site` shows.
    pub async fn containers(&self, site: &Site) -> Result<Vec<String>> {
        let all = self.sessions[&site.id].containers_in_its_zone(true).await?;
        Ok(all.iter().map(ToString::to_string).filter(|it| self.cluster.zone_of(it) == self.id).collect())
    }

    /// A site's old copies, from the main zone. Only a session at that site reaches them.
    pub async fn old_copies(&self, departure @ Departure { zone: id, id: here }: Departure) -> Zone {
        let (dir, cluster, topology) =
            (self.dir.clone(), self.cluster.clone(), self.cluster.of_zone(id, here));
        let mut zone =
            Zone { dir, id, departure: Some(departure), cluster, topology, sessions: BTreeMap::new() };
        let site = self.cluster.site_behind(id, here).filter(|it| self.sessions.contains_key(it));
        if let Some(site) = site.and_then(|it| self.cluster.site(it)) {
            let session = zone.session_in(site, ANY_CONTAINER).await;
            zone.sessions.extend(session.map(|session| (here, session)));
        }
        zone
    }

    /// The site's own session, or else the others, which may reach it by its gateways.
    pub fn askers(&self, site: SiteId) -> Vec<&Session> {
        self.sessions.get(&site).map_or_else(|| self.sessions.values().collect(), |own| vec![own])
    }

    /// A session at the site, or else at another that hears it, perhaps by its gateways.
    pub async fn way_to(&self, site: &Site) -> Result<Session> {
        if let Some(own) = self.sessions.get(&site.id) {
            return Ok(own.clone());
        }
        let silence = || format!("{} did not answer", site.name);
        anyhow::ensure!(!self.sessions.is_empty(), silence());
        let tries = self.sessions.values().map(|it| Box::pin(it.status_of(site.id).map_ok(|_| it.clone())));
        Ok(select_ok(tries).await.ok().with_context(silence)?.0)
    }

    pub async fn status(&self, site: &Site) -> Result<Status> {
        Ok(self.way_to(site).await?.status_of(site.id).await?)
    }

    /// The account of every site that answered.
    pub async fn statuses(&self) -> Result<Vec<Status>> {
        Ok(try_join_all(self.sessions.values().map(Session::status)).await?)
    }

    /// The same, with those that only another site reaches.
    pub async fn all_statuses(&self) -> Result<Vec<Status>> {
        let far = self.topology.live_sites().filter(|site| !self.sessions.contains_key(&site.id));
        let near = self.statuses().await?;
        let is_heard = |site: &&Site| {
            near.iter().flat_map(|it| &it.links).any(|it| it.site == site.name && it.reachable)
        };
        let far = try_join_all(far.filter(is_heard).map(|site| self.status(site))).await?;
        Ok([near, far].concat())
    }

    pub async fn inventory(&self, site: SiteId) -> Result<Inventory> {
        self.inventory_with(site, None).await
    }

    pub async fn inventory_with(&self, site: SiteId, survey: Option<(LaneId, Offset)>) -> Result<Inventory> {
        let all =
            try_join_all(self.askers(site).iter().map(|asker| asker.inventory_with(site, survey))).await?;
        let silent = Inventory { site, nodes: BTreeMap::new(), cut: Default::default() };
        Ok(all.into_iter().max_by_key(|inventory| inventory.nodes.len()).unwrap_or(silent))
    }

    /// The nodes of a site that take a connection, which takes less than a session does.
    pub async fn running_nodes(&self, site: &Site) -> Result<Vec<NodeId>> {
        let configs = self.cluster.live_sites().map(|site| operator_config(&self.dir, site));
        let identity = configs.reduce(Result::or).context("the cluster has no site")??.identity;
        let id = self.cluster.site_behind(self.id, site.id).context("it is not in the topology")?;
        let knocks = site.members().map(async |(node, member)| {
            let connecting = Direct::connect(&identity, &member.address, NodeId { site: id, ..node });
            matches!(timeout(PATIENCE, connecting).await, Ok(Ok(_))).then_some(node)
        });
        Ok(join_all(knocks).await.into_iter().flatten().collect())
    }
}
