//! A write wins over those that were published at its site a second before it began.

use super::Replay;
use crate::Rule;
use crate::history::{Micros, seconds};
use crate::verify::catalog::{Id, Who};

const SECOND: Micros = 1_000_000;

impl Replay<'_> {
    /// A time by which the write was published where that session is.
    fn published_by(&self, id: Id, who: Who) -> Option<Micros> {
        let write = &self.catalog.writes[id];
        if self.peers[write.who] != self.peers[who] {
            return self.showings.get(&(self.peers[who], id)).copied();
        }
        let mut published = self.catalog.actors[write.who].session.published.iter();
        write.acked().and(published.find(|(_, seq)| *seq >= write.stamp.seq)).map(|(at, _)| *at)
    }

    pub fn check_recency(&mut self) {
        for (loser, winner) in self.order.shown() {
            // Either may be the newer one.
            for (new, old) in [(loser, winner), (winner, loser)] {
                let write = &self.catalog.writes[new];
                let place = &self.catalog.actors[write.who].session.place;
                let Some((acked, published)) = write.acked().zip(self.published_by(old, write.who)) else {
                    continue;
                };
                // The promise is that of a node that has caught up, and is in touch with its site.
                if published + SECOND > write.logged || !self.history.is_steady(place, write.logged..acked) {
                    continue;
                }
                self.report.count(Rule::Recency);
                if new == loser {
                    self.report.violate(Rule::Recency, || {
                        let (new, old) = (self.catalog.describe(new), self.catalog.describe(old));
                        format!("{new} lost to {old}, which its site had published by {}", seconds(published))
                    });
                }
            }
        }
    }
}
