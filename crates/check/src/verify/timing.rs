//! The rules about partitions, which need real time and so hold within one machine.

use super::load::History;
use super::report::Report;
use crate::Rule;
use crate::history::{Micros, seconds};

/// A site that is cut off for this long must acknowledge something in that time.
const LONG_ENOUGH: Micros = 4_000_000;

pub fn check_isolation(history: &History, report: &mut Report) {
    for isolation in &history.isolations {
        let (since, until) = (isolation.since, isolation.until);
        let during =
            format!("{} was cut off from {} to {}", isolation.place.site, seconds(since), seconds(until));
        let sessions = || history.sessions.iter().filter(|(_, session)| session.place == isolation.place);
        for (writer, session) in sessions() {
            for (seq, _, returned) in
                session.flushes.iter().filter(|(_, sent, _)| (since..until).contains(sent))
            {
                report.count(Rule::FlushFails);
                if *returned < until {
                    report.violate(Rule::FlushFails, || {
                        format!(
                            "{during}, yet write {writer:x}-{seq} was sent and reported flushed in that time"
                        )
                    });
                }
            }
        }
        let sent_since = |time| {
            let writes = sessions().filter(|(_, session)| session.opened > since);
            writes.filter_map(|(_, session)| session.first_acked).any(|acked| acked < time)
        };
        let flushes = sessions().flat_map(|(_, session)| &session.site_flushes);
        if let Some((began, _)) =
            flushes.into_iter().find(|(began, ended)| *ended < until && sent_since(*began))
        {
            report.violate(Rule::FlushFails, || {
                format!("{during}, yet a flush of the site's new writes, from {}, succeeded", seconds(*began))
            });
        }
        let was_busy = sessions().any(|(_, session)| session.opened < since)
            && sessions().any(|(_, session)| session.last_sent > until);
        if isolation.calm && was_busy && until.saturating_sub(since) >= LONG_ENOUGH {
            report.count(Rule::LocalWrites);
            let second_half = since.midpoint(until);
            if !report.acks.get(&isolation.place).is_some_and(|acks| acks.any_within(second_half, until)) {
                report.violate(Rule::LocalWrites, || {
                    format!("{during}, and acknowledged no write in the second half")
                });
            }
        }
    }
}

/// A site that has restarted alone gives no view to a new session.
pub fn check_waiting(history: &History, report: &mut Report) {
    for (place, times) in &history.solitudes {
        let newcomers =
            history.sessions.iter().filter(|(_, it)| it.place == *place && times.contains(&it.opened));
        for (writer, session) in newcomers {
            report.count(Rule::Waits);
            if let Some(at) = session.first_read.filter(|at| times.contains(at)) {
                report.violate(Rule::Waits, || {
                    let (site, since) = (&place.site, seconds(times.start));
                    format!("{site} restarted alone at {since}, yet {writer:x} had a view at {}", seconds(at))
                });
            }
        }
    }
}
