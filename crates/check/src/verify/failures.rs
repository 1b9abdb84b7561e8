//! Errors that only some faults explain: an expired view, an ended session and lost data.

use super::load::{Failure, History};
use super::report::Report;
use crate::Rule;
use crate::history::{Micros, seconds};

/// The shortest retention window, for records that do not give theirs.
pub const LEAST_WINDOW: Micros = 1_000_000;
/// A call that was under way when a silence ended has failed by then.
const AFTERMATH: Micros = 10_000_000;

/// A lease lasts four windows, up to a minute, and the last renewal may precede the silence.
pub fn lease(window: Micros) -> Micros {
    (3 * window).min(50_000_000)
}

pub fn check_failures(history: &History, report: &mut Report) {
    for failure in &history.failures {
        let Failure { writer, at, ref call, ref error, .. } = *failure;
        let session = &history.sessions[&writer];
        let restore = history.restore.as_ref();
        // Its site may no longer have the views that it had, or their leases.
        let is_bereft = restore.is_some_and(|restore| restore.at < at && restore.endangers(session, None));
        let is_explained = match error.split('(').next() {
            Some("Expired" | "Ended") if is_bereft => true,
            Some("Expired") => may_expire(history, failure),
            Some("Ended") if error.contains("an earlier node may have stored it") => {
                may_expire(history, failure)
            }
            Some("Ended") => {
                let life = session.opened..at;
                history.reversions.iter().any(|(place, at)| *place == session.place && life.contains(at))
            }
            _ => restore.is_some_and(|restore| restore.is_declared(&session.place, at)),
        };
        if !is_explained {
            report.violate(Rule::Errors, || {
                let site = &session.place.site;
                format!("session {writer:x} at {site}, at {}: no fault explains {call}: {error}", seconds(at))
            });
        }
    }
}

fn may_expire(history: &History, failure: &Failure) -> bool {
    let (session, window) = (&history.sessions[&failure.writer], history.window.unwrap_or(LEAST_WINDOW));
    match (failure.call.as_str(), failure.cut) {
        // Other sites freed space without a site whose disks were old, and so without its leases.
        _ if history.has_lapsed(&session.place, failure.at..failure.at) => true,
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
