//! The laws of the policy.

use std::sync::Arc;

use super::policy::SECRETS_KEPT;
use super::*;
use crate::{LaneId, NodeId, Position, SiteId};

fn joined(a: &Policy, b: &Policy) -> Policy {
    let mut both = a.clone();
    both.join(b);
    both
}

#[test]
fn a_join_keeps_every_revocation_and_the_later_quota_in_either_order() {
    let (kim, container) = (Subject::Client("kim".into()), Container::try_from("c").unwrap());
    let policy = |key, time, bytes| Policy {
        revoked: [KeyId(key)].into(),
        revoked_before: [(kim.clone(), time)].into(),
        quotas: [(container.clone(), QuotaSetting { set: time, quota: Quota { bytes, files: None } })].into(),
        secrets: [Secret { made: time * SECRETS_KEPT, key: [0; 32] }].into(),
        ..Policy::default()
    };
    let (old, new) = (policy(1, 10, Some(5)), policy(2, 20, None));
    let both = joined(&old, &new);
    assert_eq!((&both, both.digest()), (&joined(&new, &old), joined(&both, &old).digest()));
    let revokes = |key, issued| {
        both.revokes(
            &kim,
            &Credential {
                key: KeyId(key),
                terms: Terms { issued, ..Terms::default() },
                holds_authority: false,
            },
        )
    };
    assert_eq!([revokes(1, 30), revokes(2, 30), revokes(3, 19), revokes(3, 20)], [true, true, true, false]);
    assert_eq!((both.quota(&container), both.secrets), (None, new.secrets));
}

fn bearer(name: &str) -> Bearer {
    Bearer { name: name.into(), key: KeyId(0), issued: 0 }
}

fn ban(name: &str) -> Policy {
    Policy { revoked_before: [(Subject::Client(name.into()), 1)].into(), ..Policy::default() }
}

#[test]
fn an_unchecked_act_is_in_force_until_its_author_is_revoked() {
    let hers = ban("kim").on_the_word_of(bearer("eve"));
    assert!(bearer("kim").is_revoked(&hers) && !bearer("kim").is_revoked_for_good(&hers));
    assert_eq!([joined(&hers, &ban("eve")), joined(&ban("eve"), &hers)], [ban("eve"), ban("eve")]);
    assert!(ban("eve").includes(&hers) && ban("kim").includes(&hers) && !ban("lee").includes(&hers));
}

#[test]
fn a_check_passes_no_author_whom_an_unchecked_act_revokes() {
    let word = |author, name| ban(name).on_the_word_of(bearer(author));
    let mut both = joined(&word("eve", "kim"), &word("lee", "eve"));
    let mut feud = joined(&both, &word("eve", "lee"));
    both.check_authors();
    assert_eq!(both, ban("eve"));
    feud.check_authors();
    assert!(feud.revoked_before.is_empty() && bearer("eve").is_revoked(&feud));
}

fn write(log: u64, end: u64) -> Position {
    Position { lane: LaneId(1), log, end }
}

/// A first revocation of `name`, as a node took it that had these things of hers.
fn first_ban(name: &str, id: RevocationId, spares: &[Spare]) -> Policy {
    let mut policy = ban(name);
    let spared = policy.revocations.entry(KeyId(0)).or_default().entry(id).or_default();
    spares.iter().for_each(|&spare| spared.add(spare));
    policy
}

#[test]
fn a_write_is_spared_only_if_every_revocation_spares_it() {
    let (kim, upto) = (bearer("kim"), |id, end| first_ban("kim", id, &[Spare::Writes(LaneId(1), end)]));
    let withheld = |policy: &Policy| [5, 9].map(|end| policy.withholds(&kim, write(0, end)));
    assert_eq!(withheld(&ban("kim")), [true, true]);
    assert_eq!(withheld(&joined(&upto(1, 5), &upto(1, 9))), [false, false]);
    assert_eq!(withheld(&joined(&upto(1, 5), &upto(2, 9))), [false, true]);
    assert_eq!(withheld(&joined(&first_ban("kim", 1, &[]), &upto(2, 9))), [true, true]);
    let doubted = joined(&first_ban("kim", 1, &[]).on_the_word_of(bearer("eve")), &upto(2, 9));
    assert!(doubted.withholds(&kim, write(0, 9)) && !doubted.withholds_for_good(&kim, write(0, 9)));
    assert_eq!(withheld(&joined(&doubted, &ban("eve"))), [false, false]);
}

#[test]
fn so_is_an_act() {
    let eve = bearer("eve");
    let (hers, act) = (ban("kim").on_the_word_of(eve), Act::RevokeBefore(Subject::Client("kim".into()), 1));
    let lee = Bearer { key: KeyId(1), ..bearer("lee") };
    let second = first_ban("eve", 2, &[Spare::act(&act)]).on_the_word_of(lee);
    for (other, stands) in
        [(ban("eve"), true), (first_ban("eve", 2, &[]), true), (first_ban("eve", 1, &[]), false)]
    {
        let mut all = joined(&joined(&hers, &second), &other);
        all.check_authors();
        assert_eq!((bearer("kim").is_revoked_for_good(&all), all.unchecked.len()), (stands, 0));
    }
}

#[test]
fn nobody_spares_her_own_acts() {
    let act = Act::RevokeBefore(Subject::Client("kim".into()), 1);
    let hers = joined(&ban("kim"), &first_ban("eve", 1, &[Spare::act(&act)])).on_the_word_of(bearer("eve"));
    assert_eq!(joined(&hers, &first_ban("eve", 1, &[])), first_ban("eve", 1, &[]));
}

#[test]
fn an_admission_holds_for_one_log() {
    let admitted = Policy { admitted: [(LaneId(1), 3)].into(), ..first_ban("kim", 1, &[]) };
    let withheld = [write(3, 5), write(4, 5)].map(|it| admitted.withholds(&bearer("kim"), it));
    assert_eq!(withheld, [false, true]);
}

#[test]
fn the_word_of_whoever_has_the_authoritys_key_is_firm_and_can_still_be_undone() {
    let mut hers = ban("kim").on_the_word_of(bearer("eve"));
    assert!(!hers.withholds_for_good(&bearer("kim"), write(0, 1)));
    hers.unchecked.values_mut().for_each(|acts| _ = acts.insert(Act::HoldsAuthority));
    assert!(hers.withholds_for_good(&bearer("kim"), write(0, 1)));
    assert_eq!([joined(&hers, &ban("eve")), joined(&hers, &ban("kim"))], [ban("eve"), ban("kim")]);
    assert!(ban("kim").includes(&hers));
}

#[test]
fn a_list_of_former_keys_replaces_those_that_it_covers() {
    let list = |signer, times: &[Time]| {
        let issued_before = (0..).map(|number| NodeId { site: SiteId(0), number }).zip(times.iter().copied());
        FormerKeys { issued_before: issued_before.collect(), signer: [signer; 32], ..FormerKeys::default() }
    };
    let lists = [list(1, &[5]), list(1, &[5, 7]), list(1, &[6]), list(2, &[5])];
    let one = |it: &FormerKeys| Policy { former_keys: Arc::new([it.clone()].into()), ..Policy::default() };
    let forward = lists.iter().fold(Policy::default(), |all, it| joined(&all, &one(it)));
    let backward = lists.iter().rfold(Policy::default(), |all, it| joined(&all, &one(it)));
    assert_eq!((&forward, &*forward.former_keys), (&backward, &lists[1..].iter().cloned().collect()));
}
