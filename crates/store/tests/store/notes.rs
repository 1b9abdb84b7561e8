//! Notes on absent nodes.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use plait_model::NodeId;
use plait_model::disk::{Job, Notes, Outcome};
use plait_store::Options;
use tempfile::tempdir;

use crate::rig::{Rig, owner};

#[test]
fn a_note_outlasts_a_restart_and_no_backup_brings_it_back() {
    let (dir, backup, node) = (tempdir().unwrap(), tempdir().unwrap(), NodeId { number: 77, ..owner().node });
    let notes = |dir: &Path| Rig::open(dir, Options::default()).recovered.notes;
    let change = |job| {
        let mut rig = Rig::open(dir.path(), Options::default());
        rig.send(job);
        rig.wait(|outcome| if let Outcome::NoteChanged { id, .. } = outcome { Some(*id) } else { None })
    };
    let copy = |from: &Path, to: &Path| {
        // Times of change have the grain of the kernel's tick.
        std::thread::sleep(Duration::from_millis(20));
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    let id = change(Job::StoreNote(node)).unwrap();
    copy(dir.path(), backup.path());
    assert_eq!(notes(dir.path()), [(node, id)].into());
    assert_eq!(change(Job::EraseNote(node)), None);
    assert_eq!(notes(dir.path()), Notes::new());
    copy(backup.path(), dir.path());
    assert_eq!(notes(dir.path()), Notes::new());
    assert_eq!(notes(backup.path()), Notes::new());
}
