//! The cutter's account of its site, for operators.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::ranges::LaneRanges;
use plait_model::status::*;
use plait_model::topology::{Lost, Member, Site, ZoneId};
use plait_model::{Cut, LaneId, LogId, NodeId, Offset, Position, Ranges, ShardId};
use plait_protocol::wire::round::{Listing, Need, NeedKind, OPEN, Presence, Seal, Standing};

use super::catch_up::CatchUp;
use super::copy_map::{self, CopyMap};
use super::late::Late;
use super::roster::Roster;
use super::sites::{OtherSite, Sites};
use super::stragglers::{self, Hold, Stragglers};
use super::stranded::Logs;
use crate::lane::unheard;
use crate::state::context::Context;

/// The bytes of the lanes in `cut` that `other` lacks.
pub fn lead(cut: &Cut, other: &Cut) -> u64 {
    cut.lanes.iter().map(|(&lane, cut)| cut.upto.saturating_sub(other.upto(lane))).sum()
}

/// How far the site's disks have each lane without a gap past the cut.
pub fn written(roster: &Roster, cut: &Cut) -> BTreeMap<LaneId, Offset> {
    written_by(roster, roster.participants.keys().copied(), cut)
}

pub fn written_by(
    roster: &Roster,
    nodes: impl Iterator<Item = NodeId>,
    cut: &Cut,
) -> BTreeMap<LaneId, Offset> {
    let mut held: BTreeMap<_, Ranges> = cut.lanes.keys().map(|&lane| (lane, Ranges::default())).collect();
    for (lane, ranges) in nodes.flat_map(|node| roster.holdings(node)) {
        ranges.iter().for_each(|range| held.entry(lane).or_default().insert(range));
    }
    held.into_iter().map(|(lane, ranges)| (lane, ranges.run_from(cut.upto(lane)))).collect()
}

/// The ends of what may have been acknowledged, and lies beyond a gap. That is missing data, and what follows shows
/// once it is filled or declared lost.
///
/// A crash can leave a gap too, but only before batches that were never sealed. So these count: what a primary has
/// sealed, a lane of the site's own in which a later batch says that the gap was sealed, and all of an orphan, which left
/// its site only when sealed. Of batches that are too old to say, what two machines have counts.
fn beyond_gaps(cx: &Context, roster: &Roster, written: &BTreeMap<LaneId, Offset>) -> Vec<(LaneId, Offset)> {
    let held = held_beyond(roster, written);
    let was_sealed = |&&(node, lane, end): &&(NodeId, LaneId, Offset)| {
        match lane.author().site == cx.me().site
    {
        true if seal(roster, node, lane) == Some(Seal::Unstated) => {
            held.iter().any(|it| it.1 == lane && it.2 >= end && cx.machine(it.0) != cx.machine(node))
        }
        true => held.iter().filter(|it| it.1 == lane).any(|it| {
            matches!(seal(roster, it.0, lane), Some(Seal::Upto(sealed)) if sealed > written.get(&lane).copied().unwrap_or(0))
        }),
        false => cx.is_orphan(lane, end),
    }
    };
    let offered = roster.reports().flat_map(|(_, report)| &report.offers).map(|it| (it.lane, it.upto));
    let held_ends = held.iter().filter(was_sealed).map(|&(_, lane, end)| (lane, end));
    held_ends.chain(offered.filter(|&(lane, end)| end > written.get(&lane).copied().unwrap_or(0))).collect()
}

/// Whether the site waits for a gap to be filled. It does not in a lane that has ended.
pub fn has_gap(cx: &Context, roster: &Roster, written: &BTreeMap<LaneId, Offset>) -> bool {
    beyond_gaps(cx, roster, written).iter().any(|(lane, _)| !cx.topology().ended.contains(lane))
}

fn seal(roster: &Roster, node: NodeId, lane: LaneId) -> Option<Seal> {
    roster.listing(node)?.node_report.seals.get(&lane).copied()
}

/// The copies that end beyond a gap, and where.
fn held_beyond(roster: &Roster, written: &BTreeMap<LaneId, Offset>) -> Vec<(NodeId, LaneId, Offset)> {
    let held = roster.participants.keys().flat_map(|&node| roster.holdings(node).map(move |it| (node, it)));
    let held = held.map(|(node, (lane, ranges))| (node, lane, ranges.end()));
    held.filter(|&(_, lane, end)| end > written.get(&lane).copied().unwrap_or(0)).collect()
}

/// Whether `cut` has all that the site's disks are known to hold.
pub fn is_complete(cx: &Context, roster: &Roster, cut: &Cut) -> bool {
    let written = written(roster, cut);
    // A node looks at a gap only once it has heard that the lane's author is gone.
    let is_judged = |&(node, lane, _): &(NodeId, LaneId, Offset)| {
        lane.author().site != cx.me().site
            || cx.directory().is_authored(lane)
            || seal(roster, node, lane).is_some_and(|seal| seal != Seal::Unread)
            || roster.presence(node) != Presence::Up
    };
    written.iter().all(|(&lane, &end)| end <= cut.upto(lane))
        && !has_gap(cx, roster, &written)
        && held_beyond(roster, &written).iter().all(is_judged)
}

/// Whether each node of each site has said what it holds, or has had the time.
fn has_looked(cx: &Context, sites: &Sites) -> bool {
    let is_heard = |node| cx.directory().has_node_report(node) || !cx.directory().is_up(node);
    // The directory hears of a contact one poll after the cutter.
    let is_listed = |site: &Site| {
        let is_contact = cx.directory().contacts().get(&site.id).is_some_and(|contact| contact.reachable);
        sites.has_had_time(cx.now(), site.id) && (is_contact || !sites.is_reachable(cx.now(), site.id))
    };
    cx.topology().member_ids().all(is_heard) && cx.other_sites().all(is_listed)
}

/// `cut` is the last one published.
pub fn describe(
    cx: &Context,
    roster: &Roster,
    sites: &Sites,
    (stragglers, late, barred, stranded): (&Stragglers, &Late, &BTreeSet<Position>, &Logs),
    catch_up: &CatchUp,
    cut: &Cut,
    publishing: bool,
) -> Status {
    let needs = first_needs(roster, cut);
    let (links, unshown) = (links(cx, sites, cut), unshown(cx, &needs, barred));
    let [held_back, stranded, dropped] = held_back(cx, &needs, (stragglers, late, &unshown, stranded), cut);
    let waiting = [&held_back[..], &stranded].concat();
    let written = written(roster, cut);
    let unflushed =
        written.iter().filter(|(lane, _)| lane.author().site == cx.me().site).map(|(&lane, &end)| {
            let lacking = sites.others.values().map(|other| other.lacking(lane, 0..end));
            lacking.reduce(|a, b| a.without(&a.without(&b))).map_or(end, |everywhere| everywhere.bytes())
        });
    let unflushed_bytes = unflushed.sum();
    let level = |link: &LinkStatus| link.reachable && link.lag_bytes == 0 && link.lead_bytes == 0;
    let hiding = |site: &Site| {
        let up =
            site.member_ids().filter_map(|it| roster.listing(it)).filter(|it| it.presence == Presence::Up);
        let excluded = match site.id == cx.me().site {
            true => cx.excluded(),
            false => up.flat_map(|it| &it.node_report.excluded).copied().collect(),
        };
        site.hiding_but_for(
            |node| excluded.contains(&node),
            |node| roster.listing(node).map_or(WitnessState::Silent, Listing::witness_state),
        )
    };
    let (has_looked, unheard) = (has_looked(cx, sites), unheard::awaited(cx));
    let shortages = CopyMap::of_active(cx, roster, Presence::Up).shortages(cx, roster, cut);
    let shown = shown(cx, sites, &written, [&catch_up.goal, &catch_up.wanted]);
    let due = due(cx, roster, (&written, &shown), &waiting, &needs);
    let (mut missing, ended) = missing(cx, roster, sites, [&written, &shown, &due]);
    // The bytes that a held-back log names are listed with that log, if it is listed.
    let is_listed = |&(lane, log): &(LaneId, LogId)| {
        waiting.iter().any(|it| it.log == log && it.lane == lane.to_string())
    };
    let late = late.hopeless.iter().filter(|(log, _)| is_listed(log));
    let late: LaneRanges = late.flat_map(|(_, lacks)| lacks.iter()).collect();
    missing.extend(listed(copy_map::gone(cx, roster).without(&late).iter()));
    let strays = held_beyond(roster, &written).into_iter().filter(|it| it.1.author().site == cx.me().site);
    let before_strays =
        strays.map(|(_, lane, end)| (lane, due.get(&lane).map_or(0, |&due| due.min(end))..end));
    let gaps = absent(cx, sites, &written, before_strays.collect());
    let (gone_bytes, declared_bytes) =
        if lacks_only_the_dead(cx, roster, &late) { (0, 0) } else { gone_bytes(cx, roster) };
    Status {
        voided: None,
        unsaved: None,
        conflicts: None,
        conflicts_in: Default::default(),
        site: cx.site().name.clone(),
        cutter: cx.topology().node_name(cx.me()),
        topology_version: cx.cluster_topology().version,
        placed_only: cx.zone() == ZoneId::EMPTY,
        placed: Placed::all(cx.policy_topology(), cx.me().site),
        misplaced: Vec::new(),
        publishing,
        waiting: catch_up.waiting,
        unshown: unshown.into_values().take(MOST_LISTED).collect(),
        caught_up: publishing
            && held_back.is_empty()
            && links.iter().all(level)
            && sites
                .others
                .values()
                .all(|other| other.complete && other.cut.covers(cut) && other.is_fresh(cx.now()))
            && is_complete(cx, roster, cut)
            && missing.is_empty()
            && copy_map::lacks(cx, roster, cut).is_empty()
            && cut.covers(&cx.floor().pledge.prepared_floor)
            && has_looked
            && unheard.is_empty()
            && cx.topology().sites.iter().all(|site| hiding(site).is_empty()),
        nodes: nodes(cx, roster),
        hiding: hiding(cx.site()).into_iter().map(|node| cx.topology().node_name(node)).collect(),
        excluded: cx.excluded().into_iter().map(|node| cx.topology().node_name(node)).collect(),
        vouched_over: cx
            .attendance()
            .vouched_over
            .iter()
            .map(|&node| cx.topology().node_name(node))
            .collect(),
        unheard: unheard.into_iter().map(|node| cx.topology().node_name(node)).collect(),
        unflushed_bytes,
        short_of_copies_bytes: shortages
            .iter()
            .map(|shortage| shortage.range.end - shortage.range.start)
            .chain(
                roster
                    .reports()
                    .filter_map(|(node, _)| Some(roster.listing(node)?.node_report.archived_sought)),
            )
            .sum(),
        missing: if has_looked { missing } else { Vec::new() },
        gaps: if has_looked { gaps } else { Vec::new() },
        gone_bytes,
        declared_bytes,
        index_complete: ShardId::all(cx.site().shards).all(|shard| cx.is_safe(shard)),
        links,
        held_back,
        stranded,
        dropped,
        ended,
        floor: FloorStatus::default(),
    }
}

/// Whether the cut and its snapshots show none of the bytes that are gone, and no loss or late record names any. A site
/// that is catching up seeks what the others have rightly freed, until its own floor has risen as far.
fn lacks_only_the_dead(cx: &Context, roster: &Roster, late: &LaneRanges) -> bool {
    let mut node_reports =
        roster.participants.keys().filter_map(|&node| Some(&roster.listing(node)?.node_report));
    late.is_empty()
        && cx.topology().lost.is_empty()
        && node_reports.all(|node_report| node_report.gone.clone().without(&node_report.excused).is_empty())
}

/// All of them, and those that are declared lost.
fn gone_bytes(cx: &Context, roster: &Roster) -> (u64, u64) {
    let node_reports =
        roster.participants.keys().filter_map(|&node| Some(&roster.listing(node)?.node_report));
    let gone: LaneRanges = node_reports.flat_map(|node_report| node_report.gone.iter()).collect();
    let lost: LaneRanges = cx.topology().lost.iter().map(|lost| (lost.lane, lost.range.clone())).collect();
    let declared = lost.iter().map(|(lane, range)| gone.of(lane).bytes_within(range)).sum();
    (gone.iter().map(|(_, range)| range.end - range.start).sum(), declared)
}

fn nodes(cx: &Context, roster: &Roster) -> Vec<NodeStatus> {
    let describe = |(node, member): (_, &Member)| {
        let node_report = roster.listing(node).map(|listing| listing.node_report.clone()).unwrap_or_default();
        let report = roster.participants.get(&node).and_then(|participant| participant.report.as_ref());
        let space = report.map(|report| report.space).unwrap_or_default();
        let shards = |ready| {
            node_report.replicas.iter().filter(|it| it.1 == ready).map(|it| it.0.to_string()).collect()
        };
        NodeStatus {
            name: cx.topology().node_name(node),
            address: member.address.clone(),
            state: member.state,
            up: report.is_some() && roster.presence(node) == Presence::Up,
            in_doubt: (node_report.doubt.is_some() && !node_report.is_excused) || !node_report.has_votes,
            // Nodes go on refusing writes until the directory has told them of the room.
            has_room: node_report.standing != Standing::Full
                && cx.directory().standing(node) != Standing::Full,
            held_bytes: roster
                .holdings(node)
                .map(|(_, ranges)| ranges.bytes())
                .sum::<u64>()
                .saturating_sub(space.freed),
            freed_bytes: space.freed,
            free_bytes: space.free,
            total_bytes: space.total,
            ready_shards: shards(true),
            building_shards: shards(false),
        }
    };
    cx.site().members().map(describe).collect()
}

fn links(cx: &Context, sites: &Sites, cut: &Cut) -> Vec<LinkStatus> {
    let unheard = OtherSite::default();
    let age = |at| cx.now().saturating_sub(at).as_secs_f64();
    let describe = |site: &Site| {
        let other = sites.others.get(&site.id).unwrap_or(&unheard);
        LinkStatus {
            site: site.name.clone(),
            silent_s: other.heard.map(age),
            news_age_s: other.called_at.map(age),
            reachable: sites.is_reachable(cx.now(), site.id),
            lacks_majority: sites.is_reachable(cx.now(), site.id) && !other.has_majority(),
            is_one_way: sites.is_one_way(cx.now(), site.id),
            lag_s: other.covered_at.map(age),
            lag_bytes: lead(&other.cut, cut),
            lead_bytes: lead(cut, &other.cut),
        }
    };
    cx.other_sites().map(describe).collect()
}

pub type Needs<'a> = BTreeMap<(LaneId, LogId), &'a Need>;

/// What each log that goes beyond `cut` needs next.
pub fn first_needs<'a>(roster: &'a Roster, cut: &Cut) -> Needs<'a> {
    let mut first_needs = Needs::new();
    for offer in roster.reports().flat_map(|(_, report)| &report.offers) {
        for (log, need) in offer.needs.iter().filter(|(log, need)| need.end > cut.reach(offer.lane, *log)) {
            first_needs.entry((offer.lane, *log)).or_insert(need);
        }
    }
    first_needs
}

type UnshownLogs = BTreeMap<(LaneId, LogId), Unshown>;

/// A revoked user's log that is not `barred` has been shown somewhere, and waits as any other does.
fn unshown(cx: &Context, first_needs: &Needs<'_>, barred: &BTreeSet<Position>) -> UnshownLogs {
    let describe = |(&(lane, log), need): (&(LaneId, LogId), &&Need)| {
        let write = Position { lane, log, end: need.end };
        let bearer = need
            .unchecked
            .as_ref()
            .filter(|it| barred.contains(&write) && cx.policy().withholds(it, write))?;
        let (principal, node) = (bearer.name.clone(), cx.topology().node_name(lane.author()));
        Some(((lane, log), Unshown { principal, node, lane: lane.to_string(), log }))
    };
    first_needs.iter().filter_map(describe).collect()
}

/// What `need` names and `cut` lacks.
fn unmet(need: &Need, cut: &Cut) -> impl Iterator<Item = (LaneId, Offset)> {
    let positions = need.deps.positions.iter().filter(|&&position| !cut.contains(position));
    let lanes = need.deps.whole.iter().flat_map(|whole| &whole.lanes);
    let lanes = lanes.filter(|&(lane, theirs)| cut.lanes.get(lane).is_none_or(|ours| !ours.covers(theirs)));
    positions.map(|it| (it.lane, it.end)).chain(lanes.map(|(&lane, theirs)| (lane, theirs.upto)))
}

/// The part of that which is in no other held-back log.
fn unarrived(need: &Need, cut: &Cut) -> impl Iterator<Item = (LaneId, Offset)> {
    unmet(need, cut).filter(|&(lane, end)| end > cut.upto(lane))
}

/// Keeps the oldest, but before those one of each container, and for each lane the one that awaits most of it. A loss is
/// found and declared by them.
fn shorten(held: &mut Vec<Hold>, first_needs: &Needs<'_>, cut: &Cut) {
    if held.len() <= MOST_LISTED {
        return;
    }
    let (mut of_container, mut of_lane) = (BTreeMap::new(), BTreeMap::new());
    for &hold @ (lane, log, _) in held.iter() {
        let Some(need) = first_needs.get(&(lane, log)) else { continue };
        of_container.entry(&need.container).or_insert(hold);
        for (lane, end) in unarrived(need, cut) {
            let furthest = of_lane.entry(lane).or_insert((end, hold));
            *furthest = (end, hold).max(*furthest);
        }
    }
    let telling = of_lane.into_values().map(|(_, hold)| hold).chain(of_container.into_values());
    let mut kept = BTreeSet::new();
    telling.chain(held.iter().copied()).filter(|&hold| kept.insert(hold)).take(MOST_LISTED).for_each(drop);
    held.retain(|hold| kept.contains(hold));
}

/// The logs that the site waits for, the stranded ones, and the dropped ones.
fn held_back(
    cx: &Context,
    first_needs: &Needs<'_>,
    (stragglers, late, unshown, stranded): (&Stragglers, &Late, &UnshownLogs, &Logs),
    cut: &Cut,
) -> [Vec<HeldBack>; 3] {
    let awaited = |need: &Need| {
        let awaited = |(lane, offset): (LaneId, _)| Awaited {
            node: cx.topology().node_name(lane.author()),
            lane: lane.to_string(),
            offset,
        };
        let held_too = unmet(need, cut).filter(|&(lane, end)| end <= cut.upto(lane));
        unarrived(need, cut).chain(held_too).take(8).map(awaited).collect()
    };
    let [mut held, mut left, mut dropped] = [const { Vec::new() }; 3];
    for hold @ (lane, log, _) in stragglers::holds(cut).filter(|it| !unshown.contains_key(&(it.0, it.1))) {
        match first_needs.get(&(lane, log)) {
            Some(need) if need.kind == NeedKind::Unfinished => {}
            Some(need) if late.is_dropped(lane, log, need) => dropped.push(hold),
            _ if stranded.contains(&(lane, log)) => left.push(hold),
            _ => held.push(hold),
        }
    }
    let describe = |(lane, log, at): (LaneId, _, _)| HeldBack {
        node: cx.topology().node_name(lane.author()),
        lane: lane.to_string(),
        log,
        container: first_needs.get(&(lane, log)).and_then(|need| Some(need.container.as_ref()?.to_string())),
        at,
        held_s: cx.now().saturating_sub(stragglers.since(cx.now(), (lane, log, at))).as_secs_f64(),
        lacks: listed(late.hopeless.get(&(lane, log)).into_iter().flat_map(LaneRanges::iter)),
        waits_for: first_needs.get(&(lane, log)).map(|need| awaited(need)).unwrap_or_default(),
    };
    [held, left, dropped].map(|mut held| {
        held.sort_by_cached_key(|&hold| stragglers.since(cx.now(), hold));
        shorten(&mut held, first_needs, cut);
        held.into_iter().map(describe).collect()
    })
}

type Ends = BTreeMap<LaneId, Offset>;

fn raised(mut ends: Ends, by: impl Iterator<Item = (LaneId, Offset)>) -> Ends {
    for (lane, offset) in by {
        let end = ends.entry(lane).or_default();
        *end = offset.max(*end);
    }
    ends
}

/// How far the sites that are left have each lane, or have shown it. `written` says how far this site's disks have it, and
/// `goals` are what it waits to catch up with.
fn shown(cx: &Context, sites: &Sites, written: &Ends, goals: [&Cut; 2]) -> Ends {
    // The cutter forgets a retired site only with its next digests.
    let is_left = |site| !cx.topology().is_retired(site);
    let others = sites.others.iter().filter(|(site, _)| is_left(**site));
    // The prepared floor may come from a site that is gone, and reads wait for it.
    let cuts = others.map(|(_, other)| &other.cut).chain([&cx.floor().pledge.prepared_floor]);
    // A site that has forgotten what it published would wait for that at its next restart.
    let recalled = cx
        .cuts()
        .elsewhere
        .0
        .iter()
        .filter(|(site, _)| is_left(**site) && sites.is_reachable(cx.now(), **site));
    let cuts = cuts.chain(recalled.map(|(_, cut)| cut)).map(|cut| &**cut).chain(goals);
    raised(written.clone(), cuts.flat_map(|cut| &cut.lanes).map(|(&lane, cut)| (lane, cut.upto)))
}

/// How far each lane is known to go.
fn due(
    cx: &Context,
    roster: &Roster,
    (written, shown): (&Ends, &Ends),
    held: &[HeldBack],
    needs: &Needs<'_>,
) -> Ends {
    let awaited =
        held.iter().flat_map(|log| &log.waits_for).filter_map(|it| Some((it.lane.parse().ok()?, it.offset)));
    // An early session's later writes may wait for more of the lane: for all that the index has.
    let awaited: Vec<(LaneId, Offset)> = awaited.collect();
    let lanes: BTreeSet<_> = awaited.iter().map(|&(lane, _)| lane).collect();
    let indexed = roster.reports().flat_map(|(_, report)| report.indexed.iter().flatten().copied());
    let listed: BTreeSet<(LaneId, _)> =
        held.iter().filter_map(|it| Some((it.lane.parse().ok()?, it.log))).collect();
    let later = roster.reports().flat_map(|(_, report)| &report.offers).flat_map(|offer| {
        let furthest = offer.furthest.iter().filter(|(log, _)| listed.contains(&(offer.lane, *log)));
        furthest.map(|(_, position)| (position.lane, position.end))
    });
    let awaited = awaited.into_iter().chain(indexed.chain(later).filter(|(lane, _)| lanes.contains(lane)));
    // Somebody has read from an unfinished change, so its lane goes on, though nothing says how far.
    let read_from = needs.values().flat_map(|need| &need.deps.positions).filter_map(|read| {
        let change = needs.get(&(read.lane, read.log)).filter(|need| need.kind == NeedKind::Unfinished)?;
        let is_given_up = |lost: &Lost| lost.lane == read.lane && lost.range.start >= change.end;
        (read.end > change.from && !cx.topology().lost.iter().any(is_given_up))
            .then(|| (read.lane, written.get(&read.lane).map_or(0, |end| end + 1)))
    });
    raised(shown.clone(), awaited.chain(read_from).chain(beyond_gaps(cx, roster, written)))
}

/// What is due and absent. In a lane that has ended, only what some site has shown counts as missing.
fn missing(
    cx: &Context,
    roster: &Roster,
    sites: &Sites,
    [written, shown, due]: [&Ends; 3],
) -> (Vec<Missing>, Vec<Ended>) {
    let (mut needed, mut unpublished, mut ended) = (LaneRanges::default(), LaneRanges::default(), Vec::new());
    for (&lane, &end) in due {
        let is_retired = cx.topology().is_retired(lane.author().site);
        let rest = if is_retired { shown.get(&lane).copied().unwrap_or(0) } else { end }..end;
        needed.insert(lane, 0..rest.start);
        if !cx.topology().ended.contains(&lane) {
            unpublished.insert(lane, rest);
            continue;
        }
        let held =
            roster.participants.keys().flat_map(|&node| roster.holdings(node)).filter(|it| it.0 == lane);
        let held: Ranges = held.flat_map(|(_, held)| held.within(rest.clone()).collect::<Vec<_>>()).collect();
        let missing = absent_rest(cx, sites, written, [(lane, rest)].into_iter().collect());
        ended.push(Ended { lane: lane.to_string(), missing, unindexed_bytes: held.bytes() });
    }
    ended.retain(|lane| !lane.missing.is_empty());
    ended.truncate(MOST_LISTED);
    let mut missing = absent(cx, sites, written, needed);
    missing.extend(absent_rest(cx, sites, written, unpublished));
    missing.truncate(MOST_LISTED);
    (missing, ended)
}

fn absent_rest(cx: &Context, sites: &Sites, written: &Ends, ranges: LaneRanges) -> Vec<Missing> {
    absent(cx, sites, written, ranges).into_iter().map(|gap| Missing { unpublished: true, ..gap }).collect()
}

/// The parts of `ranges` that no live node holds, and that are not declared lost.
fn absent(
    cx: &Context,
    sites: &Sites,
    written: &BTreeMap<LaneId, Offset>,
    ranges: LaneRanges,
) -> Vec<Missing> {
    let gaps = ranges.iter().flat_map(|(lane, range)| {
        let holders = cx.directory().holders(lane).filter(|&(node, _)| cx.directory().is_up(node));
        let lost = cx.topology().lost.iter().filter(|lost| lost.lane == lane).map(|lost| lost.range.clone());
        // An open end says only what a node expects to get. Its site has no more than it has shown.
        let shown = |node: NodeId| match sites.others.get(&node.site) {
            _ if node == lane.author() && cx.directory().is_authored(lane) => OPEN,
            Some(other) => other.cut.upto(lane),
            None => written.get(&lane).copied().unwrap_or(0),
        };
        let held = holders.flat_map(|(node, ranges)| {
            let shown = shown(node);
            ranges.iter().map(move |it| it.start..if it.end == OPEN { shown.max(it.start) } else { it.end })
        });
        let present: Ranges = held.chain(lost).collect();
        let gaps: Vec<_> = present.gaps(range).iter().collect();
        gaps.into_iter().map(move |gap| (lane, gap))
    });
    listed(gaps)
}

fn listed(gaps: impl Iterator<Item = (LaneId, Range<Offset>)>) -> Vec<Missing> {
    let describe = |(lane, gap): (LaneId, Range<_>)| Missing {
        lane: lane.to_string(),
        from: gap.start,
        to: gap.end,
        unpublished: false,
    };
    gaps.take(MOST_LISTED).map(describe).collect()
}
