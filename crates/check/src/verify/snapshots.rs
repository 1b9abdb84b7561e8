//! Snapshots that nobody deletes must last. What they show is checked with the other reads of their round.

use std::collections::BTreeSet;

use super::load::History;
use super::report::Report;
use crate::Rule;
use crate::history::Micros;

pub fn check_kept(history: &History, destroyed: &[String], report: &mut Report) {
    let survivors = || history.sessions.values().filter(|session| !destroyed.contains(&session.place.site));
    let known = survivors().flat_map(|session| {
        let lasts = |at: Micros| history.restore.as_ref().is_none_or(|it| !it.endangers(session, Some(at)));
        session.snapshots.iter().filter(move |(_, at)| lasts(**at)).map(|(name, _)| name)
    });
    let kept: BTreeSet<_> = known.filter(|name| name.is_kept).collect();
    for last in survivors().filter(|session| session.is_finished) {
        for name in &kept {
            report.count(Rule::Snapshot);
            if !last.snapshots.contains_key(name) {
                report.violate(Rule::Snapshot, || {
                    format!("the final state of {} lacks the snapshot {name}", last.place.site)
                });
            }
        }
    }
}
