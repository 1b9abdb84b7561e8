//! The checkers. They see every disk, message and call, and panic with the name of the broken rule.
//!
//! They take no dependency, deciding position or file state from the product. What a session has seen
//! and what a file holds are worked out from the calls that were made.

mod access;
mod answers;
mod copies;
mod early;
mod files;
mod floors;
mod fresh;
mod history;
mod sessions;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::topology::Lost;
use plait_model::{Cut, CutName, SiteId, Topology};
use plait_protocol::Now;

use self::access::Credentials;
use self::copies::Copies;
pub use self::early::Sight;
pub use self::files::Effect;
use self::files::Files;
use self::floors::Floors;
use self::fresh::Freshness;
use self::history::{History, OpSet};
use self::sessions::Session;
pub use self::sessions::{Past, SessionNumber};
use crate::Tally;

#[derive(Default)]
pub struct Oracle {
    pub now: Now,
    pub checks: Tally,
    copies: Copies,
    history: History,
    files: Files,
    floors: Floors,
    freshness: Freshness,
    pub credentials: Credentials,
    sessions: Vec<Session>,
    /// Every cut that a cutter has proposed.
    cuts: BTreeMap<CutName, Arc<Cut>>,
    /// The join of each site's.
    newest: BTreeMap<SiteId, Arc<Cut>>,
    /// What flushes have vouched for.
    flushed: OpSet,
    destroyed: BTreeSet<SiteId>,
    lost: Vec<Lost>,
}

impl Oracle {
    pub fn configured(&mut self, topology: &Topology) {
        self.copies.configured(topology);
        for lost in &topology.lost[self.lost.len()..] {
            self.history.give_up(lost);
            let affected = self
                .sessions
                .iter_mut()
                .filter(|session| session.site == lost.lane.author().site || session.early);
            affected.for_each(|session| session.released = true);
        }
        self.lost.clone_from(&topology.lost);
    }

    pub fn site_destroyed(&mut self, site: SiteId) {
        self.destroyed.insert(site);
    }

    pub fn has_lost_a_disk(&self, site: SiteId) -> bool {
        self.copies.has_lost_a_disk(site)
    }

    pub fn is_destroyed(&self, site: SiteId) -> bool {
        self.destroyed.contains(&site)
    }
}
