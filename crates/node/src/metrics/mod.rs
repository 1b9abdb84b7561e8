//! The page that Prometheus scrapes. It names sites and nodes, and never a container, a path or a client.

mod counters;
mod gauges;
mod meter;
mod stages;

use std::io;
use std::sync::Arc;

use plait_net::http;
use plait_net::tls::{Identity, Peer, Stream};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;

pub use self::counters::COUNTERS;
pub use self::meter::Meter;
use crate::shared::Shared;

/// Any credentials will do while they are in force, which is judged again at each request.
pub async fn serve(shared: &Arc<Shared>, own: &Identity, stream: Stream, peer: Peer) -> io::Result<()> {
    let credential = stream.credential().clone();
    let scrape = || {
        let vitals = shared.vitals();
        if let Some(lapse) = own.policy().lapse(&peer.subject(), &credential, vitals.clock) {
            return Err(format!("the credentials of {peer} {lapse}"));
        }
        let (mut registry, mut page) = (Registry::with_prefix("plait"), String::new());
        COUNTERS.register(&mut registry, &vitals.topology, shared.router.me.site);
        gauges::register(&mut registry, &vitals, &own.credential());
        stages::register(&mut registry, vitals.stages);
        for node in shared.zones.serving() {
            let label = ("placement".into(), node.zone.to_string().into());
            let (registry, vitals) = (registry.sub_registry_with_label(label), node.vitals());
            gauges::register_zone(registry, &vitals);
            stages::register(registry, vitals.stages);
        }
        encode(&mut page, &registry).map(|()| merge_families(&page)).map_err(|error| error.to_string())
    };
    http::serve_metrics(stream, scrape).await
}

/// The registry repeats a metric's heading for each zone, which the format forbids.
fn merge_families(page: &str) -> String {
    let mut families = Vec::<String>::new();
    for family in page.trim_end_matches("# EOF\n").split("# HELP ").skip(1) {
        let name = family.split_inclusive(' ').next().unwrap_or_default();
        match families.iter_mut().find(|earlier| earlier.starts_with(name)) {
            Some(earlier) => {
                earlier.extend(family.split_inclusive('\n').skip(1).filter(|it| !it.starts_with('#')))
            }
            None => families.push(family.into()),
        }
    }
    families.iter().flat_map(|family| ["# HELP ", family]).chain(["# EOF\n"]).collect()
}
