//! Which directories a store takes, and which it refuses.

use std::{fs, path::Path};

use plait_model::NodeId;
use plait_store::{Error, Options, Owner};
use tempfile::tempdir;

use crate::rig::{NODE, Rig, owner};

fn refusal(dir: &Path, owner: Owner) -> Error {
    Rig::try_open(dir, &owner, Options::default()).err().expect("the directory should be refused")
}

#[test]
fn a_directory_serves_one_store_at_a_time_and_one_node_for_good() {
    let parent = tempdir().unwrap();
    let dir = parent.path().join("not yet/there");
    let rig = Rig::open(&dir, Options::default());
    assert!(matches!(refusal(&dir, owner()), Error::Locked(_)));
    drop(rig);
    let other = refusal(&dir, Owner { node: NodeId { number: 3, ..NODE }, ..owner() }).to_string();
    assert!(other.ends_with("belongs to node 1.2, and this is node 1.3"), "{other}");
    assert!(Rig::open(&dir, Options::default()).recovered.cut.is_none());
}

#[test]
fn a_foreign_directory_is_refused_and_left_alone() {
    for name in ["thesis.tex", "identity"] {
        let dir = tempdir().unwrap();
        fs::write(dir.path().join(name), "mine").unwrap();
        assert!(
            matches!(refusal(dir.path(), owner()), Error::Foreign { entry, .. } if entry == Path::new(name))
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
    fs::write(dir.path().join("identity"), "plait\nformat 15\nanything else\n").unwrap();
    assert!(matches!(refusal(dir.path(), owner()), Error::Format { found, .. } if found == "15"));
}

#[test]
fn another_clusters_directory_is_refused_unless_this_one_had_that_name() {
    let dir = tempdir().unwrap();
    drop(Rig::open(dir.path(), Options::default()));
    let other = Owner { cluster: "trial".into(), ..owner() };
    assert!(matches!(refusal(dir.path(), other.clone()), Error::OtherCluster { .. }));
    let renamed = Owner { aliases: vec![owner().cluster], ..other };
    Rig::try_open(dir.path(), &renamed, Options::default()).unwrap();
}

#[test]
fn a_bit_flipped_at_any_byte_of_the_identity_is_mended_and_admits_no_other_node() {
    let dir = tempdir().unwrap();
    drop(Rig::open(dir.path(), Options::default()));
    for path in ["identity", "identity.copy"].map(|name| dir.path().join(name)) {
        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            fs::write(&path, damaged).unwrap();
            let other = Owner { node: NodeId { number: 3, ..NODE }, ..owner() };
            assert!(matches!(refusal(dir.path(), other), Error::OtherNode { .. }));
            drop(Rig::open(dir.path(), Options::default()));
            assert_eq!(fs::read(&path).unwrap(), sound, "flipped at {at}");
        }
    }
}
