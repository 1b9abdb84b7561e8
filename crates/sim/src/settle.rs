//! Progress: what must come about once faults heal, or once all but a few have.

use futures::future::try_join_all;
use plait_client::Error;
use plait_model::status::Status;
use plait_model::{NodeId, SiteId};

use crate::client::TIMEOUT;
use crate::{Conditions, Sim};

impl Sim {
    /// Ends every fault but wrong clocks and lost data.
    pub fn heal_everything(&self) {
        let mut world = self.world();
        world.heal_all();
        for node in world.nodes() {
            world.change(node, |conditions| {
                *conditions = Conditions { skew: conditions.skew, ..Conditions::default() }
            });
            world.start(node);
            world.set_paused(node, false);
        }
    }

    /// Requires that a write beside each of `nodes` can be flushed, if they are at several sites, and is
    /// then read beside all the others.
    pub async fn hand_around(&self, nodes: &[NodeId]) {
        let attempt = async || {
            let clients = try_join_all(nodes.iter().map(|&node| self.open(node))).await?;
            try_join_all(clients.iter().map(async |writer| {
                let (path, data) = (format!("probe/{}", writer.beside), format!("{:?}", self.now()));
                writer.put(&path, data.clone()).await?;
                if nodes.iter().any(|node| node.site != writer.beside.site) {
                    writer.flush(TIMEOUT).await?;
                }
                let token = writer.token().await?;
                try_join_all(clients.iter().map(async |reader| {
                    let reader = self.open(reader.beside).await?;
                    reader.wait_for(&token, TIMEOUT).await?;
                    reader.get(&path).await
                }))
                .await
            }))
            .await
        };
        self.insist("a hand-off", async || attempt().await.map(drop).map_err(|error| error.to_string()))
            .await;
    }

    /// Heals everything. Then requires that all sites come to show the same files, with every write that
    /// must survive, that they restore their copies and replicas, and that their status says so.
    pub async fn settle(&self) {
        self.heal_everything();
        let sites = self.world().sites();
        let healed = self.now();
        self.rescue_sites().await;
        self.insist("convergence", async || self.converged(&sites).await).await;
        self.world().recovery = self.now() - healed;
        self.repair_all().await;
        self.insist("convergence", async || self.converged(&sites).await).await;
    }

    /// Does for the sites what the limits of the promises leave to an operator.
    pub(crate) async fn rescue_sites(&self) {
        self.rescue_new_sites().await;
        self.comes_true(TIMEOUT, |world| !world.has_a_backup_on_trial()).await;
        let sites = self.world().sites();
        for site in sites {
            self.insist("a backup's missing records", async || self.give_up_on_backups(site).await).await;
        }
    }

    /// A backup does not bring back a rename of which every other copy is gone. The status must list it.
    async fn give_up_on_backups(&self, site: SiteId) -> Result<(), String> {
        let given_up = self.world().backups_given_up(site);
        if given_up.is_empty() {
            return Ok(());
        }
        let mut status = self.status_of(site).await?;
        status
            .missing
            .retain(|gap| given_up.iter().any(|(lane, at)| gap.lane == lane.to_string() && gap.from == *at));
        self.declare_lost(&status).await;
        Err(format!("{given_up:?}"))
    }

    /// A new site serves no reads below the bar. If the only site that had those bytes is destroyed first,
    /// it takes an operator.
    async fn rescue_new_sites(&self) {
        if self.world().has_lost_part_of_a_bar() {
            self.world().faults.count("new site left below the bar");
            self.repair_all().await;
        }
    }

    /// Retires the destroyed site, if any, and declares lost what went with it.
    async fn repair_all(&self) {
        let sites = self.world().sites();
        let listed = self.world().topology.sites.clone();
        for site in listed.iter().filter(|site| !site.retired && !sites.contains(&site.id)) {
            self.retire(site.id).await;
        }
        for &site in &sites {
            self.insist("repair", async || self.repaired(site).await).await;
        }
    }

    async fn converged(&self, sites: &[SiteId]) -> Result<(), String> {
        let open = async |&site| self.open(self.any_node_of(site)).await?.session.view().await;
        let readers = try_join_all(sites.iter().map(open)).await.map_err(|error| error.to_string())?;
        let views: Vec<_> = readers.iter().filter_map(|reader| reader.view().cloned()).collect();
        self.world().oracle.unconverged(&views).map_or(Ok(()), Err)?;
        let read_all = readers.iter().zip(&views).map(async |(reader, view)| {
            let files = reader.list("", true)?.collect().await?;
            let paths = files.iter().map(|file| &file.path);
            let mut result = reader.get_many(paths.clone()).await;
            let is_kept = |path: &&_| !self.world().oracle.may_have_freed(view, path);
            if matches!(result, Err(Error::Unavailable(_))) && !paths.clone().all(|path| is_kept(&path)) {
                result = reader.get_many(paths.filter(is_kept).collect::<Vec<_>>()).await;
            }
            match result {
                Err(Error::Lost(_)) if !self.world().topology.lost.is_empty() => Ok(()),
                result => result.map(drop),
            }
        });
        try_join_all(read_all).await.map(drop).map_err(|error: Error| error.to_string())
    }

    /// The status, having declared lost what it lists of a retired site. A gap in a lane that was still growing
    /// can take 10 s to be listed.
    pub(crate) async fn tend(&self, site: SiteId) -> Result<Status, String> {
        let status = self.status_of(site).await?;
        let has_lost_a_site = self.world().topology.sites.iter().any(|site| site.retired);
        if has_lost_a_site {
            self.declare_lost(&status).await;
        }
        Ok(status)
    }

    async fn repaired(&self, site: SiteId) -> Result<(), String> {
        let status = self.tend(site).await?;
        let short = self.world().short_of_copies(site);
        let sound = status.caught_up
            && status.index_complete
            && status.missing.is_empty()
            && status.nodes.iter().all(|node| node.has_room);
        if sound && status.short_of_copies_bytes == 0 && short.is_none() {
            Ok(())
        } else {
            Err(format!("short of {short:?}, and {status:?}"))
        }
    }
}
