//! A node whose disk hangs stands still until that ends. The others then treat it as they do a paused one: they
//! seal, ship and copy its lanes from their other holders, and its sessions move.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crate::shared::Shared;

const HUNG_AFTER: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The nodes of all zones share the disk, so they stand still together.
pub fn watch(main: Arc<Shared>) -> io::Result<()> {
    let watch = move || {
        loop {
            thread::sleep(LOOK_EVERY);
            let nodes = [vec![main.clone()], main.zones.all()].concat();
            let is_hung = || nodes.iter().any(|node| node.store.longest_wait() > HUNG_AFTER);
            if is_hung() {
                let still = Vec::from_iter(nodes.iter().map(|node| node.stand_still()));
                tracing::warn!(
                    "the disk has not answered for {HUNG_AFTER:?}: the node stands still until it does"
                );
                while is_hung() {
                    thread::sleep(LOOK_EVERY);
                }
                drop(still);
                tracing::info!("the disk answers again");
            }
        }
    };
    thread::Builder::new().name("plait-standstill".into()).spawn(watch).map(drop)
}
