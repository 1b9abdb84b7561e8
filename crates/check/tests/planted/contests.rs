//! Planted violations of the rules for open files, exclusive creation and locks.

use crate::script::{Script, catches, catches_at_the_end, now, unless};
use plait_check::Rule;
use plait_check::history::*;

fn note(s: &Script, writer: Writer, contest: Contest) {
    s.event(writer, Event::Contest(contest));
}

fn cell(writer: Writer, seq: u32) -> Option<Stamp> {
    Some(Stamp { writer, seq })
}

/// Takes the lock, and finds the write of the hold `saw`.
fn lock(s: &Script, writer: Writer, hold: Writer, saw: Option<Writer>) {
    note(s, writer, Contest::Locked { lock: "lock".into(), hold, asked: now() + 1, saw });
}

fn sync(s: &Script, writer: Writer, hold: Writer) {
    note(s, writer, Contest::Synced { hold, since: now() + 1 });
}

#[test]
fn a_file_is_not_one_incarnation() {
    let flawed = [
        ("jobs/1", vec![cell(7, 0), cell(8, 1)]),
        ("jobs/1", vec![None, cell(7, 1)]),
        ("jobs/1", vec![cell(7, 1)]),
        ("jobs/1", vec![]),
        ("duels/1", vec![cell(7, 0), cell(7, 1), cell(8, 2)]),
        ("duels/1", vec![cell(7, 0), None, cell(7, 2)]),
    ];
    for (path, cells) in flawed {
        catches(Rule::Incarnation, |s, [a, ..], bad| {
            let cells = if bad { cells.clone() } else { vec![cell(7, 0), cell(7, 1)] };
            note(s, a, Contest::Saw { path: path.into(), cells, is_final: false });
        });
    }
}

#[test]
fn no_creators_whole_file_wins() {
    for flawed in [Some(vec![cell(8, 0)]), Some(vec![cell(7, 0)]), Some(vec![]), None] {
        catches_at_the_end(Rule::Creators, |s, [_, b], bad| {
            for (creator, ending) in [(7, Ending::Beaten), (8, Ending::Saved)] {
                note(s, b, Contest::Creating { path: "duels/1".into(), creator, cells: 2 });
                note(s, b, Contest::Created { creator, ending });
            }
            let last = s.open("brisk");
            if let Some(cells) = if bad { flawed.clone() } else { Some(vec![cell(8, 0), cell(8, 1)]) } {
                note(s, last, Contest::Saw { path: "duels/1".into(), cells, is_final: true });
            }
            s.event(last, Event::Finished);
        });
    }
}

#[test]
fn a_late_file_mixes_two_incarnations() {
    catches(Rule::Incarnation, |s, [a, ..], bad| {
        let path = "jobs/1.late-appends-0000000000000001-0000000000000002".into();
        let cells = vec![cell(if bad { 8 } else { 7 }, 1), cell(7, 1)];
        note(s, a, Contest::Saw { path, cells, is_final: false });
    });
}

#[test]
fn a_synced_append_ends_in_no_file() {
    catches_at_the_end(Rule::Kept, |s, [_, b], bad| {
        note(s, b, Contest::Appended { cell: Stamp { writer: 7, seq: 1 } });
        let last = s.open("brisk");
        let cells = vec![cell(7, 0), cell(if bad { 8 } else { 7 }, 1)];
        note(s, last, Contest::Saw { path: "rotated/log.1".into(), cells, is_final: true });
        s.event(last, Event::Finished);
    });
}

#[test]
fn two_mounts_of_a_site_make_one_name() {
    catches(Rule::Exclusive, |s, [_, b, c], bad| {
        note(s, b, Contest::Won { name: "name".into(), since: now() });
        let name = "name".into();
        note(
            s,
            c,
            if bad { Contest::Won { name, since: now() } } else { Contest::Refused { name, is_shown: true } },
        );
    });
}

#[test]
fn a_name_exists_and_does_not_show() {
    catches(Rule::Exclusive, |s, [a, ..], bad| {
        note(s, a, Contest::Refused { name: "name".into(), is_shown: !bad })
    });
}

#[test]
fn an_expired_holders_sync_succeeds() {
    catches(Rule::Locks, |s, [_, b, c], bad| {
        lock(s, b, 1, None);
        lock(s, c, 2, Some(1));
        sync(s, c, 2);
        if bad {
            sync(s, b, 1);
        }
    });
}

#[test]
fn a_holder_misses_the_last_ones_write() {
    for syncs in [false, true] {
        catches(Rule::Locks, |s, [_, b, c], bad| {
            lock(s, b, 1, None);
            sync(s, b, 1);
            lock(s, c, 2, unless(bad, 1).pop());
            if syncs {
                sync(s, c, 2);
            }
        });
    }
}

#[test]
fn an_expired_holders_write_replaces_its_successors() {
    catches(Rule::Locks, |s, [_, b, c], bad| {
        lock(s, b, 1, None);
        lock(s, c, 2, None);
        sync(s, c, 2);
        lock(s, c, 3, Some(if bad { 1 } else { 2 }));
    });
}

#[test]
fn a_restore_excuses_nothing_that_begins_after_it() {
    let restore =
        |s: &Script| s.event(0, Event::Restored { sites: vec!["brisk".into()], backup: 0, heard: 0 });
    catches(Rule::Locks, |s, [_, b, c], bad| {
        restore(s);
        lock(s, b, 1, None);
        sync(s, b, 1);
        lock(s, c, 2, unless(bad, 1).pop());
    });
    catches(Rule::Exclusive, |s, [_, b, c], bad| {
        restore(s);
        note(s, b, Contest::Won { name: "name".into(), since: now() + 1 });
        note(s, c, Contest::Won { name: if bad { "name" } else { "other" }.into(), since: now() + 1 });
    });
    catches(Rule::Incarnation, |s, [a, ..], bad| {
        restore(s);
        s.event(0, Event::Declared);
        let cells = vec![None, cell(7, 1), cell(if bad { 8 } else { 7 }, 1)];
        note(s, a, Contest::Saw { path: "jobs/1".into(), cells, is_final: false });
    });
}

#[test]
fn a_stat_misses_what_another_mount_has_synced() {
    catches(Rule::CloseToOpen, |s, [a, ..], bad| {
        note(s, a, Contest::Tallied { path: "tally".into() });
        note(s, a, Contest::Counted { path: "tally".into(), size: u64::from(!bad), since: now() + 1 });
    });
}
