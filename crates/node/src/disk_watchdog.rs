//! A node whose disk hangs stands still until that ends. The others then treat it as they do a paused one: they
//! seal, ship and copy its lanes from their other holders, and its sessions move.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crate::shared::Shared;

const HUNG_AFTER: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub fn watch(shared: Arc<Shared>) -> io::Result<()> {
    let is_hung = |shared: &Shared| {
        thread::sleep(LOOK_EVERY);
        shared.store.longest_wait() > HUNG_AFTER
    };
    let watch = move || {
        loop {
            if is_hung(&shared) {
                shared.stand_still(|| {
                    tracing::warn!(
                        "the disk has not answered for {HUNG_AFTER:?}: the node stands still until it does"
                    );
                    while is_hung(&shared) {}
                });
                tracing::info!("the disk answers again");
            }
        }
    };
    thread::Builder::new().name("plait-standstill".into()).spawn(watch).map(drop)
}
