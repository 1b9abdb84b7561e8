//! What a new session must see, what a new write must win over, and the one way in which a site may forget either.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, CutName, SiteId, Time};
use plait_protocol::Now;

use super::history::{OpId, OpSet};
use super::{Excuse, Oracle, SessionNumber};
use crate::ms;

/// A write wins over those that were published at its site this long before it started.
const WINS_AFTER: Duration = ms(1000);

#[derive(Default)]
struct Site {
    /// What its sessions have been shown as published, and when first.
    published: BTreeMap<OpId, Now>,
    /// Each other site has been told, on the disks that it has now, what was published before this time.
    told: BTreeMap<SiteId, Now>,
    /// What was in the cuts of disks that have been taken away, until it has caught up and its disks have that again.
    taken_back: OpSet,
    has_caught_up: bool,
}

#[derive(Default)]
pub struct Freshness {
    sites: BTreeMap<SiteId, Site>,
    /// All that was ever in the cut of a disk that has been replaced.
    rolled_back: OpSet,
    /// The cuts on the present disks, and those that they have word of.
    remembered: Vec<Arc<Cut>>,
    /// When each term began.
    pub terms: BTreeMap<u64, Now>,
}

impl Freshness {
    fn site(&mut self, site: SiteId) -> &mut Site {
        self.sites.entry(site).or_default()
    }

    /// What sessions at the site had been shown as published by `time`.
    pub fn published(&self, site: SiteId, time: Now) -> impl Iterator<Item = OpId> {
        let published = self.sites.get(&site).into_iter().flat_map(|site| &site.published);
        published.filter(move |(_, at)| **at <= time).map(|(&op, _)| op)
    }
}

impl Oracle {
    /// Taken as it leaves the node, since it may arrive after the site has lost its disks.
    pub(super) fn note_published(&mut self, site: SiteId, name: CutName) {
        let shown = self.within(&self.cuts[&name].clone().into());
        let published = &mut self.freshness.site(site).published;
        shown.iter().for_each(|op| _ = published.entry(op).or_insert(self.now));
    }

    /// A refresh that `began` then has returned.
    pub fn refreshed(&mut self, number: SessionNumber, began: Now) {
        self.checks.count("refreshes");
        let session = &self.sessions[number];
        let mut due = self.freshness.published(session.site, began);
        let lacking = due.find(|&op| !session.viewed.has(op) && !self.history.ops[op].is_lost());
        let lacking = lacking.map(|op| self.history.ops[op].key);
        require!(lacking.is_none(), "fresh: session {number} lacks {lacking:?} after a refresh");
    }

    pub(super) fn note_told(&mut self, site: SiteId, others: &[SiteId], until: Now) {
        self.freshness.site(site).told.extend(others.iter().map(|&other| (other, until)));
    }

    /// A disk of the site that had `cut` has been taken away.
    pub(super) fn cut_went_back(&mut self, site: SiteId, cut: Option<Arc<Cut>>) {
        self.take_back(site, &self.within(&cut.unwrap_or_default().into()));
    }

    /// A node that had `cut` is removed. It takes along only what none of the cuts has that are `left`.
    pub fn cut_removed(&mut self, site: SiteId, cut: Option<Arc<Cut>>, left: &[Arc<Cut>]) {
        let mut had = self.within(&cut.unwrap_or_default().into());
        for stored in left.iter().map(|cut| self.within(&cut.clone().into())) {
            had.retain(|op| !stored.has(op));
        }
        if had.iter().next().is_some() {
            self.take_back(site, &had);
        }
    }

    fn take_back(&mut self, site: SiteId, had: &OpSet) {
        self.freshness.site(site).taken_back.extend(had.iter());
        self.freshness.site(site).has_caught_up = false;
        self.freshness.rolled_back.extend(had.iter());
        self.freshness.sites.values_mut().for_each(|other| _ = other.told.remove(&site));
    }

    pub(super) fn caught_up(&mut self, site: SiteId) {
        self.freshness.site(site).has_caught_up = true;
    }

    /// The cuts on the site's disks. A backlog can take longer to arrive than a site has to adapt.
    pub fn note_stored(&mut self, id: SiteId, cuts: &[Option<Arc<Cut>>]) {
        let site = self.freshness.site(id);
        if site.has_caught_up && site.taken_back.iter().next().is_some() {
            let stored: Vec<_> = cuts.iter().flatten().map(|cut| self.within(&cut.clone().into())).collect();
            let is_stored = |op| 2 * stored.iter().filter(|ops| ops.has(op)).count() > cuts.len();
            let Site { published, taken_back, .. } = self.freshness.site(id);
            taken_back.retain(|op| published.contains_key(&op) && !is_stored(op));
        }
    }

    /// The site has too few sound nodes to know what it had published, and may go by any one other site's word.
    pub(super) fn forget_the_untold(&mut self, id: SiteId) {
        let Site { published, told, taken_back, has_caught_up } = self.freshness.site(id);
        // Cuts without any write have names too, by which sessions know their views.
        if taken_back.iter().next().is_none() && (*has_caught_up || !self.disks.has_lost_one(id)) {
            return;
        }
        let others = self.sites.iter().filter(|&&other| other != id);
        let told = others.map(|other| told.get(other).copied()).min().flatten();
        published.retain(|&op, &mut at| !taken_back.has(op) || told.is_some_and(|told| at < told));
        for session in self.sessions.iter_mut().filter(|it| it.site == id) {
            session.fresh.retain(|op| published.contains_key(&op));
            session.restored_at = Some(self.now);
        }
    }

    /// Whether replaced disks had let the operation in, and no present one knows that any had.
    pub(super) fn is_forgotten(&self, op: OpId) -> bool {
        let is_in = |cut: &Arc<Cut>| self.history.ops[op].attempts.iter().any(|it| cut.contains(it.last));
        self.freshness.rolled_back.has(op) && !self.freshness.remembered.iter().any(is_in)
    }

    pub fn note_remembered(&mut self, cuts: Vec<Arc<Cut>>) {
        self.freshness.remembered = cuts;
    }

    /// An operator tells the site that its disks are current, which may not be so.
    pub fn vouched(&mut self, site: SiteId) {
        self.tell(|| format!("site {} is vouched for", site.0));
        self.freshness.site(site).told.clear();
        self.forget_the_untold(site);
        self.credentials.vouched(site);
        self.note_vouched(site);
    }

    /// Whether the site may have lost track of a write that it acknowledged from `since` on.
    pub fn may_have_forgotten(&self, site: SiteId, since: Now) -> bool {
        self.disks.has_lost_one(site) && self.has_held(Excuse::Reads(site), since)
    }

    /// The time that a write has to exceed which started at `began`, at a site that has been sound since.
    pub(super) fn time_to_beat(&self, site: SiteId, began: Now) -> Option<Time> {
        let before = began.checked_sub(WINS_AFTER).filter(|_| !self.has_held(Excuse::Reads(site), began))?;
        self.freshness.published(site, before).filter_map(|op| self.history.ops[op].time_to_beat()).max()
    }
}
