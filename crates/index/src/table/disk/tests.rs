//! What scans read, and that they leave nothing in the cache.

use std::path::Path;

use plait_model::LaneId;

use super::DiskTable;
use crate::key;
use crate::table::{Cursor, END, Rows, Scan, Sieve, Table};
use crate::tuning::Tuning;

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

fn count(mut scan: Box<dyn Scan + '_>) -> usize {
    std::iter::from_fn(|| scan.row().is_some().then(|| scan.advance().unwrap())).count()
}

/// Makes a pass, and then writes the run anew.
fn sweep(table: &DiskTable) {
    assert_eq!(count(table.written_after(0).unwrap().rows), ROWS);
    table.prune(Sieve { first: (&[0, 0], &[]), keeps: &mut |_, _| Ok(true) }).unwrap();
}

#[test]
fn listings_and_sweeps_cache_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let table = stored(dir.path());
    assert_eq!(count(table.scan(b"c", END, None).unwrap()), ROWS);
    assert!(table.engine.run_folder.cache.is_empty());
    sweep(&table);
    assert!(table.engine.run_folder.cache.is_empty());
}

#[test]
fn a_merged_runs_pages_leave_the_cache() {
    let dir = tempfile::tempdir().unwrap();
    let table = stored(dir.path());
    assert!((0..ROWS).all(|number| Cursor::name(&table, &name(number)).unwrap().row().is_some()));
    assert!(table.engine.run_folder.cache.len() > 1);
    sweep(&table);
    assert!(table.engine.run_folder.cache.is_empty());
}

#[test]
fn a_pass_reads_on_when_a_merge_deletes_its_files() {
    let dir = tempfile::tempdir().unwrap();
    let table = stored(dir.path());
    let scan = table.written_after(0).unwrap().rows;
    sweep(&table);
    assert_eq!(count(scan), ROWS);
}

#[test]
fn only_the_filters_of_earlier_runs_are_read() {
    let dir = tempfile::tempdir().unwrap();
    let (table, mut rows) = (stored(dir.path()), Rows::default());
    rows.push(&[name(0), vec![1, 1]].concat(), &[]);
    table.write(&rows, LaneId(1), 1).unwrap();
    let mut latest = table.written_after(1).unwrap();
    assert_eq!(count(latest.rows), 1);
    let names: std::collections::BTreeMap<_, _> = (0..2 * ROWS).map(|at| (name(at), at < ROWS)).collect();
    let found = names.iter().filter(|(name, _)| (latest.elsewhere)(name).unwrap());
    let (stored, others): (Vec<_>, Vec<_>) = found.partition(|(_, is_stored)| **is_stored);
    assert_eq!(stored.len(), ROWS);
    assert!(others.len() < ROWS / 50);
}
