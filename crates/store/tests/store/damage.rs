//! Torn tails, flipped bits and lost files: found at a start, on a read, or in the background.

use std::{fs, path::Path, time::Duration};

use plait_model::batch::{Batch, HEADER};
use plait_model::disk::Job;
use plait_store::Options;
use tempfile::tempdir;

use crate::rig::{LANE, Rig, bytes_of, file_at, flip, lane, options, segments, span, spans};

/// Leaves the lane as a crash would: one file, with nothing vouched for by its name.
fn crash_with(dir: &Path, bytes: &[u8]) {
    let lane_dir = dir.join("lanes").join(LANE.to_string());
    fs::create_dir_all(&lane_dir).unwrap();
    segments(dir).into_iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    fs::write(lane_dir.join("0000000000000000-0000000000000000.seg"), bytes).unwrap();
}

/// A data directory that has been used.
fn used(batches: &[Batch], segment_bytes: u64) -> tempfile::TempDir {
    let dir = tempdir().unwrap();
    Rig::open(dir.path(), options(segment_bytes)).write(batches);
    dir
}

#[test]
fn a_tail_torn_at_any_byte_is_not_held_and_only_a_blank_one_is_trimmed() {
    let (dir, batches) = (used(&[], 1), lane(&[9, 0, 30]));
    let bytes = bytes_of(&batches);
    for len in 0..=bytes.len() {
        for padding in [vec![], vec![0xee; 5000], vec![0; 5000]] {
            let file = [&bytes[..len], &padding].concat();
            crash_with(dir.path(), &file);
            let whole =
                spans(batches.iter().filter(|it| file.starts_with(&bytes[..it.header.end() as usize])));
            let is_blank = file[whole.end() as usize..].iter().all(|&byte| byte == 0);
            let mut rig = Rig::open(dir.path(), options(1 << 20));
            assert_eq!(rig.held(), whole, "torn at {len}");
            let stored = segments(dir.path()).iter().map(|(_, path)| path.metadata().unwrap().len()).sum();
            assert_eq!(if is_blank || whole.is_empty() { whole.bytes() } else { file.len() as u64 }, stored);
            rig.write(&batches[2..]);
            assert_eq!(rig.block(span(&batches[2])).unwrap(), batches[2].bytes);
        }
    }
}

#[test]
fn a_bit_flipped_at_any_byte_costs_one_batch_at_the_start() {
    let (dir, batches) = (used(&[], 1), lane(&[9, 20, 0, 30]));
    let bytes = bytes_of(&batches);
    for offset in 0..bytes.len() as u64 {
        crash_with(dir.path(), &bytes);
        flip(dir.path(), offset);
        let others = spans(batches.iter().filter(|batch| !span(batch).contains(&offset)));
        assert_eq!(Rig::open(dir.path(), options(1 << 20)).held(), others, "flipped at {offset}");
    }
}

#[test]
fn the_next_header_is_found_wherever_the_read_window_ends() {
    let dir = used(&[], 1);
    let overhead = lane(&[0])[0].bytes.len();
    for second_start in (1 << 20) - HEADER - 2..(1 << 20) + 2 {
        let batches = lane(&[second_start - overhead, 2 << 20]);
        crash_with(dir.path(), &bytes_of(&batches));
        flip(dir.path(), 0);
        assert_eq!(Rig::open(dir.path(), options(64 << 20)).held(), spans(&batches[1..]));
    }
}

#[test]
fn a_batch_stored_inside_another_is_not_mistaken_for_a_real_one() {
    let dir = used(&[], 1);
    let inner = bytes_of(&lane(&[10; 5]));
    let outer = Batch::finish(LANE, 0, [&[0; HEADER], &inner[..]].concat(), &Default::default());
    crash_with(dir.path(), &outer.bytes);
    flip(dir.path(), 5);
    assert!(Rig::open(dir.path(), options(1 << 20)).held().is_empty());
}

#[test]
fn a_read_that_meets_damage_reports_it_and_a_write_heals_it() {
    let batches = lane(&[500; 5]);
    let (dir, middle, all) = (used(&batches, 1 << 20), span(&batches[2]), 0..spans(&batches).end());
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    for (offset, outlines) in [(middle.start + 4, true), (middle.end - 1, true), (middle.start + 99, false)] {
        flip(dir.path(), offset);
        if outlines {
            assert_eq!(rig.outlines(all.clone(), usize::MAX).len(), 2);
        } else {
            assert_eq!(rig.batches(all.clone(), usize::MAX).len(), 2);
        }
        rig.expect_damaged(&spans(&batches[2..3]));
        assert!(rig.batches(middle.clone(), usize::MAX).is_empty());
        assert_eq!(rig.block(middle.start + 50..middle.start + 60).unwrap(), batches[2].bytes[50..60]);
        assert_eq!(rig.batches(middle.end..all.end, usize::MAX).len(), 2);
        rig.write(&batches[2..3]);
        assert_eq!(rig.block(all.clone()).unwrap(), bytes_of(&batches));
    }
}

#[test]
fn a_write_mends_damage_that_nobody_has_noticed() {
    let batches = lane(&[500; 3]);
    let dir = used(&batches, 1 << 20);
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    flip(dir.path(), span(&batches[1]).start + 100);
    rig.write(&batches[1..2]);
    assert_eq!(rig.batches(0..u64::MAX, usize::MAX).len(), 3);
}

#[test]
fn the_scrub_finds_damage_in_finished_files_and_a_restart_remembers_it() {
    let batches = lane(&[500; 9]);
    let dir = used(&batches, 1500);
    let scrubbing =
        Options { scrub_bytes_per_s: 1 << 20, scrub_pause: Duration::from_millis(10), ..options(1500) };
    let mut rig = Rig::open(dir.path(), scrubbing);
    for damaged in [4, 0] {
        flip(dir.path(), span(&batches[damaged]).start + 100);
        rig.expect_damaged(&spans([&batches[damaged]]));
    }
    drop(rig);
    assert_eq!(Rig::open(dir.path(), options(1500)).held(), spans(batches[1..4].iter().chain(&batches[5..])));
}

#[test]
fn files_truncated_or_deleted_while_stopped_are_not_held() {
    let batches = lane(&[500; 9]);
    let dir = used(&batches, 1500);
    let files = segments(dir.path());
    assert_eq!(files.len(), 3);
    file_at(dir.path(), 0).0.set_len(span(&batches[1]).end - 1).unwrap();
    fs::remove_file(&files[1].1).unwrap();
    let mut rig = Rig::open(dir.path(), options(1500));
    assert_eq!(rig.held(), spans(batches[..1].iter().chain(&batches[6..])));
    rig.write(&batches[1..6]);
    assert_eq!(rig.block(0..spans(&batches).end()).unwrap(), bytes_of(&batches));
}

#[test]
fn files_truncated_or_deleted_while_running_are_noticed_without_a_read() {
    let batches = lane(&[500; 9]);
    let dir = used(&batches, 1500);
    let mut rig = Rig::open(dir.path(), options(1500));
    file_at(dir.path(), 0).0.set_len(span(&batches[1]).end - 1).unwrap();
    fs::remove_file(&segments(dir.path())[1].1).unwrap();
    rig.expect_damaged(&spans(&batches[1..6]));
    rig.write(&batches[1..6]);
    drop(rig);
    assert_eq!(Rig::open(dir.path(), options(1500)).held(), spans(&batches));
}

#[test]
fn a_write_never_goes_to_a_deleted_file() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[500; 3]));
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    rig.write(&batches[..2]);
    fs::remove_dir_all(dir.path().join("lanes").join(LANE.to_string())).unwrap();
    rig.send(Job::Write { batches: batches[2..].to_vec() });
    rig.expect_damaged(&spans(&batches[..2]));
    rig.expect_synced(&spans(&batches[2..]));
    drop(rig);
    assert_eq!(Rig::open(dir.path(), options(1 << 20)).held(), spans(&batches[2..]));
}
