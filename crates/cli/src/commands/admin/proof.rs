//! The proof that a command destroys no last copy. It is asked of the disks' own nodes, and what is unknown is a refusal.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use plait_model::ranges::LaneRanges;
use plait_model::status::{Holdings, Inventory, inventory};
use plait_model::topology::{Lost, Site};
use plait_model::{NodeId, SiteId, Topology};

use super::leftovers;
use super::zone::Zone;

/// How long copies that are on their way may take.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a node may take to check its compacted copies, as it does after each declared loss.
const CHECKING: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);

pub fn size(ranges: &LaneRanges) -> ByteSize {
    ByteSize(ranges.iter().map(|(_, range)| range.end - range.start).sum())
}

pub fn names(topology: &Topology, nodes: &[NodeId]) -> String {
    nodes.iter().map(|&node| topology.node_name(node)).collect::<Vec<_>>().join(", ")
}

/// An inventory of each live site, but for `leaving`.
pub async fn inventories(zone: &Zone, leaving: Option<SiteId>) -> Result<Vec<Inventory>> {
    let sites = zone.topology.live_sites().filter(|site| Some(site.id) != leaving);
    try_join_all(sites.map(|site| zone.inventory(site.id))).await
}

fn silent(topology: &Topology, sites: &[Inventory]) -> Vec<NodeId> {
    sites.iter().flat_map(|site| site.silent(topology)).collect()
}

fn those(sites: &[Inventory], is_meant: impl Fn(&Holdings) -> bool) -> Vec<NodeId> {
    sites.iter().flat_map(|site| &site.nodes).filter(|(_, it)| is_meant(it)).map(|(&node, _)| node).collect()
}

/// The node's site must have all that the node has, or may have, without it.
pub async fn removal(zone: &Zone, node: NodeId) -> Result<()> {
    let (topology, mut site) = (&zone.topology, zone.inventory(node.site).await?);
    let hiding = site.hiding(topology);
    if hiding.contains(&node) {
        let why = if hiding.len() > 1 { "two machines are silent" } else { "another has restarted since" };
        bail!("{why}, so {} may hold the only copy of an acknowledged write", names(topology, &hiding));
    }
    let mut short = site.kept(topology);
    if let Some(own) = site.nodes.get(&node) {
        short = short.clone().without(&short.without(&own.traces().collect()));
    }
    let deadline = Instant::now() + PATIENCE;
    loop {
        short = short.without(&site.copies(Some(node)));
        if short.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "it may hold its site's only copy of {}; `plait admin drain --wait` makes others",
            size(&short)
        );
        tokio::time::sleep(POLL).await;
        site = zone.inventory(node.site).await?;
    }
}

/// Unless the site is silent, two of the others must have all that it has, or the only other. A flush may have counted on
/// any of it.
pub async fn retirement(zone: &Zone, leaving: &Inventory) -> Result<()> {
    let topology = &zone.topology;
    let site @ Site { name, .. } = topology.site(leaving.site).context("it is not in the topology")?;
    if leaving.nodes.is_empty() {
        let statuses = zone.all_statuses().await?;
        let is_heard = statuses.iter().flat_map(|it| &it.links).any(|it| it.site == *name && it.reachable);
        ensure!(!is_heard, "another site hears it, but its nodes do not say what they hold");
        let running = zone.running_nodes(site).await?;
        ensure!(running.is_empty(), "{} may hold writes that no other site has", names(topology, &running));
        return Ok(());
    }
    ensure!(topology.live_sites().count() > 1, "no other site keeps that: add one with `plait admin place`");
    let staying = topology.live_sites().filter(|other| other.id != site.id);
    ensure!(
        staying.map(|other| usize::from(other.remote_copies)).sum::<usize>() >= 2,
        "its data would be left on one disk: set remote_copies = 2 at the other site, and run `plait admin apply --wait`"
    );
    let hiding = leaving.hiding(topology);
    ensure!(hiding.is_empty(), "{} may hold writes that no other site has", names(topology, &hiding));
    let (kept, deadline) = (leaving.kept(topology), Instant::now() + PATIENCE);
    loop {
        let others = inventories(zone, Some(leaving.site)).await?;
        let [only_here, short] =
            [1, others.len().min(2)].map(|it| inventory::short_of_sites(&kept, &others, it));
        if short.is_empty() {
            return Ok(());
        } else if Instant::now() > deadline {
            let unheard = match &silent(topology, &others)[..] {
                [] => String::new(),
                silent => format!(" ({} did not answer)", names(topology, silent)),
            };
            match only_here.is_empty() {
                true => bail!(
                    "it has {} that only one other site has{unheard}: let the others catch up",
                    size(&short)
                ),
                false => bail!(
                    "it has {} that no other site has{unheard}: stop its writers and let the others catch up",
                    size(&only_here)
                ),
            }
        }
        tokio::time::sleep(POLL).await;
    }
}

/// What a site holds once it has closed. Unlike a silent one, it must say so: it has just been running.
pub async fn closed_inventory(zone: &Zone, site: SiteId) -> Result<Inventory> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let inventory = zone.inventory(site).await?;
        if !inventory.nodes.is_empty() && inventory.nodes.values().all(|holdings| holdings.is_closed) {
            return Ok(inventory);
        }
        ensure!(Instant::now() < deadline, "its nodes do not say that they have stopped taking writes");
        tokio::time::sleep(POLL).await;
    }
}

/// The parts of `listed` that no node has. Unless `force`, every node of every site must say so.
pub async fn loss(main: &Zone, zone: &Zone, listed: LaneRanges, force: bool) -> Result<Vec<Lost>> {
    let (topology, began) = (&zone.topology, Instant::now());
    // A node knows that it lacks bytes only once it has sought them, which may be after the status has listed them.
    let (sites, lost, unsure) = loop {
        let sites = inventories(zone, None).await?;
        let lost = inventory::held_nowhere(listed.clone(), &sites);
        let unsure = those(&sites, |holdings| !holdings.may_have(&lost).is_empty());
        let is_known = listed.clone().without(&lost).is_empty() || began.elapsed() > PATIENCE;
        if (is_known && unsure.is_empty()) || began.elapsed() > CHECKING {
            break (sites, lost, unsure);
        }
        tokio::time::sleep(POLL).await;
    };
    ensure!(!lost.is_empty(), "some node has a copy of all of that, so nothing was declared lost");
    let silent = silent(topology, &sites);
    ensure!(
        force || silent.is_empty(),
        "{} did not answer, and may hold a copy: bring that back, remove or retire it, or pass --force",
        names(topology, &silent)
    );
    ensure!(
        force || unsure.is_empty(),
        "{} has yet to check its copy, and may hold those bytes: try again, or pass --force",
        names(topology, &unsure)
    );
    let damaged = those(&sites, |holdings| lost.clone().without(&holdings.scraps) != lost);
    ensure!(
        force || damaged.is_empty(),
        "{} may still serve files from a damaged copy: save what can be read, and pass --force",
        names(topology, &damaged)
    );
    if !force {
        for old in leftovers::old_copies_of(main, zone.id).await? {
            old.blame(absence(&old, &lost).await)?;
        }
    }
    Ok(inventory::declaration(&lost, &sites))
}

/// Old copies ship nothing, so the zone waits in vain for what they have. But a declaration would take it from them too.
async fn absence(old: &Zone, lost: &LaneRanges) -> Result<()> {
    let sites = inventories(old, None).await?;
    let holders = those(&sites, |holdings| lost.clone().without(&holdings.traces().collect()) != *lost);
    ensure!(
        holders.is_empty(),
        "{} may hold some of that: first copy out what `plait lost` lists there",
        names(&old.topology, &holders)
    );
    let silent = silent(&old.topology, &sites);
    ensure!(
        silent.is_empty(),
        "{} did not answer, and may hold a copy: bring that back, remove or retire it, or pass --force",
        names(&old.topology, &silent)
    );
    Ok(())
}
