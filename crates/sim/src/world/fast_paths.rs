//! Reads that take a node's fast path, and the side requests that they ask of other nodes, which take no time here.

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use plait_core::{ConnId, FastPath, Local, Passed, Taken};
use plait_model::query::{Answer, Ask};
use plait_model::topology::Lost;
use plait_model::{Block, NodeId, ShardId, View};
use plait_protocol::wire::client::Request;
use plait_protocol::wire::side::{Help, SideRequest};

use super::World;
use super::host::Host;

/// A process's last two, of which uses take turns at the older, the newer and none.
#[derive(Default)]
pub struct FastPaths {
    last: [Option<Arc<FastPath>>; 2],
    uses: usize,
}

impl FastPaths {
    pub fn renew(&mut self, new: Arc<FastPath>) {
        let [older, newer] = &mut self.last;
        *older = newer.replace(new);
    }

    fn next(&mut self) -> Option<Arc<FastPath>> {
        self.uses += 1;
        self.last.get(self.uses % 3)?.clone()
    }
}

struct AtHand<'a> {
    host: &'a Host,
    /// What has been asked of the index, and its answer.
    looked_up: Cell<Option<(View, Ask, Answer)>>,
}

impl Local for AtHand<'_> {
    fn answer(&self, shard: ShardId, view: &View, lost: &[Lost], ask: &Ask) -> Option<Answer> {
        let answer = self.host.indexes.answer(shard, view, lost, ask)?;
        self.looked_up.set(Some((view.clone(), ask.clone(), answer.clone())));
        Some(answer)
    }

    fn stored(&self, block: &Block) -> Option<Bytes> {
        self.host.disk.read_block(block.lane, block.range())
    }
}

impl World {
    fn fast_path(&mut self, node: NodeId) -> Option<Arc<FastPath>> {
        self.hosts.get_mut(&node)?.process.as_mut().filter(|process| !process.paused)?.fast_paths.next()
    }

    /// Acts at `node` for a session of `home`.
    fn at_hand<T>(&mut self, node: NodeId, home: NodeId, act: impl FnOnce(&AtHand) -> T) -> T {
        let local = AtHand { host: &self.hosts[&node], looked_up: Cell::default() };
        let result = act(&local);
        if let Some((view, ask, answer)) = local.looked_up.into_inner() {
            self.looked_up(home, &view, &ask, &answer);
        }
        result
    }

    fn ask_side_request(&mut self, home: NodeId, helper: NodeId, side_request: SideRequest) -> Option<Help> {
        let is_reachable = !self.net.is_cut(home, helper) && !self.net.is_cut(helper, home);
        let fast_path = self.fast_path(helper).filter(|_| is_reachable)?;
        Some(self.at_hand(helper, home, |local| fast_path.help(local, home, side_request)))
    }

    pub(super) fn take_fast_path(&mut self, home: NodeId, conn: ConnId, request: Request) -> Taken {
        let container = self.node(home).and_then(|node| node.container(conn)).cloned();
        let Some((fast_path, container)) = self.fast_path(home).zip(container) else {
            return Taken::Passed(Passed::Request(conn, request));
        };
        let now = self.now() - self.hosts[&home].process.as_ref().map_or(self.now(), |it| it.started);
        let mut taken =
            self.at_hand(home, home, |local| fast_path.take(local, now, conn, &container, request));
        while let Taken::Passed(Passed::Unfinished(read)) = taken {
            let help = fast_path
                .side_request(&read)
                .and_then(|(helper, side_request)| self.ask_side_request(home, helper, side_request));
            let Some(help) = help else { return Taken::Passed(Passed::Unfinished(read)) };
            taken = self.at_hand(home, home, |local| fast_path.resume(local, read, help));
            if let Taken::Answered(_) = taken {
                self.oracle.checks.count("reads that a favour finished");
            }
        }
        taken
    }
}
