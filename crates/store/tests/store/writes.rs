//! Writes and reads on a sound disk, a full one and a broken one.

use std::sync::{Arc, Mutex, OnceLock, Weak, mpsc};
use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use plait_model::LaneId;
use plait_model::batch::{Batch, BatchIndex, HEADER};
use plait_model::disk::{Job, Outcome};
use plait_store::{Error, Options, Store};
use tempfile::tempdir;

use crate::rig::{LANE, Rig, bytes_of, lane, options, owner, segments, span, spans};

#[test]
fn writes_may_overlap_leave_gaps_and_come_in_any_order() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[1000; 12]));
    let mut rig = Rig::open(dir.path(), options(2500));
    rig.write(&batches[8..10]);
    rig.write(&batches[..3]);
    let whole = 0..span(&batches[9]).end;
    assert_eq!(rig.block(whole.clone()), None);
    assert_eq!(bytes_of(&rig.batches(whole.clone(), usize::MAX)), bytes_of(&batches[..3]));

    rig.write(&batches[1..9]);
    rig.write(&batches[4..6]);
    assert_eq!(rig.block(whole.clone()).unwrap(), bytes_of(&batches[..10]));
    drop(rig);
    assert_eq!(Rig::open(dir.path(), options(2500)).held(), spans(&batches[..10]));
    let stored: Vec<u8> = segments(dir.path()).iter().flat_map(|(_, path)| fs::read(path).unwrap()).collect();
    assert_eq!(stored, bytes_of(&batches[..10]));
}

#[test]
fn one_write_may_have_more_batches_than_a_system_call_takes() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[3; 5000]));
    let mut rig = Rig::open(dir.path(), Options::default());
    rig.write(&batches);
    assert_eq!(bytes_of(&rig.batches(0..u64::MAX, usize::MAX)), bytes_of(&batches));
}

#[test]
fn reads_keep_to_their_budget_but_return_at_least_one_batch() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[100, 3 << 20, 100, 100, 100]));
    let mut rig = Rig::open(dir.path(), Options::default());
    rig.write(&batches);
    let from = |first: usize| batches[first].header.start..spans(&batches).end();
    assert_eq!(rig.batches(from(0), 1000).len(), 1);
    assert!(bytes_of(&rig.batches(from(1), 0)) == bytes_of(&batches[1..2]));
    assert_eq!(rig.batches(from(2), 300).len(), 2);
    assert_eq!(rig.batches(span(&batches[2]), usize::MAX).len(), 1);
    assert_eq!(rig.outlines(from(0), 1000).len(), 5);
    assert_eq!(rig.outlines(from(0), 0).len(), 1);
    assert_eq!(rig.outlines(span(&batches[2]), usize::MAX).len(), 1);
    assert!(rig.block(span(&batches[1])).unwrap() == batches[1].bytes);
}

#[test]
fn senseless_reads_find_nothing_and_harm_nothing() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[100; 3]));
    let mut rig = Rig::open(dir.path(), Options::default());
    assert_eq!(rig.block(0..10), None);
    rig.write(&batches);
    for (start, end) in [(20, 10), (1, u64::MAX), (u64::MAX - 1, u64::MAX), (u64::MAX, 0)] {
        assert_eq!(rig.block(start..end), None);
        assert!(rig.batches(start..end, usize::MAX).is_empty());
        assert!(rig.outlines(start..end, usize::MAX).is_empty());
        rig.send(Job::Verify { lane: LANE, offset: start });
    }
    rig.send(Job::Write { batches: Vec::new() });
    assert!(rig.close().iter().all(|outcome| matches!(outcome, Outcome::Space { .. })));
}

#[test]
fn the_space_limit_refuses_new_bytes_only() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[1000; 4]));
    let limit = span(&batches[1]).end + 500;
    let limited = |limit| Options { space_limit: Some(limit), ..options(1 << 20) };
    let mut rig = Rig::open(dir.path(), limited(limit));
    rig.write(&batches[..2]);
    rig.send(Job::Write { batches: batches[1..].to_vec() });
    rig.wait(|outcome| matches!(outcome, Outcome::NoRoom { lane: LANE }).then_some(()));
    rig.expect_synced(&spans(&batches[1..2]));
    rig.wait(|outcome| {
        matches!(*outcome, Outcome::Space { free: 500, total } if total == limit).then_some(())
    });
    assert_eq!(rig.block(span(&batches[2])), None);
    drop(rig);

    let mut rig = Rig::open(dir.path(), limited(10));
    assert_eq!(rig.held(), spans(&batches[..2]));
    rig.write(&batches[..2]);
    rig.send(Job::SaveCut { id: 7, cut: Arc::default(), seen: Default::default() });
    rig.wait(|outcome| matches!(outcome, Outcome::CutSaved { id: 7 }).then_some(()));
    drop(rig);
    Rig::open(dir.path(), limited(limit * 2)).write(&batches);
}

#[test]
fn a_failed_write_takes_the_disk_out_of_service_until_its_marker_is_deleted() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[100; 2]));
    let mut rig = Rig::open(dir.path(), Options::default());
    rig.write(&batches[..1]);
    let other = LaneId(5);
    fs::write(dir.path().join("lanes").join(other.to_string()), "not a directory").unwrap();
    rig.send(Job::Write { batches: vec![Batch::finish(other, 0, vec![0; HEADER], &BatchIndex::default())] });
    rig.wait(|outcome| matches!(outcome, Outcome::Broken(_)).then_some(()));
    rig.send(Job::Write { batches: batches.clone() });
    rig.send(Job::SaveCut { id: 1, cut: Arc::default(), seen: Default::default() });
    assert!(rig.close().iter().all(|outcome| matches!(outcome, Outcome::Space { .. })));

    let refusal = Rig::try_open(dir.path(), &owner(), Options::default()).err().unwrap();
    assert!(matches!(refusal, Error::Broken { .. }) && refusal.to_string().contains("so keep it"));
    fs::remove_file(dir.path().join("lanes").join(other.to_string())).unwrap();
    fs::remove_file(dir.path().join("BROKEN")).unwrap();
    assert_eq!(Rig::open(dir.path(), Options::default()).held(), spans(&batches[..1]));
}

#[test]
fn a_report_may_submit_under_the_lock_that_submitters_hold() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[10; 50]));
    let end = spans(&batches).end();
    let node = Arc::new((Mutex::new(batches.into_iter()), OnceLock::<Weak<Store>>::new()));
    let write_next = move |node: &(Mutex<std::vec::IntoIter<Batch>>, OnceLock<Weak<Store>>)| {
        let mut unsent = node.0.lock().unwrap();
        if let Some(batch) = unsent.next() {
            node.1.wait().upgrade().unwrap().submit(Job::Write { batches: vec![batch] });
        }
    };
    let ((sender, ends), shared) = (mpsc::channel(), node.clone());
    let report = move |outcome| {
        if let Outcome::Synced { range, .. } = outcome {
            write_next(&shared);
            sender.send(range.end).unwrap();
        }
    };
    let store = Arc::new(Store::open(dir.path(), &owner(), Options::default(), report).unwrap().0);
    node.1.set(Arc::downgrade(&store)).unwrap();
    write_next(&node);
    let synced: Vec<_> = (0..50).map(|_| ends.recv_timeout(Duration::from_secs(120)).unwrap()).collect();
    assert!(synced.is_sorted() && synced[49] == end);
}

#[test]
fn many_lanes_share_a_few_descriptors() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(dir.path(), Options { open_files: 8, ..options(1 << 20) });
    for lane in (0..200).map(LaneId) {
        rig.send(Job::Write { batches: vec![Batch::finish(lane, 0, vec![1; 100], &BatchIndex::default())] });
    }
    (0..200).for_each(|_| rig.wait(|outcome| matches!(outcome, Outcome::Synced { .. }).then_some(())));
    let targets = fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
    let lanes = dir.path().canonicalize().unwrap().join("lanes");
    assert!(targets.filter(|target| target.starts_with(&lanes)).count() <= 8);
    drop(rig);
    assert_eq!(Rig::open(dir.path(), Options::default()).recovered.held.len(), 200);
}

#[test]
fn a_restart_frees_the_blocks_set_aside_for_a_lane() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[2 << 20]));
    Rig::open(dir.path(), Options::default()).write(&batches);
    assert_eq!(Rig::open(dir.path(), Options::default()).held(), spans(&batches));
    assert!(segments(dir.path())[0].1.metadata().unwrap().blocks() * 512 < 3 << 20);
}

#[test]
fn zeros_ahead_of_small_writes_cover_no_batch_and_are_trimmed_at_a_start() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[3000; 240]));
    let mut rig = Rig::open(dir.path(), options(500_000));
    for number in (0..40).chain(60..240).chain(40..60) {
        rig.write(&batches[number..=number]);
    }
    assert!(bytes_of(&rig.batches(0..u64::MAX, usize::MAX)) == bytes_of(&batches));
    drop(rig);
    assert_eq!(Rig::open(dir.path(), options(500_000)).held(), spans(&batches));
    let stored: Vec<u8> = segments(dir.path()).iter().flat_map(|(_, path)| fs::read(path).unwrap()).collect();
    assert!(stored == bytes_of(&batches));
}

#[test]
fn blocks_on_a_ram_disk_are_at_hand() {
    let (dir, batches) = (tempfile::tempdir_in("/dev/shm").unwrap(), lane(&[1000; 2]));
    let mut rig = Rig::open(dir.path(), Options::default());
    rig.write(&batches);
    assert_eq!(rig.store.cached(LANE, span(&batches[1])), Some(batches[1].bytes.clone()));
}
