//! Calls that a cutter has to answer: flushes (another site's), status, vouching and changes of topology.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use plait_model::status::{Status, WitnessState};
use plait_model::topology::Site;
use plait_model::{CutName, NodeId, Position, SiteId, Topology};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::client::Value;
use plait_protocol::wire::peer::{CutterCall, RequestId};
use plait_protocol::wire::round::Ticket;
use plait_protocol::{Error, Now, ms};

use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::{Context, stamp};
use crate::state::io::{ConnId, Principal};

const ASK_EVERY: std::time::Duration = ms(400);
/// After this the session tries through another node, which may be better connected.
const GIVE_UP_AFTER: std::time::Duration = ms(4000);
const REFUSE_AFTER: std::time::Duration = ms(1000);
/// A connection is not read while it has this many cutter calls.
const MOST_EACH: usize = 1024;

enum Task {
    /// Fails with this, but not at once: the session would leave before its other requests were answered.
    Refusal(Error),
    Flush {
        id: RequestId,
        position: Position,
        losses: u32,
        /// The cuts that the session has read at.
        marks: Vec<CutName>,
        /// Another site has it all.
        is_confirmed: bool,
        /// So does this one, by its cutter's word. That is asked only while the site may lack bytes.
        is_whole_here: Option<bool>,
    },
    Status(RequestId, SiteId),
    /// Waits for a round that begins later. Until then the node's reports carry the operator's word.
    Vouch(Ticket),
    /// Waits until the site's cutter has this topology, and its disks do.
    Spread(TopologyStamp),
}

struct Waiting {
    task: Task,
    since: Now,
    asked: Now,
}

#[derive(Default)]
pub struct CutterCalls {
    waiting: BTreeMap<Caller, Waiting>,
    has_confirmed: bool,
}

/// Another site's cutter, and any other of its nodes if that may not do.
fn ways_in(cx: &mut Context, site: &Site, retry: bool) -> impl Iterator<Item = NodeId> + use<> {
    let cutter = cx.directory().contacts().get(&site.id).map(|contact| contact.cutter);
    let others: Vec<_> = site.member_ids().filter(|&node| Some(node) != cutter).collect();
    cutter.into_iter().chain(cx.pick(&others).filter(|_| retry || cutter.is_none()))
}

fn ask(cx: &mut Context, voter: Option<&Voter>, task: &Task, retry: bool) {
    match *task {
        Task::Flush { id, position, losses, is_confirmed: true, .. } => {
            if let Some(cutter) = voter.filter(|voter| voter.site_is_metadata_only()).and_then(Voter::cutter)
            {
                cx.send_cutter_call(cutter, CutterCall::Flush { id, position, losses, via: cutter });
            }
        }
        Task::Flush { id, position, losses, .. } => {
            // A light log's flush that takes long may be waiting for what the session wrote in bulk before.
            if position.lane.is_bulk() || retry {
                cx.note_awaited(position.lane);
            }
            for site in
                cx.topology().clone().sites.iter().filter(|site| site.id != position.lane.author().site)
            {
                for to in ways_in(cx, site, retry) {
                    cx.send_cutter_call(to, CutterCall::Flush { id, position, losses, via: to });
                }
            }
        }
        Task::Status(id, site) if site != cx.me().site => {
            if let Some(site) = cx.topology().clone().site(site) {
                ways_in(cx, site, retry).for_each(|to| cx.send_cutter_call(to, CutterCall::Status(id)));
            }
        }
        Task::Status(id, _) => {
            if let Some(cutter) = voter.and_then(Voter::cutter) {
                cx.send_cutter_call(cutter, CutterCall::Status(id));
            }
        }
        Task::Spread(_) | Task::Vouch(_) | Task::Refusal(_) => {}
    }
}

/// Until then the node may have been made from a stale deployment directory, and does not speak for the cluster.
fn has_joined(cx: &Context, voter: &Voter) -> bool {
    voter.has_data() || voter.is_quorate(cx)
}

/// Whether a majority of the site has the node's topology on disk, or all that are up.
fn is_topology_saved(cx: &Context) -> bool {
    let has_it = |node| {
        cx.directory().listings().get(&node).is_some_and(|it| it.node_report.topology == cx.topology_stamp())
    };
    cx.members().filter(|&node| has_it(node)).count() >= cx.majority()
        || (has_it(cx.me()) && cx.members().all(|node| has_it(node) || !cx.directory().is_up(node)))
}

impl CutterCalls {
    pub fn is_idle(&self) -> bool {
        self.waiting.values().all(|waiting| !matches!(waiting.task, Task::Spread(_)))
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.waiting.range(caller::all_on(conn)).nth(MOST_EACH - 1).is_some()
    }

    fn start(&mut self, cx: &mut Context, voter: Option<&Voter>, caller: Caller, task: Task) {
        ask(cx, voter, &task, false);
        self.waiting.insert(caller, Waiting { task, since: cx.now(), asked: cx.now() });
    }

    pub fn flush(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        marks: Vec<CutName>,
        position: Position,
        losses: u32,
    ) {
        let failure = if cx.other_sites().next().is_none() && cx.zone().is_placed() {
            &format!(
                "the container is placed only at {}, so it has no other site to flush to",
                cx.site().name
            )
        } else if cx.other_sites().next().is_none() && cx.cluster_topology().live_sites().count() > 1 {
            "no other site keeps the containers that are not placed"
        } else if cx.other_sites().next().is_none() {
            "the cluster has no other site"
        } else if cx.topology().lost.len() > losses as usize {
            "data was declared lost after the session opened, and its writes may depend on that data"
        } else {
            let id = cx.next_id();
            return self.start(
                cx,
                None,
                caller,
                Task::Flush { id, position, losses, marks, is_confirmed: false, is_whole_here: None },
            );
        };
        cx.finish(caller, Err(Error::Flush(failure.into())));
    }

    pub fn status(&mut self, cx: &mut Context, voter: &Voter, caller: Caller, site: SiteId) {
        let id = cx.next_id();
        self.start(cx, Some(voter), caller, Task::Status(id, site));
    }

    /// For a call that the node can judge only once it has caught up.
    pub fn refuse_later(&mut self, cx: &mut Context, caller: Caller, error: Error) {
        self.start(cx, None, caller, Task::Refusal(error));
    }

    pub fn vouch(&mut self, cx: &mut Context, voter: &mut Voter, caller: Caller) {
        let ticket = voter.ask_for_round(cx);
        self.start(cx, None, caller, Task::Vouch(ticket));
    }

    pub fn topology(&mut self, cx: &mut Context, voter: &Voter, caller: Caller) {
        if !has_joined(cx, voter) {
            return self.refuse_later(
                cx,
                caller,
                Error::Unavailable("the node has yet to join its site".into()),
            );
        }
        cx.finish(caller, Ok(Value::Topology(Topology::clone(cx.policy_topology()).into()).into()));
    }

    pub fn reconfigure(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        principal: &Principal,
        topology: Topology,
    ) {
        let wanted = stamp(&topology);
        if cx.zone().is_placed() {
            let reason = "a session on a placed container cannot change the topology";
            return cx.finish(caller, Err(Error::Invalid(reason.into())));
        } else if topology != **cx.cluster_topology() {
            let running = cx
                .topology()
                .moved_in(&topology)
                .find(|&it| cx.witness_state(it) != WitnessState::Silent && cx.directory().is_up(it));
            if let Err(reason) = cx.cluster_topology().check_successor(&topology) {
                return cx.finish(caller, Err(Error::Invalid(reason)));
            } else if let Some(node) = running {
                let reason = format!(
                    "{} runs at another address. Stop it first to move it, or run `plait admin pull` if the \
                     deployment directory is stale",
                    cx.topology().node_name(node)
                );
                return cx.finish(caller, Err(Error::Invalid(reason)));
            } else if topology.member(cx.me()).is_none() {
                // It would stop before it had told anyone.
                return cx.finish(
                    caller,
                    Err(Error::Unavailable("a node cannot remove itself or retire its own site".into())),
                );
            }
            tracing::info!(version = topology.version, by = ?principal.name, "topology changed");
            cx.set_topology(Arc::new(topology));
        }
        self.start(cx, None, caller, Task::Spread(wanted));
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.waiting.extract_if(callers, |_, _| true).for_each(drop);
    }

    fn finish_where(&mut self, cx: &mut Context, done: impl Fn(&Task) -> bool, value: impl Fn() -> Value) {
        for (caller, _) in self.waiting.extract_if(.., |_, waiting| done(&waiting.task)) {
            cx.finish(caller, Ok(value().into()));
        }
    }

    pub fn flushed(&mut self, cx: &mut Context, by: SiteId, flushed: RequestId) {
        for waiting in self.waiting.values_mut() {
            if let Task::Flush { id, is_confirmed, is_whole_here, .. } = &mut waiting.task
                && *id == flushed
            {
                if by == cx.me().site { *is_whole_here = Some(true) } else { *is_confirmed = true }
            }
        }
        self.has_confirmed = true;
        cx.wake_now();
    }

    /// Ends the confirmed flushes, once this site too is known to have the bytes that they depend on.
    pub fn advance(&mut self, cx: &mut Context, voter: &Voter) {
        if !self.has_confirmed {
            return;
        }
        for Waiting { task, .. } in self.waiting.values_mut().filter(|_| voter.site_is_metadata_only()) {
            if let Task::Flush { is_confirmed: true, is_whole_here: unasked @ None, .. } = task {
                *unasked = Some(false);
                ask(cx, Some(voter), task, false);
            }
        }
        let known = cx.cuts().known.clone();
        let is_done = |task: &Task| {
            matches!(task, Task::Flush { position, marks, is_confirmed: true, is_whole_here, .. }
                if (*is_whole_here == Some(true) || !voter.site_is_metadata_only())
                    && (known.contains(*position) || marks.iter().all(|&mark| known.covers_name(mark))))
        };
        self.finish_where(cx, is_done, || Value::Nothing);
        self.has_confirmed =
            self.waiting.values().any(|it| matches!(it.task, Task::Flush { is_confirmed: true, .. }));
    }

    pub fn got_status(&mut self, cx: &mut Context, answered: RequestId, status: &Status) {
        self.finish_where(
            cx,
            |task| matches!(task, Task::Status(id, _) if *id == answered),
            || Value::Status(Box::new(status.clone())),
        );
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &mut Voter) {
        let is_saved = !self.is_idle() && has_joined(cx, voter) && is_topology_saved(cx);
        self.finish_where(
            cx,
            |task| match *task {
                Task::Spread(stamp) => is_saved && voter.site_topology >= stamp,
                Task::Vouch(ticket) => voter.is_served(ticket),
                _ => false,
            },
            || Value::Nothing,
        );
        self.waiting.retain(|&caller, waiting| {
            if let Task::Refusal(error) = &waiting.task
                && (cx.is_caught_up() || cx.now() > waiting.since + REFUSE_AFTER)
            {
                cx.finish(caller, Err(error.clone()));
                return false;
            }
            let going = cx.now() < waiting.since + GIVE_UP_AFTER;
            if !going {
                cx.finish(caller, Err(Error::Unavailable("no cutter answered".into())));
            } else if cx.now() > waiting.asked + ASK_EVERY {
                waiting.asked = cx.now();
                ask(cx, Some(voter), &waiting.task, true);
            }
            going
        });
        voter.is_vouched = self.waiting.values().any(|waiting| matches!(waiting.task, Task::Vouch(_)));
    }
}
