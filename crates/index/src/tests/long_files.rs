//! Reads must not do more work as a file or a container grows. Work is counted in rows, not timed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use plait_model::query::{Ask, Detail, Query, Share};
use plait_model::{Change, Cut, LaneId, Offset, OrderKey, Position, limits};

use super::rig::{self, Asker, Script, append, blocks, bytes, data};
use crate::Replica;
use crate::error::{Error, Result};
use crate::table::{Frontier, MemoryTable, Rows, Scan, Sieve, Table};
use crate::tuning::Tuning;

struct Counted<T>(T, Arc<AtomicUsize>);

impl Table for Counted<MemoryTable> {
    fn prune(&self, sieve: Sieve) -> Result<()> {
        self.0.prune(sieve)
    }

    fn write(&self, rows: &Rows, lane: LaneId, to: Offset) -> Result<()> {
        self.0.write(rows, lane, to)
    }

    fn scan(&self, from: &[u8], to: &[u8], name: Option<&[u8]>) -> Result<Box<dyn Scan + '_>> {
        Ok(Box::new(Counted(self.0.scan(from, to, name)?, self.1.clone())))
    }
}

impl Scan for Counted<Box<dyn Scan + '_>> {
    fn row(&self) -> Option<(&[u8], &[u8])> {
        self.0.row()
    }

    fn advance(&mut self) -> Result<()> {
        self.1.fetch_add(1, Relaxed);
        self.0.advance()
    }
}

/// A script, and a function that gives the rows read since it was last called.
fn counted(tuning: Tuning) -> (Script, impl Fn() -> usize) {
    let rows = Arc::new(AtomicUsize::new(0));
    let table = Box::new(Counted(MemoryTable::default(), rows.clone()));
    (Script::new(Replica::on(table, Frontier::new(), tuning)), move || rows.swap(0, Relaxed))
}

fn read(asker: &Asker, first: u64, count: u64) -> Vec<u64> {
    blocks(&bytes(&asker.file("f", Detail::Range { offset: first * 4, len: count * 4 }).0.unwrap().pieces))
}

#[test]
fn a_file_of_many_appends_is_read_from_its_summary() {
    let (mut s, rows) = counted(Tuning::default());
    (0..30_000).for_each(|id| _ = s.write(id % 600, 10 * id, "f", append(id, 4)));
    assert_eq!(s.now().file("f", Detail::Stat).1.len(), 600);
    rows();
    for id in 30_000..30_300 {
        let before = s.cut.clone();
        let late = if id % 10 == 0 { 205 } else { 0 };
        s.write(id % 600, 10 * id - late, "f", append(id, 4));
        assert_eq!(s.since(&before).changes("", None, 9).0[0].stat.as_ref().unwrap().size, 4 * (id + 1));
        assert_eq!(s.since(&before).growth("f").0.map(|gained| blocks(&gained)), Some(vec![id]));
        assert_eq!(read(&s.now(), id, 1).len(), 1);
        assert_eq!(read(&s.now(), id - 20_000, 3), [id - 20_000, id - 19_999, id - 19_998]);
        assert!(rows() < 600);
    }
}

#[test]
fn a_prompt_call_leaves_a_long_history_to_a_patient_one() {
    let (mut s, rows) = counted(Tuning::default());
    (0..30_000).for_each(|id| _ = s.write(id % 3, id, "f", append(id, 4)));
    let (asker, query) = (s.now(), |detail| Query::File { path: rig::path("f"), detail });
    let promptly = |detail| {
        let ask = Ask { container: rig::CONTAINER.try_into().unwrap(), query: query(detail) };
        s.replica.answer_promptly(&asker.view, &[], &[ask])
    };
    assert!(matches!(promptly(Detail::Stat), Err(Error::Slow)));
    assert!(rows() < 600);
    let patient = asker.ask(query(Detail::Stat));
    assert_eq!(promptly(Detail::Stat).unwrap(), [patient]);
    rows();
    assert!(matches!(promptly(Detail::Range { offset: 0, len: u64::MAX }), Err(Error::Slow)));
    assert!(rows() < 600);
}

#[test]
fn a_follower_catches_up_with_a_rotated_log_in_proportion_to_its_appends() {
    let (mut s, rows) = counted(Tuning { answer_pieces: 256, ..Tuning::default() });
    s.write(0, 1, "f", append(1, 4));
    let before = s.cut.clone();
    (2..20_000).for_each(|id| _ = s.write(id % 3, id, "f", append(id, 4)));
    s.rename_away(0, 20_000, "f");
    rows();
    assert_eq!(blocks(&s.since(&before).last_gains("f")), Vec::from_iter(2..20_000));
    let read = rows();
    assert!(read < 10 * 20_000, "{read} rows");
}

#[test]
fn a_follower_catches_up_with_many_versions_in_less_than_the_square_of_their_number() {
    const VERSIONS: u64 = 2500;
    let version = |id| super::rig::put(vec![data(id, 4)]);
    let (mut s, rows) = counted(Tuning::default());
    s.write(0, 1, "f", version(1));
    let before = s.cut.clone();
    (2..=2 * VERSIONS)
        .for_each(|id| _ = s.write(0, id, "f", if id % 2 == 0 { version(id) } else { append(id, 4) }));
    rows();
    assert_eq!(blocks(&s.since(&before).last_gains("f")), Vec::from_iter(2..2 * VERSIONS));
    let read = rows() as u64;
    assert!(read < 4 * VERSIONS * VERSIONS.isqrt(), "{read} rows");
}

#[test]
fn a_held_back_append_costs_nothing_while_it_is_held() {
    let (mut s, rows) = counted(Tuning::default());
    let held = s.write(3, 1, "f", append(0, 4));
    s.cut.lanes.entry(held.lane).or_default().held.insert(held.log, 0);
    for id in 1..5000 {
        s.write(id % 3, 10 * id, "f", append(id, 4));
        assert_eq!(read(&s.now(), id - 1, 1), [id]);
        assert!(rows() < 100);
    }
    s.cut.lanes.entry(held.lane).or_default().held.clear();
    assert_eq!(read(&s.now(), 0, 2), [0, 1]);
}

#[test]
fn an_old_view_of_a_long_file_passes_the_newer_appends_once() {
    let (mut s, rows) = counted(Tuning::default());
    (0..100).for_each(|id| _ = s.write(id % 3, id, "f", append(id, 4)));
    let old = s.now().view;
    (100..10_000).for_each(|id| _ = s.write(id % 3, id, "f", append(id, 4)));
    for round in 0..6 {
        assert_eq!(read(&Asker { view: old.clone(), ..s.now() }, 99, 9), [99]);
        assert_eq!(read(&s.now(), 9999, 9), [9999]);
        assert!(rows() < 100 || round < 2);
    }
}

#[test]
fn a_range_of_a_put_in_many_pieces_reads_only_its_parts() {
    let (mut s, rows) = counted(Tuning::default());
    s.write(0, 1, "f", rig::put((0..30_000).map(|id| data(id, 4)).collect()));
    assert_eq!(read(&s.now(), 20_000, 100), Vec::from_iter(20_000..20_100));
    assert!(rows() < 5);
}

#[test]
fn a_log_released_long_after_it_wrote_is_reported_without_a_scan() {
    let (mut s, rows) = counted(Tuning { recent_bytes: 10_000, ..Tuning::default() });
    let held = s.write(3, 1, "held", append(0, 4));
    s.cut.lanes.entry(held.lane).or_default().held.insert(held.log, 0);
    let mut before = Cut::default();
    for id in 1..=3000 {
        s.write(id % 3, id, &format!("f{id}"), append(id, 4));
        if id == 3000 {
            s.cut.lanes.entry(held.lane).or_default().held.clear();
        }
        assert_eq!(s.since(&before).changes("", None, 9).0.len(), if id == 3000 { 2 } else { 1 });
        assert!(rows() < 10);
        before = s.cut.clone();
    }
}

#[test]
fn a_listing_of_many_short_histories_leaves_a_long_one_summarized() {
    let (mut s, rows) = counted(Tuning { summary_bytes: 1 << 20, ..Tuning::default() });
    (0..5000).for_each(|id| _ = s.write(id % 3, id, "f", append(id, 4)));
    (0..500 * 60).for_each(|id| _ = s.write(id % 3, id, &format!("d/{}", id % 500), append(id, 4)));
    assert_eq!(read(&s.now(), 4999, 1), [4999]);
    assert_eq!(s.now().list("d", true, 100).0.len(), 500);
    rows();
    assert_eq!(read(&s.now(), 4999, 1), [4999]);
    assert!(rows() < 100);
}

#[test]
fn many_watchers_in_one_call_get_what_each_would_get_alone() {
    let (mut s, rows) = counted(Tuning::default());
    (0..2000).for_each(|id| _ = s.write(id % 3, id, &format!("d/{id}"), append(id, 4)));
    let share = |number: u32| Some(Share { number: number % 10, of: 10, salt: (number / 100).into() });
    let query = |number| Query::Changes {
        dir: rig::path("d"),
        gaps: None,
        share: share(number),
        after: None,
        limit: 4096,
    };
    let ask = |number| Ask { container: rig::CONTAINER.try_into().unwrap(), query: query(number) };
    let asker = s.since(&Cut::default());
    let together =
        s.replica.answer(&asker.view, asker.since.as_deref(), &[], &Vec::from_iter((0..300).map(ask)));
    assert!(rows() <= 2000);
    assert_eq!(together.unwrap(), Vec::from_iter((0..300).map(|number| asker.ask(query(number)))));
}

#[test]
fn a_file_that_is_rewritten_in_place_is_read_without_its_dead_writes() {
    let (mut s, rows) = counted(Tuning::default());
    let write = |id: u64, block: u64| Change::WriteAt { offset: 4 * block, pieces: vec![data(id, 4)] };
    s.write(0, 1, "f", write(0, 0));
    (1..20_000).for_each(|id| _ = s.write(0, 10 * id, "f", write(id, 1 + id % 10)));
    s.now().file("f", Detail::Stat);
    rows();
    assert_eq!(read(&s.now(), 0, 11), [0].into_iter().chain(19_990..20_000).collect::<Vec<_>>());
    assert!(rows() < 300);
}

fn write_block(id: u64, block: u64) -> Change {
    Change::WriteAt { offset: 4 * block, pieces: vec![data(id, 4)] }
}

#[test]
fn a_file_that_many_writers_fill_is_read_in_one_pass() {
    // With the smaller map, it takes a pass for each half.
    for (map_pieces, passes) in [(100_000, 1), (16_000, 2)] {
        let (mut s, rows) = counted(Tuning { map_pieces, ..Tuning::default() });
        for id in 0..32_000 {
            let block = id % 64 * 500 + id / 64;
            s.write(id % 64, id, "f", write_block(block, block));
        }
        s.now().file("f", Detail::Stat);
        rows();
        for first in (0..32_000).step_by(100) {
            assert_eq!(read(&s.now(), first, 100), Vec::from_iter(first..first + 100));
        }
        assert!(rows() < passes * 36_000);
    }
}

#[test]
fn a_file_is_read_without_its_history_while_patches_come_late() {
    let (mut s, rows) = counted(Tuning::default());
    let (mut times, mut shown) = (vec![0; 5000], vec![0; 5000]);
    s.write(0, 0, "f", rig::put(vec![data(0, 4); 5000]));
    for id in 1..30_000 {
        let (block, late) = (id * 7919 % 5000, if id > 20_000 && id % 10 == 0 { 1005 } else { 0 });
        let time = 10 * id - late;
        s.write(id % 7, time, "f", write_block(id, block));
        if time > times[block as usize] {
            (times[block as usize], shown[block as usize]) = (time, id);
        }
        if id > 20_000 && id % 20 == 0 {
            let first = id % 4990;
            assert_eq!(read(&s.now(), first, 10), shown[first as usize..][..10]);
        }
    }
    // Each of the 500 reads would take 20,000 rows.
    assert!(rows() < 1_000_000);
}

#[test]
fn a_map_of_pieces_gives_no_block_of_a_copy_that_the_view_lacks() {
    let (mut s, _) = counted(Tuning::default());
    let key = OrderKey { time: 0, session: 9 };
    let first = s.try_write(3, key, "f", &write_block(1, 500)).unwrap();
    s.try_write(1, key, "f", &write_block(2, 500)).unwrap();
    (1..1000).for_each(|id| _ = s.write(2, id, "f", write_block(9, id % 2 * 1000)));
    assert_eq!(read(&s.now(), 500, 1), [1]);
    s.cut.lanes.entry(first.lane).or_default().held.insert(first.log, 0);
    assert_eq!(read(&s.now(), 500, 1), [2]);
}

#[test]
fn a_log_of_many_sessions_is_decided_by_few_positions() {
    let (mut s, rows) = counted(Tuning::default());
    let mut written = Vec::from_iter((0..20_000).map(|id| s.write(id, id, "f", append(id, 4))));
    for id in 20_000..20_200 {
        let (file, decided_by) = s.now().file("f", Detail::Stat);
        assert_eq!(file.unwrap().stat.size, 4 * id);
        assert!(decided_by.len() < 70 && (rows() < 10 || id == 20_000));
        let names = |at: &Position, by: &Position| {
            by == at || (by.lane, by.log) == (at.lane, plait_model::cut::EVERY_LOG) && at.end <= by.end
        };
        assert!(written.iter().rev().take(500).all(|at| decided_by.iter().any(|by| names(at, by))));
        written.push(s.write(id, id, "f", append(id, 4)));
    }
    s.cut.lanes.entry(written[7].lane).or_default().held.insert(7, 0);
    assert_eq!(read(&s.now(), 6, 2), [6, 8]);
}

#[test]
fn listings_pass_deleted_names_once() {
    let (mut s, rows) = counted(Tuning::default());
    let name = |id: u64| format!("scratch/{}/{id}", id % 4);
    (0..40_000).for_each(|id| _ = s.write(id % 3, id, &name(id), append(id, 4)));
    s.write(0, 0, "tools/a", append(0, 4));
    let full = s.cut.clone();
    (0..40_000).for_each(|id| _ = s.write(3 + id % 3, 50_000 + id, &name(id), Change::Delete));
    let listed = |asker: Asker, dir, recursive| {
        let (files, decided_by) = asker.list(dir, recursive, 100);
        assert!(dir != "scratch" || !files.is_empty() || decided_by.len() >= 3);
        Vec::from_iter(files.into_iter().map(|file| file.stat.path))
    };
    for round in 0..3 {
        assert_eq!(listed(s.now(), "", false), [rig::path("tools")]);
        assert_eq!(listed(s.now(), "", true), [rig::path("tools/a")]);
        assert_eq!(listed(s.now(), "scratch", false), []);
        assert_eq!(listed(s.now(), "scratch", true), []);
        assert_eq!(listed(s.now(), "scratch/2", false), []);
        assert!(rows() < 1000 || round < 2);
    }
    let old = Asker { view: Arc::new(full).into(), ..s.now() };
    assert_eq!(listed(old, "", false), ["scratch", "tools"].map(rig::path));
    let before = s.now().view;
    s.write(0, 99_000, "scratch/1/2x", append(1, 4));
    assert_eq!(listed(Asker { view: before, ..s.now() }, "scratch", true), []);
    assert_eq!(listed(s.now(), "scratch", true), [rig::path("scratch/1/2x")]);
}

#[test]
fn a_long_layout_comes_in_pages_that_miss_no_piece_and_no_session() {
    let (mut s, _) = counted(Tuning::default());
    let count = limits::LAYOUT as u64 + 100;
    for number in 0..count {
        let key = OrderKey { time: number + 1, session: count - number };
        s.try_write(1, key, "f", &append(number, 4)).unwrap();
    }
    let start = s.now().file("f", Detail::Layout).0.unwrap();
    assert_eq!((start.pieces.len(), start.moved.seen.len()), (limits::LAYOUT, limits::LAYOUT));
    let (offset, after) = (4 * limits::LAYOUT as u64, start.moved.seen.last().map(|key| key.session));
    let more = s.now().file("f", Detail::MoreLayout { offset, after }).0.unwrap();
    assert!(blocks(&bytes(&[start.pieces, more.pieces].concat())).into_iter().eq(0..count));
    assert!([start.moved.seen, more.moved.seen].concat().iter().map(|key| key.session).eq(1..=count));
}

#[test]
fn only_a_short_layout_is_given_promptly() {
    let mut s = Script::new(Replica::in_memory());
    let pieces = |count| (0..count).map(|id| data(10 * id, 4)).collect();
    s.write(0, 1, "short", rig::put(pieces(3)));
    s.write(0, 2, "short", rig::append(900, 4));
    s.write(0, 3, "long", rig::put(pieces(100)));
    let (asker, query) = (s.now(), |name| Query::File { path: rig::path(name), detail: Detail::Layout });
    let promptly = |name| {
        let ask = Ask { container: rig::CONTAINER.try_into().unwrap(), query: query(name) };
        s.replica.answer_promptly(&asker.view, &[], &[ask])
    };
    assert_eq!(promptly("short").unwrap(), [asker.ask(query("short"))]);
    assert!(matches!(promptly("long"), Err(Error::Slow)));
}
