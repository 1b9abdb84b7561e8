//! Syncs that find no room, as on NFS. A failed sync here loses all that it should have saved.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use plait_model::Cut;
use plait_model::disk::{Job, Outcome};
use tempfile::tempdir;

use crate::rig::*;

struct Failing {
    code: i32,
    times: u32,
    /// The length of each segment when the failures began.
    synced: BTreeMap<PathBuf, u64>,
}

static FAILING: Mutex<BTreeMap<PathBuf, Failing>> = Mutex::new(BTreeMap::new());

/// The next syncs at or under `path` fail.
fn fail_syncs(path: &Path, code: i32, times: u32) {
    let files = walkdir::WalkDir::new(path).into_iter().flatten();
    let synced = files.filter_map(|it| Some((it.path().canonicalize().ok()?, it.metadata().ok()?.len())));
    FAILING.lock().insert(path.canonicalize().unwrap(), Failing { code, times, synced: synced.collect() });
}

/// The error that a sync of `path` gets, if any.
pub fn failure_of(path: &Path) -> Option<i32> {
    let mut all = FAILING.lock();
    let (_, failing) = all.iter_mut().find(|(root, it)| path.starts_with(root) && it.times > 0)?;
    failing.times -= 1;
    if path.extension() == Some("seg".as_ref()) {
        let file = File::options().write(true).open(path).unwrap();
        let len = file.metadata().unwrap().len();
        file.set_len(failing.synced.get(path).copied().unwrap_or(0))
            .and_then(|()| file.set_len(len))
            .unwrap();
    }
    Some(failing.code)
}

fn lane_dir(dir: &Path) -> PathBuf {
    dir.join("lanes").join(LANE.to_string())
}

#[test]
fn a_sync_without_room_saves_nothing_and_condemns_nothing() {
    for code in [libc::ENOSPC, libc::EDQUOT] {
        let (dir, batches) = (tempdir().unwrap(), lane(&[5000; 3]));
        let mut rig = Rig::open(dir.path(), options(1 << 20));
        rig.write(&batches[..1]);
        fail_syncs(&lane_dir(dir.path()), code, u32::MAX);
        rig.send(Job::Write { batches: batches[1..2].to_vec() });
        rig.wait(|outcome| matches!(outcome, Outcome::NoRoom { lane: LANE }).then_some(()));
        fail_syncs(&lane_dir(dir.path()), code, 0);
        rig.write(&batches[2..]);
        assert!(rig.close().iter().all(|outcome| matches!(outcome, Outcome::Space { .. })));

        let mut rig = Rig::open(dir.path(), options(1 << 20));
        assert_eq!(rig.held(), spans([&batches[0], &batches[2]]));
        rig.write(&batches[1..2]);
        assert_eq!(bytes_of(&rig.batches(0..spans(&batches).end(), 1 << 20)), bytes_of(&batches));
    }
}

#[test]
fn a_write_that_meets_a_hidden_limit_is_written_again_and_the_disk_is_full_for_a_time() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[5000; 2]));
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    rig.write(&batches[..1]);
    fail_syncs(&lane_dir(dir.path()), libc::EDQUOT, 1);
    rig.write(&batches[1..]);
    rig.wait(|outcome| {
        matches!(*outcome, Outcome::Space { free, total } if total < 2 << 20 && free < total / 8)
            .then_some(())
    });
    rig.passed.clear();
    rig.wait(|outcome| matches!(*outcome, Outcome::Space { free, .. } if free > 2 << 20).then_some(()));
    assert!(rig.close().iter().all(|outcome| matches!(outcome, Outcome::Space { .. })));
    assert_eq!(Rig::open(dir.path(), options(1 << 20)).held(), spans(&batches));
}

#[test]
fn a_new_file_whose_name_found_no_room_is_made_again() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[5000]));
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    fs::create_dir(lane_dir(dir.path())).unwrap();
    fail_syncs(&lane_dir(dir.path()), libc::ENOSPC, 2);
    rig.send(Job::Write { batches: batches.clone() });
    rig.wait(|outcome| matches!(outcome, Outcome::NoRoom { lane: LANE }).then_some(()));
    assert!(segments(dir.path()).is_empty());
    rig.write(&batches);
}

#[test]
fn a_register_is_saved_once_its_sync_finds_room() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    fail_syncs(dir.path(), libc::EDQUOT, 5);
    let cut = Cut { time: 7, ..Cut::default() };
    rig.send(Job::SaveCut { id: 1, cut: Arc::new(cut.clone()), seen: Default::default() });
    rig.wait(|outcome| matches!(outcome, Outcome::CutSaved { id: 1 }).then_some(()));
    assert_eq!(failure_of(&dir.path().canonicalize().unwrap()), None, "it was reported before a good sync");
    drop(rig);
    assert_eq!(Rig::open(dir.path(), options(1 << 20)).recovered.cut, Some(cut));
}

#[test]
fn a_start_without_room_leaves_the_directory_in_service() {
    let (dir, batches) = (tempdir().unwrap(), lane(&[5000]));
    Rig::open(dir.path(), options(1 << 20)).write(&batches);
    fail_syncs(dir.path(), libc::ENOSPC, u32::MAX);
    let refusal = Rig::try_open(dir.path(), &owner(), options(1 << 20)).err().unwrap();
    assert!(refusal.to_string().contains("No space"), "{refusal}");
    fail_syncs(dir.path(), libc::ENOSPC, 1);
    assert_eq!(Rig::open(dir.path(), options(1 << 20)).held(), spans(&batches));
}
