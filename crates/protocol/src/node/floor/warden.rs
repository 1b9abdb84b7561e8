//! Every node's part in a survey: it makes the pledge, and says how far the bar could go.

use std::sync::Arc;

use plait_model::batch::Outline;
use plait_model::disk::JobId;
use plait_model::retained::Pledge;
use plait_model::status::{FloorHold, HoldCause};
use plait_model::{Cut, LaneId, NodeId, Offset, Retained};

use super::inquest::Inquest;
use super::leases::Leases;
use super::recall::Recalling;
use crate::Now;
use crate::node::context::Context;
use crate::node::pledges::kept_checksum;
use crate::node::round::voter::{Route, Voter};
use crate::wire::floor::{Consent, Recall, Survey};
use crate::wire::round::ToCutter;

pub struct Warden {
    started: Now,
    recalling: Recalling,
    inquest: Inquest,
    /// The survey that it has yet to answer, and since when.
    open: Option<(Route, Arc<Survey>, Now)>,
}

impl Warden {
    pub fn new(cx: &Context) -> Self {
        Self { started: cx.now, recalling: Recalling::default(), inquest: Inquest::default(), open: None }
    }

    pub fn outlines_read(&mut self, cx: &mut Context, job: JobId, outlines: &[Outline]) {
        self.inquest.outlines_read(cx, job, outlines);
    }

    pub fn recall(&mut self, cx: &mut Context, voter: &Voter, from: NodeId, message: Recall) {
        self.recalling.receive(cx, voter, from, message);
    }

    pub fn surveyed(&mut self, cx: &mut Context, route: Route, survey: Arc<Survey>) {
        let Pledge { bar, retained } = survey.pledge.clone();
        let own = &cx.floor.pledge.retained;
        let retained = if survey.kept == cx.floor.kept {
            Arc::new(Retained { kept: own.kept.clone(), ..Retained::clone(&retained) })
        } else if survey.kept == kept_checksum(&retained) {
            retained
        } else {
            own.clone()
        };
        cx.pledge_with(&Pledge { bar, retained }, survey.roll);
        let since = self.open.as_ref().filter(|(_, open, _)| open.id == survey.id).map(|&(.., since)| since);
        self.open = Some((route, survey, since.unwrap_or(cx.now)));
    }

    /// `ends` says where the records of the node's own lanes end that a bar does not allow.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        leases: &mut Leases,
        ends: impl FnOnce(&Cut) -> Option<[(LaneId, Offset); 2]>,
    ) {
        self.recalling.tick(cx, voter);
        self.inquest.tick(cx, voter.counts());
        leases.expire(cx.now);
        if let Some((_, published)) = &cx.cuts.published {
            cx.floor.remember(cx.now, published);
        }
        // The cutter counts what the disk holds of finished lanes, so nothing older may be on its way there.
        let is_settled = |(.., since): &&(_, _, Now)| cx.floor.is_saved() && !cx.disk.has_writes_from(*since);
        let Some((route, survey, _)) = self.open.as_ref().filter(is_settled).cloned() else { return };
        let Some(ends) = ends(&survey.pledge.bar) else { return };
        let (own, theirs) = (&cx.floor.pledge, &survey.pledge);
        let is_ahead = !theirs.bar.covers(&own.bar) || !theirs.retained.follows(&own.retained);
        let consent = Consent {
            id: survey.id,
            incarnation: voter.witness.incarnation,
            topology: cx.topology_stamp,
            ends,
            short: self.short_of(cx, leases, &survey),
            kept: cx.floor.kept,
            pledge: is_ahead.then(|| own.clone()),
            roll: cx.floor.roll,
            in_doubt: cx.floor.doubt.is_some(),
        };
        self.open = None;
        route.send(cx, ToCutter::Consent(Box::new(consent)));
    }

    fn short_of(&self, cx: &Context, leases: &Leases, survey: &Survey) -> Option<(Arc<Cut>, FloorHold)> {
        let (mut wish, mut cause, nothing) = (survey.goal.clone(), None, Arc::<Cut>::default());
        let mut lower_to = |cut: Option<&Arc<Cut>>, why| {
            let cut = cut.unwrap_or(&nothing);
            if !cut.covers(&wish) {
                Arc::make_mut(&mut wish).meet(cut);
                cause.get_or_insert(why);
            }
        };
        // The sessions that held leases here need time to take them elsewhere.
        if cx.now < self.started + cx.floor.lease_term() / 4 || cx.floor.doubt.is_some() {
            lower_to(None, HoldCause::Starting);
        }
        lower_to(cx.cuts.published.as_ref().map(|(_, cut)| cut), HoldCause::Behind);
        if cx.floor.retention > survey.retention {
            lower_to(cx.floor.goal(cx.now), HoldCause::LongerWindow);
        }
        let leased = leases.lower(&mut wish).map(|holder| HoldCause::Lease(holder.into()));
        leased.or(cause).map(|cause| (wish, FloorHold { by: cx.topology.node_name(cx.me), cause }))
    }
}
