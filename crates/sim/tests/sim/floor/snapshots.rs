//! Snapshots that the floor has passed.

use super::*;

#[test]
fn a_snapshot_outlasts_the_floor_and_every_restart_until_it_is_deleted() {
    case(&[BRIEF, BRIEF], async |sim| {
        let arden = open(sim, node(0, 0)).await;
        arden.put("f", "v1").await.unwrap();
        arden.session.create_snapshot("first").await.unwrap();
        publish(sim, node(0, 0), "f", "v2").await;
        floor_passes(sim, node(0, 0)).await;
        let nodes = sim.world().nodes();
        nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
        sim.world().replace_disk(node(1, 0), None);
        nodes.iter().for_each(|&node| sim.world().start(node));
        publish(sim, node(1, 0), "f", "v3").await;
        floor_passes(sim, node(1, 0)).await;

        let brisk = open(sim, node(1, 0)).await;
        let first = brisk.session.snapshot("first").await.unwrap();
        assert_eq!(text_at(&first, "f").await.unwrap(), "v1");
        brisk.session.delete_snapshot("first").await.unwrap();
        assert!(matches!(brisk.session.snapshot("first").await, Err(Error::NoSnapshot(_))));
        brisk.session.publish().await.unwrap();
        floor_passes(sim, node(1, 0)).await;
        assert!(is_expired(text_at(&first, "f").await));
    });
}

#[test]
fn two_snapshots_that_get_one_name_at_once_both_stay() {
    case(&[BRIEF, BRIEF], async |sim| {
        let apart = sim.world().isolate(SiteId(0));
        let clients = [open(sim, node(0, 0)).await, open(sim, node(1, 0)).await];
        for (client, data) in clients.iter().zip(["earlier", "later"]) {
            client.put("f", data).await.unwrap();
            client.session.create_snapshot("s").await.unwrap();
            client.put("f", "overwritten").await.unwrap();
        }
        sim.world().heal(apart);
        sim.sleep(AGES).await;
        let other = open(sim, node(0, 0)).await.session;
        assert!(matches!(other.snapshot("s").await, Err(Error::Invalid(_))));
        assert!(matches!(other.delete_snapshot("s").await, Err(Error::Invalid(_))));
        for (Client { session, .. }, own) in clients.iter().zip(["earlier", "later"]) {
            assert_eq!(text_at(&session.snapshot("s").await.unwrap(), "f").await.unwrap(), own);
            let names: Vec<_> = session.snapshots().await.unwrap().into_iter().map(|it| it.name).collect();
            assert!(names.len() == 2 && names.iter().all(|name| name.starts_with("s~")), "{names:?}");
            for (name, data) in names.iter().zip(["earlier", "later"]) {
                assert_eq!(text_at(&session.snapshot(name).await.unwrap(), "f").await.unwrap(), data);
            }
            assert!(matches!(session.create_snapshot("s").await, Err(Error::SnapshotExists(_))));
        }
    });
}

#[test]
fn a_late_list_of_snapshots_does_not_stop_the_floor() {
    case(&[Shape { shards: 1, ..BRIEF }], async |sim| {
        let (cutter, answers) = (node(0, 2), Rc::new(RefCell::new(BTreeMap::new())));
        let held = answers.clone();
        let unanswered = sim.world().lose(move |from, to, message| match message {
            Message::Answered { id, .. } if to == cutter => {
                held.borrow_mut().insert(*id, (from, message.clone()));
                true
            }
            _ => false,
        });
        publish(sim, node(0, 0), "f", "bytes").await;
        assert!(sim.comes_true(SOON, |_| answers.borrow().len() == 1).await);
        // A new topology makes the cutter ask afresh, while its first question is still open.
        sim.reconfigure(|_| {}).await;
        assert!(sim.comes_true(SOON, |_| answers.borrow().len() == 2).await);
        sim.world().heal([unanswered]);
        for (from, answer) in answers.take().into_values().rev() {
            sim.world().deliver_late(from, cutter, answer);
        }
        floor_passes(sim, node(0, 0)).await;
    });
}

#[test]
fn a_cutter_sends_only_the_snapshots_that_have_come_or_gone() {
    case(&[BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let keep = async |name: u32| {
            client.put("f", format!("{name}")).await.unwrap();
            client.session.create_snapshot(&format!("s{name}")).await.unwrap();
            client.put("f", "later").await.unwrap();
        };
        for name in 0..10 {
            keep(name).await;
        }
        floor_passes(sim, node(0, 0)).await;
        let sent = Rc::new(RefCell::new(Vec::new()));
        let noted = sent.clone();
        let watching = sim.world().lose(move |_, _, message| {
            if let Message::ToVoter(ToVoter::Revise { revision, .. }) = message {
                noted.borrow_mut().push(revision.retained.kept.len());
            }
            false
        });
        keep(10).await;
        floor_passes(sim, node(0, 0)).await;
        sim.world().end_process(node(0, 2), Crash::Kill);
        client.session.delete_snapshot("s3").await.unwrap();
        client.session.publish().await.unwrap();
        sim.sleep(AGES).await;
        sim.world().heal([watching]);
        assert_eq!(sent.take().into_iter().max(), Some(1));
        assert_eq!(sim.world().node(node(0, 0)).unwrap().retained().kept.len(), 10);
        assert_eq!(text_at(&client.session.snapshot("s4").await.unwrap(), "f").await.unwrap(), "4");
    });
}
