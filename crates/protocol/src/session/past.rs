//! A session's causal past: what its views must cover, and what its next write depends on.

use std::sync::Arc;

use plait_model::access::{Allowance, Shown};
use plait_model::cut::{EVERY_LOG, keep_highest};
use plait_model::history::{AsOf, times};
use plait_model::topology::ZoneId;
use plait_model::{Cut, CutName, Deps, LaneCut, LaneId, LogId, Offset, Position, SiteId, Time, View};
use rustc_hash::FxHashMap;

use super::losses::Losses;
use crate::early::EarlyCut;
use crate::wire::client::{Basis, Response, Seq, Value, ZoneChoice};

/// Past this many logs, the pending dependencies give way to a whole cut.
const COLLAPSE_AT: usize = 1024;
/// Forgetting what was already named only makes a later chunk name it again.
const REMEMBER: usize = 4 * COLLAPSE_AT;

/// Tells a cache which of a session's earlier answers it may still repeat: those to calls made when
/// `views` was at least the present `news`. Their views had all that the session has seen since.
#[derive(Clone, Copy, Debug, Default)]
pub struct Horizon {
    /// How often the session has moved to a newer cut.
    pub views: u64,
    /// What `views` was when it last saw a write for the first time.
    pub news: u64,
    /// How often it has. One cut can bring news many times.
    pub sightings: u64,
    /// How often it has seen something beyond the cut that its [cache had reached](super::Session::cache_reached).
    pub unchecked: u64,
}

#[derive(Clone, Debug)]
pub struct Past {
    horizon: Horizon,
    basis: Basis,
    /// The last acknowledged position, in whichever log.
    last: Option<Position>,
    /// The highest time seen or used.
    time: Time,
    /// That is not a stamp of its own, so other sessions may go on from it too.
    is_time_shared: bool,
    /// Shows that limited credentials came by that time honestly, to a site that has forgotten it.
    pub(super) allowance: Option<Allowance>,
    /// Shows that they came by dependencies honestly. Each is needed until an operation after that number is acknowledged.
    pub(super) shown: Vec<(Seq, Shown)>,
    /// Seen, and not yet named by any operation.
    pending: FxHashMap<(LaneId, LogId), Offset>,
    pending_whole: Option<Arc<Cut>>,
    named: FxHashMap<(LaneId, LogId), Offset>,
    /// The last whole cut that was or will be named.
    floor: Option<Arc<Cut>>,
    /// See [`crate::wire::client::Op::follows_unchecked`].
    pub(super) has_unchecked: bool,
    /// What an early session's views must cover. An ordinary one has none.
    pub(super) early: Option<EarlyCut>,
    pub(super) losses: Losses,
    /// The one view of a session that reads the past.
    fixed: Option<View>,
    cache_at: Option<Arc<Cut>>,
    pub(super) zone: ZoneChoice,
    /// The id of the site whose cuts `basis` names.
    pub(super) site: Option<SiteId>,
    /// It began under another id of the site.
    has_moved: bool,
    /// See [`plait_model::text::Token::foreign`].
    pub(super) foreign: Vec<(ZoneId, Position)>,
}

impl Default for Past {
    fn default() -> Self {
        Self {
            horizon: Horizon::default(),
            basis: Basis { fresh: true, ..Basis::default() },
            last: None,
            time: 0,
            is_time_shared: false,
            allowance: None,
            shown: Vec::new(),
            pending: FxHashMap::default(),
            pending_whole: None,
            named: FxHashMap::default(),
            floor: None,
            has_unchecked: false,
            early: None,
            losses: Losses::default(),
            fixed: None,
            cache_at: None,
            zone: ZoneChoice::Any,
            site: None,
            has_moved: false,
            foreign: Vec::new(),
        }
    }
}

impl Past {
    pub(super) fn basis(&self) -> Basis {
        self.basis.clone()
    }

    pub(super) fn horizon(&self) -> Horizon {
        self.horizon
    }

    pub(super) fn last(&self) -> Option<Position> {
        self.last
    }

    /// The highest time that the session has seen or used.
    pub fn time(&self) -> Time {
        self.time
    }

    pub(super) fn has_pending(&self) -> bool {
        !self.pending.is_empty() || self.pending_whole.is_some()
    }

    pub(super) fn wants_collapse(&self) -> bool {
        self.pending.len() > COLLAPSE_AT
    }

    pub(super) fn observe(&mut self, time: Time) {
        self.is_time_shared |= time > self.time;
        self.time = self.time.max(time);
    }

    pub(super) fn allow(&mut self, new: Allowance) {
        self.allowance = self.allowance.filter(|old| old.until > new.until).or(Some(new));
    }

    /// They grow as the pending dependencies do, and give way to the proof of the same whole cut.
    pub(super) fn keep_shown(&mut self, after: Seq, new: Shown) {
        let Deps { positions, whole } = &new.deps;
        // A view that is only read at is no dependency.
        if whole.as_ref().is_some_and(|cut| self.floor.as_ref().is_none_or(|floor| !floor.covers(cut))) {
            return;
        }
        let has = |old: &Position| {
            positions.iter().any(|it| it.same_log(old) && it.end >= old.end)
                || whole.as_ref().is_some_and(|cut| cut.contains(*old))
        };
        let has_all = |old: &Cut| whole.as_ref().is_some_and(|cut| cut.covers(old));
        self.shown.retain(|(_, old)| {
            !(old.deps.positions.iter().all(has) && old.deps.whole.as_deref().is_none_or(has_all))
        });
        self.shown.push((after, new));
    }

    /// A time above all that the session has seen or used, and no earlier than `clock`. `id` is the session's.
    pub(super) fn stamp(&mut self, clock: Time, id: u64) -> Time {
        let is_shared = std::mem::take(&mut self.is_time_shared);
        self.time = match is_shared && clock <= self.time {
            true => times::stamp_after(self.time, id),
            false => times::next_stamp(clock.max(self.time.saturating_add(1))),
        };
        self.time
    }

    pub(super) fn acknowledged(&mut self, position: Position) {
        self.last = Some(position);
        self.losses.touch(position);
        self.note_own(position);
    }

    fn note_own(&mut self, position: Position) {
        self.basis.own.retain(|own| !own.same_log(&position));
        self.basis.own.push(position);
    }

    /// Takes in another session's acknowledged write, which later views have.
    pub(super) fn adopt(&mut self, position: Position) {
        if self.basis.own.iter().all(|own| !own.same_log(&position) || own.end < position.end) {
            self.note_own(position);
        }
    }

    /// Takes in the response to a call that was made on `basis`.
    pub(super) fn read(&mut self, basis: &Basis, response: &Response) {
        self.observe(response.time);
        self.reached_early(response.early.as_ref());
        if let Some(mark) = response.mark {
            let Basis { fresh, marks, own, .. } = &mut self.basis;
            // A grant says nothing of other names.
            *fresh &= !basis.fresh || matches!(response.value, Value::Lock(_));
            self.horizon.views += u64::from(!marks.contains(&mark));
            // The new cut covers all marks of its basis, but perhaps not those of calls made meanwhile.
            marks.retain(|old| {
                !basis.marks.contains(old) && (old.term != mark.term || old.round > mark.round)
            });
            if marks.iter().all(|old| old.term != mark.term) {
                marks.push(mark);
            }
            own.retain(|own| !basis.own.contains(own) || response.ahead.contains(own));
            self.has_unchecked &= !own.is_empty();
        }
        self.see_lanes(&response.decided_by);
        response.decided_by.iter().for_each(|&position| self.see(position));
    }

    /// The session may have been shown anything that its present cut has.
    pub(super) fn expect_news(&mut self) {
        self.note_news();
        self.note_unchecked();
    }

    fn note_news(&mut self) {
        self.horizon.news = self.horizon.views;
        self.horizon.sightings += 1;
    }

    fn cache_covers(&self, cuts: &[CutName]) -> bool {
        self.cache_at.as_ref().is_some_and(|at| cuts.iter().all(|&cut| at.covers_name(cut)))
    }

    fn note_unchecked(&mut self) {
        self.horizon.unchecked += u64::from(!self.cache_covers(&self.basis.marks));
    }

    /// Takes in the positions that stand for every log of a lane. Only a cut can name that.
    fn see_lanes(&mut self, positions: &[Position]) {
        let is_new = |it: &&Position| {
            it.log == EVERY_LOG && !self.floor.as_ref().is_some_and(|floor| floor.contains(**it))
        };
        let mut new = positions.iter().filter(is_new).peekable();
        if new.peek().is_some() {
            let mut cut = self.floor.as_deref().cloned().unwrap_or_default();
            new.for_each(|it| cut.lanes.entry(it.lane).or_default().join(&LaneCut::at(it.end)));
            self.collapse(cut.into());
        }
    }

    fn see(&mut self, position: Position) {
        self.losses.touch(position);
        let log = (position.lane, position.log);
        let known = self.last.is_some_and(|last| last.same_log(&position) && position.end <= last.end)
            || self.named.get(&log).is_some_and(|&end| position.end <= end)
            || self.floor.as_ref().is_some_and(|floor| floor.contains(position));
        if !known {
            let end = self.pending.entry(log).or_default();
            if position.end > *end {
                *end = position.end;
                self.note_news();
                if self.cache_at.as_ref().is_none_or(|cut| !cut.contains(position)) {
                    self.note_unchecked();
                }
            }
        }
    }

    /// Depends on `cut`, all of which the session has had in view, in place of the positions in it.
    pub(super) fn collapse(&mut self, cut: Arc<Cut>) {
        // Nothing in the cut will count as seen for the first time.
        self.expect_news();
        self.pending.retain(|&(lane, log), &mut end| !cut.contains(Position { lane, log, end }));
        self.pending.shrink_to_fit();
        let mut deps = Deps { positions: Vec::new(), whole: self.pending_whole.take() };
        deps.merge(Deps { positions: Vec::new(), whole: Some(cut) });
        self.floor.clone_from(&deps.whole);
        self.pending_whole = deps.whole;
    }

    /// The dependencies of the next operation.
    pub(super) fn take_deps(&mut self) -> Deps {
        if self.named.len() + self.pending.len() > REMEMBER {
            self.named.clear();
        }
        self.named.extend(&self.pending);
        let mut positions: Vec<_> =
            self.pending.drain().map(|((lane, log), end)| Position { lane, log, end }).collect();
        keep_highest(&mut positions);
        Deps { positions, whole: self.pending_whole.take() }
    }

    /// Takes back dependencies that no stored operation will carry after all.
    pub(super) fn restore(&mut self, deps: Deps) {
        for position in deps.positions {
            let end = self.pending.entry((position.lane, position.log)).or_default();
            *end = position.end.max(*end);
        }
        if let Some(whole) = deps.whole {
            self.collapse(whole);
        }
    }

    /// No cut covers one of the site's former id by name. So the opener [waits](super::Session::past_to_await) instead.
    pub(super) fn open_at(&mut self, site: SiteId) {
        self.has_moved = self.site.replace(site).is_some_and(|former| former != site);
        if self.has_moved {
            self.basis.marks.clear();
        }
    }

    /// The past of a new session that carries on from this one, given what its unacknowledged
    /// operations depend on.
    pub(super) fn inherited(&self, mut unacknowledged: Deps) -> Past {
        let mut past = Past { last: None, ..self.clone() };
        past.basis.fresh = true;
        past.shown.iter_mut().for_each(|(after, _)| *after = 0);
        unacknowledged.positions.extend(self.last);
        past.restore(unacknowledged);
        past
    }
}

impl<W> super::Session<W> {
    /// All that its forerunners had written and seen, if that must be published before its first read.
    pub fn past_to_await(&self) -> Option<Deps> {
        self.past.has_moved.then(|| self.past.clone().take_deps())
    }

    /// Makes its later views cover these cuts of its site.
    pub fn cover(&mut self, cuts: &[CutName]) {
        let Past { basis: Basis { marks, .. }, horizon, .. } = &mut self.past;
        for &cut in cuts {
            if marks.iter().all(|old| old.term != cut.term || old.round < cut.round) {
                marks.retain(|old| old.term != cut.term);
                marks.push(cut);
                horizon.views += 1;
            }
        }
    }

    /// Its owner's cache has nothing that `cut` outdates. Gives [`Horizon::unchecked`], unless it has seen a later cut.
    pub fn cache_reached(&mut self, cut: Arc<Cut>) -> Option<u64> {
        self.past.cache_at = Some(cut);
        self.past.cache_covers(&self.past.basis.marks).then_some(self.past.horizon.unchecked)
    }

    pub fn expect_cache_at(&mut self, cuts: &[CutName]) {
        self.past.horizon.unchecked += u64::from(!self.past.cache_covers(cuts));
    }

    /// Makes all later reads leave out what is after `as_of`. Gives the view to make them at, which is `view` unless the session
    /// carries on from one at the same time.
    pub fn go_back(&mut self, as_of: AsOf, view: Option<View>) -> Option<View> {
        let Past { basis, fixed, .. } = &mut self.past;
        *fixed = fixed.take().filter(|_| basis.as_of == Some(as_of)).or(view);
        basis.as_of = Some(as_of);
        fixed.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_of_every_log_is_named_once_and_as_a_cut() {
        let at = |lane, log, end| Position { lane: LaneId(lane), log, end };
        let mut past = Past::default();
        let mut read = |decided_by| {
            past.read(&Basis::default(), &Response { decided_by, ..Value::Nothing.into() });
            past.take_deps()
        };
        let deps = read(vec![at(1, 5, 90), at(1, EVERY_LOG, 70)]);
        assert_eq!(deps.positions, [at(1, 5, 90)]);
        assert_eq!(deps.whole.unwrap().lanes, [(LaneId(1), LaneCut::at(70))].into());
        assert!(read(vec![at(2, EVERY_LOG, 30)]).whole.unwrap().contains(at(2, 8, 30)));
        assert!(read(vec![at(1, 6, 60), at(1, EVERY_LOG, 70), at(2, EVERY_LOG, 20)]).is_empty());
        assert!(read(vec![at(1, EVERY_LOG, 71)]).whole.unwrap().contains(at(1, 8, 71)));
    }
}
