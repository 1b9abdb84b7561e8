//! Watches at a site with many shards, which ask few of them and still miss nothing.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use plait_client::Share;
use plait_model::query::Query;
use plait_protocol::wire::peer::Message;
use plait_sim::node;

use super::*;

/// The watchers' node, the last, holds no replica, so all of its questions are messages.
const MANY: Shape = Shape { shards: 8, ..Shape::of(17) };
const WATCHER: NodeId = node(0, 16);

/// Collects the shards that are asked for changes from now on.
fn note_asked(sim: &Sim) -> Rc<RefCell<BTreeSet<u16>>> {
    let asked = Rc::<RefCell<BTreeSet<_>>>::default();
    let noted = asked.clone();
    sim.world().lose(move |_, _, message| {
        if let Message::Query { shard, asks, .. } = message
            && asks.iter().any(|ask| matches!(ask.query, Query::Changes { .. }))
        {
            noted.borrow_mut().insert(shard.number);
        }
        false
    });
    asked
}

async fn fill(client: &Client, dir: &str) {
    for file in 0..40 {
        client.put(&format!("{dir}/{file}"), "data").await.unwrap();
    }
}

#[test]
fn a_watcher_of_a_folder_asks_only_the_shards_with_news_of_it() {
    case(&[MANY], async |sim| {
        let (writer, mut watcher) = (open(sim, node(0, 3)).await, open(sim, WATCHER).await.watch("d/quiet"));
        fill(&writer, "before").await;
        watcher.step(ms(500)).await.unwrap();
        let asked = note_asked(sim);
        fill(&writer, "d/busy").await;
        assert_eq!((watcher.step(ms(500)).await.unwrap(), asked.borrow().len()), (0, 0));
        for name in ["d/quiet/a/f", "d/quiet"] {
            writer.put(name, "data").await.unwrap();
            assert_eq!(watcher.step(SOON).await.unwrap(), 1);
        }
        assert!(asked.borrow().len() <= 3, "{asked:?}");
    });
}

#[test]
fn a_watcher_of_a_folder_misses_nothing_that_replicas_had_to_pull() {
    case(&[MANY], async |sim| {
        let (writer, reader) = (open(sim, node(0, 3)).await, open(sim, WATCHER).await);
        let deep = "a/b/c/d/e/f/g/h/i/j";
        let mut watchers = ["", "a", deep].map(|dir| reader.watch(dir));
        for watcher in &mut watchers {
            watcher.step(ms(100)).await.unwrap();
        }
        let mut sent = 0;
        sim.world().lose(move |_, _, message| {
            sent += u32::from(matches!(message, Message::Feed(_)));
            matches!(message, Message::Feed(_)) && sent % 7 == 0
        });
        for file in 0..20 {
            writer.put(&format!("{deep}/{file}"), "data").await.unwrap();
            for watcher in &mut watchers {
                assert_eq!(watcher.step(SOON).await.unwrap(), 1);
            }
        }
    });
}

#[test]
fn the_watchers_of_shares_ask_few_shards_each_and_see_every_path_once() {
    case(&[MANY], async |sim| {
        let (writer, reader) = (open(sim, node(0, 3)).await, open(sim, WATCHER).await);
        let before = reader.session.view().await.unwrap();
        fill(&writer, "d").await;
        sim.sleep(ms(500)).await;
        let (asked, mut seen) = (note_asked(sim), Vec::new());
        for number in 0..10 {
            let watch = reader.session.watch("d").unwrap().since(before.view().unwrap());
            let mut watch = watch.share(Share { number, of: 10, salt: 3 });
            seen.extend(watch.next_batch(Some(ms(100))).await.unwrap().into_iter().map(|event| event.path));
            assert!(asked.take().len() <= 2);
        }
        assert_eq!((seen.len(), BTreeSet::from_iter(&seen).len()), (40, 40));
    });
}

#[test]
fn an_idle_watch_holds_no_floor_and_misses_no_delete() {
    case(&[BRIEF], async |sim| {
        for (home, path) in [(0, "deleted"), (0, "renamed"), (1, "unchanged")] {
            publish(sim, node(0, home), path, "v1").await;
        }
        floor::floor_passes(sim, node(0, 0)).await;
        let mut watcher = open(sim, node(0, 0)).await.watch("");
        assert_eq!(watcher.step(ms(10)).await, Ok(3));
        floor::delete(sim, node(0, 1), "deleted").await;
        open(sim, node(0, 1)).await.rename("renamed", "new").await.unwrap();
        sim.sleep(ms(500)).await;
        floor::space_is_freed(sim, node(0, 1)).await;
        assert_eq!(watcher.step(ms(10)).await, Ok(3));
        assert_eq!(watcher.known.len(), 2);
    });
}

#[test]
fn nor_does_one_that_pauses_within_a_long_difference() {
    case(&[Shape { shards: 1, ..BRIEF }], async |sim| {
        let writer = open(sim, node(0, 1)).await;
        for dir in 0..16 {
            fill_large_dir(&writer, &format!("{dir:02}")).await;
        }
        writer.session.publish().await.unwrap();
        let (mut watcher, mut events) = (open(sim, node(0, 0)).await.watch(""), 0);
        for turn in 0..3 {
            events += watcher.step(SOON).await.unwrap();
            assert!(turn > 0 || events < 8 * 9, "the difference fits two pages");
            for dir in ["00", "15"] {
                writer.write(&format!("{dir}/{turn}"), Effect::Delete).await.unwrap();
                writer.put(&format!("{dir}/new{turn}"), "new").await.unwrap();
            }
            writer.session.publish().await.unwrap();
            floor::space_is_freed(sim, node(0, 1)).await;
        }
        while let more @ 1.. = watcher.step(ms(100)).await.unwrap() {
            events += more;
        }
        assert_eq!(watcher.known.len(), 16 * 9);
        assert!(events <= 16 * 9 + 12, "{events} events, so some unchanged path came twice");
    });
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Rename,
    Delete,
    Put,
}

/// The log gains a line after its `first` and ends, and all of it is freed before its follower goes on.
fn a_follow_fails_once_for_a_line_that_is_freed(first: &'static str, end: End) {
    case(&[BRIEF], async move |sim| {
        let writer = open(sim, node(0, 1)).await;
        writer.write("log", append(first)).await.unwrap();
        floor::floor_passes(sim, node(0, 1)).await;
        let mut follower = open(sim, node(0, 0)).await.follow("log");
        follower.catch_up(ms(100)).await.unwrap();
        writer.write("log", append("two ")).await.unwrap();
        match end {
            End::Rename => {
                writer.rename("log", "old").await.unwrap();
                writer.write("old", Effect::Delete).await.unwrap();
            }
            End::Delete => writer.write("log", Effect::Delete).await.unwrap(),
            End::Put => writer.put("log", "").await.unwrap(),
        }
        writer.session.publish().await.unwrap();
        floor::space_is_freed(sim, node(0, 1)).await;
        let result = follower.catch_up(ms(100)).await;
        assert!(matches!(result, Err(plait_protocol::Error::Expired(_))), "a line was skipped in silence");
        follower.catch_up(ms(100)).await.unwrap();
        assert!(follower.given.is_empty());
    });
}

#[test]
fn a_follow_tells_of_the_freed_lines_of_a_renamed_log() {
    a_follow_fails_once_for_a_line_that_is_freed("one ", End::Rename);
}

#[test]
fn a_follow_tells_of_the_freed_lines_of_a_deleted_log() {
    a_follow_fails_once_for_a_line_that_is_freed("one ", End::Delete);
}

#[test]
fn a_follow_tells_of_the_freed_lines_of_a_replaced_log() {
    a_follow_fails_once_for_a_line_that_is_freed("one ", End::Put);
}

#[test]
fn a_follow_that_has_given_nothing_tells_of_freed_lines() {
    a_follow_fails_once_for_a_line_that_is_freed("", End::Rename);
}

#[test]
fn an_idle_follow_holds_no_floor_and_gives_each_append_once() {
    for is_replaced in [false, true] {
        case(&[BRIEF], async move |sim| {
            let writer = open(sim, node(0, 1)).await;
            writer.write("log", append("one ")).await.unwrap();
            floor::floor_passes(sim, node(0, 1)).await;
            let mut follower = open(sim, node(0, 0)).await.follow("log");
            follower.catch_up(ms(100)).await.unwrap();
            let change = if is_replaced { Effect::Delete } else { append("two ") };
            writer.write("log", change).await.unwrap();
            writer.session.publish().await.unwrap();
            floor::space_is_freed(sim, node(0, 1)).await;
            if is_replaced {
                // Nothing is left to show that it has missed no line.
                assert!(matches!(follower.catch_up(ms(100)).await, Err(plait_protocol::Error::Expired(_))));
            }
            follower.catch_up(ms(100)).await.unwrap();
            assert_eq!(follower.given, if is_replaced { &b""[..] } else { b"one two " });
        });
    }
}

/// A follower has been given all of `own`, when what another site did `before` that arrives.
fn a_follow_repeats_no_line(before: impl AsyncFn(&Client) + Copy + 'static, own: fn() -> Vec<Effect>) {
    case(&[THREE, THREE], async move |sim| {
        let apart = sim.world().isolate(node(1, 0).site);
        let (writer, mut own) = (open(sim, node(0, 1)).await, own());
        let last = own.pop().unwrap();
        for effect in own {
            writer.write("log", effect).await.unwrap();
        }
        before(&open(sim, node(1, 0)).await).await;
        writer.write("log", last).await.unwrap();
        writer.session.close().await.unwrap();
        let mut follower = open(sim, node(0, 0)).await.follow("log");
        follower.catch_up(ms(100)).await.unwrap();
        sim.world().heal(apart);
        follower.catch_up(SOON).await.unwrap();
    });
}

#[test]
fn a_follow_repeats_no_line_that_outlasts_a_late_put() {
    a_follow_repeats_no_line(async |other| other.put("log", "head").await.unwrap(), || vec![append("one ")]);
}

#[test]
fn nor_one_of_a_log_that_began_with_a_put_and_outlasts_a_rotation() {
    let rotate = async |other: &Client| {
        other.write("log", append("old ")).await.unwrap();
        other.rename("log", "log.1").await.unwrap();
    };
    a_follow_repeats_no_line(rotate, || vec![Effect::Put("head".into()), append("one ")]);
}
