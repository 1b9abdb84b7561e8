//! Writes that a rename left behind, in every order of arrival and at every view.

use std::collections::BTreeSet;

use plait_model::late::{self, Departure, Fate, Writes};
use plait_model::query::{Detail, Found, Query};
use plait_model::{Change, Cut, LaneCut, LaneId, Moved, OrderKey, Position, codec};

use super::open_files::{key, orders};
use super::reclaim::{ids, retained};
use super::rig::{self, Asker, CONTAINER, Script, append, data, put};
use crate::{Error, Replica};

const BORN: OrderKey = OrderKey { time: 1, session: 0 };

fn late_path(writes: Writes, renamed: u64) -> String {
    String::from_utf8(writes.path(CONTAINER.as_bytes(), b"f", renamed).as_bytes().into()).unwrap()
}

fn departure(seen: &[OrderKey], opening: OrderKey, is_last: bool) -> Change {
    let moved = Moved { through: Some(BORN), seen: seen.into() };
    Change::Departed(Box::new(Departure { moved, began: BORN, opening, is_last }))
}

fn write_at(offset: u64, id: u64) -> Change {
    Change::WriteAt { offset, pieces: vec![data(id, 2), data(id + 10, 2), data(id + 20, 2)] }
}

/// Each record has a lane of its own, and `has` a bit for each.
fn cut_of(has: usize) -> Cut {
    let lanes = (0..8).filter(|at| has >> at & 1 == 1).map(|at| (LaneId(at), LaneCut::at(1)));
    Cut { lanes: lanes.collect(), ..Cut::default() }
}

#[test]
fn a_late_file_depends_on_the_view_and_not_on_the_order_of_arrival() {
    let records = [
        (BORN, put(vec![data(100, 4)])),
        (key(2, 1), append(200, 4).to_file(BORN)),
        (key(3, 2), departure(&[], BORN, true)),
        (key(4, 3), put(vec![data(300, 4)])),
        (key(5, 4), append(400, 4).to_file(BORN)),
    ];
    let name = late_path(Writes::Appended, 3);
    let expected = |has: usize| {
        let blocks = [(2, 200), (16, 400)].into_iter().filter(|(bit, _)| has & bit != 0 && has & 4 != 0);
        Some(blocks.map(|(_, id)| id).collect::<Vec<u64>>()).filter(|blocks| !blocks.is_empty())
    };
    let mut checksums = BTreeSet::new();
    for (number, order) in orders(records.len()).into_iter().enumerate() {
        let (mut replica, mut arrived) = (Replica::in_memory_tuned(rig::tiny()), 0);
        for at in order {
            let ((key, change), lane) = (&records[at], LaneId(at as u64));
            let position = Position { lane, log: 1, end: 1 };
            replica
                .apply(lane, 1, &rig::entry(CONTAINER, "f", *key, position, &codec::encode(change)))
                .unwrap();
            arrived |= 1 << at;
            if number % 3 == 0 {
                replica = replica.checkpoint_copy();
            }
            for has in (0..32).filter(|has| has & !arrived == 0) {
                let asker = |since: Option<usize>| Asker {
                    replica: &replica,
                    view: std::sync::Arc::new(cut_of(has)).into(),
                    since: since.map(|since| cut_of(since).into()),
                    lost: &[],
                };
                assert_eq!(asker(None).blocks(&name), expected(has));
                let is_it = |path: &plait_model::Path| path.as_bytes() == name.as_bytes();
                let listed = asker(None).list("", false, 2).0.into_iter().find(|file| is_it(&file.stat.path));
                assert_eq!(listed.map(|file| file.stat.mode), expected(has).map(|_| late::MODE));
                let entries = asker(None).entries("");
                checksums.insert((has, entries.changed, entries.checksum));
                for since in (0..5).map(|at| has & !(1 << at)) {
                    let is_told = asker(Some(since)).changes("", None, 9).0.iter().any(|it| is_it(&it.path));
                    assert_eq!(is_told, expected(since) != expected(has), "{since:b} to {has:b}");
                }
            }
        }
        let script = Script { replica, cut: cut_of(31) };
        assert_eq!(script.now().blocks("f"), Some(vec![300]));
    }
    assert_eq!(checksums.len(), 32);
}

#[test]
fn only_what_the_rename_lacks_of_its_own_file_is_late() {
    let (rewritten, mut script) = (key(4, 0), Script::new(Replica::in_memory_tuned(rig::tiny())));
    script.write(0, 1, "f", put(Vec::new()));
    script.write(1, 2, "f", append(100, 4).to_file(key(0, 9)));
    script.write(2, 3, "f", append(200, 4).to_file(BORN));
    script.write(0, 4, "f", Change::Rewrite);
    script.write(3, 5, "f", write_at(0, 300).to_file(BORN));
    script.write(4, 6, "f", write_at(8, 400).to_file(rewritten));
    script.try_write(5, key(7, 5), "f", &departure(&[key(3, 2)], rewritten, false)).unwrap();
    script.try_write(5, key(7, 6), "f", &departure(&[rewritten], rewritten, true)).unwrap();
    script.write(0, 8, "f", append(500, 4));
    script.write(1, 9, "f", append(600, 4).to_file(key(8, 0)));
    assert_eq!(script.now().blocks("f"), Some(vec![500, 600]));
    assert_eq!(script.now().blocks(&late_path(Writes::Appended, 7)), None);
    let placed = script.now().file(&late_path(Writes::Placed, 7), Detail::Layout).0.unwrap();
    assert_eq!((placed.stat.size, rig::blocks(&rig::bytes(&placed.pieces))), (14, vec![400, 410, 420]));
}

#[test]
fn late_bytes_stay_until_their_late_file_goes_though_the_rename_was_pruned() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    script.write(1, 2, "f", append(200, 4).to_file(BORN));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [100, 200]);
    script.write(2, 3, "f", departure(&[], BORN, true));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [200]);
    script.write(0, 4, "f", Change::Delete);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [200]);
    script.write(1, 5, "f", append(300, 4).to_file(BORN));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [200, 300]);
    let (name, snapshot) = (late_path(Writes::Appended, 3), script.cut.clone());
    assert_eq!(script.now().blocks(&name), Some(vec![200, 300]));
    script.write(0, 6, &name, Change::Delete);
    assert_eq!(ids(&script, &retained(&script.cut, &[&snapshot])), [200, 300]);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
}

/// Whether the replica must be rebuilt before it answers at the cut.
fn is_revived(script: &Script, cut: &Cut) -> bool {
    let view = std::sync::Arc::new(cut.clone()).into();
    let [running, restarted] = [&script.replica, &script.replica.checkpoint_copy()]
        .map(|replica| matches!(replica.answer(&view, None, &[], &[]), Err(Error::Revived)));
    assert_eq!(running, restarted);
    running
}

#[test]
fn only_a_rename_that_comes_after_its_file_was_pruned_asks_for_a_rebuild() {
    let rename = |script: &Script| {
        let file = script.now().file("f", Detail::Layout).0.unwrap();
        let began = file.stat.lineage.born.unwrap();
        Change::Departed(Departure { moved: file.moved, began, opening: began, is_last: true }.into())
    };
    for beginning in [put(Vec::new()), append(100, 4)] {
        for end in [Some(Change::Delete), Some(put(Vec::new())), None] {
            let mut script = Script::new(Replica::in_memory());
            script.write(0, 1, "f", beginning.clone());
            let overtaken = rename(&script);
            script.write(1, 2, "f", append(200, 4).to_file(BORN));
            script.write(1, 4, "f", end.unwrap_or(rename(&script)));
            for time in [5, 7] {
                script.write(0, time, "f", append(300, 4));
                assert_eq!(ids(&script, &retained(&script.cut, &[])), [300]);
                script.write(2, time + 1, "f", rename(&script));
            }
            let before = script.cut.clone();
            script.write(3, 3, "f", overtaken);
            assert!(!is_revived(&script, &before) && is_revived(&script, &script.cut));
        }
    }
}

#[test]
fn a_departure_that_takes_nothing_asks_for_no_rebuild() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", append(100, 4));
    script.write(0, 2, "f", append(200, 4).to_file(BORN));
    script.write(0, 3, "f", Change::Delete);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
    script.write(0, 4, "f", Change::Departed(Departure { is_last: true, ..Departure::default() }.into()));
    assert!(!is_revived(&script, &script.cut));
}

#[test]
fn a_write_is_carried_only_if_the_rename_of_its_file_took_it() {
    let mut script = Script::new(Replica::in_memory());
    let fate = |script: &Script, born, write| match script
        .now()
        .ask(Query::Fate { path: rig::path("f"), born, write })
        .found
    {
        Found::Fate(fate) => fate,
        other => panic!("{other:?}"),
    };
    let writes = [key(2, 1), key(4, 1)];
    let fates = |script: &Script| writes.map(|write| fate(script, BORN, Some(write)));
    script.write(0, 1, "f", put(Vec::new()));
    script.write(1, 2, "f", append(100, 4).to_file(BORN));
    script.write(1, 4, "f", append(200, 4).to_file(BORN));
    assert_eq!(fates(&script), [Fate::Stays; 2]);
    script.write(2, 3, "f", departure(&writes[..1], BORN, true));
    assert_eq!(fates(&script), [Fate::Carried, Fate::Renamed]);
    script.write(2, 5, &late_path(Writes::Appended, 3), departure(&writes[1..], BORN, true));
    assert_eq!(fates(&script), [Fate::Carried, Fate::Renamed]);
    script.write(0, 7, "f", Change::Delete);
    let since = [BORN, key(6, 0), key(8, 0)].map(|since| fate(&script, since, None));
    assert_eq!(since, [Fate::Renamed, Fate::Deleted, Fate::Stays]);
}

#[test]
fn a_file_that_a_rename_left_behind_does_not_continue_the_one_that_it_took() {
    let (own, mut script) = (key(2, 0), Script::new(Replica::in_memory()));
    script.write(1, 1, "f", append(100, 4));
    script.write(0, 2, "f", append(200, 4));
    let lineage = |script: &Script| script.now().file("f", Detail::Stat).0.unwrap().stat.lineage;
    assert!(lineage(&script).continues(own));
    script.write(2, 3, "f", Change::MovedAway(Moved { through: None, seen: vec![own] }));
    assert!(!lineage(&script).continues(own) && lineage(&script).continues(key(1, 1)));
}

#[test]
fn a_rewrite_sets_its_mode_only_if_it_begins_the_file() {
    let mut script = Script::new(Replica::in_memory());
    let mode = |script: &Script| script.now().file("f", Detail::Stat).0.unwrap().stat.mode;
    script.write(0, 1, "f", put(Vec::new()));
    script.write(1, 3, "f", Change::RewriteAs { mode: 0o600 });
    assert_eq!(mode(&script), 0o644);
    script.write(2, 2, "f", Change::Delete);
    assert_eq!(mode(&script), 0o600);
}

#[test]
fn a_second_rename_leaves_behind_no_write_to_the_file_that_the_first_took() {
    let (far, near, mut script) = (key(1, 3), key(3, 0), Script::new(Replica::in_memory()));
    let rotate = |script: &mut Script, time| {
        let file = script.now().file("f", Detail::Layout).0.unwrap();
        let began = file.stat.lineage.born.unwrap();
        let departure = Departure { moved: file.moved, began, opening: began, is_last: true };
        script.write(2, time, "f", Change::Departed(departure.into()));
    };
    script.write(0, 3, "f", append(100, 4));
    script.write(1, 4, "f", append(200, 4).to_file(near));
    rotate(&mut script, 5);
    script.write(0, 6, "f", append(300, 4).to_file(near));
    // Two more writers had begun the file before all that.
    script.write(3, 1, "f", append(400, 4));
    script.write(4, 2, "f", append(500, 4));
    script.write(0, 7, "f", append(600, 4));
    rotate(&mut script, 8);
    for (writer, id, born) in [(1, 700, near), (3, 800, far), (4, 900, key(2, 4))] {
        script.write(writer, 9, "f", append(id, 4).to_file(born));
    }
    let late = |renamed| script.now().blocks(&late_path(Writes::Appended, renamed));
    assert_eq!([late(5), late(8)], [Some(vec![300, 700]), Some(vec![800, 900])]);
    let fate = script.now().ask(Query::Fate { path: rig::path("f"), born: near, write: Some(key(6, 0)) });
    assert_eq!(fate.found, Found::Fate(Fate::Renamed));
}

#[test]
fn a_lifespan_lasts_while_the_lives_of_names_overlap() {
    let mut script = Script::new(Replica::in_memory());
    let reach = |script: &Script, path, below, since| match script
        .now()
        .ask(Query::Lifespans { path: rig::path(path), below, since })
        .found
    {
        Found::Lifespans(lifespans) => plait_model::lifespan::reach(lifespans, since),
        other => panic!("{other:?}"),
    };
    for (time, path, is_put) in [
        (1, "d/b", true),
        (2, "d/b", true),
        (3, "d/a", true),
        (4, "d/b", false),
        (5, "d.txt", true),
        (6, "d/a", false),
        (7, "d/b", true),
    ] {
        script.write(0, time, path, if is_put { put(Vec::new()) } else { Change::Delete });
    }
    let ends = [0, 1, 4, 6, 7].map(|since| reach(&script, "d", true, key(since, 0)));
    assert_eq!(ends, [key(0, 0), key(6, 0), key(6, 0), key(6, 0), plait_model::lifespan::NEVER]);
    assert_eq!(reach(&script, "d/b", false, key(1, 0)), key(4, 0));
}
