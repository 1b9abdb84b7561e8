//! The stored form of revocations and quotas.

use std::fs;
use std::sync::Arc;

use plait_model::access::{Bearer, KeyId, Policy, Quota, QuotaSetting, Secret, Setters, Subject};
use plait_model::disk::{Job, Outcome};
use plait_model::{LaneId, NodeId, SiteId};
use plait_store::Options;
use tempfile::tempdir;

use crate::rig::Rig;

const FIRST: &[u8] = include_bytes!("../policy-1/policy.0");
const SAMPLE: &[u8] = include_bytes!("../policy-2/policy.0");

fn first_policy() -> Policy {
    let node = Subject::Node(NodeId { site: SiteId(1), number: 2 });
    let setting = QuotaSetting { set: 5, quota: Quota { bytes: Some(1 << 40), files: None } };
    Policy {
        revoked: [KeyId(0x0123_4567_89ab_cdef)].into(),
        revoked_before: [(node, 3), (Subject::Client("kim".into()), 4)].into(),
        quotas: [("run7".try_into().unwrap(), setting)].into(),
        secrets: [Secret { made: 6, key: [7; 32] }].into(),
        ..Policy::default()
    }
}

fn policy() -> Policy {
    let author = Bearer { name: "lee".into(), key: KeyId(8), issued: 9 };
    let all = Policy { spared: [(KeyId(10), [(LaneId(11), 12)].into())].into(), ..first_policy() };
    let setters = Setters::one((13, 14), author.clone());
    Policy { setters, unchecked: all.on_the_word_of(author).unchecked, ..all }
}

#[test]
fn a_policy_of_the_first_version_is_read() {
    let dir = tempdir().unwrap();
    drop(Rig::open(dir.path(), Options::default()));
    fs::write(dir.path().join("policy.0"), FIRST).unwrap();
    assert_eq!(Rig::open(dir.path(), Options::default()).recovered.policy, first_policy());
}

#[test]
fn a_policy_is_saved_and_read_as_in_the_sample() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(dir.path(), Options::default());
    assert_eq!(rig.recovered.policy, Policy::default());
    rig.send(Job::SavePolicy { id: 1, policy: Arc::new(policy()) });
    rig.wait(|outcome| matches!(outcome, Outcome::PolicySaved { id: 1 }).then_some(()));
    drop(rig);
    let stored = fs::read(dir.path().join("policy.0")).unwrap();
    assert!(stored.starts_with(SAMPLE) && !SAMPLE.is_empty());
    assert_eq!(Rig::open(dir.path(), Options::default()).recovered.policy, policy());
}
