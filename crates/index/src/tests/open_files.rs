//! Writes that may be void, in every order of arrival.

use plait_model::change::{Amendment, Amends, Verb};
use plait_model::incarnation::alias;
use plait_model::late::{Departure, Fills};
use plait_model::query::{Detail, Found, Query};
use plait_model::{Attrs, Change, Kind, LaneId, Moved, OrderKey, codec};
use rand::prelude::*;

use super::reclaim::{ids, retained};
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

/// Of session 1's writes at an offset from `first` to `last`, which names `born`.
fn is_any_void(script: &Script, first: u64, last: u64, born: OrderKey) -> bool {
    let fills = Fills { first: key(first, 1), last: key(last, 1), born, has_offset: true, is_shared: false };
    script.now().ask(Query::AnyVoid { path: rig::path("f"), fills }).found == Found::AnyVoid(true)
}

fn departure(script: &Script) -> Change {
    let file = script.now().file("f", Detail::Layout).0.unwrap();
    let (began, opening) = file.stat.lineage.born.zip(file.stat.lineage.opening()).unwrap();
    Change::Departed(Departure { moved: file.moved, began, opening, is_last: true }.into())
}

#[test]
fn what_becomes_of_a_file_makes_no_earlier_write_void_or_good() {
    let ends: [fn(&Script) -> Change; 4] =
        [departure, |_| Change::Delete, |_| put(Vec::new()), |_| Change::Rewrite];
    for (first, second) in ends.into_iter().flat_map(|first| ends.map(|second| (first, second))) {
        let (born, rewritten, mut script) = (key(1, 0), key(3, 0), Script::new(Replica::in_memory()));
        script.write(0, 1, "f", put(Vec::new()));
        script.write(1, 2, "f", write_at(0, 10).to_file(born));
        script.write(1, 4, "f", write_at(0, 11).to_file(born));
        script.write(0, 3, "f", Change::Rewrite);
        script.write(1, 5, "f", write_at(0, 12).to_file(rewritten));
        for (time, end) in [(6, first), (8, second)] {
            script.write(2, time, "f", end(&script));
            script.write(3, time + 1, "f", append(20 + time, 4));
            for _ in 0..2 {
                let spans = [(2, 2, born), (2, 4, born), (2, 5, rewritten), (5, 5, rewritten)];
                let found = spans.map(|(first, last, born)| is_any_void(&script, first, last, born));
                assert_eq!((found, voided(&script)), ([false, true, true, false], 1));
                ids(&script, &retained(&script.cut, &[]));
            }
        }
    }
}

#[test]
fn a_write_that_a_rename_took_is_not_void_by_an_end_that_the_rename_never_saw() {
    for end in [Change::Delete, put(Vec::new()), Change::Rewrite] {
        let (born, mut script) = (key(1, 0), Script::new(Replica::in_memory()));
        script.write(0, 1, "f", put(Vec::new()));
        script.write(1, 3, "f", write_at(0, 10).to_file(born));
        let rename = departure(&script);
        script.write(2, 2, "f", end);
        assert_eq!((is_any_void(&script, 3, 3, born), voided(&script)), (true, 1));
        script.write(0, 4, "f", rename);
        assert_eq!((is_any_void(&script, 3, 3, born), voided(&script)), (false, 0));
    }
}

#[test]
fn a_write_is_void_in_a_view_that_lacks_the_beginning_of_its_file() {
    let (born, mut script) = (key(1, 0), Script::new(Replica::in_memory()));
    script.write(0, 1, "f", put(Vec::new()));
    script.write(1, 2, "f", write_at(0, 10).to_file(born));
    script.write(2, 3, "f", Change::Delete);
    assert!(!is_any_void(&script, 2, 2, born));
    script.cut.lanes.remove(&LaneId(0));
    assert!(is_any_void(&script, 2, 2, born));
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

fn to_zero(born: OrderKey) -> Change {
    Change::ToFile { born, amendment: Amendment::TruncateToZero { seen: None } }
}

#[test]
fn a_truncation_after_a_rewrite_that_it_never_saw_wins() {
    let (born, rewritten) = (key(1, 2), key(2, 0));
    let records = [
        (born, append(30, 4)),
        (rewritten, Change::Rewrite),
        (key(3, 1), to_zero(born)),
        (key(4, 1), write_at(0, 20).to_file(born)),
        (key(5, 0), write_at(8, 10).to_file(rewritten)),
        (key(6, 0), append(11, 4).to_file(rewritten)),
    ];
    assert_always(&records, Some(&[20, 11]), 1);
}

#[test]
fn a_truncation_of_a_replaced_file_voids_no_write_to_its_successor() {
    let (born, rewritten) = (key(1, 2), key(3, 0));
    let records = [
        (born, append(30, 4)),
        (key(2, 0), put(Vec::new())),
        (rewritten, Change::Rewrite),
        (key(4, 1), to_zero(born)),
        (key(5, 0), write_at(0, 10).to_file(rewritten)),
        (key(6, 1), write_at(4, 20).to_file(born)),
    ];
    assert_always(&records, Some(&[10]), 2);
}

fn rewrite_as(born: OrderKey) -> Change {
    Change::ToFile { born, amendment: Amendment::Rewrite { seen: None } }
}

#[test]
fn of_two_rewrites_through_open_files_the_later_wins() {
    let born = key(1, 2);
    for [one, other] in [[1, 2], [2, 1]].map(|it| it.map(|random| alias(born, random))) {
        let records = [
            (born, append(30, 4)),
            (key(2, 0), rewrite_as(one)),
            (key(3, 1), rewrite_as(other)),
            (key(4, 1), write_at(0, 20).to_file(other)),
            (key(5, 0), write_at(8, 10).to_file(one)),
            (key(6, 2), append(31, 4).to_file(born)),
        ];
        assert_always(&records, Some(&[20, 31]), 1);
    }
}

#[test]
fn a_rewrite_through_a_replaced_file_spares_its_successor() {
    let (born, successor) = (key(1, 2), key(2, 0));
    let records = [
        (born, append(30, 4)),
        (successor, put(Vec::new())),
        (key(3, 1), rewrite_as(alias(born, 0))),
        (key(4, 0), write_at(0, 10).to_file(successor)),
        (key(5, 1), write_at(0, 20).to_file(alias(born, 0))),
    ];
    assert_always(&records, Some(&[10]), 2);
}

#[test]
fn the_writes_that_are_listed_as_void_are_those_that_the_fold_passes_over() {
    for seed in 0..800 {
        let (mut rng, mut in_order) = (SmallRng::seed_from_u64(seed), Script::new(Replica::in_memory()));
        let (mut records, mut names, mut void) = (Vec::new(), Vec::new(), 0);
        for time in 1..40 {
            let born = names.iter().rev().take(3).copied().choose(&mut rng);
            let change = match (rng.random_range(0..20), born) {
                (0, _) | (_, None) => put(Vec::new()),
                (1..4, _) => Change::Rewrite,
                (4..11, Some(born)) => to_zero(born),
                (11..14, Some(born)) if seed >= 400 => {
                    rewrite_as(*names.push_mut(alias(born, rng.random_range(0..99))))
                }
                (_, Some(born)) => write_at(0, time).to_file(born),
            };
            let key = key(time, time % 3);
            names.extend((!matches!(change, Change::ToFile { .. })).then_some(key));
            in_order.write(key.session, time, "f", change.clone());
            void += u64::from(in_order.now().file("f", Detail::Stat).0.unwrap().stat.last != Some(key));
            records.push((key, change));
        }
        let mut shuffled = Script::new(Replica::in_memory());
        records.shuffle(&mut rng);
        records
            .iter()
            .for_each(|(key, change)| _ = shuffled.try_write(key.session, *key, "f", change).unwrap());
        assert_eq!([voided(&in_order), voided(&shuffled)], [void; 2], "seed {seed}");
    }
}

#[test]
fn a_rename_carries_the_writes_of_the_last_truncator_and_not_those_of_the_rewriter() {
    let (born, rewritten, mut script) = (key(1, 0), key(2, 1), Script::new(Replica::in_memory()));
    script.write(0, 1, "f", put(Vec::new()));
    script.write(1, 2, "f", Change::Rewrite);
    script.write(2, 3, "f", to_zero(born));
    script.write(1, 4, "f", write_at(0, 10).to_file(rewritten));
    script.write(1, 5, "f", write_at(0, 11).to_file(born));
    let verdicts = |script: &Script| {
        (is_any_void(script, 4, 4, rewritten), is_any_void(script, 5, 5, born), voided(script))
    };
    assert_eq!(verdicts(&script), (true, false, 1));
    script.write(0, 6, "f", departure(&script));
    for _ in 0..2 {
        assert_eq!(verdicts(&script), (true, false, 1));
        ids(&script, &retained(&script.cut, &[]));
    }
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
        (Change::DepartedWith { departure: Box::default(), moved_data: Box::default() }, Verb::MovedAway),
        (put(Vec::new()).in_parts(0, 1), Verb::Put),
        (Change::Departed(Box::default()).in_parts(0, 1), Verb::MovedAway),
        (Change::Rewrite, Verb::Rewrite),
        (Change::RewriteAs { mode: 0 }, Verb::Rewrite),
        (Change::EnsureDir { mtime: None }, Verb::EnsureDir),
        (append(1, 1).to_file(born), Verb::ToFile { born, how: Amends::Append }),
        (write_at(0, 1).to_file(born), Verb::ToFile { born, how: Amends::WriteAt }),
        (
            Change::Truncate { size: 9 }.to_file(born),
            Verb::ToFile { born, how: Amends::Truncate { size: 9 } },
        ),
        (to_zero(born), Verb::ToFile { born, how: Amends::TruncateToZero }),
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
