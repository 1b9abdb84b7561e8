//! Locks, exclusive creation, and tokens for a whole site.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use plait_client::{Error, LockKey, LockKind, Path, Span};
use plait_model::SiteId;
use plait_model::topology::MemberState;
use plait_protocol::wire::locks::{LEASE, LockMessage, MOST_LOCKS};
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node};

use crate::*;

const ALL: Span = Span::whole(true);

fn key(name: &str) -> LockKey {
    LockKey::new(LockKind::File, &Path::file(name).unwrap())
}

async fn is_busy(client: &Client, name: &str) -> bool {
    client.session.try_lock(key(name), ALL).await.unwrap().is_some()
}

/// Waits for the lock, also through spells without a lock result.
async fn lock(client: &Client, name: &str) {
    for attempts in 0.. {
        match client.session.try_lock(key(name), ALL).await {
            Ok(None) => return,
            Ok(Some(_)) | Err(Error::Unavailable(_)) => drop(client.session.back_off(attempts).await),
            Err(error) => panic!("{error}"),
        }
    }
}

async fn unlock(client: &Client, name: &str) -> Result<(), Error> {
    client.session.unlock(key(name), Vec::new()).await
}

/// Keeps what the node writes out of every cut: it reports none of it, and no other primary can seal it.
fn keep_unpublished(sim: &Sim, author: NodeId) -> u64 {
    sim.world().lose(move |from, _, message| match message {
        Message::ToCutter(_) | Message::ToVoter(_) => from == author,
        Message::Copy { run, .. } => from != author && run.lane.author() == author,
        _ => false,
    })
}

async fn count(sim: &Sim, home: NodeId, rounds: usize) {
    let client = open(sim, home).await;
    for _ in 0..rounds {
        lock(&client, "lock").await;
        let number: usize = text(&client, "counter").await.map_or(0, |text| text.parse().unwrap());
        sim.sleep(sim.a_while(ms(100))).await;
        client.put("counter", (number + 1).to_string()).await.unwrap();
        unlock(&client, "lock").await.unwrap();
    }
}

async fn counted(sim: &Sim) -> String {
    let client = open(sim, node(0, 0)).await;
    lock(&client, "lock").await;
    text(&client, "counter").await.unwrap()
}

#[test]
fn holders_take_turns_while_each_node_in_turn_crashes_or_pauses() {
    for size in [3, 7] {
        case(&[Shape::of(size)], async move |sim| {
            let faults = async {
                for number in 0..size {
                    let victim = node(0, number);
                    sim.sleep(ms(1500)).await;
                    match sim.one_in(2) {
                        true => sim.world().end_process(victim, Crash::PowerLoss),
                        false => sim.world().set_paused(victim, true),
                    }
                    sim.sleep(sim.a_while(ms(2000))).await;
                    sim.heal_everything();
                }
            };
            futures::join!(faults, join_all((0..3).map(|home| count(sim, node(0, home), 60))));
            assert_eq!(counted(sim).await, "180");
        });
    }
}

#[test]
fn holders_take_turns_when_messages_are_lost() {
    case(&[Shape::of(5)], async |sim| {
        let seen = std::cell::Cell::new(0_u64);
        sim.world().lose(move |_, _, message| {
            matches!(message, Message::Locks(_)) && seen.replace(seen.get() + 1).is_multiple_of(11)
        });
        join_all((0..4).map(|home| count(sim, node(0, home), 15))).await;
        assert_eq!(counted(sim).await, "60");
    });
}

#[test]
fn a_lock_outlasts_restarts_on_old_and_empty_disks() {
    case(&[THREE, THREE], async |sim| {
        let (old, holder, rival) =
            (back_up(sim, 0), open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        lock(&holder, "lock").await;
        for (victim, disk) in old {
            restart_with(sim, victim, (victim.number != 1).then_some(disk));
            assert!(is_busy(&rival, "lock").await);
            sim.sleep(SOON * 2).await;
            holder.write("log", append("line")).await.unwrap();
        }
        unlock(&holder, "lock").await.unwrap();
        assert!(!is_busy(&rival, "lock").await);
        assert_eq!(text(&rival, "log").await.unwrap().len(), 12);
    });
}

#[test]
fn a_restarted_node_does_not_outvote_the_only_other_that_knows_of_a_grant() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 2)).await);
        assert!(!is_busy(&rival, "other").await);
        sim.sleep(ms(500)).await;
        let is_lock = |message: &Message| matches!(message, Message::Locks(_));
        let apart = sim.world().lose(move |from, to, it| is_lock(it) && from.number == 0 && to.number == 2);
        lock(&holder, "lock").await;
        let deaf = sim.world().lose(move |from, _, it| is_lock(it) && from.number == 0);
        restart_with(sim, node(0, 1), None);
        let attempt = rival.session.try_lock(key("lock"), ALL).await;
        assert!(matches!(attempt, Err(Error::Unavailable(_))), "{attempt:?}");
        sim.world().heal([apart, deaf]);
        assert!(is_busy(&rival, "lock").await);
        holder.put("f", "still mine").await.unwrap();
    });
}

#[test]
fn the_write_of_a_holder_that_was_stopped_past_its_lease_is_refused() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        lock(&holder, "lock").await;
        holder.put("f", "first").await.unwrap();
        holder.stop_before_writing(LEASE * 2);
        let take_over = async {
            lock(&rival, "lock").await;
            assert_eq!(text(&rival, "f").await.unwrap(), "first");
            unlock(&rival, "lock").await.unwrap();
        };
        let (late, ()) = futures::join!(holder.put("f", "late"), take_over);
        assert!(late.is_err());
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(0, 2), "f").await.unwrap(), "first");
        assert!(holder.session.confirm_locks().await.is_err());
    });
}

#[test]
fn the_next_holder_sees_the_unpublished_write_of_one_that_died_with_its_node() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        lock(&holder, "lock").await;
        assert_eq!(text(&rival, "f").await, None);
        let unpublished = keep_unpublished(sim, node(0, 0));
        holder.put("f", "last words").await.unwrap();
        holder.kill();
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        let heal = async {
            sim.sleep(LEASE + SOON).await;
            sim.world().heal([unpublished]);
        };
        let take_over = async {
            lock(&rival, "lock").await;
            assert_eq!(text(&rival, "f").await.unwrap(), "last words");
        };
        futures::join!(heal, take_over);
    });
}

/// The holder's write has been let through, and is on no disk but that of its home, node 0. Gives the fault that keeps it there.
async fn write_halfway(sim: &Sim, holder: &Client) -> u64 {
    lock(holder, "lock").await;
    let uncopied = sim.world().lose(
        |_, _, message| matches!(message, Message::Copy { run, .. } if run.lane.author() == node(0, 0)),
    );
    assert!(sim.within(ms(50), holder.put("f", "halfway")).await.is_none());
    uncopied
}

#[test]
fn a_write_that_was_on_its_way_when_its_holder_and_node_fell_silent_does_not_show_behind_the_next_holder() {
    for (restarts, is_kept) in [(false, true), (true, true), (true, false)] {
        case(&[THREE], async move |sim| {
            let (holder, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
            let uncopied = write_halfway(sim, &holder).await;
            match restarts {
                true => sim.world().end_process(node(0, 0), Crash::PowerLoss),
                false => sim.world().set_paused(node(0, 0), true),
            }
            holder.kill();
            sim.world().heal([uncopied]);
            let heal = async {
                sim.sleep(LEASE * 3).await;
                sim.heal_everything();
                if is_kept {
                    keep_tails(sim);
                }
                sim.sleep(SOON * 2).await;
            };
            let take_over = async {
                lock(&rival, "lock").await;
                text(&rival, "f").await
            };
            // A node discards what it never sealed. One that starts needs a proof for that.
            let expected = (restarts && is_kept).then_some("halfway");
            assert_eq!(futures::join!(heal, take_over).1.as_deref(), expected);
            assert_eq!(read(sim, node(0, 0), "f").await.as_deref(), expected);
        });
    }
}

#[test]
fn a_holder_that_has_sent_its_write_elsewhere_hands_on_the_lock_without_its_dead_node() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        write_halfway(sim, &holder).await;
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        unlock(&holder, "lock").await.unwrap();
        assert!(!is_busy(&rival, "lock").await);
        assert_eq!(text(&rival, "f").await.unwrap(), "halfway");
    });
}

#[test]
fn when_a_whole_site_restarts_with_a_node_dead_its_holders_are_refused_and_locks_wait_for_an_operator() {
    case(&[THREE], async |sim| {
        let holder = open(sim, node(0, 0)).await;
        lock(&holder, "lock").await;
        holder.put("f", "before").await.unwrap();
        (0..3).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
        (0..2).for_each(|number| sim.world().start(node(0, number)));
        sim.sleep(SOON * 2).await;
        let (rival, name) = (open(sim, node(0, 1)).await, Path::file("f").unwrap());
        assert!(matches!(rival.session.try_lock(key("lock"), ALL).await, Err(Error::Unavailable(_))));
        assert!(matches!(rival.session.claim("new").await, Err(Error::Unavailable(_))));
        // Look-ups, removals and renames go on.
        rival.session.await_announced(&name).await.unwrap();
        rival.session.reserve(&name).await.unwrap().release().await.unwrap();
        assert!(sim.vouch(SiteId(0)).await);
        lock(&rival, "lock").await;
        assert_eq!(text(&rival, "f").await.unwrap(), "before");
        assert_eq!(holder.put("f", "after").await, Err(Error::LockLost));
    });
}

/// The operator's word is true, and yet the name's only copies are on the absent nodes.
#[test]
fn a_name_has_one_creator_after_a_vouch_beside_two_absent_nodes() {
    for is_one_removed in [false, true] {
        case(&[Shape::of(5)], async move |sim| {
            let (creator, absent) = (open(sim, node(0, 4)).await, [node(0, 3), node(0, 4)]);
            let claim = creator.session.claim("new").await.unwrap();
            let apart = sim.world().lose(move |from, to, message| {
                absent.contains(&from) != absent.contains(&to) && !matches!(message, Message::Locks(_))
            });
            creator.put("new", "first").await.unwrap();
            (0..5).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
            creator.kill();
            drop(claim);
            sim.world().heal([apart]);
            (0..3).for_each(|number| sim.world().start(node(0, number)));
            sim.sleep(SOON * 2).await;
            let rival = open(sim, node(0, 0)).await;
            let look = rival.session.await_closed(&Path::file("new").unwrap()).await;
            assert!(matches!(look, Err(Error::Unavailable(_))), "a look passes a closed file by: {look:?}");
            rival.session.vouch().await.unwrap();
            if is_one_removed {
                sim.set_state(absent[0], MemberState::Removed).await;
            }
            assert_eq!(text(&rival, "new").await, None);
            assert!(matches!(rival.session.claim("new").await, Err(Error::Unavailable(_))));
            sim.world().start(absent[1]);
            sim.sleep(LEASE * 2).await;
            assert!(matches!(rival.session.claim("new").await, Err(Error::Exists(_))));
        });
    }
}

/// Takes the lock and reads `f`, while all faults heal after a few leases.
async fn read_as_next_holder(sim: &Sim, home: NodeId) -> Option<String> {
    let heal = async {
        sim.sleep(LEASE * 3).await;
        sim.heal_everything();
    };
    let take_over = async {
        let rival = open(sim, home).await;
        lock(&rival, "lock").await;
        text(&rival, "f").await
    };
    futures::join!(heal, take_over).1
}

#[test]
fn a_write_that_a_power_cut_left_on_one_disk_does_not_show_behind_the_next_holder() {
    for is_kept in [true, false] {
        case(&[THREE], async move |sim| {
            let holder = open(sim, node(0, 0)).await;
            // Its partner then has a term, and forgets that in the power cut.
            if is_kept {
                holder.put("earlier", "acknowledged").await.unwrap();
            }
            let uncopied = write_halfway(sim, &holder).await;
            holder.kill();
            (0..3).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
            sim.world().heal([uncopied]);
            (1..3).for_each(|number| sim.world().start(node(0, number)));
            sim.sleep(SOON * 2).await;
            let expected = is_kept.then_some("halfway");
            assert_eq!(read_as_next_holder(sim, node(0, 1)).await.as_deref(), expected);
            sim.sleep(SOON * 2).await;
            assert_eq!(text(&open(sim, node(0, 1)).await, "f").await.as_deref(), expected);
        });
    }
}

/// Notes the nodes that get a copy of what `home` writes from now on, and itself.
fn note_disks(sim: &Sim, home: NodeId) -> Rc<RefCell<Vec<NodeId>>> {
    let disks = Rc::new(RefCell::new(vec![home]));
    let noted = disks.clone();
    sim.world().lose(move |from, to, message| {
        noted.borrow_mut().extend((from == home && matches!(message, Message::Copy { .. })).then_some(to));
        false
    });
    disks
}

#[test]
fn the_next_holder_waits_for_a_dead_ones_write_whose_two_disks_are_down() {
    case(&[Shape::of(5)], async |sim| {
        let (holder, disks) = (open(sim, node(0, 3)).await, note_disks(sim, node(0, 3)));
        lock(&holder, "lock").await;
        keep_unpublished(sim, node(0, 3));
        holder.put("f", "synced").await.unwrap();
        sim.sleep(ms(20)).await;
        holder.kill();
        let (dead, nodes) = (disks.borrow().clone(), sim.world().nodes());
        let (dead, rest): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|it| dead.contains(it));
        dead.into_iter().for_each(|node| sim.world().end_process(node, Crash::PowerLoss));
        sim.sleep(SOON).await;
        assert!(!is_busy(&open(sim, rest[0]).await, "other").await);
        assert_eq!(read_as_next_holder(sim, rest[0]).await.as_deref(), Some("synced"));
    });
}

#[test]
fn locks_work_and_stay_held_when_a_node_restarts_while_another_of_four_or_five_is_dead() {
    for size in [4, 5] {
        case(&[Shape::of(size)], async move |sim| {
            let holder = open(sim, node(0, 0)).await;
            let names: Vec<_> = (0..10).map(|number| format!("held{number}")).collect();
            join_all(names.iter().map(|name| lock(&holder, name))).await;
            sim.world().end_process(node(0, size - 1), Crash::PowerLoss);
            restart_with(sim, node(0, 1), None);
            sim.sleep(SOON).await;
            let client = open(sim, node(0, 1)).await;
            for name in &names {
                assert!(is_busy(&client, name).await && !is_busy(&client, &format!("free/{name}")).await);
            }
            holder.put("f", "still mine").await.unwrap();
        });
    }
}

#[test]
fn a_creation_that_waits_for_an_absent_node_names_it() {
    case(&[THREE], async |sim| {
        (0..3).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
        (0..2).for_each(|number| sim.world().start(node(0, number)));
        sim.sleep(SOON * 2).await;
        let client = open(sim, node(0, 1)).await;
        let reading = async {
            for _ in 0..70 {
                sim.sleep(ms(100)).await;
                client.get("f").await.unwrap();
            }
        };
        let error = futures::join!(client.session.claim("new"), reading).0.err().unwrap().to_string();
        assert!(error.contains("s0-2"), "{error}");
    });
}

#[test]
fn an_idle_holder_keeps_its_lock_while_each_node_restarts_as_soon_as_the_status_allows() {
    case(&[THREE, THREE], async |sim| {
        let holder = open(sim, node(0, 0)).await;
        lock(&holder, "lock").await;
        holder.stop_for(LEASE / 2);
        for (victim, disk) in back_up(sim, 0) {
            restart_with(sim, victim, Some(disk));
            sim.sleep(ms(300)).await;
            let is_ready = async || match sim.status_of(SiteId(0)).await? {
                status if status.nodes.iter().all(|node| node.up && !node.in_doubt) => Ok(()),
                status => Err(format!("{status:?}")),
            };
            sim.insist("a restart", is_ready).await;
        }
        assert!(is_busy(&open(sim, node(0, 1)).await, "lock").await);
        sim.sleep(LEASE / 2).await;
        holder.put("f", "still mine").await.unwrap();
    });
}

#[test]
fn locks_stay_held_when_their_voter_groups_grow_beside_a_silent_node() {
    for added in 1..=3 {
        case(&[THREE], async move |sim| {
            let (holder, rival) = (open(sim, node(0, 1)).await, open(sim, node(0, 2)).await);
            let names: Vec<_> = (0..12).map(|number| format!("lock{number}")).collect();
            join_all(names.iter().map(|name| lock(&holder, name))).await;
            match added {
                1 => sim.world().end_process(node(0, 0), Crash::PowerLoss),
                // The two others are too few for a larger site to catch up from.
                _ => drop(sim.world().lose(|from, to, it| {
                    matches!(it, Message::Locks(_)) && [from, to].contains(&node(0, 0))
                })),
            }
            sim.sleep(SOON).await;
            let grow = |topology: &mut plait_model::Topology| {
                let nodes = &mut topology.sites[0].nodes;
                *nodes = Shape::of(3 + added).site(SiteId(0)).nodes;
            };
            sim.reconfigure(grow).await;
            sim.sleep(LEASE * 3).await;
            assert!(join_all(names.iter().map(|name| is_busy(&rival, name))).await.iter().all(|&busy| busy));
            holder.put("f", "still mine").await.unwrap();
        });
    }
}

#[test]
fn without_a_majority_nothing_is_granted_and_only_holders_cannot_write() {
    case(&[Shape::of(5)], async |sim| {
        let (holder, plain) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        lock(&holder, "lock").await;
        (2..5).for_each(|number| sim.world().set_paused(node(0, number), true));
        assert!(matches!(plain.session.claim("new").await, Err(Error::Unavailable(_))));
        assert!(holder.put("guarded", "1").await.is_err());
        plain.put("plain", "2").await.unwrap();
    });
}

#[test]
fn each_name_has_one_creator_at_a_site_and_asks_only_its_voter_group() {
    case(&[Shape::of(30)], async |sim| {
        let clients = join_all([0, 9, 21].map(|home| open(sim, node(0, home)))).await;
        let create = async |client: &Client, name: &str| match client.session.claim(name).await {
            Ok(claim) => client.put(name, "mine").await.and(claim.release().await).map(|()| 1).unwrap(),
            Err(Error::Exists(_)) => 0,
            Err(error) => panic!("{error}"),
        };
        for name in (0..60).map(|number| format!("f{number}")) {
            assert_eq!(join_all(clients.iter().map(|it| create(it, &name))).await.iter().sum::<u32>(), 1);
        }
        sim.sleep(SOON).await;
        let asked = note_voters(sim);
        assert_eq!(create(&clients[0], "last").await, 1);
        assert!((4..=5).contains(&asked.borrow().len()), "{asked:?}");
    });
}

#[test]
fn a_release_that_voters_hear_of_from_a_renewal_hands_over_the_writes_too() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 2)).await);
        lock(&holder, "lock").await;
        let unpublished = keep_unpublished(sim, node(0, 0));
        holder.put("f", "written").await.unwrap();
        let lost = sim.world().lose(|from, to, it| {
            from != to && matches!(it, Message::Locks(_)) && format!("{it:?}").contains("wrote: Some")
        });
        let heal = async {
            sim.sleep(ms(5000)).await;
            sim.world().heal([unpublished, lost]);
        };
        let take_over = async {
            lock(&rival, "lock").await;
            text(&rival, "f").await
        };
        assert_eq!(futures::join!(unlock(&holder, "lock"), heal, take_over).2.as_deref(), Some("written"));
    });
}

#[test]
fn a_site_token_has_the_unpublished_write_of_a_dead_node_and_fails_without_two() {
    case(&[Shape::of(5), THREE], async |sim| {
        let (writer, driver) = (open(sim, node(0, 0)).await, open(sim, node(0, 4)).await);
        let unpublished = keep_unpublished(sim, node(0, 0));
        writer.put("f", "acknowledged").await.unwrap();
        writer.kill();
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.world().set_paused(node(0, 1), true);
        assert!(matches!(driver.session.site_token(SOON * 2).await, Err(Error::Unavailable(_))));
        sim.world().set_paused(node(0, 1), false);
        assert!(matches!(driver.session.flush_site(SOON).await, Err(Error::Flush(_))));
        sim.world().heal([unpublished]);
        driver.session.flush_site(SOON * 3).await.unwrap();
        sim.world().destroy_site(SiteId(0));
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "acknowledged");
    });
}

#[test]
fn a_site_token_does_not_wait_for_a_batch_that_a_full_node_cannot_seal() {
    case(&[THREE], async |sim| {
        let (writer, driver) = (open(sim, node(0, 0)).await, open(sim, node(0, 2)).await);
        writer.put("f", "acknowledged").await.unwrap();
        sim.world().change(node(0, 0), |it| it.fullness = plait_sim::Fullness::Wholly);
        writer.put("g", "stored elsewhere").await.unwrap();
        driver.site_token(SOON).await.unwrap();
    });
}

#[test]
fn a_site_token_does_not_wait_for_a_rename_that_was_never_finished() {
    case(&[THREE], async |sim| {
        let (writer, driver) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        fill_large_dir(&writer, "old").await;
        sim.sleep(SOON).await;
        let stalled = sim.world().lose(|_, _, message| {
            matches!(message, Message::Copy { run, .. } | Message::Shipped { run, .. } if run.lane.is_bulk() && run.start > 0)
        });
        sim.within(ms(100), writer.rename("old", "new")).await;
        writer.kill();
        restart_with(sim, node(0, 0), None);
        sim.world().heal([stalled]);
        driver.session.site_token(SOON * 2).await.unwrap();
        let cut = sim.world().node(node(0, 1)).unwrap().published().unwrap().clone();
        assert!(cut.lanes.values().any(|lane| !lane.held.is_empty()));
    });
}

/// Notes the nodes that are asked about locks from now on.
fn note_voters(sim: &Sim) -> Rc<RefCell<BTreeSet<NodeId>>> {
    let asked = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = asked.clone();
    sim.world().lose(move |_, to, message| {
        noted.borrow_mut().extend(is_ask(message).then_some(to));
        false
    });
    asked
}

fn is_ask(message: &Message) -> bool {
    matches!(message, Message::Locks(LockMessage::Asks(_)))
}

#[test]
fn a_vote_from_before_a_restart_counts_for_no_grant() {
    case(&[Shape::of(6)], async |sim| {
        let (asked, nodes) = (note_voters(sim), sim.world().nodes_of(SiteId(0)));
        for &home in &nodes {
            open(sim, home).await.session.test_lock(key("lock"), ALL).await.unwrap();
            sim.sleep(ms(300)).await;
        }
        let (voter_group, outside): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|&it| asked.borrow().contains(it));
        let (&[a, b, restarted, c, d], &[home]): (&[NodeId], &[NodeId]) = (&voter_group, &outside) else {
            panic!()
        };
        let (late, rest) = ([a, b], [c, d]);
        let (first, second) = (open(sim, home).await, open(sim, c).await);
        let from_first =
            sim.world().lose(move |from, to, it| is_ask(it) && from == home && late.contains(&to));
        let others = sim.world().lose(move |from, to, it| {
            is_ask(it) && ((from == home && rest.contains(&to)) || (from == c && late.contains(&to)))
        });
        let overtake = async {
            sim.sleep(ms(50)).await;
            restart_with(sim, restarted, Some(back_up(sim, 0).swap_remove(restarted.number.into()).1));
            lock(&second, "lock").await;
            sim.world().heal([from_first]);
            sim.sleep(ms(500)).await;
            sim.world().heal([others]);
        };
        assert!(futures::join!(is_busy(&first, "lock"), overtake).0);
    });
}

#[test]
fn locks_stay_held_when_their_voter_groups_change() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 1)).await, open(sim, node(0, 2)).await);
        let names: Vec<_> = (0..12).map(|number| format!("lock{number}")).collect();
        join_all(names.iter().map(|name| lock(&holder, name))).await;
        for step in 0..5 {
            if step == 4 {
                assert!(sim.drain(node(0, 0)).await)
            } else {
                sim.add_node(SiteId(0)).await
            }
            assert!(join_all(names.iter().map(|name| is_busy(&rival, name))).await.iter().all(|&busy| busy));
            holder.write("log", append("line")).await.unwrap();
        }
    });
}

#[test]
fn a_lock_that_a_bare_majority_granted_outlasts_the_removal_of_one_of_them() {
    for size in [3, 4, 5, 6] {
        case(&[Shape::of(size)], async move |sim| {
            let (holder, rival) = (open(sim, node(0, 1)).await, open(sim, node(0, 1)).await);
            assert!(sim.drain(node(0, 0)).await);
            let (first, deaf) = (std::cell::Cell::new(None), 2..2 + (size.min(5) - 1) / 2);
            sim.world().lose(move |_, to, it| match it {
                Message::Locks(LockMessage::Asks(asks)) if deaf.contains(&to.number) => {
                    first.set(first.get().or(Some(asks[0].voter_groups)));
                    first.get() == Some(asks[0].voter_groups)
                }
                _ => false,
            });
            let names: Vec<_> = (0..12).map(|number| format!("lock{number}")).collect();
            join_all(names.iter().map(|name| lock(&holder, name))).await;
            sim.set_state(node(0, 0), plait_model::topology::MemberState::Removed).await;
            holder.put("f", "still mine").await.unwrap();
            assert!(join_all(names.iter().map(|name| is_busy(&rival, name))).await.iter().all(|&busy| busy));
        });
    }
}

#[test]
fn a_name_stays_taken_when_its_voter_group_changes_while_both_disks_of_its_write_are_cut_off() {
    case(&[Shape::of(12)], async |sim| {
        let (home, names) = (node(0, 11), [0, 1, 2, 3, 4, 5].map(|number| format!("name{number}")));
        let creator = open(sim, home).await;
        let claims = join_all(names.iter().map(|name| creator.session.claim(name))).await;
        let (unpublished, disks) = (keep_unpublished(sim, home), note_disks(sim, home));
        for (name, claim) in names.iter().zip(claims) {
            creator.put(name, "first").await.unwrap();
            claim.unwrap().release().await.unwrap();
        }
        creator.kill();
        let (apart, rest): (Vec<_>, Vec<_>) =
            sim.world().nodes().into_iter().partition(|node| disks.borrow().contains(node));
        let split = sim.world().cut(&apart, &rest);
        sim.sleep(ms(1500)).await;
        sim.add_node(SiteId(0)).await;
        let rival = open(sim, rest[0]).await;
        assert!(
            join_all(names.iter().map(|name| rival.session.claim(name))).await.iter().all(Result::is_err)
        );
        sim.world().heal(split.into_iter().chain([unpublished]));
        sim.sleep(SOON).await;
        for name in &names {
            assert!(matches!(rival.session.claim(name).await, Err(Error::Exists(_))));
        }
    });
}

#[test]
fn a_node_that_missed_an_expiry_does_not_revive_the_holder_through_one_that_restarts() {
    case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, node(0, 2)).await, open(sim, node(0, 0)).await);
        lock(&holder, "lock").await;
        sim.sleep(SOON).await;
        let ignore = |deaf: u16| {
            sim.world().lose(move |from, to, message| {
                matches!(message, Message::Locks(_)) && [from, to].contains(&node(0, deaf))
            })
        };
        let unaware = ignore(2);
        holder.stop_for(LEASE * 4);
        lock(&rival, "lock").await;
        rival.put("f", "rival").await.unwrap();
        rival.kill();
        ignore(0);
        sim.world().heal([unaware]);
        restart_with(sim, node(0, 1), None);
        sim.sleep(ms(1000)).await;
        drop(open(sim, node(0, 2)).await.session.test_lock(key("lock"), ALL).await);
        sim.sleep(LEASE * 3).await;
        assert!(holder.put("f", "stale").await.is_err());
        sim.heal_everything();
        sim.sleep(SOON * 2).await;
        assert_eq!(read(sim, node(0, 1), "f").await.unwrap(), "rival");
    });
}

#[test]
fn a_creator_that_was_stopped_past_its_lease_never_replaces_the_next() {
    for stamps_first in [true, false] {
        case(&[THREE], async move |sim| {
            let (slow, next) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
            let claim = slow.session.claim("f").await.unwrap();
            slow.stop_before_writing(LEASE * 2);
            let late = async {
                if !stamps_first {
                    slow.stop_for(LEASE * 2);
                    sim.sleep(LEASE * 2).await;
                }
                slow.put("f", "slow").await.and(claim.release().await)
            };
            let take_over = async {
                sim.sleep(LEASE).await;
                let claim = next.session.claim("f").await?;
                next.put("f", "next").await.and(claim.release().await)
            };
            let (late, taken) = futures::join!(late, take_over);
            assert!(late.is_err() && taken.is_ok(), "{late:?}, {taken:?}");
            sim.sleep(LEASE * 2).await;
            assert_eq!(read(sim, node(0, 2), "f").await.unwrap(), "next");
        });
    }
}

#[test]
fn a_session_with_all_the_locks_that_it_may_have_removes_a_file() {
    unsettled_case(&[THREE], async |sim| {
        let (holder, name) = (open(sim, node(0, 0)).await, Path::file("f").unwrap());
        holder.put("f", "data").await.unwrap();
        let names: Vec<_> = (0..MOST_LOCKS).map(|number| format!("lock{number}")).collect();
        for names in names.chunks(512) {
            join_all(names.iter().map(|name| lock(&holder, name))).await;
        }
        assert!(matches!(holder.session.try_lock(key("one more"), ALL).await, Err(Error::Invalid(_))));
        let claim = holder.session.reserve(&name).await.unwrap();
        sim.sleep(ms(200)).await;
        holder.write("f", Effect::Delete).await.unwrap();
        claim.release().await.unwrap();
        assert_eq!(text(&holder, "f").await, None);
    });
}
