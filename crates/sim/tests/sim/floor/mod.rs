//! The floor: what holds it back, what it refuses, and the schedules that broke drafts of reclaiming.

mod borrowing;
mod ended_lanes;
mod failover;
mod late_files;
mod leases;
mod lost_sites;
mod new_sites;
mod overtaken;
mod snapshots;
mod stragglers;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use futures::future::join;
use plait_client::{Error, Reader};
use plait_model::status::HoldCause;
use plait_model::topology::MemberState;
use plait_model::{SiteId, View, limits};
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Crash, Effect, Fullness, World, node, noise};

use crate::*;

async fn present(sim: &Sim, home: NodeId) -> View {
    open(sim, home).await.session.view().await.unwrap().view().unwrap().clone()
}

/// The whole cut that a new session beside `home` would read at.
pub async fn published(sim: &Sim, home: NodeId) -> View {
    present(sim, home).await;
    sim.world().node(home).unwrap().published().unwrap().clone().into()
}

pub fn has_passed(world: &World, view: &View) -> bool {
    let mut running = world.nodes().into_iter().filter_map(|node| world.node(node));
    running.all(|node| node.retained().floor.covers(&view.cut))
}

/// Waits until every node's floor has passed all that is published beside `home`.
pub async fn floor_passes(sim: &Sim, home: NodeId) {
    let view = published(sim, home).await;
    assert!(sim.comes_true(AGES, |world| has_passed(world, &view)).await, "progress: the floor stands still");
}

/// The same, and then until the holders have swept. A record that comes sooner still finds its bytes.
pub async fn space_is_freed(sim: &Sim, home: NodeId) {
    floor_passes(sim, home).await;
    sim.sleep(SOON).await;
}

/// Requires that the floor stays short of what is published beside `home`, and gives what holds it.
async fn floor_is_held(sim: &Sim, home: NodeId) -> Vec<(String, HoldCause)> {
    let view = published(sim, home).await;
    let has_passed = |world: &World| world.node(home).unwrap().retained().floor.covers(&view.cut);
    assert!(!sim.comes_true(AGES, has_passed).await, "freed: the floor went on");
    let status = open(sim, home).await.status().await.unwrap();
    status.floor.held_by.into_iter().map(|hold| (hold.by, hold.cause)).collect()
}

pub async fn delete(sim: &Sim, home: NodeId, path: &str) {
    let client = open(sim, home).await;
    client.write(path, Effect::Delete).await.unwrap();
    client.session.close().await.unwrap();
}

async fn text_at(view: &Reader, path: &str) -> Result<String, Error> {
    view.get(path).await.map(|data| String::from_utf8(data.to_vec()).unwrap())
}

fn is_expired<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Expired(_)))
}

/// Starts a rename, and lets it read its view but not send its record for `time`.
async fn paused_rename(
    sim: &Sim,
    client: &Client,
    time: Duration,
    meanwhile: impl Future<Output = ()>,
) -> Result<(), Error> {
    client.stop_before_writing(time);
    let later = async {
        sim.sleep(ms(100)).await;
        meanwhile.await;
    };
    join(client.rename("f", "g"), later).await.0
}

/// A session of the second site that still sees the file "f", which the first has deleted.
pub async fn unaware_of_a_delete(sim: &Sim) -> Client {
    publish(sim, node(0, 0), "f", "bytes").await;
    let client = open(sim, node(1, 0)).await;
    sees(sim, &client, "f", "bytes").await;
    sim.world().lose(|_, to, it| to.site == SiteId(1) && matches!(it, Message::Shipped { .. }));
    delete(sim, node(0, 0), "f").await;
    sim.sleep(ms(2000)).await;
    client
}

pub async fn lose_second_site(sim: &Sim) {
    sim.sleep(ms(500)).await;
    sim.world().destroy_site(SiteId(1));
    sim.retire(SiteId(1)).await;
}
