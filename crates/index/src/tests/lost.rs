//! Records that outlast a loss of their bytes, or of the rest of their change.

use std::sync::Arc;

use plait_model::change::{Amendment, MovedData};
use plait_model::late::Departure;
use plait_model::query::{Detail, Found, Query};
use plait_model::topology::Lost;
use plait_model::usage::Region;
use plait_model::{Change, LaneId, Moved, OrderKey, Piece, limits};

use super::reclaim::retained;
use super::rig::*;
use crate::{Error, Replica};

fn script() -> Script {
    Script::new(Replica::in_memory())
}

/// Of the block that [`data`] makes.
fn loss_of(id: u64) -> Lost {
    Lost { lane: LaneId(1), range: id..id + 1, time: 0 }
}

fn pieces(asker: &Asker, offset: u64) -> Vec<Piece> {
    asker.file("f", Detail::Range { offset, len: u64::MAX }).0.unwrap().pieces
}

/// The blocks that a site keeps once the floor has passed everything, if it lacks some and others are lost.
fn kept(s: &Script, lacked: &[u64], lost: &[Lost]) -> Vec<u64> {
    let lacked = Arc::new(lacked.iter().map(|&id| (LaneId(1), id..id + 4)).collect());
    let (retained, listed) = (retained(&s.cut, &[]), [Region { lane: LaneId(1), number: 0 }].into());
    let survey = s.replica.survey_twice(
        (&retained, None, &super::rig::no_history(), &Default::default()),
        &retained.horizon,
        (lost, &lacked, &[]),
        &listed,
        true,
    );
    let ranges = survey.unwrap().unwrap().0.into_values().flat_map(|usage| usage.ranges.unwrap().ranges());
    ranges.flatten().map(|range| range.start).collect()
}

fn key(time: u64, session: u64) -> OrderKey {
    OrderKey { time, session }
}

fn write_at(offset: u64, id: u64) -> Change {
    Change::WriteAt { offset, pieces: vec![data(id, 4)] }
}

#[test]
fn a_change_to_a_lost_file_spares_the_one_before_it() {
    let (record, bytes) = (Lost { lane: LaneId(2), range: 0..1, time: 0 }, loss_of(200));
    for (beginning, lost) in [
        (put(vec![data(200, 4)]), record.clone()),
        (put(vec![data(200, 4)]), bytes),
        (Change::Rewrite, record),
    ] {
        let mut s = script();
        s.write(0, 1, "f", put(vec![data(100, 4)]));
        s.write(2, 2, "f", beginning);
        for (time, change) in (3..).zip([write_at(0, 300), append(400, 4), Change::Truncate { size: 1 }]) {
            s.write(0, time, "f", change.to_file(key(2, 2)));
        }
        s.write(0, 6, "f", append(500, 4).to_file(key(1, 0)));
        assert_eq!(pieces(&Asker { lost: &[lost], ..s.now() }, 0), [data(100, 4), data(500, 4)]);
    }
}

#[test]
fn a_loss_voids_no_change_whose_file_is_left() {
    let (mut s, lost) = (script(), [loss_of(200)]);
    s.write(0, 1, "f", put(vec![data(200, 4)]));
    s.write(0, 2, "f", append(300, 4).to_file(key(1, 0)));
    // This writer takes its own first write for the beginning.
    s.write(2, 3, "f", append(200, 4));
    s.write(2, 4, "f", append(400, 4).to_file(key(3, 2)));
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), [200, 300, 400]);
}

#[test]
fn a_put_without_its_bytes_frees_no_write_to_the_file_that_it_replaces() {
    let mut s = script();
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    s.write(2, 2, "f", put(vec![data(200, 4)]));
    s.write(0, 3, "f", append(300, 4).to_file(key(1, 0)));
    assert_eq!(kept(&s, &[200], &[]), [100, 200, 300]);
    assert_eq!(kept(&s, &[], &[loss_of(200)]), [100, 200, 300]);
    assert_eq!(kept(&s, &[], &[]), [200]);
}

#[test]
fn emptying_a_file_without_its_bytes_frees_no_append_to_the_one_before_it() {
    let mut s = script();
    s.write(0, 1, "f", append(100, 4));
    s.write(2, 2, "f", put(vec![data(200, 4)]));
    s.write(2, 3, "f", Change::ToFile { born: key(2, 2), amendment: Amendment::Clear });
    assert_eq!(kept(&s, &[200], &[]), [100]);
    assert_eq!(kept(&s, &[], &[loss_of(200)]), [100]);
    assert_eq!(kept(&s, &[], &[]), [0; 0]);
}

#[test]
fn a_truncation_takes_appends_only_by_its_second_copy() {
    for (first, second) in [(2, 3), (3, 2)] {
        let (mut s, born) = (script(), key(2, 0));
        s.write(0, 1, "f", append(100, 4));
        s.write(0, 2, "f", put(vec![data(200, 4)]));
        let seen = vec![s.write(0, 4, "f", append(300, 4))];
        s.try_write(first, key(5, 9), "f", &Change::Truncate { size: 0 }.to_file(born)).unwrap();
        assert_eq!(kept(&s, &[200], &[]), [100, 300]);
        s.try_write(second, key(5, 9), "f", &Change::ToFile { born, amendment: Amendment::Empty { seen } })
            .unwrap();
        assert_eq!(kept(&s, &[200], &[]), [100, 300]);
        assert_eq!(kept(&s, &[], &[loss_of(200)]), [100, 300]);
        assert_eq!(kept(&s, &[], &[]), [0; 0]);
        s.write(4, 3, "f", put(vec![data(400, 4)]));
        assert_eq!(s.now().blocks("f"), Some(vec![400]));
        assert_eq!(kept(&s, &[], &[]), [400]);
        assert_eq!(kept(&s, &[500], &[]), [400]);
    }
}

#[test]
fn a_put_whose_bytes_are_lost_yields_to_a_file_but_never_to_nothing() {
    let (mut s, lost) = (script(), [loss_of(200)]);
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    s.write(0, 2, "f", put(vec![data(200, 4)]));
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), Some(vec![100]));
    s.write(0, 3, "f", Change::Delete);
    s.write(0, 4, "f", put(vec![data(200, 4)]));
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), Some(vec![200]));
}

#[test]
fn a_resent_operation_has_the_bytes_of_the_copy_that_is_left() {
    let (mut s, key) = (script(), OrderKey { time: 2, session: 7 });
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    s.try_write(0, key, "f", &append(200, 4)).unwrap();
    s.try_write(2, key, "f", &append(300, 4)).unwrap();
    for (lost, left) in [(&[200][..], &[100, 300][..]), (&[300], &[100, 200]), (&[200, 300], &[100])] {
        let lost: Vec<_> = lost.iter().copied().map(loss_of).collect();
        assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), left);
    }
}

/// Where the first part of a long rename ends.
const FIRST_PART: u64 = limits::PIECES as u64 - 1;

/// A rename to "f" in three parts, of which the later two have the blocks 200 and 300.
fn long_rename(has_target: bool, to_file: fn(Change, OrderKey) -> Change) -> Script {
    let (mut s, born) = (script(), key(2, 7));
    has_target.then(|| s.write(0, 1, "f", put(vec![data(100, 4)])));
    let beginning = (0..FIRST_PART).map(|at| data(1000 + 2 * at, 1)).chain([Piece::Zeros(8)]).collect();
    s.try_write(0, born, "f", &put(beginning)).unwrap();
    for (part, id) in [(1, 200), (2, 300)] {
        let write = to_file(write_at(FIRST_PART + 4 * (part - 1), id), born);
        s.try_write(0, key(2, 7 + part), "f", &write).unwrap();
    }
    s
}

/// Writes a rename of "f" to "g" in three parts to this lane. Each part is a batch, with a record at both paths.
fn rename_in_parts(s: &mut Script, lane: u64, departure: &Change) -> [Lost; 3] {
    let born = key(5, 7);
    [0, 1, 2].map(|part| {
        let (arrival, departure) = match part {
            0 => (put(vec![data(200, 4), Piece::Zeros(8)]), departure.clone()),
            _ => (write_at(4 * part, 200 + 100 * part).to_file(born), Change::MovedAway(Moved::default())),
        };
        let ends = [("g", arrival), ("f", departure)].map(|(path, change)| {
            s.try_write(lane, key(5, 7 + part), path, &change.in_parts(part as u8, 2)).unwrap().end
        });
        Lost { lane: LaneId(lane), range: ends[0] - 1..ends[1], time: 6 }
    })
}

#[test]
fn a_long_rename_with_a_lost_record_spares_its_target() {
    let mut s = script();
    s.write(0, 1, "g", put(vec![data(100, 4)]));
    (2..5).for_each(|time| _ = s.write(0, time, "f", append(100 * time, 4)));
    let departure = departure(&s, &[]).0;
    let files = |s: &Script, lost: &[Lost]| ["f", "g"].map(|path| Asker { lost, ..s.now() }.blocks(path));
    let (before, after) = (files(&s, &[]), [None, Some(vec![200, 300, 400])]);
    let parts = rename_in_parts(&mut s, 2, &departure);
    assert_eq!(files(&s, &[Lost { lane: LaneId(2), range: 90..99, time: 6 }]), after);
    for lost in &parts {
        assert_eq!(files(&s, std::slice::from_ref(lost)), before, "{lost:?}");
    }

    // It stands if it was sent again, and one copy is whole.
    let again = rename_in_parts(&mut s, 0, &departure);
    for lost in parts.iter().chain(&again) {
        assert_eq!(files(&s, std::slice::from_ref(lost)), after, "{lost:?}");
    }
    let lost = [parts[1].clone(), again[2].clone()];
    assert_eq!(kept(&s, &[], &lost), [100, 200, 300, 400]);
    assert_eq!(files(&s, &lost), before);
}

#[test]
fn a_lost_part_of_a_long_rename_is_neither_zeros_nor_part_of_another_file() {
    let s = long_rename(true, Change::to_file);
    assert_eq!(pieces(&s.now(), FIRST_PART), [data(200, 4), data(300, 4)]);

    let lost = [Lost { lane: LaneId(0), range: 2..3, time: 0 }];
    let [missing, last] = pieces(&Asker { lost: &lost, ..s.now() }, FIRST_PART)[..] else {
        panic!("two pieces")
    };
    assert_eq!(missing.block().map(|it| (it.lane, it.offset, missing.size())), Some((LaneId(0), 2, 4)));
    assert_eq!(last, data(300, 4));

    let lost = [Lost { lane: LaneId(0), range: 1..2, time: 0 }];
    assert_eq!(pieces(&Asker { lost: &lost, ..s.now() }, 0), [data(100, 4)]);
}

#[test]
fn a_long_rename_of_lost_bytes_spares_its_target() {
    let s = long_rename(true, Change::to_file);
    for lost in [1000, 300] {
        let asker = Asker { lost: &[loss_of(lost)], ..s.now() };
        assert_eq!(asker.file("f", Detail::Stat).0.unwrap().stat.size, 4);
        assert_eq!(pieces(&asker, 0), [data(100, 4)]);
    }
    assert!(kept(&s, &[300], &[]).contains(&100) && !kept(&s, &[], &[]).contains(&100));

    // It yields to no empty path. Nor may the parts that 0.4.0 wrote, which name no put, land in the target.
    for s in [long_rename(false, Change::to_file), long_rename(true, |change, _| change)] {
        assert_eq!(
            pieces(&Asker { lost: &[loss_of(300)], ..s.now() }, FIRST_PART),
            [data(200, 4), data(300, 4)]
        );
    }
}

/// How a session that knows of these losses takes "f" from its path, and the pieces that it takes.
fn departure(s: &Script, lost: &[Lost]) -> (Change, Vec<Piece>) {
    let file = Asker { lost, ..s.now() }.file("f", Detail::Layout).0.unwrap();
    let (began, opening) = (file.stat.lineage.born.unwrap(), file.stat.lineage.opening().unwrap());
    let departure = Departure { moved: file.moved, began, opening, is_last: true }.into();
    let moved_data = MovedData::of(&file.pieces, lost.len() as u32).into();
    (Change::DepartedWith { departure, moved_data }, file.pieces)
}

#[test]
fn a_write_to_a_file_that_a_loss_brings_back_is_no_longer_listed_as_void() {
    let replace = |s: &mut Script| _ = s.write(2, 2, "f", put(vec![data(200, 4)]));
    let move_away = |s: &mut Script| {
        s.write(0, 2, "f", append(200, 4));
        let (departure, _) = departure(s, &[]);
        s.write(0, 3, "f", departure);
    };
    for end in [replace, move_away] {
        let (mut s, lost) = (script(), [loss_of(200)]);
        s.write(0, 1, "f", put(vec![data(100, 4)]));
        end(&mut s);
        s.write(0, 4, "f", append(300, 4).to_file(key(1, 0)));
        let is_listed =
            |lost| Asker { lost, ..s.now() }.ask(Query::Voided).found != Found::Voided(Vec::new());
        assert!(is_listed(&[]));
        let unrelated = [loss_of(900)];
        assert!(is_listed(&unrelated));
        assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), [100, 300]);
        assert!(!is_listed(&lost));
    }
}

fn rename(s: &mut Script, time: u64, to: &str, lost: &[Lost]) {
    let (departure, pieces) = departure(s, lost);
    s.write(0, time, to, put(pieces));
    s.write(0, time, "f", departure);
}

/// Block 100 of "f" is followed by a change with block 200, and a rename to "g" at time 3.
fn renamed_after(change: Change) -> Script {
    let mut s = script();
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    s.write(2, 2, "f", change);
    rename(&mut s, 3, "g", &[]);
    s
}

fn declared_at(time: u64) -> [Lost; 1] {
    [Lost { time, ..loss_of(200) }]
}

#[test]
fn a_rename_of_lost_bytes_leaves_the_file_where_it_was() {
    for change in [put(vec![data(200, 4)]), append(200, 4), write_at(0, 200)] {
        let (mut s, lost) = (renamed_after(change), declared_at(3));
        assert_eq!(s.now().blocks("f"), None);
        assert!(kept(&s, &[200], &[]).contains(&100) && kept(&s, &[], &lost).contains(&100));
        assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), [100]);

        let stat = Asker { lost: &lost, ..s.now() }.file("f", Detail::Stat).0.unwrap().stat;
        s.write(0, 4, "f", append(300, 4).to_file(stat.lineage.opening().unwrap()));
        s.write(0, 5, "f", append(400, 4));
        let asker = Asker { lost: &lost, ..s.now() };
        assert_eq!(asker.blocks("f").unwrap(), [100, 300, 400]);
        assert_eq!(asker.list("", false, 9).0.len(), 2, "no late file");

        rename(&mut s, 6, "h", &lost);
        let asker = Asker { lost: &lost, ..s.now() };
        assert_eq!((asker.blocks("f"), asker.blocks("h").unwrap()), (None, vec![100, 300, 400]));
    }
}

#[test]
fn only_a_late_rename_of_a_restored_file_asks_for_a_rebuild() {
    let endings: [fn(&mut Script); 3] = [
        |s| _ = s.write(2, 20, "f", Change::Delete),
        |s| _ = s.write(2, 20, "f", put(vec![data(400, 4)])),
        |s| {
            for time in [20, 22] {
                s.write(3, time, "f", append(200, 4));
                let departure = departure(s, &[]).0;
                s.write(time, time + 1, "f", departure);
            }
        },
    ];
    let lost = [Lost { lane: LaneId(2), range: 0..1, time: 29 }, Lost { time: 29, ..loss_of(200) }];
    for (end, is_late) in endings.into_iter().flat_map(|end| [(end, false), (end, true)]) {
        let mut s = script();
        (1..10).for_each(|time| _ = s.write(0, time, "f", put(vec![data(100, 4)])));
        s.write(0, 10, "f", append(300, 4).to_file(key(9, 0)));
        end(&mut s);
        let (departure, pieces) = departure(&s, &lost);
        assert_eq!(pieces, [data(100, 4), data(300, 4)]);
        is_late.then(|| s.write(4, 30, "f", Change::Delete));
        kept(&s, &[], &lost);
        s.replica = s.replica.checkpoint_copy();
        s.write(5, 31, "f", departure);
        let answer = s.replica.answer(&s.now().view, None, &lost, &[]);
        assert_eq!(matches!(answer, Err(Error::Revived)), is_late);
    }
}

#[test]
fn a_file_that_is_known_to_be_lost_can_be_renamed() {
    let (mut s, lost) = (script(), declared_at(1));
    s.write(0, 1, "f", put(vec![data(200, 4)]));
    rename(&mut s, 2, "g", &lost);
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), None);
}

#[test]
fn a_rename_of_lost_bytes_spares_the_file_that_began_after_it() {
    let (mut s, lost) = (Script::new(Replica::in_memory_tuned(tiny())), declared_at(99));
    (1..20).for_each(|time| _ = s.write(0, time, "f", append(if time == 9 { 200 } else { 100 }, 4)));
    rename(&mut s, 20, "g", &[]);
    let before = s.cut.clone();
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), [100; 18]);
    s.write(2, 21, "f", append(300, 4));
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), [300]);
    let earlier = Asker { lost: &lost, view: Arc::new(before).into(), ..s.now() };
    assert_eq!(earlier.blocks("f").unwrap(), [100; 18]);
    rename(&mut s, 22, "h", &lost);
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), None);
}

#[test]
fn what_a_rename_replaced_is_freed_once_it_cannot_be_undone() {
    let mut s = renamed_after(put(vec![data(200, 4)]));
    assert_eq!(kept(&s, &[200], &[]), [100, 200]);
    s.write(0, 4, "g", Change::Delete);
    assert_eq!(kept(&s, &[200], &[]), [100], "only the new path names what the site lacks");
    assert_eq!(kept(&s, &[], &[]), [0; 0]);

    let mut s = renamed_after(put(vec![data(200, 4)]));
    s.write(0, 4, "f", append(300, 4));
    assert_eq!(kept(&s, &[200], &[]), [200, 300]);
}

#[test]
fn a_write_that_may_leave_with_a_rename_covers_none_that_stays() {
    let mut s = script();
    s.write(2, 2, "f", write_at(0, 200));
    s.write(2, 3, "f", write_at(0, 300));
    s.write(2, 4, "f", append(400, 4));
    rename(&mut s, 5, "g", &[]);
    s.write(1, 1, "f", write_at(0, 100));
    assert!(kept(&s, &[400], &[]).contains(&100));
    assert_eq!(s.now().blocks("f").unwrap(), [100]);
}
