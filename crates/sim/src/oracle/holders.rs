//! When a lock's holder may miss the write of an earlier one, or a name be created again.

use std::collections::BTreeSet;

use plait_model::NodeId;
use plait_protocol::Now;

use super::history::OpId;
use super::{Contents, Oracle, SessionNumber};

impl Oracle {
    pub fn last_write(&self, session: SessionNumber) -> OpId {
        self.history.ops.iter().rposition(|op| op.session == session).expect("the session has written")
    }

    /// Whether injected faults have taken both of its site's first copies, or one while an operator vouched for the disks.
    /// The site must also have lost a disk, and have lacked more than one machine at once since the write `began`.
    pub fn may_have_lost(&self, op: OpId, began: Now) -> bool {
        let op = &self.history.ops[op];
        let site = self.sessions[op.session].site;
        let places =
            || op.attempts.iter().map(|attempt| (attempt.last.lane, attempt.last.end - 1..attempt.last.end));
        let had = |disk: &Contents| places().any(|(lane, range)| disk.seems_to_have(lane, &range));
        let has_rotted = |disk: &Contents| {
            places().any(|(lane, range)| disk.seems_to_have(lane, &range) && !disk.has(lane, &range))
        };
        let taken = self.disks.former.iter().filter(|(_, disk, _)| had(disk)).map(|(node, ..)| node);
        let rotten = self.disks.present.iter().filter(|(_, disk)| has_rotted(disk)).map(|(node, _)| node);
        let struck: BTreeSet<&NodeId> = taken.chain(rotten).filter(|node| node.site == site).collect();
        (op.is_lost() || struck.len() > usize::from(!self.was_vouched_over(op)))
            && self.may_have_forgotten(site, began)
    }
}
