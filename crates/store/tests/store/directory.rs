//! Which directories a store takes, and which it refuses.

use std::{fs, path::Path};

use plait_model::NodeId;
use plait_store::{Error, Options};
use tempfile::tempdir;

use crate::rig::{NODE, Rig};

fn refusal(dir: &Path, node: NodeId) -> Error {
    Rig::try_open(dir, node, Options::default()).err().expect("the directory should be refused")
}

#[test]
fn a_directory_serves_one_store_at_a_time_and_one_node_for_good() {
    let parent = tempdir().unwrap();
    let dir = parent.path().join("not yet/there");
    let rig = Rig::open(&dir, Options::default());
    assert!(matches!(refusal(&dir, NODE), Error::Locked(_)));
    drop(rig);
    let other = refusal(&dir, NodeId { number: 3, ..NODE }).to_string();
    assert!(other.ends_with("belongs to node 1.2, and this is node 1.3"), "{other}");
    assert!(Rig::open(&dir, Options::default()).recovered.cut.is_none());
}

#[test]
fn a_foreign_directory_is_refused_and_left_alone() {
    for name in ["thesis.tex", "identity"] {
        let dir = tempdir().unwrap();
        fs::write(dir.path().join(name), "mine").unwrap();
        assert!(
            matches!(refusal(dir.path(), NODE), Error::Foreign { entry, .. } if entry == Path::new(name))
        );
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }
}

#[test]
fn a_fresh_mount_and_an_index_are_not_foreign() {
    let dir = tempdir().unwrap();
    fs::create_dir(dir.path().join("lost+found")).unwrap();
    fs::create_dir(dir.path().join("index")).unwrap();
    fs::write(dir.path().join("index/table"), "rows").unwrap();
    drop(Rig::open(dir.path(), Options::default()));
    assert_eq!(fs::read(dir.path().join("index/table")).unwrap(), b"rows");
}

#[test]
fn a_newer_format_is_refused() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("identity"), "plait\nformat 9\nanything else\n").unwrap();
    assert!(matches!(refusal(dir.path(), NODE), Error::Format { found, .. } if found == "9"));
}
