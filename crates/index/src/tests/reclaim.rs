//! Surveys and pruning: what is named, what goes, and that no retained view can tell.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use plait_model::byte_mask::ByteMask;
use plait_model::change::{Amendment, MovedData};
use plait_model::late::Departure;
use plait_model::query::{Ask, Detail, Found, Growth, GrowthCursor, Query};
use plait_model::retained::Kept;
use plait_model::topology::Lost;
use plait_model::usage::Region;
use plait_model::{Change, Cut, LaneCut, LaneId, Moved, OrderKey, Ranges, Retained};
use proptest::prelude::*;
use rand::prelude::*;

use super::model::{PATHS, World};
use super::rig::{self, Asker, CONTAINER, Script, append, bytes, data, put};
use crate::tuning::Tuning;
use crate::{Error, Replica};

pub fn retained(floor: &Cut, kept: &[&Cut]) -> Arc<Retained> {
    let kept =
        kept.iter().map(|&cut| Kept { container: CONTAINER.try_into().unwrap(), cut: cut.clone().into() });
    let floor = Arc::new(floor.clone());
    let lanes = floor.lanes.iter().map(|(&lane, cut)| (lane, LaneCut::at(cut.upto))).collect();
    Arc::new(Retained {
        horizon: Cut { lanes, ..Cut::default() }.into(),
        floor,
        kept: Arc::new(kept.collect()),
    })
}

/// The offsets that are named in the lane of [`data`]. Its ids are below 2^32.
fn named(replica: &Replica, retained: &Arc<Retained>) -> Ranges {
    named_after_loss(replica, retained, &[])
}

pub fn named_after_loss(replica: &Replica, retained: &Arc<Retained>, lost: &[Lost]) -> Ranges {
    let listed = (0..=(1 << 32) / Region::BYTES).map(|number| Region { lane: LaneId(1), number }).collect();
    let (survey, _) = replica.survey(retained, &retained.horizon, lost, &listed).unwrap().unwrap();
    let lists = survey
        .into_values()
        .flat_map(|usage| usage.archived.into_iter().map(|it| it.blocks).chain([usage.ranges.unwrap()]));
    lists.flat_map(|list| list.ranges().unwrap()).collect()
}

pub fn ids(script: &Script, retained: &Arc<Retained>) -> Vec<u64> {
    named(&script.replica, retained).iter().map(|range| range.start).collect()
}

fn stat_at(replica: &Replica, cut: &Cut) -> Result<(), Error> {
    let query = Query::File { path: rig::path("f"), detail: Detail::Stat };
    let ask = Ask { container: CONTAINER.try_into().unwrap(), query };
    replica.answer(&Arc::new(cut.clone()).into(), None, &[], &[ask]).map(drop)
}

fn write_at(offset: u64, id: u64, len: u32) -> Change {
    Change::WriteAt { offset, pieces: vec![data(id, len)] }
}

#[test]
fn a_files_last_gains_are_given_until_the_floor_may_have_its_end() {
    for end in [put(Vec::new()), Change::Delete, Change::DeleteFile, Change::Truncate { size: 0 }] {
        let mut script = Script::new(Replica::in_memory());
        script.write(0, 1, "f", put(vec![data(100, 4)]));
        let since = script.cut.clone();
        script.write(0, 2, "f", append(200, 4));
        let grown = script.cut.clone();
        script.write(2, 3, "f", end);
        let ask = |prepared_floor: &Cut| {
            let from = Some(GrowthCursor { has_ended: true, ..GrowthCursor::default() });
            let query = Query::Growth {
                path: rig::path("f"),
                from,
                prepared_floor: Some(prepared_floor.clone().into()),
            };
            script.since(&since).ask(query).found
        };
        assert_eq!(ids(&script, &retained(&grown, &[])), [100, 200]);
        assert_eq!(ask(&grown), Found::Growth(Growth::Grew { pieces: vec![data(200, 4)], next: None }));
        assert_eq!(ask(&script.cut), Found::Growth(Growth::Expired));
        assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
    }
}

#[test]
fn a_block_is_named_until_the_floor_and_every_snapshot_have_passed_it() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    script.write(1, 2, "f", append(200, 4));
    let snapshot = script.cut.clone();
    script.write(2, 3, "f", put(vec![data(300, 4)]));
    let floor = script.cut.clone();
    script.write(0, 4, "f", Change::Delete);
    assert_eq!(ids(&script, &retained(&floor, &[&snapshot])), [100, 200, 300]);
    assert_eq!(ids(&script, &retained(&script.cut, &[&snapshot])), [100, 200]);
    assert!(stat_at(&script.replica, &snapshot).is_ok());
    assert!(matches!(stat_at(&script.replica, &floor), Err(Error::Expired)));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
    assert!(matches!(stat_at(&script.replica, &snapshot), Err(Error::Expired)));

    // The tombstone stays, for a put that a paused session sends again.
    script.write(1, 3, "f", put(vec![data(400, 4)]));
    assert_eq!(script.now().blocks("f"), None);
}

#[test]
fn a_delete_of_a_file_frees_its_bytes_and_spares_only_a_later_directory() {
    for (made, is_spared) in [(1, false), (4, true)] {
        let mut script = Script::new(Replica::in_memory());
        script.write(0, 2, "f", put(vec![data(100, 4)]));
        script.write(0, 3, "f", append(200, 4));
        script.write(0, 5, "f", Change::DeleteFile);
        script.write(0, 6, "f", Change::DeleteFile);
        assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
        assert_eq!(script.now().blocks("f"), None);

        script.write(1, made, "f", Change::EnsureDir { mtime: None });
        assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
        let (found, _) = script.now().file("f", Detail::Stat);
        assert_eq!(found.map(|it| it.stat.is_dir()), is_spared.then_some(true));
    }
}

#[test]
fn a_snapshot_that_comes_after_its_records_were_pruned_asks_for_a_rebuild() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    let snapshot = script.cut.clone();
    script.write(0, 2, "f", Change::Delete);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
    let late = retained(&script.cut, &[&snapshot]);
    assert!(matches!(
        script.replica.survey(&late, &late.horizon, &[], &BTreeSet::new()),
        Err(Error::Revived)
    ));
}

#[test]
fn overwritten_bytes_go_unless_a_rename_in_flight_may_uncover_them() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", write_at(0, 100, 4));
    script.write(0, 2, "f", write_at(4, 200, 4));
    script.write(0, 3, "f", write_at(8, 300, 4));
    script.write(1, 4, "f", write_at(0, 400, 6));
    script.write(1, 5, "f", Change::Truncate { size: 8 });
    let floor = retained(&script.cut, &[]);
    assert_eq!(ids(&script, &floor), [200, 400]);
    let moved = Moved { through: None, seen: vec![OrderKey { time: 5, session: 1 }] };
    script.write(1, 6, "f", Change::MovedAway(moved));
    assert_eq!(ids(&script, &floor), [100, 200, 300, 400]);
}

#[test]
fn a_rename_that_has_seen_the_floor_names_no_overwritten_bytes_again() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", write_at(0, 100, 4));
    script.write(1, 2, "f", write_at(0, 200, 4));
    let floor = retained(&script.cut, &[]);
    let moved = |seen: &[_]| {
        let seen = seen.iter().map(|&(session, time)| OrderKey { time, session }).collect();
        Change::MovedAway(Moved { through: None, seen })
    };
    script.write(1, 3, "f", moved(&[(0, 1), (1, 2)]));
    assert_eq!(ids(&script, &floor), [200]);
    // The next one does not mention what that has taken.
    script.write(2, 4, "f", append(300, 4));
    script.write(2, 5, "f", moved(&[(2, 4)]));
    assert_eq!(ids(&script, &floor), [200, 300]);
}

#[test]
fn a_write_through_an_open_file_frees_what_it_overwrites_unless_it_is_void() {
    let mut script = Script::new(Replica::in_memory());
    let [old, new] = [1, 2].map(|time| OrderKey { time, session: 0 });
    script.write(0, 1, "f", put(Vec::new()));
    script.write(0, 2, "f", put(vec![data(100, 4), data(200, 4)]));
    script.write(0, 3, "f", write_at(8, 300, 4).to_file(new));
    script.write(1, 4, "f", Change::Truncate { size: 0 }.to_file(old));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [100, 200, 300]);
    script.write(0, 5, "f", write_at(4, 400, 8).to_file(new));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [100, 400]);
}

#[test]
fn clearing_an_open_file_frees_its_appends_unless_it_is_void() {
    for put_arrives in [None, Some(0), Some(1)] {
        let mut script = Script::new(Replica::in_memory());
        script.write(0, 1, "f", append(100, 4));
        script.write(0, 3, "f", append(200, 4));
        let snapshot = script.cut.clone();
        let born = OrderKey { time: 1, session: 0 };
        script.write(1, 4, "f", Change::ToFile { born, amendment: Amendment::Clear });
        let floor = script.cut.clone();
        if put_arrives != Some(0) {
            assert_eq!(ids(&script, &retained(&floor, &[&snapshot])), [100, 200]);
            assert_eq!(ids(&script, &retained(&floor, &[])), [0; 0]);
        }
        if put_arrives.is_some() {
            script.write(2, 2, "f", put(vec![data(300, 4)]));
            assert_eq!(script.now().blocks("f"), Some(vec![300, 200]));
            if put_arrives == Some(0) {
                assert!(ids(&script, &retained(&floor, &[])).contains(&200));
            }
            assert_eq!(ids(&script, &retained(&script.cut, &[])), [200, 300]);
        }
    }
}

#[test]
fn emptying_an_open_file_frees_the_appends_that_it_saw_which_no_late_put_brings_back() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", append(100, 4));
    let seen = vec![script.write(0, 3, "f", append(200, 4))];
    script.write(0, 4, "f", append(300, 4));
    let born = OrderKey { time: 1, session: 0 };
    script.write(1, 5, "f", Change::ToFile { born, amendment: Amendment::Empty { seen } });
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [300]);
    script.write(2, 2, "f", put(vec![data(400, 4)]));
    assert_eq!(script.now().blocks("f"), Some(vec![400, 300]));
}

#[test]
fn starting_over_spares_a_late_rewrite_and_brings_no_freed_append_back() {
    for (is_copied, kept, shown) in [(false, vec![200, 300], vec![400, 200]), (true, vec![300], vec![400])] {
        let mut script = Script::new(Replica::in_memory());
        let [born, rewritten] = [(1, 0), (2, 2)].map(|(time, session)| OrderKey { time, session });
        let start_over = |seen| Change::ToFile { born, amendment: Amendment::StartOver { seen } };
        script.write(0, 1, "f", put(vec![data(100, 4)]));
        let seen = vec![script.write(0, 4, "f", append(200, 4).to_file(born))];
        script.write(1, 5, "f", start_over(None));
        script.write(1, 6, "f", write_at(0, 300, 4).to_file(born));
        if is_copied {
            script.write(1, 5, "f", start_over(Some(seen)));
        }
        assert_eq!(ids(&script, &retained(&script.cut, &[])), kept);
        script.write(2, 2, "f", Change::Rewrite);
        script.write(2, 3, "f", write_at(0, 400, 4).to_file(rewritten));
        let kept = ids(&script, &retained(&script.cut, &[]));
        assert!(shown.iter().all(|id| kept.contains(id)));
        assert_eq!(script.now().blocks("f"), Some(shown));
    }
}

#[test]
fn a_void_write_is_freed_once_no_snapshot_shows_it() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(Vec::new()));
    script.write(0, 3, "f", write_at(0, 100, 4).to_file(OrderKey { time: 1, session: 0 }));
    let snapshot = script.cut.clone();
    script.write(1, 2, "f", Change::Delete);
    assert_eq!(ids(&script, &retained(&snapshot, &[])), [100]);
    assert_eq!(ids(&script, &retained(&script.cut, &[&snapshot])), [100]);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
}

#[test]
fn a_void_append_is_freed_however_late_it_comes() {
    let mut script = Script::new(Replica::in_memory());
    (0..20).for_each(|other| _ = script.write(2, 1, &format!("{other}"), Change::Delete));
    script.write(0, 1, "f", put(Vec::new()));
    script.write(1, 2, "f", put(vec![data(100, 4)]));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [100]);
    script.write(0, 3, "f", append(200, 4).to_file(OrderKey { time: 1, session: 0 }));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [100]);
}

#[test]
fn a_patch_frees_the_block_that_it_repeats_and_no_other_writers() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 8)]));
    script.write(1, 2, "f", write_at(1, 200, 2));
    let byte_mask = ByteMask::new([0, 2, 4], vec![data(100, 8)]).into();
    let amendment = Amendment::Patch { offset: 0, pieces: vec![data(300, 8)], byte_mask };
    script.write(0, 3, "f", Change::ToFile { born: OrderKey { time: 1, session: 0 }, amendment });
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [200, 300]);
    let pieces = script.now().file("f", Detail::Layout).0.unwrap().pieces;
    assert_eq!(pieces, [data(300, 8).slice(0, 1), data(200, 2).slice(0, 1), data(300, 8).slice(2, 6)]);
}

#[test]
fn an_append_that_the_floor_passes_after_its_delete_dies_then() {
    let mut script = Script::new(Replica::in_memory());
    (0..20).for_each(|other| _ = script.write(2, 1, &format!("{other}"), Change::Delete));
    let mut floor = script.cut.clone();
    script.write(0, 2, "f", append(100, 4));
    assert_eq!(ids(&script, &retained(&floor, &[])), [100]);
    let delete = script.write(1, 3, "f", Change::Delete);
    floor.lanes.insert(delete.lane, LaneCut::at(delete.end));
    assert_eq!(ids(&script, &retained(&floor, &[])), [100]);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
}

#[test]
fn a_replica_that_is_behind_or_pruned_further_gives_no_survey() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    let old = retained(&script.cut, &[]);
    script.write(0, 2, "f", Change::Delete);
    let new = retained(&script.cut, &[]);
    let survey =
        |replica: &Replica, by: &Arc<Retained>| replica.survey(by, &by.horizon, &[], &BTreeSet::new());
    assert_eq!(survey(&Replica::in_memory(), &new).unwrap(), None);
    assert!(survey(&script.replica, &new).unwrap().is_some());
    assert_eq!(survey(&script.replica.checkpoint_copy(), &old).unwrap(), None);
}

#[test]
fn a_list_that_does_not_fit_is_left_out_whole() {
    let mut script = Script::new(Replica::in_memory_tuned(Tuning { listed_blocks: 2, ..rig::tiny() }));
    script.write(0, 1, "f", put(vec![data(10, 4), data(20, 4), data(30, 4), data(Region::BYTES, 4)]));
    let (by, listed) = (retained(&script.cut, &[]), [0, 1].map(|number| Region { lane: LaneId(1), number }));
    let (survey, _) = script.replica.survey(&by, &by.horizon, &[], &listed.into()).unwrap().unwrap();
    let found = listed.map(|region| (survey[&region].bytes, survey[&region].ranges.is_some()));
    assert_eq!(found, [(12, false), (4, true)]);
}

#[test]
fn pruning_shrinks_the_files_and_outlasts_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Replica::open_tuned(dir.path(), rig::tiny()).unwrap();
    let size =
        || dir.path().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>();
    let mut script = Script::new(open());
    script.write(0, 0, "f", Change::Delete);
    let old = script.cut.clone();
    for time in 1..300 {
        script.write(0, time, "f", put((0..5).map(|at| data(time * 100 + at * 10, 4)).collect()));
    }
    let Script { cut, replica } = script;
    drop(replica);
    let before = size();
    assert_eq!(named(&open(), &retained(&cut, &[])).bytes(), 20);
    assert!(size() < before / 4, "{} of {before} bytes are left", size());
    let script = Script { replica: open(), cut };
    assert_eq!(script.now().blocks("f").unwrap(), [29900, 29910, 29920, 29930, 29940]);
    assert!(matches!(stat_at(&script.replica, &old), Err(Error::Expired)));
}

/// Raises the floor through a random history, and compares the replica with one that is never pruned.
fn compare(seed: u64, pruned: Replica) {
    let (mut world, whole) = (World::new(seed), Replica::in_memory());
    for _ in 0..20 {
        (0..3).for_each(|_| world.write_batch());
        world.cut();
        world.feed(&pruned);
    }
    world.feed(&whole);
    let (mut rng, cuts) = (StdRng::seed_from_u64(seed), &world.cuts);
    let snapshot = cuts.choose(&mut rng).unwrap();
    for (at, floor) in cuts.iter().enumerate().step_by(3) {
        let named = named(&pruned, &retained(floor, &[snapshot]));
        let later = cuts[at..].choose(&mut rng).unwrap();
        for (cut, since) in [(floor, None), (later, Some(floor)), (snapshot, None)] {
            let found = [&pruned, &whole].map(|replica| {
                let asker = Asker { replica, view: cut.clone().into(), since: since.cloned(), lost: &[] };
                let files = PATHS.map(|path| (asker.file(path, Detail::Layout).0, asker.growth(path).0));
                (files, asker.changes("", None, 5).0, ["", "a"].map(|dir| asker.entries(dir)))
            });
            assert_eq!(found[0], found[1]);
            let files = found[0].0.iter().filter_map(|(file, _)| file.as_ref());
            let mut shown = files.flat_map(|file| bytes(&file.pieces)).flatten();
            assert!(shown.all(|(block, _)| named.covers(&(block..block + 1))));
        }
    }
}

/// Surveys a random history as it grows, and compares each survey with a pass over a new replica.
fn compare_with_a_pass(seed: u64, replica: Replica) {
    let (mut world, mut rng, mut passed) = (World::new(seed), StdRng::seed_from_u64(seed), 0);
    let mut snapshots = Vec::new();
    for _ in 0..30 {
        (0..3).for_each(|_| world.write_batch());
        world.cut();
        world.feed(&replica);
        passed = rng.random_range(passed..world.cuts.len());
        if rng.random_bool(0.1) {
            snapshots = Vec::from_iter(snapshots.is_empty().then(|| world.cuts.last().unwrap().clone()));
        }
        let by = retained(&world.cuts[passed], &snapshots.iter().map(|cut| &**cut).collect::<Vec<_>>());
        let copy = replica.checkpoint_copy();
        assert_eq!(named(&replica, &by), named(&copy, &by));
    }
}

#[test]
fn a_few_deaths_among_many_files_are_found_without_reading_the_others() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Replica::open(dir.path()).unwrap();
    let mut script = Script::new(open());
    (1..=5000).for_each(|id| _ = script.write(0, id, &format!("{id:04}"), put(vec![data(id * 10, 4)])));
    let Script { cut, replica } = script;
    drop(replica);
    let mut script = Script { replica: open(), cut };
    assert_eq!(ids(&script, &retained(&script.cut, &[])).len(), 5000);

    // A pass would meet this damage, far from the paths that follow.
    let mut files = dir.path().read_dir().unwrap().map(|file| file.unwrap().path());
    let run = files.find(|path| path.extension() == Some("run".as_ref())).unwrap();
    let run = std::fs::File::options().write(true).open(run).unwrap();
    run.write_all_at(b"scribble", run.metadata().unwrap().len() / 2).unwrap();
    script.write(1, 6000, "0001", Change::Delete);
    script.write(1, 6001, "0002", put(vec![data(5, 4)]));
    let floor = script.cut.clone();
    script.write(1, 6002, "0003", Change::Delete);
    assert_eq!(ids(&script, &retained(&floor, &[]))[..3], [5, 30, 40]);
    assert_eq!(ids(&script, &retained(&script.cut, &[]))[..3], [5, 40, 50]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn no_retained_view_can_tell_that_a_replica_is_pruned(seed: u64, on_disk in prop::bool::weighted(0.1)) {
        let dir = tempfile::tempdir().unwrap();
        let open = || Replica::open_tuned(dir.path(), rig::tiny()).unwrap();
        compare(seed, if on_disk { open() } else { Replica::in_memory_tuned(rig::tiny()) });
    }

    #[test]
    fn a_usage_map_finds_just_what_a_pass_would(seed: u64, on_disk in prop::bool::weighted(0.3)) {
        let dir = tempfile::tempdir().unwrap();
        let open = || Replica::open_tuned(dir.path(), Tuning { buffer_bytes: 1000, ..rig::tiny() }).unwrap();
        compare_with_a_pass(seed, if on_disk { open() } else { Replica::in_memory_tuned(rig::tiny()) });
    }
}

#[test]
fn a_snapshot_keeps_a_block_that_a_rename_took_while_the_site_lacks_it() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    let (snapshot, file) = (script.cut.clone(), script.now().file("f", Detail::Layout).0.unwrap());
    let began = OrderKey { time: 1, session: 0 };
    let departure = Departure { moved: file.moved, began, opening: began, is_last: true }.into();
    // The new path is another shard's, and may have been deleted.
    script.write(
        0,
        2,
        "f",
        Change::DepartedWith { departure, moved_data: MovedData::of(&file.pieces, 0).into() },
    );
    let (retained, lacked) =
        (retained(&script.cut, &[&snapshot]), Arc::new([(LaneId(1), 100..104)].into_iter().collect()));
    let survey = script.replica.survey_twice(
        (&retained, None, &super::rig::no_history(), &Default::default()),
        &retained.horizon,
        (&[], &lacked, &[]),
        &BTreeSet::new(),
        true,
    );
    assert_eq!(survey.unwrap().unwrap().0.values().map(|usage| usage.bytes).sum::<u64>(), 4);
}

#[test]
fn a_void_write_stays_unnamed_once_what_first_voided_it_is_pruned() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    script.write(1, 2, "f", put(vec![data(200, 4)]));
    let rename = script.rename_away(2, 3, "f");
    let amendment = Amendment::WriteAt { offset: 4, pieces: vec![data(300, 4)] };
    script.write(0, 4, "f", Change::ToFile { born: OrderKey { time: 1, session: 0 }, amendment });
    let renamed = script.cut.clone();
    script.write(0, 5, "f", Change::Delete);
    // Each snapshot has something else in the second put's place.
    let lanes = script.cut.lanes.iter().filter(|(lane, _)| **lane != rename.lane);
    let deleted = Cut { lanes: lanes.map(|(&lane, it)| (lane, it.clone())).collect(), ..Cut::default() };
    for time in 6..9 {
        assert_eq!(ids(&script, &retained(&script.cut, &[&renamed, &deleted])), [0; 0]);
        script.write(0, time, "f", Change::SetAttrs { mode: None, mtime: None, meta: Default::default() });
        script.replica = script.replica.checkpoint_copy();
    }
}
