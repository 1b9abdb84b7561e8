//! What a restore of sites that were not level may cost. It follows from the fault, and not from the nodes' word.

use super::load::Session;
use super::report::Place;
use crate::history::Micros;

pub struct Restore {
    pub machine: String,
    /// Those that may have lost both copies of a write.
    pub sites: Vec<String>,
    pub backup: Micros,
    /// What they had published by then, other sites tell them.
    pub heard: Micros,
    pub at: Micros,
    /// When an operator first declared a range lost.
    pub declared: Option<Micros>,
}

impl Restore {
    pub fn hits(&self, place: &Place) -> bool {
        place.machine == self.machine && self.sites.contains(&place.site)
    }

    /// Whether a write that was `acked` then, or never, may be gone or wait for one that is.
    pub fn endangers(&self, session: &Session, acked: Option<Micros>) -> bool {
        let reads_ahead = session.is_early && !self.sites.is_empty();
        (self.hits(&session.place) || reads_ahead)
            && session.opened < self.at
            && acked.is_none_or(|acked| acked > self.backup)
    }

    /// Whether nobody could tell the site how far the others had freed: it was vouched for, or they had old disks too.
    pub fn blinds(&self, place: &Place, at: Micros) -> bool {
        self.hits(place) && self.at < at && self.heard <= self.backup
    }

    /// From then on a read may lack causes that are lost.
    pub fn is_declared(&self, place: &Place, at: Micros) -> bool {
        place.machine == self.machine && self.declared.is_some_and(|declared| declared < at)
    }

    /// Whether a flush in that time left a copy on disks that then stayed as they were.
    pub fn spares_flush(&self, sent: Micros, returned: Micros) -> bool {
        (self.sites.len() < 2 || self.at < sent) && self.declared.is_none_or(|declared| returned < declared)
    }
}
