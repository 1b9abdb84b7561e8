//! The view of a read: which published cut will do for it, and when the floor has passed that.

use std::sync::Arc;

use plait_model::retained::Pledge;
use plait_model::{Cut, CutName, Position, View};
use plait_protocol::Error;
use plait_protocol::wire::client::{At, Read};
use plait_protocol::wire::peer::{CutRef, Scope};

use super::Reading;
use super::early::Sighting;
use crate::home::read::asker::Frame;
use crate::round::voter::Voter;
use crate::state::context::Context;

impl Reading {
    /// Why it cannot go on, if the floor has passed its view. Any earlier cut will do.
    pub fn expiry(&self, cx: &Context) -> Option<Error> {
        let pledge @ Pledge { prepared_floor, retained, history, .. } = &cx.floor().pledge;
        let is_gone = |view| !pledge.keeps(&self.container, view);
        match (&self.at, &self.read) {
            _ if self.is_of_the_past() => self.expiry_of_the_past(cx),
            (At::Pinned(view), Read::Nothing) => (!view.cut.covers(prepared_floor)
                && !retained.is_snapshot(&self.container, view)
                && !history.leased.keeps(&self.container, &view.cut))
            .then(|| cx.floor().expired("the view")),
            (At::Pinned(view), _) => is_gone(view).then(|| cx.floor().expired("the view")),
            _ => (self.frame.as_ref().is_some_and(|frame| is_gone(&frame.view)))
                .then(|| Error::Unavailable("the read took longer than the retention window".into())),
        }
    }

    /// Whether the site may have published much more than the node knows of.
    pub fn needs_a_round(&self, cx: &Context, voter: &Voter) -> bool {
        match (&self.at, &self.read) {
            (At::Pinned(_), _) | (At::Published(_), Read::Nothing) => false,
            _ => self.since >= voter.recent_until(cx),
        }
    }

    /// Fixes the view, unless no published cut is recent enough yet.
    pub fn choose_view(&mut self, cx: &Context, voter: &Voter) -> bool {
        if !cx.is_caught_up() || self.needs_a_round(cx, voter) {
            return false;
        }
        if self.is_of_the_past() || matches!(self.read, Read::History(_) | Read::ConflictCounts) {
            self.reach = Some(super::past::reach(cx));
        }
        if let Read::Growth { since: Some(since), from: Some(from), .. } = &self.read {
            let prepared_floor = &cx.floor().pledge.prepared_floor;
            self.prepared_floor =
                (from.has_ended && !since.covers(prepared_floor)).then(|| prepared_floor.clone());
        }
        if let Some(least) = self.early.as_ref().map(Sighting::least) {
            return self.choose_early_view(cx, voter, &least);
        }
        let since = self.earlier_cut().map(|since| cx.cuts().refer(since));
        if let At::Pinned(view) = &self.at {
            self.fix_view(cx.cuts().refer(&view.cut), view.clone(), since);
            return true;
        }
        self.ticket.is_none_or(|ticket| voter.is_served(ticket))
            && !cx.floor().is_recovering
            && (cx.floor().is_readable() || matches!(self.read, Read::Nothing))
            && cx.cuts().published.as_ref().is_some_and(|(name, cut)| {
                (self.quiet_at != Some(*name) || cx.now() >= self.quiet_until)
                    && self.choose_cut(*name, cut, since)
            })
    }

    /// Fixes the view at a published cut, unless the session or the call needs a later one.
    pub fn choose_cut(&mut self, name: CutName, cut: &Arc<Cut>, since: Option<CutRef>) -> bool {
        let ahead: Vec<_> = self.basis.own.iter().copied().filter(|&own| !cut.contains(own)).collect();
        let suits = self.basis.marks.iter().all(|&mark| cut.covers_name(mark))
            && self.earlier_cut().is_none_or(|since| cut.covers(since))
            && self.has_awaited(cut, &ahead);
        if suits {
            self.mark = Some(name);
            self.fix_view(CutRef::Named(name), View { cut: cut.clone(), ahead }, since);
        }
        suits
    }

    pub(super) fn fix_view(&mut self, cut: CutRef, view: View, since: Option<CutRef>) {
        let scope = Scope { cut, ahead: view.ahead.clone(), since };
        self.frame = Some(Arc::new(Frame { scope, view, since: self.earlier_cut().cloned() }));
    }

    /// Whether a view has what the call waits for, if it waits for anything.
    pub(super) fn has_awaited(&self, cut: &Cut, ahead: &[Position]) -> bool {
        match &self.at {
            At::Published(deps) => ahead.is_empty() && cut.satisfies(deps),
            At::Latest | At::Pinned(_) => true,
        }
    }
}
