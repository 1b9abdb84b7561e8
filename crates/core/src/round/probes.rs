//! Learns without a round that the node has all that its site has published, as Raft's read index does.
//!
//! A majority stores each cut before it is published, and a node that has restarted answers only once it has caught
//! up. So the newest cuts of any majority cover all that was published before they were asked.
//!
//! At all but the smallest sites one node asks for all, so a probe costs the others two messages however many want it.
//! Nothing is sent again: a round serves a ticket whose probe is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::round::demand::{Demand, Newest, Probed};
use plait_protocol::wire::round::{Standing, Ticket};
use plait_protocol::{Now, ms};

use super::relay::DIRECT_UP_TO;
use crate::state::context::Context;
use crate::state::pace::Pacer;

/// The time set aside for each node that a probe asks or serves. It is several times what those messages take.
const GAP_EACH: Duration = Duration::from_micros(100);
/// Up to this many nodes, each asks the others itself.
const ALONE_UP_TO: usize = 5;
/// At a large site, where each probe wakes all nodes.
const LEAST_GAP: Duration = ms(8);

type Asker = (NodeId, RequestId);

/// Questions that this node has put for others, or for itself.
struct Inquiry {
    askers: Vec<Asker>,
    unheard: BTreeSet<NodeId>,
    needed: usize,
    newest: Newest,
    since: Now,
}

/// The probe for this node's tickets.
struct Own {
    id: RequestId,
    /// The last that was drawn before it.
    ticket: Ticket,
    topology: TopologyStamp,
    since: Now,
    newest: Option<Newest>,
}

pub enum Outcome {
    /// The published cut has all that was published when this ticket was drawn.
    Served(Ticket),
    Failed(Ticket),
}

#[derive(Default)]
pub struct Probes {
    own: Option<Own>,
    /// They wait for the next inquiry of the whole site. One that is under way may have older answers.
    queued: BTreeMap<NodeId, RequestId>,
    pacer: Pacer,
    inquiries: BTreeMap<RequestId, Inquiry>,
}

fn send(cx: &mut Context, to: NodeId, demand: Demand) {
    cx.send(to, Message::Demand(demand));
}

fn is_large(cx: &Context) -> bool {
    cx.members().nth(DIRECT_UP_TO).is_some()
}

fn is_fit(cx: &Context, node: NodeId) -> bool {
    cx.directory().is_up(node) && cx.directory().standing(node) == Standing::Fit
}

/// The node that asks the site for this one, or another for each further `job`. The first nodes have the replicas, and the
/// last ones pass on feeds and rounds.
pub fn agent(cx: &Context, job: usize) -> NodeId {
    let middle = || cx.members().skip(cx.majority()).filter(|&node| is_fit(cx, node)).take(job + 1).last();
    cx.members().nth(ALONE_UP_TO).and_then(|_| middle()).unwrap_or(cx.me())
}

/// How long an agent sets aside for an inquiry that asks or serves so many `others`.
pub fn gap(cx: &Context, others: usize) -> Duration {
    let gap = (GAP_EACH * others as u32).min(cx.pace().heartbeat / 4);
    if is_large(cx) { gap.max(LEAST_GAP) } else { gap }
}

/// Whom to ask, so that no node counts twice. A large site has groups, of which a few may be slow.
fn divide(cx: &Context) -> Vec<(NodeId, Probed)> {
    let up: Vec<_> = cx.members().filter(|&node| cx.directory().is_up(node)).collect();
    if !is_large(cx) {
        return up.into_iter().map(|node| (node, Probed::Itself)).collect();
    }
    let with_head = |group: &[NodeId]| {
        Some((*group.iter().max_by_key(|&&node| is_fit(cx, node))?, Probed::Group(group.into())))
    };
    up.chunks(up.len().isqrt().max(1)).filter_map(with_head).collect()
}

impl Probes {
    pub fn is_probing(&self) -> bool {
        self.own.is_some()
    }

    pub fn begin(&mut self, cx: &mut Context, ticket: Ticket) {
        let (id, topology) = (cx.next_id(), cx.topology_stamp());
        self.own = Some(Own { id, ticket, topology, since: cx.now(), newest: None });
        send(cx, agent(cx, 0), Demand::Probe { id, topology, of: Probed::Site });
    }

    /// A cut that is stored and not yet published is given a moment. Its cutter may have died.
    pub fn take_outcome(&mut self, cx: &Context) -> Option<Outcome> {
        let (own, (_, published)) = (self.own.as_ref()?, cx.cuts().published.as_ref()?);
        let is_covered = |newest: &Newest| newest.cuts.iter().all(|&name| published.covers_name(name));
        let outcome = if own.topology == cx.topology_stamp() && own.newest.as_ref().is_some_and(is_covered) {
            Outcome::Served(own.ticket)
        } else if cx.now() > own.since + cx.pace().heartbeat / 2 {
            Outcome::Failed(own.ticket)
        } else {
            return None;
        };
        self.own = None;
        Some(outcome)
    }

    pub fn asked(&mut self, cx: &mut Context, (from, id): Asker, topology: TopologyStamp, of: Probed) {
        if from.site != cx.me().site || topology != cx.topology_stamp() || !cx.is_caught_up() {
            return;
        }
        match of {
            // A join of rivals' cuts has no name, and takes a round to publish.
            Probed::Itself => {
                if let Some(name) = cx.cuts().known_name {
                    send(cx, from, Demand::Newest { id, newest: Newest { nodes: 1, cuts: [name].into() } });
                }
            }
            Probed::Group(nodes) => {
                let needed = nodes.len() - nodes.len() / 4;
                let asked = nodes.into_iter().map(|node| (node, Probed::Itself)).collect();
                self.inquire(cx, vec![(from, id)], asked, needed);
            }
            Probed::Site => {
                self.queued.insert(from, id);
                cx.wake_now();
            }
        }
    }

    fn inquire(&mut self, cx: &mut Context, askers: Vec<Asker>, asked: Vec<(NodeId, Probed)>, needed: usize) {
        let (id, topology, since) = (cx.next_id(), cx.topology_stamp(), cx.now());
        self.inquiries.retain(|_, it| since < it.since + cx.pace().heartbeat);
        let unheard = asked.iter().map(|&(node, _)| node).collect();
        self.inquiries.insert(id, Inquiry { askers, unheard, needed, newest: Newest::default(), since });
        asked.into_iter().for_each(|(node, of)| send(cx, node, Demand::Probe { id, topology, of }));
    }

    pub fn answered(&mut self, cx: &mut Context, from: NodeId, id: RequestId, newest: Newest) {
        if let Some(own) = self.own.as_mut().filter(|own| own.id == id) {
            own.newest = Some(newest);
            return cx.wake_now();
        }
        let Some(inquiry) = self.inquiries.get_mut(&id) else { return };
        if inquiry.unheard.remove(&from) {
            inquiry.newest.nodes += newest.nodes;
            inquiry.newest.cuts.extend(newest.cuts);
        }
        if inquiry.newest.nodes >= inquiry.needed
            && let Some(Inquiry { askers, newest, .. }) = self.inquiries.remove(&id)
        {
            askers
                .into_iter()
                .for_each(|(to, id)| send(cx, to, Demand::Newest { id, newest: newest.clone() }));
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.queued.is_empty() {
            return;
        } else if cx.now() < self.pacer.next() {
            return cx.wake_at(self.pacer.next());
        }
        let (askers, asked) = (Vec::from_iter(std::mem::take(&mut self.queued)), divide(cx));
        let others =
            askers.iter().map(|it| it.0).chain(asked.iter().map(|it| it.0)).filter(|&it| it != cx.me());
        self.pacer.book(cx.now(), gap(cx, others.count()));
        self.inquire(cx, askers, asked, cx.majority());
    }
}
