//! The saved cut and topology.

use std::{fs, path::Path, sync::Arc};

use plait_model::disk::{Job, Outcome};
use plait_model::{Cut, LaneCut, LaneId, Topology};
use plait_store::Options;
use tempfile::tempdir;

use crate::rig::Rig;

pub fn cut(lanes: u64, upto: u64) -> Cut {
    let lane = LaneCut { upto, held: [(3, upto / 2)].into() };
    Cut { lanes: (0..lanes).map(|id| (LaneId(id), lane.clone())).collect(), time: upto, ..Cut::default() }
}

fn save(dir: &Path, cuts: &[Cut]) {
    let mut rig = Rig::open(dir, Options::default());
    for (id, cut) in (1..).zip(cuts) {
        rig.send(Job::SaveCut { id, cut: Arc::new(cut.clone()), seen: Default::default() });
    }
    rig.wait(|outcome| matches!(*outcome, Outcome::CutSaved { id } if id == cuts.len() as u64).then_some(()));
}

fn saved(dir: &Path) -> Option<Cut> {
    Rig::open(dir, Options::default()).recovered.cut
}

#[test]
fn the_last_cut_comes_back_whatever_its_size() {
    let dir = tempdir().unwrap();
    for lanes in [1, 50_000, 2] {
        let cuts: Vec<_> = (10..20).map(|upto| cut(lanes, upto)).collect();
        save(dir.path(), &cuts);
        assert!(saved(dir.path()).as_ref() == cuts.last());
    }
}

#[test]
fn a_large_cut_is_saved_as_a_patch_that_a_torn_save_cannot_spoil() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("cut.0");
    let moved = |upto| {
        let mut moved = cut(5000, 10);
        moved.lanes.insert(LaneId(7), LaneCut::at(upto));
        moved
    };
    let mut rig = Rig::open(dir.path(), Options::default());
    let slots = [1, 2, 3, 4, 5].map(|id| {
        rig.send(Job::SaveCut { id, cut: Arc::new(moved(id * 1000)), seen: Default::default() });
        rig.wait(|outcome| matches!(outcome, Outcome::CutSaved { .. }).then_some(()));
        fs::read(&path).unwrap()
    });
    drop(rig);
    assert_eq!(saved(dir.path()), Some(moved(5000)));
    // The whole cut stays as the first save wrote it, and a few bytes after it change.
    let changed: Vec<_> = (0..slots[4].len()).filter(|&at| slots[0][at] != slots[4][at]).collect();
    assert!(changed[0] > 40_000 && changed.len() < 64, "{changed:?}");
    let (before, after) = (&slots[2], &slots[4]);
    for written in (0..after.len()).filter(|&at| before[at] != after[at]) {
        fs::write(&path, [&after[..written], &before[written..]].concat()).unwrap();
        assert_eq!(saved(dir.path()), Some(moved(4000)), "torn at {written}");
    }
    // A patch that is left over does not apply to the next whole cut.
    fs::write(&path, before).unwrap();
    save(dir.path(), &[moved(6000)]);
    assert_eq!(saved(dir.path()), Some(moved(6000)));
}

#[test]
fn a_save_torn_at_any_byte_leaves_the_cut_before_it() {
    let dir = tempdir().unwrap();
    let slots = || ["cut.0", "cut.1"].map(|name| fs::read(dir.path().join(name)).unwrap());
    save(dir.path(), &[cut(1, 10)]);
    save(dir.path(), &[cut(2, 20)]);
    let before = slots();
    save(dir.path(), &[cut(3, 30)]);
    let after = slots();
    assert!(before[1] == after[1] && before[0].len() == after[0].len());
    let last_changed = (0..after[0].len()).rfind(|&at| before[0][at] != after[0][at]).unwrap();
    for written in 0..=last_changed {
        fs::write(dir.path().join("cut.0"), [&after[0][..written], &before[0][written..]].concat()).unwrap();
        assert_eq!(saved(dir.path()), Some(cut(2, 20)), "torn at {written}");
    }
    save(dir.path(), &[cut(4, 40)]);
    assert!(slots()[1] == before[1], "the torn slot is the one to overwrite");
}

#[test]
fn the_topology_comes_back() {
    let dir = tempdir().unwrap();
    let topology = |version| Topology { version, ..Topology::default() };
    let mut rig = Rig::open(dir.path(), Options::default());
    assert_eq!(rig.recovered.topology, None);
    (1..=3).for_each(|version| rig.send(Job::SaveTopology(Arc::new(topology(version)))));
    drop(rig);
    assert_eq!(Rig::open(dir.path(), Options::default()).recovered.topology, Some(topology(3)));
}
