//! A write that is refused for lack of room changes nothing, and a quota refuses exactly while it is set.

use super::catalog::Catalog;
use super::load::History;
use super::report::Report;
use crate::Rule;
use crate::history::{Op, Outcome};

/// Call it after the replay, which finds the last writes that took effect.
pub fn check_refusals(history: &History, catalog: &Catalog, report: &mut Report) {
    for (id, write) in catalog.writes.iter().enumerate() {
        let Some((outcome, ended)) = write.outcome else { continue };
        let mut judge = |rule, holds: bool, otherwise: &str| {
            report.count(rule);
            if !holds {
                report.violate(rule, || format!("{} {otherwise}", catalog.describe(id)));
            }
        };
        if matches!(outcome, Outcome::NoSpace | Outcome::OverQuota) {
            judge(Rule::Errors, !write.took_effect, "took effect, though it was refused");
        }
        let machine = &catalog.actors[write.who].session.place.machine;
        let mut squeezes = history.squeezes.iter().filter(|squeeze| squeeze.machine == *machine);
        let adds = matches!(write.op, Op::Put(_) | Op::Install(_) | Op::Append { .. } | Op::WriteAt { .. });
        if outcome == Outcome::OverQuota {
            let met_one = squeezes.any(|it| it.possible.start <= ended && write.logged <= it.possible.end);
            judge(Rule::Quota, !matches!(write.op, Op::Delete(_)), "was refused, though it only makes room");
            judge(Rule::Quota, met_one, "was refused, though the container had room");
        } else if adds && squeezes.any(|it| it.certain.start <= write.logged && ended <= it.certain.end) {
            judge(Rule::Quota, outcome != Outcome::Acked, "was taken, though the container had no room");
        }
    }
}
