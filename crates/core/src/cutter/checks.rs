//! Which copies the cutter may count on to have the blocks that its cut's records name.
//!
//! A record whose claim allows the floor names nothing that has been freed. After any other has entered the cut,
//! a compacted copy counts only once its holder has swept by a later revision. A new cutter cannot tell what earlier
//! ones let in, so it starts that way too.

use std::time::Duration;

use plait_model::ranges::LaneRanges;
use plait_model::{NodeId, Ranges};
use plait_protocol::wire::floor::Checked;
use plait_protocol::wire::round::Presence;
use plait_protocol::{Now, ms};

use super::copy_map::CopyMap;
use super::roster::Roster;
use crate::state::context::Context;

/// Holders hurry for this long after something has waited for them.
const AWAITED_FOR: Duration = ms(1000);

/// Orders events and revisions within a term.
pub type Moment = u64;

/// Which named bytes a copy must have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    All,
    /// Not those that are gone from every site.
    Extant,
    /// Those that some cut after this moment shows. The rest are deleted, replaced or held back there.
    ShownAfter(Moment),
}

pub struct Checks {
    /// When a record that may name freed bytes last entered the cut.
    pub doubted: Moment,
    wanted: Moment,
    awaited_until: Now,
    has_permitted: bool,
}

impl Checks {
    pub fn new(cx: &mut Context) -> Self {
        Self { doubted: cx.next_id(), wanted: 0, awaited_until: Now::ZERO, has_permitted: false }
    }

    pub fn doubt(&mut self, moment: Moment) {
        self.doubted = self.doubted.max(moment);
    }

    /// Something waits for sweeps by a revision after `moment`.
    pub fn await_sweeps(&mut self, now: Now, moment: Moment) {
        (self.wanted, self.awaited_until) = (self.wanted.max(moment), now + AWAITED_FOR);
    }

    /// A holder has copies to check, and needs some revision for that.
    pub fn want_a_revision(&mut self) {
        self.wanted = self.wanted.max(1);
    }

    pub fn wanted(&self) -> Moment {
        self.wanted
    }

    pub fn are_awaited(&self, now: Now) -> bool {
        now < self.awaited_until
    }

    /// Whether this revision may permit freeing. Before the first that does, a whole copy counts unasked.
    pub fn permit(&mut self, revision: Moment) -> bool {
        self.has_permitted |= revision > self.doubted;
        self.has_permitted
    }

    fn is_checked(&self, roster: &Roster, node: NodeId, since: Moment) -> bool {
        roster.participants[&node].report.as_ref().is_some_and(|report| match report.checked {
            Checked::No => false,
            Checked::Swept(revision) => revision > since,
            Checked::Whole(revision) => revision > since || !self.has_permitted,
        })
    }

    /// Whether no node that is up has copies of which nothing is known yet.
    pub fn have_all_checked(&self, roster: &Roster, since: Moment) -> bool {
        roster.reports().all(|(node, _)| self.is_checked(roster, node, since))
    }

    /// Whether sweeps could add to what [`Self::copies`] gives.
    pub fn are_pending(&self, roster: &Roster, since: Moment) -> bool {
        let is_clear = |node| roster.listing(node).is_some_and(|it| it.node_report.in_doubt.is_empty());
        roster.reports().any(|(node, _)| !(self.is_checked(roster, node, since) && is_clear(node)))
    }

    /// The `counted` nodes' copies that have the `wanted` bytes of all that was named at `since`.
    pub fn copies(
        &self,
        roster: &Roster,
        since: Moment,
        wanted: Wanted,
        counted: impl Fn(NodeId) -> bool,
    ) -> CopyMap {
        let mut copy_map = CopyMap::of(roster, |node| counted(node) && self.is_checked(roster, node, since));
        copy_map.narrow(|node, lane, held: &mut Ranges| {
            let Some(node_report) = roster.listing(node).map(|it| &it.node_report) else { return };
            let lacking = match wanted {
                Wanted::Extant => node_report.in_doubt.of(lane).clone(),
                Wanted::ShownAfter(moment) if self.is_checked(roster, node, moment) => {
                    node_report.lacks(lane).without(node_report.excused.of(lane))
                }
                Wanted::All | Wanted::ShownAfter(_) => node_report.lacks(lane),
            };
            lacking.iter().for_each(|range| held.remove(range));
        });
        copy_map
    }

    /// Whether the site may show records whose bytes only another site has. What its sessions write may depend on
    /// those, and so would not outlast that site.
    pub fn has_metadata_only_copies(&self, cx: &Context, roster: &Roster) -> bool {
        let node_reports =
            roster.participants.keys().filter_map(|&node| Some(&roster.listing(node)?.node_report));
        let mut metadata_only: LaneRanges =
            node_reports.flat_map(|it| it.in_doubt.iter().chain(it.gone.iter())).collect();
        if metadata_only.is_empty() {
            return false;
        }
        let present = roster.participants.keys().filter(|&&node| roster.presence(node) != Presence::Gone);
        let copies = present.flat_map(|&node| roster.copies(node));
        copies.for_each(|(lane, copy)| copy.iter().for_each(|range| metadata_only.remove(lane, range)));
        cx.topology().lost.iter().for_each(|lost| metadata_only.remove(lost.lane, lost.range.clone()));
        !metadata_only.is_empty()
    }
}
