//! Makes the revisions of what the cutter's site retains.
//!
//! A revision's horizon is the site's cut of that moment, so it counts every record that the site has taken so far.
//! One is made for each agreed floor. Others only have the holders check their copies, and permit nothing new.

use std::sync::Arc;

use plait_model::ranges::LaneRanges;
use plait_model::retained::{Kept, KeptSet, Unfinished};
use plait_model::{Cut, LaneCut, Retained};
use plait_protocol::wire::floor::{Permit, Revision};
use plait_protocol::wire::round::Presence;

use super::abandoned;
use super::catalog::CatalogRead;
use super::history_limiter::HistoryLimiter;
use super::scene::Scene;
use crate::cutter::checks::Checks;
use crate::cutter::copy_map;
use crate::state::context::Context;
use crate::state::pace::Every;
use crate::state::pledges::{symmetric_difference, with_change};

/// A revision joins the ranges that a lane lacks when they are more.
const MOST_LACKED: usize = 256 << 10;

struct Draft {
    id: u64,
    floor: Arc<Cut>,
    horizon: Arc<Cut>,
    unfinished: Arc<Unfinished>,
    permit: Arc<Permit>,
    /// The snapshots are read at the floor, then at the site's cut with and without the logs that it holds back.
    unread: Vec<CatalogRead>,
    read: Vec<Vec<Kept>>,
    cut: Arc<Cut>,
    lacked: Arc<LaneRanges>,
    losses: usize,
}

pub struct RevisionMaker {
    /// The join of the floors of the site's nodes, and of those of other sites too.
    own: Arc<Cut>,
    pub heard: Arc<Cut>,
    pub current: Option<Arc<Revision>>,
    draft: Option<Draft>,
    /// Paces the revisions that only follow what the site lacks, or its history.
    following: Every,
    pub history_limiter: HistoryLimiter,
}

fn join(cut: &mut Arc<Cut>, other: &Cut) {
    if !cut.covers(other) {
        Arc::make_mut(cut).join(other);
    }
}

/// A node that is only briefly down still has its copies.
fn lacked(cx: &Context, scene: &Scene) -> LaneRanges {
    let mut lacked = copy_map::uncopied(cx, scene.roster, scene.base, Presence::Down);
    lacked.coarsen(MOST_LACKED);
    lacked
}

impl RevisionMaker {
    pub fn new(cx: &Context) -> Self {
        let floor = &cx.floor().pledge.retained.floor;
        Self {
            own: floor.clone(),
            heard: floor.clone(),
            current: None,
            draft: None,
            following: Every::default(),
            history_limiter: HistoryLimiter::new(cx),
        }
    }

    /// A node of the site has this floor.
    pub fn note_own(&mut self, floor: &Cut) {
        join(&mut self.own, floor);
        self.note_heard(floor);
    }

    pub fn note_heard(&mut self, floor: &Cut) {
        join(&mut self.heard, floor);
    }

    pub fn is_stuck(&self) -> bool {
        self.draft.as_ref().and_then(|draft| draft.unread.last()).is_some_and(|read| read.failed)
    }

    /// Whether a revision with this floor and permit would be possible, and new.
    pub fn would_take(&self, floor: &Cut, permit: &Arc<Permit>) -> bool {
        let is_same = |it: &Arc<Revision>| it.retained.floor.covers(floor) && it.permit == *permit;
        !floor.lanes.is_empty() && floor.covers(&self.own) && !self.current.as_ref().is_some_and(is_same)
    }

    /// Its floor was agreed among other sites or nodes than there are now.
    pub fn drop_draft(&mut self) {
        self.draft = None;
    }

    pub fn is_busy(&self) -> bool {
        self.draft.is_some()
    }

    fn before<'a>(&'a self, cx: &'a Context) -> &'a Retained {
        self.current.as_ref().map_or(&cx.floor().pledge.retained, |it| &it.retained)
    }

    pub fn begin(&mut self, cx: &mut Context, scene: &Scene, floor: Arc<Cut>, permit: Arc<Permit>) {
        assert!(
            scene.base.covers(&floor) && floor.covers(&self.own),
            "a floor lies between the last and the cut"
        );
        self.note_own(&floor);
        let lanes = scene.base.lanes.iter().map(|(&lane, cut)| (lane, LaneCut::at(cut.upto))).collect();
        let horizon = Arc::new(Cut { lanes, ..Cut::default() });
        let held = Some(scene.base).filter(|base| !base.covers(&horizon));
        let unread = held.into_iter().chain([&horizon, &floor]).cloned().map(CatalogRead::new).collect();
        let abandoned = abandoned::find(scene, &floor, self.before(cx));
        let unfinished = abandoned::unfinished(scene, abandoned.iter().copied()).into();
        let horizon = abandoned::held_back(horizon, abandoned);
        self.draft = Some(Draft {
            id: cx.next_id(),
            floor,
            horizon,
            unfinished,
            permit,
            unread,
            read: Vec::new(),
            cut: scene.base.clone(),
            lacked: lacked(cx, scene).into(),
            losses: cx.topology().lost.len(),
        });
    }

    /// Begins a revision without an agreement, if the holders need one. `promised` is the site's last promise.
    pub fn check(&mut self, cx: &mut Context, scene: &Scene, checks: &Checks, promised: Option<&Cut>) {
        let is_wanted = self.current.as_ref().map_or(0, |it| it.id) < checks.wanted()
            || (self.following.due(cx.now(), cx.survey_period() * 2)
                && self
                    .current
                    .as_ref()
                    .is_some_and(|it| *it.lacked != lacked(cx, scene) || self.history_limiter.has_news(cx)));
        // A floor that the site has promised usually follows by agreement, and with a permit.
        let takes_word = checks.are_awaited(cx.now())
            || !promised.is_some_and(|prepared_floor| prepared_floor.covers(&self.heard));
        // A silent site may have compacted copies by a floor that nobody else remembers. The prepared floor covers that.
        let takes_prepared_floor = cx.other_sites().any(|site| !scene.sites.is_reachable(cx.now(), site.id))
            && checks.has_metadata_only_copies(cx, scene.roster);
        let floors = [
            (&cx.floor().pledge.prepared_floor, takes_prepared_floor),
            (&self.heard, takes_word),
            (&self.own, true),
        ];
        let fits = |floor: &Cut| scene.base.covers(floor) && floor.covers(&self.own);
        let Some(floor) = floors.iter().find(|it| it.1 && fits(it.0)).map(|it| it.0.clone()) else { return };
        let same = self.current.as_ref().filter(|it| it.retained.floor.covers(&floor));
        let has_abandoned = |it: &Arc<Revision>| {
            !abandoned::find(scene, &floor, &it.retained).into_iter().eq(it.retained.abandoned())
                || !abandoned::unfinished(scene, it.retained.abandoned()).is_subset(&it.unfinished)
        };
        if is_wanted || same.is_some_and(has_abandoned) || (same.is_none() && !floor.lanes.is_empty()) {
            let permit = same.map(|it| it.permit.clone()).unwrap_or_default();
            self.begin(cx, scene, floor, permit);
        }
    }

    /// The new revision, once its snapshots have been read, and those of them that have come or gone.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        term: u64,
        checks: &mut Checks,
    ) -> Option<(Arc<Revision>, Vec<Kept>)> {
        self.draft.take_if(|draft| !draft.floor.covers(&self.own));
        let draft = self.draft.as_mut()?;
        while let Some(read) = draft.unread.last_mut() {
            draft.read.push(read.advance(cx)?);
            draft.unread.pop();
        }
        let Draft { id, floor, horizon, unfinished, permit, mut read, cut, lacked, losses, .. } =
            self.draft.take()?;
        let before = self.before(cx);
        let at_floor = read.remove(0);
        // One that was deleted before any revision kept it stays gone, even while its deletion is held back.
        let (was_kept, at_horizon) = (before.having(), KeptSet::of(&read[0]));
        let is_left = move |it: &Kept| was_kept(it) || at_horizon.contains(it);
        let (present, mut seen) =
            (read.iter().flatten().filter(|it| !it.cut.covers(&floor)), KeptSet::default());
        let kept: Vec<_> =
            at_floor.iter().chain(present).filter(|it| is_left(it) && seen.insert(it)).cloned().collect();
        let shown = (!lacked.is_empty()).then(|| {
            let kept = read.last().into_iter().flatten().filter(|it| is_left(it)).cloned().collect();
            Arc::new(Retained { floor: cut.clone(), horizon: cut, kept: Arc::new(kept) })
        });
        drop(is_left);
        let change = symmetric_difference(&before.kept, &kept);
        let kept = with_change(&before.kept, &change);
        let (history, lengths) = self.history_limiter.advance(cx, &floor);
        let retained = Arc::new(Retained { floor, horizon, kept });
        let follows = |it: &&Arc<Revision>| retained.follows(&it.retained) && !retained.resumes(&it.retained);
        let oldest = self.current.as_ref().filter(follows).map_or(id, |it| it.oldest);
        let permit = if !permit.processes.is_empty() && checks.permit(id) { permit } else { Arc::default() };
        let revision = Revision {
            term,
            id,
            oldest,
            retained,
            history,
            lengths,
            unfinished,
            permit,
            lacked,
            losses,
            shown,
        };
        Some((self.current.insert(Arc::new(revision)).clone(), change))
    }
}
