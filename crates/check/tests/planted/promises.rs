//! Planted violations of the five promises.

use std::thread::sleep;
use std::time::Duration;

use crate::script::{appends, catches, catches_at_the_end, now, unless, value};
use plait_check::Rule;
use plait_check::history::*;

const X: File = File::Register(0);
const Y: File = File::Register(1);
const APPEND: Op = Op::Append { log: 0 };
const KEPT: SnapshotName = SnapshotName { round: 0, id: 1, is_kept: true };
const TREE: Tree = Tree { bucket: 1, name: Stamp { writer: 1, seq: 1 }, generation: 0 };

#[test]
fn only_an_early_session_may_see_what_is_then_lost_with_its_site() {
    catches_at_the_end(Rule::Durable, |s, [a, b], bad| {
        unless(bad, Event::Early).into_iter().for_each(|early| s.event(b, early));
        s.read(b, vec![value(X, s.put(a, X))]);
        s.put(b, Y);
        s.finish("brisk", vec![]);
    });
}

#[test]
fn an_early_session_flushes_or_closes_though_what_it_read_never_comes() {
    for rule in [Rule::Flushed, Rule::Durable] {
        catches_at_the_end(rule, |s, [a, b], bad| {
            s.event(b, Event::Early);
            s.read(b, vec![value(X, s.put(a, X))]);
            let derived = s.put(b, Y);
            match rule {
                Rule::Flushed if bad => s.flush(derived, now()),
                Rule::Durable if bad => s.event(b, Event::Published { seq: derived.seq }),
                _ => {}
            }
            s.finish("brisk", vec![]);
        });
    }
}

#[test]
fn an_early_sessions_write_shows_before_what_it_read() {
    catches(Rule::Causal, |s, [a, b, c], bad| {
        s.event(b, Event::Early);
        let input = value(X, s.put(a, X));
        s.read(b, vec![input.clone()]);
        let output = value(Y, s.put(b, Y));
        s.read(c, unless(bad, input).into_iter().chain([output]).collect());
    });
}

#[test]
fn bytes_that_nobody_wrote() {
    catches(Rule::Origin, |s, [a, b, _], bad| {
        let x = s.put(a, X);
        s.read(b, vec![value(X, if bad { Stamp { seq: 99, ..x } } else { x })]);
    });
}

#[test]
fn bytes_in_the_wrong_file() {
    catches(Rule::Origin, |s, [a, b, _], bad| s.read(b, vec![value(if bad { Y } else { X }, s.put(a, X))]));
}

#[test]
fn a_read_of_the_future() {
    catches(Rule::Origin, |s, [a, ..], bad| {
        s.read(a, unless(!bad, value(X, s.upcoming(a))));
        s.put(a, X);
    });
}

#[test]
fn an_own_write_missing() {
    catches(Rule::OwnWrites, |s, [a, ..], bad| s.read(a, unless(bad, value(X, s.put(a, X)))));
}

#[test]
fn a_write_that_raised_or_is_pending_need_not_show() {
    catches(Rule::OwnWrites, |s, [a, ..], bad| {
        s.send(a, Op::Put(X), Some(Outcome::Raised));
        s.send(a, Op::Put(Y), bad.then_some(Outcome::Acked));
        s.read(a, vec![]);
    });
}

#[test]
fn a_write_that_raised_lands_after_a_later_one() {
    catches(Rule::OwnWrites, |s, [a, ..], bad| {
        let (raised, later) = (s.send(a, Op::Put(X), Some(Outcome::Raised)), s.put(a, X));
        s.read(a, vec![value(X, if bad { raised } else { later })]);
    });
}

#[test]
fn a_view_goes_back() {
    catches(Rule::Monotonic, |s, [a, b, _], bad| {
        let (old, new) = (s.put(a, X), s.put(a, X));
        let order = if bad { [new, old] } else { [old, new] };
        order.into_iter().for_each(|put| s.read(b, vec![value(X, put)]));
    });
}

#[test]
fn an_old_cut_may_be_opened_but_does_not_move_the_session_back() {
    catches(Rule::Monotonic, |s, [a, b, _], bad| {
        let x = s.put(a, X);
        s.read(b, vec![value(X, x)]);
        s.read_by(b, Via::Revisit { cut: 1 }, vec![]);
        s.read(b, unless(bad, value(X, x)));
    });
}

#[test]
fn a_deleted_file_returns() {
    catches(Rule::Monotonic, |s, [a, b, _], bad| {
        let x = s.put(a, X);
        s.write(a, Op::Delete(X));
        s.read(b, vec![value(X, x)]);
        s.read(b, vec![]);
        s.read(b, unless(!bad, value(X, x)));
    });
}

#[test]
fn a_hole_in_a_writers_prefix() {
    catches(Rule::Causal, |s, [a, b, _], bad| {
        let (x, y) = (s.put(a, X), s.put(a, Y));
        s.read(b, vec![if bad { value(Y, y) } else { value(X, x) }]);
    });
}

#[test]
fn an_effect_without_its_cause() {
    catches(Rule::Causal, |s, [a, b, c], bad| {
        let x = s.put(a, X);
        s.read(b, vec![value(X, x)]);
        let y = s.put(b, Y);
        s.read(c, [unless(bad, value(X, x)), vec![value(Y, y)]].concat());
    });
}

#[test]
fn an_effect_without_the_delete_that_caused_it() {
    catches(Rule::Causal, |s, [a, b, c], bad| {
        let x = s.put(a, X);
        s.write(a, Op::Delete(X));
        s.read(b, vec![value(X, x)]);
        s.read(b, vec![]);
        let y = s.put(b, Y);
        s.read(c, [unless(!bad, value(X, x)), vec![value(Y, y)]].concat());
    });
}

#[test]
fn half_a_write_at() {
    catches(Rule::Atomic, |s, [a, b, _], bad| {
        let write = Some(s.write(a, Op::WriteAt { sheet: 0, cells: 1..3 }));
        s.read(b, vec![(File::Sheet(0), Shown::Cells(vec![None, write.filter(|_| !bad), write]))]);
    });
}

#[test]
fn half_a_directory_rename() {
    catches(Rule::Atomic, |s, [a, b, _], bad| {
        let puts = [0, 1].map(|leaf| s.put(a, File::Leaf(TREE, leaf)));
        s.write(a, Op::Rename { tree: TREE, leaves: 2 });
        let second = File::Leaf(if bad { TREE } else { TREE.next() }, 1);
        s.read(b, vec![value(File::Leaf(TREE.next(), 0), puts[0]), value(second, puts[1])]);
    });
}

#[test]
fn readers_disagree_on_the_order_of_appends() {
    catches(Rule::Order, |s, [a, b, c], bad| {
        let (one, two) = (s.write(a, APPEND), s.write(b, APPEND));
        s.read(c, appends(&[two]));
        s.read(c, appends(&[one, two]));
        s.read(a, appends(&if bad { [two, one] } else { [one, two] }));
    });
}

#[test]
fn an_append_lands_before_its_cause() {
    catches(Rule::Order, |s, [a, b, c], bad| {
        let cause = s.write(a, APPEND);
        s.read(b, appends(&[cause]));
        let effect = s.write(b, APPEND);
        s.read(c, appends(&if bad { [effect, cause] } else { [cause, effect] }));
    });
}

#[test]
fn each_writer_loses_to_the_other() {
    catches(Rule::Order, |s, [a, b, _], bad| {
        let [one, two] = [a, b].map(|writer| s.write(writer, Op::WriteAt { sheet: 0, cells: 0..1 }));
        let cell = |write| vec![(File::Sheet(0), Shown::Cells(vec![Some(write)]))];
        s.read(a, cell(two));
        s.read(b, cell(if bad { one } else { two }));
    });
}

#[test]
fn an_append_twice() {
    catches(Rule::Appends, |s, [a, b, _], bad| {
        s.read(b, appends(&[s.write(a, APPEND)].repeat(1 + usize::from(bad))))
    });
}

#[test]
fn a_writers_appends_out_of_order() {
    catches(Rule::Appends, |s, [a, b, _], bad| {
        let (one, two) = (s.write(a, APPEND), s.send(a, APPEND, None));
        s.read(b, appends(&if bad { [two, one] } else { [one, two] }));
    });
}

#[test]
fn a_rename_moves_an_older_value_than_its_session_saw() {
    catches(Rule::Rename, |s, [a, b, _], bad| {
        let (old, new) = (s.put(a, X), s.put(a, X));
        s.read(b, vec![value(X, new)]);
        s.write(b, Op::Move { register: 0, to: TREE });
        let target = File::Leaf(TREE, 0);
        let files = vec![value(target, if bad { old } else { new })];
        s.step(b, Step::Read(Read { via: Via::Latest, scope: Scope::Files(vec![target]), files }));
    });
}

#[test]
fn a_rename_misses_its_source() {
    catches(Rule::Rename, |s, [a, b, _], bad| {
        s.put(a, X);
        s.send(if bad { a } else { b }, Op::Move { register: 0, to: TREE }, Some(Outcome::NoSource));
    });
}

#[test]
fn a_rename_takes_away_a_write_that_it_had_not_seen() {
    catches_at_the_end(Rule::Durable, |s, [_, b], bad| {
        let (seen, unseen) = (s.put(b, X), s.put(b, X));
        s.write(s.open("brisk"), Op::Move { register: 0, to: TREE });
        s.finish("brisk", [unless(bad, value(X, unseen)), vec![value(File::Leaf(TREE, 0), seen)]].concat());
    });
}

#[test]
fn an_mtime_before_its_cause() {
    catches(Rule::Mtime, |s, [a, b, _], bad| {
        let x = value(X, s.put(a, X));
        s.read(b, vec![x.clone()]);
        let put = s.put(b, Y);
        s.read(b, vec![x, (Y, Shown::Value { put, mtime: if bad { 0 } else { 99 } })]);
    });
}

#[test]
fn mtimes_differ_between_sites() {
    catches(Rule::Mtime, |s, [a, b, _], bad| {
        let put = s.put(a, X);
        s.read(a, vec![(X, Shown::Value { put, mtime: 0 })]);
        s.read(b, vec![(X, Shown::Value { put, mtime: bad.into() })]);
    });
}

#[test]
fn a_token_leaves_out_what_its_session_saw() {
    catches(Rule::Token, |s, [a, b, c], bad| {
        let x = value(X, s.put(c, X));
        s.read(b, vec![x.clone()]);
        s.step(b, Step::Token(7));
        s.step(a, Step::Waited(7));
        s.read(a, unless(bad, x));
    });
}

#[test]
fn a_later_session_misses_a_published_write() {
    catches(Rule::Published, |s, [a, ..], bad| {
        let (x, early) = (s.put(a, X), s.open("arden"));
        s.event(a, Event::Published { seq: x.seq });
        s.read(early, vec![]);
        s.read(s.open("brisk"), vec![]);
        s.read(s.open("arden"), unless(bad, value(X, x)));
        s.event(0, Event::Machine("with another clock".into()));
        s.read(s.open("arden"), vec![]);
    });
}

#[test]
fn one_cut_gives_two_answers() {
    catches(Rule::SameCut, |s, [a, b, _], bad| {
        let x = value(X, s.put(a, X));
        s.read_by(a, Via::Pin { cut: 1 }, vec![x.clone()]);
        s.read_by(b, Via::Revisit { cut: 1 }, unless(bad, x));
    });
}

#[test]
fn a_snapshot_changes() {
    catches(Rule::Snapshot, |s, [a, b, _], bad| {
        let x = value(X, s.put(a, X));
        s.read_by(a, Via::Snapshot { name: KEPT, is_new: true }, vec![x.clone()]);
        s.read_by(b, Via::Snapshot { name: KEPT, is_new: false }, unless(bad, x));
    });
}

#[test]
fn a_snapshot_lacks_a_write_of_its_creator() {
    catches(Rule::OwnWrites, |s, [a, ..], bad| {
        let x = value(X, s.put(a, X));
        s.read_by(a, Via::Snapshot { name: KEPT, is_new: true }, unless(bad, x));
    });
}

#[test]
fn a_snapshot_that_nobody_deleted_is_gone_at_one_site() {
    catches_at_the_end(Rule::Snapshot, |s, [_, b], bad| {
        s.event(b, Event::Snapshot(KEPT));
        for (site, has_it) in [("brisk", true), ("corvel", !bad)] {
            let last = s.open(site);
            if has_it {
                s.read_by(last, Via::Snapshot { name: KEPT, is_new: false }, vec![]);
            }
            s.event(last, Event::Finished);
        }
    });
}

#[test]
fn a_watch_misses_a_change() {
    catches(Rule::Watch, |s, [a, b, _], bad| {
        let x = value(X, s.put(a, X));
        s.read_by(b, Via::Watch { cut: 1 }, unless(bad, x.clone()));
        s.read_by(b, Via::Revisit { cut: 1 }, vec![x]);
    });
}

#[test]
fn a_watch_goes_back() {
    catches(Rule::Watch, |s, [a, b, _], bad| {
        let (old, new) = (s.put(a, X), s.put(a, X));
        s.read_by(b, Via::Watch { cut: 1 }, vec![value(X, new)]);
        s.read_by(b, Via::Watch { cut: 2 }, vec![value(X, if bad { old } else { new })]);
    });
}

#[test]
fn a_follow_skips_or_repeats_a_late_append() {
    for times in [0, 2] {
        catches(Rule::Follow, |s, [a, b, c], bad| {
            let (late, early) = (s.write(a, APPEND), s.write(b, APPEND));
            s.read(c, appends(&[late, early]));
            s.read_by(
                c,
                Via::Follow,
                appends(&[vec![early], vec![late; if bad { times } else { 1 }]].concat()),
            );
        });
    }
}

#[test]
fn an_acknowledged_write_is_lost() {
    catches_at_the_end(Rule::Durable, |s, [a, b], bad| {
        s.put(a, Y);
        s.finish("brisk", unless(bad, value(X, s.put(b, X))));
    });
}

#[test]
fn a_whole_round_is_lost() {
    catches_at_the_end(Rule::Durable, |s, [_, b], bad| {
        s.send(b, APPEND, bad.then_some(Outcome::Acked));
        s.event(s.open("brisk"), Event::Finished);
    });
}

#[test]
fn a_flushed_write_is_lost_with_its_site() {
    catches_at_the_end(Rule::Flushed, |s, [a, _], bad| {
        let x = s.put(a, X);
        s.flush(x, now());
        s.put(a, Y);
        s.finish("brisk", unless(bad, value(X, x)));
    });
}

#[test]
fn a_flush_leaves_out_what_its_session_saw() {
    catches_at_the_end(Rule::Flushed, |s, [a, _], bad| {
        let x = value(X, s.put(s.open("arden"), X));
        s.read(a, vec![x.clone()]);
        let y = s.put(a, Y);
        s.flush(y, now());
        s.finish("brisk", [unless(bad, x), vec![value(Y, y)]].concat());
    });
}

#[test]
fn survivors_differ() {
    catches_at_the_end(Rule::Converge, |s, [a, _], bad| {
        let x = value(X, s.put(a, X));
        s.finish("brisk", vec![x.clone()]);
        s.finish("corvel", unless(bad, x));
    });
}

#[test]
fn a_site_gives_no_final_state() {
    catches_at_the_end(Rule::Progress, |s, _, bad| s.finish(if bad { "corvel" } else { "brisk" }, vec![]));
}

#[test]
fn a_flush_succeeds_while_cut_off() {
    catches(Rule::FlushFails, |s, [a, ..], bad| {
        let since = now();
        let x = s.put(a, X);
        if bad {
            s.flush(x, since);
        }
        s.isolated("arden", since);
        s.flush(x, since);
    });
}

#[test]
fn writes_stall_while_cut_off() {
    catches(Rule::LocalWrites, |s, [a, ..], bad| {
        let since = now();
        sleep(Duration::from_secs(4));
        s.send(a, APPEND, Some(if bad { Outcome::Raised } else { Outcome::Acked }));
        sleep(Duration::from_millis(100));
        s.isolated("arden", since);
        s.put(a, X);
    });
}

#[test]
fn what_a_recorder_found_by_itself_fails_the_check() {
    for rule in [Rule::Intact, Rule::Ends, Rule::Errors] {
        catches(rule, |s, [a, ..], bad| {
            unless(!bad, Event::Broke(rule, String::new())).into_iter().for_each(|event| s.event(a, event))
        });
    }
}

#[test]
fn a_thread_reads_an_earlier_file_than_another_has_read() {
    catches(Rule::Monotonic, |s, [a, b, c], bad| {
        let (old, new) = (s.put(a, X), s.put(a, X));
        s.read(b, vec![value(X, new)]);
        s.step(b, Step::Token(7));
        s.read(c, vec![value(X, old)]);
        s.step(c, Step::Inherited(7));
        s.read(c, vec![value(X, if bad { old } else { new })]);
    });
}

#[test]
fn what_came_before_the_sites_were_level_is_lost_with_one_of_them() {
    for is_early in [false, true] {
        catches_at_the_end(Rule::Durable, |s, [a, b], bad| {
            s.event(b, Event::Early);
            let writer = if is_early { b } else { a };
            let before = value(X, s.put(writer, X));
            s.event(0, Event::Level { since: now() + 1 });
            s.put(writer, Y);
            s.finish("brisk", unless(bad, before));
        });
    }
}

#[test]
fn a_lost_sites_write_survives_without_one_of_an_earlier_round() {
    catches_at_the_end(Rule::Causal, |s, [a, _], bad| {
        let (earlier, later) = (s.put(a, X), Stamp { writer: a, seq: 99 });
        s.event(a, Event::Step(1, Step::Write { seq: later.seq, op: Op::Put(X) }));
        let last = s.open("brisk");
        s.read_by(last, Via::Final, unless(bad, value(X, earlier)));
        let files = vec![value(X, later)];
        s.event(last, Event::Step(1, Step::Read(Read { via: Via::Final, scope: Scope::Round, files })));
        s.event(last, Event::Finished);
    });
}

#[test]
fn a_site_misses_a_published_write_after_it_has_got_over_its_old_disks() {
    catches(Rule::Published, |s, [a, ..], bad| {
        let x = s.put(a, X);
        s.event(a, Event::Published { seq: x.seq });
        let (since, later) = (now(), s.open("arden"));
        s.read(later, vec![]);
        s.event(0, Event::Forgot { site: "arden".into(), since });
        s.read(later, unless(bad, value(X, x)));
    });
}

#[test]
fn a_copy_takes_its_source_away() {
    catches(Rule::OwnWrites, |s, [a, ..], bad| {
        let x = s.put(a, X);
        s.write(a, Op::Copy { register: 0, to: TREE });
        s.read(a, [unless(bad, value(X, x)), vec![value(File::Leaf(TREE, 0), x)]].concat());
    });
}

#[test]
fn a_refused_write_takes_effect() {
    catches(Rule::Errors, |s, [a, b, _], bad| {
        s.read(b, unless(!bad, value(X, s.send(a, Op::Put(X), Some(Outcome::NoSpace)))));
    });
}

#[test]
fn a_quota_refuses_or_admits_the_wrong_write() {
    for planted in 0..3 {
        catches(Rule::Quota, |s, [a, ..], bad| {
            let send = |number, op, [right, wrong]: [Outcome; 2]| {
                s.send(a, op, Some(if bad && number == planted { wrong } else { right }))
            };
            let since = now();
            send(0, APPEND, [Outcome::OverQuota, Outcome::Acked]);
            send(1, Op::Delete(X), [Outcome::Acked, Outcome::OverQuota]);
            s.event(0, Event::Squeezed { since, certain: since..now() });
            send(2, APPEND, [Outcome::Acked, Outcome::OverQuota]);
        });
    }
}
