//! The view of an early read: the published cut, joined with the site's remote cut and with the session's last
//! early cut. No node keeps early cuts in order, so it is the session's own that keeps it from going back.

use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, Position, View};
use plait_protocol::early::{Early, EarlyCut};
use plait_protocol::ms;
use plait_protocol::wire::client::{At, Read, Response};
use plait_protocol::wire::peer::CutRef;

use super::Reading;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::cuts::is_stranded;

/// How long a session's first early view waits for the index to catch up with the other sites.
const FIRST_VIEW_WAIT: Duration = ms(3000);

pub struct Sighting {
    least: EarlyCut,
    /// The ordinary part of the chosen view.
    beneath: View,
}

/// Releases a session's own logs, which need only what that session has seen. False, and nothing changes, if
/// the cut has yet to reach one of the positions.
fn admit(cut: &mut Cut, own: &[Position]) -> bool {
    let reached = own.iter().all(|own| own.end <= cut.upto(own.lane));
    for own in own.iter().filter(|_| reached) {
        let lane = cut.lanes.entry(own.lane).or_default();
        lane.raise(own.log, own.end);
    }
    reached
}

impl Reading {
    pub fn make_early(&mut self, Early { cut, since: reached }: Early) {
        if let (Read::Changes { since, .. } | Read::Growth { since, .. }, Some(reached)) =
            (&mut self.read, reached)
        {
            self.weight += 32 * reached.assume_arrived().entries();
            *since = Some(reached.assume_arrived().clone());
        }
        self.weight += 32 * cut.assume_arrived().entries();
        self.early = Some(Sighting { least: cut, beneath: View::default() });
    }

    /// Like [`Self::choose_view`]. It waits for published cuts as that does, but never for data.
    pub(super) fn choose_early_view(&mut self, cx: &Context, voter: &Voter, least: &EarlyCut) -> bool {
        if is_stranded(cx, least) {
            return false;
        }
        let mut cut = Cut::clone(least.assume_arrived());
        if let At::Pinned(beneath) = &self.at {
            cut.join(&beneath.cut);
            let ahead = beneath.ahead.clone();
            self.fix_early_view(beneath.clone(), View { cut: cut.into(), ahead });
            return true;
        }
        let Some((name, published)) = &cx.cuts().published else { return false };
        let is_too_soon = *least == EarlyCut::default()
            && !cx.early_demand().is_current()
            && cx.now() < self.since + FIRST_VIEW_WAIT;
        if is_too_soon
            || !cx.floor().is_readable()
            || self.ticket.is_some_and(|ticket| !voter.is_served(ticket))
            || !self.basis.marks.iter().all(|&mark| published.covers_name(mark))
        {
            return false;
        }
        cut.join(published);
        if let Some(remote_cut) =
            cx.early_demand().remote_cut.as_ref().filter(|it| !is_stranded(cx, &it.ready))
        {
            cut.join(remote_cut.ready.assume_arrived());
        }
        let unpublished: Vec<_> =
            self.basis.own.iter().copied().filter(|&own| !published.contains(own)).collect();
        let ahead = if admit(&mut cut, &unpublished) { Vec::new() } else { unpublished.clone() };
        let since = self.earlier_cut();
        let is_quiet = self.quiet_at.is_some() && cx.now() < self.quiet_until;
        let suits = since.is_none_or(|since| cut.covers(since) && !(is_quiet && since.covers(&cut)))
            && self.has_awaited(&cut, &ahead);
        if suits {
            self.mark = Some(*name);
            let beneath = View { cut: published.clone(), ahead: unpublished };
            self.fix_early_view(beneath, View { cut: cut.into(), ahead });
        }
        suits
    }

    /// The published cut that the node has chosen for it, which is what its session would lease.
    pub fn chosen_cut(&self) -> Option<&Arc<Cut>> {
        let frame = self.floor().and(self.frame.as_ref())?;
        Some(&self.early.as_ref().map_or(&frame.view, |sighting| &sighting.beneath).cut)
    }

    fn fix_early_view(&mut self, beneath: View, view: View) {
        let refer = |cut: &Arc<Cut>| CutRef::Early(EarlyCut::of(cut.clone()));
        self.fix_view(refer(&view.cut), view, self.earlier_cut().map(refer));
        if let Some(sighting) = &mut self.early {
            sighting.beneath = beneath;
        }
    }
}

impl Sighting {
    pub fn least(&self) -> EarlyCut {
        self.least.clone()
    }

    /// Leaves only the ordinary part of `view` in the response's ordinary fields.
    pub fn set_apart(self, view: &View, response: &mut Response) {
        response.early = Some(EarlyCut::of(view.cut.clone()));
        response.ahead.clone_from(&self.beneath.ahead);
        response.view = response.view.take().and(Some(self.beneath));
    }
}
