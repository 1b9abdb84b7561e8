//! Sound bytes in damaged and overlapping files are served, kept and taken back.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use plait_model::batch::Batch;
use plait_model::disk::{Job, Outcome};
use plait_model::{Offset, Ranges};
use plait_store::Store;
use tempfile::{TempDir, tempdir};

use crate::rig::{LANE, Rig, bytes_of, flip, lane, options, owner, segments, span, spans};

const SEGMENT: u64 = 1 << 20;

fn stored(batches: &[Batch]) -> (TempDir, Rig) {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    rig.write(batches);
    (dir, rig)
}

/// One pack with these three batches, less the data of the last.
fn packed() -> (TempDir, Rig, Vec<Batch>, PathBuf) {
    let batches = lane(&[500, 500, 100_000]);
    let (dir, mut rig) = stored(&batches);
    rig.free(&spans(&batches[2..]), Offset::MAX);
    let [(_, pack)] = &segments(dir.path())[..] else { panic!("there should be one pack") };
    (dir, rig, batches, pack.clone())
}

fn flip_in(path: &Path, position: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[position] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn scraps(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir.join("lanes/scraps")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn expect_no_scraps(dir: &Path) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !scraps(dir).is_empty() {
        assert!(Instant::now() < deadline, "a scrap that has been replaced should go");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn expect_last_bytes(rig: &mut Rig, batch: &Batch) {
    let range = batch.header.data().end - 100..batch.header.data().end;
    assert_eq!(rig.block(range.clone()), batch.remains().read(&range));
}

#[test]
fn a_damaged_batch_serves_its_blocks_through_restarts_and_freeing_until_it_is_replaced() {
    for (damaged, within) in [(1, 4), (1, 50), (2, 4), (2, 50)] {
        let batches = lane(&[100_000, 500, 500]);
        let (dir, rig) = stored(&batches);
        drop(rig);
        flip(dir.path(), span(&batches[damaged]).start + within);
        for _ in 0..2 {
            let mut rig = Rig::open(dir.path(), options(SEGMENT));
            assert_eq!(rig.held(), spans(&batches).without(&spans([&batches[damaged]])));
            rig.free(&spans(&batches[..1]), Offset::MAX);
            assert_eq!(rig.block(batches[0].header.data()), None);
            expect_last_bytes(&mut rig, &batches[damaged]);
        }
        let mut rig = Rig::open(dir.path(), options(SEGMENT));
        rig.write(&batches[damaged..=damaged]);
        expect_no_scraps(dir.path());
    }
}

#[test]
fn a_batch_that_reads_well_again_is_held_again() {
    let batches = lane(&[500; 3]);
    let ((dir, mut rig), offset) = (stored(&batches), span(&batches[1]).start + 100);
    flip(dir.path(), offset);
    rig.send(Job::Verify { lane: LANE, offset });
    rig.expect_damaged(&spans(&batches[1..2]));
    flip(dir.path(), offset);
    rig.expect_synced(&spans(&batches[1..2]));
    assert_eq!(bytes_of(&rig.ship(0..spans(&batches).end())), bytes_of(&batches));
    expect_no_scraps(dir.path());
}

/// The lane's thread is held between two segments of one write, while the scrap of the second is read.
#[test]
fn a_batch_that_is_written_again_while_it_is_salvaged_is_reported_once() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[500; 2]));
    let offset = span(&batches[1]).start + 100;
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    rig.write(&batches[1..]);
    drop(rig);
    flip(dir.path(), offset);
    let (sender, synced) = mpsc::channel();
    let scrap_dir = dir.path().to_owned();
    let report = move |outcome| {
        let Outcome::Synced { range, .. } = outcome else { return };
        if range.start == 0 {
            fs::write(&scraps(&scrap_dir)[0], &lane(&[500; 2])[1].bytes).unwrap();
            std::thread::sleep(Duration::from_millis(1000));
        }
        sender.send(range).unwrap();
    };
    let (store, _) = Store::open(dir.path(), &owner(), options(1), report).unwrap();
    store.submit(Job::Write { batches: batches.clone() });
    batches.iter().for_each(|batch| assert_eq!(synced.recv(), Ok(span(batch))));
    drop(store);
    assert_eq!(synced.try_recv().ok(), None);
}

#[test]
fn a_pack_with_a_damaged_frame_serves_its_blocks_and_comes_back_if_it_reads_well_again() {
    let (dir, mut rig, batches, pack) = packed();
    flip_in(&pack, 50);
    rig.send(Job::Verify { lane: LANE, offset: 0 });
    rig.expect_damaged(&spans(&batches));
    drop(rig);
    let mut rig = Rig::open(dir.path(), options(SEGMENT));
    assert_eq!(rig.held(), Ranges::default());
    batches[..2].iter().for_each(|batch| expect_last_bytes(&mut rig, batch));
    flip_in(&scraps(dir.path())[0], 50);
    rig.expect_synced(&spans(&batches));
    assert_eq!(rig.ship(0..spans(&batches).end())[0].remains().bytes, batches[0].remains().bytes);
    expect_no_scraps(dir.path());
}

#[test]
fn a_pack_outlasts_a_flipped_bit_in_its_directory() {
    // The directory's length, its checksum, and what it lists.
    for from_end in [1, 5, 12, 30] {
        let (dir, mut rig, batches, pack) = packed();
        flip_in(&pack, fs::metadata(&pack).unwrap().len() as usize - from_end);
        rig.send(Job::Verify { lane: LANE, offset: 0 });
        rig.expect_synced(&spans(&batches));
        expect_no_scraps(dir.path());
        drop(rig);
        let mut rig = Rig::open(dir.path(), options(SEGMENT));
        assert_eq!(rig.ship(0..spans(&batches).end())[1].remains().bytes, batches[1].remains().bytes);
    }
}

#[test]
fn every_batch_of_overlapping_segments_is_held() {
    let batches = lane(&[500; 6]);
    let at = |number: usize| batches.get(number).map_or(spans(&batches).end(), |it| it.header.start);
    // Each file's first batch, the one at its mark, and its end.
    for files in [[(0, 1, 6), (0, 2, 3)], [(0, 1, 2), (0, 2, 6)], [(0, 6, 6), (2, 3, 4)]] {
        let dir = tempdir().unwrap();
        drop(Rig::open(dir.path(), options(SEGMENT)));
        let folder = dir.path().join("lanes").join(LANE.to_string());
        fs::create_dir(&folder).unwrap();
        for (first, mark, end) in files {
            let name = format!("{:016x}-{:016x}.seg", at(first), at(mark));
            fs::write(folder.join(name), bytes_of(&batches[first..end])).unwrap();
        }
        let mut rig = Rig::open(dir.path(), options(SEGMENT));
        rig.expect_synced(&spans(&batches).without(&rig.held()));
        expect_no_scraps(dir.path());
        drop(rig);
        let mut rig = Rig::open(dir.path(), options(SEGMENT));
        assert_eq!(rig.block(0..at(6)).unwrap(), bytes_of(&batches));
    }
}
