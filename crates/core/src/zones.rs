//! What the owner needs to run a node for each zone of its site, side by side.
//!
//! Only the node of the [main zone](plait_model::Topology::main_zone) judges topologies. The owner gives it all that come,
//! and passes its topology and policy on to the others as messages from themselves.

use plait_model::topology::Placement;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::wan::Demands;

use crate::Node;

impl Node {
    /// What the owner must send on every connection before any of the next outputs, if that has changed.
    /// No node can then be asked for data, or told of a flush, by one that knows of more placements.
    pub fn new_greeting(&mut self) -> Option<Message> {
        let is_new = std::mem::replace(&mut self.greeted, self.cx.topology_stamp()) != self.greeted;
        (is_new && self.cx.cluster_topology().placement != Placement::default())
            .then(|| self.cx.topology_message())
    }

    /// What it last asked of the links, by the cluster's ids of the sites.
    pub fn link_demands(&self) -> Demands {
        let site = |id| self.cx.cluster_topology().site_behind(self.cx.zone(), id);
        let links =
            self.cx.other_sites().filter_map(|it| Some((site(it.id)?, self.cx.wan().links.get(&it.id)?)));
        links.map(|(site, link)| (site, link.own_demands())).collect()
    }

    /// Takes the [`Self::link_demands`] of the process's other nodes. A link's cap holds for them together.
    pub fn share_links(&mut self, others: &[&Demands]) {
        self.cx.share_links(others);
    }
}
