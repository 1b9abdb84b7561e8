//! A call that succeeds must not have stalled, unless a fault or the machine explains that.

use std::ops::Range;

use super::failures::must_be_served;
use super::load::History;
use super::report::Report;
use crate::Rule;
use crate::history::{Micros, seconds};

/// For records that do not give their limit.
pub const STALL_SECONDS: u32 = 6;

/// How much of those times some recorder on the machine spent waiting for a processor.
fn starved(history: &History, machine: &str, times: &Range<Micros>) -> Micros {
    let (mut total, mut counted) = (0, times.start);
    for wait in history.starvations.get(machine).into_iter().flatten() {
        let end = wait.end.min(times.end);
        total += end.saturating_sub(wait.start.max(counted));
        counted = counted.max(end);
    }
    total
}

pub fn check_stalls(history: &History, report: &mut Report) {
    let limit = history.stall.unwrap_or(Micros::from(STALL_SECONDS) * 1_000_000);
    let mut judge = |call: &str, whose: String, machine: &str, times: &Range<Micros>| {
        let (took, starved) = (times.end - times.start, starved(history, machine, times));
        report.count(Rule::Stalls);
        report.slow.entry(call.into()).or_default().push(took - starved);
        if took - starved > limit {
            report.violate(Rule::Stalls, || {
                let [since, took, starved] = [times.start, took, starved].map(seconds);
                format!("{call} {whose} took {took} s from {since}, and the machine explains {starved} s")
            });
        }
    };
    for (writer, call, times) in &history.slow_calls {
        let session = &history.sessions[writer];
        if must_be_served(history, session, call, times) {
            judge(call, format!("of {writer:x} at {}", session.place.site), &session.place.machine, times);
        }
    }
    for (machine, times) in &history.hand_offs {
        if history.linked.iter().any(|linked| linked.start <= times.start && times.end <= linked.end) {
            judge("hand-off", "among all sites".into(), machine, times);
        }
    }
}
