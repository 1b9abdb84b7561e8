//! Changes to whole sites.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use plait_model::status::{Status, Testimony};
use plait_model::topology::Site;
use plait_model::{NodeId, SiteId, Topology};
use plait_net::deploy::Deployment;

use super::cluster::{self, Cluster};
use super::{Confirm, proof};
use crate::interrupt::unless_interrupted;
use crate::show;

pub fn find<'a>(topology: &'a mut Topology, name: &str) -> Result<&'a mut Site> {
    let site = topology.sites.iter_mut().find(|site| site.name == name);
    site.filter(|site| !site.retired).with_context(|| format!("there is no site {name:?}, or it is retired"))
}

pub async fn set_shards(cluster: &mut Cluster, name: &str, count: u16) -> Result<()> {
    let mut topology = cluster.agreed()?;
    find(&mut topology, name)?.shards = count;
    cluster.change(topology).await?;
    show::line(format_args!("{name} is splitting its index {count} ways"))
}

pub async fn vouch(dir: &Path, name: &str) -> Result<()> {
    let deployment = Deployment::open(dir)?;
    let (mut topology, revocations) = (deployment.topology().clone(), deployment.register()?.policy()?);
    drop(deployment);
    let site = find(&mut topology, name)?.clone();
    let vouched = match cluster::connect(dir, &site).await {
        Ok(session) => session.vouch_with(revocations).await.map(|()| session),
        Err(error) => match async { Cluster::open(dir).await?.way_to(&site).await }.await {
            Ok(session) => session.vouch_for(site.id, revocations).await.map(|()| session),
            Err(_) => return Err(error),
        },
    };
    let session = vouched.with_context(|| format!("{name} needs a majority of its nodes to give views"))?;
    let awaited = session.status_of(site.id).await.map_or(Vec::new(), |it| awaited(&topology, &site, &it));
    if !awaited.is_empty() {
        eprintln!(
            "plait: {} may hold both copies of a write, so locks, exclusive creation, `plait flush` and `plait token` can \
             still fail. Start or remove nodes until at most one machine is absent, and vouch again",
            proof::names(&topology, &awaited)
        );
    }
    show::line(format_args!("{name} gives views"))
}

/// The absent nodes that the site needs even if all others' disks are current.
fn awaited(topology: &Topology, site: &Site, status: &Status) -> Vec<NodeId> {
    let up: BTreeSet<_> = status.nodes.iter().filter(|node| node.up).map(|node| &node.name).collect();
    site.hiding(
        |node| if up.contains(&topology.node_name(node)) { Testimony::Witness } else { Testimony::Silent },
    )
}

pub async fn retire(mut cluster: Cluster, name: &str, force: bool, confirm: &Confirm) -> Result<()> {
    let mut retired = cluster.agreed()?;
    let site = find(&mut retired, name)?;
    let id = site.id;
    site.retired = true;
    retired.closed.remove(&id);
    retired.check().map_err(anyhow::Error::msg)?;
    cluster.check_delivery(&retired).await?;
    let refusal = || format!("will not retire {name} without --force");
    let is_running = async |cluster: &Cluster| {
        // An earlier run was killed. The last check decides, and opens the site if it refuses.
        if cluster.written().closed.contains(&id) {
            return Ok(true);
        }
        let leaving = cluster.inventory(id).await?;
        proof::retirement(cluster, &leaving).await.with_context(refusal).map(|()| !leaving.nodes.is_empty())
    };
    let mut has_run = false;
    if !confirm.yes {
        has_run = !force && is_running(&cluster).await?;
        confirm.ask(&format!("Retire {name}? Whatever only that site holds is lost."))?;
        cluster.reach().await?;
        cluster.agreed()?;
        cluster.check_delivery(&retired).await?;
    }
    if !force && (is_running(&cluster).await? || has_run) {
        close_for_good(&mut cluster, id, name).await.with_context(refusal)?;
    }
    cluster.change(Topology { version: cluster.written().version, ..retired }).await?;
    show::line(format_args!("{name} is retired"))
}

/// Closes a site and proves that the others have all that it holds, or else opens it again. No time-out opens it, since
/// it could not know whether it has been retired meanwhile.
async fn close_for_good(cluster: &mut Cluster, site: SiteId, name: &str) -> Result<()> {
    let mut open = cluster.written().clone();
    open.closed.remove(&site);
    let mut closed = open.clone();
    closed.closed.insert(site);
    let check = async {
        cluster.change(closed).await?;
        proof::retirement(cluster, &proof::closed_inventory(cluster, site).await?).await
    };
    let proven = unless_interrupted(check).await.flatten();
    if proven.is_err()
        && let Err(error) = cluster.change(Topology { version: cluster.written().version, ..open }).await
    {
        eprintln!("plait: {name} may take no writes until `plait admin apply` succeeds: {error:#}");
    }
    proven
}
