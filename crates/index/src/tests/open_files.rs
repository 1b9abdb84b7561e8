//! Writes that may be void, in every order of arrival.

use plait_model::change::{Amends, Verb};
use plait_model::query::{Detail, Found, Query};
use plait_model::{Attrs, Change, Kind, LaneId, Moved, OrderKey, codec};

use super::rig::{self, Script, append, data, put};
use crate::Replica;

pub fn key(time: u64, session: u64) -> OrderKey {
    OrderKey { time, session }
}

fn write_at(offset: u64, id: u64) -> Change {
    Change::WriteAt { offset, pieces: vec![data(id, 4)] }
}

pub fn orders(count: usize) -> Vec<Vec<usize>> {
    (0..count).fold(vec![Vec::new()], |orders, new| {
        let with = |order: &Vec<usize>, at| [&order[..at], &[new], &order[at..]].concat();
        orders.iter().flat_map(|order| (0..=new).map(move |at| with(order, at))).collect()
    })
}

fn voided(script: &Script) -> u64 {
    let Found::Voided(files) = script.now().ask(Query::Voided).found else {
        panic!("another kind of answer")
    };
    assert!(files.iter().all(|file| (&*file.container, &*file.path) == (rig::CONTAINER, "f")));
    files.iter().map(|file| file.writes).sum()
}

/// The file is just these blocks of four bytes, and so many writes are listed as void.
fn assert_always(records: &[(OrderKey, Change)], blocks: Option<&[u64]>, void: u64) {
    for (order, restarts) in orders(records.len()).iter().flat_map(|order| [(order, false), (order, true)]) {
        let mut script = Script::new(Replica::in_memory_tuned(rig::tiny()));
        for (key, change) in order.iter().map(|&at| &records[at]) {
            script.try_write(key.session, *key, "f", change).unwrap();
            script.now().file("f", Detail::Stat);
            if restarts {
                script.replica = script.replica.checkpoint_copy();
            }
        }
        let size = script.now().file("f", Detail::Stat).0.map(|file| file.stat.size);
        assert_eq!(size, blocks.map(|blocks| 4 * blocks.len() as u64), "{order:?}");
        assert_eq!(script.now().blocks("f").as_deref(), blocks, "{order:?}");
        script.replica = script.replica.checkpoint_copy();
        assert_eq!(voided(&script), void, "{order:?}");
    }
}

#[test]
fn an_old_attempt_does_not_write_into_the_file_that_replaced_its_own() {
    let old = key(1, 0);
    let records = [
        (old, put(Vec::new())),
        (key(2, 0), write_at(0, 10).to_file(old)),
        (key(3, 1), put(vec![data(20, 4)])),
        (key(4, 0), write_at(4, 11).to_file(old)),
        (key(5, 1), append(21, 4).to_file(key(3, 1))),
        (key(6, 0), Change::Truncate { size: 0 }.to_file(old)),
    ];
    assert_always(&records, Some(&[20, 21]), 2);
}

#[test]
fn a_deleted_file_is_not_revived_and_its_successor_is_left_alone() {
    let old = key(1, 0);
    let mut records = vec![
        (old, append(10, 4)),
        (key(2, 1), Change::Delete),
        (key(3, 0), Change::Append { pieces: Vec::new() }.to_file(old)),
        (key(5, 0), write_at(4, 11).to_file(old)),
    ];
    assert_always(&records, None, 2);
    records.push((key(4, 2), append(20, 4)));
    assert_always(&records, Some(&[20]), 2);
}

#[test]
fn a_rename_leaves_no_padded_remnant() {
    let old = key(1, 0);
    let records = [
        (old, put(Vec::new())),
        (key(2, 0), write_at(0, 10).to_file(old)),
        (key(3, 0), write_at(4, 11).to_file(old)),
        (key(4, 1), Change::MovedAway(Moved { through: Some(old), seen: vec![key(2, 0)] })),
        (key(5, 0), write_at(8, 12).to_file(old)),
    ];
    assert_always(&records, None, 2);
}

#[test]
fn an_end_that_no_cut_has_lists_no_write_as_void() {
    let born = key(1, 0);
    let moved = Change::MovedAway(Moved { through: Some(born), seen: Vec::new() });
    for (end, order) in [moved, put(Vec::new())].iter().flat_map(|end| [(end, [0, 1]), (end, [1, 0])]) {
        let mut script = Script::new(Replica::in_memory());
        script.write(0, 1, "f", append(10, 4));
        let records = [(key(2, 1), end), (key(4, 0), &append(11, 4).to_file(born))];
        for (key, change) in order.map(|at| records[at]) {
            script.try_write(key.session, key, "f", change).unwrap();
        }
        assert_eq!(voided(&script), 1);
        script.cut.lanes.entry(LaneId(1)).or_default().held.insert(1, 0);
        assert_eq!((script.now().blocks("f").unwrap(), voided(&script)), (vec![10, 11], 0));
        script.write(2, 3, "f", Change::Delete);
        assert_eq!(voided(&script), 1);
    }
}

#[test]
fn a_write_does_not_land_in_what_a_rename_left_of_another_creators_file() {
    let own = key(2, 0);
    let records = [
        (key(1, 2), append(20, 4)),
        (own, append(10, 4)),
        (key(3, 1), Change::MovedAway(Moved { through: None, seen: vec![own] })),
        (key(4, 0), write_at(8, 11).to_file(own)),
    ];
    assert_always(&records, Some(&[20]), 1);
}

#[test]
fn of_two_writers_who_start_a_file_over_the_later_wins_and_an_appender_goes_on() {
    let (born, one, other) = (key(1, 2), key(2, 0), key(3, 1));
    let records = [
        (born, append(30, 4)),
        (one, Change::Rewrite),
        (other, Change::Rewrite),
        (key(4, 1), write_at(0, 20).to_file(other)),
        (key(5, 0), write_at(8, 10).to_file(one)),
        (key(6, 2), append(31, 4).to_file(born)),
    ];
    assert_always(&records, Some(&[20, 31]), 1);
}

#[test]
fn appenders_that_each_create_the_file_are_all_kept() {
    let (one, other) = (key(1, 0), key(2, 1));
    let records = [
        (one, append(10, 4)),
        (other, append(20, 4)),
        (key(3, 0), append(11, 4).to_file(one)),
        (key(4, 1), append(21, 4).to_file(other)),
    ];
    assert_always(&records, Some(&[10, 20, 11, 21]), 0);
}

#[test]
fn writes_by_path_replace_a_directory_or_a_link() {
    for (kind, pieces) in [(Kind::Directory, Vec::new()), (Kind::Symlink, vec![data(10, 4)])] {
        let first = (key(1, 0), Change::Put { attrs: Attrs { kind, ..Attrs::default() }, pieces });
        for write in [put(vec![data(11, 4)]), append(11, 4), write_at(0, 11)] {
            let records = [first.clone(), (key(2, 1), write), (key(3, 2), append(12, 4))];
            assert_always(&records, Some(&[11, 12]), 0);
        }
    }
}

#[test]
fn the_start_of_an_encoded_change_says_what_it_does() {
    let born = key(1 << 60, 7);
    let set = Change::SetAttrs { mode: None, mtime: None, meta: Default::default() };
    for (change, verb) in [
        (put(Vec::new()), Verb::Put),
        (append(1, 1), Verb::Append),
        (write_at(0, 1), Verb::WriteAt),
        (Change::Truncate { size: 0 }, Verb::Truncate),
        (Change::Delete, Verb::Delete),
        (set.clone(), Verb::SetAttrs),
        (Change::MovedAway(Moved::default()), Verb::MovedAway),
        (Change::DepartedWith { departure: Box::default(), freight: Box::default() }, Verb::MovedAway),
        (Change::Rewrite, Verb::Rewrite),
        (Change::RewriteAs { mode: 0 }, Verb::Rewrite),
        (Change::EnsureDir { mtime: None }, Verb::EnsureDir),
        (append(1, 1).to_file(born), Verb::ToFile { born, how: Amends::Append }),
        (write_at(0, 1).to_file(born), Verb::ToFile { born, how: Amends::WriteAt }),
        (
            Change::Truncate { size: 9 }.to_file(born),
            Verb::ToFile { born, how: Amends::Truncate { size: 9 } },
        ),
        (set.to_file(born), Verb::ToFile { born, how: Amends::SetAttrs }),
    ] {
        assert_eq!(Verb::of(&codec::encode(&change)), Some(verb));
    }
}

#[test]
fn a_follower_is_told_of_the_empty_write_that_admits_an_append() {
    let mut script = Script::new(Replica::in_memory_tuned(rig::tiny()));
    script.write(0, 2, "f", append(10, 4));
    let shown = script.cut.clone();
    let begins = script.write(1, 1, "f", Change::Append { pieces: Vec::new() });
    let appends = script.write(2, 3, "f", append(11, 4).to_file(key(1, 1)));
    let (gained, decided_by) = script.since(&shown).growth("f");
    assert_eq!(gained, Some(rig::bytes(&[data(11, 4)])));
    assert!(decided_by.contains(&begins) && decided_by.contains(&appends), "{decided_by:?}");
}
