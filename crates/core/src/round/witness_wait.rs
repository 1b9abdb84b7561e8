//! When a call stops waiting for silent nodes that may hide a write, and says what an operator has to do.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::NodeId;
use plait_model::status::WitnessState;
use plait_protocol::{Error, Now, ms};

use crate::state::context::Context;

/// A node that only restarts is back within this time, and one that can leave its doubt has done so.
const PATIENCE: Duration = ms(10_000);

/// The nodes that are no witnesses, and since when each has been as it is.
#[derive(Default)]
pub struct WitnessWait(BTreeMap<NodeId, (WitnessState, Now)>);

impl WitnessWait {
    /// Follows each change of the directory.
    pub fn review(&mut self, cx: &Context) {
        let unsure = |node| {
            let witness_state = Some(cx.witness_state(node)).filter(|&it| it != WitnessState::Witness)?;
            let known = self.0.get(&node).filter(|known| known.0 == witness_state);
            Some((node, known.copied().unwrap_or((witness_state, cx.now()))))
        };
        self.0 = cx.members().filter_map(unsure).collect();
    }

    /// The nodes that would hide a write even if all that have lately failed or started were witnesses.
    fn nodes(&self, cx: &Context, is_witness: bool) -> Vec<NodeId> {
        if self.0.len() < 2 {
            return Vec::new();
        }
        // An operator's word reaches all nodes at once, and the directory only with the next round.
        let is_vouched = is_witness && cx.witness_state(cx.me()) == WitnessState::InDoubt;
        cx.hiding(|node| match self.0.get(&node) {
            Some((WitnessState::InDoubt, _)) if is_vouched => WitnessState::Witness,
            Some(&(witness_state, since)) if cx.now() > since + PATIENCE => witness_state,
            _ => WitnessState::Witness,
        })
    }

    pub fn error(&self, cx: &Context, is_witness: bool) -> Option<Error> {
        let nodes = Some(self.nodes(cx, is_witness)).filter(|nodes| !nodes.is_empty())?;
        let names: Vec<_> = nodes.iter().take(8).map(|&node| cx.topology().node_name(node)).collect();
        let (names, cure) = (names.join(", "), cx.site().cure(&nodes));
        Some(Error::NeedsOperator(format!(
            "no answer from {names}, which may hold the only copies of a write; {cure}"
        )))
    }
}
