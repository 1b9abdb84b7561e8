//! How topologies pass from node to node. None undoes what is for good, whatever its version.

use std::sync::Arc;
use std::time::Duration;

use plait_model::access::{Policy, Setters};
use plait_model::topology::{ZoneId, room_needed, usable_room};
use plait_model::{NodeId, Topology};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::peer::{Message, TopologyUpdate};
use plait_protocol::{Now, ms};

use crate::state::context::{Context, stamp};
use crate::state::pace::Every;

/// The least gap between topologies sent to nodes that may not know this one, or that it does not know.
const INTRODUCE_EVERY: Duration = ms(300);
/// How long a node tells its neighbours that their site is retired, before it stops. They may have no other way to hear.
const FAREWELL: Duration = ms(1000);
/// How often a restored node asks for the present topology.
const ASK_EVERY: Duration = ms(250);
const WARN_EVERY: Duration = ms(60_000);

#[derive(Default)]
pub struct Topologies {
    introducing: Every,
    asking: Every,
    warning: Every,
    parting: Every,
    /// The topology that ends this node, and when it takes that.
    last: Option<(Arc<Topology>, Now)>,
    is_mute: bool,
}

/// A node that has not caught up has only its file. That may come from a stale deployment directory, and give it the
/// number of another, or have changes that nobody has confirmed.
fn check(
    cx: &Context,
    from: NodeId,
    topology_update: &TopologyUpdate,
    is_introduction: bool,
) -> Result<(), String> {
    let (old, new) = (cx.cluster_topology(), &topology_update.topology);
    if let Some(setter) =
        topology_update.setter.as_ref().filter(|it| from.site != cx.me().site && it.is_revoked(cx.policy()))
    {
        return Err(format!("{} set it, with credentials that are revoked", setter.name));
    }
    new.check()?;
    old.check_kept_by(new)?;
    let destroys = new.lost != old.lost || old.member_ids().any(|node| new.member(node).is_none());
    if is_introduction && old.moved_in(new).any(|node| node == from || old.member(from).is_none()) {
        Err("only `plait admin apply` can move a node".into())
    } else if is_introduction && destroys && old.member(from).is_none() {
        Err("only `plait admin` can remove, retire or give up anything".into())
    } else if let Some(heard) =
        topology_update.heard.as_ref().filter(|_| is_introduction && old.member(from).is_none())
        && old.joined_in(new).any(|it| !heard.contains(&it))
    {
        // Members that are not installed yet would count against every majority.
        Err("it waits for all of the nodes that it adds, or for `plait admin apply`".into())
    } else if is_introduction && old.site(from.site).is_none() && is_too_small(cx, from, topology_update) {
        Err("its new site may be too small for all the data; `plait admin apply` checks that".into())
    } else {
        Ok(())
    }
}

/// It takes each site's disks to be like the one that it knows.
fn is_too_small(
    cx: &Context,
    from: NodeId,
    TopologyUpdate { topology, disk_bytes, .. }: &TopologyUpdate,
) -> bool {
    let written: u64 = cx.cuts().known.lanes.iter().map(|(_, it)| it.upto).sum();
    let own: u64 = cx.disk().held.values().map(|it| it.bytes()).sum();
    let held = (2.0 * written as f64 * (1.0 - cx.disk().space().freed as f64 / own.max(1) as f64)) as u64;
    let site = topology.sites_of(ZoneId::DEFAULT).find(|site| site.id == from.site);
    let room = usable_room(*disk_bytes, *disk_bytes);
    site.is_some_and(|site| {
        room.saturating_mul(site.members().count() as u64) < room_needed(held, site.remote_copies)
    })
}

/// A stale deployment directory can give this node a topology that lacks a placement, and that no other can replace.
fn note_placed(
    cx: &mut Context,
    from: NodeId,
    TopologyUpdate { topology, setter, is_current, .. }: &TopologyUpdate,
) {
    if cx.cluster_topology().member(from).is_some()
        && !setter.as_ref().is_some_and(|it| it.is_revoked(cx.policy()))
    {
        cx.hear_of_placement(topology);
        cx.note_greeting(from, *is_current);
    }
}

/// An operator has sent this node a topology. A new node that runs it may be the only one that they reach.
pub fn confirmed(cx: &mut Context, topology: &Topology) {
    if !cx.is_caught_up() && *topology == **cx.cluster_topology() {
        cx.cluster_mut().heard_as_newcomer = None;
        let others: Vec<_> = cx.members().filter(|&node| node != cx.me()).collect();
        others.into_iter().for_each(|node| cx.send_topology(node));
    }
}

/// Something has come from the node.
pub fn heard(cx: &mut Context, from: NodeId) {
    cx.cluster_mut().heard_as_newcomer.iter_mut().for_each(|heard| _ = heard.insert(from));
}

pub fn saved(cx: &mut Context, topology: &Topology) {
    cx.cluster_mut().saved_topology = cx.saved_topology().max(stamp(topology));
}

impl Topologies {
    pub fn new(cx: &mut Context, has_data: bool) -> Self {
        cx.cluster_mut().heard_as_newcomer = (!has_data).then(|| [cx.me()].into());
        cx.note_greeting(cx.me(), has_data);
        Self::default()
    }

    /// Takes the topologies and all that strangers send, and gives back the other messages.
    pub fn screen(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        match message {
            // The node of the main zone judges them.
            Message::Topology(topology_update) | Message::Introduction(topology_update)
                if cx.zone().is_placed() =>
            {
                if from == cx.me() {
                    cx.note_greeting(from, topology_update.is_current);
                    if stamp(&topology_update.topology) > cx.topology_stamp() {
                        cx.set_topology(topology_update.topology);
                    }
                }
            }
            // A node that is not listed yet may introduce itself. One that has been removed has no say.
            Message::Topology(topology_update) if !cx.cluster_topology().is_removed(from) => {
                self.offered(cx, from, topology_update, false)
            }
            Message::Introduction(topology_update) if !cx.cluster_topology().is_removed(from) => {
                self.offered(cx, from, topology_update, true)
            }
            Message::Access(_) if cx.policy_topology().member(from).is_some() => return Some(message),
            _ if cx.topology().member(from).is_none() => self.heard_a_stranger(cx, from),
            _ => return Some(message),
        }
        None
    }

    fn offered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        topology_update: Box<TopologyUpdate>,
        is_introduction: bool,
    ) {
        note_placed(cx, from, &topology_update);
        if topology_update.is_restored && !cx.is_restored() {
            cx.send_topology(from);
        }
        let theirs = stamp(&topology_update.topology);
        if theirs <= cx.topology_stamp() {
            return cx.share_topology(from, theirs);
        } else if let Err(reason) = check(cx, from, &topology_update, is_introduction) {
            if cx.cluster_topology().member(from).is_some()
                && cx.cluster_topology().check_kept_by(&topology_update.topology).is_err()
            {
                cx.cluster_mut().forked_version = theirs.0;
            }
            if self.warning.due(cx.now(), WARN_EVERY) {
                tracing::warn!(%from, version = theirs.0, "refused a topology: {reason}");
            }
            return;
        }
        let TopologyUpdate { topology, setter, .. } = *topology_update;
        if let Some(setter) = setter {
            let policy = Policy { setters: Setters::one(theirs, setter), ..Policy::default() };
            cx.send(cx.me(), Message::Access(Box::new(Notice::Policy(policy.into()))));
        }
        if from.site != cx.me().site && topology.site(cx.me().site).is_some_and(|site| site.retired) {
            cx.cluster_mut().is_parting = true;
            self.last.get_or_insert((topology, cx.now() + FAREWELL));
        } else if topology.member(cx.me()).is_none() && !cx.is_caught_up() {
            // Stopping within a moment of its start would look like a failure to start. It has nothing to tell.
            (cx.cluster_mut().is_parting, self.is_mute) = (true, self.last.is_none() || self.is_mute);
            self.last.get_or_insert((topology, cx.now() + FAREWELL));
        } else if self.last.is_none() {
            tracing::info!(version = topology.version, "learned a newer topology");
            cx.set_topology(topology);
        }
    }

    /// Something has come from a node that this one does not list.
    fn heard_a_stranger(&mut self, cx: &mut Context, from: NodeId) {
        if self.introducing.due(cx.now(), INTRODUCE_EVERY) {
            cx.send_topology(from);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, is_quorate: bool, is_cutter: bool) {
        if cx.is_caught_up() {
            cx.cluster_mut().heard_as_newcomer = None;
        }
        if cx.is_restored() && !cx.zone().is_placed() && self.asking.due(cx.now(), ASK_EVERY) {
            for site in cx.cluster_topology().clone().live_sites() {
                let others = Vec::from_iter(site.member_ids().filter(|&node| node != cx.me()));
                cx.pick(&others).into_iter().for_each(|node| cx.send_topology(node));
            }
        }
        if let Some((last, _)) = self.last.take_if(|&mut (_, at)| at <= cx.now()) {
            cx.set_topology(last);
        } else if let Some((last, _)) = &self.last {
            if !self.is_mute && self.parting.due(cx.now(), INTRODUCE_EVERY) {
                let others: Vec<_> = cx.members().filter(|&node| node != cx.me()).collect();
                let topology_update =
                    Box::new(TopologyUpdate { topology: last.clone(), ..TopologyUpdate::default() });
                others.into_iter().for_each(|node| cx.send(node, Message::Topology(topology_update.clone())));
            }
        } else if !is_quorate || is_cutter {
            // The others may not know that this node has been added, or it that it has been removed. And one that
            // seems down may know none of the nodes that poll it.
            let wanted: Vec<_> =
                cx.members().filter(|&node| !is_quorate || !cx.directory().is_up(node)).collect();
            if !wanted.is_empty()
                && self.introducing.due(cx.now(), INTRODUCE_EVERY)
                && let Some(node) = cx.pick(&wanted)
            {
                cx.send_topology(node);
            }
        }
    }
}
