//! A node speaks only from its present address.
//!
//! A moved node keeps its number and its key, and its old machine may start again. That one is never dialled, so it keeps the
//! old topology. Each connection says which address the dialler's topology gives it, and is refused if a later one gives another.
//! Where its packets come from plays no part, so NAT and routes make no difference.
//!
//! The new machine looks the same if it starts from an old file. So a node that is refused does not stop. It stands aside until
//! it has the later topology, which is sent to the new address.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use plait_model::{NodeId, SiteId, Topology, codec};
use plait_net::tls::Stream;
use plait_protocol::wire::{self, Moves, Opening, Origin};
use rand::seq::IteratorRandom;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::router::Router;
use crate::shared::Shared;
use crate::{gateway, receipts};

const LINGER: Duration = Duration::from_secs(3);
/// A node that starts asks so many neighbours whether it has been moved, and its clients wait so long for their answers.
const ASKED: usize = 8;
const PATIENCE: Duration = Duration::from_millis(500);

fn origin_in(topology: &Topology, node: NodeId) -> Option<Origin> {
    let address = codec::checksum(topology.member(node)?.address.as_bytes());
    Some(Origin { topology_version: topology.version, address })
}

fn moves_in(topology: &Topology, site: SiteId) -> Moves {
    let nodes = topology.member_ids().filter(|node| node.site == site);
    let addresses = nodes.filter_map(|node| Some((node, origin_in(topology, node)?.address))).collect();
    Moves { topology_version: topology.version, addresses }
}

impl Router {
    pub fn origin(&self) -> Option<Origin> {
        origin_in(&self.topology.borrow(), self.me)
    }

    /// Runs `task` until `node` is known to have left `origin`, or to be as outdated as this one that stands aside. The error is
    /// the version of the topology that it lacks.
    pub async fn while_at<T>(
        &self,
        (node, origin): (NodeId, Option<Origin>),
        task: impl Future<Output = T>,
    ) -> Result<T, u64> {
        let has_left = |(old, new): (Origin, Origin)| {
            new.topology_version > old.topology_version && new.address != old.address
        };
        // Behind an old gateway, it reaches nobody else who could tell it.
        let is_as_outdated = |it: Origin| it.topology_version <= self.topology.borrow().version;
        let outdated = async {
            self.withdrawal().await;
            origin.is_some_and(is_as_outdated)
        };
        let mut topologies = self.topology.subscribe();
        tokio::select! {
            biased;
            Ok(later) = topologies.wait_for(|it| origin.zip(origin_in(it, node)).is_some_and(has_left)) => {
                Err(later.version)
            }
            true = outdated, if node.site == self.me.site => Err(self.moved_by.borrow().topology_version),
            outcome = task => Ok(outcome),
        }
    }

    /// Two old machines could otherwise acknowledge a write before they are told.
    pub async fn ask_neighbours(self: Arc<Self>) {
        let topology = self.topology.borrow().clone();
        let neighbours = topology.member_ids().filter(|&node| node.site == self.me.site && node != self.me);
        let questions = neighbours.sample(&mut rand::rng(), ASKED).into_iter().map(|node| self.ask(node));
        drop(timeout(PATIENCE, join_all(questions)).await);
        self.has_asked.send_replace(true);
    }

    /// Opens a connection that carries nothing, and waits for its end.
    async fn ask(&self, node: NodeId) -> io::Result<()> {
        let (input, output) = tokio::io::split(self.connect(self.hops(node, 0)).await?);
        gateway::open(output, wire::VERSION, self.origin(), None, Opening::Direct)?.shutdown().await?;
        receipts::expect(input, &Notify::new(), false).await.map(|moves| self.note_move(moves))
    }

    /// Another node says that a later topology has moved this one, or that other. One that has stayed goes on.
    pub fn note_move(&self, moves: Moves) {
        let version = moves.topology_version;
        let has_stayed = self.origin().is_some_and(|it| moves.addresses.contains(&(self.me, it.address)));
        let is_news = self.moved_by.send_if_modified(|known| {
            let is_news = !has_stayed && known.topology_version < version;
            if is_news {
                *known = moves;
            }
            is_news
        });
        if is_news && self.stands_aside() {
            tracing::warn!(
                version,
                "a later topology has moved this node, so it serves nobody: stop it if this is an old machine"
            );
        }
    }

    pub fn stands_aside(&self) -> bool {
        let moved_by = self.moved_by.borrow().topology_version;
        moved_by > 0 && self.topology.borrow().version < moved_by
    }

    /// Returns once it [stands aside](Self::stands_aside).
    pub async fn withdrawal(&self) {
        let mut news = self.moved_by.subscribe();
        while !self.stands_aside() && news.changed().await.is_ok() {}
    }
}

/// Tells the dialler of the moves up to this version of the topology, if that is confirmed.
pub async fn turn_away(
    shared: &Arc<Shared>,
    node: NodeId,
    version: u64,
    mut stream: Stream,
) -> io::Result<()> {
    let (topology, heard) =
        (shared.router.topology.borrow().clone(), shared.router.moved_by.borrow().clone());
    if !shared.heard_from_former_address(node) && heard.topology_version < version {
        return Ok(());
    }
    let moves = if topology.version < version { heard } else { moves_in(&topology, node.site) };
    let telling = async {
        receipts::tell_of_move(&mut stream, &moves).await?;
        // A close with bytes unread would reset the connection, and might drop the answer.
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    };
    timeout(LINGER, telling).await?
}
