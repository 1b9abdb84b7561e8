//! What other sites have published. The cutter hears of it, has its site store it, and tells it to a site that asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::access::Policy;
use plait_model::cut::Elsewhere;
use plait_model::{Cut, LaneId, LogId, NodeId, Offset, Position, SiteId};
use plait_protocol::wire::lasting::{Lasting, Past};
use plait_protocol::wire::peer::{CutterCall, Teller};
use plait_protocol::{Now, ms};

use super::sites::Sites;
use crate::state::context::Context;
use crate::state::pace::Every;

/// Each save is one more sync at every node.
const SAVE_EVERY: Duration = ms(250);
const ANNOUNCE_EVERY: Duration = ms(1000);
/// A site that asks the same for this long runs another wire version, and gets no cutter calls.
const CUTTER_CALLS_ARRIVE_IN: Duration = ms(2000);

pub struct Heard {
    all: Elsewhere,
    /// As of the cutter's last proposal.
    pub proposed: Arc<Elsewhere>,
    /// The flushes that it has confirmed, until their sites are heard to have published them.
    flushed: BTreeMap<(LaneId, LogId), Offset>,
    saving: Every,
    announcing: Every,
    /// Each site's last question, and when it was first answered.
    asked: BTreeMap<SiteId, (u64, Now)>,
}

impl Heard {
    pub fn new(cx: &Context) -> Self {
        let (proposed, flushed, saving, announcing, asked) = Default::default();
        Self { all: Elsewhere::clone(&cx.cuts().elsewhere), proposed, flushed, saving, announcing, asked }
    }

    pub fn join(&mut self, other: &Elsewhere) {
        self.all.join(other);
        self.release_flushed();
    }

    pub fn published(&mut self, site: SiteId, cut: &Cut) {
        self.all.note(site, cut);
        self.release_flushed();
    }

    /// The round under way confirms these flushes.
    pub fn flushed(&mut self, cx: &Context, positions: impl Iterator<Item = Position>) {
        let mut is_news = false;
        for Position { lane, log, end } in positions.filter(|it| it.lane.author().site != cx.me().site) {
            let flushed = self.flushed.entry((lane, log)).or_default();
            (*flushed, is_news) = (end.max(*flushed), true);
        }
        if is_news {
            self.release_flushed();
        }
    }

    /// A site that restarts does not wait for the logs that its cut is known to hold back, so that word must leave
    /// out what is flushed. It is saved at once.
    fn release_flushed(&mut self) {
        self.flushed.retain(|&(lane, log), &mut end| {
            let Some(cut) = self.all.0.get_mut(&lane.author().site) else { return true };
            if cut.reach(lane, log) < end.min(cut.upto(lane)) {
                Arc::make_mut(cut).lanes.entry(lane).or_default().raise(log, end);
                self.saving = Every::default();
            }
            cut.upto(lane) < end
        });
    }

    /// What the next proposal should add, if anything is due.
    pub fn take_change(&mut self, cx: &Context) -> Option<Arc<Elsewhere>> {
        (self.all != *self.proposed && self.saving.due(cx.now(), SAVE_EVERY)).then(|| {
            let earlier = std::mem::replace(&mut self.proposed, Arc::new(self.all.clone()));
            Arc::new(self.all.change_from(&earlier))
        })
    }

    /// The answer to `site`, from a cutter that has got to `cut`.
    pub fn past_of(&self, cx: &Context, site: SiteId, cut: &Arc<Cut>) -> Past {
        // The other site would wait for a topology that it refuses.
        let is_refused =
            cx.policy().setters.of(cx.topology_stamp()).is_some_and(|it| it.is_revoked(cx.policy()));
        Past {
            published: self.all.0.get(&site).cloned().unwrap_or_default(),
            cut: cut.clone(),
            topology_version: if is_refused { 0 } else { cx.topology().version },
            revoked: cx.policy().revoked.clone(),
            revoked_before: cx.policy().revoked_before.clone(),
        }
    }

    /// Sends that answer. The form that every release reads has room only for revocations that are for good and spare nothing.
    pub fn tell(&mut self, cx: &mut Context, sites: &Sites, to: NodeId, id: u64, past: Past, teller: Teller) {
        let asked = self.asked.entry(to.site).or_insert((id, cx.now()));
        // That form passes for a caught-up site's. An asker whose digests come can read the other.
        if asked.0 != id || (teller == Teller::Empty && sites.is_reachable(cx.now(), to.site)) {
            *asked = (id, cx.now());
        }
        let (policy, is_foreign) = (cx.policy().clone(), cx.now() > asked.1 + CUTTER_CALLS_ARRIVE_IN);
        let Past { revoked, revoked_before, .. } = past.clone();
        // The teller matters only if a third site could answer too.
        let is_all = (teller == Teller::CaughtUp || cx.other_sites().nth(1).is_none())
            && Policy { revoked, revoked_before, ..Policy::default() }.includes(&policy);
        if !is_all {
            cx.send_cutter_call(to, CutterCall::Tell(id, past.clone().into(), policy.clone(), teller));
        }
        if is_all || (is_foreign && policy.unchecked.is_empty()) {
            cx.send_lasting(to, Lasting::Tell(id, past.into()));
        }
    }

    /// A site that sends no digests may run another wire version, and then gets none either.
    pub fn announce(&mut self, cx: &mut Context, sites: &Sites, published: &Arc<Cut>) {
        if self.announcing.due(cx.now(), ANNOUNCE_EVERY) {
            for to in cx.ways_abroad() {
                if !sites.is_reachable(cx.now(), to.site) {
                    cx.send_lasting(to, Lasting::Published(published.clone()));
                }
            }
        }
    }
}
