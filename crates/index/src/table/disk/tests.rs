//! Sweeps and merges leave nothing in the caches that no reader can use.

use std::collections::BTreeSet;
use std::path::Path;

use plait_model::{LaneId, Retained};

use super::DiskTable;
use crate::key;
use crate::reclaim::Pass;
use crate::table::{Cursor, Rows, Table};
use crate::tuning::Tuning;
use crate::verdict::Judge;

const ROWS: usize = 5000;

fn name(number: usize) -> Vec<u8> {
    let mut name = Vec::new();
    key::push_name(&mut name, "c", number.to_string().as_bytes());
    name
}

/// A table whose rows are all in one run of several files.
fn stored(dir: &Path) -> DiskTable {
    let open = || DiskTable::open(dir, Tuning { file_bytes: 4000, ..Tuning::default() }).unwrap().0;
    let mut rows = Rows::default();
    for mut key in (0..ROWS).map(name) {
        key::push_hint(&mut key);
        rows.push(&key, &[]);
    }
    open().write(&rows, LaneId(0), 1).unwrap();
    open()
}

/// Makes a pass, and then writes the run anew.
fn sweep(table: &DiskTable) {
    let retained = Retained::default();
    let pass = Pass::over(table, Judge::new(&retained, &[]), &BTreeSet::new(), 0).unwrap();
    pass.prune(table, &retained, &[]).unwrap();
}

#[test]
fn listings_and_sweeps_cache_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let table = stored(dir.path());
    assert!(table.scan(b"c", b"d", None).unwrap().row().is_some());
    assert!(table.engine.shelf.cache.is_empty());
    sweep(&table);
    assert!(table.engine.shelf.cache.is_empty());
}

#[test]
fn a_merged_runs_pages_leave_the_cache() {
    let dir = tempfile::tempdir().unwrap();
    let table = stored(dir.path());
    assert!((0..ROWS).all(|number| Cursor::name(&table, &name(number)).unwrap().row().is_some()));
    assert!(table.engine.shelf.cache.len() > 1);
    sweep(&table);
    assert!(table.engine.shelf.cache.is_empty());
}

#[test]
fn a_pass_reads_on_when_a_merge_deletes_its_files() {
    let dir = tempfile::tempdir().unwrap();
    let table = stored(dir.path());
    let (mut scan, mut rows) = (table.read_through().unwrap(), 0);
    sweep(&table);
    while scan.row().is_some() {
        scan.advance().unwrap();
        rows += 1;
    }
    assert_eq!(rows, ROWS);
}
