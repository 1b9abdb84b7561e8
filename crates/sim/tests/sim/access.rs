//! Limited credentials and quotas, through wrong clocks and old disks.

use futures::future::{Either, join, select};
use plait_client::{Error, LockKey, LockKind, Path, Result, Span};
use plait_core::Principal;
use plait_model::SiteId;
use plait_model::access::{KeyId, Policy, Quota, QuotaSetting, Subject, Usage};
use plait_model::query::Query;
use plait_protocol::wire::client::Call;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node, users};

use crate::restarts::{restart, restart_site};
use crate::*;

const KIMS_KEY: KeyId = KeyId(7);

async fn open_limited(sim: &Sim, home: NodeId, early: bool) -> Result<Client> {
    let mut kim = users::limited("kim".into());
    kim.credential.key = KIMS_KEY;
    sim.open_as(home, kim, None, early).await
}

pub fn revocation() -> Policy {
    Policy { revoked_before: [(Subject::Client("kim".into()), 1)].into(), ..Policy::default() }
}

async fn revoke_everywhere(sim: &Sim) {
    let nodes = sim.world().nodes();
    for node in nodes {
        assert!(sim.amend(node, &revocation()).await);
    }
}

pub async fn is_denied(sim: &Sim, home: NodeId) -> bool {
    matches!(open_limited(sim, home, false).await, Err(Error::Denied(_)))
}

#[test]
fn a_disk_from_before_a_revocation_lets_nobody_back_in() {
    case(&[THREE], async |sim| {
        let older = sim.world().back_up(node(0, 0));
        revoke_everywhere(sim).await;
        let late = sim.world().lose(|_, to, _| to == node(0, 0));
        restart_with(sim, node(0, 0), Some(older));
        assert!(is_denied(sim, node(0, 0)).await);
        sim.world().heal([late]);
    });
}

#[test]
fn nor_does_a_whole_site_of_such_disks_that_hears_another() {
    case(&[THREE, THREE], async |sim| {
        let disks = back_up(sim, 1);
        revoke_everywhere(sim).await;
        let apart = sim.world().isolate(SiteId(1));
        restore(sim, disks);
        let heal = async {
            sim.sleep(ms(2000)).await;
            sim.world().heal(apart);
        };
        let reading = async { open_limited(sim, node(1, 0), false).await?.get("f").await };
        assert!(matches!(join(reading, heal).await.0, Err(Error::Denied(_))));
    });
}

/// Until then nothing tells it from a site that has lost power in a partition, which must take writes.
#[test]
fn one_that_is_cut_off_for_longer_ends_the_session_when_it_hears_another() {
    case(&[THREE, THREE], async |sim| {
        let disks = back_up(sim, 1);
        revoke_everywhere(sim).await;
        let apart = sim.world().isolate(SiteId(1));
        restore(sim, disks);
        let client = open_limited(sim, node(1, 0), false).await.unwrap();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        assert!(matches!(client.get("f").await, Err(Error::Denied(_))));
        assert!(is_denied(sim, node(1, 1)).await);
    });
}

#[test]
fn a_deep_put_waits_for_no_other_users_deep_deletes() {
    unsettled_case(&[THREE], async |sim| {
        let deep = |top: usize| format!("{top}{}", "/a".repeat(1000));
        let (kim, other) = (open_limited(sim, node(0, 0), false).await.unwrap(), open(sim, node(0, 0)).await);
        let mut deletes = Vec::new();
        for top in 1..100 {
            deletes.push(kim.start(&deep(top), Effect::Delete).await.unwrap());
        }
        let path = deep(0);
        let (put, half) = (Box::pin(other.put(&path, "x")), Box::pin(deletes.remove(50).acknowledged()));
        assert!(matches!(select(put, half).await, Either::Left((Ok(()), _))));
    });
}

fn eve() -> Principal {
    Principal { name: "eve".into(), ..users::admin() }
}

fn eve_without_the_authority() -> Principal {
    Principal { credential: Default::default(), ..eve() }
}

async fn revoke_eve(sim: &Sim, at: NodeId) {
    let revoked_before = [(Subject::Client("eve".into()), 1)].into();
    assert!(sim.amend(at, &Policy { revoked_before, ..Policy::default() }).await);
}

/// The first site restarts, and stays cut off until the rules that this gives are healed.
async fn restart_apart(sim: &Sim) -> Vec<u64> {
    let apart = sim.world().isolate(SiteId(0));
    restart_site(sim, SiteId(0));
    sim.sleep(SOON).await;
    apart.into_iter().collect()
}

async fn prepared_floors_kim_and_limits(sim: &Sim, home: NodeId) -> [bool; 2] {
    [is_denied(sim, home).await, open(sim, home).await.session.quota().await.unwrap().is_some()]
}

#[test]
fn a_revoked_administrators_acts_at_a_restarted_site_are_undone() {
    for (vouches, both_restart) in [(false, false), (true, false), (false, true), (true, true)] {
        case(&[THREE, THREE], async move |sim| {
            let apart = restart_apart(sim).await;
            if both_restart {
                restart_site(sim, SiteId(1));
                sim.sleep(SOON).await;
            }
            revoke_eve(sim, node(1, 0)).await;
            assert!(!vouches || sim.call_as(eve(), node(0, 0), Call::Vouch(Policy::default())).await);
            // The oracle would hold the nodes to a revocation by name.
            let acts = Policy { revoked: [KIMS_KEY].into(), ..quota() };
            assert!(sim.call_as(eve(), node(0, 0), Call::Amend(acts)).await);
            sim.world().heal(apart);
            sim.sleep(SOON).await;
            for home in [node(0, 0), node(0, 1), node(1, 0)] {
                assert_eq!(prepared_floors_kim_and_limits(sim, home).await, [false; 2]);
            }
        });
    }
}

#[test]
fn a_site_token_leaves_out_no_write_that_she_hides_meanwhile() {
    case(&[THREE, THREE], async |sim| {
        let apart = restart_apart(sim).await;
        revoke_eve(sim, node(1, 0)).await;
        open_limited(sim, node(0, 0), false).await.unwrap().put("f", "innocent").await.unwrap();
        let hers = Policy { revoked: [KIMS_KEY].into(), ..Policy::default() };
        assert!(sim.call_as(eve_without_the_authority(), node(0, 0), Call::Amend(hers)).await);
        assert!(sim.vouch(SiteId(0)).await);
        let client = open(sim, node(0, 1)).await;
        assert_eq!(client.status().await.unwrap().unshown.len(), 1);
        let early = client.session.site_token(SOON).await;
        assert!(early.is_err(), "the token leaves out an acknowledged write");
        sim.world().heal(apart);
        client.site_token(AGES).await.unwrap();
        assert_eq!(text(&client, "f").await.unwrap(), "innocent");
    });
}

/// Kim writes at a site that waits, where `revoker` revokes her and an operator vouches.
async fn withhold_unchecked(sim: &Sim, revoker: Principal) -> Client {
    open_limited(sim, node(0, 0), false).await.unwrap().put("f", "hers").await.unwrap();
    let acts = Policy { revoked: [KIMS_KEY].into(), ..Policy::default() };
    assert!(sim.call_as(revoker, node(0, 0), Call::Amend(acts)).await);
    assert!(sim.vouch(SiteId(0)).await);
    open(sim, node(0, 1)).await
}

async fn takes_a_lock(client: &Client) -> bool {
    let key = LockKey::new(LockKind::File, &Path::file("f").unwrap());
    matches!(client.session.try_lock(key, Span::whole(true)).await, Ok(None))
}

#[test]
fn nor_does_a_locks_next_holder() {
    case(&[THREE, THREE], async |sim| {
        let apart = restart_apart(sim).await;
        revoke_eve(sim, node(1, 0)).await;
        let client = withhold_unchecked(sim, eve_without_the_authority()).await;
        let missed = takes_a_lock(&client).await && text(&client, "f").await.is_none();
        assert!(!missed, "a lock's holder misses an acknowledged write");
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        assert!(takes_a_lock(&client).await);
        assert_eq!(text(&client, "f").await.unwrap(), "hers");
    });
}

#[test]
fn but_neither_waits_for_a_write_that_an_operator_has_withheld() {
    unsettled_case(&[THREE, THREE], async |sim| {
        restart_apart(sim).await;
        let client = withhold_unchecked(sim, users::admin()).await;
        assert!(takes_a_lock(&client).await);
        client.session.site_token(SOON).await.unwrap();
        assert_eq!(text(&client, "f").await, None);
    });
}

#[test]
fn what_cannot_be_undone_takes_the_authoritys_key_until_the_site_has_heard_another() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let apart = restart_apart(sim).await;
        let mut topology = sim.world().topology.clone();
        (topology.version, topology.sites[0].shards) = (2, 5);
        let admission = Policy { admitted: [(plait_model::LaneId(1), 1)].into(), ..Policy::default() };
        let calls = [Call::Vouch(Policy::default()), Call::Amend(admission), Call::Reconfigure(topology)];
        let outcomes = async || {
            let mut outcomes = Vec::new();
            for call in calls.clone() {
                outcomes.push(sim.call_as(eve_without_the_authority(), node(0, 1), call).await);
            }
            outcomes
        };
        sim.sleep(SOON).await;
        assert_eq!(outcomes().await, [false; 3]);
        assert!(sim.status_of(SiteId(0)).await.unwrap().waiting.is_some());
        assert!(sim.vouch(SiteId(0)).await);
        sim.sleep(SOON * 2).await;
        assert_eq!(outcomes().await, [false; 3]);
        assert_eq!(sim.status_of(SiteId(0)).await.unwrap().topology_version, 1);
        sim.world().heal(apart);
        restart_site(sim, SiteId(0));
        assert_eq!(outcomes().await, [true; 3]);
    });
}

#[test]
fn no_other_site_takes_her_topology() {
    for (is_revoked, retires) in [(true, true), (true, false), (false, false)] {
        unsettled_case(&[THREE, THREE], async move |sim| {
            let apart = restart_apart(sim).await;
            if is_revoked {
                revoke_eve(sim, node(1, 0)).await;
            }
            let mut hers = sim.world().topology.clone();
            (hers.version, hers.sites[1].retired, hers.sites[1].remote_copies) = (2, retires, 1);
            assert!(sim.call_as(eve(), node(0, 0), Call::Reconfigure(hers)).await);
            restart_site(sim, SiteId(0));
            sim.world().heal(apart);
            sim.sleep(AGES).await;
            let version = sim.status_of(SiteId(1)).await.unwrap().topology_version;
            assert_eq!(version, if is_revoked { 1 } else { 2 });
            publish(sim, node(1, 0), "f", "data").await;
        });
    }
}

#[test]
fn another_administrators_are_in_force_at_once_and_outlast_her_later_revocation() {
    case(&[THREE, THREE], async |sim| {
        let apart = restart_apart(sim).await;
        for acts in [revocation(), quota()] {
            assert!(sim.call_as(eve(), node(0, 0), Call::Amend(acts)).await);
        }
        restart_site(sim, SiteId(0));
        assert!(is_denied(sim, node(0, 0)).await);
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        revoke_eve(sim, node(1, 0)).await;
        sim.sleep(SOON).await;
        for home in [node(0, 0), node(1, 0)] {
            assert_eq!(prepared_floors_kim_and_limits(sim, home).await, [true; 2]);
        }
    });
}

#[test]
fn limited_credentials_write_on_after_the_sites_clock_steps_back() {
    case(&[THREE], async |sim| {
        let client = open_limited(sim, node(0, 0), false).await.unwrap();
        set_clocks(sim, 0, -2);
        sim.sleep(SOON).await;
        client.put("f", "data").await.unwrap();
    });
}

#[test]
fn and_when_its_nodes_restart_with_a_write_on_its_way() {
    case(&[THREE], async |sim| {
        let (client, nodes) = (open_limited(sim, node(0, 0), false).await.unwrap(), sim.world().nodes());
        client.put("f", "data").await.unwrap();
        sim.sleep(ms(100)).await;
        nodes.iter().for_each(|&node| sim.world().end_process(node, plait_sim::Crash::Kill));
        let queued = client.start("f", append("more")).await.unwrap();
        set_clocks(sim, 0, -2);
        sim.heal_everything();
        queued.acknowledged().await.unwrap();
    });
}

#[test]
fn limited_credentials_write_after_an_early_read_from_a_site_whose_clock_is_ahead() {
    case(&[THREE, THREE], async |sim| {
        set_clocks(sim, 0, 2);
        stop_shipping(sim, |_| true);
        sim.sleep(ms(500)).await;
        publish(sim, node(0, 0), "input", "1").await;
        let client = open_limited(sim, node(1, 0), true).await.unwrap();
        sees(sim, &client, "input", "1").await;
        client.put("output", "2").await.unwrap();
    });
}

#[test]
fn a_forked_process_writes_though_the_site_has_forgotten_its_parents_time() {
    case(&[THREE], async |sim| {
        let (parent, nodes) = (open_limited(sim, node(0, 0), false).await.unwrap(), sim.world().nodes());
        let disks = back_up(sim, 0);
        sim.sleep(SOON).await;
        publish(sim, node(0, 0), "f", "data").await;
        parent.get("other").await.unwrap();
        nodes.iter().for_each(|&node| sim.world().end_process(node, plait_sim::Crash::Kill));
        set_clocks(sim, 0, -2);
        restore(sim, disks);
        sim.sleep(SOON).await;
        parent.fork().await.unwrap().put("g", "data").await.unwrap();
    });
}

#[test]
fn an_allowance_counts_once_a_wiped_site_has_its_secret_again() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let client = open_limited(sim, node(0, 0), false).await.unwrap();
        let apart = sim.world().isolate(SiteId(0));
        client.put("f", "unshipped").await.unwrap();
        set_clocks(sim, 0, -2);
        wipe(sim, 0);
        client.status().await.unwrap();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        // Its time passes the guard. Unless the first write was on its way after all, it then follows one that is gone.
        if let Err(error) = client.put("g", "data").await {
            assert!(error.is_ended() && error.to_string().contains("lost every copy"), "{error}");
            assert_eq!(read(sim, node(0, 0), "f").await, None);
        }
    });
}

fn quota() -> Policy {
    let setting = QuotaSetting { set: 1, quota: Quota { bytes: None, files: Some(100) } };
    Policy { quotas: [(users::container(), setting)].into(), ..Policy::default() }
}

#[test]
fn a_rename_during_a_count_changes_nothing() {
    case(&[THREE], async |sim| {
        let (client, nodes) = (sim.open(node(0, 0)).await.unwrap(), sim.world().nodes());
        for number in 0..12 {
            client.put(&format!("a/{number}"), vec![0; 1 << number]).await.unwrap();
        }
        sim.sleep(SOON).await;
        for node in nodes {
            assert!(sim.amend(node, &quota()).await);
        }
        // The cutter's own shards answer at once, and the others after the rename.
        let late = sim.world().lose(|_, _, message| {
            matches!(message, Message::Query { asks, .. } if matches!(asks[0].query, Query::Usage { .. }))
        });
        let rename = async {
            sim.sleep(ms(20)).await;
            client.rename("a", "z").await.unwrap();
            sim.sleep(ms(50)).await;
            sim.world().heal([late]);
        };
        let (_, usage) = join(client.session.quota(), rename).await.0.unwrap().unwrap();
        assert_eq!(usage, Usage { bytes: 4095, files: 12 });
    });
}

/// With two of three restarted, the site waits too, and its cutter may be the node that has kept running.
#[test]
fn further_restarts_of_a_site_that_waits_give_no_room_back() {
    for restarted in [2, 3] {
        case(&[THREE, THREE], async move |sim| {
            let setting = QuotaSetting { set: 1, quota: Quota { bytes: None, files: Some(5) } };
            let quotas = [(users::container(), setting)].into();
            assert!(sim.amend(node(0, 0), &Policy { quotas, ..Policy::default() }).await);
            sim.sleep(ms(500)).await;
            let (nodes, mut taken) = (sim.world().nodes_of(SiteId(0)), Vec::new());
            sim.world().isolate(SiteId(0));
            for turn in 0..3 {
                restart(sim, &nodes[..restarted]);
                sim.sleep(SOON).await;
                let client = open(sim, node(0, 0)).await;
                for number in 0..3 {
                    match client.put(&format!("{turn}/{number}"), "data").await {
                        Err(Error::OverQuota(_)) => {}
                        outcome => taken.push(outcome.map(|()| turn).unwrap()),
                    }
                    sim.sleep(ms(600)).await;
                }
                client.kill();
            }
            assert_eq!(taken, [0, 0, 0, 1, 1]);
        });
    }
}

async fn limit_bytes(sim: &Sim, at: NodeId, bytes: u64) {
    let setting = QuotaSetting { set: 1, quota: Quota { bytes: Some(bytes), files: None } };
    let quotas = [(users::container(), setting)].into();
    assert!(sim.amend(at, &Policy { quotas, ..Policy::default() }).await);
}

/// Whether the first node takes a write while it has no majority, and so can get no count.
async fn is_taken_without_a_majority(sim: &Sim) -> bool {
    let client = open(sim, node(0, 0)).await;
    client.get("f").await.unwrap();
    (2..5).for_each(|number| sim.world().set_paused(node(0, number), true));
    sim.sleep(ms(1500)).await;
    let outcome = client.put("g", "more").await;
    (2..5).for_each(|number| sim.world().set_paused(node(0, number), false));
    sim.sleep(SOON).await;
    assert!(matches!(outcome, Ok(()) | Err(Error::OverQuota(_))), "{outcome:?}");
    outcome.is_ok()
}

#[test]
fn an_idle_node_without_a_majority_goes_by_the_sites_last_count() {
    for writer in [node(0, 0), node(0, 3), node(1, 0)] {
        case(&[Shape::of(5), THREE], async move |sim| {
            limit_bytes(sim, writer, 5).await;
            publish(sim, writer, "f", "full").await;
            sim.sleep(ms(65_000)).await;
            assert!(!is_taken_without_a_majority(sim).await, "a write passed the quota");
            open(sim, node(0, 3)).await.write("f", Effect::Delete).await.unwrap();
            sim.sleep(ms(65_000)).await;
            assert!(is_taken_without_a_majority(sim).await, "a write that fits was refused");
        });
    }
}

#[test]
fn a_full_quota_holds_at_a_node_that_starts_without_a_majority() {
    for (home, is_emptied) in [(node(0, 0), false), (node(0, 1), false), (node(0, 1), true)] {
        case(&[Shape::of(5)], async move |sim| {
            limit_bytes(sim, node(0, 0), 5).await;
            publish(sim, node(0, 0), "f", "full").await;
            let client = open(sim, home).await;
            sim.sleep(ms(15_000)).await;
            (0..5).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
            sim.world().start(node(0, 0));
            if is_emptied {
                restart_with(sim, node(0, 1), None)
            } else {
                sim.world().start(node(0, 1))
            }
            let outcome = client.put("g", "more").await;
            assert!(matches!(outcome, Err(Error::OverQuota(_))), "a write passed the quota: {outcome:?}");
            // An empty disk helps to acknowledge nothing before it has heard a majority.
            if is_emptied {
                sim.world().start(node(0, 2));
            }
            client.put("h", "1").await.expect("a write that fits was refused");
        });
    }
}

#[test]
fn further_restarts_without_a_majority_give_no_room_back() {
    case(&[Shape::of(5)], async |sim| {
        limit_bytes(sim, node(0, 0), 5).await;
        publish(sim, node(0, 0), "f", "1").await;
        sim.sleep(SOON).await;
        (2..5).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
        let mut taken = Vec::new();
        for name in ["g", "h"] {
            (0..2).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
            (0..2).for_each(|number| sim.world().start(node(0, number)));
            let client = open(sim, node(0, 0)).await;
            taken.push(client.put(name, "more").await.is_ok());
            client.kill();
            sim.sleep(ms(1500)).await;
        }
        assert_eq!(taken, [true, false]);
    });
}

#[test]
fn a_write_that_never_shows_uses_none_of_the_quota() {
    case(&[THREE, THREE], async |sim| {
        limit_bytes(sim, node(0, 0), 10).await;
        sim.sleep(SOON).await;
        let apart = restart_apart(sim).await;
        assert!(sim.amend(node(1, 0), &revocation()).await);
        open_limited(sim, node(0, 0), false).await.unwrap().put("f", "withheld").await.unwrap();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        open(sim, node(0, 0)).await.put("g", "just fits!").await.unwrap();
    });
}

#[test]
fn a_write_that_gets_no_count_is_acknowledged_while_a_read_moves_its_session_on() {
    case(&[THREE, THREE], async |sim| {
        assert!(sim.amend(node(0, 0), &quota()).await);
        sim.sleep(SOON).await;
        sim.world().lose(|_, _, message| matches!(message, Message::Query { .. }));
        restart_apart(sim).await;
        let client = open(sim, node(0, 0)).await;
        let (read, written) = join(client.get("f"), client.put("g", "1")).await;
        assert!(read.is_err());
        written.unwrap();
    });
}
