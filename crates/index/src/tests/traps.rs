//! Schedules that are easy to get wrong, one by one, and input at the limits.

use plait_model::query::{Detail, Event, Found, Query, Stat};
use plait_model::topology::Lost;
use plait_model::{Attrs, Change, Cut, Kind, LaneId, OrderKey, Piece, Position, codec, limits};

use super::rig::{self, Asker, CONTAINER, Script, append, blocks, data, path};
use crate::{Error, Replica};

fn script() -> Script {
    Script::new(Replica::in_memory())
}

fn put(id: u64) -> Change {
    rig::put(vec![data(id, 4)])
}

fn listed(asker: &Asker, dir: &str) -> Vec<(String, bool)> {
    let name = |path: &[u8]| String::from_utf8_lossy(path).into_owned();
    asker
        .list(dir, false, 1)
        .0
        .iter()
        .map(|file| (name(file.stat.path.as_bytes()), file.stat.is_dir()))
        .collect()
}

#[test]
fn a_resent_append_counts_once_whichever_copy_the_view_has() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    let (key, without) = (OrderKey { time: 2, session: 7 }, s.cut.clone());
    let original = s.try_write(1, key, "f", &append(2, 4)).unwrap();
    let with_original = s.cut.clone();
    let copy = s.try_write(2, key, "f", &append(2, 4)).unwrap();
    assert_eq!(s.now().blocks("f"), Some(vec![1, 2]));
    assert_eq!(s.since(&without).growth("f").0.map(|bytes| blocks(&bytes)), Some(vec![2]));
    assert_eq!(s.since(&with_original).growth("f").0, Some(vec![]));
    assert_eq!(s.since(&with_original).changes("", None, 9).0, []);
    for missing in [original, copy] {
        let lost = [Lost { lane: missing.lane, range: 0..1, time: 0 }];
        assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), Some(vec![1, 2]));
    }
}

#[test]
fn the_first_put_does_not_come_back_after_put_put_rename() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    s.write(1, 2, "f", put(2));
    let rename = s.rename_away(2, 3, "f");
    assert_eq!(s.now().file("f", Detail::Stat), (None, vec![rename]));
}

#[test]
fn nothing_comes_back_after_put_rename_append_rename() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    s.write(1, 2, "f", append(2, 4));
    s.rename_away(0, 3, "f");
    s.write(2, 4, "f", append(3, 4));
    assert_eq!(s.now().blocks("f"), Some(vec![3]));
    s.rename_away(0, 5, "f");
    assert_eq!(s.now().blocks("f"), None);
}

#[test]
fn a_rename_leaves_behind_a_write_that_it_had_not_seen() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    s.write(0, 5, "f", append(2, 4));
    s.rename_away(0, 9, "f");
    s.write(1, 3, "f", append(3, 4));
    assert_eq!(s.now().blocks("f"), Some(vec![3]));
}

#[test]
fn a_late_delete_that_loses_is_not_reported() {
    let mut s = script();
    s.write(0, 5, "f", put(1));
    let before = s.cut.clone();
    s.write(1, 4, "f", Change::Delete);
    assert_eq!(s.since(&before).changes("", None, 9), (vec![], vec![]));
    assert_eq!(s.since(&before).growth("f").0, Some(vec![]));
    let delete = s.write(1, 6, "f", Change::Delete);
    assert_eq!(
        s.since(&before).changes("", None, 9),
        (vec![Event { path: path("f"), stat: None }], vec![delete])
    );
}

#[test]
fn a_change_that_shows_only_in_the_lineage_is_reported() {
    let mut s = script();
    s.write(0, 1, "f", append(1, 4));
    let moved = s.now().file("f", Detail::Layout).0.unwrap().moved;
    s.write(1, 9, "f", append(2, 4));
    let (before, stat) = (s.cut.clone(), s.now().file("f", Detail::Stat).0.map(|file| file.stat));
    s.write(0, 2, "f", Change::MovedAway(moved));
    s.write(2, 3, "f", append(3, 4));
    let (old, new) = (stat.unwrap(), s.now().file("f", Detail::Stat).0.unwrap().stat);
    assert_ne!(new.lineage, old.lineage);
    assert_eq!(Stat { lineage: old.lineage, ..new.clone() }, old);
    assert_eq!(s.since(&before).changes("", None, 9).0, [Event { path: path("f"), stat: Some(new) }]);
    assert_eq!(s.since(&before).growth("f").0, None);
}

#[test]
fn a_reader_depends_on_a_delete_only_if_it_hid_something() {
    let mut s = script();
    let delete = s.write(0, 5, "d/f", Change::Delete);
    assert_eq!(s.now().file("d/f", Detail::Stat), (None, vec![]));
    s.write(1, 1, "d/f", put(1));
    assert_eq!(s.now().file("d/f", Detail::Stat), (None, vec![delete]));
    assert_eq!(s.now().list("", false, 9), (vec![], vec![delete]));
}

#[test]
fn attributes_never_revive_a_file() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    s.write(0, 2, "f", Change::Delete);
    s.write(1, 3, "f", Change::SetAttrs { mode: Some(0o600), mtime: None, meta: [].into() });
    assert_eq!(s.now().blocks("f"), None);
    s.write(1, 4, "f", Change::Append { pieces: vec![] });
    assert_eq!(
        s.now().file("f", Detail::Stat).0.map(|file| (file.stat.mode, file.stat.mtime)),
        Some((0o644, 4))
    );
}

#[test]
fn a_directory_is_listed_before_the_names_that_its_children_follow() {
    let mut s = script();
    for (time, name) in (1..).zip(["a.txt", "a/x", "a", "a-b/y", "b/gone", "c/z"]) {
        s.write(0, time, name, put(time));
    }
    s.write(0, 10, "b/gone", Change::Delete);
    s.write(
        0,
        11,
        "c",
        Change::Put { attrs: Attrs { kind: Kind::Directory, ..Attrs::default() }, pieces: vec![] },
    );
    let expected = [("a", false), ("a", true), ("a-b", true), ("a.txt", false), ("c", true)];
    assert_eq!(listed(&s.now(), ""), expected.map(|(name, is_dir)| (name.to_owned(), is_dir)));
}

#[test]
fn a_hint_shows_in_every_view_at_its_own_path_only() {
    let s = script();
    s.replica.apply(LaneId(0), 5, &rig::hint("a/b", 5)).unwrap();
    let found = |name| s.now().ask(Query::File { path: path(name), detail: Detail::Stat }).found;
    assert_eq!(found("a/b"), Found::File { file: None, hinted: true });
    assert_eq!(found("a"), Found::File { file: None, hinted: false });
    assert_eq!(listed(&s.now(), ""), []);
}

#[test]
fn a_follower_gets_what_a_file_gained_before_it_ended() {
    let at = |offset, id| Change::WriteAt { offset, pieces: vec![data(id, 4)] };
    let ends = [
        Some(put(90)),
        Some(Change::Delete),
        Some(Change::Rewrite),
        Some(Change::Truncate { size: 0 }),
        None,
    ];
    for end in ends {
        let mut s = Script::new(Replica::in_memory_tuned(rig::tiny()));
        s.write(0, 1, "f", put(1));
        let before = s.cut.clone();
        for id in 2..60 {
            s.write(0, id, "f", if id % 2 == 0 { at(4 * (id - 1), id) } else { append(id, 4) });
        }
        s.write(0, 60, "f", at(0, 60));
        assert_eq!(s.since(&before).last_gains("f"), [], "they are still in the file");
        match end {
            Some(end) => s.write(0, 61, "f", end),
            None => s.rename_away(0, 61, "f"),
        };
        s.write(0, 62, "f", append(62, 4));
        let whole = s.now().blocks("f");
        assert_eq!(blocks(&s.since(&before).last_gains("f")), Vec::from_iter(2..60));
        assert_eq!(s.now().blocks("f"), whole);
    }
}

#[test]
fn an_append_that_a_rename_left_is_not_among_the_last_gains() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    let before = s.cut.clone();
    s.write(0, 3, "f", append(3, 4));
    s.rename_away(0, 4, "f");
    s.write(1, 2, "f", append(2, 4));
    assert_eq!(blocks(&s.since(&before).last_gains("f")), [3]);
    assert_eq!(s.now().blocks("f"), Some(vec![2]));
}

#[test]
fn a_follower_gets_each_append_once_however_many_files_have_ended() {
    const STEPS: u32 = 5;
    for history in 0..7u64.pow(STEPS) {
        let (mut s, mut appended) = (Script::new(Replica::in_memory_tuned(rig::tiny())), Vec::new());
        s.write(0, 1, "f", put(1));
        let before = s.cut.clone();
        for step in 0..STEPS {
            let (time, kind) = (10 * u64::from(step + 2), history / 7u64.pow(step) % 7);
            match kind {
                // The second writer's append lands below the step before, which has not seen it.
                writer @ (0 | 1) => {
                    appended.push(time);
                    s.write(writer, time - 15 * writer, "f", append(time, 4))
                }
                2 => s.write(0, time, "f", put(time)),
                3 => s.write(0, time, "f", Change::Truncate { size: 0 }),
                4 => s.write(0, time, "f", Change::Rewrite),
                5 if s.now().blocks("f").is_some() => s.rename_away(0, time, "f"),
                _ => s.write(0, time, "f", Change::Delete),
            };
        }
        let asker = s.since(&before);
        let given = match asker.growth("f").0 {
            Some(gained) => blocks(&gained),
            None => [blocks(&asker.last_gains("f")), s.now().blocks("f").unwrap_or_default()].concat(),
        };
        let is_once = |id| given.iter().filter(|it| *it == id).count() == 1;
        assert!(appended.iter().chain(&given).all(is_once), "{history}: {given:?} for {appended:?}");
    }
}

/// Two writers append, and one ends the log without having seen the other's appends.
#[test]
fn a_follower_gets_the_appends_of_ended_files_though_its_own_file_stays() {
    const STEPS: u32 = 5;
    for history in 0..4u64.pow(STEPS) * 2 {
        let (mut s, mut appended) = (Script::new(Replica::in_memory_tuned(rig::tiny())), Vec::new());
        if history % 2 == 1 {
            s.write(1, 1000, "f", append(1000, 4));
        }
        let before = s.cut.clone();
        for step in 0..STEPS {
            let time = 10 * u64::from(step + 1);
            let own = vec![plait_model::OrderKey { time: time - 1, session: 0 }];
            match history / 2 / 4u64.pow(step) % 4 {
                writer @ (0 | 1) => {
                    appended.push(time);
                    s.write(writer, time, "f", append(time, 4))
                }
                2 => {
                    s.write(0, time, "f", Change::MovedAway(plait_model::Moved { through: None, seen: own }))
                }
                _ => s.write(0, time, "f", Change::Delete),
            };
        }
        let asker = s.since(&before);
        let mut given = match asker.growth("f").0 {
            Some(gained) => blocks(&gained),
            None => [blocks(&asker.last_gains("f")), s.now().blocks("f").unwrap_or_default()].concat(),
        };
        given.retain(|&id| id != 1000);
        given.sort_unstable();
        assert_eq!(given, appended, "{history}");
    }
}

/// The end lies among the appends, of which the follower has been given any number.
#[test]
fn a_follower_does_not_get_again_the_appends_that_outlast_an_end() {
    for history in 0..5 * 5 {
        let (mut s, shown) = (Script::new(Replica::in_memory_tuned(rig::tiny())), history / 5);
        s.write(1, 10, "f", append(10, 4));
        let moved = Change::MovedAway(s.now().file("f", Detail::Layout).0.unwrap().moved);
        let end = [moved, Change::Delete, Change::Rewrite, Change::Truncate { size: 0 }, put(25)]
            [history % 5]
            .clone();
        let (early, late) = [20, 30, 40, 50].split_at(shown);
        for &time in early {
            s.write(1, time, "f", append(time, 4));
        }
        let (before, mut wanted) = (s.cut.clone(), late.to_vec());
        for &time in late {
            s.write(1, time, "f", append(time, 4));
        }
        wanted.extend((end == put(25)).then_some(25));
        s.write(0, 25, "f", end);
        let asker = s.since(&before);
        assert_eq!(asker.growth("f").0, None);
        let mut given = [blocks(&asker.last_gains("f")), asker.after_restart("f")].concat();
        given.sort_unstable();
        wanted.sort_unstable();
        assert_eq!(given, wanted, "{history}");
    }
}

#[test]
fn a_follower_gets_a_file_in_between_that_a_rename_ended() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    let before = s.cut.clone();
    s.rename_away(0, 2, "f");
    s.write(0, 3, "f", put(3));
    let offset = s.now().file("f", Detail::Stat).0.unwrap().stat.size;
    s.write(0, 4, "f", Change::WriteAt { offset, pieces: vec![data(4, 4)] });
    s.rename_away(0, 5, "f");
    s.write(0, 6, "f", put(6));
    assert_eq!(blocks(&s.since(&before).last_gains("f")), [3, 4]);
}

#[test]
fn a_follower_gets_a_replaced_file_in_between_only_if_it_had_an_append() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    let before = s.cut.clone();
    let at_start = |id| Change::WriteAt { offset: 0, pieces: vec![data(id, 4)] };
    let replaced = [put(2), Change::Rewrite, at_start(3)];
    let log = [put(4), append(5, 4), at_start(6), append(7, 4), put(8)];
    for (time, change) in (2..).zip(replaced.into_iter().chain(log)) {
        s.write(0, time, "f", change);
    }
    assert_eq!(blocks(&s.since(&before).last_gains("f")), [4, 5, 7]);
}

#[test]
fn sizes_stop_at_the_limit() {
    for tuning in [rig::tiny(), Default::default()] {
        let mut s = Script::new(Replica::in_memory_tuned(tuning));
        s.write(0, 1, "f", put(1));
        let before = s.cut.clone();
        let vast = vec![Piece::Zeros(u64::MAX), data(2, 4), Piece::Zeros(u64::MAX), data(3, 4)];
        s.write(0, 2, "f", Change::Append { pieces: vast.clone() });
        s.write(0, 3, "f", Change::WriteAt { offset: u64::MAX, pieces: vast.clone() });
        s.write(0, u64::MAX, "f", Change::Truncate { size: u64::MAX });
        s.write(0, 4, "g", rig::put(vast));
        for name in ["f", "g"] {
            let file = s.now().file(name, Detail::Layout).0.unwrap();
            assert_eq!(
                (file.stat.size, Piece::total_size(&file.pieces)),
                (4 * limits::FILE, 4 * limits::FILE)
            );
            let far = Detail::Range { offset: u64::MAX, len: u64::MAX };
            assert_eq!(s.now().file(name, far).0.unwrap().pieces, []);
        }
        for skip in [0, limits::FILE - 5, u64::MAX] {
            let from = Some(plait_model::query::GrowthCursor {
                key: OrderKey { time: 2, session: 0 },
                skip,
                ..Default::default()
            });
            assert!(matches!(
                s.since(&before).ask(Query::Growth { path: path("f"), from, prepared_floor: None }).found,
                Found::Growth(_)
            ));
        }
    }
}

#[test]
fn records_that_make_no_sense_are_passed_over() {
    let mut s = script();
    s.write(0, 1, "f", put(1));
    let (lane, key, valid) = (LaneId(1), OrderKey { time: 2, session: 1 }, codec::encode(&put(2)));
    let entry = |container, path, change: &[u8]| {
        rig::entry(container, path, key, Position { lane, log: 1, end: 1 }, change)
    };
    let mut entries = entry(CONTAINER, "f", &[0xff; 9]);
    entries.extend(["", "f\0", "a//b", "../f"].into_iter().flat_map(|path| entry(CONTAINER, path, &valid)));
    entries.extend(entry("c\0f", "x", &valid));
    s.replica.apply(lane, 1, &entries).unwrap();
    s.cut.lanes.entry(lane).or_default().upto = 1;
    assert_eq!((s.now().blocks("f"), listed(&s.now(), "")), (Some(vec![1]), vec![("f".into(), false)]));
}

#[test]
fn entries_that_do_not_decode_change_nothing() {
    let s = script();
    let mut entries = rig::hint("a", 1);
    entries.extend([0xff; 3]);
    assert!(matches!(s.replica.apply(LaneId(0), 1, &entries), Err(Error::Damaged(_))));
    assert_eq!(s.replica.frontier(), [].into());
    assert_eq!(s.since(&Cut::default()).changes("", None, 9).0, []);
}
