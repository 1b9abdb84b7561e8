//! The cutter's part: it raises the prepared floor on all sites' proposed floors, and the floor on all their promises.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::status::{FloorHold, FloorStatus, HoldCause};
use plait_model::topology::Site;
use plait_model::{Cut, NodeId, Retained, SiteId};
use plait_protocol::Now;
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::floor::{Account, Consent, Permit, Processes, Revision};
use plait_protocol::wire::peer::CutterCall;
use plait_protocol::wire::round::ToVoter;

use super::revision_maker::RevisionMaker;
use super::scene::Scene;
use super::site::SiteSurvey;
use crate::cutter::checks::Checks;
use crate::cutter::status;
use crate::state::context::Context;
use crate::state::pace::Every;
use crate::state::pledges::kept_checksum;

/// A floor that all sites have promised, and that waits for them to have the records that they counted.
struct Agreement {
    floor: Arc<Cut>,
    ends: Cut,
    permit: Arc<Permit>,
}

pub struct Surveyor {
    topology: TopologyStamp,
    site: SiteSurvey,
    accounts: BTreeMap<SiteId, Account>,
    sent: (Account, Now),
    agreement: Option<Agreement>,
    revision_maker: RevisionMaker,
    stepping: Every,
    /// The checksum of the prepared floor at the last tick.
    prepared_floor: u32,
}

fn meet_of<'a>(cuts: impl IntoIterator<Item = Option<&'a Arc<Cut>>>) -> Option<Arc<Cut>> {
    let mut cuts = cuts.into_iter();
    let first = cuts.next()??.clone();
    cuts.try_fold(first, |mut all, cut| cut.map(|cut| Arc::make_mut(&mut all).meet(cut)).map(|()| all))
}

impl Surveyor {
    pub fn new(cx: &Context) -> Self {
        let (topology, site, accounts, sent, agreement, stepping, prepared_floor) = Default::default();
        Self {
            topology,
            site,
            accounts,
            sent,
            agreement,
            revision_maker: RevisionMaker::new(cx),
            stepping,
            prepared_floor,
        }
    }

    pub fn consented(&mut self, cx: &mut Context, from: NodeId, mut consent: Consent) {
        self.revision_maker.history_limiter.wished(cx, from, std::mem::take(&mut consent.history));
        self.site.consented(cx, from, consent);
    }

    pub fn account(&mut self, cx: &mut Context, from: SiteId, account: Account) {
        cx.raise_prepared_floor(Some(account.prepared_floor.clone()));
        self.revision_maker.note_heard(&account.floor);
        self.accounts.insert(from, account);
    }

    /// A node of the site has this floor.
    pub fn note_floor(&mut self, floor: &Cut) {
        self.revision_maker.note_own(floor);
    }

    /// The join of all floors that the cutter has heard of.
    pub fn floor(&self) -> &Arc<Cut> {
        &self.revision_maker.heard
    }

    /// The last prepared floor that the site has promised.
    pub fn promised(&self) -> Option<&Cut> {
        self.site.promise.as_ref().map(|(promise, _)| &*promise.prepared_floor)
    }

    pub fn revision(&self) -> Option<&Arc<Revision>> {
        self.revision_maker.current.as_ref()
    }

    /// What is due now, for all nodes.
    pub fn tick(&mut self, cx: &mut Context, scene: &Scene, checks: &mut Checks) -> Vec<ToVoter> {
        // Until the nodes hear of a prepared floor beyond their cut, they give views that are about to expire.
        if std::mem::replace(&mut self.prepared_floor, cx.floor().prepared_floor_checksum)
            != self.prepared_floor
            && !scene.cut.covers(&cx.floor().pledge.prepared_floor)
        {
            self.site.hurry();
            self.stepping = Every::default();
        }
        let is_due = self.stepping.due(cx.now(), cx.survey_period() / 8);
        let survey = is_due.then(|| self.survey(cx, scene)).flatten();
        if !self.revision_maker.is_busy() {
            match self.agreement.take_if(|it| is_due && it.is_everywhere(cx, scene)) {
                Some(it) if self.revision_maker.would_take(&it.floor, &it.permit) => {
                    self.revision_maker.begin(cx, scene, it.floor, it.permit)
                }
                _ if is_due || checks.are_awaited(cx.now()) => self.revision_maker.check(
                    cx,
                    scene,
                    checks,
                    self.site.promise.as_ref().map(|(it, _)| &*it.prepared_floor),
                ),
                _ => {}
            }
        }
        let revision =
            self.revision_maker.advance(cx, scene.round.term, checks).map(|(mut revision, change)| {
                // The snapshots can be many, and the nodes have those of the last revision.
                let kept = Some(kept_checksum(&revision.retained));
                let retained = Retained { kept: change.into(), ..Retained::clone(&revision.retained) };
                Arc::make_mut(&mut revision).retained = retained.into();
                ToVoter::Revise { revision, kept }
            });
        let awaited = survey.as_ref().and_then(|_| self.awaited_ends(cx, scene)).map(ToVoter::Await);
        survey.into_iter().chain(revision).chain(awaited).collect()
    }

    /// What a full site lacks for the next floor.
    fn awaited_ends(&self, cx: &Context, scene: &Scene) -> Option<Arc<Cut>> {
        let agreement = self.agreement.as_ref().filter(|it| !scene.cut.reaches(&it.ends))?;
        cx.is_full(cx.me().site).then(|| agreement.ends.clone().into())
    }

    fn survey(&mut self, cx: &mut Context, scene: &Scene) -> Option<ToVoter> {
        if self.topology != cx.topology_stamp() {
            (self.site, self.accounts, self.agreement) = Default::default();
            self.topology = cx.topology_stamp();
            self.revision_maker.drop_draft();
        }
        let survey = self.site.advance(cx, scene, &self.accounts);
        let answer = |id| (id, self.sent.0.answers.get(&id).unwrap_or(scene.base).clone());
        let own = Account {
            topology: self.topology,
            prepared_floor: self.site.stored_prepared_floor(),
            floor: cx.floor().pledge.retained.floor.clone(),
            proposed_floor: self.site.proposed_floor.clone(),
            promise: self.site.promise.as_ref().map(|(promise, _)| promise.clone()),
            holds: self.site.holds(cx),
            asks: self.site.asks(),
            answers: self.accounts.values().filter_map(|it| it.asks).map(answer).collect(),
        };
        let others = cx.other_sites().map(|site| self.accounts.get(&site.id));
        let current = others.map(|account| account.filter(|account| account.topology == self.topology));
        if let Some(all) = current.chain([Some(&own)]).collect::<Option<Vec<_>>>() {
            cx.raise_prepared_floor(meet_of(all.iter().map(|account| account.proposed_floor.as_ref())));
            let new = self.site.promise.as_ref().and_then(|(_, processes)| Agreement::of(&all, processes));
            // Ends that a site no longer asks for may have been lost with its disks.
            if let Some(new) = new.filter(|new| self.revision_maker.would_take(&new.floor, &new.permit))
                && self.agreement.as_ref().is_none_or(|old| !new.ends.reaches(&old.ends))
            {
                self.agreement = Some(new);
            }
        }
        self.send(cx, own);
        survey.map(ToVoter::Survey)
    }

    fn send(&mut self, cx: &mut Context, own: Account) {
        let gap = cx.survey_period() / if own == self.sent.0 { 1 } else { 2 };
        if cx.now() >= self.sent.1 + gap {
            for to in cx.ways_abroad() {
                let contact = cx.directory().contacts().get(&to.site).copied();
                cx.send_abroad(to, contact, CutterCall::Floor(Box::new(own.clone())));
            }
            self.sent = (own, cx.now());
        }
    }

    pub fn describe(&self, cx: &Context, scene: &Scene) -> FloorStatus {
        let hold = |site: &Site, cause| FloorHold { by: site.name.clone(), cause };
        let (mut held_by, goal) = (self.site.holds(cx), cx.floor().goal(cx.now()));
        for site in cx.other_sites() {
            let lacks_goal = goal.zip(scene.cut_of(site)).is_some_and(|(goal, theirs)| !theirs.covers(goal));
            if !scene.sites.is_reachable(cx.now(), site.id) {
                held_by.push(hold(site, HoldCause::Silent));
                continue;
            } else if lacks_goal {
                held_by.push(hold(site, HoldCause::Behind));
            }
            held_by.extend(self.accounts.get(&site.id).into_iter().flat_map(|it| it.holds.iter().cloned()));
        }
        if goal.is_none() {
            held_by.push(FloorHold { by: cx.topology().node_name(cx.me()), cause: HoldCause::Starting });
        }
        if self.revision_maker.is_stuck() {
            held_by.push(hold(cx.site(), HoldCause::NoIndex));
        }
        let (retained, nothing) = (&cx.floor().pledge.retained, Arc::default());
        FloorStatus {
            retention_s: cx.floor().retention.as_secs_f64(),
            in_window_bytes: status::lead(scene.cut, goal.unwrap_or(&nothing)),
            overdue_bytes: status::lead(goal.unwrap_or(&nothing), &retained.floor),
            held_by,
            unreached: !scene.cut.covers(&cx.floor().pledge.prepared_floor),
            ..self.revision_maker.history_limiter.describe(cx)
        }
    }
}

impl Agreement {
    /// `None` unless all have promised.
    fn of(accounts: &[&Account], processes: &Processes) -> Option<Self> {
        let promises = || accounts.iter().map(|account| account.promise.as_ref());
        let floor = meet_of(promises().map(|promise| promise.map(|promise| &promise.prepared_floor)))?;
        let (mut ends, mut spared) = (Cut::default(), Cut::default());
        for promise in promises().flatten() {
            ends.join(&promise.ends);
            spared.join(&promise.spared);
        }
        Some(Self {
            floor,
            ends,
            permit: Permit { processes: processes.clone(), spared: spared.into() }.into(),
        })
    }

    fn is_everywhere(&self, cx: &Context, scene: &Scene) -> bool {
        let has_it = |cut: &Cut| cut.covers(&self.floor) && cut.reaches(&self.ends);
        has_it(scene.cut) && cx.other_sites().all(|it| scene.cut_of(it).is_some_and(has_it))
    }
}
