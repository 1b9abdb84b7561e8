//! Holds back records that may name freed bytes, until the site's holders have those and will keep them.
//!
//! Such a record is *late*: the floor has passed its claim or, for a rename, its stamp. It comes from a site that was restored and forgot
//! its promise, or was never acknowledged and comes from an old disk. Its batch is stored and indexed like any
//! other, so the next sweeps keep its bytes, or fetch them from wherever they are. If they are nowhere, its log stays
//! held back and the files that it would have replaced stay as they are, until an operator declares them lost. It is also
//! taken without them if another site has published it, since the sites would otherwise differ, or if its site is retired and
//! another session depends on it. At a site that goes on, such a session's writes came back with it, and wait with it.
//!
//! A site that was vouched for, and has since heard no other that is as old, cannot know the floor. There a record
//! passes for late if it names bytes that no site is known to have, until the prepared floor shows otherwise.
//!
//! A late record that no batch has cleared was never acknowledged, as when its node stood still or died before it had a
//! second copy. If its bytes are nowhere and it has not been shown, it is given up, and nobody waits for it.
//! One that takes a file from its path is given up wherever its bytes are, and even if the batch that may have cleared it is lost: it would uncover the writes that it missed,
//! which some replicas have pruned and others have not. An acknowledged one waits until every holder has swept, since an
//! earlier sweep may be about to free those writes.
//!
//! A retired site may have been lost before it shipped the batch that clears a record. That record counts as cleared if
//! no floor had passed it by the retirement, or if the floor has gone beyond its place and kept it all the while.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use plait_model::ranges::LaneRanges;
use plait_model::{Cut, LaneId, LogId, Offset, Position, SiteId};
use plait_protocol::wire::floor::Borrowed;
use plait_protocol::wire::round::{Need, NeedKind, Offer, Presence};

use super::checks::{Checks, Moment, Wanted};
use super::copy_map::CopyMap;
use super::roster::Roster;
use super::sites::Sites;
use crate::state::context::Context;

#[derive(Default)]
pub struct Late {
    /// The ends of the late needs. Each has the moment by which the cut had passed it, holding its log back.
    seen: BTreeMap<Position, Option<Moment>>,
    /// Those that wait for their bytes.
    pub waiting: BTreeSet<Position>,
    /// Those of them that are given up.
    given_up: BTreeSet<Position>,
    /// The bytes that they name and no holder at any site has, for each log.
    pub hopeless: BTreeMap<(LaneId, LogId), LaneRanges>,
    /// For each site, a prepared floor that covers all to which it has consented. It stands still once that is retired.
    consented: BTreeMap<SiteId, Arc<Cut>>,
}

impl Late {
    /// Finds the needs among `offers` that `base` must not take yet. What some site `had_shown` is not held back.
    /// Other sites may already have taken the prepared floor that this one has `promised` for their floor.
    pub fn review(
        &mut self,
        cx: &mut Context,
        (roster, sites, checks): (&Roster, &Sites, &mut Checks),
        (base, floor, promised): (&Cut, &Cut, Option<&Cut>),
        offers: &[(&Offer, Offset)],
        had_shown: impl Fn(Position) -> bool,
    ) {
        let (before, mut copies) = (std::mem::take(&mut self.seen), BTreeMap::new());
        for site in &cx.topology().sites {
            if !site.retired || !self.consented.contains_key(&site.id) {
                self.consented.insert(site.id, cx.floor().pledge.prepared_floor.clone());
            }
        }
        let given_up = std::mem::take(&mut self.given_up);
        (self.waiting, self.hopeless) = Default::default();
        let (whole, is_up) = (OnceCell::new(), |node| roster.presence(node) == Presence::Up);
        for (lane, (log, need)) in
            offers.iter().flat_map(|(it, _)| it.needs.iter().map(|need| (it.lane, need)))
        {
            let position = Position { lane, log: *log, end: need.end };
            let Some(borrowed) = need.borrowed.as_ref().filter(|_| !base.contains(position)) else {
                continue;
            };
            let may_be_uncleared = borrowed.is_uncleared || borrowed.is_undecided;
            let is_overtaken = borrowed.departs.is_some()
                && may_be_uncleared
                && !self.was_timely_when_lost(cx, position, borrowed)
                && promised.into_iter().chain([floor]).any(|floor| borrowed.is_passed_by(floor));
            let may_be_freed = sites.is_prepared_floor_unknown(cx) && {
                // With no older site left, this state never ends. A node that is merely down must not hold logs back then.
                let is_lasting = cx.other_sites().all(|site| site.id > cx.last_older_site());
                let whole = whole.get_or_init(|| CopyMap::whole(roster, |node| is_lasting || is_up(node)));
                let is_nowhere = |(lane, range): (_, Range<_>)| {
                    let offered = offers.iter().filter(|it| it.0.lane == lane).map(|it| it.1);
                    let lacking = whole.gaps(cx, lane, range, usize::MAX);
                    let has_come =
                        |gap: &Range<_>| offered.clone().chain([base.upto(lane)]).any(|end| end > gap.start);
                    lacking.iter().filter(has_come).any(|gap| sites.all_lack(lane, gap))
                };
                borrowed.ranges.iter().any(is_nowhere)
            };
            let is_timely = !borrowed.is_passed_by(floor)
                && !may_be_freed
                && (!before.contains_key(&position)
                    || !borrowed.is_passed_by(&cx.floor().pledge.prepared_floor));
            if !is_overtaken && is_timely {
                continue;
            }
            let is_published = |cx: &Context| {
                let mut cuts = cx.other_sites().filter_map(|site| cx.cuts().elsewhere.0.get(&site.id));
                let is_retired = cx.topology().site(lane.author().site).is_none_or(|site| site.retired);
                cuts.any(|cut| cut.contains(position))
                    || (is_retired && was_read(offers, position, need.session))
            };
            let was_given_up =
                given_up.contains(&position) || cx.floor().pledge.retained.is_abandoned(position);
            let is_clearing_lost =
                borrowed.may_clear_at.is_some_and(|at| cx.topology().lost_at(lane, at).is_some());
            let is_unwanted = may_be_uncleared
                && (was_given_up || is_overtaken || !is_clearing_lost)
                && !had_shown(position)
                && !cx.cuts().elsewhere.0.values().any(|cut| cut.contains(position))
                && !was_read(offers, position, need.session);
            // Sweeps no longer seek the bytes of one that was given up, so they say nothing of them.
            if is_unwanted && (is_overtaken || was_given_up) {
                self.waiting.insert(position);
                self.given_up.extend((was_given_up || borrowed.is_uncleared).then_some(position));
                continue;
            }
            if is_timely {
                continue;
            }
            let passed = || (base.upto(lane) >= need.end).then(|| cx.next_id());
            let since = before.get(&position).copied().flatten().or_else(passed);
            self.seen.insert(position, since);
            let mut gaps = |wanted| {
                let Some(since) = since else { return borrowed.ranges.clone() };
                let copies = copies
                    .entry((since, wanted))
                    .or_insert_with(|| checks.copies(roster, since, wanted, is_up));
                let mut gaps = LaneRanges::default();
                for (lane, range) in borrowed.ranges.iter() {
                    gaps.extend(copies.gaps(cx, lane, range, usize::MAX).iter().map(|gap| (lane, gap)));
                }
                gaps
            };
            let lacking = gaps(Wanted::All);
            let is_swept = since.is_some_and(|since| checks.have_all_checked(roster, since));
            let is_kept = lacking.is_empty() && (borrowed.departs.is_none() || is_swept);
            if is_kept || had_shown(position) {
                continue;
            }
            let is_hopeless = gaps(Wanted::Extant).is_empty() && is_swept;
            if is_hopeless && is_published(cx) && is_gone_elsewhere(cx, &borrowed.ranges) {
                continue;
            }
            self.waiting.insert(position);
            if is_hopeless && is_unwanted && borrowed.is_uncleared {
                self.seen.remove(&position);
                self.given_up.insert(position);
            } else if is_hopeless {
                self.hopeless.entry((lane, *log)).or_default().extend(lacking.iter());
            } else if let Some(since) = since.filter(|&since| checks.are_pending(roster, since)) {
                checks.await_sweeps(cx.now(), since.max(checks.doubted));
            }
        }
    }

    /// Whether its site is retired, may have cleared it, and had not made it too late.
    fn was_timely_when_lost(&self, cx: &Context, position: Position, borrowed: &Borrowed) -> bool {
        let (site, retained) = (position.lane.author().site, &cx.floor().pledge.retained);
        let was_kept =
            position.end <= retained.floor.upto(position.lane) && retained.horizon.contains(position);
        cx.topology().is_retired(site)
            && borrowed.may_clear_at.is_some()
            && (was_kept || self.consented.get(&site).is_some_and(|floor| !borrowed.is_passed_by(floor)))
    }

    /// Those that wait, and may yet be taken without an operator.
    pub fn undecided(&self) -> impl Iterator<Item = Position> {
        let is_hopeless = |it: &Position| self.hopeless.contains_key(&(it.lane, it.log));
        self.waiting.difference(&self.given_up).copied().filter(move |it| !is_hopeless(it))
    }

    /// Whether the need's chunks are not acknowledged, and stay held back unless their lane brings more.
    pub fn is_given_up(&self, lane: LaneId, log: LogId, need: &Need) -> bool {
        need.kind == NeedKind::Unfinished || self.is_dropped(lane, log, need)
    }

    /// Whether it is whole, and given up as a late record.
    pub fn is_dropped(&self, lane: LaneId, log: LogId, need: &Need) -> bool {
        self.given_up.contains(&Position { lane, log, end: need.end })
    }

    /// Tells `checks` of the late records that a round has taken on its way to `cut`.
    pub fn note_taken(&self, cx: &mut Context, checks: &mut Checks, cut: &Cut) {
        if self.seen.keys().any(|&position| cut.contains(position)) {
            checks.doubt(cx.next_id());
        }
    }
}

/// Whether another session depends on this chunk, which must then have been published. Its own session's next log,
/// at another node, says nothing of that, unless by a whole cut.
fn was_read(offers: &[(&Offer, Offset)], chunk: Position, session: u16) -> bool {
    let mut needs = offers.iter().flat_map(|(offer, _)| &offer.needs).map(|(_, need)| need);
    needs.any(|need| {
        let mut positions = need.deps.positions.iter().filter(|_| need.session != session);
        positions.any(|it| it.same_log(&chunk) && it.end >= chunk.end)
            || need.deps.whole.as_ref().is_some_and(|cut| cut.contains(chunk))
    })
}

/// Whether every other site has sought some of these bytes in vain.
fn is_gone_elsewhere(cx: &Context, ranges: &LaneRanges) -> bool {
    cx.other_sites().all(|site| {
        let mut node_reports =
            site.member_ids().filter_map(|node| Some(&cx.directory().listings().get(&node)?.node_report));
        node_reports.any(|node_report| {
            ranges.iter().any(|(lane, range)| node_report.gone.of(lane).bytes_within(range) > 0)
        })
    })
}

/// Whether `cut` takes chunks beyond `base` whose needs are not among `offers`.
pub fn takes_unseen(base: &Cut, cut: &Cut, offers: &BTreeMap<LaneId, &Offer>) -> bool {
    cut.lanes.differing(&base.lanes).any(|(&lane, taken)| {
        offers.get(&lane).filter(|offer| offer.only.is_none()).is_none_or(|offer| {
            let mut unknown = offer.needs.iter().filter(|(_, need)| need.kind == NeedKind::Unknown);
            unknown.any(|&(log, ref need)| taken.reach(log) > need.from.max(base.reach(lane, log)))
        })
    })
}
