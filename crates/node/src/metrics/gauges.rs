//! The state of the node, and of its site if it is the cutter, at the moment of a scrape.
//!
//! Nothing is kept from one scrape to the next. What is not known is left out, or is infinite, and is never 0.

use std::sync::atomic::AtomicU64;

use plait_core::Vitals;
use plait_model::Time;
use plait_model::access::Credential;
use plait_model::status::{LinkStatus, Status};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::COUNTERS;

type Row = (&'static str, &'static str, Option<f64>);

fn flag(value: bool) -> Option<f64> {
    Some(value.into())
}

fn count(value: u64) -> Option<f64> {
    Some(value as f64)
}

fn seconds(time: Time) -> f64 {
    time as f64 / 1e9
}

fn add(registry: &mut Registry, rows: impl IntoIterator<Item = Row>) {
    for (name, help, value) in rows {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
}

pub fn register(registry: &mut Registry, vitals: &Vitals, own: &Credential) {
    let release = Family::<_, Gauge>::default();
    release.get_or_create(&[("version", env!("CARGO_PKG_VERSION"))]).set(1);
    registry.register("build_info", "The release that this node runs", release);
    add(registry, node(vitals, own, COUNTERS.first_expiry().map_or(f64::INFINITY, seconds)));
    register_zone(registry, vitals);
}

/// Those that each zone has its own of.
pub fn register_zone(registry: &mut Registry, vitals: &Vitals) {
    registry.register("reclaimed_bytes", "Space freed here", ConstCounter::new(vitals.reclaimed_bytes));
    let floor_age = vitals.floor_time.map(|time| seconds(vitals.clock.saturating_sub(time)));
    add(
        registry,
        [
            ("quorate", "Whether this node is with a majority of its site", flag(vitals.quorate)),
            ("floor_age_seconds", "The age of the newest write that is open to reclaiming", floor_age),
        ],
    );
    if let Some(status) = &vitals.site {
        add(
            registry,
            [
                ("site_publishing", "Whether this cutter publishes cuts", flag(status.publishing)),
                (
                    "site_waiting",
                    "Whether the site has restarted, and has yet to catch up",
                    flag(status.waiting.is_some()),
                ),
            ],
        );
        // One that does not may be in a minority, whose picture of the site is old.
        if status.publishing || status.waiting.is_some() {
            add(registry, site(status));
            links(registry, &status.links);
        }
    }
}

fn node(vitals: &Vitals, own: &Credential, clients: f64) -> [Row; 7] {
    let space = vitals.space;
    let expiry = own.terms.expires.map_or(f64::INFINITY, seconds);
    let issued = Some(own.terms.issued).filter(|&time| time > 0);
    [
        ("topology_version", "The version of the topology in force here", count(vitals.topology.version)),
        ("disk_free_bytes", "Free space, within the node's limit", space.map(|it| it.free as f64)),
        ("disk_size_bytes", "The file system's size, or the limit if less", space.map(|it| it.total as f64)),
        ("disk_full", "Whether the node refuses new data", space.and(flag(vitals.full))),
        ("certificate_issued_timestamp_seconds", "When this node's key was issued", issued.map(seconds)),
        ("certificate_expiry_timestamp_seconds", "When it expires", Some(expiry)),
        ("client_expiry_timestamp_seconds", "The first expiry of a connected client's key", Some(clients)),
    ]
}

fn site(status: &Status) -> [Row; 11] {
    let up = status.nodes.iter().filter(|node| node.up).count();
    let oldest = status.held_back.iter().map(|log| log.held_s).fold(0.0, f64::max);
    let missing = status.missing.iter().map(|gap| gap.to - gap.from).sum();
    let Status { unflushed_bytes, short_of_copies_bytes, floor, .. } = status;
    [
        ("site_caught_up", "Whether all sites are known to show the same", flag(status.caught_up)),
        ("site_nodes", "The site's nodes", count(status.nodes.len() as u64)),
        ("site_nodes_up", "Those that the cutter hears", count(up as u64)),
        ("site_index_complete", "Whether every shard has two ready replicas", flag(status.index_complete)),
        (
            "site_unflushed_bytes",
            "Written here, and not known to be at another site",
            count(*unflushed_bytes),
        ),
        ("site_short_of_copies_bytes", "Data with fewer copies than is due", count(*short_of_copies_bytes)),
        ("site_missing_bytes", "Data that no node in reach holds", count(missing)),
        ("site_stragglers", "Logs that are held back, up to 1,000", count(status.held_back.len() as u64)),
        ("site_oldest_straggler_seconds", "The longest that one of them has stood still", Some(oldest)),
        ("site_retention_seconds", "The retention window", Some(floor.retention_s)),
        (
            "site_floor_overdue_bytes",
            "Older than that, and not open to reclaiming",
            count(floor.overdue_bytes),
        ),
    ]
}

fn links(registry: &mut Registry, links: &[LinkStatus]) {
    let mut add = |name, help, value: fn(&LinkStatus) -> Option<f64>| {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (link, value) in links.iter().filter_map(|link| Some((link, value(link)?))) {
            family.get_or_create(&[("peer", link.site.clone())]).set(value);
        }
        registry.register::<&str, &str>(name, help, family);
    };
    add("link_up", "Whether the peer was heard lately", |link| flag(link.reachable));
    add("link_silent_seconds", "Since the peer was last heard", |link| link.silent_s.or(Some(f64::INFINITY)));
    add("link_lag_seconds", "The age of the peer's newest cut that is wholly visible here", |link| {
        link.lag_s.or(Some(f64::INFINITY))
    });
    add("link_lag_bytes", "Visible at the peer and not here", |link| {
        count(link.lag_bytes).filter(|_| link.reachable)
    });
    add("link_lead_bytes", "Visible here, and not known to be at the peer", |link| count(link.lead_bytes));
}
