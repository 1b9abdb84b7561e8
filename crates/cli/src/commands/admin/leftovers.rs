//! The part of a proof that is about data outside a site's zones: old copies and misplaced files. No other site has those.

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use plait_client::LostWrites;
use plait_model::status::Leftovers;
use plait_model::topology::{Site, ZoneId};
use plait_model::{Container, NodeId};

use super::cluster::Cluster;
use super::zone::Zone;

/// Asks through the site itself, or else through the others, which may reach it by its gateways.
pub async fn find(main: &Zone, site: &Site) -> Result<Leftovers> {
    let all = try_join_all(main.askers(site.id).into_iter().map(|asker| asker.leftovers(site.id))).await?;
    Ok(all.into_iter().max_by_key(|it| (it.old_copies.len(), it.misplaced.is_some())).unwrap_or_default())
}

/// The zones that `node` may have data of: those of its site, and the old copies.
pub async fn zones_of(cluster: &Cluster, site: &Site, node: NodeId) -> Result<Vec<Zone>> {
    let (main, mut zones) = (cluster.main(), cluster.zones(Some(&site.name)).await);
    if main.cluster.departures(site.id).next().is_some() {
        let found = find(&main, site).await?;
        ensure!(!found.old_copies.is_empty(), "{} did not answer", site.name);
        for (departure, entry) in main.cluster.departures(site.id) {
            let is_kept =
                found.old_copies.get(&node).map_or(found.is_kept(departure), |it| it.contains(&departure));
            if is_kept || !entry.left_with_proof() {
                zones.push(main.old_copies(departure).await);
            }
        }
    }
    Ok(zones)
}

/// The old copies of `zone` that any site may keep.
pub async fn old_copies_of(main: &Zone, zone: ZoneId) -> Result<Vec<Zone>> {
    let mut zones = Vec::new();
    for site in main.cluster.live_sites() {
        for (departure, entry) in main.cluster.departures(site.id).filter(|(it, _)| it.zone == zone) {
            if !entry.left_with_proof() || find(main, site).await?.is_kept(departure) {
                zones.push(main.old_copies(departure).await);
            }
        }
    }
    Ok(zones)
}

/// Other sites have emptied copies of the batches with misplaced files, which a repair may have fetched. So no count of
/// copies shows that `node` is dispensable. If it is down, reading the files does.
pub async fn check_node(main: &Zone, site: &Site, node: NodeId) -> Result<()> {
    if main.cluster.zones().next().is_none() {
        return Ok(());
    }
    let found = find(main, site).await?;
    for (container, mut lost) in misplaced(main, site, &found).await? {
        for write in lost.rest().await? {
            let refusal =
                || format!("it may hold the only copy of a misplaced file: {}", advice(site, &container));
            ensure!(!found.old_copies.contains_key(&node), refusal());
            let read =
                async { lost.download(&write).await?.checked().chunks.try_for_each(async |_| Ok(())).await };
            read.await.with_context(refusal)?;
        }
    }
    Ok(())
}

/// Fails if the running site has any.
pub async fn check_site(main: &Zone, site: &Site, found: &Leftovers) -> Result<()> {
    let name = &site.name;
    if let Some(zone) = found.old_copies.values().flatten().find_map(|it| main.cluster.zone(it.zone)) {
        bail!(
            "its old copies of {} may have writes that no other site has: copy out what `plait lost` lists at {name}, and \
             run `plait admin place --delete-old-copies {name}`",
            zone.names()
        );
    }
    for (container, mut lost) in misplaced(main, site, found).await? {
        let is_empty = lost.next_page().await?.is_empty();
        ensure!(is_empty, "no other site has its misplaced files: {}", advice(site, &container));
    }
    Ok(())
}

fn advice(Site { name, .. }: &Site, container: &Container) -> String {
    format!("copy out and dismiss what `plait lost {container}` lists at {name}")
}

async fn misplaced(main: &Zone, site: &Site, found: &Leftovers) -> Result<Vec<(Container, LostWrites)>> {
    let name = &site.name;
    let containers = found.misplaced.as_ref();
    let containers =
        containers.with_context(|| format!("{name} serves no reads, so it may have misplaced files"))?;
    let list = async |container: &Container| {
        let lost =
            async { anyhow::Ok(main.session_in(site, container.as_str()).await?.lost_with_files(0).await?) };
        let unknown = || {
            format!("{name} may have misplaced files of {container}: run the command where it reaches {name}")
        };
        anyhow::Ok((container.clone(), lost.await.with_context(unknown)?))
    };
    try_join_all(containers.iter().map(list)).await
}
