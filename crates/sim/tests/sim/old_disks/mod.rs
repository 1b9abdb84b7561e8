//! Disks that come back after the floor has moved on without them.

mod added;
mod flushes;
mod late_files;
pub mod one_disk;
mod one_seal;
mod restored;
mod spares;
pub mod tails;
mod vouched;
mod wiped;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use plait_model::SiteId;
use plait_protocol::wire::floor::Account;
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::round::ToVoter;
use plait_protocol::wire::sweep::Sweep;
use plait_sim::{Crash, Disk, node, noise};

use crate::floor::{delete, floor_passes, lose_second_site, published, space_is_freed, unaware_of_a_delete};
use crate::*;

const HOME: NodeId = node(0, 0);

fn cut_power(sim: &Sim, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
    nodes.iter().for_each(|&node| sim.world().start(node));
}

async fn the_rename_is_back(sim: &Sim) {
    sim.sleep(AGES).await;
    floor_passes(sim, HOME).await;
    for reader in [HOME, node(1, 1)] {
        assert_eq!(read(sim, reader, "g").await.unwrap(), "bytes");
    }
}

async fn rename_is_at_the_second_site(sim: &Sim) {
    sim.sleep(SOON).await;
    cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
    sim.sleep(AGES).await;
    sim.vouch(SiteId(1)).await;
    assert_eq!(sim.status_of(SiteId(1)).await.unwrap().missing, []);
    assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), "bytes");
}
