//! The cuts that a node has: recent ones by name, their join, and the newest published one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use plait_model::cut::Elsewhere;
use plait_model::history::seen::Seen;
use plait_model::topology::Site;
use plait_model::{Cut, CutName, LaneId, Offset};
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::client::{Basis, Response, Value};
use plait_protocol::wire::peer::CutRef;

use super::context::Context;

const RECENT: usize = 128;

#[derive(Default)]
pub struct Cuts {
    /// The join of every cut received. It is causally closed, and all of it is sealed at this site.
    pub known: Arc<Cut>,
    /// Its name, if it is exactly one cutter's cut.
    pub known_name: Option<CutName>,
    /// It covers that cut.
    pub seen: Seen,
    /// By the last poll, it also covers all that the site has published.
    pub has_seen_all: bool,
    /// The cut that sessions read at. Each covers the one before. `None` until the node has caught up.
    pub published: Option<(CutName, Arc<Cut>)>,
    pub elsewhere: Arc<Elsewhere>,
    named: BTreeMap<CutName, Arc<Cut>>,
    arrival: VecDeque<CutName>,
}

/// Whether `cut` covers every name that `from` does.
pub fn descends(cut: &Cut, from: &Cut) -> bool {
    from.terms.iter().all(|(&term, &round)| cut.covers_name(CutName { term, round }))
}

/// Whether the site has gone on without a `stored` cut: a `later` one lacks some of it, and only that has reached the `prepared_floor`.
/// The disk then comes from before a restore, and what only its cut takes may name freed bytes.
pub fn is_superseded(stored: &Cut, later: &Cut, prepared_floor: &Cut) -> bool {
    !stored.covers(prepared_floor) && later.covers(prepared_floor) && !later.covers(stored)
}

/// The retired sites' lanes of which `cut` has more than any site that is left is known to have published, and how far
/// that is.
fn unpublished<'a>(cx: &'a Context, cut: &'a EarlyCut) -> impl Iterator<Item = (LaneId, Offset)> {
    let known = &cx.cuts().known;
    let may_have_any = cx.is_caught_up() && cx.topology().sites.iter().any(|site| site.retired);
    let lanes = may_have_any.then(|| cut.assume_arrived().lanes.differing(&known.lanes));
    lanes.into_iter().flatten().filter_map(|(&lane, seen)| {
        let others = cx.other_sites().filter_map(|site| cx.cuts().elsewhere.0.get(&site.id));
        let published = others.map(|theirs| theirs.upto(lane)).fold(known.upto(lane), Offset::max);
        (cx.topology().is_retired(lane.author().site) && published < seen.upto).then_some((lane, published))
    })
}

/// Whether `cut` has writes of a retired site that may never come. The floor no longer waits for them, so what it
/// shows may be freed.
pub fn is_stranded(cx: &Context, cut: &EarlyCut) -> bool {
    unpublished(cx, cut).next().is_some()
}

/// Whether every site that is left has said, since the retirement, that it cannot go on with one of those lanes. The cut's
/// reader must then end, since what it wrote would stay hidden.
pub fn stays_stranded(cx: &Context, cut: &EarlyCut) -> bool {
    let is_informed = |node| {
        cx.directory().listings().get(&node).is_some_and(|it| it.node_report.topology >= cx.topology_stamp())
    };
    let has_spoken = |site: &Site| {
        cx.directory().contacts().get(&site.id).is_some_and(|it| it.reachable && is_informed(it.cutter))
    };
    unpublished(cx, cut).any(|(lane, published)| !cx.directory().is_on_offer(lane, published))
        && cx.other_sites().all(has_spoken)
}

impl Context {
    /// Comes before the cut that it covers.
    pub fn note_seen(&mut self, seen: &Seen) {
        self.cuts.seen.join(seen);
    }
}

impl Cuts {
    pub fn new(stored: Option<Cut>, seen: Seen, elsewhere: Elsewhere) -> Self {
        Self {
            known: Arc::new(stored.unwrap_or_default()),
            seen,
            elsewhere: elsewhere.into(),
            ..Self::default()
        }
    }

    /// Whether any cutter has sent it a cut since it started.
    pub fn has_any(&self) -> bool {
        !self.named.is_empty()
    }

    /// Drops the stored cut if the `first` that a cutter sends has superseded it, or that cutter has `left_out` all of it.
    /// Whether it did.
    pub fn drop_if_superseded(&mut self, first: &Cut, prepared_floor: &Cut, left_out: Option<&Cut>) -> bool {
        let is_left_out = left_out.is_some_and(|it| it.covers(&self.known) && !first.covers(&self.known));
        let drops = !self.has_any() && (is_left_out || is_superseded(&self.known, first, prepared_floor));
        if drops {
            self.known = Arc::default();
        }
        drops
    }

    pub fn get(&self, name: CutName) -> Option<&Arc<Cut>> {
        self.named.get(&name)
    }

    /// The cuts that came last, the newest first.
    pub fn newest(&self) -> impl Iterator<Item = (CutName, Arc<Cut>)> {
        self.arrival.iter().rev().filter_map(|name| Some((*name, self.named.get(name)?.clone())))
    }

    /// Cuts share one list of the finished lanes. It is made anew once a cut adds more than the `live` ones to it.
    pub fn insert(&mut self, name: CutName, mut cut: Arc<Cut>, live: usize) {
        if cut.lanes.unshared().max(cut.terms.unshared()) > live {
            Arc::make_mut(&mut cut).share_with(&self.known);
        }
        if cut.lanes.unshared().max(cut.terms.unshared()) > live {
            cut = cut.shared().into();
        }
        if descends(&cut, &self.known) {
            (self.known, self.known_name) = (cut.clone(), Some(name));
        } else if !self.known.covers_name(name) {
            Arc::make_mut(&mut self.known).join(&cut);
            self.known_name = None;
        }
        if self.named.insert(name, cut).is_none() {
            self.arrival.push_back(name);
        }
        if self.arrival.len() > RECENT
            && let Some(oldest) = self.arrival.pop_front()
        {
            self.named.remove(&oldest);
        }
    }

    /// Reads at the named cut from now on, unless that would go back. Whether the published cut covers it.
    pub fn publish(&mut self, name: CutName) -> bool {
        if let Some(cut) = self.named.get(&name)
            && self.published.as_ref().is_none_or(|(_, old)| descends(cut, old))
        {
            self.published = Some((name, cut.clone()));
        }
        self.published.as_ref().is_some_and(|(_, cut)| cut.covers_name(name))
    }

    /// A response that moves a session on to the published cut, unless it has read at a later one.
    pub fn respond(&self, basis: &Basis, value: Value) -> Option<Response> {
        let (name, cut) = self.published.as_ref()?;
        let ahead = basis.own.iter().copied().filter(|&own| !cut.contains(own)).collect();
        let suits = basis.marks.iter().all(|&mark| cut.covers_name(mark));
        suits.then(|| Response { mark: Some(*name), ahead, time: cut.time, ..value.into() })
    }

    /// The short way to send a cut that came from a client, if it really is one of the site's.
    pub fn refer(&self, cut: &Arc<Cut>) -> CutRef {
        let mut names = cut.terms.iter().map(|(&term, &round)| CutName { term, round });
        let name = names.find(|name| {
            self.named.get(name).is_some_and(|it| Arc::ptr_eq(it, cut) || it.lanes == cut.lanes)
        });
        name.map_or_else(|| CutRef::Whole(cut.clone()), CutRef::Named)
    }

    pub fn resolve(&self, cut: &CutRef) -> Option<Arc<Cut>> {
        match cut {
            CutRef::Named(name) => self.get(*name).cloned(),
            CutRef::Whole(cut) => Some(cut.clone()),
            CutRef::Early(cut) => Some(cut.assume_arrived().clone()),
        }
    }
}
