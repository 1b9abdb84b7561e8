//! Waits until no node and no mount of the site can show a container as it was before this node's published cut.
//!
//! A mount repeats old answers only while its watch of the container is heard, and it asks for the next difference only once
//! it has dropped what the last outdated. So each node can tell from those calls when its watchers are past a cut. Nothing
//! is recalled, and a node or a mount that is silent is outwaited.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Container, Cut, NodeId};
use plait_protocol::wire::catch_up::CatchUpMessage;
use plait_protocol::wire::client::Read;
use plait_protocol::wire::peer::RequestId;
use plait_protocol::{Now, ms};

use super::{gap, send};
use crate::home::read::reads::Reads;
use crate::state::caller::Caller;
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

/// How long after its watch's last call a mount may trust its cache: the call's wait, the silence that it allows, and a margin.
const WATCH_TRUSTED: Duration = ms(250 + 600 + 50);
/// How long a mount and its kernel repeat an answer without a watch.
const BRIEFLY: Duration = ms(10);
const SAMPLE_EVERY: Duration = ms(100);

/// After this long a published cut shows everywhere, unasked. A node reads at an older one for two suspicions at most.
fn spread_time(cx: &Context) -> Duration {
    cx.pace().suspicion * 2 + WATCH_TRUSTED
}

struct Sample {
    at: Now,
    cut: Arc<Cut>,
    down: BTreeSet<NodeId>,
}

struct Watcher {
    container: Container,
    since: Arc<Cut>,
    called: Now,
}

/// This node's question to its site.
struct Poll {
    callers: Vec<Caller>,
    awaited: BTreeSet<NodeId>,
    ends: Now,
}

/// Another node's, or its own.
struct Duty {
    container: Container,
    lanes: Arc<Cut>,
    ends: Now,
    has_hurried: bool,
}

#[derive(Default)]
pub struct Caches {
    /// Back to the first that has had the time to spread.
    samples: VecDeque<Sample>,
    sampling: Every,
    watchers: BTreeMap<ConnId, Watcher>,
    unsent: BTreeMap<Container, Vec<Caller>>,
    not_before: Now,
    polls: BTreeMap<RequestId, Poll>,
    duties: BTreeMap<(NodeId, RequestId), Duty>,
}

impl Caches {
    pub fn note_read(&mut self, cx: &mut Context, conn: ConnId, container: &Container, read: &Read) {
        if let Read::Changes { dir, share: None, since: Some(since), .. } = read
            && dir.is_root()
        {
            let (container, since, called) = (container.clone(), since.clone(), cx.now());
            self.watchers.insert(conn, Watcher { container, since, called });
        }
    }

    pub(super) fn begin(&mut self, caller: Caller, container: &Container) {
        self.unsent.entry(container.clone()).or_default().push(caller);
    }

    pub(super) fn show(
        &mut self,
        cx: &Context,
        poll: (NodeId, RequestId),
        container: Container,
        lanes: Arc<Cut>,
    ) {
        self.duties
            .insert(poll, Duty { container, lanes, ends: cx.now() + spread_time(cx), has_hurried: false });
    }

    pub(super) fn shown(&mut self, from: NodeId, id: RequestId) {
        self.polls.entry(id).and_modify(|poll| _ = poll.awaited.remove(&from));
    }

    /// Gives the callers for which it is done.
    pub(super) fn advance(&mut self, cx: &mut Context, reads: &mut Reads) -> Vec<Caller> {
        let Some((_, cut)) = cx.cuts().published.as_ref().filter(|_| !self.is_idle()) else {
            return Vec::new();
        };
        let (cut, now) = (cut.clone(), cx.now());
        if !self.unsent.is_empty() && now >= self.not_before {
            self.not_before = now + gap(cx);
            self.poll(cx, &cut);
        } else if !self.unsent.is_empty() {
            cx.wake_at(self.not_before);
        }
        self.duties.retain(|&(asker, id), Duty { container, lanes, ends, has_hurried }| {
            let is_behind = |it: &Watcher| {
                it.container == *container && now < it.called + WATCH_TRUSTED && !it.since.covers(lanes)
            };
            let mut behind =
                self.watchers.iter().filter(|(_, it)| is_behind(it)).map(|(&conn, _)| conn).peekable();
            if cut.covers(lanes) && behind.peek().is_none() {
                send(cx, asker, CatchUpMessage::Shown(id));
                return false;
            } else if cut.covers(lanes) && !std::mem::replace(has_hurried, true) {
                behind.for_each(|conn| reads.end_quiet_waits(cx, conn));
            }
            now < *ends
        });
        for poll in self.polls.values_mut().filter(|poll| poll.awaited.is_empty()) {
            poll.ends = poll.ends.min(now + BRIEFLY);
            cx.wake_at(poll.ends);
        }
        self.polls.extract_if(.., |_, poll| now >= poll.ends).flat_map(|(_, poll)| poll.callers).collect()
    }

    fn is_idle(&self) -> bool {
        self.unsent.is_empty() && self.polls.is_empty() && self.duties.is_empty()
    }

    /// Asks about what has lately arrived from other sites. If nothing has, it asks nobody.
    fn poll(&mut self, cx: &mut Context, cut: &Cut) {
        let spread = self.samples.front().filter(|it| cx.now() >= it.at + spread_time(cx));
        let news = cut.change_from(&spread.map(|it| it.cut.clone()).unwrap_or_default());
        let foreign = news.lanes.iter().filter(|(lane, _)| lane.author().site != cx.me().site);
        let lanes = foreign.map(|(&lane, it)| (lane, it.clone())).collect();
        let lanes = Arc::new(Cut { lanes, ..Cut::default() });
        let is_gone =
            |node: &NodeId| spread.is_some() && self.samples.iter().all(|it| it.down.contains(node));
        let awaited: BTreeSet<_> =
            cx.members().filter(|node| !lanes.lanes.is_empty() && !is_gone(node)).collect();
        let ends = if awaited.is_empty() { cx.now() } else { cx.now() + spread_time(cx) };
        for (container, callers) in std::mem::take(&mut self.unsent) {
            let id = cx.next_id();
            for &node in &awaited {
                send(
                    cx,
                    node,
                    CatchUpMessage::Show { id, container: container.clone(), lanes: lanes.clone() },
                );
            }
            self.polls.insert(id, Poll { callers, awaited: awaited.clone(), ends });
        }
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        let now = cx.now();
        if !self.sampling.due(now, SAMPLE_EVERY) {
            return;
        }
        self.watchers.retain(|_, watcher| now < watcher.called + WATCH_TRUSTED);
        if let Some((_, cut)) = &cx.cuts().published {
            let down = cx.members().filter(|&node| !cx.directory().is_up(node)).collect();
            self.samples.push_back(Sample { at: now, cut: cut.clone(), down });
        }
        while self.samples.get(1).is_some_and(|next| now >= next.at + spread_time(cx)) {
            self.samples.pop_front();
        }
    }
}
