//! Tells when the data that crosses a link is as much as its cap lets through.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use plait_model::{SiteId, Topology};
use plait_protocol::Now;

const WINDOW: Duration = Duration::from_secs(1);

/// When each run was shipped lately to a site that lacked it, and its size.
#[derive(Default)]
pub struct Shipments(BTreeMap<(SiteId, SiteId), VecDeque<(Now, u64)>>);

impl Shipments {
    pub fn note(&mut self, now: Now, link: (SiteId, SiteId), bytes: usize) {
        let runs = self.0.entry(link).or_default();
        while runs.pop_front_if(|&mut (at, _)| at + WINDOW < now).is_some() {}
        runs.push_back((now, bytes as u64));
    }

    /// The sites at the far end of a full link. One run can be a quarter of what a link takes in a second.
    pub fn crowded(&self, now: Now, topology: &Topology) -> BTreeSet<SiteId> {
        let full = self.0.iter().filter(|&(&(from, to), runs)| {
            let lately = || runs.iter().filter(|(at, _)| now <= *at + WINDOW).map(|run| run.1).sum::<u64>();
            topology.cap(from, to).is_some_and(|cap| 4 * lately() >= 3 * cap)
        });
        full.map(|(&(_, to), _)| to).collect()
    }
}
