//! How a node learns again what its disk may have forgotten: with whom it must not pair, and who has returned.
//!
//! It goes by nodes that recall that and meet every majority. Without those it may still pair once a majority has renewed
//! its steps, which voids every exclusion of those nodes.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_model::disk::absences::Recall;
use plait_protocol::Now;
use plait_protocol::wire::absences::Answer;
use plait_protocol::wire::peer::RequestId;

use super::roll_call::RollCall;
use crate::state::context::Context;
use crate::state::placement::meet_every_majority;

pub enum Verdict {
    Pending,
    /// It may pair, but its word upholds no exclusion.
    Admitted,
    Recalled,
    /// All that it hears have rebooted. It takes the disks of these processes for current, its own among them.
    PowerCut(BTreeMap<NodeId, u64>),
}

pub struct Admission {
    call: RollCall,
    majority_since: Option<Now>,
    renewal: Option<RollCall>,
}

impl Admission {
    pub fn new(cx: &mut Context) -> Self {
        Self { call: RollCall::new(cx), majority_since: None, renewal: None }
    }

    pub fn answered(&mut self, cx: &mut Context, from: NodeId, id: RequestId, answer: Answer) {
        self.call.answered(cx, from, id, answer);
        self.renewal.iter_mut().for_each(|renewal| renewal.answered(cx, from, id, answer));
    }

    /// The node has shown that it runs.
    pub fn heard_from(&self, cx: &mut Context, node: NodeId) {
        if node != cx.me() && !self.call.answers.contains_key(&node) {
            self.call.ask(cx, node);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Verdict {
        let count = |recall| self.call.heard(cx).filter(|(_, it)| it.recall == recall).count();
        let (whole, unproven) = (count(Recall::Whole), count(Recall::Unproven));
        // Any one disk may have gone back.
        if meet_every_majority(cx, whole + unproven.saturating_sub(1))
            || self.call.heard(cx).count() == cx.members().count()
        {
            return Verdict::Recalled;
        }
        // Any of them may come to recall more, or reboot.
        self.call.repeat(cx, |_| false);
        if cx.attendance().is_admitted {
            let is_power_cut = (whole == 0 && meet_every_majority(cx, unproven))
                || self.call.heard(cx).any(|(_, it)| it.has_relied_on_caller);
            if !is_power_cut || cx.attendance().recall != Recall::Unproven {
                return Verdict::Pending;
            }
            let unproven = self.call.heard(cx).filter(|(_, it)| it.recall == Recall::Unproven);
            return Verdict::PowerCut(unproven.map(|(node, it)| (node, it.process)).collect());
        }
        if let Some(renewal) = &mut self.renewal {
            if renewal.has_majority(cx) {
                return Verdict::Admitted;
            }
            renewal.repeat(cx, |_| true);
        } else if self.call.has_majority(cx)
            // A renewal holds up the site's writes for a moment, and the other answers may be on their way.
            && cx.now() >= *self.majority_since.get_or_insert(cx.now()) + cx.pace().heartbeat
        {
            self.renewal = Some(RollCall::renewing(cx));
        }
        Verdict::Pending
    }
}
