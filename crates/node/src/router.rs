//! The way to another node: straight there, or through the gateways of this site and of its own.
//!
//! Each hop is a TLS connection between two nodes, and each node picks only the next one. A gateway passes
//! a connection's bytes on unread, so connections keep their own order and flow control from end to end.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use plait_model::{NodeId, Topology};
use plait_net::config::NodeConfig;
use plait_net::tls::{Dialer, Stream};
use plait_protocol::wire::Moves;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::spares::Spares;

/// A dial that began during a partition should not outlast it by much.
const DIAL_LIMIT: Duration = Duration::from_secs(3);
/// The next gateway is tried when one has taken this long.
const TRY_NEXT_AFTER: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, PartialEq)]
pub struct Hop {
    pub node: NodeId,
    /// `None` if it cannot be dialled, and has left connections here instead.
    address: Option<String>,
    /// It is tried only after the others.
    is_detour: bool,
}

pub struct Router {
    pub me: NodeId,
    pub topology: watch::Sender<Arc<Topology>>,
    /// The last moves for which another node has [turned this one away](crate::moved). Their version is 0 if none has.
    pub moved_by: watch::Sender<Moves>,
    /// Whether it has [asked its neighbours](Self::ask_neighbours) about that.
    pub has_asked: watch::Sender<bool>,
    pub spares: Spares,
    dialer: Dialer,
    routes: BTreeMap<NodeId, String>,
}

impl Router {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            me: config.id,
            topology: watch::Sender::new(Arc::new(config.topology.clone())),
            moved_by: watch::Sender::default(),
            has_asked: watch::Sender::new(false),
            spares: Spares::default(),
            dialer: Dialer::new(&config.identity),
            routes: config.routes.clone(),
        }
    }

    pub fn is_gateway(&self) -> bool {
        self.topology.borrow().gateways(self.me.site).any(|(node, _)| node == self.me)
    }

    /// How many gateways this node's own connections may pass: two at this site, itself included, and one
    /// at the other.
    pub fn most_hops(&self) -> u8 {
        if self.is_gateway() { 2 } else { 3 }
    }

    /// The nodes that a connection to `to` may go to next, if it may pass so many more gateways. Removed
    /// nodes and retired sites have a way too, so that they can be told.
    pub fn hops(&self, to: NodeId, hops_left: u8) -> Vec<Hop> {
        let topology = self.topology.borrow().clone();
        let gateways = |site| topology.gateways(site).map(|(node, _)| node).collect::<Vec<_>>();
        let (mut near, mut far) = (gateways(self.me.site), gateways(to.site));
        let is_gateway = near.extract_if(.., |node| *node == self.me).count() > 0;
        // A gateway that has lost the WAN still reaches it, and is reached, through the others.
        let (next, mut detours) = if to.site == self.me.site || hops_left == 0 {
            (vec![to], Vec::new())
        } else if !is_gateway && !near.is_empty() {
            (std::mem::take(&mut near), Vec::new())
        } else if far.extract_if(.., |node| *node == to).count() > 0 || far.is_empty() {
            (vec![to], far)
        } else {
            (far, Vec::new())
        };
        if to.site != self.me.site && hops_left >= 2 {
            detours.extend(near);
        }
        let hops =
            next.into_iter().map(|node| (node, false)).chain(detours.into_iter().map(|node| (node, true)));
        hops.filter_map(|(node, is_detour)| Some(Hop { is_detour, ..self.hop(&topology, node)? })).collect()
    }

    fn hop(&self, topology: &Topology, node: NodeId) -> Option<Hop> {
        let is_far = node.site != self.me.site;
        if is_far && topology.wan.outbound_only == Some(node.site) {
            return Some(Hop { node, address: None, is_detour: false });
        }
        let public = || topology.wan.gateways.get(&node).filter(|_| is_far);
        let listed = || topology.site(node.site)?.nodes.iter().find(|member| member.number == node.number);
        let address = self.routes.get(&node).or_else(public).or_else(|| Some(&listed()?.address))?;
        Some(Hop { node, address: Some(address.clone()), is_detour: false })
    }

    /// Connects to whichever of `hops` answers first, starting with one at random.
    pub async fn connect(&self, mut hops: Vec<Hop>) -> io::Result<Stream> {
        hops.shuffle(&mut rand::rng());
        hops.sort_by_key(|hop| !hop.is_detour);
        let (mut attempts, mut failure) = (FuturesUnordered::new(), io::ErrorKind::HostUnreachable.into());
        while !hops.is_empty() || !attempts.is_empty() {
            attempts.extend(hops.pop().map(|hop| timeout(DIAL_LIMIT, self.reach(hop))));
            match timeout(TRY_NEXT_AFTER, attempts.next()).await {
                Ok(Some(Ok(Ok(stream)))) => return Ok(stream),
                Ok(Some(Ok(Err(error)))) => failure = error,
                Ok(Some(Err(elapsed))) => failure = elapsed.into(),
                Ok(None) | Err(_) => {}
            }
        }
        Err(failure)
    }

    async fn reach(&self, Hop { node, address, .. }: Hop) -> io::Result<Stream> {
        match address {
            Some(address) => self.dialer.to_node(&address, node).await,
            None => Ok(self.spares.take(node).await),
        }
    }
}
