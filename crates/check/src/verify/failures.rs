//! Errors that only some faults explain: a call that is not served, an expired view, an ended session and lost data.

use std::ops::Range;

use rustix::io::Errno;

use super::load::{Failure, History, Session};
use super::report::{Place, Report};
use crate::Rule;
use crate::history::{Micros, seconds};

/// The shortest retention window, for records that do not give theirs.
pub const LEAST_WINDOW: Micros = 1_000_000;
/// A call that was under way when a silence ended has failed by then.
const AFTERMATH: Micros = 10_000_000;

/// A call that times out has waited 8 s, and a site has 2 s to adapt.
const WAITED: Micros = 10_000_000;

/// A lease lasts four windows, up to a minute, and the last renewal may precede the silence.
pub fn lease(window: Micros) -> Micros {
    (3 * window).min(50_000_000)
}

pub fn check_failures(history: &History, report: &mut Report) {
    for failure in &history.failures {
        let Failure { writer, at, ref call, ref error, .. } = *failure;
        let session = &history.sessions[&writer];
        let restore = history.restore.as_ref();
        // Its site may no longer have the views that it had.
        let is_bereft = restore.is_some_and(|restore| restore.at < at && restore.endangers(session, None));
        // Each later call of an ended session repeats its error.
        let ended_alone = || {
            let repeats = history.failures.iter().filter(|it| it.writer == writer && it.error == *error);
            let first = repeats.map(|it| it.at).min().unwrap_or(at);
            let mut waits = history.solitudes.iter().filter(|(place, _)| *place == session.place);
            waits.any(|(_, times)| session.opened < times.start && times.contains(&first))
        };
        let is_explained = match error.split('(').next() {
            Some("Ended") if is_bereft => true,
            Some("Ended") if error.contains("declared lost") => {
                restore.is_some_and(|restore| restore.is_declared(&session.place, at))
            }
            Some("Expired") => may_expire(history, failure),
            Some("Ended") if error.contains("an earlier node may have stored it") => {
                may_expire(history, failure)
            }
            // A waiting site can neither take a rename or copy that was under way at its restart, nor rule it out.
            Some("Ended") if error.contains("may be partly stored") && ended_alone() => true,
            Some("Ended") => {
                let life = session.opened..at;
                history.reversions.iter().any(|(place, at)| *place == session.place && life.contains(at))
            }
            Some("Lost") => restore.is_some_and(|restore| restore.is_declared(&session.place, at)),
            Some("Unavailable" | "Timeout") => may_go_unserved(history, failure),
            _ if *error == std::io::Error::from(Errno::IO).to_string() => may_go_unserved(history, failure),
            // The recorder has judged the rest.
            _ => true,
        };
        if !is_explained {
            report.violate(Rule::Errors, || {
                let site = &session.place.site;
                format!("session {writer:x} at {site}, at {}: no fault explains {call}: {error}", seconds(at))
            });
        }
    }
}

/// Whether the call may need all that its site has acknowledged, which two silent machines can hide.
fn may_need_all_writes(call: &str) -> bool {
    ["rename", "write to a mount"].contains(&call) || call.starts_with("contended")
}

/// An early session may need any site. A site's token and another site's writes get only a short time to arrive.
pub fn must_be_served(history: &History, session: &Session, call: &str, times: &Range<Micros>) -> bool {
    let covers = |(place, fit): &(Place, Range<Micros>)| {
        *place == session.place && fit.start <= times.start && times.end <= fit.end
    };
    !session.is_early
        && !["site_token", "view_at", "wait_for", "flush"].contains(&call)
        && (history.sound.iter().any(covers)
            || (!may_need_all_writes(call) && history.lacked_two.iter().any(covers)))
}

fn may_go_unserved(history: &History, failure: &Failure) -> bool {
    let times = failure.at.saturating_sub(WAITED)..failure.at;
    !must_be_served(history, &history.sessions[&failure.writer], &failure.call, &times)
}

fn may_expire(history: &History, failure: &Failure) -> bool {
    let (session, window) = (&history.sessions[&failure.writer], history.window.unwrap_or(LEAST_WINDOW));
    // Such a site gives views that the others have passed, until it hears them.
    let is_blind =
        history.lapses.iter().any(|(at, times)| *at == session.place && times.contains(&failure.at))
            || history.restore.as_ref().is_some_and(|restore| restore.blinds(&session.place, failure.at));
    match (failure.call.as_str(), failure.cut) {
        _ if is_blind => true,
        // The recorder knows which snapshots nobody deletes.
        ("read_snapshot", _) => true,
        // Nothing leases a cut's string. One that no session of this machine took has no known age.
        (_, Some(cut)) => history.pins.get(&cut).is_none_or(|(place, asked)| {
            place.machine != session.place.machine
                || failure.at.saturating_sub(*asked) >= window
                || !history.is_steady(place, *asked..*asked)
        }),
        _ => session.silences.iter().chain([&(failure.answered..failure.at)]).any(|silence| {
            silence.end - silence.start >= lease(window)
                && (silence.start..=silence.end + AFTERMATH).contains(&failure.at)
        }),
    }
}
