//! The silent nodes that may have the last copy of another site's write.
//!
//! A node can store such a write and die before its own site hears of it. That hides nothing while the writer's site has
//! the write. But if two machines there are in doubt at once, or it is retired, both its copies may be gone without a
//! trace. No site is caught up then until those nodes have been heard, or removed. A node that has only just died is still
//! listed as up, so its site's word counts only after a roll call that began later.

use std::collections::BTreeSet;

use plait_model::NodeId;
use plait_model::status::WitnessState;
use plait_model::topology::Site;

use crate::state::context::Context;
use crate::state::pace::Every;

/// The cutter's node tells them in its node report. Every node of its site keeps them, so they outlast a rolling restart.
pub struct Unheard {
    nodes: BTreeSet<NodeId>,
    retired_sites: usize,
    reviewing: Every,
}

fn is_silent(cx: &Context, node: NodeId) -> bool {
    cx.topology().member(node).is_some()
        && (!cx.directory().is_up(node) || cx.witness_state(node) == WitnessState::Silent)
}

fn may_be_silent(cx: &Context, node: NodeId) -> bool {
    let is_stale = cx.directory().contacts().get(&node.site).is_some_and(|contact| !contact.is_current);
    is_silent(cx, node) || (is_stale && cx.topology().member(node).is_some())
}

fn retired_sites(cx: &Context) -> usize {
    cx.topology().sites.iter().filter(|site| site.retired).count()
}

/// Whether two of its machines may be on other disks.
fn may_have_lost_a_write(cx: &Context, site: &Site) -> bool {
    let doubted = site.members().filter(|&(node, _)| cx.witness_state(node) == WitnessState::InDoubt);
    let mut machines = doubted.map(|(_, member)| &member.machine);
    machines.next().is_some_and(|first| machines.any(|other| other != first))
}

/// Those that the site has to wait for, as far as the directory says.
fn awaited_by(cx: &Context, site: &Site) -> BTreeSet<NodeId> {
    let listings = site
        .member_ids()
        .filter(|&it| !is_silent(cx, it))
        .filter_map(|it| cx.directory().listings().get(&it));
    let mut nodes: BTreeSet<_> = listings.flat_map(|it| &it.node_report.unheard).copied().collect();
    if may_have_lost_a_write(cx, site) {
        nodes.extend(cx.topology().member_ids().filter(|node| node.site != site.id));
    }
    nodes.retain(|&node| may_be_silent(cx, node));
    nodes
}

/// Those that any site in reach waits for.
pub fn awaited(cx: &Context) -> BTreeSet<NodeId> {
    let mut nodes: BTreeSet<_> = cx.topology().live_sites().flat_map(|site| awaited_by(cx, site)).collect();
    // A whole site that is silent is listed as such.
    nodes.retain(|it| {
        it.site == cx.me().site || cx.directory().contacts().get(&it.site).is_some_and(|it| it.reachable)
    });
    nodes
}

impl Unheard {
    pub fn new(cx: &Context) -> Self {
        Self { nodes: BTreeSet::new(), retired_sites: retired_sites(cx), reviewing: Every::default() }
    }

    pub fn tick(&mut self, cx: &Context) {
        if !self.reviewing.due(cx.now(), cx.pace().heartbeat) {
            return;
        }
        if std::mem::replace(&mut self.retired_sites, retired_sites(cx)) < self.retired_sites {
            self.nodes.extend(cx.topology().member_ids());
        }
        self.nodes.retain(|&node| may_be_silent(cx, node));
        self.nodes.extend(awaited_by(cx, cx.site()));
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.nodes.iter().copied().collect()
    }
}
