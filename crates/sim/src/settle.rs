//! Progress: what must come about once faults heal, or once all but a few have.

use futures::future::try_join_all;
use plait_client::Error;
use plait_model::status::Status;
use plait_model::{NodeId, SiteId};

use crate::client::TIMEOUT;
use crate::oracle::Excuse;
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

    /// Requires that a write, a rename and a snapshot beside each of `nodes` can be flushed, if they are at
    /// several sites, and that the file is then read beside all the others.
    pub async fn hand_around(&self, nodes: &[NodeId]) {
        let attempt = async || {
            let clients = try_join_all(nodes.iter().map(|&node| self.open(node))).await?;
            try_join_all(clients.iter().map(async |writer| {
                let [draft, path] = ["draft", "probe"].map(|dir| format!("{dir}/{}", writer.beside));
                writer.put(&draft, format!("{:?}", self.now())).await?;
                writer.rename(&draft, &path).await?;
                let snapshot = format!("probe{}", self.random(0..u64::MAX));
                writer.session.create_snapshot(&snapshot).await?;
                writer.session.delete_snapshot(&snapshot).await?;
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
        let tended = async || {
            let Err(error) = attempt().await else { return Ok(()) };
            // A site that restarts can learn of a loss that nobody had noticed.
            for node in nodes.iter().filter(|_| self.world().oracle.has_lost_data()) {
                self.tend(node.site).await?;
            }
            Err(error.to_string())
        };
        self.insist("a hand-off", tended).await;
    }

    /// Heals everything. Then requires that all sites come to show the same files, with every write that
    /// must survive, that they restore their copies and replicas, and that their status says so.
    pub async fn settle(&self) {
        self.heal_everything();
        let sites = self.world().sites();
        let healed = self.now();
        self.rescue_sites().await;
        self.insist("convergence", async || self.converged(&sites, false).await).await;
        self.world().recovery = self.now() - healed;
        self.repair_all().await;
        self.insist("convergence", async || self.converged(&sites, true).await).await;
        for site in sites {
            self.check_lost(site).await;
        }
    }

    /// Calls the operator if injected faults have left work that only an operator can do: a last copy is gone, or
    /// the one site that is left cannot know its own past, or has yet to get the past of the cluster.
    pub(crate) async fn rescue_sites(&self) {
        // A new cluster waits for all its sites.
        let nodes = self.world().nodes();
        if nodes.into_iter().all(|node| self.world().is_blank(node)) {
            self.retire_destroyed().await;
        }
        let is_needed = {
            let world = self.world();
            let is_in_doubt = matches!(world.sites()[..], [site] if world.oracle.has_held(Excuse::Reads(site), world.now()));
            world.oracle.has_lost_sealed_data()
                || world.oracle.awaits_a_stranded_write()
                || world.oracle.has_acknowledged_freed_bytes()
                || is_in_doubt
                || (world.has_only_added_sites() && !world.oracle.has_flushed_data())
        };
        if is_needed {
            self.world().faults.count("operator called");
            self.repair_all().await;
        }
    }

    /// Retires the destroyed site, if any, and declares lost what went with it.
    async fn repair_all(&self) {
        let sites = self.world().sites();
        self.retire_destroyed().await;
        let repaired = async || {
            // One site's gap can hold up another.
            let mut result = Ok(());
            for &site in &sites {
                result = result.and(self.repaired(site).await);
            }
            result
        };
        self.insist("repair", repaired).await;
    }

    async fn converged(&self, sites: &[SiteId], repaired: bool) -> Result<(), String> {
        let open = async |&site| {
            let client = self.open(self.any_node_of(site)).await?;
            Ok::<_, Error>((client.session.view().await?, client))
        };
        let readers = try_join_all(sites.iter().map(open)).await.map_err(|error| error.to_string())?;
        let views: Vec<_> = readers.iter().filter_map(|(reader, _)| reader.view().cloned()).collect();
        self.world().oracle.unconverged(&views, repaired).map_or(Ok(()), Err)?;
        let read_all = readers.iter().zip(&views).map(async |((reader, client), view)| {
            let files = client.list(reader, "", true).await?;
            try_join_all(files.iter().map(async |file| match client.get_many(reader, &[&file.path]).await {
                Err(error) => match (&error, self.world().oracle.has_lost_bytes(view, &file.path)) {
                    (Error::Lost(_), (true, _)) | (Error::Unavailable(_), (_, true)) => Ok(()),
                    _ => Err(error),
                },
                Ok(_) => Ok(()),
            }))
            .await
        });
        try_join_all(read_all).await.map(drop).map_err(|error: Error| error.to_string())
    }

    /// The status, having declared lost what it lists, if anything is really gone. A gap in a lane that was still growing
    /// can take 10 s to be listed.
    pub(crate) async fn tend(&self, site: SiteId) -> Result<Status, String> {
        let status = self.status_of(site).await?;
        // The site must catch up beside lanes that have ended. Then they are let in, so that no last check excuses them.
        let of_ended: usize = status.ended.iter().map(|lane| lane.missing.len()).sum();
        if !self.end_lanes(&status).await && (status.caught_up || status.absent().count() > of_ended) {
            if status.caught_up && !status.ended.is_empty() {
                self.check_lost(site).await;
            }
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
            && status.gaps.is_empty()
            && status.ended.is_empty()
            && status.nodes.iter().all(|node| node.has_room);
        if sound && status.short_of_copies_bytes == 0 && short.is_none() {
            Ok(())
        } else {
            Err(format!("short of {short:?}, and {status:?}"))
        }
    }
}
