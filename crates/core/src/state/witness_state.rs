//! Whose word on what the site has acknowledged counts. [`crate::lane::doubt`] ends the doubts that begin here.

use plait_model::status::WitnessState;
use plait_model::topology::{Member, Site};
use plait_model::{NodeId, Topology};
use plait_protocol::wire::read_barrier::DoubtId;
use plait_protocol::wire::round::Listing;

use super::context::Context;

impl Context {
    /// What the directory says of a node of this site. It may be stale, so an answer should carry the node's own word.
    pub fn witness_state(&self, node: NodeId) -> WitnessState {
        self.cluster.directory.listings().get(&node).map_or(WitnessState::Silent, Listing::witness_state)
    }

    /// Likewise, but no doubt is excused.
    pub fn strict_witness_state(&self, node: NodeId) -> WitnessState {
        match self.witness_state(node) {
            WitnessState::Silent => WitnessState::Silent,
            _ => WitnessState::of_one_that_answers(self.listed_doubt(node).is_some()),
        }
    }

    pub fn listed_doubt(&self, node: NodeId) -> Option<DoubtId> {
        self.cluster.directory.listings().get(&node)?.node_report.doubt
    }

    /// A node that leaves unheard may take one of the two copies of a write along, as a lost disk does. While its machine has
    /// other nodes, they bear that doubt: the rest lack only what one machine had.
    pub(super) fn doubt_after_removals(&mut self, new: &Topology) {
        let staying = new.site(self.me.site).into_iter().flat_map(Site::members);
        let takes_a_copy = |(node, Member { machine, .. }): (NodeId, &Member)| match staying
            .clone()
            .any(|(_, other)| other.machine == *machine)
        {
            true => new.member(self.me).is_some_and(|own| own.machine == *machine),
            false => self.strict_witness_state(node) != WitnessState::Witness,
        };
        if self.site().members().filter(|&(node, _)| new.member(node).is_none()).any(takes_a_copy) {
            self.begin_doubt();
        }
    }
}
