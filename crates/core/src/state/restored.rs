//! A node whose disk is known to come from a backup, or may have gone back to a snapshot while its machine was off.
//!
//! Its topology may lack a site or a placement, or list nodes that have been removed. A second restored site would not
//! correct it. So it stays cut off until it has the topology of a node that was not restored, or of every other site.

use std::collections::BTreeSet;

use plait_model::disk::absences::Phase;
use plait_model::status::WitnessState;
use plait_model::topology::ZoneId;
use plait_model::{NodeId, SiteId};

use super::context::Context;

/// What speaks for the node's topology.
pub enum Provenance {
    /// Only the file that it started with, on an empty disk.
    File,
    /// A backup, and the sites that have greeted it since.
    Backup { heard: BTreeSet<SiteId>, is_a_copy: bool },
    /// Its own disk, or a node whose topology is current.
    Current,
}

impl Context {
    pub fn note_restore(&mut self, is_a_copy: bool) {
        self.cluster.provenance = Provenance::Backup { heard: [self.cluster_site()].into(), is_a_copy };
    }

    /// The node has seen the topology of `from`.
    pub fn note_greeting(&mut self, from: NodeId, is_current: bool) {
        match &mut self.cluster.provenance {
            provenance if is_current => *provenance = Provenance::Current,
            Provenance::Backup { heard, .. } if !self.cluster.zone.is_placed() => _ = heard.insert(from.site),
            _ => {}
        }
    }

    /// Whether it still has only the backup's word. One that has caught up has its neighbours', or an operator's.
    /// Until then it gives no views, and sends other sites only topologies and the policy.
    pub fn is_restored(&self) -> bool {
        let Provenance::Backup { heard, .. } = &self.cluster.provenance else { return false };
        let has_heard_all =
            heard.len() > 1 && self.cluster.whole.live_sites().all(|site| heard.contains(&site.id));
        !self.is_caught_up() && !has_heard_all
    }

    /// Whether it and the copies that it hears may all have been removed since, so that no site would ever show their
    /// writes. A whole site that is cut off from the others goes on writing.
    pub fn may_be_removed(&self) -> bool {
        // A large site always has dead machines, and must write after a power cut.
        let was_dead = |node| !self.is_a_copy() && self.absences().of(node).phase() == Phase::Excluded;
        self.is_restored()
            && (self.cluster.whole.live_sites().count() == 1
                || self
                    .members()
                    .any(|node| self.witness_state(node) == WitnessState::Silent && !was_dead(node)))
    }

    /// Whether its disk is known to be a copy, and it has only that one's word.
    pub fn is_a_copy(&self) -> bool {
        self.is_restored() && matches!(self.cluster.provenance, Provenance::Backup { is_a_copy: true, .. })
    }

    /// Whether a restored node may take this one's topology for the present one.
    pub fn has_current_topology(&self) -> bool {
        match self.cluster.zone {
            zone if zone.is_placed() => false,
            ZoneId::DEFAULT if self.is_caught_up() => true,
            _ => matches!(self.cluster.provenance, Provenance::Current),
        }
    }
}
