//! Finds what each new record says of the other sites' writes that its site showed.

use std::time::Duration;

use plait_model::cut::EVERY_LOG;
use plait_model::history::seen::Outlook;
use plait_model::{Deps, Position};
use plait_protocol::wire::client::Op;
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// A lane or a log that has not moved from one review to the next counts as behind.
const REVIEW_EVERY: Duration = ms(200);
/// A record names at most so many.
const MOST_BEHIND: usize = 8;

#[derive(Default)]
pub struct Outlooks {
    reviewed: Option<Now>,
    /// Where the cut then ended in the lanes and logs that had more, in order.
    ends: Vec<Position>,
    behind: Vec<Position>,
}

/// Where the node's cut ends in other sites' lanes and logs that are known to have more. The floor has passed those that stay held back.
fn ends(cx: &Context) -> Vec<Position> {
    let (known, floor, mut ends) = (&cx.cuts().known, &cx.floor().pledge.retained.floor, Vec::new());
    for (&site, theirs) in cx
        .cuts()
        .elsewhere
        .0
        .iter()
        .filter(|(site, _)| **site != cx.me().site && !cx.topology().is_retired(**site))
    {
        let further = theirs
            .lanes
            .differing(&known.lanes)
            .filter(|(lane, it)| lane.author().site == site && it.upto > known.upto(**lane));
        ends.extend(further.map(|(&lane, _)| Position { lane, log: EVERY_LOG, end: known.upto(lane) }));
    }
    for (&lane, cut) in
        known.lanes.differing(&floor.lanes).filter(|(lane, _)| lane.author().site != cx.me().site)
    {
        let held = cut.held.iter().filter(|(_, end)| **end >= floor.upto(lane)).take(MOST_BEHIND);
        ends.extend(held.map(|(&log, &end)| Position { lane, log, end }));
    }
    ends.sort_unstable();
    ends
}

/// Whether the site no longer has a write of its own, as after a restore.
fn is_gone(cx: &Context, at: &Position) -> bool {
    let mut holders = cx.directory().holders(at.lane).filter(|(node, _)| node.site == cx.me().site);
    !cx.directory().is_authored(at.lane) && holders.all(|(_, held)| held.end() < at.end)
}

impl Outlooks {
    /// `None` if there is nothing to say. `unshown` carries over what the operation's log follows and the site does not show.
    pub fn of(
        &mut self,
        cx: &Context,
        op: &Op,
        opening: Option<&Deps>,
        unshown: &mut Deps,
    ) -> Option<Outlook> {
        let borrows = || op.source.is_some() || op.edits.iter().any(|it| it.change.moved().is_some());
        let mut outlook =
            Outlook { lead: op.lead, is_resent: op.is_resent && borrows(), ..Outlook::default() };
        let [_, .., last] = &cx.topology().sites[..] else {
            return (outlook != Outlook::default()).then_some(outlook);
        };
        let known = &cx.cuts().known;
        // An ordinary session's own writes, which are on their way into the cut, follow nothing that the site lacks.
        let may_follow_more = |it: &&Position| {
            !known.contains(**it)
                && (it.lane.author().site != cx.me().site
                    || op.is_early
                    || !cx.is_caught_up()
                    || it.end <= known.upto(it.lane)
                    || is_gone(cx, it))
        };
        unshown.prune(known);
        for Deps { positions, whole } in opening.into_iter().chain([&op.deps]) {
            let whole = whole.clone().filter(|cut| !known.covers(cut));
            unshown.merge(Deps {
                positions: positions.iter().filter(may_follow_more).copied().collect(),
                whole,
            });
        }
        if cx.cuts().has_seen_all && unshown.is_empty() {
            self.review(cx);
            let moved_on = |&it: &Position| Position {
                end: if it.log == EVERY_LOG { known.upto(it.lane) } else { known.reach(it.lane, it.log) },
                ..it
            };
            outlook.behind = self.behind.iter().map(moved_on).collect();
            outlook.lags = cx.cuts().seen.lags((cx.me().site, op.time), last.id).collect();
        }
        Some(outlook)
    }

    fn review(&mut self, cx: &Context) {
        if !cx.is_caught_up() {
            *self = Self::default();
        } else if self.reviewed.is_none_or(|at| cx.now() >= at + REVIEW_EVERY) {
            let before = std::mem::replace(&mut self.ends, ends(cx));
            let was_idle = self.reviewed.replace(cx.now()).is_none_or(|at| cx.now() >= at + 2 * REVIEW_EVERY);
            let still = self.ends.iter().filter(|it| was_idle || before.binary_search(it).is_ok());
            self.behind = still.take(MOST_BEHIND).copied().collect();
        }
    }
}
