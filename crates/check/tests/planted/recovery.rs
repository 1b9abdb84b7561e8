//! Planted violations of the rules for restarts, restores, errors and whole sites' tokens and flushes.

use std::thread::sleep;
use std::time::Duration;

use crate::script::{Script, appends, catches, catches_at_the_end, now, unless, value};
use plait_check::Rule;
use plait_check::history::*;

const X: File = File::Register(0);
const Y: File = File::Register(1);
const APPEND: Op = Op::Append { log: 0 };
const WINDOW: Duration = Duration::from_secs(1);

fn fail(s: &Script, writer: Writer, call: &str, error: &str) {
    s.event(writer, Event::Failed { call: call.into(), error: format!("{error}(\"\")") });
}

fn restore(s: &Script, sites: &[&str], backup: Micros, heard: Micros) {
    s.event(0, Event::Restored { sites: sites.iter().map(|site| site.to_string()).collect(), backup, heard });
}

#[test]
fn a_view_expires_though_its_session_was_in_touch() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        s.read(a, vec![]);
        unless(bad, 3 * WINDOW).into_iter().for_each(sleep);
        fail(s, a, "read", "Expired");
    });
}

#[test]
fn a_cuts_string_expires_within_the_window() {
    catches(Rule::Errors, |s, [a, b, _], bad| {
        let since = now();
        s.event(0, Event::Window(if bad { 600_000_000 } else { 1 }));
        s.read(a, vec![]);
        s.read_by(a, Via::Pin { cut: 7 }, vec![]);
        s.event(b, Event::Revisiting { cut: 7 });
        fail(s, b, "view_at", "Expired");
        s.event(0, Event::Steady { site: "arden".into(), since });
    });
}

#[test]
fn a_session_ends_though_its_site_kept_its_disks() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        s.event(0, Event::Reverted { site: if bad { "brisk" } else { "arden" }.into() });
        fail(s, a, "read", "Ended");
    });
}

#[test]
fn a_rename_ends_its_session_though_its_site_does_not_wait() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        sleep(Duration::from_millis(1));
        let (since, error) = (now(), "Ended(\"a write that may be partly stored was refused\")".into());
        s.event(a, Event::Failed { call: "rename".into(), error });
        sleep(Duration::from_millis(1));
        s.event(0, Event::Alone { site: if bad { "brisk" } else { "arden" }.into(), since });
    });
}

#[test]
fn a_session_ends_that_opened_after_the_restore() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        restore(s, &["arden"], 0, 0);
        fail(s, if bad { s.open("arden") } else { a }, "read", "Ended");
    });
}

#[test]
fn data_is_lost_though_nobody_declared_it() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        restore(s, &["arden"], 0, 0);
        unless(bad, Event::Declared).into_iter().for_each(|event| s.event(0, event));
        fail(s, a, "read", "Lost");
    });
}

#[test]
fn a_site_that_restarted_alone_gives_a_view() {
    catches(Rule::Waits, |s, _, bad| {
        let (since, newcomer) = (now(), s.open("arden"));
        s.put(newcomer, Y);
        let reader = s.open("arden");
        if bad {
            s.read(reader, vec![]);
        }
        s.event(0, Event::Alone { site: "arden".into(), since });
        s.read(reader, vec![]);
    });
}

#[test]
fn a_write_loses_to_one_that_was_published_a_second_earlier() {
    for is_remote in [false, true] {
        catches(Rule::Recency, |s, [a, b, c], bad| {
            let (since, old) = (now(), s.write(if is_remote { a } else { b }, APPEND));
            s.event(old.writer, Event::Published { seq: old.seq });
            s.read(b, appends(&[old]));
            sleep(Duration::from_secs(1));
            let new = s.write(c, APPEND);
            s.read(b, appends(&if bad { [new, old] } else { [old, new] }));
            s.event(0, Event::Steady { site: "brisk".into(), since });
        });
    }
}

#[test]
fn a_sites_token_misses_another_sessions_write() {
    catches(Rule::Token, |s, [a, b, c], bad| {
        let x = s.put(b, X);
        s.step(c, Step::Gathered { since: now() + 1 });
        s.step(c, Step::Token(1));
        s.put(b, Y);
        s.step(a, Step::Waited(1));
        s.read(a, unless(bad, value(X, x)));
    });
}

#[test]
fn a_sites_flush_misses_another_sessions_write() {
    catches_at_the_end(Rule::Flushed, |s, [a, _], bad| {
        let (x, flusher) = (s.put(a, X), s.open("arden"));
        s.event(flusher, Event::SiteFlushed { since: now() });
        s.put(a, Y);
        s.finish("brisk", unless(bad, value(X, x)));
    });
}

#[test]
fn a_sites_flush_succeeds_while_it_is_cut_off() {
    catches(Rule::FlushFails, |s, [a, ..], bad| {
        let since = now();
        s.put(s.open("arden"), X);
        let flushed = Event::SiteFlushed { since: now() + 1 };
        let mut events = [Event::Isolated { site: "arden".into(), since, calm: false }, flushed];
        if bad {
            events.reverse();
        }
        events.into_iter().for_each(|event| s.event(a, event));
    });
}

/// Brisk is restored, and its last write may be lost. The one before is not, thanks to `protect`.
fn survives_a_restore(rule: Rule, protect: impl Fn(&Script, Stamp, &mut Micros)) {
    catches_at_the_end(rule, |s, [_, b], bad| {
        let (mut backup, x) = (now(), s.put(b, X));
        protect(s, x, &mut backup);
        s.put(b, Y);
        restore(s, &["brisk"], backup, backup);
        s.event(0, Event::Declared);
        s.finish("brisk", unless(bad, value(X, x)));
    });
}

#[test]
fn a_restore_loses_what_its_backup_has() {
    survives_a_restore(Rule::Durable, |_, _, backup| *backup = now());
}

#[test]
fn a_restore_loses_what_was_flushed() {
    survives_a_restore(Rule::Flushed, |s, x, _| s.flush(x, now()));
    survives_a_restore(Rule::Flushed, |s, x, _| s.event(x.writer, Event::SiteFlushed { since: now() + 1 }));
}

#[test]
fn a_restore_loses_what_another_site_had_shown() {
    survives_a_restore(Rule::Durable, |s, x, _| s.read(s.open("arden"), vec![value(X, x)]));
}

#[test]
fn two_restored_sites_lose_what_they_flushed_afterwards() {
    catches_at_the_end(Rule::Flushed, |s, [a, _], bad| {
        let (backup, x) = (now(), s.put(a, X));
        s.flush(x, now());
        restore(s, &["arden", "brisk"], backup, backup);
        let y = s.put(s.open("arden"), Y);
        s.flush(y, now());
        s.finish("brisk", unless(bad, value(Y, y)));
    });
}

#[test]
fn a_restored_site_forgets_what_another_had_heard_it_publish() {
    catches(Rule::Published, |s, [a, ..], bad| {
        let (backup, x) = (now(), s.put(a, X));
        s.event(a, Event::Published { seq: x.seq });
        let (heard, y) = (now() + 1, s.put(a, Y));
        s.event(a, Event::Published { seq: y.seq });
        restore(s, &["arden"], backup, heard);
        s.read(s.open("arden"), unless(bad, value(X, x)));
    });
}

#[test]
fn a_cause_vanishes_though_nobody_declared_it_lost() {
    catches(Rule::Causal, |s, [a, b, _], bad| {
        let backup = now();
        s.put(a, X);
        let y = s.put(a, Y);
        restore(s, &["arden"], backup, backup);
        unless(bad, Event::Declared).into_iter().for_each(|event| s.event(0, event));
        s.read(b, vec![value(Y, y)]);
    });
}

#[test]
fn a_view_expires_early_at_a_site_that_was_not_restored() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        restore(s, &["brisk"], 0, 0);
        fail(s, if bad { a } else { s.open("brisk") }, "watch", "Expired");
    });
}

#[test]
fn a_view_expires_early_at_a_restored_site_that_another_could_tell() {
    catches(Rule::Errors, |s, [a, ..], bad| {
        restore(s, &["arden"], 0, bad.into());
        fail(s, a, "watch", "Expired");
    });
}

#[test]
fn a_sound_site_leaves_one_call_unserved() {
    let eio = std::io::Error::from_raw_os_error(5).to_string();
    for error in ["Unavailable(\"\")", "Timeout(\"\")", &eio] {
        catches(Rule::Errors, |s, [a, ..], bad| {
            s.event(a, Event::Failed { call: "read".into(), error: error.into() });
            s.event(0, Event::Sound { site: "arden".into(), since: if bad { 0 } else { now() } });
        });
    }
}

/// Logs a call of 2 ms, where 1 ms is the limit. Gives the time at which it began.
fn stall(s: &Script, writer: Writer, call: &str) -> Micros {
    let since = now();
    s.event(0, Event::StallLimit(1000));
    std::thread::sleep(std::time::Duration::from_millis(2));
    s.event(writer, Event::Slow { call: call.into(), since });
    since
}

#[test]
fn a_call_stalls_at_a_sound_site() {
    catches(Rule::Stalls, |s, [a, ..], bad| {
        stall(s, a, "read");
        s.event(0, Event::Sound { site: "arden".into(), since: if bad { 0 } else { now() } });
    });
}

#[test]
fn a_call_stalls_and_its_machine_does_not() {
    catches(Rule::Stalls, |s, [a, ..], bad| {
        let began = stall(s, a, "read");
        s.event(0, Event::Starved { since: if bad { now() } else { began } });
        s.event(0, Event::Sound { site: "arden".into(), since: 0 });
    });
}

#[test]
fn a_call_that_needs_no_silent_node_stalls_beside_two() {
    catches(Rule::Stalls, |s, [a, ..], bad| {
        stall(s, a, if bad { "read" } else { "rename" });
        s.event(0, Event::LackedTwo { site: "arden".into(), since: 0 });
    });
}

#[test]
fn a_hand_off_stalls_while_the_sites_are_linked() {
    catches(Rule::Stalls, |s, [a, ..], bad| {
        let since = stall(s, a, "read");
        s.event(0, Event::Took { wait: Wait::HandOff, since });
        s.event(0, Event::Linked { since: if bad { 0 } else { now() } });
    });
}
