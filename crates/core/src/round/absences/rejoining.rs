//! How a node that is not present becomes so again. Only the node itself takes these steps.

use plait_model::NodeId;
use plait_model::disk::absences::Step;
use plait_protocol::wire::absences::Answer;
use plait_protocol::wire::peer::RequestId;

use super::roll_call::RollCall;
use crate::state::context::Context;

/// A node of the first majority may lose its disk, and be admitted before the others have stored the step.
const CALLS: u8 = 2;

pub struct Rejoining {
    /// The return that a majority has to store.
    pub step: Step,
    call: RollCall,
    calls: u8,
}

impl Rejoining {
    pub fn new(cx: &mut Context, step: Step) -> Self {
        Self { step, call: RollCall::new(cx), calls: 1 }
    }

    pub fn answered(&mut self, cx: &mut Context, from: NodeId, id: RequestId, answer: Answer) {
        self.call.answered(cx, from, id, answer);
    }

    /// Whether a majority has stored it.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        if self.call.has_majority(cx) {
            if self.calls == CALLS {
                return true;
            }
            (self.call, self.calls) = (RollCall::new(cx), self.calls + 1);
        }
        self.call.repeat(cx, |_| true);
        false
    }
}
