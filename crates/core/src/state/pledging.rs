//! How a node raises its pledge, and keeps it on disk.

use std::sync::Arc;
use std::time::Duration;

use plait_model::disk::Job;
use plait_model::retained::Pledged;
use plait_model::topology::Site;
use plait_model::{Cut, Topology};
use plait_protocol::ms;
use plait_protocol::wire::floor::Revision;

use super::compat;
use super::context::Context;
use super::pledges::prepared_floor_checksum;

impl Context {
    /// Whether this process took part in agreeing the revision's floor.
    pub fn may_free(&self, revision: &Revision) -> bool {
        revision.permit.processes.get(&self.me) == Some(&self.incarnation())
    }

    /// Whether the prepared floor covers every site's floor. A restored site's may not, until all sites have agreed another with it.
    /// A cluster that has no prepared floor yet is spared that wait while all sites are heard.
    pub fn knows_every_floor(&self) -> bool {
        let is_heard = |site: &Site| self.directory().contacts().get(&site.id).is_some_and(|it| it.reachable);
        self.floor.latest.as_ref().is_some_and(|revision| self.may_free(revision))
            || (self.floor.pledge.prepared_floor.lanes.is_empty() && self.other_sites().all(is_heard))
    }

    pub fn raise_prepared_floor(&mut self, prepared_floor: Option<Arc<Cut>>) {
        if prepared_floor.is_some_and(|prepared_floor| self.lift_prepared_floor(&prepared_floor)) {
            self.save_pledge();
        }
    }

    /// Whether it has risen.
    fn lift_prepared_floor(&mut self, prepared_floor: &Cut) -> bool {
        let floor = &mut self.floor;
        let rises = !floor.pledge.prepared_floor.covers(prepared_floor);
        if rises {
            Arc::make_mut(&mut floor.pledge.prepared_floor).join(prepared_floor);
            floor.prepared_floor_checksum = prepared_floor_checksum(&floor.pledge.prepared_floor);
            floor.note_published(self.cuts.published.as_ref().map(|(_, cut)| cut));
        }
        rises
    }

    pub fn revise(&mut self, revision: Arc<Revision>) {
        let old = std::mem::replace(&mut self.floor.pledge.retained, revision.retained.clone());
        assert!(revision.retained.floor.covers(&old.floor), "a node's floor went back");
        let names_more = revision.retained.revives(&old) || revision.retained.resumes(&old);
        if names_more {
            self.doubt_compacted_copies(&old.floor);
        }
        self.lift_prepared_floor(&revision.retained.floor);
        (self.floor.pledge.history, self.floor.revised) = (revision.history.clone(), Some(self.now()));
        self.floor.pledge.lengths = revision.lengths.clone();
        self.floor.latest = Some(revision);
        self.save_pledge();
    }

    /// A loss beyond those `known` can uncover records whose bytes were freed. So can an undated one.
    pub fn doubt_copies_after_losses(&mut self, known: usize, new: &Topology) {
        if (new.lost.len() > known || compat::has_undated_loss(new)) && self.disk.compaction.is_compacted {
            self.doubt_compacted_copies(&self.floor.pledge.retained.floor.clone());
            self.save_pledge();
        }
    }

    fn doubt_compacted_copies(&mut self, floor: &Cut) {
        if self.disk.compaction.is_compacted {
            for (&lane, held) in &self.disk.held {
                held.within(0..floor.upto(lane)).for_each(|range| self.disk.compaction.doubt(lane, range));
            }
        }
    }

    pub fn save_pledge(&mut self) {
        let (id, intact) = (self.next_id(), self.disk.compaction.intact(&self.disk.held));
        self.floor.saving.push_back((id, self.floor.latest.clone()));
        self.submit(Job::SavePledge {
            id,
            pledge: Arc::new(Pledged {
                pledge: self.floor.pledge.clone(),
                intact,
                filled: self.disk.compaction.archive.filled(),
            }),
        });
        self.wake_now();
    }

    /// The time between surveys. Each carries a few whole cuts, so a large site has fewer.
    pub fn survey_period(&self) -> Duration {
        (self.floor.retention / 16).min(ms(5000)).max(ms(80)).max(ms(6) * self.site().nodes.len() as u32)
    }
}
