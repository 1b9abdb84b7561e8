//! Checks merged records against every rule.
//!
//! Each round is replayed in causal order. A read must show a state that includes a lower bound: what its
//! session wrote, saw or was promised before, and the causal past of all that the read itself shows.

mod catalog;
mod clock;
mod contests;
mod failures;
mod load;
mod order;
mod refusals;
mod replay;
mod report;
mod restore;
mod snapshots;
mod stalls;
mod state;
mod timing;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use self::load::History;
pub use self::report::Report;
pub(crate) use self::stalls::STALL_SECONDS;
use crate::Rule;

/// Of the writes made at a `destroyed` site, only those that were flushed or seen elsewhere must survive.
pub fn verify(records: &[PathBuf], destroyed: &[String]) -> Result<Report> {
    let (history, mut report) = History::load(records)?;
    ensure!(!history.sessions.is_empty(), "the records hold no session");
    let sites = history.sites();
    for site in destroyed {
        ensure!(
            sites.contains(site.as_str()),
            "no session was at the site {site:?}; the records have {sites:?}"
        );
    }
    for site in sites.into_iter().filter(|site| destroyed.iter().all(|gone| gone != site)) {
        report.count(Rule::Progress);
        if !history.sessions.values().any(|session| session.place.site == site && session.is_finished) {
            report.violate(Rule::Progress, || format!("no record holds the final state of {site}"));
        }
    }
    timing::check_isolation(&history, &mut report);
    timing::check_waiting(&history, &mut report);
    failures::check_failures(&history, &mut report);
    stalls::check_stalls(&history, &mut report);
    contests::check_contests(&history, destroyed, &mut report);
    snapshots::check_kept(&history, destroyed, &mut report);
    let rounds =
        history.rounds.par_iter().map(|(round, chunks)| replay::check(&history, *round, chunks, destroyed));
    report.merge(rounds.try_reduce(Report::default, |mut all, one| {
        all.merge(one);
        Ok(all)
    })?);
    Ok(report)
}
