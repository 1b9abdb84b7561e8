//! The checkers. They see every disk, message and call, and panic with the name of the broken rule.
//!
//! They take no dependency, deciding position or file state from the product. What a session has seen
//! and what a file holds are worked out from the calls that were made.

mod access;
mod answers;
mod attendance;
mod copies;
mod disks;
mod durable;
mod early;
mod files;
mod floors;
mod fresh;
mod health;
mod hidden;
mod history;
mod holders;
mod past;
mod results;
mod sessions;
mod space;
mod story;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::lost::Dismissal;
use plait_model::topology::Lost;
use plait_model::{Cut, CutName, NodeId, Path, SiteId, Topology};
use plait_protocol::Now;

use self::access::Credentials;
use self::copies::Copies;
pub use self::disks::Contents;
use self::disks::Disks;
use self::durable::Confirmed;
pub use self::early::Sight;
use self::files::Files;
pub use self::files::{Effect, Relocation};
use self::floors::Floors;
use self::fresh::Freshness;
use self::health::Health;
pub use self::health::{Excuse, Faults, REVIEW_EVERY};
pub use self::hidden::Listed;
use self::history::History;
use self::sessions::Session;
pub use self::sessions::{Past, SessionNumber};
use self::space::Space;
use crate::Tally;

#[derive(Default)]
pub struct Oracle {
    pub now: Now,
    pub checks: Tally,
    pub tells_its_story: bool,
    /// The script checks what files hold. It makes links and resends, which [`Files`] cannot work out.
    pub ignores_files: bool,
    copies: Copies,
    disks: Disks,
    confirmed: Confirmed,
    health: Health,
    history: History,
    files: Files,
    floors: Floors,
    freshness: Freshness,
    pub space: Space,
    pub credentials: Credentials,
    sessions: Vec<Session>,
    /// Every cut that a cutter has proposed.
    cuts: BTreeMap<CutName, Arc<Cut>>,
    /// The join of each site's.
    newest: BTreeMap<SiteId, Arc<Cut>>,
    /// The sites that are neither retired nor destroyed.
    sites: Vec<SiteId>,
    members: BTreeMap<SiteId, BTreeSet<NodeId>>,
    /// The topology has only one site that is not retired.
    is_alone: bool,
    destroyed: BTreeSet<SiteId>,
    lost: Vec<Lost>,
    retired: BTreeSet<SiteId>,
    has_ended_lanes: bool,
    /// The dismissals of lost writes that anyone has sent.
    dismissals: BTreeMap<Path, Vec<Dismissal>>,
    /// The writes through open files that could be freed before the last declared loss.
    spent: BTreeSet<history::OpId>,
}

impl Oracle {
    pub fn configured(&mut self, topology: &Topology) {
        self.copies.configured(topology);
        let live = topology.live_sites().filter(|site| !self.destroyed.contains(&site.id));
        self.sites = live.map(|site| site.id).collect();
        self.note_sites(topology.live_sites().map(|site| site.id));
        self.retired = topology.sites.iter().filter(|site| site.retired).map(|site| site.id).collect();
        self.has_ended_lanes = !topology.ended.is_empty();
        self.is_alone = topology.live_sites().count() == 1;
        // One whose disk is still empty may be about to acknowledge a write.
        for &node in self.members.values().flatten().filter(|&&node| topology.is_removed(node)) {
            self.disks.present.entry(node).or_default();
        }
        self.members = topology.sites.iter().map(|site| (site.id, site.member_ids().collect())).collect();
        let is_gone = |node: &&NodeId| topology.member(**node).is_none() || !self.sites.contains(&node.site);
        for node in self.disks.present.keys().filter(is_gone).copied().collect::<Vec<_>>() {
            self.struck(node);
            self.swap_disk(node, None);
        }
        if topology.lost.len() > self.lost.len() {
            self.note_spent_writes();
            topology.lost[self.lost.len()..].iter().for_each(|lost| self.history.give_up(lost));
            self.lost.clone_from(&topology.lost);
            self.space.ops_before_the_last_loss = self.history.ops.len();
            self.check_declaration();
        }
    }

    pub fn site_destroyed(&mut self, site: SiteId, topology: &Topology) {
        self.tell(|| format!("site {} is destroyed", site.0));
        self.destroyed.insert(site);
        self.configured(topology);
    }

    /// The node's disk, which had `cut`, is replaced by `other`.
    pub fn disk_replaced(&mut self, node: NodeId, cut: Option<Arc<Cut>>, other: Contents) {
        self.note_other_disk(node);
        self.cut_went_back(node.site, cut);
        self.started(node);
        self.swap_disk(node, Some(other));
    }

    pub fn is_destroyed(&self, site: SiteId) -> bool {
        self.destroyed.contains(&site)
    }
}
