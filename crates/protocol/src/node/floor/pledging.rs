//! How a node raises its pledge, and keeps it on disk.

use std::sync::Arc;
use std::time::Duration;

use plait_model::disk::Job;
use plait_model::retained::{Pledge, Pledged, Roll};
use plait_model::{Cut, Retained};

use crate::ms;
use crate::node::context::Context;
use crate::node::pledges::{checksum, height, kept_checksum};

impl Context {
    /// What must be kept. The rest may be reclaimed: this is on the node's disk.
    pub fn retained(&self) -> &Arc<Retained> {
        &self.floor.on_disk
    }

    pub fn raise_bar(&mut self, bar: Option<Arc<Cut>>) {
        bar.into_iter().for_each(|bar| self.pledge(&Pledge { bar, ..Pledge::default() }));
    }

    /// Pledges whatever is new in `pledge`.
    pub(super) fn pledge(&mut self, pledge: &Pledge) {
        self.pledge_with(pledge, Roll::default());
    }

    pub(super) fn note_roll(&mut self, roll: Roll) {
        self.pledge_with(&Pledge::default(), roll);
    }

    /// Takes in both with one save.
    pub(super) fn pledge_with(&mut self, pledge: &Pledge, Roll { called, answered }: Roll) {
        let (kept, old) = (self.floor.pledge.retained.kept.clone(), self.floor.roll);
        self.floor.roll = Roll { called: called.max(old.called), answered: answered.max(old.answered) };
        if self.floor.pledge.merge(pledge) || self.floor.roll != old {
            let floor = &mut self.floor;
            if !Arc::ptr_eq(&kept, &floor.pledge.retained.kept) {
                floor.kept = kept_checksum(&floor.pledge.retained);
            }
            (floor.checksum, floor.height) = (checksum(&floor.pledge, floor.kept), height(&floor.pledge));
            floor.note_published(self.cuts.published.as_ref().map(|(_, cut)| cut));
            self.save_pledge();
        }
    }

    pub fn save_pledge(&mut self) {
        let (id, pledge, roll) = (self.next_id(), self.floor.pledge.clone(), self.floor.roll);
        self.floor.saving.push_back((id, pledge.retained.clone()));
        let evidence = self.floor.doubt.iter().flat_map(|doubt| doubt.evidence.clone()).collect();
        let pledge = Arc::new(Pledged { pledge, roll, disowned: self.disk.disowned.clone(), evidence });
        self.submit(Job::SavePledge { id, pledge });
        self.wake_now();
    }

    /// The time between surveys. Each carries a few whole cuts, so a large site has fewer.
    pub(super) fn survey_period(&self) -> Duration {
        (self.floor.retention / 16).min(ms(5000)).max(ms(80)).max(ms(6) * self.site().nodes.len() as u32)
    }
}
