//! Retention windows: the site's cut as it was a window ago, by the node's own window and by the longest at its site.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, NodeId};
use plait_protocol::Now;

/// How many of its past cuts a node remembers, spread over a window.
const SAMPLES: u32 = 64;

pub struct Window {
    pub length: Duration,
    /// The published cut at past moments. Only the first may be older than the window.
    history: VecDeque<(Now, Arc<Cut>)>,
}

impl Window {
    fn remember(&mut self, now: Now, published: &Arc<Cut>) {
        if self.history.back().is_none_or(|&(at, _)| now >= at + self.length / SAMPLES) {
            self.history.push_back((now, published.clone()));
        }
        while self.history.get(1).is_some_and(|&(at, _)| at + self.length <= now) {
            self.history.pop_front();
        }
    }

    /// The latest published cut that it remembers from `age` ago or earlier.
    pub fn before(&self, now: Now, age: Duration) -> Option<&Arc<Cut>> {
        self.history.iter().rfind(|&&(at, _)| at + age <= now).map(|(_, cut)| cut)
    }

    /// The published cut of a window ago, if the node has run that long.
    pub fn goal(&self, now: Now) -> Option<&Arc<Cut>> {
        self.history.front().filter(|&&(at, _)| at + self.length <= now).map(|(_, cut)| cut)
    }
}

pub struct Windows {
    pub own: Window,
    /// What each of the site's nodes last said of its own. A silent node cannot hold the floor back itself.
    lengths: BTreeMap<NodeId, Duration>,
    /// The longest of those and whose it is, if that is longer than the node's own.
    longer: Option<(NodeId, Window)>,
}

impl Windows {
    pub fn new(length: Duration) -> Self {
        Self { own: Window { length, history: VecDeque::new() }, lengths: BTreeMap::new(), longer: None }
    }

    pub fn remember(&mut self, now: Now, published: &Arc<Cut>) {
        self.own.remember(now, published);
        self.longer.iter_mut().for_each(|(_, window)| window.remember(now, published));
    }

    /// Takes all of the site's nodes, each with its window if the directory has that.
    pub fn review(&mut self, nodes: impl Iterator<Item = (NodeId, Option<Duration>)>) {
        let known =
            |(node, length): (_, Option<_>)| Some((node, length.or(self.lengths.get(&node).copied())?));
        self.lengths = nodes.filter_map(known).collect();
        let longest = self.lengths.iter().max_by_key(|(_, length)| **length);
        self.longer = longest.filter(|(_, length)| **length > self.own.length).map(|(&node, &length)| {
            let history = self.longer.take().map_or_else(|| self.own.history.clone(), |(_, it)| it.history);
            (node, Window { length, history })
        });
    }

    /// The longest at the site, and its node unless that is this one.
    pub fn longest(&self) -> (Option<NodeId>, &Window) {
        self.longer.as_ref().map_or((None, &self.own), |(node, window)| (Some(*node), window))
    }
}
