//! Sites that are all full recover by deletes alone, and no failed operation keeps any room.

use futures::future::{join_all, try_join_all};
use plait_client::{Error, Result};
use plait_model::access::Policy;
use plait_model::history::LengthSetting;
use plait_model::{SiteId, limits};

use super::policy;
use super::stage::Stage;
use crate::{Effect, Fullness, Sim, ms, noise, users};

/// One site is smaller than the others. It fills up again and again while they go on writing.
pub async fn be_small(stage: &Stage) {
    let sim = &stage.sim;
    let sites = sim.world().sites();
    let small = sim.pick(&sites);
    while stage.is_on() && sites.len() > 1 {
        sim.sleep(ms(sim.random(300..1500))).await;
        sim.world().faults.count("small site full");
        let nodes = sim.world().nodes_of(small);
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.fullness = Fullness::Small));
        sim.sleep(ms(sim.random(2000..8000)).min(stage.end.saturating_sub(sim.now()))).await;
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.fullness = Fullness::Roomy));
    }
}

/// Leaves the site full, with files that no other site has, and a large write that is never committed.
async fn fill_up(sim: &Sim, site: SiteId) -> Result<()> {
    let client = sim.open(sim.any_node_of(site)).await?;
    let [draft, path] = ["draft", "backlog"].map(|dir| format!("{dir}/{}", site.0));
    client.put(&draft, "the last that fits").await?;
    client.rename(&draft, &path).await?;
    if sim.one_in(4) {
        client.session.upload().write(noise(site.0.into(), limits::BLOCK + 1).into()).await?;
    }
    Ok(())
}

/// Deletes all that shows at the site, dismisses what is lost, and gives how much that was.
async fn delete_all(sim: &Sim, site: SiteId) -> Result<usize> {
    let client = sim.open(sim.any_node_of(site)).await?;
    let snapshots = client.session.snapshots().await?;
    for snapshot in &snapshots {
        match client.session.delete_snapshot(&snapshot.name).await {
            Err(Error::NoSnapshot(_)) => {}
            result => result?,
        }
    }
    let files = client.list(&client.session.latest(), "", true).await?;
    let names: Vec<_> = files.iter().map(|file| String::from_utf8_lossy(file.path.as_bytes())).collect();
    try_join_all(names.iter().map(|name| client.write(name, Effect::Delete))).await?;
    let lost = client.session.lost().await?.rest().await?;
    client.session.dismiss(&lost).await?;
    client.session.close().await?;
    Ok(snapshots.len() + files.len() + lost.len())
}

/// A run writes too little for history to give way, so a long one has to end by its age.
async fn shorten_history(sim: &Sim) {
    let length = ms(1000);
    if sim.world().history > length * 60 {
        let mut amendment = Policy::default();
        amendment.history.lengths.insert(users::container(), LengthSetting { set: 1, length: Some(length) });
        sim.world().oracle.space.history = length;
        policy::amend_everywhere(sim, &amendment).await;
    }
}

/// For a settled cluster.
pub async fn deletes_free_everything(sim: &Sim) {
    let (sites, nodes) = {
        let world = sim.world();
        (world.sites(), world.nodes())
    };
    shorten_history(sim).await;
    let apart: Vec<_> = sites.iter().flat_map(|&site| sim.world().isolate(site)).collect();
    for result in join_all(sites.iter().map(|&site| fill_up(sim, site))).await {
        result.expect("available: a settled site that is cut off");
    }
    for &node in &nodes {
        sim.world().change(node, |it| it.fullness = Fullness::Nearly);
        sim.world().report_space(node);
    }
    sim.world().heal(apart);
    let emptied = async || {
        let deleted = try_join_all(sites.iter().map(|&site| delete_all(sim, site))).await;
        match deleted.map_err(|error| error.to_string())?.into_iter().sum() {
            0 => sim.world().oracle.leftover().map_or(Ok(()), Err),
            count => Err(format!("{count} files, snapshots or lost writes were left")),
        }
    };
    sim.insist("room", emptied).await;
    sim.world().oracle.checks.count("full clusters emptied by deletes");
}
