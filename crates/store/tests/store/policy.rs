//! The stored form of revocations and quotas.

use std::fs;
use std::sync::Arc;

use plait_model::access::{
    Act, Bearer, Counts, FormerKeys, KeyId, Policy, Quota, QuotaSetting, Secret, Setters, Spare, Subject,
    Usage,
};
use plait_model::disk::{Job, Outcome};
use plait_model::{LaneId, NodeId, SiteId};
use plait_store::Options;
use tempfile::tempdir;

use crate::rig::Rig;

const FIRST: &[u8] = include_bytes!("../policy-1/policy.0");
const SECOND: &[u8] = include_bytes!("../policy-2/policy.0");
const THIRD: &[u8] = include_bytes!("../policy-3/policy.0");
const SAMPLE: &[u8] = include_bytes!("../policy-4/policy.0");
const COUNTS: &[u8] = include_bytes!("../policy-3/counts.0");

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

fn second_policy() -> Policy {
    let (author, mut all) = (Bearer { name: "lee".into(), key: KeyId(8), issued: 9 }, first_policy());
    all.revocations.entry(KeyId(10)).or_default().entry(0).or_default().add(Spare::Writes(LaneId(11), 12));
    let mut unchecked = all.on_the_word_of(author.clone()).unchecked;
    unchecked.values_mut().for_each(|acts| _ = acts.remove(&Act::Spare(KeyId(10), 0, Spare::Nothing)));
    Policy { setters: Setters::one((13, 14), author), unchecked, ..all }
}

fn policy() -> Policy {
    let issued_before = [(NodeId { site: SiteId(1), number: 2 }, 3)].into();
    let former =
        FormerKeys { issued_before, keys: [KeyId(15)].into(), signer: [16; 32], signature: vec![17; 64] };
    let mut all = Policy {
        admitted: [(LaneId(18), 19)].into(),
        former_keys: Arc::new([former].into()),
        ..second_policy()
    };
    all.revocations
        .entry(KeyId(10))
        .or_default()
        .entry(20)
        .or_default()
        .add(Spare::act(&Act::Revoke(KeyId(21))));
    all.unchecked = all.on_the_word_of(Bearer { name: "lee".into(), key: KeyId(8), issued: 9 }).unchecked;
    all.unchecked.values_mut().for_each(|acts| _ = acts.insert(Act::HoldsAuthority));
    all
}

#[test]
fn policies_of_earlier_versions_are_read() {
    for (stored, policy) in [(FIRST, first_policy()), (SECOND, second_policy())] {
        let dir = tempdir().unwrap();
        drop(Rig::open(dir.path(), Options::default()));
        fs::write(dir.path().join("policy.0"), stored).unwrap();
        assert_eq!(Rig::open(dir.path(), Options::default()).recovered.policy, policy);
    }
}

#[test]
fn counts_are_saved_and_read_as_in_the_sample() {
    let counts: Counts = [("run7".try_into().unwrap(), Usage { bytes: 1 << 40, files: 2 })].into();
    let dir = tempdir().unwrap();
    Rig::open(dir.path(), Options::default()).send(Job::SaveCounts(counts.clone().into()));
    let stored = fs::read(dir.path().join("counts.0")).unwrap();
    assert!(stored.starts_with(COUNTS) && !COUNTS.is_empty());
    assert_eq!(Rig::open(dir.path(), Options::default()).recovered.counts, counts);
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
    for sample in [SAMPLE, THIRD] {
        fs::write(dir.path().join("policy.0"), sample).unwrap();
        assert_eq!(Rig::open(dir.path(), Options::default()).recovered.policy, policy());
    }
}
