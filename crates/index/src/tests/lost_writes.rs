//! Writes that do not show: what is listed, what its copy has, and for how long its bytes are kept.

use plait_model::change::{Amendment, MovedData};
use plait_model::late::Departure;
use plait_model::lost::{Dismissal, Form, Group, Hidden, LostQuery, Pieces, Unsaved};
use plait_model::query::{Detail, Found, Query};
use plait_model::topology::Lost;
use plait_model::{Change, LaneId, OrderKey, Piece, Position, stored};

use super::reclaim::{ids, named_after_loss, retained};
use super::rig::{self, Asker, Byte, CONTAINER, Script, append, blocks, bytes, data, put};
use crate::Replica;

const BORN: OrderKey = OrderKey { time: 1, session: 0 };

/// Writer 0 has put block 100 at `f`.
fn script() -> Script {
    let mut script = Script::new(Replica::in_memory_tuned(rig::tiny()));
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    script
}

/// Like [`Script::write`], in the form that a node stores.
fn store(script: &mut Script, writer: u64, time: u64, change: Change) {
    let (lane, mut encoded) = (LaneId(writer % 3), Vec::new());
    let position = Position { lane, log: writer, end: script.cut.upto(lane) + 1 };
    stored::encode_into(&change, &mut encoded);
    let entry = rig::entry(CONTAINER, "f", OrderKey { time, session: writer }, position, &encoded);
    script.replica.apply(lane, position.end, &entry).unwrap();
    script.cut.lanes.entry(lane).or_default().upto = position.end;
}

fn write_at(offset: u64, pieces: Vec<Piece>) -> Change {
    Change::WriteAt { offset, pieces }
}

fn listed(asker: &Asker) -> Vec<Hidden> {
    let mut all = Vec::new();
    for query in [|after| LostQuery::Unsaved { after }, |after| LostQuery::Hidden { after, gaps: Vec::new() }]
    {
        let mut next = Some(None);
        while let Some(after) = next {
            let Found::Lost(page) = asker.ask(Query::Lost(query(after))).found else { panic!("no page") };
            let page = page.unpack().unwrap();
            all.extend(page.items);
            next = page.until.map(Some);
        }
    }
    all
}

/// Each group's form and copy, which is read a few bytes at a time.
fn copies(asker: &Asker) -> Vec<(Form, Vec<Byte>)> {
    let copy = |Hidden { record, group, form, size, .. }| {
        let mut copy = Vec::new();
        while (copy.len() as u64) < size {
            let query = LostQuery::Bytes {
                record: Clone::clone(&record),
                group,
                offset: copy.len() as u64,
                len: 5,
                gaps: Vec::new(),
                pieces: Pieces::All,
            };
            let Found::File { file: Some(file), .. } = asker.ask(Query::Lost(query)).found else {
                panic!("no file")
            };
            assert!(file.stat.size == size && !file.pieces.is_empty());
            copy.extend(bytes(&file.pieces));
        }
        (form, copy)
    };
    listed(asker).into_iter().map(copy).collect()
}

fn kept(script: &Script) -> Vec<u64> {
    ids(script, &retained(&script.cut, &[]))
}

fn dismiss(script: &mut Script, time: u64, hidden: &Hidden) {
    let change = Change::Dismiss(Dismissal { group: hidden.group, through: hidden.time }.into());
    script.write(2, time, str::from_utf8(hidden.record.as_bytes()).unwrap(), change);
}

#[test]
fn void_writes_are_listed_and_kept_until_they_are_dismissed() {
    for end in [Change::Delete, put(Vec::new())] {
        let mut script = script();
        store(&mut script, 1, 3, append(200, 4).to_file(BORN));
        store(&mut script, 1, 4, write_at(2, vec![data(300, 1), data(310, 1), data(320, 1)]).to_file(BORN));
        store(&mut script, 1, 5, append(400, 4).to_file(BORN));
        assert_eq!(copies(&script.now()), []);
        script.write(0, 2, "f", end);
        let writes = bytes(&[Piece::Zeros(2), data(300, 1), data(310, 1), data(320, 1)]);
        let appends = (Form::Appends, bytes(&[data(200, 4), data(400, 4)]));
        assert_eq!(copies(&script.now()), [(Form::Writes, writes), appends.clone()]);
        assert_eq!(kept(&script), [200, 300, 310, 320, 400]);
        let [writes, appended] = listed(&script.now()).try_into().unwrap();
        dismiss(&mut script, 6, &writes);
        assert_eq!((copies(&script.now()), kept(&script)), (vec![appends], vec![200, 400]));
        store(&mut script, 1, 7, append(500, 4).to_file(BORN));
        dismiss(&mut script, 8, &appended);
        assert_eq!(
            (copies(&script.now()), kept(&script)),
            (vec![(Form::Appends, bytes(&[data(500, 4)]))], vec![500])
        );
    }
}

#[test]
fn a_void_write_outlasts_all_that_follows_at_its_path() {
    let rotate = |script: &mut Script| {
        store(script, 1, 4, append(300, 4));
        depart(script, 1, 5, MovedData::default());
    };
    let later_changes: [&dyn Fn(&mut Script); 6] = [
        &rotate,
        &|script| store(script, 1, 4, Change::Delete),
        &|script| store(script, 1, 4, put(Vec::new())),
        &|script| store(script, 1, 4, Change::Rewrite),
        &|script| store(script, 1, 4, Change::EnsureDir { mtime: None }),
        &|script| store(script, 1, 4, Change::Truncate { size: 0 }.to_file(BORN)),
    ];
    for (later_change, end) in
        later_changes.iter().flat_map(|it| [(it, Change::Delete), (it, Change::Rewrite)])
    {
        let mut script = script();
        script.write(0, 2, "f", end);
        store(&mut script, 1, 3, write_at(0, vec![data(200, 4)]).to_file(BORN));
        later_change(&mut script);
        script.write(0, 6, "f", Change::Delete);
        let copy = (Form::Writes, bytes(&[data(200, 4)]));
        assert_eq!((kept(&script), copies(&script.now())), (vec![200], vec![copy]));
        assert!(is_in_status(&script.now()));
        let void = listed(&script.now()).remove(0);
        dismiss(&mut script, 7, &void);
        assert_eq!((kept(&script), copies(&script.now())), (vec![], vec![]));
    }
}

#[test]
fn a_void_write_is_kept_whenever_the_records_that_made_it_void_are_pruned() {
    let rotate = |script: &mut Script, time| {
        store(script, 0, time, append(300, 4));
        depart(script, 0, time + 1, MovedData::default());
    };
    let later_changes: [&dyn Fn(&mut Script); 4] = [
        &|script| store(script, 0, 6, Change::Delete),
        &|script| store(script, 0, 6, put(Vec::new())),
        &|script| rotate(script, 6),
        &|script| rotate(script, 3),
    ];
    for (number, later_change) in later_changes.iter().enumerate() {
        for end in [Change::Delete, put(Vec::new()), Change::Rewrite] {
            let mut script = script();
            script.write(0, 2, "f", end.clone());
            later_change(&mut script);
            script.cut.time = 7;
            assert_eq!(kept(&script), [0; 0]);
            store(&mut script, 1, 5, write_at(0, vec![data(200, 4)]).to_file(BORN));
            for time in [8, 9] {
                let copy = (Form::Writes, bytes(&[data(200, 4)]));
                assert_eq!(
                    (kept(&script), copies(&script.now())),
                    (vec![200], vec![copy]),
                    "{number} {end:?}"
                );
                assert!(is_in_status(&script.now()), "{number} {end:?}");
                script.write(0, time, "f", Change::Delete);
                script.replica = script.replica.checkpoint_copy();
            }
            let void = listed(&script.now()).remove(0);
            dismiss(&mut script, 10, &void);
            assert_eq!((kept(&script), copies(&script.now())), (vec![], vec![]));
            assert!(!is_in_status(&script.now()));
        }
    }
}

#[test]
fn a_void_write_that_is_still_in_the_write_buffer_keeps_what_made_it_void() {
    let dir = tempfile::tempdir().unwrap();
    let mut script = Script::new(Replica::open(dir.path()).unwrap());
    for (time, change) in [(1, put(vec![data(100, 4)])), (2, put(Vec::new())), (4, Change::Delete)] {
        script.write(0, time, "f", change.clone());
        script.write(2, time, "worth pruning", change);
    }
    // Closing the replica empties its buffer.
    script.replica = Replica::in_memory();
    script.replica = Replica::open(dir.path()).unwrap();
    store(&mut script, 1, 3, append(200, 4).to_file(BORN));
    let copy = (Form::Appends, bytes(&[data(200, 4)]));
    assert_eq!((kept(&script), copies(&script.now())), (vec![200], vec![copy]));
}

#[test]
fn a_write_that_only_crosses_a_delete_is_not_kept_for_an_earlier_pruning() {
    let mut script = script();
    script.write(0, 2, "f", put(vec![data(300, 4)]));
    script.cut.time = 3;
    assert_eq!(kept(&script), [300]);
    script.write(0, 4, "f", Change::Delete);
    store(&mut script, 1, 3, append(200, 4).to_file(OrderKey { time: 2, session: 0 }));
    assert_eq!((kept(&script), copies(&script.now())), (vec![], vec![]));
}

#[test]
fn a_rename_takes_no_void_write_whose_writer_has_since_truncated_the_file() {
    let mut script = script();
    script.write(0, 2, "f", Change::Rewrite);
    store(&mut script, 1, 3, write_at(0, vec![data(200, 4)]).to_file(BORN));
    let amendment = Amendment::TruncateToZero { seen: None };
    store(&mut script, 1, 4, Change::ToFile { born: BORN, amendment });
    depart(&mut script, 2, 5, MovedData::default());
    let copy = (Form::Writes, bytes(&[data(200, 4)]));
    assert_eq!((kept(&script), copies(&script.now())), (vec![200], vec![copy]));
}

#[test]
fn a_rename_takes_no_write_that_had_lost_to_a_rewrite_though_an_unseen_put_voids_it_too() {
    let mut script = script();
    script.write(0, 2, "f", Change::Rewrite);
    store(&mut script, 1, 4, write_at(0, vec![data(200, 4)]).to_file(BORN));
    depart(&mut script, 1, 5, MovedData::default());
    script.write(2, 3, "f", put(Vec::new()));
    let copy = (Form::Writes, bytes(&[data(200, 4)]));
    assert_eq!((kept(&script), copies(&script.now())), (vec![200], vec![copy]));
}

#[test]
fn a_write_that_lost_to_a_truncation_is_kept_though_a_stale_rename_voids_that() {
    let mut script = script();
    let moved = script.now().file("f", Detail::Layout).0.unwrap().moved;
    script.write(1, 2, "f", Change::Rewrite);
    store(
        &mut script,
        0,
        3,
        Change::ToFile { born: BORN, amendment: Amendment::TruncateToZero { seen: None } },
    );
    store(&mut script, 1, 4, write_at(0, vec![data(200, 4)]).to_file(OrderKey { time: 2, session: 1 }));
    script.write(1, 5, "f", Change::Rewrite);
    depart(&mut script, 0, 6, MovedData::default());
    let departure = Box::new(Departure { moved, began: BORN, opening: BORN, is_last: true });
    script.write(2, 7, "f", Change::Departed(departure));
    assert!(is_in_status(&script.now()));
    let copy = (Form::Writes, bytes(&[data(200, 4)]));
    assert_eq!((kept(&script), copies(&script.now())), (vec![200], vec![copy]));
}

/// Renames `f` as a session would that sees everything.
fn depart(script: &mut Script, writer: u64, time: u64, moved_data: MovedData) {
    let file = script.now().file("f", Detail::Layout).0.unwrap();
    let (began, opening) = (file.stat.lineage.born.unwrap(), file.stat.lineage.opening().unwrap());
    let departure = Box::new(Departure { moved: file.moved, began, opening, is_last: true });
    script.write(writer, time, "f", Change::DepartedWith { departure, moved_data: moved_data.into() });
}

fn is_in_status(asker: &Asker) -> bool {
    asker.ask(Query::Voided).found != Found::Voided(Vec::new())
}

#[test]
fn a_write_that_showed_or_was_renamed_is_not_kept() {
    for is_renamed in [false, true] {
        let mut script = script();
        store(&mut script, 1, 3, append(200, 4).to_file(BORN));
        if is_renamed {
            depart(&mut script, 1, 4, MovedData::default());
        }
        script.write(0, if is_renamed { 2 } else { 4 }, "f", Change::Delete);
        assert_eq!((copies(&script.now()), kept(&script)), (vec![], vec![]));
    }
}

#[test]
fn a_write_in_the_late_file_of_an_undone_rename_is_not_listed() {
    let lost = [Lost { lane: LaneId(1), range: 100..104, time: 9 }];

    let mut script = Script::new(Replica::in_memory());
    script.write(2, 0, "f", put(vec![data(300, 4)]));
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    depart(&mut script, 0, 3, MovedData::of(&[data(100, 4)], 0));
    store(&mut script, 1, 4, append(200, 4).to_file(BORN));
    let asker = Asker { lost: &lost, ..script.now() };
    assert_eq!((asker.list("", true, 9).0.len(), copies(&asker)), (2, vec![]));
}

#[test]
fn the_status_never_lists_a_write_that_applied_once_its_file_is_gone() {
    let lost = [Lost { lane: LaneId(1), range: 300..304, time: 9 }];
    for lost in [&lost[..], &[]] {
        let mut script = script();
        script.write(0, 2, "f", if lost.is_empty() { Change::Rewrite } else { put(vec![data(300, 4)]) });
        store(&mut script, 1, 4, write_at(0, vec![data(200, 4)]).to_file(BORN));
        let amendment = Amendment::TruncateToZero { seen: None };
        script.write(2, 3, "f", Change::ToFile { born: BORN, amendment });
        assert_eq!(Asker { lost, ..script.now() }.blocks("f"), Some(vec![200]));
        script.write(0, 5, "f", Change::Delete);
        let by = retained(&script.cut, &[]);
        for _ in 0..2 {
            assert!(!is_in_status(&Asker { lost, ..script.now() }), "{lost:?}");
            script.replica.survey(&by, &by.horizon, lost, &Default::default()).unwrap();
        }
    }
}

#[test]
fn a_void_write_from_before_the_mark_is_neither_listed_nor_sought() {
    let mut script = script();
    script.write(0, 2, "f", Change::Delete);
    script.write(1, 3, "f", append(200, 4).to_file(BORN));
    assert_eq!((copies(&script.now()), kept(&script)), (vec![], vec![]));
}

#[test]
fn a_write_that_lost_to_a_rewrite_is_listed_until_it_is_dismissed_and_kept_while_it_can_come_back() {
    let mut script = script();
    script.write(0, 2, "f", Change::Rewrite);
    store(&mut script, 1, 3, write_at(0, vec![data(200, 4)]).to_file(BORN));
    store(&mut script, 1, 4, append(300, 4).to_file(BORN));
    assert_eq!(
        (copies(&script.now()), kept(&script)),
        (vec![(Form::Writes, bytes(&[data(200, 4)]))], vec![200, 300])
    );
    let void = listed(&script.now()).remove(0);
    dismiss(&mut script, 5, &void);
    assert_eq!((copies(&script.now()), kept(&script)), (vec![], vec![200, 300]));
}

#[test]
fn a_dismissal_frees_no_write_that_shows() {
    let mut script = script();
    store(&mut script, 1, 2, write_at(4, vec![data(200, 4)]).to_file(BORN));
    let group = Group::Void { session: 1, born: BORN, appends: false };
    script.write(2, 3, "f", Change::Dismiss(Dismissal { group, through: 9 }.into()));
    assert_eq!((script.now().blocks("f"), kept(&script)), (Some(vec![100, 200]), vec![100, 200]));
}

#[test]
fn a_write_in_a_late_file_is_not_listed_and_goes_with_that() {
    let mut script = script();
    let moved = script.now().file("f", Detail::Layout).0.unwrap().moved;
    let departure = Box::new(Departure { moved, began: BORN, opening: BORN, is_last: true });
    script.write(0, 2, "f", Change::DepartedWith { departure, moved_data: Box::<MovedData>::default() });
    store(&mut script, 1, 3, append(200, 4).to_file(BORN));
    assert_eq!((copies(&script.now()), kept(&script)), (vec![], vec![200]));
    let late = script.now().list("", true, 9).0.remove(0).stat.path;
    script.rename_away(2, 4, str::from_utf8(late.as_bytes()).unwrap());
    assert_eq!(kept(&script), [0; 0]);
}

#[test]
fn a_write_to_a_file_whose_beginning_was_lost_is_kept_until_it_is_dismissed() {
    let mut script = script();
    store(&mut script, 2, 2, append(200, 4).to_file(BORN));
    let lost = [Lost { lane: LaneId(0), range: 0..1, time: 3 }];
    let is_kept =
        |it: &Script| named_after_loss(&it.replica, &retained(&it.cut, &[]), &lost).covers(&(200..201));
    let [write] = listed(&Asker { lost: &lost, ..script.now() }).try_into().unwrap();
    assert!(is_kept(&script));
    dismiss(&mut script, 4, &write);
    assert!(!is_kept(&script));
}

#[test]
fn an_entry_says_that_it_lacks_a_write_whose_bytes_were_declared_lost() {
    let mut script = script();
    script.write(0, 2, "f", Change::Delete);
    store(&mut script, 2, 3, append(200, 4).to_file(BORN));
    store(&mut script, 2, 4, append(300, 4).to_file(BORN));
    assert!(!listed(&script.now())[0].has_gaps);
    let lost = [Lost { lane: LaneId(1), range: 200..204, time: 9 }];
    let asker = Asker { lost: &lost, ..script.now() };
    assert_eq!(copies(&asker), [(Form::Appends, bytes(&[data(300, 4)]))]);
    assert!(listed(&asker)[0].has_gaps);
}

#[test]
fn a_put_with_lost_bytes_gives_the_others() {
    let mut script = script();
    script.write(0, 2, "f", put(vec![data(200, 2), data(300, 1), data(400, 2), data(301, 1)]));
    let lost = [Lost { lane: LaneId(1), range: 300..302, time: 9 }];
    let asker = Asker { lost: &lost, ..script.now() };
    assert_eq!(asker.blocks("f"), Some(vec![100]));
    assert_eq!(copies(&asker), [(Form::File, bytes(&[data(200, 2), Piece::Zeros(1), data(400, 2)]))]);
}

#[test]
fn only_a_dismissal_ends_a_put_that_was_current_when_its_bytes_were_declared_lost() {
    for (replaced, stays) in [(8, false), (10, true)] {
        let (mut script, lost) = (script(), [Lost { lane: LaneId(1), range: 300..302, time: 9 }]);
        script.write(0, 2, "f", put(vec![data(200, 2), data(300, 1)]));
        script.write(0, replaced, "f", put(vec![data(500, 2)]));
        script.write(0, 11, "f", Change::Delete);
        let is_kept = |script: &Script| {
            !named_after_loss(&script.replica, &retained(&script.cut, &[]), &lost).is_empty()
        };
        assert_eq!(is_kept(&script), stays);
        let asker = Asker { lost: &lost, ..script.now() };
        assert_eq!(copies(&asker), Vec::from_iter(stays.then(|| (Form::File, bytes(&[data(200, 2)])))));
        listed(&asker).iter().for_each(|entry| dismiss(&mut script, 12, entry));
        assert!(!is_kept(&script));
    }
}

#[test]
fn the_held_back_copy_of_a_write_that_showed_is_never_listed() {
    let mut script = script();
    script.write(1, 2, "f", put(vec![data(200, 4)]));
    script.try_write(2, OrderKey { time: 2, session: 1 }, "f", &put(vec![data(300, 4)])).unwrap();
    script.write(0, 3, "f", put(vec![data(400, 4)]));
    script.cut.lanes.entry(LaneId(1)).or_default().held.insert(1, 0);
    assert_eq!((kept(&script), copies(&script.now())), (vec![200, 400], Vec::new()));
}

#[test]
fn a_log_that_is_held_back_gives_what_it_would_leave() {
    let mut script = script();
    let writes = [
        ("f", append(200, 4)),
        ("f", write_at(1, vec![data(250, 1)])),
        ("g", put(vec![data(300, 4)])),
        ("g", put(vec![data(400, 4)])),
        ("g", append(500, 4)),
        ("g", Change::Truncate { size: 6 }),
        ("h", Change::Delete),
        ("i", put(vec![data(600, 4)])),
        ("i", Change::MovedAway(Default::default())),
        ("resent", put(vec![data(700, 4)])),
    ];
    (2..).zip(writes).for_each(|(time, (path, change))| _ = script.write(1, time, path, change));
    script.try_write(2, OrderKey { time: 11, session: 1 }, "resent", &put(vec![data(800, 4)])).unwrap();
    assert_eq!(copies(&script.now()), []);
    script.cut.lanes.entry(LaneId(1)).or_default().held.insert(1, 0);
    let expected = [
        (Form::Writes, bytes(&[Piece::Zeros(1), data(250, 1)])),
        (Form::Appends, bytes(&[data(200, 4)])),
        (Form::File, bytes(&[data(400, 4), data(500, 4).slice(0, 2)])),
        (Form::Delete, Vec::new()),
    ];
    assert_eq!(copies(&script.now()), expected);
    let whole = listed(&script.now()).remove(2);
    dismiss(&mut script, 20, &whole);
    assert_eq!(listed(&script.now()).len(), 3);
    script.cut.lanes.entry(LaneId(1)).or_default().held.remove(&1);
    assert_eq!((script.now().blocks("g"), listed(&script.now())), (Some(vec![400, 500]), vec![]));
}

#[test]
fn an_unsaved_file_is_in_no_listing_or_snapshot_and_stays_until_it_is_dismissed() {
    let mut script = script();
    let before = script.cut.clone();
    for id in [200, 300] {
        let file = Unsaved { path: rig::path("f"), why: "it failed".into(), pieces: vec![data(id, 4)] };
        script.write(1, id, &id.to_string(), Change::Unsaved(file.into()));
    }
    assert_eq!(script.now().list("", true, 9).0.len(), 1);
    assert_eq!(script.since(&before).changes("", None, 9).0, []);
    script.write(0, 400, "f", Change::Delete);
    let unsaved = listed(&script.now());
    assert_eq!(unsaved[0].unsaved, Some((rig::path("f"), "it failed".into())));
    assert_eq!(Vec::from_iter(copies(&script.now()).iter().flat_map(|(_, it)| blocks(it))), [200, 300]);
    let snapshot = script.cut.clone();
    dismiss(&mut script, 500, &unsaved[0]);
    assert_eq!(
        (listed(&script.now()).len(), ids(&script, &retained(&script.cut, &[&snapshot]))),
        (1, vec![300])
    );
}

#[test]
fn an_unsaved_file_in_a_log_that_is_held_back_is_listed_until_it_is_dismissed() {
    let (mut script, pieces) = (script(), vec![data(200, 4), data(300, 4), data(400, 4)]);
    let file = Unsaved { path: rig::path("f"), why: "it failed".into(), pieces: pieces.clone() };
    script.write(1, 2, "record", Change::Unsaved(file.into()));
    let held = Hidden { is_held: true, ..listed(&script.now()).remove(0) };
    script.cut.lanes.entry(LaneId(1)).or_default().held.insert(1, 0);
    assert_eq!(copies(&script.now()), [(Form::File, bytes(&pieces))]);
    assert_eq!(listed(&script.now())[0], held);
    dismiss(&mut script, 3, &held);
    assert_eq!(listed(&script.now()), []);
    script.cut.lanes.entry(LaneId(1)).or_default().held.remove(&1);
    assert_eq!(listed(&script.now()), []);
}

/// As a directory's rename puts it.
fn moved_in(id: u64) -> Change {
    let (mut attrs, pieces) = (plait_model::Attrs::default(), vec![data(id, 4)]);
    plait_model::lost::vacant::insert(&mut attrs.meta, &pieces);
    Change::Put { attrs, pieces }
}

#[test]
fn a_file_that_a_directorys_rename_replaces_is_kept_until_it_is_dismissed() {
    let in_status = |script: &Script| match script.now().ask(Query::Voided).found {
        Found::Voided(files) => files.len(),
        _ => panic!("no list"),
    };
    let losers =
        [(put(vec![data(200, 4)]), Form::File), (append(200, 4), Form::Appends), (moved_in(200), Form::File)];
    for ((loser, form), comes_last) in losers.into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let mut script = script();
        script.write(0, 2, "f", Change::Delete);
        let mut both = [(1, 3, loser), (2, 4, moved_in(300))];
        both.rotate_left(comes_last.into());
        both.into_iter().for_each(|(writer, time, change)| store(&mut script, writer, time, change));
        let copy = vec![(form, bytes(&[data(200, 4)]))];
        assert_eq!(
            (copies(&script.now()), kept(&script), in_status(&script)),
            (copy.clone(), vec![200, 300], 1)
        );
        script.write(0, 5, "f", Change::Delete);
        assert_eq!((kept(&script), copies(&script.now())), (vec![200], copy));
        let [file] = listed(&script.now()).try_into().unwrap();
        dismiss(&mut script, 6, &file);
        assert_eq!((copies(&script.now()), kept(&script), in_status(&script)), (vec![], vec![], 0));
    }
}

#[test]
fn a_directorys_rename_that_is_made_twice_displaces_nothing() {
    let mut script = script();
    script.write(0, 2, "f", Change::Delete);
    store(&mut script, 1, 3, moved_in(200));
    store(&mut script, 2, 4, moved_in(200));
    assert_eq!((copies(&script.now()), kept(&script)), (vec![], vec![200]));
    script.write(0, 5, "f", Change::Delete);
    assert_eq!((copies(&script.now()), kept(&script)), (vec![], vec![]));
}
