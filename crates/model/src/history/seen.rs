//! How much of the other sites' writes a site showed when it took a write. Conflicts are found by that.
//!
//! It is the latest time of a record from each site, for shared and for bulk lanes. So a later record was surely unseen,
//! and an earlier one passes for seen, though its lane may have been slower than another.

use serde::{Deserialize, Serialize};

use crate::{LaneId, SiteId, Time};

/// A stored lag has this many significant bits, and is rounded down.
const DIGITS: u32 = 10;

/// Two times for each site, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen(Vec<Time>);

fn place(lane: LaneId) -> usize {
    2 * usize::from(lane.author().site.0) + usize::from(lane.is_bulk())
}

impl Seen {
    /// Gives `time` to the sites up to `last` that have none.
    pub fn extend_to(&mut self, last: SiteId, time: Time) {
        self.0.resize(self.0.len().max(2 * usize::from(last.0) + 2), time);
    }

    pub fn note(&mut self, lane: LaneId, time: Time) {
        self.0.get_mut(place(lane)).into_iter().for_each(|latest| *latest = time.max(*latest));
    }

    /// Whether there is no other site, or nothing is known.
    pub fn is_empty(&self) -> bool {
        self.0.len() <= 2
    }

    /// How far each other site's times lag a write's, in two bytes each.
    pub fn lags(&self, own: SiteId, write: Time) -> impl Iterator<Item = u8> {
        let others = self.0.chunks(2).zip(0..).filter(move |&(_, site)| site != own.0);
        others.flat_map(|(times, _)| times).flat_map(move |&time| {
            let lag = write.saturating_sub(time);
            let shift = (u64::BITS - lag.leading_zeros()).saturating_sub(DIGITS);
            ((shift << DIGITS) as u16 | (lag >> shift) as u16).to_le_bytes()
        })
    }
}

/// The time after which the write with these `lags`, at the site `own`, had seen nothing of `lane`.
pub fn latest(lags: &[u8], (own, write): (SiteId, Time), lane: LaneId) -> Option<Time> {
    let site = Some(lane.author().site).filter(|&site| site != own)?;
    let lag = lags.as_chunks().0.get(place(lane) - if site > own { 2 } else { 0 })?;
    let lag = u64::from(u16::from_le_bytes(*lag));
    Some(write.saturating_sub((lag % (1 << DIGITS)) << (lag >> DIGITS)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    #[test]
    fn a_stored_lag_never_makes_a_seen_write_unseen() {
        let (now, lane) =
            (1 << 61, |site| LaneId::new(NodeId { site: SiteId(site), number: 1 }, 0).with_bulk(true));
        for lag in [0, 1, 1023, 1024, 1025, 86_400_123_456_789, now] {
            let mut seen = Seen::default();
            seen.extend_to(SiteId(2), 0);
            seen.note(lane(2), now - lag);
            let lags: Vec<_> = seen.lags(SiteId(1), now).collect();
            let found = [0, 1, 2, 3].map(|site| latest(&lags, (SiteId(1), now), lane(site)));
            assert!(
                matches!(found, [Some(0), None, Some(time), None] if time - (now - lag) <= lag / 512),
                "{lag}"
            );
        }
    }
}
