//! Where in one of the node's own lanes the records lie that name data stored before them.

use std::collections::VecDeque;

use plait_model::retained::Claim;
use plait_model::{Cut, Offset};
use plait_protocol::Now;

use crate::state::context::Context;

/// The records of a short time, and all that they claim.
struct Group {
    claim: Claim,
    since: Now,
    /// The start of the last one's batch.
    last: Offset,
    /// An offset at or above the end of that batch, once it is sealed.
    end: Option<Offset>,
}

#[derive(Default)]
pub struct Borrowers {
    groups: VecDeque<Group>,
    /// The end of the groups that a prepared floor has passed.
    passed: Offset,
}

impl Borrowers {
    /// A record with this claim goes into the batch that starts at `batch`.
    pub fn note(&mut self, cx: &Context, mut claim: Claim, batch: Offset) {
        // An early view shows more than the cut that it claims, such as the late file of a rename that only this site
        // has indexed. Should that rename's site be retired, only this record tells the others to keep the bytes.
        if cx.early_demand().remote_cut.is_some() && claim.cut.is_some() {
            claim.cut = Some(Default::default());
        }
        let span = cx.survey_period().max(cx.floor().retention / 64);
        match self.groups.back_mut().filter(|group| cx.now() < group.since + span) {
            Some(group) => {
                group.claim.merge(&claim);
                (group.last, group.end) = (batch, None);
            }
            None => self.groups.push_back(Group { claim, since: cx.now(), last: batch, end: None }),
        }
        // While the prepared floor stands still, the oldest groups become one.
        if self.groups.len() > 256
            && let Some(oldest) = self.groups.pop_front()
        {
            self.groups[0].claim.merge(&oldest.claim);
        }
    }

    pub fn sealed(&mut self, sealed: Offset) {
        let open = self.groups.iter_mut().rev().take_while(|group| group.end.is_none());
        open.filter(|group| group.last < sealed).for_each(|group| group.end = Some(sealed));
    }

    /// Where the records end that `prepared_floor` does not allow; `None` until they are sealed.
    pub fn end(&mut self, prepared_floor: &Cut) -> Option<Offset> {
        if let Some(last) = self.groups.iter().rposition(|group| !group.claim.allows(prepared_floor)) {
            self.passed = self.groups[last].end?;
            self.groups.drain(..=last);
        }
        Some(self.passed)
    }
}
