//! A deployment directory together with the running cluster that it describes.
//!
//! A change goes to the directory first and to the cluster second, and starts only when the two agree.
//! So no version is ever given two meanings. A copy in `topology.sending` tells an interrupted change from an edit.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, select_ok, try_join_all};
use plait_client::{Direct, Error, Session};
use plait_model::access::Policy;
use plait_model::status::Status;
use plait_model::topology::{Member, Site, ZoneId};
use plait_model::{NodeId, Topology};
use plait_net::config::{ClientConfig, load_topology, save_topology};
use plait_net::deploy::{self, Deployment};
use tokio::time::timeout;

use super::zone::Zone;
use super::{changes, leftovers, room};
use crate::remote::{self, ANY_CONTAINER};

/// How long a site may take to answer before a command goes on without it.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub struct Cluster {
    dir: PathBuf,
    deployment: Deployment,
    sites: Vec<Reached>,
}

struct Reached {
    name: String,
    session: Session,
    topology: Topology,
}

impl Cluster {
    /// Locks the directory, and opens a session at every site that answers.
    pub async fn open(dir: &Path) -> Result<Self> {
        let mut cluster = Self { dir: dir.into(), deployment: Deployment::open(dir)?, sites: Vec::new() };
        cluster.reach().await?;
        Ok(cluster)
    }

    /// Like [`Self::open`], for a command that changes the topology. It first settles the change of one that was interrupted.
    pub async fn resume(dir: &Path) -> Result<Self> {
        let mut cluster = Self::open(dir).await?;
        let (written, running) = (cluster.written().clone(), cluster.running().clone());
        if written.version <= running.version
            || !load_topology(&cluster.sending()).is_ok_and(|it| it == written)
        {
            return Ok(cluster);
        }
        if changes::between(&running, &written)?.iter().all(|change| !change.risky) {
            eprintln!("plait: sending the change of an interrupted command first");
            cluster.install(written).await?;
        } else if running
            .live_sites()
            .all(|site| written.is_retired(site.id) || cluster.session(&site.name).is_ok())
        {
            // Its proof is stale, and no site that it was meant for has taken it.
            eprintln!("plait: dropping the change of an interrupted command first");
            cluster.prepare(Topology { version: written.version + 1, ..running })?;
            cluster.reach().await?;
            cluster.install(cluster.written().clone()).await?;
        } else {
            return Ok(cluster);
        }
        let installed = cluster.written().clone();
        cluster.sites.iter_mut().for_each(|site| site.topology.clone_from(&installed));
        Ok(cluster)
    }

    /// Opens new sessions, since sites may have come and gone while an operator thought.
    pub async fn reach(&mut self) -> Result<()> {
        let listed: Vec<_> = self.deployment.topology().live_sites().collect();
        self.sites.clear();
        let all = join_all(listed.iter().map(|site| reach(&self.dir, site))).await;
        for (site, reached) in listed.iter().zip(all) {
            match reached {
                Ok(reached) => self.sites.push(reached),
                Err(error) => eprintln!("plait: going on without {}: {error:#}", site.name),
            }
        }
        anyhow::ensure!(!self.sites.is_empty(), "no site answered");
        Ok(())
    }

    /// The directory's topology.
    pub fn written(&self) -> &Topology {
        self.deployment.topology()
    }

    /// The newest topology that any site runs.
    pub fn running(&self) -> &Topology {
        self.topologies().max_by_key(|topology| topology.version).expect("a site answered")
    }

    /// That of each site which answered.
    pub fn topologies(&self) -> impl Iterator<Item = &Topology> + Clone {
        self.sites.iter().map(|site| &site.topology)
    }

    /// The topology on which the directory and the cluster agree.
    pub fn agreed(&self) -> Result<Topology> {
        self.check_not_behind()?;
        if self.written().version > self.running().version {
            bail!(
                "{} has changes that the cluster lacks: run `plait admin apply` first",
                self.file().display()
            );
        }
        Ok(self.written().clone())
    }

    /// Fails unless the directory has all that the cluster has.
    pub fn check_not_behind(&self) -> Result<()> {
        let (written, running, file) = (self.written(), self.running(), self.file());
        if written.version < running.version {
            bail!(
                "{} has version {}, and the cluster runs version {}: run `plait admin pull` first",
                file.display(),
                written.version,
                running.version
            );
        }
        let differs = |site: &&Reached| site.topology.version == written.version && site.topology != *written;
        if let Some(site) = self.sites.iter().find(differs) {
            bail!(
                "{} differs from what {} runs under the same version: raise its version and run \
                 `plait admin apply` to keep it, or run `plait admin pull` to replace it",
                file.display(),
                site.name
            );
        }
        Ok(())
    }

    /// Makes `topology` the next version, in the directory and at every site that answered.
    pub async fn change(&mut self, mut topology: Topology) -> Result<()> {
        topology.check().map_err(anyhow::Error::msg)?;
        if topology != *self.written() {
            topology.version += 1;
        }
        self.install(topology).await
    }

    pub async fn install(&mut self, topology: Topology) -> Result<()> {
        self.check_delivery(&topology).await?;
        self.prepare(topology)?;
        let topology = self.written();
        let sites: Vec<_> = self.recipients(topology).collect();
        let outcomes = join_all(sites.iter().map(|site| send(&site.session, topology))).await;
        let accepted = outcomes.iter().any(Result::is_ok);
        for (site, outcome) in sites.iter().zip(outcomes) {
            if let Err(error) = outcome {
                eprintln!("plait: {} did not confirm version {}: {error}", site.name, topology.version);
            }
        }
        anyhow::ensure!(
            accepted,
            "the change is in {} only: `plait admin apply` sends it again, and `plait admin pull` drops it",
            self.file().display()
        );
        std::fs::remove_file(self.sending())?;
        self.deployment.note_applied()?;
        self.withdraw_removed_nodes().await
    }

    /// Sends the directory's topology to a site that answers and is behind, since a site tells only of the old copies that it
    /// knows to be old. Gives what it had until then.
    pub async fn bring_up_to_date(&mut self, name: &str) -> Result<Option<Topology>> {
        let written = self.agreed()?;
        let is_behind = |it: &&mut Reached| it.name == name && it.topology.version < written.version;
        let Some(site) = self.sites.iter_mut().find(is_behind) else { return Ok(None) };
        let lacks = || format!("{name} lacks version {} of the topology", written.version);
        send(&site.session, &written).await.with_context(lacks)?;
        Ok(Some(std::mem::replace(&mut site.topology, written)))
    }

    /// Gives the nodes the list by which clients refuse the keys of those that have left.
    async fn withdraw_removed_nodes(&self) -> Result<()> {
        self.deployment.withdraw_removed_nodes()?;
        let amendment = Policy { former_keys: self.deployment.policy()?.former_keys, ..Policy::default() };
        if amendment != Policy::default() {
            let reached = self.recipients(self.written()).next().context("no site answered")?;
            let identity =
                deploy::load_as_operator(&self.dir, &deploy::admin_file(&self.dir, &reached.name))?.identity;
            let members = self.written().site_named(&reached.name).into_iter().flat_map(Site::members);
            let send = async |(node, member): (NodeId, &Member)| {
                Direct::connect(&identity, &member.address, node).await?.amend(amendment.clone()).await
            };
            if !matches!(timeout(PATIENCE, select_ok(members.map(|it| Box::pin(send(it))))).await, Ok(Ok(_)))
            {
                eprintln!(
                    "plait: clients may accept the keys of removed nodes until `plait admin apply` succeeds"
                );
            }
        }
        Ok(())
    }

    /// A retired site would stop before it had told anyone, so it hears from the others.
    fn recipients(&self, new: &Topology) -> impl Iterator<Item = &Reached> {
        self.sites.iter().filter(|site| new.site_named(&site.name).is_some_and(|it| !it.retired))
    }

    /// Fails if it is known that `new` could not reach every site that stays.
    pub async fn check_delivery(&self, new: &Topology) -> Result<()> {
        anyhow::ensure!(
            self.recipients(new).next().is_some(),
            "only a site that this retires has answered: run the command where it reaches one that stays"
        );
        self.check_room(new).await?;
        self.check_way_back(new).await
    }

    /// Fails if a site that the older ones have yet to hear of is too small for their data.
    async fn check_room(&self, new: &Topology) -> Result<()> {
        for site in new.sites_of(ZoneId::DEFAULT) {
            let is_older = |it: &&Reached| {
                new.sites_of(ZoneId::DEFAULT).any(|old| old.name == it.name && old.id < site.id)
            };
            let older = Vec::from_iter(self.sites.iter().filter(is_older));
            let is_new = !older.is_empty() && older.iter().all(|it| it.topology.site(site.id).is_none());
            if let (true, Ok(session)) = (is_new, self.session(&site.name)) {
                let others = try_join_all(older.iter().map(|it| it.session.status())).await?;
                room::check_running(&session.status().await?, site.remote_copies, &others).with_context(
                    || {
                        format!(
                            "{} was not added; {} (to drop it, stop it and run `plait admin pull`)",
                            site.name,
                            room::ADVICE
                        )
                    },
                )?;
            }
        }
        Ok(())
    }

    /// Fails if a site has a majority, and would lose that to nodes which `new` adds and which do not run.
    pub async fn check_growth(&self, new: &Topology) -> Result<()> {
        for site @ Site { name, .. } in new.live_sites() {
            let reached = self.sites.iter().find(|it| it.name == *name);
            let topology = reached.map_or(self.running(), |it| &it.topology);
            let Some(was) = topology.site_named(name) else { continue };
            if site.member_ids().all(|node| topology.member(node).is_some()) {
                continue;
            }
            let running = match reached {
                Some(_) => self.main().running_nodes(site).await?,
                // No other site can ask the new nodes. They join by themselves once all of them run.
                None => leftovers::find(&self.main(), was).await?.old_copies.into_keys().collect(),
            };
            let has_majority = |site: &Site| {
                2 * site.member_ids().filter(|it| running.contains(it)).count() > site.member_ids().count()
            };
            anyhow::ensure!(
                has_majority(site) || !has_majority(was),
                "only {} of the {} nodes of {name} answer, so it would give no views: start the new ones first",
                running.len(),
                site.member_ids().count()
            );
        }
        Ok(())
    }

    /// An outbound-only site hears of a change only through gateways that it already dials, unless it is told here.
    async fn check_way_back(&self, new: &Topology) -> Result<()> {
        let old = self.running();
        let dialler = old.wan.outbound_only.and_then(|site| new.site(site)).filter(|site| !site.retired);
        let Some(Site { id, name, .. }) = dialler.filter(|site| self.session(&site.name).is_err()) else {
            return Ok(());
        };
        let keeps_one =
            |site: &Site| old.gateways(site.id).any(|it| new.gateways(site.id).any(|kept| kept == it));
        if new.live_sites().any(|site| site.id != *id && keeps_one(site)) {
            return Ok(());
        }
        let statuses = self.statuses().await?;
        anyhow::ensure!(
            !statuses
                .iter()
                .flat_map(|status| &status.links)
                .any(|link| link.site == *name && link.reachable),
            "{name} is outbound only and would never hear of this: add the new gateway first, and then drop the old"
        );
        Ok(())
    }

    fn sending(&self) -> PathBuf {
        self.dir.join("topology.sending")
    }

    fn prepare(&mut self, topology: Topology) -> Result<()> {
        save_topology(&self.sending(), &topology)?;
        self.save(topology)
    }

    pub fn save(&mut self, topology: Topology) -> Result<()> {
        Ok(self.deployment.set_topology(topology)?)
    }

    pub fn session(&self, site: &str) -> Result<Session> {
        let reached = self.sites.iter().find(|reached| reached.name == site);
        reached.map(|reached| reached.session.clone()).with_context(|| format!("{site} did not answer"))
    }

    /// Every site, through the nodes that keep the topology.
    pub fn main(&self) -> Zone {
        let (dir, cluster) = (self.dir.clone(), self.written().clone());
        let session = |it: &Reached| {
            Some((cluster.site_named(&it.name).filter(|site| !site.retired)?.id, it.session.clone()))
        };
        let sessions = self.sites.iter().filter_map(session).collect();
        Zone { dir, id: ZoneId::DEFAULT, departure: None, topology: cluster.clone(), cluster, sessions }
    }

    /// The zone as the directory has it now.
    pub async fn zone(&self, id: ZoneId) -> Zone {
        let mut zone = Zone { id, topology: self.written().zone_topology(id), ..self.main() };
        if id == ZoneId::DEFAULT {
            zone.sessions.retain(|&site, _| self.written().id_in(id, site).is_some());
            return zone;
        }
        let open = async |site: &Site| match zone.session_in(site, ANY_CONTAINER).await {
            Ok(session) => Some((site.id, session)),
            Err(error) => {
                eprintln!("plait: going on without {}: {:#}", site.name, zone.blame::<()>(Err(error)).err()?);
                None
            }
        };
        let sessions =
            join_all(zone.topology.live_sites().filter(|it| self.session(&it.name).is_ok()).map(open)).await;
        Zone { sessions: sessions.into_iter().flatten().collect(), ..zone }
    }

    /// The zones that have containers: all of them, or those of one site.
    pub async fn zones(&self, site: Option<&str>) -> Vec<Zone> {
        let ids = [ZoneId::DEFAULT].into_iter().chain(self.written().zones().map(|(id, _)| id));
        let is_meant =
            |&id: &ZoneId| self.written().sites_of(id).any(|it| site.is_none_or(|site| site == it.name));
        join_all(ids.filter(is_meant).map(|id| self.zone(id))).await
    }

    /// The account of every site that answered, for each of its zones.
    pub async fn statuses(&self) -> Result<Vec<Status>> {
        Ok(try_join_all(self.zones(None).await.iter().map(Zone::statuses)).await?.concat())
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn file(&self) -> PathBuf {
        self.dir.join("topology.toml")
    }
}

/// Opens an administrative session at one site.
pub async fn connect(dir: &Path, site: &Site) -> Result<Session> {
    remote::connect(&operator_config(dir, site)?, ANY_CONTAINER, PATIENCE).await
}

pub fn operator_config(dir: &Path, site: &Site) -> Result<ClientConfig> {
    let mut config = deploy::load_as_operator(dir, &deploy::admin_file(dir, &site.name))?;
    // The file lists the nodes that the site began with.
    config.nodes = site.members().map(|(_, member)| member.address.clone()).collect();
    Ok(config)
}

async fn reach(dir: &Path, site: &Site) -> Result<Reached> {
    let session = connect(dir, site).await?;
    Ok(Reached { name: site.name.clone(), topology: session.topology().await?, session })
}

async fn send(session: &Session, topology: &Topology) -> Result<(), Error> {
    match session.reconfigure(topology.clone()).await {
        // It may have come from another site meanwhile.
        Err(Error::Invalid(_)) if session.topology().await? == *topology => Ok(()),
        outcome => outcome,
    }
}
