//! How long batches take over each stage of their way. It counts batches or runs of them, and never writes.

use std::collections::VecDeque;
use std::time::Duration;

use plait_model::Offset;
use plait_protocol::Now;

const BUCKETS: usize = 33;
/// Of a lane's runs that await a cut, no more are timed.
const MOST_AWAITED: usize = 64;

#[derive(Clone, Debug)]
pub struct Timing {
    pub sum: Duration,
    /// The last is for all that are over every bound.
    counts: [u64; BUCKETS + 1],
}

impl Default for Timing {
    fn default() -> Self {
        Self { sum: Duration::ZERO, counts: [0; _] }
    }
}

impl Timing {
    /// From a quarter of a millisecond to 16 seconds, with two to each doubling.
    fn bound(bucket: usize) -> Duration {
        Duration::from_micros((250 + 125 * (bucket as u64 % 2)) << (bucket / 2))
    }

    pub fn record(&mut self, time: Duration) {
        self.sum = self.sum.saturating_add(time);
        self.counts[(0..BUCKETS).take_while(|&bucket| time > Self::bound(bucket)).count()] += 1;
    }

    /// Each bucket's upper bound, if it has one, and its count.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        (0..).zip(self.counts).map(|(bucket, count)| ((bucket < BUCKETS).then(|| Self::bound(bucket)), count))
    }
}

/// docs/monitoring.md describes each.
#[derive(Clone, Debug, Default)]
pub struct Stages {
    pub own_sync: Timing,
    pub own_seal: Timing,
    pub ship_wait: Timing,
    pub ship_confirm: Timing,
    pub remote_age: Timing,
    pub remote_seal: Timing,
    pub remote_publish: Timing,
}

impl Stages {
    pub fn named(&self) -> [(&'static str, &Timing); 7] {
        [
            ("own_sync", &self.own_sync),
            ("own_seal", &self.own_seal),
            ("ship_wait", &self.ship_wait),
            ("ship_confirm", &self.ship_confirm),
            ("remote_age", &self.remote_age),
            ("remote_seal", &self.remote_seal),
            ("remote_publish", &self.remote_publish),
        ]
    }

    /// A run took `sealing`, and this node's own disk `syncing` of that, if it has finished.
    pub fn sealed(&mut self, is_own: bool, syncing: Option<Duration>, sealing: Duration) {
        if is_own {
            self.own_sync.record(syncing.unwrap_or(sealing));
            self.own_seal.record(sealing);
        } else {
            self.remote_seal.record(sealing);
        }
    }
}

/// How far a primary had sealed its lane, and when, beyond what the site has published or a stream has shipped.
#[derive(Default)]
pub struct Unpublished(VecDeque<(Offset, Now)>);

impl Unpublished {
    pub fn advance(&mut self, timing: &mut Timing, now: Now, sealed: Offset, published: Offset) {
        while let Some((_, since)) = self.0.pop_front_if(|(end, _)| *end <= published) {
            timing.record(now - since);
        }
        if sealed > self.0.back().map_or(published, |&(end, _)| end) && self.0.len() < MOST_AWAITED {
            self.0.push_back((sealed, now));
        }
    }
}
