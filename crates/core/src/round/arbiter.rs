//! Breaks the tie at a site that has grown while half of its nodes are silent.
//!
//! Either half could go on with the new node, one after the other, if that loses its disk in between. So a half counts only with
//! a process that most nodes of another site have certified. Each certifies one process of a node, and only of a node that
//! was added while it ran.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::topology::Site;
use plait_model::{NodeId, SiteId};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::ReadBarrier;

use super::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

#[derive(Default)]
pub struct Arbiter {
    /// How long each site's list of nodes was when this process became its arbiter.
    listed: BTreeMap<SiteId, usize>,
    certified: BTreeMap<NodeId, u64>,
    /// The nodes that have certified this process.
    certifiers: BTreeSet<NodeId>,
    asking: Every,
}

fn arbiter_of(cx: &Context, site: SiteId) -> Option<&Site> {
    cx.topology().live_sites().find(|other| other.id != site)
}

impl Arbiter {
    pub fn asked(&mut self, cx: &mut Context, from: NodeId, process: u64) {
        let Some((site, &listed)) = cx.topology().site(from.site).zip(self.listed.get(&from.site)) else {
            return;
        };
        let is_added = site.nodes.iter().skip(listed).any(|it| it.number == from.number);
        if is_added && *self.certified.entry(from).or_insert(process) == process {
            cx.send(from, Message::ReadBarrier(ReadBarrier::Certified { process }));
        }
    }

    pub fn certified(&mut self, cx: &Context, by: NodeId, process: u64) {
        self.certifiers.extend((process == cx.incarnation()).then_some(by));
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &mut Voter) {
        voter.is_certified |= !self.certifiers.is_empty()
            && arbiter_of(cx, cx.me().site).is_some_and(|site| {
                2 * site.member_ids().filter(|it| self.certifiers.contains(it)).count()
                    > site.member_ids().count()
            });
        for site in
            cx.other_sites().filter(|it| arbiter_of(cx, it.id).is_some_and(|it| it.id == cx.me().site))
        {
            self.listed.entry(site.id).or_insert(site.nodes.len());
        }
        let is_needed = !voter.has_data() && !voter.is_certified && voter.site_is_waiting(cx);
        if !is_needed || !self.asking.due(cx.now(), cx.pace().suspicion) {
            return;
        }
        let has_data = |node| cx.directory().listings().get(&node).is_some_and(|it| it.node_report.has_data);
        let arbiter = arbiter_of(cx, cx.me().site).filter(|_| cx.members().any(has_data));
        let nodes = arbiter.into_iter().flat_map(Site::member_ids).filter(|it| !self.certifiers.contains(it));
        for node in nodes.collect::<Vec<_>>() {
            cx.send(node, Message::ReadBarrier(ReadBarrier::Certify { process: cx.incarnation() }));
        }
    }
}
