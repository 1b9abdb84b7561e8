//! An operator who revokes credentials and changes the quota in the midst of faults.

use std::collections::BTreeSet;

use futures::future::join_all;
use plait_client::Error;
use plait_model::NodeId;
use plait_model::access::{Policy, Quota, QuotaSetting, Subject, Usage};

use super::stage::Stage;
use crate::{Client, Effect, Sim, ms, users};

fn setting(sim: &Sim, quota: Quota) -> Policy {
    let setting = QuotaSetting { set: sim.now().as_nanos() as u64, quota };
    Policy { quotas: [(users::container(), setting)].into(), ..Policy::default() }
}

/// Each amendment goes to one node or to all, and is not repeated.
pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    while stage.guarded && stage.is_on() {
        let amendment = if sim.one_in(2) {
            sim.world().faults.count("credentials revoked");
            let revoked_before = [(Subject::Client(stage.revoke_a_user()), 1)].into();
            Policy { revoked_before, ..Policy::default() }
        } else {
            sim.world().faults.count("quota changed");
            let (bytes, files) = (sim.pick(&[40, 200, 1 << 30]), sim.pick(&[None, Some(6)]));
            setting(sim, Quota { bytes: Some(bytes), files })
        };
        let nodes = sim.world().nodes();
        let told = if sim.one_in(2) { vec![sim.pick(&nodes)] } else { nodes };
        join_all(told.into_iter().map(|node| sim.amend(node, &amendment))).await;
        sim.sleep(ms(sim.random(200..2500))).await;
    }
}

async fn set_everywhere(sim: &Sim, bytes: u64) {
    amend_everywhere(sim, &setting(sim, Quota { bytes: Some(bytes), files: None })).await;
}

pub async fn amend_everywhere(sim: &Sim, amendment: &Policy) {
    let nodes = sim.world().nodes();
    let confirms =
        async |node| sim.amend(node, amendment).await.then_some(()).ok_or(format!("{node} is silent"));
    join_all(nodes.into_iter().map(|node| sim.insist("an amendment", async move || confirms(node).await)))
        .await;
}

/// Heals everything, and leaves a quota that is counted but never reached.
pub async fn make_room(sim: &Sim) {
    sim.heal_everything();
    set_everywhere(sim, 1 << 30).await;
}

/// Requires, of a settled cluster, that every node refuses what any has revoked.
pub async fn revocations_have_spread(sim: &Sim) {
    let nodes = sim.world().nodes();
    let revoked = sim.world().revoked_anywhere();
    for (node, name) in nodes.into_iter().flat_map(|node| revoked.iter().map(move |name| (node, name))) {
        let refuses = async || match sim.open_as(node, users::limited(name.clone()), None, false).await {
            Err(Error::Denied(_)) => Ok(()),
            result => Err(format!("{name} gets {:?} at {node}", result.map(drop))),
        };
        sim.insist("a revocation", refuses).await;
    }
}

/// Requires, of a settled cluster, that every write which a revocation hides is listed, and shows once it is admitted.
pub async fn withheld_writes_can_be_admitted(sim: &Sim) {
    sim.world().oracle.credentials.admitting();
    let sites = sim.world().sites();
    let admit = async || {
        let mut admitted = BTreeSet::new();
        for &site in &sites {
            let unshown = sim.status_of(site).await?.unshown;
            admitted
                .extend(unshown.iter().map(|it| (it.lane.parse().expect("the status names a lane"), it.log)));
        }
        if admitted.is_empty() {
            return Ok(());
        }
        sim.world().faults.count("logs admitted");
        let trouble = format!("{admitted:?} are still withheld");
        sim.amend(sim.any_node_of(sites[0]), &Policy { admitted, ..Policy::default() }).await;
        Err(trouble)
    };
    sim.insist("an admission", admit).await;
    sim.world().oracle.credentials.admitted();
    sim.settle().await;
}

/// A session whose node has counted the container right, and that count.
async fn counted(sim: &Sim, home: NodeId) -> (Client, Usage) {
    let compare = async || {
        let client = sim.open(home).await?;
        let files = client.session.latest().list("", true)?.collect().await?;
        let listed = Usage { bytes: files.iter().map(|file| file.size).sum(), files: files.len() as u64 };
        let counted = client.session.quota().await?.map(|(_, usage)| usage);
        Ok::<_, Error>((client, listed, counted))
    };
    let agrees = async || match compare().await.map_err(|error| error.to_string())? {
        (client, listed, counted) if counted == Some(listed) => Ok((client, listed)),
        (_, listed, counted) => Err(format!("{counted:?}, not {listed:?}")),
    };
    sim.insist("a count", agrees).await
}

/// Requires, of a settled cluster, that no fault has left a charge behind or dropped one: at each node of a
/// site in turn, a write that just fits is taken, and one byte more is not.
pub async fn quota_is_exact(sim: &Sim) {
    let sites = sim.world().sites();
    let site = sim.pick(&sites);
    let nodes = sim.world().nodes_of(site);
    set_everywhere(sim, counted(sim, nodes[0]).await.1.bytes + 4).await;
    for home in nodes.into_iter().take(4) {
        let (client, _) = counted(sim, home).await;
        let results = [client.put("fits", "four").await, client.put("over", "1").await];
        require!(matches!(results, [Ok(()), Err(Error::OverQuota(_))]), "quota: {results:?} at {home}");
        client.rename("fits", "moved").await.expect("quota: a rename needs no room");
        client.write("moved", Effect::Delete).await.expect("quota: a delete needs no room");
        client.session.close().await.expect("available");
        sim.world().oracle.checks.count("exact quotas");
    }
}
