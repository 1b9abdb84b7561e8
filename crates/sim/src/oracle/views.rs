//! Promise 2: every cut and view is prefix-closed, causally closed and takes operations whole.

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::{Cut, CutName, NodeId, SiteId, View};
use plait_protocol::wire::round::ToVoter;

use super::history::{Op, OpSet};
use super::story::cut_name;
use super::{Oracle, Sight};

impl Oracle {
    /// A session's cut may leave out lanes, and then the last of its names says which cut it is.
    pub(super) fn unabridged(&self, view: &View) -> View {
        let names = view.cut.terms.iter().map(|(&term, &round)| CutName { term, round });
        let is_last = |cut: &&Arc<Cut>| names.clone().all(|name| cut.covers_name(name));
        let named = names.clone().filter_map(|name| self.cuts.get(&name)).find(is_last);
        let cut = named.filter(|_| view.cut.retired != 0).unwrap_or(&view.cut);
        let agrees = view.cut.lanes.iter().all(|(lane, reach)| cut.lanes.get(lane) == Some(reach));
        require!(agrees, "same bytes: {view:?} is not short for {cut:?}");
        View { cut: cut.clone(), ahead: view.ahead.clone() }
    }

    /// The operations that `view` shows, having checked that they are closed.
    pub(super) fn shown(&self, view: &View) -> OpSet {
        self.shown_in(&Sight { view: view.clone(), early: None })
    }

    pub(super) fn shown_in(&self, view: &Sight) -> OpSet {
        let view = &Sight { view: self.unabridged(&view.view), early: view.early.clone() };
        let (mut shown, mut settled) = (OpSet::default(), Vec::<bool>::with_capacity(self.history.ops.len()));
        for (id, op) in self.history.ops.iter().enumerate() {
            let (mut passed, mut remnant) = (false, BTreeSet::new());
            for attempt in op.attempts.iter().filter(|attempt| view.contains(attempt.first)) {
                let whole = attempt.complete && view.contains(attempt.last);
                let mut left = attempt.records.iter().filter(|it| !it.lost && view.contains(it.at));
                passed = true;
                if !whole {
                    require!(left.next().is_none(), "atomic: {view:?} has only a part of {:?}", op.key);
                } else if attempt.lost {
                    remnant.extend(left.map(|record| record.path.clone()));
                } else {
                    require!(
                        !op.has_vanished,
                        "refusal: {:?} shows, though its session went on without it",
                        op.key
                    );
                    shown.insert(id);
                }
            }
            if !shown.has(id) {
                shown.insert_remnant(id, remnant);
            }
            let is_lacking = |&&cause: &&usize| !settled[cause] && !self.history.orphans.has(cause);
            let lacking = || op.causes.iter().find(is_lacking).map(|&it| &self.history.ops[it]);
            if shown.has(id)
                && let Some(cause) = lacking()
            {
                let rule = if cause.session == op.session { "prefix" } else { "causal" };
                let places = |op: &Op| op.attempts.iter().map(|it| it.last).collect::<Vec<_>>();
                let (effect, cause) = ((op.key, places(op)), (cause.key, places(cause)));
                panic!("{rule}: {effect:?} shows without {cause:?} in {view:?}");
            }
            settled.push(passed || (op.is_dropped() && lacking().is_none()));
        }
        shown
    }

    fn check_cut(&mut self, site: SiteId, cut: &Arc<Cut>) {
        self.checks.count("cuts");
        self.shown(&cut.clone().into());
        self.check_nothing_revoked_shows(cut);
        for (&lane, taken) in &cut.lanes {
            let sealed = self.is_sealed(site, lane, taken.upto);
            require!(
                sealed,
                "two machines: a cut of site {} takes {lane} to {}, unsealed",
                site.0,
                taken.upto
            );
        }
    }

    pub(super) fn check_proposal(&mut self, cutter: NodeId, message: &ToVoter) {
        if let ToVoter::Propose { name, base, change, .. } = message
            && !self.cuts.contains_key(name)
        {
            let mut cut = base.map_or_else(Arc::default, |base| self.cuts[&base].clone());
            Arc::make_mut(&mut cut).join(change);
            if base.is_none_or(|base| self.cuts[&base].lanes != cut.lanes) {
                self.tell(|| format!("{cutter} proposes the cut {}", cut_name(&cut)));
            }
            self.check_cut(cutter.site, &cut);
            self.check_nothing_freed_comes_back(&cut);
            Arc::make_mut(self.newest.entry(cutter.site).or_default()).join(&cut);
            self.note_newest(cutter.site);
            if !self.files.metadata_only.is_empty() {
                self.note_lost_bytes();
            }
            self.cuts.insert(*name, cut);
        }
    }

    pub(super) fn newest_cut(&self, site: SiteId) -> Arc<Cut> {
        self.newest.get(&site).cloned().unwrap_or_default()
    }

    /// The cut at which a node serves sessions has changed.
    pub fn node_reads_at(&mut self, node: NodeId, old: Option<&Cut>, new: &Arc<Cut>) {
        require!(
            old.is_none_or(|old| new.covers(old)),
            "monotonic: {node} went from {old:?} back to {new:?}"
        );
        let mut names = new.terms.iter().map(|(&term, &round)| CutName { term, round });
        if !names.any(|name| self.cuts.get(&name) == Some(new)) {
            self.check_cut(node.site, new);
        }
    }
}
