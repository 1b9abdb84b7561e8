//! The proof that a data directory is current.

use std::path::Path;
use std::process::Command;

use plait_model::disk::{Job, Outcome};
use plait_store::Options;
use tempfile::{TempDir, tempdir};

use crate::rig::Rig;

fn open(dir: &Path, memory: &TempDir) -> Rig {
    Rig::open(dir, Options { proof: Some(memory.path().join("proof")), ..Options::default() })
}

fn save_attendance(rig: &mut Rig) {
    rig.send(Job::SaveAttendance { id: 1, attendance: Default::default() });
    rig.wait(|outcome| matches!(outcome, Outcome::AttendanceSaved { .. }).then_some(()));
}

fn save_cut(rig: &mut Rig) {
    rig.send(Job::SaveCut { id: 1, cut: Default::default(), seen: Default::default() });
    rig.wait(|outcome| matches!(outcome, Outcome::CutSaved { .. }).then_some(()));
}

fn snapshot(dir: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    assert!(Command::new("cp").arg("-aT").args([dir, copy.path()]).status().unwrap().success());
    copy
}

#[test]
fn a_directory_is_proven_from_its_first_attendance_until_a_reboot() {
    let (dir, memory) = (tempdir().unwrap(), tempdir().unwrap());
    save_cut(&mut open(dir.path(), &memory));
    let mut rig = open(dir.path(), &memory);
    assert!(!rig.recovered.is_proven);
    save_attendance(&mut rig);
    save_cut(&mut rig);
    drop(rig);
    for _ in 0..2 {
        assert!(open(dir.path(), &memory).recovered.is_proven);
    }
    let rebooted = tempdir().unwrap();
    save_cut(&mut open(dir.path(), &rebooted));
    assert!(!open(dir.path(), &rebooted).recovered.is_proven);
}

#[test]
fn a_snapshot_from_before_one_save_is_not_proven_and_nor_is_what_it_has_replaced() {
    for save in [save_attendance, save_cut] {
        let (dir, memory) = (tempdir().unwrap(), tempdir().unwrap());
        let mut rig = open(dir.path(), &memory);
        save_attendance(&mut rig);
        let older = snapshot(dir.path());
        save(&mut rig);
        drop(rig);
        assert!(!open(older.path(), &memory).recovered.is_proven);
        assert!(!open(dir.path(), &memory).recovered.is_proven);
    }
}

#[test]
fn a_link_in_the_place_of_the_proof_is_left_alone() {
    let (dir, memory) = (tempdir().unwrap(), tempdir().unwrap());
    let target = memory.path().join("target");
    std::fs::write(&target, "").unwrap();
    std::os::unix::fs::symlink(&target, memory.path().join("proof")).unwrap();
    let modified = || target.metadata().unwrap().modified().unwrap();
    let before = modified();
    save_attendance(&mut open(dir.path(), &memory));
    assert!(!open(dir.path(), &memory).recovered.is_proven);
    assert_eq!(modified(), before);
}
