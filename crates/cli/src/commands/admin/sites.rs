//! Changes to whole sites.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use plait_client::{Options, Past, Session};
use plait_model::access::Policy;
use plait_model::status::{Status, WitnessState};
use plait_model::topology::{Site, ZoneId};
use plait_model::{NodeId, Topology};
use plait_net::deploy::Deployment;

use super::cluster::{self, Cluster};
use super::zone::Zone;
use super::{Confirm, leftovers, losses, proof};
use crate::interrupt::unless_interrupted;
use crate::remote::ANY_CONTAINER;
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
    let (mut topology, mut revocations) = (deployment.topology().clone(), deployment.policy()?);
    revocations.join(&deployment.register()?.rotations()?);
    drop(deployment);
    let site = find(&mut topology, name)?.clone();
    let direct = cluster::connect(dir, &site).await;
    // A site that lacks a placement would serve that container as an empty one.
    let own = match &direct {
        Ok(session) if !topology.placement.zones.is_empty() => session.topology().await?,
        _ => topology.clone(),
    };
    let is_behind = topology.zones().any(|(id, zone)| {
        own.zone(id).is_none_or(|it| {
            !zone.containers.is_subset(&it.containers) || (it != zone && own.version < topology.version)
        })
    });
    if let (Ok(session), true) = (&direct, is_behind) {
        session
            .reconfigure(topology.clone())
            .await
            .with_context(|| format!("{name} did not take the present placement"))?;
    }
    let is_direct = direct.is_ok();
    // One zone that refuses keeps no other waiting.
    let mut outcome = vouch_in(dir, None, &topology, name, direct, revocations.clone()).await;
    // Its disks have nothing of a zone that it did not know of.
    for (zone, placed) in
        topology.zones_at(site.id).filter(|it| own.id_in(it.0, site.id) == topology.id_in(it.0, site.id))
    {
        let connect = async {
            anyhow::ensure!(is_direct, "{name} did not answer");
            Ok(Session::connect_in(
                &cluster::operator_config(dir, &site)?,
                zone,
                ANY_CONTAINER,
                cluster::PATIENCE,
            )
            .await?)
        };
        let vouched = vouch_in(
            dir,
            Some(zone),
            &topology.zone_topology(zone),
            name,
            connect.await,
            revocations.clone(),
        )
        .await;
        outcome = outcome.and(vouched.with_context(|| format!("in {}", placed.names())));
    }
    for (departure, _) in topology.departures(site.id).filter(|(_, it)| is_direct && !it.left_with_proof()) {
        let options = Options {
            timeout: cluster::PATIENCE,
            past: Past::in_old_copies(departure),
            ..Options::default()
        };
        let config = cluster::operator_config(dir, &site)?;
        let vouch = async { Session::connect_with(&config, ANY_CONTAINER, options).await?.vouch().await };
        if own.departures(site.id).any(|(it, _)| it == departure)
            && let Err(error) = vouch.await
        {
            eprintln!("plait: the old copies at {name} did not take your word: {error}");
        }
    }
    outcome?;
    show::line(format_args!("{name} gives views"))
}

/// For the main zone or a `placed` one, whose `topology` this is.
async fn vouch_in(
    dir: &Path,
    placed: Option<ZoneId>,
    topology: &Topology,
    name: &str,
    direct: Result<Session>,
    revocations: Policy,
) -> Result<()> {
    let site = topology.site_named(name).expect("it is in the zone");
    let way = async {
        let cluster = Cluster::open(dir).await?;
        match placed {
            Some(zone) => cluster.zone(zone).await.way_to(site).await,
            None => cluster.main().way_to(site).await,
        }
    };
    let (vouched, session) = match direct {
        Ok(session) => (session.vouch_with(revocations).await, session),
        Err(error) => {
            let session = way.await.map_err(|_| error)?;
            (session.vouch_for(site.id, revocations).await, session)
        }
    };
    if vouched.is_err()
        && let Ok(Status { waiting: Some(waiting), .. }) = session.status_of(site.id).await
    {
        anyhow::bail!("{name} gives no views: {waiting}");
    }
    vouched.with_context(|| format!("{name} needs a majority of its nodes to give views"))?;
    let awaited = session.status_of(site.id).await.map_or(Vec::new(), |it| awaited(topology, site, &it));
    if !awaited.is_empty() {
        eprintln!(
            "plait: {} may hold both copies of a write, so locks, exclusive creation, `plait flush` and `plait token` can \
             still fail. Start or remove nodes until at most one machine is absent, and vouch again",
            proof::names(topology, &awaited)
        );
    }
    Ok(())
}

/// The absent nodes that the site needs even if all others' disks are current.
fn awaited(topology: &Topology, site: &Site, status: &Status) -> Vec<NodeId> {
    let up: BTreeSet<_> = status.nodes.iter().filter(|node| node.up).map(|node| &node.name).collect();
    site.hiding(|node| {
        if up.contains(&topology.node_name(node)) { WitnessState::Witness } else { WitnessState::Silent }
    })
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
    let is_running = async |cluster: &mut Cluster| {
        cluster.bring_up_to_date(name).await.with_context(refusal)?;
        let (main, site) = (cluster.main(), cluster.written().site(id).expect("it has been found"));
        // This reaches a small site too, whose zones may all be out of reach.
        let found = leftovers::find(&main, site).await.with_context(refusal)?;
        let mut has_answered = !found.old_copies.is_empty();
        if has_answered {
            leftovers::check_site(&main, site, &found).await.with_context(refusal)?;
        }
        // An earlier run was killed. The last check decides, and opens the site if it refuses.
        if cluster.written().closed.contains(&id) {
            return Ok(true);
        }
        for zone in cluster.zones(Some(name)).await {
            let leaving = zone.inventory(zone.site(name)?.id).await?;
            // Only the sites of a zone can ask its nodes through gateways.
            let is_hidden = has_answered && leaving.nodes.is_empty();
            let proof = if is_hidden {
                Err(anyhow!(
                    "its nodes run, but do not say what they hold: run the command where it reaches {name}"
                ))
            } else {
                proof::retirement(&zone, &leaving).await
            };
            zone.blame(proof).with_context(refusal)?;
            if !has_answered && !leaving.nodes.is_empty() {
                has_answered = true;
                let found = leftovers::find(&main, site).await.with_context(refusal)?;
                leftovers::check_site(&main, site, &found).await.with_context(refusal)?;
            }
        }
        anyhow::Ok(has_answered)
    };
    let mut has_run = false;
    if !confirm.yes {
        has_run = !force && is_running(&mut cluster).await?;
        confirm.ask(&format!("Retire {name}? Whatever only that site holds is lost."))?;
        cluster.reach().await?;
        cluster.agreed()?;
        cluster.check_delivery(&retired).await?;
    }
    if !force && (is_running(&mut cluster).await? || has_run) {
        let (mut open, mut closed) = (cluster.written().clone(), cluster.written().clone());
        open.closed.remove(&id);
        closed.closed.insert(id);
        let zones = cluster.zones(Some(name)).await;
        close_for_good(&mut cluster, &zones, name, open, closed).await.with_context(refusal)?;
    }
    let before = cluster.written().clone();
    cluster.change(Topology { version: before.version, ..retired }).await?;
    show::line(format_args!("{name} is retired"))?;
    for zone in cluster.zones(None).await {
        let was_there = before.sites_of(zone.id).any(|it| it.name == name);
        if was_there && losses::unfilled(&zone).await.is_ok_and(|it| it.is_some()) {
            eprintln!(
                "plait: {} had not filled yet, and may serve no reads. To give up the data that only retired sites \
                 had, run `plait admin declare-lost {} --unfilled`",
                zone.cluster.site_names(zone.id),
                cluster.dir().display()
            );
        }
    }
    Ok(())
}

/// Closes a site and proves that the others have all that it holds, or else opens it again. No time-out opens it, since
/// it could not know whether it has been retired meanwhile.
pub async fn close_for_good(
    cluster: &mut Cluster,
    zones: &[Zone],
    name: &str,
    open: Topology,
    closed: Topology,
) -> Result<()> {
    let prove = async |zone: &Zone| {
        proof::retirement(zone, &proof::closed_inventory(zone, zone.site(name)?.id).await?).await
    };
    let check = async {
        cluster.change(closed).await?;
        try_join_all(zones.iter().map(async |zone| zone.blame(prove(zone).await))).await.map(drop)
    };
    let proven = unless_interrupted(check).await.flatten();
    if proven.is_err()
        && let Err(error) = cluster.change(Topology { version: cluster.written().version, ..open }).await
    {
        eprintln!("plait: {name} may take no writes until `plait admin apply` succeeds: {error:#}");
    }
    proven
}
