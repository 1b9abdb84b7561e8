//! Cuts form a lattice, whose order is inclusion of the sets of positions that they contain.

use std::{collections::BTreeSet, sync::Arc};

use plait_model::cut::keep_highest;
use plait_model::patched::Patched;
use plait_model::retained::Pledge;
use plait_model::{Cut, CutName, Deps, LaneCut, LaneId, Position, Retained, codec};
use proptest::prelude::*;

use crate::values::{all_positions, cut, deps, position, view};

fn join(a: &Cut, b: &Cut) -> Cut {
    let mut joined = a.clone();
    joined.join(b);
    joined
}

fn members(cut: &Cut) -> BTreeSet<Position> {
    all_positions().filter(|&position| cut.contains(position)).collect()
}

/// These positions and all before them in their logs.
fn prefixes(tops: &[Position]) -> BTreeSet<Position> {
    all_positions().filter(|it| tops.iter().any(|top| top.same_log(it) && it.end <= top.end)).collect()
}

fn needs(deps: &Deps) -> BTreeSet<Position> {
    &prefixes(&deps.positions) | &deps.whole.as_deref().map(members).unwrap_or_default()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn join_is_commutative_associative_and_idempotent(a in cut(), b in cut(), c in cut()) {
        prop_assert_eq!(join(&a, &b), join(&b, &a));
        prop_assert_eq!(join(&join(&a, &b), &c), join(&a, &join(&b, &c)));
        prop_assert_eq!(&join(&a, &a), &a);
        prop_assert_eq!(&join(&Cut::default(), &a), &a);
    }

    #[test]
    fn a_shared_base_never_shows(a in cut(), b in cut(), base in cut(), more in cut()) {
        // With enough in common, the cuts do rest on the base.
        let common = Cut { lanes: (100..108).map(|lane| (LaneId(lane), LaneCut::at(1))).collect(), ..Cut::default() };
        let [a, b, base] = [a, b, join(&base, &more)].map(|cut| join(&cut, &common));
        let base = base.shared();
        let (mut x, y) = (a.clone(), Patched::new(b.clone(), &base).open(&base));
        x.share_with(&base);
        prop_assert!(x.lanes.shares_base_with(&y.lanes));
        let meet = |a: &Cut, b: &Cut| {
            let mut met = a.clone();
            met.meet(b);
            met
        };
        let results = |a: &Cut, b: &Cut| {
            let cuts = [a.clone(), join(a, b), meet(a, b), join(&meet(a, b), b), a.change_from(b)];
            (codec::encode(&cuts), a == b, a.covers(b), a.reaches(b), a.entries())
        };
        for (ours, theirs) in [(&x, &y), (&x, &b), (&a, &y)] {
            prop_assert_eq!(results(ours, theirs), results(&a, &b));
        }
        let sent: Patched<Cut> = codec::decode(&codec::encode(&Patched::new(x, &y)), "patch").unwrap();
        prop_assert_eq!(sent.open(&b), a);
    }

    #[test]
    fn many_held_logs_join_meet_and_patch_as_few_do(steps in prop::collection::vec((0..600u64, 0..6u64, 0..3usize), 0..400)) {
        let many = (0..300).map(|log| (2 * log, log % 4)).collect();
        let mut lanes = [LaneCut { upto: 4, held: many }, LaneCut::default(), LaneCut::default()];
        lanes[1] = LaneCut { upto: 5, ..lanes[0].clone() };
        lanes[2] = lanes[1].clone();
        for (log, reach, which) in steps {
            let lane = &mut lanes[which];
            if reach < lane.upto { lane.held.insert(log, reach) } else { lane.held.remove(&log) }
        }
        let reaches = |lane: &LaneCut| (0..=600).map(|log| lane.reach(log)).collect::<Vec<_>>();
        let whole = |lane: &LaneCut| Cut { lanes: [(LaneId(1), lane.clone())].into(), ..Cut::default() };
        for (a, b) in [(&lanes[0], &lanes[1]), (&lanes[1], &lanes[0]), (&lanes[1], &lanes[2])] {
            let (mut joined, mut met) = (a.clone(), a.clone());
            joined.join(b);
            met.meet(b);
            let both = || reaches(a).into_iter().zip(reaches(b));
            prop_assert_eq!(reaches(&joined), both().map(|(a, b)| a.max(b)).collect::<Vec<_>>());
            prop_assert_eq!(reaches(&met), both().map(|(a, b)| a.min(b)).collect::<Vec<_>>());
            prop_assert_eq!(a.covers(b), both().all(|(a, b)| a >= b));
            prop_assert!(joined.covers(a) && b.covers(&met) && joined.held.values().all(|&it| it < joined.upto));
            let sent = codec::encode(&Patched::new(whole(a), &whole(b)));
            prop_assert_eq!(codec::decode::<Patched<Cut>>(&sent, "patch").unwrap().open(&whole(b)), whole(a));
        }
    }

    #[test]
    fn join_is_union(a in cut(), b in cut(), term in 0..3u64, round in 0..4u64) {
        let (joined, name) = (join(&a, &b), CutName { term, round });
        prop_assert_eq!(members(&joined), &members(&a) | &members(&b));
        prop_assert_eq!(joined.covers_name(name), a.covers_name(name) || b.covers_name(name));
        prop_assert_eq!(joined.time, a.time.max(b.time));
    }

    #[test]
    fn meet_is_intersection(a in cut(), b in cut()) {
        let mut met = a.clone();
        met.meet(&b);
        prop_assert_eq!(members(&met), &members(&a) & &members(&b));
        prop_assert!(a.covers(&met) && b.covers(&met));
    }

    #[test]
    fn an_abridged_cut_is_restored_exactly_or_not_at_all(view in cut(), floor in cut(), prepared_floor in cut(), leased: bool) {
        let (view, floor) = (Cut { retired: 0, ..join(&view, &floor) }, Arc::new(floor));
        let maker = Pledge { prepared_floor: floor.clone(), retained: Arc::new(Retained { floor, ..Retained::default() }), ..Pledge::default() };
        let mut prepared_floor = join(&prepared_floor, &maker.prepared_floor);
        if leased {
            prepared_floor.meet(&view);
        }
        let short = maker.abridge(&view);
        let restored = Pledge { prepared_floor: prepared_floor.into(), ..Pledge::default() }.restore(&short);
        prop_assert!(restored == Some(view) || (restored.is_none() && !leased));
    }

    #[test]
    fn covers_is_inclusion(a in cut(), b in cut()) {
        prop_assert_eq!(a.covers(&b), members(&a).is_superset(&members(&b)));
        prop_assert!(join(&a, &b).covers(&a));
    }

    #[test]
    fn a_cut_is_closed_under_prefixes(a in cut()) {
        prop_assert_eq!(prefixes(&Vec::from_iter(members(&a))), members(&a));
    }

    #[test]
    fn lowest_is_the_reach_of_the_slowest_log(a in cut()) {
        for lane in a.lanes.values() {
            prop_assert_eq!(Some(lane.lowest()), all_positions().map(|it| lane.reach(it.log)).min());
        }
    }

    #[test]
    fn a_change_joined_with_its_base_gives_the_cut_back(base in cut(), more in cut()) {
        let next = join(&base, &more);
        prop_assert_eq!(&join(&base, &next.change_from(&base)), &next);
        let none = next.change_from(&next);
        prop_assert!(none.lanes.is_empty() && none.terms.is_empty());
    }

    #[test]
    fn dependencies_are_a_set_of_positions(a in deps(), b in deps(), cut in cut()) {
        prop_assert_eq!(cut.satisfies(&a), needs(&a).is_subset(&members(&cut)));
        let (mut merged, mut pruned) = (a.clone(), a.clone());
        merged.merge(b.clone());
        prop_assert_eq!(needs(&merged), &needs(&a) | &needs(&b));
        pruned.prune(&cut);
        prop_assert_eq!(&needs(&pruned) | &members(&cut), &needs(&a) | &members(&cut));
        prop_assert_eq!(pruned.is_empty(), cut.satisfies(&a));
    }

    #[test]
    fn keep_highest_leaves_one_position_for_each_log(all in prop::collection::vec(position(), 0..12)) {
        let mut kept = all.clone();
        keep_highest(&mut kept);
        prop_assert_eq!(prefixes(&kept), prefixes(&all));
        prop_assert!(kept.is_sorted_by(|a, b| (a.lane, a.log) < (b.lane, b.log)));
    }

    #[test]
    fn a_view_is_its_cut_and_its_own_logs(view in view()) {
        let seen: BTreeSet<_> = all_positions().filter(|&position| view.contains(position)).collect();
        prop_assert_eq!(seen, &members(&view.cut) | &prefixes(&view.ahead));
    }
}

#[test]
fn a_patch_that_0_3_0_stored_has_its_held_logs_in_its_lanes() {
    let stored = [0, 0, 6, 0, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 9, 1, 2, 3, 0, 0];
    let lanes = [(LaneId(1), LaneCut { upto: 9, held: [(2, 3)].into() })].into();
    let patched: Patched<Cut> = codec::decode(&stored, "patch").unwrap();
    assert_eq!(patched.open(&Cut::default()), Cut { lanes, time: 6, ..Cut::default() });
}
