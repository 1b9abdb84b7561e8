//! Whose word on what the site has acknowledged counts. [`crate::lane::doubt`] ends the doubts that begin here.

use plait_model::status::Testimony;
use plait_model::topology::{Member, Site};
use plait_model::{NodeId, Topology};
use plait_protocol::wire::round::Listing;
use plait_protocol::wire::roundup::DoubtId;

use super::context::Context;

impl Context {
    /// What the directory says of a node of this site. It may be stale, so an answer should carry the node's own word.
    pub fn testimony(&self, node: NodeId) -> Testimony {
        self.cluster.directory.listings().get(&node).map_or(Testimony::Silent, Listing::testimony)
    }

    /// Likewise, but no doubt is excused.
    pub fn strict_testimony(&self, node: NodeId) -> Testimony {
        match self.testimony(node) {
            Testimony::Silent => Testimony::Silent,
            _ => Testimony::of_one_that_answers(self.listed_doubt(node).is_some()),
        }
    }

    pub fn listed_doubt(&self, node: NodeId) -> Option<DoubtId> {
        self.cluster.directory.listings().get(&node)?.card.doubt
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
            false => self.strict_testimony(node) != Testimony::Witness,
        };
        if self.site().members().filter(|&(node, _)| new.member(node).is_none()).any(takes_a_copy) {
            self.begin_doubt();
        }
    }
}
