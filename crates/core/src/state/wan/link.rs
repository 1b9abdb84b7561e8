//! One node's traffic to one other site: an account for each class, and what is known of the path.

use std::collections::VecDeque;
use std::time::Duration;

use plait_model::{LaneId, NodeId, Offset, ShardId};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::wan::{BandwidthShare, Class, Demand};
use plait_protocol::{Now, ms};

use crate::state::link_sharing;
use crate::state::pace::Meter;

/// A node asks for enough to clear what waits in this many seconds.
const HORIZON: f64 = 0.25;
/// What is late shows only the tip of a queue, so it is to be cleared sooner.
const LATE_HORIZON: f64 = 0.05;
/// An account saves up no more than this many seconds of its rate.
const SAVINGS: f64 = 0.1;
/// What a late class asks for even if nothing of it has got through lately.
const FOOTHOLD: f64 = 64e3;
/// Urgent messages are dropped once they have waited this long, or when this many bytes wait.
const URGENT_AGE: Duration = ms(5000);
const URGENT_BYTES: u64 = 64 << 20;
const LATE_READS_LAST: Duration = ms(1000);
/// A link counts as thin for this long after it has let something queue.
const THIN_FOR: Duration = ms(10_000);
const LEAST_BACKLOG: u64 = 256 << 10;
const LONGEST_ROUND_TRIP: Duration = ms(1000);

/// What the streams of one class could not get across.
#[derive(Clone, Copy, Default)]
pub struct Need {
    /// Bytes that only the bandwidth share keeps from being sent.
    pub throttled: u64,
    /// Bytes that the path has been slow to take.
    pub late: u64,
    /// All that waits in this node's own lanes because of either.
    pub backlog: u64,
    /// The bytes a second of those lanes that do get across.
    pub taken: u64,
}

#[derive(Default)]
struct Account {
    /// Bytes a second, if it is limited.
    rate: Option<f64>,
    /// Below zero, the class has sent ahead of its rate.
    balance: f64,
    overdraft: f64,
    settled: Now,
    meter: Meter,
    reported: Demand,
}

impl Account {
    fn settle(&mut self, now: Now) {
        let elapsed = (now - std::mem::replace(&mut self.settled, now)).as_secs_f64();
        self.balance = self.rate.map_or(0.0, |rate| (self.balance + rate * elapsed).min(rate * SAVINGS));
    }
}

/// What was asked for, if the message answers a scan.
fn scan_of(message: &Message) -> Option<(LaneId, Offset, Option<ShardId>)> {
    match message {
        Message::ScannedEntries(feed) => Some((feed.lane, feed.range.start, Some(feed.shard))),
        Message::ScannedNeeds { lane, range, .. } => Some((*lane, range.start, None)),
        _ => None,
    }
}

#[derive(Default)]
pub struct Link {
    accounts: [Account; 4],
    /// In the order of [`Class::ALL`]. The shipper keeps them current.
    pub needs: [Need; 4],
    /// What the nodes of this machine's other zones want. It reports the sum, and takes its part of the bandwidth share for that.
    pub shared_with: Vec<[Demand; 4]>,
    /// As of its last report.
    reported_with: Vec<[Demand; 4]>,
    urgent: VecDeque<(Now, NodeId, Message, u64)>,
    urgent_bytes: u64,
    /// Bytes that readers at the far end have called overdue, and until when that counts.
    late_reads: (u64, Now),
    round_trip: Option<Duration>,
    thin_until: Now,
}

impl Link {
    /// The least time in which anything sent has been confirmed.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(ms(300))
    }

    pub fn confirmed_after(&mut self, time: Duration) {
        self.round_trip = Some(time.min(self.round_trip.unwrap_or(LONGEST_ROUND_TRIP)));
    }

    pub fn note_queue(&mut self, now: Now) {
        self.thin_until = now + THIN_FOR;
    }

    pub fn note_late_reads(&mut self, now: Now, bytes: u64) {
        self.late_reads = (bytes, now + LATE_READS_LAST);
    }

    pub fn is_thin(&self, now: Now) -> bool {
        now < self.thin_until
    }

    /// The bandwidth share of a class, in bytes a second.
    pub fn rate(&self, class: Class) -> Option<f64> {
        self.accounts[class as usize].rate
    }

    /// The bytes a second that the link takes of this node's own lanes.
    pub fn taken(&self) -> u64 {
        self.needs.iter().map(|need| need.taken).sum()
    }

    /// Whether the link keeps this node's own lanes of a class waiting for more than so many seconds.
    pub fn is_behind(&self, class: Class, seconds: f64) -> bool {
        let Need { backlog, taken, .. } = self.needs[class as usize];
        backlog > ((taken as f64 * seconds) as u64).max(LEAST_BACKLOG)
    }

    /// When `class` may send, if not at once. A new bandwidth share may bring that forward.
    pub fn blocked_until(&mut self, now: Now, class: Class) -> Option<Now> {
        let account = &mut self.accounts[class as usize];
        account.settle(now);
        let (short, rate) = (-account.balance - account.overdraft, account.rate?);
        (short > 0.0).then(|| now + Duration::from_secs_f64((short / rate).clamp(0.001, 1.0)))
    }

    pub fn charge(&mut self, now: Now, class: Class, bytes: u64) {
        let account = &mut self.accounts[class as usize];
        account.settle(now);
        account.meter.count(bytes);
        account.balance -= bytes as f64;
    }

    pub fn enqueue(&mut self, now: Now, to: NodeId, message: Message, bytes: u64) {
        // A scan whose answer waits here is asked for again meanwhile.
        let is_repeated = scan_of(&message).is_some_and(|scan| {
            self.urgent.iter().any(|(_, other, queued, _)| *other == to && scan_of(queued) == Some(scan))
        });
        if self.urgent_bytes < URGENT_BYTES && !is_repeated {
            self.urgent_bytes += bytes;
            self.urgent.push_back((now, to, message, bytes));
        }
    }

    pub fn next_release(&mut self, now: Now) -> Option<Now> {
        self.urgent.front()?;
        self.blocked_until(now, Class::Urgent)
    }

    pub fn dequeue(&mut self, now: Now) -> Option<(NodeId, Message)> {
        while self.next_release(now).is_none() {
            let (since, to, message, bytes) = self.urgent.pop_front()?;
            self.urgent_bytes -= bytes;
            if now < since + URGENT_AGE {
                self.charge(now, Class::Urgent, bytes);
                return Some((to, message));
            }
        }
        None
    }

    pub fn demands(&mut self, now: Now) -> [Demand; 4] {
        self.needs[Class::Urgent as usize].throttled = self.urgent_bytes;
        self.needs[Class::Urgent as usize].late = if now < self.late_reads.1 { self.late_reads.0 } else { 0 };
        self.reported_with.clone_from(&self.shared_with);
        for class in Class::ALL {
            let (account, need) = (&mut self.accounts[class as usize], self.needs[class as usize]);
            account.settle(now);
            let used = account.meter.per_second(now);
            let throttled = need.throttled as f64 - account.balance.min(0.0);
            // One slow receiver must not claim a link that others could use.
            let late = (need.late as f64 / LATE_HORIZON).min(used + FOOTHOLD);
            let wanted = used + throttled / HORIZON + late;
            account.reported = Demand { used: used as u64, wanted: wanted as u64, late: need.late > 0 };
        }
        self.reported()
    }

    pub fn reported(&self) -> [Demand; 4] {
        let add = |sum: Demand, it: Demand| Demand {
            used: sum.used + it.used,
            wanted: sum.wanted + it.wanted,
            late: sum.late || it.late,
        };
        let own = self.own_demands();
        std::array::from_fn(|class| self.reported_with.iter().map(|it| it[class]).fold(own[class], add))
    }

    pub fn own_demands(&self) -> [Demand; 4] {
        self.accounts.each_ref().map(|account| account.reported)
    }

    /// The favoured classes may run a moment of `even_share` ahead, so they seldom wait for a round.
    pub fn set_bandwidth_shares<'a>(
        &mut self,
        now: Now,
        bandwidth_shares: impl Iterator<Item = &'a BandwidthShare> + Clone,
        even_share: Option<u64>,
    ) {
        for (class, account) in Class::ALL.into_iter().zip(&mut self.accounts) {
            account.settle(now);
            let (wanted, sharers) = (account.reported.wanted, 1.0 + self.reported_with.len() as f64);
            let granted = |bandwidth_share: &BandwidthShare| {
                let others = self.reported_with.iter().map(|it| it[class as usize].wanted);
                let claims = others.chain([wanted]).map(|it| (it, 1)).collect();
                let level = link_sharing::level(bandwidth_share.level.saturating_mul(class.weight()), claims);
                wanted.min(level.unwrap_or(wanted)) as f64 + bandwidth_share.spare as f64 / sharers
            };
            account.rate = bandwidth_shares
                .clone()
                .filter(|bandwidth_share| bandwidth_share.from <= class)
                .map(granted)
                .reduce(f64::min);
            let favoured = even_share.filter(|_| class <= Class::Light);
            account.overdraft = favoured.map_or(0.0, |share| share as f64 * HORIZON / sharers);
        }
    }
}
