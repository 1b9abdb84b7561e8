//! What a new session must see, and the two ways in which replaced disks can make a site forget it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, CutName, SiteId};
use plait_protocol::Now;
use plait_protocol::wire::round::ToVoter;

use super::Oracle;
use super::history::{OpId, OpSet};
use crate::ms;

/// How long a cutter must wait for all nodes before it takes the word of one that has just started.
const GRACE: Duration = ms(3000);

#[derive(Default)]
pub struct Freshness {
    /// What sessions at each site have been shown as published.
    pub published: BTreeMap<SiteId, OpSet>,
    /// What the cuts had that older disks replaced, and the part of it that most disks then lacked.
    rolled_back: BTreeMap<SiteId, (OpSet, OpSet)>,
    /// When each term began.
    pub terms: BTreeMap<u64, Now>,
}

impl Oracle {
    /// How many of `cuts` have each operation.
    fn holders(&self, cuts: &[Arc<Cut>]) -> impl Fn(OpId) -> usize + use<> {
        let known: Vec<_> = cuts.iter().map(|cut| self.within(&cut.clone().into())).collect();
        move |op| known.iter().filter(|known| known.has(op)).count()
    }

    fn forget(&mut self, site: SiteId, is_forgotten: impl Fn(OpId) -> bool) {
        let sessions = self.sessions.iter_mut().filter(|it| it.site == site).map(|it| &mut it.fresh);
        for due in sessions.chain(self.freshness.published.get_mut(&site)) {
            due.retain(|op| !is_forgotten(op));
        }
    }

    /// Taken as it leaves the node, since it may arrive after the site has lost its disks.
    pub(super) fn note_published(&mut self, site: SiteId, name: CutName) {
        let shown = self.within(&self.cuts[&name].clone().into());
        self.freshness.published.entry(site).or_default().extend(shown.iter());
    }

    /// An older disk has taken the place of one that had `cut`.
    pub fn cut_went_back(&mut self, site: SiteId, cut: Arc<Cut>) {
        let had = self.within(&cut.into());
        self.freshness.rolled_back.entry(site).or_default().0.extend(had.iter());
    }

    /// A site cannot know that it published what two or more `lost` disks had in their cuts, and none `left` has.
    pub fn cuts_lost(&mut self, site: SiteId, lost: &[Arc<Cut>], left: &[Arc<Cut>], majority: usize) {
        let (disks, lost, left) = (left.len(), self.holders(lost), self.holders(left));
        self.forget(site, |op| left(op) == 0 && lost(op) >= 2);
        if let Some((rolled_back, outvoted)) = self.freshness.rolled_back.get_mut(&site) {
            outvoted.extend(rolled_back.iter().filter(|&op| disks - left(op) >= majority));
        }
    }

    /// Nothing tells an older disk from one that missed the last rounds. So a cutter that has waited in vain
    /// for the other nodes may publish without what most disks lack.
    pub(super) fn follow_round(&mut self, site: SiteId, message: &ToVoter) {
        let Freshness { rolled_back, terms, .. } = &mut self.freshness;
        match message {
            ToVoter::Poll(poll) => _ = terms.entry(poll.round.term).or_insert(self.now),
            ToVoter::Publish { name, .. } if self.now > terms[&name.term] + GRACE => {
                let Some((_, outvoted)) = rolled_back.get(&site).cloned() else { return };
                let published = self.within(&self.cuts[name].clone().into());
                self.forget(site, |op| outvoted.has(op) && !published.has(op));
            }
            _ => {}
        }
    }
}
