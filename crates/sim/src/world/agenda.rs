//! What is going to happen, in order of time and then of scheduling.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use plait_core::{ConnId, IndexJob, Input};
use plait_model::disk::Job;
use plait_model::{NodeId, ShardId};
use plait_protocol::Now;
use plait_protocol::wire::client::Reply;
use plait_protocol::wire::peer::Channel;

/// One direction of a connection. It keeps its packets in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Pipe {
    Peer(NodeId, NodeId, Channel),
    Requests(ConnId),
    Replies(ConnId),
}

pub enum Packet {
    ToNode(Input),
    /// `None` closes the connection.
    ToClient(Option<Reply>),
}

pub enum Chore {
    Wake,
    Disk(Job),
    /// The oldest unsynced write reaches the platter.
    Sync,
    Index(ShardId, IndexJob),
    /// The disk reports its space, and scrubs.
    Upkeep,
}

#[expect(clippy::large_enum_variant, reason = "arrivals are the usual event")]
pub enum Event {
    Timer(oneshot::Sender<()>),
    Arrival(Pipe, Packet),
    /// A starved machine has got a packet through.
    Passed(NodeId),
    /// It lapses unless the node is still in this life.
    Host {
        node: NodeId,
        life: u32,
        chore: Chore,
    },
}

#[derive(Default)]
pub struct Agenda {
    now: Now,
    scheduled: u64,
    events: BTreeMap<(u64, u64), Box<Event>>,
}

impl Agenda {
    pub fn now(&self) -> Now {
        self.now
    }

    pub fn at(&mut self, time: Now, event: Event) {
        self.scheduled += 1;
        self.events.insert((time.max(self.now).as_nanos() as u64, self.scheduled), Box::new(event));
    }

    pub fn after(&mut self, time: Duration, event: Event) {
        self.at(self.now + time, event);
    }

    /// Gives each packet on its way a new time of arrival.
    pub fn reschedule(&mut self, new_time: impl Fn(Pipe, Now) -> Now) {
        let moved = |((mut nanos, order), event): ((u64, u64), Box<Event>)| {
            if let Event::Arrival(pipe, _) = *event {
                nanos = new_time(pipe, Duration::from_nanos(nanos)).as_nanos() as u64;
            }
            ((nanos, order), event)
        };
        self.events = std::mem::take(&mut self.events).into_iter().map(moved).collect();
    }

    /// Has what the node's disk and index are doing end now, in the order in which it would have.
    pub fn finish_jobs(&mut self, of: NodeId) {
        let is_job = |_: &_, event: &mut Box<Event>| match &**event {
            Event::Host { node, chore, .. } => *node == of && !matches!(chore, Chore::Wake | Chore::Upkeep),
            _ => false,
        };
        for (_, event) in self.events.extract_if(.., is_job).collect::<Vec<_>>() {
            self.at(self.now, *event);
        }
    }

    pub fn next(&mut self) -> Option<Event> {
        let ((nanos, _), event) = self.events.pop_first()?;
        self.now = Duration::from_nanos(nanos);
        Some(*event)
    }
}
