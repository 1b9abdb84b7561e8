//! What a node takes before it has the revocations shows only if its credentials pass, or some site has shown it.

use plait_client::Error;
use plait_model::access::{KeyId, Policy, RevocationId};
use plait_model::{Deps, SiteId};
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Crash, node, users};

use crate::access::{is_denied, revocation};
use crate::restarts::restart_site;
use crate::*;

const HERE: SiteId = SiteId(0);

async fn open_kim(sim: &Sim) -> Client {
    sim.open_as(node(0, 0), users::limited("kim".into()), None, false).await.unwrap()
}

/// As a directory sends it that takes it for Kim's first.
fn first_revocation(id: RevocationId) -> Policy {
    let revocations = [(KeyId::default(), [(id, Default::default())].into())].into();
    Policy { revocations, new_revocation: Some(id), ..revocation() }
}

/// Lets in all that the node's site withholds.
async fn admit(sim: &Sim, at: NodeId) {
    let unshown = sim.status_of(at.site).await.unwrap().unshown;
    assert!(!unshown.is_empty(), "nothing is withheld");
    let admitted = unshown.iter().map(|it| (it.lane.parse().unwrap(), it.log)).collect();
    assert!(sim.amend(at, &Policy { admitted, ..Policy::default() }).await);
}

async fn open_in_another_container(sim: &Sim) -> Client {
    let ada = users::limited_to("ada".into(), "another".try_into().unwrap());
    sim.open_as(node(0, 1), ada, None, false).await.unwrap()
}

#[test]
fn a_revoked_users_write_stays_unshown_though_its_node_dies_before_it_finds_out() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(0, 0), "f", "good").await;
        let disks = back_up(sim, 0);
        let nodes = sim.world().nodes();
        for node in nodes {
            assert!(sim.amend(node, &revocation()).await);
        }
        let apart = sim.world().isolate(HERE);
        restore(sim, disks);
        let open_as = async |name: &str| {
            sim.open_as(node(0, 0), users::limited(name.into()), None, false).await.unwrap()
        };
        let (kim, ada) = (open_as("kim").await, open_as("ada").await);
        kim.put("f", "revoked").await.unwrap();
        ada.put("g", "allowed").await.unwrap();
        assert!(matches!(kim.session.vouch().await, Err(Error::Denied(_))));
        assert!(matches!(kim.get("f").await, Err(Error::Unavailable(_))));
        restart_site(sim, HERE);
        sim.world().heal(apart);
        assert!(matches!(kim.flush(SOON).await, Err(Error::Flush(_))));
        ada.flush(SOON).await.unwrap();
        for home in [node(0, 1), node(1, 1)] {
            let client = open(sim, home).await;
            sees(sim, &client, "g", "allowed").await;
            assert_eq!(text(&client, "f").await.unwrap(), "good");
            let unshown = client.status().await.unwrap().unshown;
            assert_eq!(unshown.iter().map(|log| &log.principal).collect::<Vec<_>>(), ["kim"]);
            client.session.site_token(SOON).await.unwrap();
        }
    });
}

#[test]
fn a_log_that_carries_on_from_an_unshown_one_is_listed_with_it() {
    case(&[Shape::of(5), THREE], async |sim| {
        let (apart, holders) = (sim.world().isolate(HERE), [node(0, 0), node(0, 1)]);
        restart_site(sim, HERE);
        let kim = sim.open_as(holders[0], users::limited("kim".into()), None, false).await.unwrap();
        kim.put("f", "unchecked").await.unwrap();
        holders.iter().for_each(|&holder| sim.world().end_process(holder, Crash::Kill));
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        assert!(sim.status_of(HERE).await.unwrap().floor.sure);
        kim.put("g", "behind it").await.unwrap();
        assert!(sim.amend(node(0, 2), &revocation()).await);
        holders.iter().for_each(|&holder| sim.world().start(holder));
        sim.sleep(SOON).await;
        let client = open(sim, node(0, 1)).await;
        let status = client.status().await.unwrap();
        assert_eq!((status.unshown.len(), status.held_back.len()), (2, 0));
        client.session.site_token(SOON).await.unwrap();
    });
}

#[test]
fn what_was_read_before_its_writer_was_revoked_holds_back_no_reader() {
    case(&[THREE, THREE], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        let kim = open_kim(sim).await;
        kim.put("f", "in time").await.unwrap();
        // The other site can adopt no cut that has this.
        open(sim, node(0, 2)).await.put("other", "data").await.unwrap();
        let stuck = stop_shipping(sim, |lane| lane.author() == node(0, 2));
        let backlog = stop_shipping(sim, |lane| lane.author().site == HERE);
        sim.world().heal(apart);
        let reader = open(sim, node(0, 1)).await;
        sees(sim, &reader, "f", "in time").await;
        reader.put("g", "derived").await.unwrap();
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.world().heal([backlog]);
        let there = open(sim, node(1, 1)).await;
        sees(sim, &there, "g", "derived").await;
        assert_eq!(text(&there, "f").await.unwrap(), "in time");
        sim.world().heal([stuck]);
    });
}

#[test]
fn a_site_catches_up_with_what_it_had_shown_of_a_user_who_was_revoked_later() {
    case(&[THREE, THREE], async |sim| {
        let disks = back_up(sim, 0);
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        let kim = open_kim(sim).await;
        kim.put("f", "in time").await.unwrap();
        sim.world().heal(apart);
        kim.flush(SOON).await.unwrap();
        sim.sleep(ms(1000)).await;
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.sleep(ms(1000)).await;
        // The other site's cut would release the log too, if this one could adopt it.
        let backlog = stop_pulling(sim, |lane| lane.author().site != HERE);
        publish(sim, node(1, 0), "g", "data").await;
        restore(sim, disks);
        assert_eq!(read(sim, node(0, 1), "f").await.unwrap(), "in time");
        sim.world().heal([backlog]);
    });
}

#[test]
fn what_a_revoked_user_had_shown_is_listed_with_the_lost_range_that_it_waits_for() {
    case(&[THREE, THREE], async |sim| {
        let kim = open_kim(sim).await;
        stop_shipping(sim, |lane| lane.author() == node(0, 2));
        publish(sim, node(0, 2), "cause", "unshipped").await;
        sees(sim, &kim, "cause", "unshipped").await;
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        kim.put("f", "in time").await.unwrap();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        sees(sim, &open(sim, node(0, 1)).await, "f", "in time").await;
        assert!(sim.amend(node(1, 0), &revocation()).await);
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert_eq!((status.unshown.len(), status.held_back.len()), (0, 1));
        sim.world().destroy_site(HERE);
        sim.settle().await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "in time");
    });
}

#[test]
fn a_flush_outlasts_its_site_its_users_revocation_and_a_power_cut_where_it_was_confirmed() {
    case(&[THREE, THREE], async |sim| {
        let there = sim.world().nodes_of(SiteId(1));
        // The writer's site waits throughout, so only the other ever lets the log in.
        sim.world().lose(|_, to, it| to.site == HERE && matches!(it, Message::Lasting(Lasting::Tell(..))));
        restart_site(sim, HERE);
        there.iter().for_each(|&node| sim.world().change(node, |it| it.sync = ms(150)));
        let kim = open_kim(sim).await;
        kim.put("f", "flushed").await.unwrap();
        kim.flush(SOON).await.unwrap();
        sim.world().destroy_site(HERE);
        restart_site(sim, SiteId(1));
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.settle().await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "flushed");
    });
}

/// If it `moves`, it writes at a node that lacks the cut which it was shown. It waits for a token, or else `gathers` a whole cut.
async fn derive_at_a_site_that_is_then_lost(sim: &Sim, moves: bool, gathers: bool) {
    // The sites exchange data, but no word of revocations or of what is published.
    sim.world().lose(|from, to, message| match message {
        Message::CutterCall { cutter_call: CutterCall::Digest(digest), .. } => {
            from.site == HERE && digest.is_published
        }
        Message::Lasting(_) | Message::Access(_) => from.site != to.site,
        _ => false,
    });
    restart_site(sim, HERE);
    assert!(sim.amend(node(1, 0), &revocation()).await);
    let kim = open_kim(sim).await;
    kim.put("f", "in time").await.unwrap();
    sim.sleep(ms(1000)).await;
    if moves {
        sim.world()
            .lose(|_, to, it| to == node(0, 0) && matches!(it, Message::ToVoter(ToVoter::Propose { .. })));
    }
    if moves {
        sim.insist("a vouch", async || sim.vouch(HERE).await.then_some(()).ok_or(String::new())).await;
    } else {
        assert!(sim.vouch(HERE).await);
    }
    let mut reader = open_in_another_container(sim).await;
    match gathers {
        true => reader.session.await_site().await.unwrap(),
        false => reader.wait_for(&kim.token().await.unwrap(), SOON).await.unwrap(),
    }
    if moves {
        let ada = users::limited_to("ada".into(), "another".try_into().unwrap());
        reader = sim.open_as(node(0, 0), ada, Some(&reader), false).await.unwrap();
    }
    reader.put("g", "derived").await.unwrap();
    let derived = reader.token().await.unwrap();
    sim.sleep(ms(500)).await;
    sim.world().destroy_site(HERE);
    let there = open(sim, node(1, 1)).await;
    assert!(there.wait_for(&derived, SOON).await.is_ok(), "the reader's write is held back");
    assert_eq!(text(&there, "f").await.unwrap(), "in time");
}

#[test]
fn a_reader_in_another_container_lets_in_what_it_was_shown_at_a_site_that_is_lost() {
    unsettled_case(&[THREE, THREE], async |sim| derive_at_a_site_that_is_then_lost(sim, false, false).await);
}

#[test]
fn a_limited_reader_that_moves_waits_behind_no_revoked_log() {
    unsettled_case(&[THREE, THREE], async |sim| derive_at_a_site_that_is_then_lost(sim, true, false).await);
}

#[test]
fn nor_does_one_that_depends_on_a_whole_cut() {
    unsettled_case(&[THREE, THREE], async |sim| derive_at_a_site_that_is_then_lost(sim, true, true).await);
}

#[test]
fn but_not_what_it_only_claims_to_have_read() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        assert!(sim.amend(node(1, 0), &revocation()).await);
        let kim = open_kim(sim).await;
        kim.put("f", "revoked").await.unwrap();
        let positions = kim.session.token().await.unwrap().position.into_iter().collect();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        let forger = open_in_another_container(sim).await;
        forger.forge(Deps { positions, whole: None });
        forger.put("g", "forged").await.unwrap();
        sim.sleep(SOON).await;
        for home in [node(0, 2), node(1, 2)] {
            assert_eq!(read(sim, home, "f").await, None);
        }
    });
}

/// So is a reader whose proof is missing, as for an early view. Both logs are listed, and admitting hers lets both in.
#[test]
fn a_reader_without_a_proof_waits_only_until_what_it_read_is_admitted() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        assert!(sim.amend(node(1, 0), &revocation()).await);
        let kim = open_kim(sim).await;
        kim.put("f", "read").await.unwrap();
        let positions = kim.session.token().await.unwrap().position.into_iter().collect();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        let reader = open_in_another_container(sim).await;
        reader.forge(Deps { positions, whole: None });
        reader.put("g", "derived").await.unwrap();
        sim.sleep(SOON).await;
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert_eq!((status.unshown.len(), status.held_back.len()), (1, 1));
        assert!(status.held_back[0].awaits(&status.unshown[0].lane));
        admit(sim, node(1, 0)).await;
        let derived = reader.token().await.unwrap();
        open(sim, node(1, 1)).await.wait_for(&derived, SOON).await.unwrap();
    });
}

/// The disks are then just as if the site had been restored first, and the user revoked before writing.
#[test]
fn a_write_is_kept_and_listed_if_every_disk_that_had_let_it_in_is_gone() {
    case(&[THREE, THREE], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        open_kim(sim).await.put("f", "flushed").await.unwrap();
        let disks = back_up(sim, 0);
        sim.world().heal(apart);
        let reader = open(sim, node(1, 0)).await;
        sees(sim, &reader, "f", "flushed").await;
        reader.flush(SOON).await.unwrap();
        sim.world().destroy_site(SiteId(1));
        restore(sim, disks);
        assert!(sim.amend(node(0, 0), &revocation()).await);
        sim.settle().await;
        let unshown = sim.status_of(HERE).await.unwrap().unshown;
        assert_eq!(unshown.iter().map(|log| &log.principal).collect::<Vec<_>>(), ["kim"]);
    });
}

#[test]
fn a_write_from_before_its_users_first_revocation_shows() {
    for pause in [ms(0), SOON] {
        case(&[THREE, THREE], async move |sim| {
            let apart = sim.world().isolate(HERE);
            let nodes = sim.world().nodes_of(HERE);
            restart_site(sim, HERE);
            open_kim(sim).await.put("f", "in time").await.unwrap();
            sim.sleep(pause).await;
            let first = first_revocation(1);
            for node in nodes {
                assert!(sim.amend(node, &first).await);
            }
            assert!(sim.status_of(HERE).await.unwrap().unshown.is_empty());
            restart_site(sim, HERE);
            sim.world().heal(apart);
            sees(sim, &open(sim, node(1, 0)).await, "f", "in time").await;
        });
    }
}

#[test]
fn a_revoked_users_flushed_write_outlasts_lost_disks_at_two_sites() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        let kim = open_kim(sim).await;
        kim.put("f", "flushed").await.unwrap();
        let disks = back_up(sim, 0);
        sim.world().heal(apart);
        kim.flush(AGES).await.unwrap();
        kim.kill();
        sim.world().destroy_site(SiteId(1));
        restore(sim, disks);
        assert!(sim.amend(node(0, 0), &revocation()).await);
        sim.settle().await;
        admit(sim, node(0, 0)).await;
        sees(sim, &open(sim, node(0, 1)).await, "f", "flushed").await;
        assert!(is_denied(sim, node(0, 0)).await);
    });
}

#[test]
fn an_admitted_log_shows_whole_and_in_its_old_place_however_late() {
    case(&[BRIEF, BRIEF], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        let (kim, other) = (open_kim(sim).await, open_kim(sim).await);
        kim.put("f", "hers").await.unwrap();
        kim.put("g", "hers").await.unwrap();
        other.put("h", "not admitted").await.unwrap();
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        publish(sim, node(1, 0), "g", "later").await;
        sim.sleep(AGES * 3).await;
        let first = &sim.status_of(SiteId(1)).await.unwrap().unshown[0];
        let admitted = [(first.lane.parse().unwrap(), first.log)].into();
        assert!(sim.amend(node(1, 0), &Policy { admitted, ..Policy::default() }).await);
        for home in [node(0, 1), node(1, 1)] {
            let client = open(sim, home).await;
            sees(sim, &client, "f", "hers").await;
            assert_eq!([text(&client, "g").await, text(&client, "h").await], [Some("later".into()), None]);
        }
    });
}

/// Kim is revoked at the other site, and then writes at this one, where she is revoked again.
async fn revoke_twice(sim: &Sim) -> Vec<u64> {
    let apart = sim.world().isolate(HERE);
    restart_site(sim, HERE);
    assert!(sim.amend(node(1, 0), &first_revocation(1)).await);
    open_kim(sim).await.put("f", "hers").await.unwrap();
    for number in 0..3 {
        assert!(sim.amend(node(0, number), &first_revocation(2)).await);
    }
    apart.into_iter().collect()
}

#[test]
fn a_second_revocation_that_misses_the_first_lets_no_write_in() {
    case(&[THREE, THREE], async |sim| {
        // The site hears the other's answer before the two compare their policies.
        let gossip =
            sim.world().lose(|from, to, it| from.site != to.site && matches!(it, Message::Access(_)));
        let apart = revoke_twice(sim).await;
        sim.world().heal(apart);
        for home in [node(0, 1), node(1, 1)] {
            sim.sleep(ms(1000)).await;
            assert_eq!(read(sim, home, "f").await, None, "her write shows");
        }
        sim.world().heal([gossip]);
    });
}

#[test]
fn a_site_that_has_revoked_someone_answers_one_of_another_release() {
    case(&[THREE, THREE], async |sim| {
        assert!(sim.amend(node(1, 0), &first_revocation(1)).await);
        let foreign =
            sim.world().lose(|from, to, it| from.site != to.site && !matches!(it, Message::Lasting(_)));
        restart_site(sim, HERE);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(0, 0), "f").await, None);
        sim.world().heal([foreign]);
    });
}

#[test]
fn what_a_site_has_shown_stays_when_it_hears_of_an_earlier_revocation() {
    case(&[THREE, THREE], async |sim| {
        let apart = revoke_twice(sim).await;
        assert!(sim.vouch(HERE).await);
        sees(sim, &open(sim, node(0, 1)).await, "f", "hers").await;
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        restart_site(sim, HERE);
        for home in [node(0, 1), node(1, 1)] {
            assert_eq!(read(sim, home, "f").await.unwrap(), "hers");
        }
    });
}
