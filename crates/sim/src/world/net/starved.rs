//! A machine that its host starves moves few bytes, however short each of its stalls is. Its connections have equal shares.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plait_model::NodeId;

use crate::ms;
use crate::world::World;
use crate::world::agenda::{Event, Packet, Pipe};

/// Each packet also waits so long for the machine to run.
pub const DELAY: Duration = ms(6);

struct Queued {
    pipe: Pipe,
    bytes: usize,
    packet: Packet,
    /// How many bytes a connection that is always busy will have passed by its end.
    turn: usize,
}

pub struct Starved {
    bytes_per_s: f64,
    /// In the order of their turns. The first is passing.
    queue: VecDeque<Queued>,
    last_turns: BTreeMap<Pipe, usize>,
}

impl World {
    /// From now on the node's machine sends and receives only so much in all.
    pub fn starve(&mut self, node: NodeId, bytes_per_s: f64) {
        let starved = Starved { bytes_per_s, queue: VecDeque::new(), last_turns: BTreeMap::new() };
        self.net.starved.entry(node).or_insert(starved).bytes_per_s = bytes_per_s;
    }

    /// Takes the packet through each of the `ends` that is starved, and then on its way.
    pub(super) fn pass_through(&mut self, ends: &[NodeId], pipe: Pipe, bytes: usize, packet: Packet) {
        let end = ends.iter().find(|end| self.net.starved.contains_key(end));
        let Some((&node, machine)) = end.zip(end.and_then(|end| self.net.starved.get_mut(end))) else {
            return self.travel(pipe, bytes, packet);
        };
        if machine.queue.is_empty() {
            machine.last_turns.clear();
        }
        let turn = machine.last_turns.entry(pipe).or_default();
        *turn = machine.queue.front().map_or(0, |first| first.turn).max(*turn) + bytes;
        let place = machine.queue.partition_point(|it| it.turn <= *turn);
        machine.queue.insert(place, Queued { pipe, bytes, packet, turn: *turn });
        if place == 0 {
            self.begin_passing(node);
        }
    }

    fn begin_passing(&mut self, node: NodeId) {
        let machine = &self.net.starved[&node];
        if let Some(first) = machine.queue.front() {
            let takes = Duration::from_secs_f64(first.bytes as f64 / machine.bytes_per_s);
            self.agenda.after(takes, Event::Passed(node));
        }
    }

    pub(in crate::world) fn passed(&mut self, node: NodeId) {
        let first = self.net.starved.get_mut(&node).and_then(|machine| machine.queue.pop_front());
        let Some(Queued { pipe, bytes, packet, .. }) = first else { return };
        self.begin_passing(node);
        let receiver = self.net.ends(pipe).map(|(_, to)| to).filter(|&to| to != node);
        self.pass_through(receiver.as_slice(), pipe, bytes, packet);
    }
}
