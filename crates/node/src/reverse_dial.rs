//! A gateway of an outbound-only site keeps spare connections open at every other site's gateways.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use plait_model::NodeId;
use plait_net::tls::Stream;
use plait_protocol::wire::{Opening, lasting};
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::router::Router;
use crate::shared::Shared;
use crate::spares::{SPARES, ring};
use crate::{gateway, inbound};

const REDIAL_AFTER: Duration = Duration::from_millis(500);

pub async fn keep_spares_open(shared: Arc<Shared>) {
    let router = &shared.router;
    let mut topologies = router.topology.subscribe();
    loop {
        let (topology, mut keeping) = (topologies.borrow_and_update().clone(), JoinSet::new());
        if topology.wan.outbound_only == Some(router.me.site) && router.is_gateway() {
            let others = topology.live_sites().filter(|site| site.id != router.me.site);
            for (far, _) in others.flat_map(|site| topology.gateways(site.id)) {
                (0..SPARES).for_each(|_| drop(keeping.spawn(keep_one_open(shared.clone(), far))));
            }
        }
        if topologies.changed().await.is_err() {
            return;
        }
    }
}

async fn keep_one_open(shared: Arc<Shared>, far: NodeId) {
    loop {
        match offer(&shared.router, far).await {
            Ok(stream) => {
                let shared = shared.clone();
                tokio::spawn(async move { inbound::serve_node(&shared, far, stream, None).await });
            }
            Err(error) => {
                tracing::debug!(%far, %error, "lost a spare connection");
                sleep(REDIAL_AFTER).await;
            }
        }
    }
}

/// Returns a connection once `far` has taken it.
async fn offer(router: &Router, far: NodeId) -> io::Result<Stream> {
    let mut stream = router.connect(router.hops(far, 0)).await?;
    // Whoever takes it says which version it speaks.
    gateway::open(&mut stream, lasting::VERSION, None, None, Opening::Spare)?.flush().await?;
    stream.read_u8().await?;
    ring(&mut stream).await?;
    Ok(stream)
}
