//! Freeing data: what comes back, what stays readable, and crashes and damage on the way.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::disk::{Job, Lack, Outcome, Unnamed};
use plait_model::usage::Judged;
use plait_model::{Offset, Ranges};
use plait_store::Options;
use rand::prelude::*;
use tempfile::tempdir;

use crate::power;
use crate::rig::{LANE, Rig, flip, lane, options, segments, span, spans};

const BLOCK: usize = 4000;
const SEGMENT: u64 = 1 << 20;

fn unnamed(ranges: Ranges, young: Offset) -> Unnamed {
    Unnamed {
        lane: LANE,
        archived: Default::default(),
        ranges: Judged(ranges.iter().map(|range| (range, Vec::new())).collect()),
        spared: 0,
        young,
        patience: Duration::ZERO,
        checked: Ranges::default(),
        refills: Vec::new(),
    }
}

impl Rig {
    /// Returns what was put off.
    pub fn free(&mut self, ranges: &Ranges, young: Offset) -> Ranges {
        self.send(Job::Free { id: 4, lanes: vec![unnamed(ranges.clone(), young)], permitted: true });
        self.wait(|outcome| match outcome {
            Outcome::Freed { id: 4, put_off, .. } => {
                Some(put_off.iter().map(|(_, range)| range.clone()).collect())
            }
            _ => None,
        })
    }

    /// All of `range`, as it would be shipped.
    pub fn ship(&mut self, mut range: Range<Offset>) -> Vec<Batch> {
        let mut shipped = Vec::new();
        while !range.is_empty() {
            let batches = self.batches(range.clone(), 100_000);
            assert!(!batches.is_empty(), "nothing at {}", range.start);
            for batch in batches {
                let batch = Batch::parse_shipped(&batch.bytes, LANE, range.start).unwrap();
                range.start = batch.header.end();
                shipped.push(batch);
            }
        }
        shipped
    }

    /// Freed blocks give nothing, the others their bytes, and every batch its index.
    fn check(&mut self, batches: &[Batch], freed: &Ranges) {
        for batch in batches {
            let expected = |block: Range<_>| batch.remains().read(&block).filter(|_| !freed.covers(&block));
            assert!(self.blocks(blocks(batch)).into_iter().eq(blocks(batch).map(expected)));
            assert_eq!(self.outlines(span(batch), 0)[0].index, batch.outline().index);
        }
    }
}

fn blocks(batch: &Batch) -> impl Iterator<Item = Range<Offset>> + use<> {
    batch.header.data().step_by(BLOCK).map(|start| start..start + BLOCK as u64)
}

/// Batches of one to eight blocks.
fn small_files(count: usize) -> Vec<Batch> {
    lane(&(0..count).map(|at| BLOCK * (1 + at % 8)).collect::<Vec<_>>())
}

fn at_random(batches: &[Batch], share: f64) -> Ranges {
    let mut rng = StdRng::seed_from_u64(1);
    batches.iter().flat_map(blocks).filter(|_| rng.random_bool(share)).collect()
}

fn files(dir: &Path) -> Vec<PathBuf> {
    segments(dir).into_iter().map(|(_, path)| path).collect()
}

/// As `du` counts. A segment may be renamed meanwhile.
fn used(dir: &Path) -> u64 {
    let count = || files(dir).iter().map(|path| Some(path.metadata().ok()?.blocks() * 512)).sum();
    (0..100).find_map(|_| count()).unwrap()
}

#[test]
fn blocks_deleted_at_random_give_their_bytes_back() {
    let (dir, batches) = (tempdir().unwrap(), small_files(300));
    let (end, mut rig) = (spans(&batches).end(), Rig::open(dir.path(), options(SEGMENT)));
    rig.write(&batches);
    for share in [0.2, 0.6, 1.0] {
        let freed = at_random(&batches, share);
        assert_eq!(rig.free(&freed, end), Ranges::default());
        assert!(used(dir.path()) < end - freed.bytes() * 95 / 100, "{} of {end}", used(dir.path()));
        rig.check(&batches, &freed);
        drop(rig);
        rig = Rig::open(dir.path(), options(SEGMENT));
        assert_eq!(rig.held(), spans(&batches));
        rig.check(&batches, &freed);
    }
    assert_eq!(files(dir.path()).len(), 1);
}

/// Stores `refills`, and gives what the disk then lacks if all but `unused` is named.
fn check(rig: &mut Rig, (end, unused): (Offset, &Ranges), refills: Vec<Batch>, permitted: bool) -> Ranges {
    let unnamed =
        Unnamed { checked: std::iter::once(0..end).collect(), refills, ..unnamed(unused.clone(), end) };
    rig.send(Job::Free { id: 6, lanes: vec![unnamed], permitted });
    let lacking: Vec<Lack> = rig
        .wait(|it| if let Outcome::Freed { id: 6, lacking, .. } = it { Some(lacking.clone()) } else { None });
    Ranges::union(lacking.iter().flat_map(|lack| lack.bytes.iter()).collect())
}

#[test]
fn spared_data_stays_though_it_is_unnamed() {
    let (dir, batches) = (tempdir().unwrap(), small_files(300));
    let (end, mut rig) = (spans(&batches).end(), Rig::open(dir.path(), options(SEGMENT)));
    rig.write(&batches);
    let (dead, spared) = (at_random(&batches, 1.0), batches[batches.len() / 2].header.start);
    let lanes = vec![Unnamed { spared, ..unnamed(dead.clone(), end) }];
    rig.send(Job::Free { id: 6, lanes, permitted: true });
    rig.wait(|it| matches!(it, Outcome::Freed { id: 6, .. }).then_some(()));
    rig.check(&batches, &dead.within(spared..end).collect());
}

#[test]
fn blocks_that_are_named_again_are_found_lacking_and_stay_once_they_are_refilled() {
    let (dir, batches) = (tempdir().unwrap(), small_files(300));
    let (end, mut rig) = (spans(&batches).end(), Rig::open(dir.path(), options(SEGMENT)));
    rig.write(&batches);
    let (freed, named_again) = (at_random(&batches, 0.6), at_random(&batches, 0.1));
    assert_eq!(check(&mut rig, (end, &freed), Vec::new(), false), Ranges::default());
    rig.check(&batches, &Ranges::default());
    rig.free(&freed, end);
    let dead = freed.without(&named_again);
    assert_eq!(check(&mut rig, (end, &dead), Vec::new(), false), named_again);

    let refill =
        |it: &Batch| Batch::compacted(&it.outline(), &it.remains().without(&named_again.gaps(0..end)));
    let refills = batches.iter().map(refill).filter(|it| !it.remains().ranges.is_empty()).collect();
    assert_eq!(check(&mut rig, (end, &dead), refills, false), Ranges::default());
    drop(rig);
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    assert_eq!(rig.recovered.compacted.of(LANE), &spans(&batches));
    rig.check(&batches, &dead);
    let shipped: Ranges =
        rig.ship(0..end).iter().flat_map(|it| Vec::from_iter(it.remains().ranges.iter())).collect();
    assert!(named_again.iter().all(|range| shipped.covers(&range)));

    let more = at_random(&batches, 1.0).without(&named_again);
    assert_eq!(check(&mut rig, (end, &more), Vec::new(), true), Ranges::default());
    rig.check(&batches, &more);
}

#[test]
fn a_lane_grows_on_while_its_last_segment_is_freed() {
    let (dir, batches) = (tempdir().unwrap(), small_files(200));
    let (mut rig, freed) = (Rig::open(dir.path(), options(SEGMENT)), at_random(&batches, 0.5));
    for (at, batch) in batches.iter().enumerate() {
        if at % 10 == 0 {
            let ranges = freed.within(0..batch.header.start).collect();
            rig.send(Job::Free { id: 5, lanes: vec![unnamed(ranges, u64::MAX)], permitted: true });
        }
        rig.write(std::slice::from_ref(batch));
        if at % 10 == 9 {
            rig.wait(|outcome| matches!(outcome, Outcome::Freed { .. }).then_some(()));
        }
    }
    rig.free(&Ranges::default(), u64::MAX);
    assert!(!rig.close().iter().any(|outcome| matches!(outcome, Outcome::Damaged { .. })));
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    assert_eq!(rig.held(), spans(&batches));
    rig.free(&freed, u64::MAX);
    assert!(used(dir.path()) < spans(&batches).end() - freed.bytes() * 9 / 10);
    for batch in &batches {
        let mut live = blocks(batch).filter(|block| !freed.covers(block));
        assert!(live.all(|block| rig.block(block.clone()) == batch.remains().read(&block)));
    }
}

#[test]
fn much_is_not_copied_for_a_little_and_young_data_waits() {
    let (dir, batches) = (tempdir().unwrap(), small_files(50));
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    rig.write(&batches);
    assert_eq!(rig.free(&blocks(&batches[0]).collect(), u64::MAX), Ranges::default());
    assert_eq!(rig.free(&spans(&batches[..10]), batches[10].header.start), spans(&batches));
    let mut patiently = |ranges| {
        let lanes = vec![Unnamed { patience: Duration::from_secs(3600), ..unnamed(ranges, u64::MAX) }];
        rig.send(Job::Free { id: 5, lanes, permitted: true });
        rig.wait(|it| if let Outcome::Freed { put_off, .. } = it { Some(put_off.len()) } else { None })
    };
    assert_eq!(patiently(spans(&batches[..30])), 1);
    assert_eq!(patiently(spans(&batches[1..])), 0);
    rig.check(&batches, &spans(&batches[1..]));
}

#[test]
fn a_small_file_is_freed_too_once_it_is_no_longer_new() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[BLOCK]));
    let (mut rig, dead) = (Rig::open(dir.path(), options(SEGMENT)), spans(&batches));
    rig.write(&batches);
    let lanes = vec![Unnamed { patience: Duration::from_secs(3600), ..unnamed(dead.clone(), u64::MAX) }];
    rig.send(Job::Free { id: 5, lanes, permitted: true });
    let put_off =
        rig.wait(|it| if let Outcome::Freed { put_off, .. } = it { Some(put_off.len()) } else { None });
    assert_eq!(put_off, 1);
    rig.free(&dead, u64::MAX);
    rig.check(&batches, &dead);
}

#[test]
fn compacted_batches_are_shipped_to_another_disk() {
    let (dirs, batches) = ([tempdir().unwrap(), tempdir().unwrap()], small_files(100));
    let [mut from, mut to] = dirs.each_ref().map(|dir| Rig::open(dir.path(), options(64 * SEGMENT)));
    let (freed, end) = (at_random(&batches, 0.7), spans(&batches).end());
    from.write(&batches);
    from.free(&freed, end);
    from.ship(0..end).chunks(7).for_each(|run| to.write(run));
    to.free(&freed, end);
    assert_eq!(files(dirs[1].path()).len(), 1);
    drop(to);
    let mut to = Rig::open(dirs[1].path(), options(SEGMENT));
    assert_eq!(to.held(), spans(&batches));
    to.check(&batches, &freed);
}

#[test]
fn a_crash_may_leave_the_old_files_the_new_and_a_draft() {
    let (dir, batches) = (tempdir().unwrap(), small_files(150));
    let mut left = Vec::new();
    for share in [0.0, 0.3, 0.6] {
        let mut rig = Rig::open(dir.path(), options(SEGMENT));
        if share == 0.0 {
            rig.write(&batches);
        }
        rig.free(&at_random(&batches, share), u64::MAX);
        drop(rig);
        left.extend(files(dir.path()).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    }
    let needed = used(dir.path());
    for (bytes, path) in left {
        fs::write(path.with_extension("draft"), &bytes[..bytes.len() / 2]).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let (mut rig, freed) = (Rig::open(dir.path(), options(SEGMENT)), at_random(&batches, 0.6));
    assert_eq!(rig.held(), spans(&batches));
    rig.free(&freed, u64::MAX);
    rig.check(&batches, &freed);
    assert!(used(dir.path()) <= needed * 11 / 10);
}

/// Segments become packs, packs are rewritten, and small packs are joined.
#[test]
fn a_power_loss_at_any_step_of_freeing_loses_nothing() {
    let (dir, batches, options) = (tempdir().unwrap(), small_files(24), || options(SEGMENT / 8));
    Rig::open(dir.path(), options()).write(&batches);
    for share in [0.4, 0.8, 1.0] {
        let (mut rig, freed) = (Rig::open(dir.path(), options()), at_random(&batches, share));
        let images = power::losses_during(dir.path(), || _ = rig.free(&freed, u64::MAX));
        let has_draft =
            |image: &power::Image| image.keys().any(|name| name.extension() == Some("draft".as_ref()));
        assert!(images.iter().any(has_draft), "no sync of a pack was seen");
        for image in images {
            let dir = tempdir().unwrap();
            power::restore(&image, dir.path());
            let mut rig = Rig::open(dir.path(), options());
            assert_eq!(rig.held(), spans(&batches), "{:?}", image.keys());
            for (found, batch) in rig.ship(0..spans(&batches).end()).iter().zip(&batches) {
                assert_eq!(found.outline().index, batch.outline().index);
                for block in blocks(batch).filter(|block| !freed.covers(block)) {
                    assert_eq!(found.remains().read(&block), batch.remains().read(&block));
                    assert_eq!(rig.block(block.clone()), batch.remains().read(&block));
                }
            }
        }
    }
}

#[test]
fn damage_is_reported_and_never_packed() {
    let (dir, batches) = (tempdir().unwrap(), small_files(40));
    let (mut rig, freed) = (Rig::open(dir.path(), options(SEGMENT)), spans(&batches[..20]));
    rig.write(&batches);
    flip(dir.path(), batches[30].header.data().start);
    assert_eq!(rig.free(&freed, u64::MAX), spans(&batches));
    rig.expect_damaged(&spans(&batches[30..31]));
    rig.free(&freed, u64::MAX);
    rig.write(&batches[30..31]);
    rig.check(&batches, &freed);
}

#[test]
fn a_damaged_frame_is_given_up_and_the_rest_of_its_pack_kept() {
    let (dir, batches) = (tempdir().unwrap(), small_files(200));
    let (mut rig, freed) = (Rig::open(dir.path(), options(64 * SEGMENT)), at_random(&batches, 0.3));
    rig.write(&batches);
    rig.free(&freed, u64::MAX);
    let shipped = rig.ship(0..spans(&batches).end());
    drop(rig);
    let pack = fs::File::options().write(true).open(&files(dir.path())[0]).unwrap();
    pack.write_all_at(b"scribble", pack.metadata().unwrap().len() / 2).unwrap();

    let mut rig = Rig::open(dir.path(), Options { scrub_bytes_per_s: 1 << 30, ..options(64 * SEGMENT) });
    let damaged =
        rig.wait(|it| if let Outcome::Damaged { range, .. } = it { Some(range.clone()) } else { None });
    assert!(damaged.start > 0 && damaged.end < spans(&batches).end());
    rig.free(&freed, u64::MAX);
    drop(rig);
    let mut rig = Rig::open(dir.path(), options(64 * SEGMENT));
    assert_eq!(rig.held().gaps(0..spans(&batches).end()), Ranges::from_iter([damaged.clone()]));
    let repair: Vec<_> = shipped.into_iter().filter(|batch| damaged.contains(&batch.header.start)).collect();
    rig.write(&repair);
    rig.check(&batches, &freed);

    files(dir.path()).iter().for_each(|path| fs::remove_file(path).unwrap());
    rig.expect_damaged(&spans(&batches));
}

#[test]
fn a_full_store_takes_writes_again_once_data_is_freed() {
    let (dir, batches) = (tempdir().unwrap(), small_files(100));
    let limit = spans(&batches[..60]).end();
    let mut rig = Rig::open(dir.path(), Options { space_limit: Some(limit), ..options(SEGMENT) });
    rig.write(&batches[..60]);
    rig.send(Job::Write { batches: batches[60..].to_vec() });
    rig.wait(|outcome| matches!(outcome, Outcome::NoRoom { .. }).then_some(()));
    let freed = at_random(&batches[..60], 0.9);
    rig.free(&freed, limit);
    rig.write(&batches[60..]);
    rig.check(&batches, &freed);
}

#[test]
fn a_release_deletes_only_the_files_that_lie_within_its_range() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[100_000; 50]));
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    batches.chunks(1).for_each(|batch| rig.write(batch));
    let starts: Vec<_> = segments(dir.path()).into_iter().map(|(start, _)| start).collect();
    // The third file becomes a pack.
    rig.free(&(starts[2]..starts[2] + SEGMENT / 4).into(), Offset::MAX);
    rig.send(Job::Release { lane: LANE, range: batches[1].header.start..starts[4] - 1 });
    let released = rig.wait(|outcome| match outcome {
        Outcome::Released { lane: LANE, ranges } => Some(ranges.clone()),
        _ => None,
    });
    assert_eq!(released, (starts[1]..starts[3]).into());
    rig.close();
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    assert_eq!(rig.held(), spans(&batches).without(&released));
    rig.write(&batches);
    assert_eq!(rig.ship(0..spans(&batches).end()).len(), batches.len());
}

#[test]
fn batches_are_written_again_right_after_their_truncation() {
    for (kept, count) in [(0, 3), (2, 3), (17, 50)] {
        let (dir, batches) = (tempdir().unwrap(), lane(&vec![100_000; count]));
        let mut rig = Rig::open(dir.path(), options(SEGMENT));
        batches.chunks(1).for_each(|batch| rig.write(batch));
        rig.send(Job::Truncate { lane: LANE, from: batches[kept].header.start });
        rig.wait(|outcome| matches!(outcome, Outcome::Truncated { .. }).then_some(()));
        rig.write(&batches[kept..]);
        assert_eq!(rig.ship(0..spans(&batches).end()).len(), count);
        rig.close();
        assert_eq!(Rig::open(dir.path(), options(SEGMENT)).ship(0..spans(&batches).end()).len(), count);
    }
}

#[test]
fn a_truncation_discards_the_last_batches_for_good() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[100_000; 50]));
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    batches.chunks(1).for_each(|batch| rig.write(batch));
    let from = batches[17].header.start;
    assert!(segments(dir.path()).iter().all(|&(start, _)| start != from));
    rig.send(Job::Truncate { lane: LANE, from });
    let gone = rig.wait(|outcome| match outcome {
        Outcome::Truncated { lane: LANE, ranges } => Some(ranges.clone()),
        _ => None,
    });
    assert_eq!(gone, spans(&batches[17..]));
    rig.close();
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    assert_eq!(rig.held(), spans(&batches[..17]));
    rig.write(&batches[17..]);
    assert_eq!(rig.ship(0..spans(&batches).end()).len(), batches.len());
}
