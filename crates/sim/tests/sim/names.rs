//! Changes of name under claims, which are ordered with renames of the directories above.

mod commits;
mod looks;
mod present;

use futures::future::join;
use plait_client::Error;
use plait_model::{Path, SiteId};
use plait_protocol::wire::peer::Message;
use plait_sim::node;

use crate::restarts::restart_site;
use crate::*;

async fn files_below(client: &Client, top: &str) -> Vec<String> {
    client.session.await_site().await.unwrap();
    let found = client.list(&client.session.latest(), top, true).await.unwrap();
    let name = |path: &[u8]| String::from_utf8_lossy(&path[top.len() + 1..]).into();
    found.iter().map(|stat| name(stat.path.as_bytes())).collect()
}

/// A session that has renamed `d/from/f` or its directory, and how long that took.
async fn after_a_rename(sim: &Sim, from: &str, to: &str) -> (Client, Duration) {
    publish(sim, node(0, 0), "d/from/f", "data").await;
    let (client, began) = (open(sim, node(0, 0)).await, sim.now());
    client.mv(from, to).await.unwrap();
    (client, sim.now() - began)
}

#[test]
fn a_file_that_leaves_a_directory_does_not_move_with_it_even_in_a_partition() {
    case(&[THREE, THREE], async |sim| {
        let (one, other) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        sim.world().isolate(SiteId(0));
        let mut outcomes = Vec::new();
        for step in 0..30 {
            let at = |name: &str| format!("{step}/{name}");
            publish(sim, node(0, 0), &at("todo/other"), "data").await;
            publish(sim, node(0, 0), &at("todo/sub/task"), "data").await;
            let moving = async {
                sim.sleep(ms(3)).await;
                one.mv(&at("todo"), &at("later")).await.unwrap();
            };
            let taking = async {
                sim.sleep(Duration::from_micros(300) * step).await;
                other.mv(&at("todo/sub/task"), &at("taken")).await
            };
            let task = match join(moving, taking).await.1 {
                Ok(()) => "taken",
                Err(Error::NotFound(_)) => "later/sub/task",
                Err(error) => panic!("{error}"),
            };
            assert_eq!(files_below(&one, &step.to_string()).await, ["later/other", task]);
            outcomes.push(task);
        }
        assert_ne!(outcomes.first(), outcomes.last());
    });
}

/// The oracle checks that the put never shows without the rename.
#[test]
fn no_write_passes_an_interrupted_rename_that_its_caller_has_given_up() {
    for step in 0..40 {
        case(&[THREE, THREE], async move |sim| {
            let (client, usual) = after_a_rename(sim, "d/from/f", "d/to/f").await;
            sim.within(usual * step / 32, client.mv("d/to/f", "d/from/f")).await;
            let queued = client.start("later", Effect::Put("data".into())).await.unwrap();
            restart_site(sim, SiteId(0));
            assert!(queued.acknowledged().await.err().is_none_or(|error| error.is_ended()));
            assert_eq!(files_below(&open(sim, node(0, 1)).await, "d").await.len(), 1);
        });
    }
}

#[test]
fn claims_take_no_longer_deep_in_a_tree_that_others_are_changing() {
    case(&[THREE], async |sim| {
        let (one, other) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        let time = async |dir: &str| {
            let began = sim.now();
            for number in 0..100 {
                one.session.claim(format!("{dir}{number}")).await.unwrap().release().await.unwrap();
            }
            sim.now() - began
        };
        time("first").await;
        let (top, _held) = (time("").await, other.session.claim("a/b/c/d/held").await.unwrap());
        let deep = time("a/b/c/d/").await;
        assert!(deep < top * 3 / 2, "{deep:?} against {top:?}");
    });
}

#[test]
fn a_dead_claim_holds_up_a_rename_above_it_for_a_lease_and_no_other_change() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "d/f", "data").await;
        let (dead, client) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        let _claim = dead.session.claim("d/new").await.unwrap();
        dead.kill();
        let began = sim.now();
        client.mv("d/f", "d/g").await.unwrap();
        assert!(sim.now() < began + ms(1000));
        assert!(matches!(client.mv("d", "e").await, Err(Error::Unavailable(_))));
        client.mv("d", "e").await.unwrap();
        assert!((began + ms(9000)..began + ms(15_000)).contains(&sim.now()));
    });
}

#[test]
fn a_rename_takes_an_append_along_or_its_writer_finds_the_rename() {
    case(&[THREE], async |sim| {
        let (renamer, writer) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        for (from, to, target) in [("d/f", "d/g", "d/g"), ("d", "e", "e/f")] {
            let mut outcomes = Vec::new();
            for step in 0..60 {
                let at = |name: &str| format!("{}-{step}/{name}", from.len());
                let file = at("d/f");
                publish(sim, node(0, 0), &file, "").await;
                sees(sim, &writer, &file, "").await;
                let born = writer.session.latest().stat(&file).await.unwrap().lineage.born.unwrap();
                let moving = async {
                    sim.sleep(ms(8)).await;
                    renamer.mv(&at(from), &at(to)).await.unwrap();
                };
                let appending = async {
                    sim.sleep(Duration::from_micros(300) * step).await;
                    writer.write(&file, Effect::ToFile(born, append("line").into())).await.unwrap();
                    writer.session.meet_renames(&Path::file(&file).unwrap()).await.unwrap();
                    writer.get(&file).await.unwrap().is_some()
                };
                let is_confirmed = join(moving, appending).await.1;
                assert!(!is_confirmed || renamer.get(&at(target)).await.unwrap().unwrap() == "line");
                outcomes.push(is_confirmed);
            }
            assert!(outcomes.contains(&true) && outcomes.contains(&false));
        }
    });
}

#[test]
fn a_rename_that_is_sent_after_its_claim_has_passed_to_another_makes_no_second_copy() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "d/task", "data").await;
        let (slow, other) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        slow.stop_before_writing(ms(14_000));
        let taking = async {
            sim.sleep(ms(11_000)).await;
            other.mv("d/task", "d/taken").await.unwrap();
        };
        assert!(join(slow.mv("d/task", "d/late"), taking).await.0.is_err());
        sim.sleep(ms(5000)).await;
        assert_eq!(files_below(&other, "d").await, ["taken"]);
    });
}

/// Renames while the renamer and its node's batches stand still for longer than a lease, and `meanwhile` has its turn.
/// A node that `is_cut_off` stays so until that has ended. Otherwise its batches go on after two seconds.
async fn held_up(
    sim: &Sim,
    (from, to): (&str, &str),
    is_cut_off: bool,
    meanwhile: impl Future<Output = ()>,
) -> Result<(), Error> {
    let (home, slow) = (node(0, 0), open(&sim.with_timeout(ms(30_000)), node(0, 0)).await);
    let uncopied = sim
        .world()
        .lose(move |_, _, it| matches!(it, Message::Copy { run, .. } if run.lane.author() == home));
    let stopping = async {
        sim.sleep(ms(100)).await;
        slow.stop_for(ms(14_000));
        let cut = is_cut_off.then(|| sim.world().cut(&[home], &[node(0, 1), node(0, 2)]));
        sim.sleep(ms(11_000)).await;
        if let Some([there, back]) = cut {
            meanwhile.await;
            sim.world().heal([uncopied, there, back]);
        } else {
            let healing = async {
                sim.sleep(ms(2000)).await;
                sim.world().heal([uncopied]);
            };
            join(meanwhile, healing).await;
        }
    };
    join(slow.mv(from, to), stopping).await.0
}

#[test]
fn the_next_holder_of_a_name_sees_a_rename_that_was_held_up_at_a_node_in_reach() {
    for (from, to, moved) in [("d/task", "d/late", "d/late"), ("d", "late", "late/task")] {
        for rival in ["rename", "removal", "creation"] {
            case(&[THREE], async move |sim| {
                publish(sim, node(0, 0), "d/task", "data").await;
                let other = open(sim, node(0, 1)).await;
                let taking = async {
                    if rival == "rename" {
                        assert!(matches!(other.mv("d/task", "taken").await, Err(Error::NotFound(_))));
                    } else if rival == "removal" {
                        let claim = other.session.reserve(&Path::file("d/task").unwrap()).await.unwrap();
                        assert_eq!(text(&other, "d/task").await, None);
                        claim.release().await.unwrap();
                    } else {
                        assert!(matches!(other.session.claim(moved).await, Err(Error::Exists(_))));
                    }
                };
                assert_eq!(held_up(sim, (from, to), false, taking).await, Ok(()), "{from} against {rival}");
                assert_eq!(text(&other, moved).await.unwrap(), "data");
                assert_eq!(text(&other, "taken").await, None);
            });
        }
    }
}

#[test]
fn a_rename_that_is_held_up_past_its_claim_succeeds_only_if_nobody_came_between() {
    for (from, to) in [("d/task", "d/late"), ("d", "late")] {
        for rival in ["none", "rename", "removal"] {
            case(&[THREE], async move |sim| {
                publish(sim, node(0, 0), "d/first", "data").await;
                publish(sim, node(0, 0), "d/task", "data").await;
                let other = open(sim, node(0, 1)).await;
                let taking = async {
                    if rival == "rename" {
                        other.mv("d/task", "taken").await.unwrap();
                    } else if rival == "removal" {
                        let claim = other.session.reserve(&Path::file("d/task").unwrap()).await.unwrap();
                        assert!(other.get("d/task").await.unwrap().is_some());
                        other.write("d/task", Effect::Delete).await.unwrap();
                        claim.release().await.unwrap();
                    }
                };
                let outcome = held_up(sim, (from, to), true, taking).await;
                // A directory's rename is planned again, without what the rival took.
                assert_eq!(
                    outcome.is_ok(),
                    rival == "none" || from == "d",
                    "{from} against {rival}: {outcome:?}"
                );
                sim.settle().await;
                let moved = read(sim, node(0, 1), if from == "d" { "late/task" } else { to }).await;
                assert_eq!(moved.is_some(), rival == "none", "{from} against {rival}");
            });
        }
    }
}

/// Its node and a partner seal it while they are cut off, so it is not given up.
#[test]
fn a_rename_that_two_cut_off_nodes_have_sealed_fails_if_another_took_its_file() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        let (rack, rest) = ([0, 2].map(|it| node(0, it)), [1, 3, 4].map(|it| node(0, it)));
        publish(sim, rack[0], "task", "data").await;
        let patient = sim.with_timeout(ms(30_000));
        let (slow, other) = (open(&patient, rack[0]).await, open(&patient, rest[0]).await);
        let uncopied =
            sim.world().lose(move |from, _, it| from == rack[0] && matches!(it, Message::Copy { .. }));
        let taking = async {
            sim.sleep(ms(100)).await;
            slow.stop_for(ms(20_000));
            let apart = sim.world().cut(&rack, &rest);
            sim.world().heal([uncopied]);
            sim.sleep(ms(11_000)).await;
            other.mv("task", "taken").await.unwrap();
            sim.world().heal(apart);
        };
        let outcome = join(slow.mv("task", "late"), taking).await.0;
        assert!(
            matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("was held up")),
            "{outcome:?}"
        );
    });
}

#[test]
fn a_rename_that_is_held_up_past_its_claim_comes_after_the_creation_of_its_target() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "task", "data").await;
        let other = open(sim, node(0, 1)).await;
        let creating = async {
            let claim = other.session.claim("late").await.unwrap();
            other.put("late", "theirs").await.unwrap();
            claim.release().await.unwrap();
        };
        assert_eq!(held_up(sim, ("task", "late"), true, creating).await, Ok(()));
        sim.settle().await;
        assert_eq!(read(sim, node(0, 1), "late").await.as_deref(), Some("data"));
        assert_eq!(read(sim, node(0, 1), "task").await, None);
    });
}

#[test]
fn a_rename_that_loses_its_claim_keeps_its_place_before_the_writes_that_follow_it() {
    case(&[THREE, THREE], async |sim| {
        let client = open(&sim.with_timeout(ms(30_000)), node(0, 0)).await;
        for step in 0..8 {
            let (from, to) = (format!("d/{step}.tmp"), format!("d/{step}"));
            client.put(&from, "put ").await.unwrap();
            let appending = async {
                let queued = client.start(&to, append("tail")).await.unwrap();
                sim.sleep(Duration::from_micros(400) * step).await;
                restart_site(sim, SiteId(0));
                queued.acknowledged().await
            };
            assert_eq!(join(client.mv(&from, &to), appending).await, (Ok(()), Ok(())));
            assert_eq!(text(&client, &to).await.unwrap(), "put tail");
            assert_eq!(text(&client, &from).await, None);
        }
    });
}
