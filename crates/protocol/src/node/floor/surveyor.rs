//! The cutter's part: it raises the bar on all sites' wishes, and the floor on all their promises.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::retained::Pledge;
use plait_model::status::{FloorHold, FloorStatus, HoldCause};
use plait_model::topology::Site;
use plait_model::{Cut, LaneCut, NodeId, Retained, SiteId};

use super::catalog::CatalogRead;
use super::scene::Scene;
use super::site::SiteSurvey;
use crate::Now;
use crate::node::context::Context;
use crate::node::pace::Every;
use crate::node::round::status;
use crate::wire::TopologyStamp;
use crate::wire::floor::{Account, Certainty, Consent, Survey};
use crate::wire::peer::Errand;

/// A floor that all sites have promised, and that waits for them to have its horizon.
struct Candidate {
    floor: Arc<Cut>,
    horizon: Arc<Cut>,
    catalog: Option<CatalogRead>,
}

#[derive(Default)]
pub struct Surveyor {
    topology: TopologyStamp,
    site: SiteSurvey,
    accounts: BTreeMap<SiteId, Account>,
    sent: (Account, Now),
    candidate: Option<Candidate>,
    stepping: Every,
}

fn meet_of<'a>(cuts: impl IntoIterator<Item = Option<&'a Arc<Cut>>>) -> Option<Arc<Cut>> {
    let mut cuts = cuts.into_iter();
    let first = cuts.next()??.clone();
    cuts.try_fold(first, |mut all, cut| cut.map(|cut| Arc::make_mut(&mut all).meet(cut)).map(|()| all))
}

impl Surveyor {
    pub fn consented(&mut self, cx: &mut Context, from: NodeId, consent: Consent) {
        self.site.consented(cx, from, consent);
    }

    pub fn account(&mut self, cx: &mut Context, from: SiteId, account: Account) {
        cx.raise_bar(Some(account.bar.clone()));
        self.accounts.insert(from, account);
    }

    /// A survey that is due now, for all nodes.
    pub fn tick(&mut self, cx: &mut Context, scene: &Scene) -> Option<Arc<Survey>> {
        if self.topology != cx.topology_stamp {
            *self = Self { topology: cx.topology_stamp, ..Self::default() };
        }
        if !self.stepping.due(cx.now, cx.survey_period() / 8) {
            return None;
        }
        let survey = self.site.advance(cx, scene);
        self.site.release(|bar| {
            cx.other_sites().all(|site| self.accounts.get(&site.id).is_some_and(|it| it.bar.covers(bar)))
        });
        let own = Account {
            topology: self.topology,
            bar: self.site.stored_bar(),
            wish: self.site.wish.clone(),
            promise: self.site.promise.clone(),
            holds: self.site.holds(cx),
        };
        let others = cx.other_sites().map(|site| self.accounts.get(&site.id));
        let current = others.map(|account| account.filter(|account| account.topology == self.topology));
        if let Some(all) = current.chain([Some(&own)]).collect::<Option<Vec<_>>>() {
            cx.raise_bar(meet_of(all.iter().map(|account| account.wish.as_ref())));
            // A horizon that a site no longer asks for may have been lost with its disks.
            if let Some(new) = Candidate::of(&cx.floor.pledge.retained, &all)
                && self.candidate.as_ref().is_none_or(|old| !new.horizon.reaches(&old.horizon))
            {
                self.candidate = Some(new);
            }
        }
        if self.candidate.as_mut().is_some_and(|candidate| candidate.advance(cx, scene)) {
            self.candidate = None;
        }
        self.send(cx, own);
        survey
    }

    fn send(&mut self, cx: &mut Context, own: Account) {
        let gap = cx.survey_period() / if own == self.sent.0 { 1 } else { 2 };
        if cx.now >= self.sent.1 + gap {
            for to in cx.ways_abroad() {
                cx.send_errand(to, Errand::Floor(Box::new(own.clone())));
            }
            self.sent = (own, cx.now);
        }
    }

    pub fn describe(&self, cx: &Context, scene: &Scene) -> FloorStatus {
        let hold = |site: &Site, cause| FloorHold { by: site.name.clone(), cause };
        let (mut held_by, goal) = (self.site.holds(cx), cx.floor.goal(cx.now));
        for site in cx.other_sites() {
            let lacks_goal = goal.zip(scene.cut_of(site)).is_some_and(|(goal, theirs)| !theirs.covers(goal));
            if !scene.sites.is_reachable(cx.now, site.id) {
                held_by.push(hold(site, HoldCause::Silent));
                continue;
            } else if lacks_goal {
                held_by.push(hold(site, HoldCause::Behind));
            }
            held_by.extend(self.accounts.get(&site.id).into_iter().flat_map(|it| it.holds.iter().cloned()));
        }
        if goal.is_none() {
            held_by.push(FloorHold { by: cx.topology.node_name(cx.me), cause: HoldCause::Starting });
        }
        if self.candidate.as_ref().and_then(|it| it.catalog.as_ref()).is_some_and(|read| read.failed) {
            held_by.push(hold(cx.site(), HoldCause::NoIndex));
        }
        let (retained, nothing) = (&cx.floor.pledge.retained, Arc::default());
        FloorStatus {
            retention_s: cx.floor.retention.as_secs_f64(),
            in_window_bytes: status::lead(scene.cut, goal.unwrap_or(&nothing)),
            overdue_bytes: status::lead(goal.unwrap_or(&nothing), &retained.floor),
            held_by,
            sure: cx.floor.certainty == Certainty::Sure,
        }
    }
}

impl Candidate {
    /// `None` unless all have promised, and something new follows from it.
    fn of(old: &Retained, accounts: &[&Account]) -> Option<Self> {
        let promises = || accounts.iter().map(|account| account.promise.as_ref());
        let mut floor = meet_of(promises().map(|promise| promise.map(|promise| &promise.bar)))?;
        Arc::make_mut(&mut floor).join(&old.floor);
        let lanes = floor.lanes.iter().map(|(&lane, cut)| (lane, LaneCut::at(cut.upto))).collect();
        let mut horizon = Cut { lanes, ..Cut::default() };
        horizon.join(&old.horizon);
        promises().flatten().for_each(|promise| horizon.join(&promise.ends));
        (!old.floor.covers(&floor)).then(|| Self { floor, horizon: Arc::new(horizon), catalog: None })
    }

    /// Whether it has taken effect.
    fn advance(&mut self, cx: &mut Context, scene: &Scene) -> bool {
        let has_it = |cut: &Cut| cut.covers(&self.floor) && cut.reaches(&self.horizon);
        let all_have_it =
            || has_it(scene.cut) && cx.other_sites().all(|it| scene.cut_of(it).is_some_and(has_it));
        if self.catalog.is_none() && all_have_it() {
            self.catalog = Some(CatalogRead::new(self.horizon.clone()));
        }
        // Another cutter may have gone further meanwhile.
        if !self.horizon.covers(&cx.floor.pledge.retained.horizon) {
            return true;
        }
        let Some(kept) = self.catalog.as_mut().and_then(|catalog| catalog.advance(cx)) else { return false };
        let retained =
            Retained { floor: self.floor.clone(), horizon: self.horizon.clone(), kept: kept.into() };
        cx.pledge(&Pledge { bar: self.floor.clone(), retained: Arc::new(retained) });
        true
    }
}
