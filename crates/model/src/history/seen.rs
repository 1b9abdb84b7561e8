//! How much of the other sites' writes a site showed when it took a write. Conflicts are found by that.
//!
//! It is the latest time of a shown record from each site, for shared and for bulk lanes, and the places at which some
//! lanes and logs had fallen behind. Any other record with an earlier time passes for seen, unless it is very recent.

use serde::{Deserialize, Serialize};

use crate::cut::EVERY_LOG;
use crate::{LaneId, Position, SiteId, Time};

/// The shared or the bulk lanes of one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source(usize);

impl Source {
    pub fn of(lane: LaneId) -> Self {
        Self(2 * usize::from(lane.author().site.0) + usize::from(lane.is_bulk()))
    }

    /// Those of all sites but `own`, in order.
    fn besides(own: SiteId) -> impl Iterator<Item = Self> {
        (0..2 * usize::from(SiteId::LIMIT)).filter(move |place| place / 2 != usize::from(own.0)).map(Self)
    }
}

/// For each [`Source`], a time after which a cut shows no record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen(Vec<Time>);

impl Seen {
    pub fn note(&mut self, lane: LaneId, time: Time) {
        self.raise(Source::of(lane), time);
    }

    fn raise(&mut self, Source(place): Source, time: Time) {
        self.0.resize(self.0.len().max(place + 1), 0);
        self.0[place] = time.max(self.0[place]);
    }

    pub fn join(&mut self, other: &Seen) {
        other.0.iter().enumerate().for_each(|(place, &time)| self.raise(Source(place), time));
    }

    /// [`Outlook::lags`] for a write at `own`, in a cluster whose sites go up to `last`.
    pub fn lags(&self, (own, write): (SiteId, Time), last: SiteId) -> impl Iterator<Item = u64> {
        let sources = Source::besides(own).take_while(move |it| it.0 / 2 <= usize::from(last.0));
        sources.map(move |Source(place)| match self.0.get(place) {
            None | Some(0) => 0,
            Some(&time) => write.saturating_sub(time) + 1,
        })
    }
}

/// What a record says of the moment at which it was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// For each source of the other sites, one more than how far its latest time lay before the record's, or zero if
    /// nothing of it showed. There are none if the writer may have seen more than its node knew.
    pub lags: Vec<u64>,
    /// The site showed these logs, or every log of these lanes, only so far.
    pub behind: Vec<Position>,
    /// How far the record's time was ahead of its site's clock, if that was at least [`Self::LEAST_LEAD`].
    pub lead: Time,
    /// It is of a rename or a copy that was sent to another node before, whose copy may turn up at any time.
    pub is_resent: bool,
}

impl Outlook {
    /// Clocks that are kept in step differ by less.
    pub const LEAST_LEAD: Time = crate::ids::SECOND / 4;

    /// Releases 0.10.0 to 0.12.0 stored only lags, each as ten bits and a shift.
    pub fn from_rounded(lags: &[u8]) -> Self {
        let lags = lags.as_chunks().0.iter().map(|lag| u64::from(u16::from_le_bytes(*lag)));
        Self {
            lags: lags.map(|lag| ((lag % 1024) << (lag / 1024)).saturating_add(1)).collect(),
            ..Self::default()
        }
    }

    /// For a record of that site and time, the time after which it had seen nothing of each source.
    pub fn latest(&self, (own, write): (SiteId, Time)) -> impl Iterator<Item = (Source, Time)> {
        let time = move |lag: &u64| lag.checked_sub(1).map_or(0, |lag| write.saturating_sub(lag));
        Source::besides(own).zip(self.lags.iter().map(time))
    }

    /// Whether such a record had surely not seen the one with this position and time.
    pub fn misses(&self, own: (SiteId, Time), at: Position, time: Time) -> bool {
        let ends_before =
            |it: &Position| it.lane == at.lane && [at.log, EVERY_LOG].contains(&it.log) && it.end < at.end;
        self.latest(own).any(|(source, latest)| source == Source::of(at.lane) && latest < time)
            || self.behind.iter().any(ends_before)
    }

    /// Likewise, or a later record may have overtaken that one too lately for its lane to count as behind.
    pub fn may_miss(&self, own @ (_, write): (SiteId, Time), at: Position, time: Time) -> bool {
        /// A site hears within this time what another has published, and notices a lane that stands still.
        const NOTICED_IN: Time = 2 * crate::ids::SECOND;
        let is_close = |earlier: Time, later: Time| later.saturating_sub(earlier) < NOTICED_IN;
        let is_overtaken = |(source, latest)| {
            source == Source::of(at.lane)
                && time < latest
                && is_close(time, latest)
                && is_close(latest, write)
        };
        let is_named = self.behind.iter().any(|it| it.lane == at.lane && it.log == EVERY_LOG);
        self.misses(own, at, time) || (!is_named && self.latest(own).any(is_overtaken))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    fn at(site: u8) -> Position {
        Position {
            lane: LaneId::new(NodeId { site: SiteId(site), number: 1 }, 0).with_bulk(true),
            log: 1,
            end: 9,
        }
    }

    #[test]
    fn a_record_misses_just_what_is_later_than_its_site_had_seen() {
        let own @ (_, now) = (SiteId(1), 1 << 61);
        for lag in [0, 1, 1025, 86_400_123_456_789, now - 1] {
            let mut seen = Seen::default();
            seen.note(at(2).lane, now - lag);
            let outlook = Outlook { lags: seen.lags(own, SiteId(3)).collect(), ..Outlook::default() };
            let misses = |time| [0, 1, 2, 3].map(|site| outlook.misses(own, at(site), time));
            assert_eq!(misses(now - lag), [true, false, false, true]);
            assert_eq!(misses(now - lag + 1), [true, false, true, true]);
        }
    }

    #[test]
    fn rounded_lags_are_read() {
        let outlook = Outlook::from_rounded(&[0, 0, 3, 2 << 2]);
        assert_eq!([88, 89].map(|time| outlook.misses((SiteId(0), 100), at(1), time)), [false, true]);
    }
}
