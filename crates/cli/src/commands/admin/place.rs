//! `plait admin place`: names the sites that keep a container.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok, try_join_all};
use plait_model::status::Inventory;
use plait_model::topology::{self, MembershipState, Site, ZoneId};
use plait_model::{Container, NodeId, SiteId, Topology};
use plait_net::deploy::next_time;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, PATIENCE};
use super::zone::Zone;
use super::{Confirm, Place, Wait, nodes, proof, room, sites};
use crate::interrupt::unless_interrupted;
use crate::remote::parse_container;
use crate::show;

/// How long nodes have to take a change up, and sites to catch up with one that is to leave.
const SPREADING: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);
const KEEPS: &str = "keeps its copies, for `plait lost`, until you pass --delete-old-copies";

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    place: Place,
    /// The container, or several that are to have the same sites
    #[arg(value_name = "CONTAINER", required = true, value_delimiter = ',', value_parser = parse_container)]
    containers: Vec<Container>,
    /// All the sites that are to keep it from now on. One that is taken away deletes its copies
    #[arg(long, value_name = "SITE,...", required = true, value_delimiter = ',')]
    sites: Vec<String>,
    /// Share the placement with no other container, so that its sites can later change alone
    #[arg(long)]
    separate: bool,
    /// Take a site away even if it does not answer, or has writes that the others lack. It then keeps its copies
    #[arg(long)]
    force: bool,
    /// Delete the copies that this site kept when it was taken away. Writes that only it has are lost
    #[arg(long, value_name = "SITE", conflicts_with_all = ["force", "separate"])]
    delete_old_copies: Option<String>,
    #[command(flatten)]
    confirm: Confirm,
    #[command(flatten)]
    wait: Wait,
}

fn listed<'a>(containers: impl IntoIterator<Item = &'a Container>, between: &str) -> String {
    Vec::from_iter(containers.into_iter().map(Container::as_str)).join(between)
}

fn site_ids(topology: &Topology, zone: ZoneId) -> BTreeSet<SiteId> {
    topology.sites_of(zone).map(|site| site.id).collect()
}

/// Repeats `check` until it passes, or its time is up.
async fn eventually<T>(check: impl AsyncFn() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match check().await {
            Err(_) if began.elapsed() < SPREADING => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let mut cluster = Cluster::resume(&self.place.dir).await?;
        let mut topology = cluster.agreed()?;
        let sites = self.sites.iter().map(|name| Ok(sites::find(&mut topology, name.trim())?.id));
        let (sites, names) = (sites.collect::<Result<BTreeSet<_>>>()?, listed(&self.containers, ", "));
        let zone = topology.zone_of(self.containers[0].as_str());
        ensure!(
            self.containers.iter().all(|it| topology.zone_of(it.as_str()) == zone),
            "{names} do not share a placement now: give each in a command of its own"
        );
        if let Some(name) = &self.delete_old_copies {
            ensure!(
                zone.is_placed() && site_ids(&topology, zone) == sites,
                "--delete-old-copies can change no sites: give --sites the present placement of {names}"
            );
            return self.delete_old_copies(&mut cluster, zone, name).await;
        }
        let zone = match zone {
            ZoneId::DEFAULT => self.place(&mut cluster, &sites).await?,
            zone => self.change_sites(&mut cluster, zone, &sites).await.map(|()| zone)?,
        };
        let zone = cluster.zone(zone).await;
        show::line(format_args!("placed {names} at {}", zone.cluster.site_names(zone.id)))?;
        nodes::settle_zones(cluster, vec![zone], None, &self.wait).await
    }

    /// The next version of `topology`, with the containers in a zone of these sites.
    fn placed_in(&self, topology: &Topology, sites: &BTreeSet<SiteId>) -> Topology {
        let mut placed = Topology { version: topology.version + 1, ..topology.clone() };
        let is_open =
            |(id, zone): &(ZoneId, &topology::Zone)| !zone.is_separate && site_ids(topology, *id) == *sites;
        let shared = topology.zones().find(is_open).filter(|_| !self.separate);
        match shared.and_then(|(id, _)| placed.zone_mut(id)) {
            Some(zone) => zone.containers.extend(self.containers.iter().cloned()),
            None => placed.placement.zones.push(topology::Zone {
                since: placed.version,
                containers: self.containers.iter().cloned().collect(),
                is_separate: self.separate,
                sites: sites.iter().map(|&site| site.into()).collect(),
                ..Default::default()
            }),
        }
        placed.placement.pending.retain(|it| !self.containers.contains(it));
        placed
    }

    /// Closes the containers to writes everywhere, makes sure that they have none, and only then places them.
    async fn place(&self, cluster: &mut Cluster, sites: &BTreeSet<SiteId>) -> Result<ZoneId> {
        let names = listed(&self.containers, ", ");
        self.placed_in(cluster.written(), sites).check().map_err(anyhow::Error::msg)?;
        let close = async {
            let everywhere = cluster.zone(ZoneId::DEFAULT).await;
            self.check_unwritten(&everywhere).await?;
            check_heard(&everywhere).await?;
            let mut closed = cluster.written().clone();
            closed.placement.pending.extend(self.containers.iter().cloned());
            cluster.change(closed).await?;
            let inventories = in_force(&everywhere, cluster.written().version).await?;
            let mut uploading =
                inventories.iter().flat_map(|it| it.nodes.values()).flat_map(|it| &it.uploading);
            if let Some(container) = uploading.find(|it| self.containers.contains(it)) {
                bail!("{container} has been written: an upload is under way, and its bytes go to every site");
            }
            eventually(async || check_arrived(&everywhere, &inventories).await).await?;
            self.check_unwritten(&everywhere).await.map(|()| everywhere)
        };
        let everywhere = match unless_interrupted(close).await.flatten() {
            Ok(everywhere) => everywhere,
            Err(error) => {
                let mut open = cluster.written().clone();
                open.placement.pending.retain(|it| !self.containers.contains(it));
                if open != *cluster.written()
                    && let Err(error) = cluster.change(open).await
                {
                    eprintln!(
                        "plait: {names} may take no writes until `plait admin apply` succeeds: {error:#}"
                    );
                }
                return Err(error.context(format!("did not place {names}")));
            }
        };
        cluster.install(self.placed_in(cluster.written(), sites)).await?;
        let (topology, first) = (cluster.written(), self.containers[0].as_str());
        let finish = async {
            in_force(&everywhere, topology.version).await?;
            let zone = cluster.zone(topology.zone_of(first)).await;
            // Its disks are current, since it has just begun. Otherwise it would wait for any node that is down.
            let new = zone.sessions.values().filter(|_| zone.topology.version == 1);
            try_join_all(new.map(|session| session.vouch())).await?;
            anyhow::Ok(zone.id)
        };
        finish
            .await
            .with_context(|| format!("the placement of {names} is not confirmed: run the command again"))
    }

    async fn check_unwritten(&self, everywhere: &Zone) -> Result<()> {
        for container in &self.containers {
            let reached =
                everywhere.topology.live_sites().filter(|site| everywhere.sessions.contains_key(&site.id));
            let was_written = reached.map(async |site| {
                let session = everywhere.session_in(site, container.as_str()).await?;
                let answer = async {
                    session.await_site().await?;
                    anyhow::Ok(
                        session.was_written().await? || !session.lost().await?.next_page().await?.is_empty(),
                    )
                };
                answer
                    .await
                    .with_context(|| format!("{} cannot say whether {container} has been written", site.name))
            });
            ensure!(
                !try_join_all(was_written).await?.contains(&true),
                "{container} has been written, if only by an unfinished upload, so every site has its data. To move \
                 that, place a new container, copy with `plait cp -r --flush plait://{container}/ plait://NEW/`, and delete the old files"
            );
        }
        Ok(())
    }

    async fn change_sites(&self, cluster: &mut Cluster, id: ZoneId, sites: &BTreeSet<SiteId>) -> Result<()> {
        let mut topology = cluster.written().clone();
        let present = site_ids(&topology, id);
        let placed = topology.zone_mut(id).expect("it has the containers");
        let others = listed(placed.containers.iter().filter(|it| !self.containers.contains(it)), ", ");
        ensure!(
            others.is_empty() || (present == *sites && !self.separate),
            "that would change the placement of {others} too, so nothing was changed. Name them all ({}), or copy the \
             files to a new container that is placed with --separate",
            listed(&placed.containers, ",")
        );
        placed.is_separate |= self.separate;
        placed.sites.extend(sites.difference(&present).map(|&site| topology::Membership::from(site)));
        // An earlier run may have been killed.
        placed.reopen();
        let answering = cluster.main().sessions;
        let zone = cluster.zone(id).await;
        for site in sites.difference(&present).filter_map(|&site| topology.site(site)) {
            let holders = zone.all_statuses().await?;
            ensure!(
                present.is_empty() || holders.iter().any(|it| it.publishing && !it.floor.unreached),
                "{} was not added: no site that has the data answers, so it may not fit",
                site.name
            );
            room::check_running(&cluster.main().status(site).await?, site.remote_copies, &holders)
                .with_context(|| format!("{} was not added", site.name))?;
        }
        cluster.change(topology).await?;
        // No other could be proved dispensable while a silent one is left.
        let mut leaving = Vec::from_iter(present.difference(sites).copied());
        leaving.sort_by_key(|site| answering.contains_key(site));
        for site in leaving {
            self.take_away(cluster, id, site).await?;
        }
        // Until it has been written, a node outside that lacked the placement could still take its writes.
        let zone = cluster.zone(if present == *sites { ZoneId::DEFAULT } else { id }).await;
        match in_force(&zone, cluster.written().version).await {
            Err(error) if present != *sites => eprintln!("plait: the nodes pass the change on: {error:#}"),
            confirmed => drop(confirmed.context("the placement is not confirmed")?),
        }
        Ok(())
    }

    /// The only step that deletes copies with no proof that another site has them.
    async fn delete_old_copies(&self, cluster: &mut Cluster, id: ZoneId, name: &str) -> Result<()> {
        let mut topology = cluster.written().clone();
        let site = sites::find(&mut topology, name)?.id;
        let placed = topology.zone_mut(id).expect("it has the containers");
        let names = placed.names();
        ensure!(
            placed.containers.iter().all(|it| self.containers.contains(it)),
            "{names} share their copies, so nothing was deleted. Name them all ({})",
            listed(&placed.containers, ",")
        );
        let old = Vec::from_iter(placed.sites.iter_mut().filter(|it| it.site == site && it.has_left()));
        ensure!(!old.is_empty(), "{name} has not been taken away from {names}, so it has no old copies");
        old.into_iter().for_each(|it| it.state = MembershipState::Wiped);
        ensure!(
            cluster.main().sessions.contains_key(&site),
            "{name} does not answer, so nothing was deleted: bring it back, and save what `plait lost` lists there"
        );
        let departures = |it: &Topology| it.departures(site).filter(|(it, _)| it.zone == id).count();
        let known = cluster.bring_up_to_date(name).await?;
        ensure!(
            known.is_none_or(|known| departures(&known) >= departures(cluster.written())),
            "{name} has only now heard that it was taken away, so nothing was deleted: save what `plait lost` lists \
             there, and run the command again"
        );
        self.confirm.ask(&format!(
            "Delete the old copies of {names} at {name}? Writes that only that site has are lost; `plait lost` there \
             lists them."
        ))?;
        cluster.reach().await?;
        cluster.agreed()?;
        cluster.change(topology).await?;
        show::line(format_args!("{name} deletes its old copies of {names}"))
    }

    async fn take_away(&self, cluster: &mut Cluster, id: ZoneId, site: SiteId) -> Result<()> {
        let name = &cluster.written().site(site).expect("it is in the zone").name.clone();
        let entry = usize::from(cluster.written().id_in(id, site).expect("it is in the zone").0);
        let with_state = |state| {
            let mut topology = cluster.written().clone();
            topology.zone_mut(id).expect("it has the containers").sites[entry].state = state;
            topology
        };
        let [open, closed, mut left] =
            [MembershipState::Active, MembershipState::Closed, MembershipState::Left].map(with_state);
        let zones = [cluster.zone(id).await];
        if self.force {
            let others = || zones[0].topology.live_sites().filter(|site| site.name != *name);
            let any_serves =
                async || select_ok(others().map(|it| Box::pin(check_serves(&zones[0], it)))).await.map(drop);
            eventually(any_serves)
                .await
                .with_context(|| format!("will not take {name} away while no other site serves"))?;
        } else if self.wait.wait {
            nodes::await_copies(&zones[0], None, &self.wait).await?;
        }
        let prove = async {
            for node in zones[0].status(zones[0].site(name)?).await?.nodes.iter().filter(|it| !it.up) {
                eprintln!("plait: {} is down, so it {KEEPS}", node.name);
            }
            eventually(async || check_dispensable(&zones[0], name).await).await?;
            zones[0].inventory(zones[0].site(name)?.id).await
        };
        match prove.await {
            Ok(inventory) => {
                // The cut's time follows the fastest clock, which a restored site may never have heard of.
                left.zone_mut(id).expect("it has the containers").sites[entry].left_at =
                    inventory.cut.time.clamp(1, next_time(0));
                // Nodes that have been closed delete their copies, so nothing overrides this proof.
                let closing = sites::close_for_good(cluster, &zones, name, open, closed);
                closing.await.with_context(|| format!("did not take {name} away"))?;
            }
            Err(error) if self.force => eprintln!("plait: {error:#}; so {name} {KEEPS}"),
            Err(error) => return Err(error.context(format!("will not take {name} away without --force"))),
        }
        cluster.change(Topology { version: cluster.written().version, ..left }).await
    }
}

async fn check_serves(zone: &Zone, site: &Site) -> Result<()> {
    let status = zone.status(site).await?;
    ensure!(
        status.publishing && !status.floor.unreached,
        "{} has yet to catch up; try again when it has",
        site.name
    );
    Ok(())
}

async fn check_dispensable(zone: &Zone, name: &str) -> Result<()> {
    for site in zone.topology.live_sites().filter(|site| site.name != name) {
        check_serves(zone, site).await?;
    }
    proof::retirement(zone, &zone.inventory(zone.site(name)?.id).await?).await
}

/// Fails if a node may be running and does not answer. One that is stopped learns of the placement before it ships.
async fn check_heard(zone: &Zone) -> Result<Vec<Inventory>> {
    let (topology, inventories) = (&zone.topology, proof::inventories(zone, None).await?);
    let may_run = async |node: NodeId| {
        let connection = timeout(PATIENCE, TcpStream::connect(&topology.member(node)?.address)).await;
        (!matches!(connection, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused))
            .then_some(node)
    };
    for (site, inventory) in topology.live_sites().zip(&inventories) {
        ensure!(!inventory.nodes.is_empty(), "{} does not answer, and every site must", site.name);
        let unheard = Vec::from_iter(
            join_all(inventory.silent(topology).into_iter().map(may_run)).await.into_iter().flatten(),
        );
        if !unheard.is_empty() {
            bail!(
                "{} may be running, and did not answer: bring that back, stop it or remove it",
                proof::names(topology, &unheard)
            );
        }
    }
    Ok(inventories)
}

/// Waits until every running node has that version on its disk.
async fn in_force(zone: &Zone, version: u64) -> Result<Vec<Inventory>> {
    eventually(async || {
        let inventories = check_heard(zone).await?;
        let behind =
            inventories.iter().flat_map(|it| &it.nodes).filter(|(_, it)| it.topology_version < version);
        let behind = Vec::from_iter(behind.map(|(&node, _)| node));
        ensure!(
            behind.is_empty(),
            "{} has yet to store version {version}",
            proof::names(&zone.topology, &behind)
        );
        Ok(inventories)
    })
    .await
}

/// A site behind gateways cannot be asked what it has written, so that must have come to one that can.
async fn check_arrived(zone: &Zone, inventories: &[Inventory]) -> Result<()> {
    for (site, far) in
        zone.topology.live_sites().zip(inventories).filter(|it| !zone.sessions.contains_key(&it.0.id))
    {
        let hiding = far.hiding(&zone.topology);
        ensure!(
            hiding.is_empty(),
            "{} may hold writes that no other node has",
            proof::names(&zone.topology, &hiding)
        );
        let near = zone.inventory(*zone.sessions.keys().next().context("no site answered")?).await?.cut;
        let shown = far.cut.lanes.iter().map(|(&lane, it)| (lane, it.upto));
        let mut ends = shown.chain(far.nodes.values().flat_map(|it| it.authored.clone()));
        ensure!(
            ends.all(|(lane, end)| near.upto(lane) >= end),
            "the writes of {} have yet to arrive",
            site.name
        );
    }
    Ok(())
}
