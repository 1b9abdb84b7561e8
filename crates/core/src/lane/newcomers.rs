//! How a site tells the first process of an added node from a later one on an empty disk.
//!
//! The first has lost nothing, and is a witness even beside a dead machine. To be sure of that, the site must have heard of
//! every process that has helped to acknowledge a write. A process cannot know whether its node was added. So in any
//! topology but the first, one on an empty disk greets its site, and helps only once no single machine could hide it.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::NodeId;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::{Predecessor, ReadBarrier, Welcome};

use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

/// So many nodes are greeted at a time, since a few answers are nearly always enough.
const AT_ONCE: usize = 8;

pub struct Newcomers {
    /// How long the site's list of nodes was when this process began. It only grows.
    listed: usize,
    /// For each node that has been added since, the only process that this one has heard of. `None` after a second.
    only: BTreeMap<NodeId, Option<u64>>,
    /// For each node, the first process that this one has known to have caught up.
    caught_up: BTreeMap<NodeId, u64>,
    revision: u64,
    /// Whether this node's disk has ever caught up. `None` before the first tick.
    has_data: Option<bool>,
    /// The answers to this process, while it needs more.
    welcomes: Option<BTreeMap<NodeId, Welcome>>,
    greeting: Every,
    greeted: usize,
}

fn machines(cx: &Context, nodes: impl Iterator<Item = NodeId>) -> usize {
    nodes.map(|node| cx.machine(node)).collect::<BTreeSet<_>>().len()
}

impl Newcomers {
    pub fn new(cx: &Context) -> Self {
        let (only, caught_up, revision, has_data, welcomes, greeting) = Default::default();
        let (listed, greeted) = (cx.site().nodes.len(), cx.me().number.into());
        Self { listed, only, caught_up, revision, has_data, welcomes, greeting, greeted }
    }

    fn hear_of(&mut self, cx: &Context, node: NodeId, process: u64) {
        if cx.site().nodes.iter().skip(self.listed).any(|added| added.number == node.number) {
            self.only.entry(node).or_insert(Some(process)).take_if(|only| *only != process);
        }
    }

    fn read_directory(&mut self, cx: &Context) {
        if std::mem::replace(&mut self.revision, cx.directory().revision) == self.revision {
            return;
        }
        for node in cx.members().filter(|&node| cx.directory().has_node_report(node)) {
            let node_report = &cx.directory().listings()[&node].node_report;
            self.hear_of(cx, node, node_report.incarnation);
            if node_report.has_data {
                self.caught_up.entry(node).or_insert(node_report.incarnation);
            }
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &ReadBarrier) {
        match *message {
            _ if from.site != cx.me().site => {}
            ReadBarrier::Greet { process } => {
                self.read_directory(cx);
                self.hear_of(cx, from, process);
                let predecessor = match self.only.get(&from) {
                    _ if self.caught_up.get(&from).is_some_and(|&it| it != process) => Predecessor::CaughtUp,
                    Some(None) => Predecessor::Heard,
                    Some(Some(_)) => Predecessor::None,
                    None => Predecessor::Unknown,
                };
                let welcome = Welcome { process, predecessor, has_data: self.has_data == Some(true) };
                cx.send(from, Message::ReadBarrier(ReadBarrier::Welcome(welcome)));
            }
            ReadBarrier::Welcome(welcome) if welcome.process == cx.incarnation() => {
                self.welcomes.iter_mut().for_each(|welcomes| _ = welcomes.insert(from, welcome));
                self.judge(cx);
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        self.read_directory(cx);
        if self.has_data.replace(voter.has_data()).is_none() {
            *cx.is_stranger_mut() &= !voter.has_data();
            self.welcomes = cx.is_stranger().then(BTreeMap::new);
        }
        self.judge(cx);
        if let Some(welcomes) = &self.welcomes
            && self.greeting.due(cx.now(), cx.pace().heartbeat)
        {
            let silent: Vec<_> =
                cx.members().filter(|it| *it != cx.me() && !welcomes.contains_key(it)).collect();
            for _ in 0..AT_ONCE.min(silent.len()) {
                self.greeted += 1;
                let greeting = ReadBarrier::Greet { process: cx.incarnation() };
                cx.send(silent[self.greeted % silent.len()], Message::ReadBarrier(greeting));
            }
        }
    }

    fn judge(&mut self, cx: &mut Context) {
        let Some(welcomes) = &self.welcomes else { return };
        let any_says = |predecessor| welcomes.values().any(|it| it.predecessor == predecessor);
        let silent = machines(cx, cx.members().filter(|it| *it != cx.me() && !welcomes.contains_key(it)));
        let is_apart = |node: &NodeId| cx.machine(*node) != cx.machine(cx.me());
        // Those without data may have been added along with this node. If none has any, the site is new or wiped.
        let with_data = welcomes.iter().filter(|(_, it)| it.has_data).map(|(&node, _)| node);
        let with_data = machines(cx, with_data.filter(is_apart));
        let is_known = cx.is_caught_up() || any_says(Predecessor::CaughtUp);
        if is_known || with_data >= 2 || silent == 0 || (silent, with_data) == (1, 0) {
            *cx.is_stranger_mut() = false;
            cx.wake_now();
        }
        let is_later = any_says(Predecessor::CaughtUp) || any_says(Predecessor::Heard);
        if cx.is_caught_up() && silent <= 1 && any_says(Predecessor::None) && !is_later {
            // A process's first doubt is named after it.
            let first = cx.incarnation();
            cx.doubt_mut().take_if(|doubt| *doubt == first);
        }
        if !cx.is_stranger() && (is_later || cx.doubt() != Some(cx.incarnation())) {
            self.welcomes = None;
        }
    }
}
