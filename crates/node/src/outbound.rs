//! Connections to other nodes, opened on first use. Delivery is best effort: messages are dropped when a
//! peer cannot be reached or falls far behind, and the protocols ask again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use plait_model::topology::ZoneId;
use plait_model::{NodeId, SiteId, Topology};
use plait_net::frame::Writer;
use plait_net::tls;
use plait_protocol::wire::patcher::Patcher;
use plait_protocol::wire::peer::{Channel, Message};
use plait_protocol::wire::tails::Tails;
use plait_protocol::wire::{self, Opening, Route, ZoneRoute, lasting};
use prometheus_client::metrics::counter::Counter;
use rustc_hash::FxHashMap;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep;
use tokio_util::io::InspectWriter;

use crate::metrics::COUNTERS;
use crate::router::{Hop, Router};
use crate::threads::Threads;
use crate::{gateway, receipts, runs};

/// More than any stream's window.
const MOST_QUEUED: usize = 80 << 20;
/// Blocks for readers are dropped while this much waits on all links of their kind, unless their own is idle.
const MOST_FETCHED: usize = 96 << 20;
const REDIAL_AFTER: Duration = Duration::from_millis(50);

/// What a connection was opened on the strength of. A change of any of it calls for a new one.
#[derive(Clone, PartialEq)]
struct Way {
    hops: Vec<Hop>,
    far_gateways: Vec<(NodeId, String)>,
}

impl Way {
    fn to(node: NodeId, router: &Router) -> Self {
        let (hops, topology) = (router.hops(node, router.most_hops()), router.topology.borrow());
        let far_gateways = topology.gateways(node.site).filter(|_| node.site != router.me.site);
        Self { hops, far_gateways: far_gateways.map(|(node, address)| (node, address.into())).collect() }
    }
}

/// What a node's links have in common.
struct Sender {
    router: Arc<Router>,
    zone: ZoneId,
    /// This site's id in the zone.
    site: SiteId,
    topology: Arc<Topology>,
    /// See [`plait_core::Node::new_greeting`].
    greeting: watch::Sender<Option<Message>>,
}

struct Link {
    /// With the cluster's id of its site.
    to: NodeId,
    way: Way,
    messages: mpsc::UnboundedSender<Message>,
    queued: Arc<AtomicUsize>,
}

impl Link {
    /// Once dropped, it ends when it has sent what is queued.
    fn open(sender: &Sender, threads: &Threads, to: NodeId, channel: Channel) -> Self {
        let &Sender { ref router, zone, site, ref topology, ref greeting } = sender;
        let route = zone.is_placed().then_some(ZoneRoute { zone, from: site, to: to.site });
        // No site has that id, so there is no way to it.
        let to = NodeId { site: topology.site_behind(zone, to.site).unwrap_or(SiteId(SiteId::LIMIT)), ..to };
        let ((messages, receiver), queued) = (mpsc::unbounded_channel(), Arc::new(AtomicUsize::new(0)));
        let (way, sent) =
            (Way::to(to, router), (to.site != router.me.site).then(|| COUNTERS.wan_bytes(to.site)));
        let queue =
            Queue { receiver, queued: queued.clone(), sent, zone: route, greeting: greeting.subscribe() };
        threads.spawn_link(to, channel, deliver(router.clone(), to, way.hops.clone(), queue));
        Self { to, way, messages, queued }
    }

    fn send(&self, message: Message) {
        if self.queued.load(Relaxed) < MOST_QUEUED {
            self.queued.fetch_add(message.weight(), Relaxed);
            drop(self.messages.send(message));
        }
    }
}

pub struct Peers {
    sender: Sender,
    links: FxHashMap<(NodeId, Channel), Link>,
}

impl Peers {
    pub fn new(router: Arc<Router>, zone: ZoneId, site: SiteId) -> Self {
        let (topology, greeting, links) = Default::default();
        Self { sender: Sender { router, zone, site, topology, greeting }, links }
    }

    pub fn set_greeting(&mut self, greeting: Message) {
        self.sender.greeting.send_replace(Some(greeting));
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.sender.topology = topology;
        self.links.retain(|_, link| link.way == Way::to(link.to, &self.sender.router));
    }

    fn is_crowded(&self, to: NodeId) -> bool {
        let bulk = self
            .links
            .iter()
            .filter(|((node, channel), _)| node.site == to.site && *channel == Channel::Bulk);
        self.links.get(&(to, Channel::Bulk)).is_some_and(|link| link.queued.load(Relaxed) > 0)
            && bulk.map(|(_, link)| link.queued.load(Relaxed)).sum::<usize>() > MOST_FETCHED
    }

    /// Old machines must form no majority among themselves, nor use connections that name no origin. All else is refused,
    /// and each refusal sends the topology to the new address.
    fn may_send_from_aside(&self, to: NodeId, message: &Message) -> bool {
        match message {
            Message::Topology(_) | Message::Introduction(_) => true,
            Message::Lasting(_) => false,
            _ => to.site != self.sender.site,
        }
    }

    pub fn send(&mut self, threads: &Threads, to: NodeId, channel: Channel, message: Message) {
        if self.sender.router.stands_aside() && !self.may_send_from_aside(to, &message) {
            return;
        }
        if channel == Channel::Bulk && matches!(message, Message::Fetched { .. }) && self.is_crowded(to) {
            return;
        }
        if matches!(channel, Channel::Own { .. }) {
            threads.count_own_copy(message.weight());
        }
        let open = || Link::open(&self.sender, threads, to, channel);
        // After a machine's reset, the link may lead to its dead process for longer than the new one waits for this.
        if let Message::Tails(answer @ Tails::Copied { .. }) = &message {
            open().send(Message::Tails(answer.clone()));
        }
        self.links.entry((to, channel)).or_insert_with(open).send(message);
    }
}

struct Queue {
    receiver: mpsc::UnboundedReceiver<Message>,
    queued: Arc<AtomicUsize>,
    /// Counts the bytes of a link to another site.
    sent: Option<Counter>,
    zone: Option<ZoneRoute>,
    greeting: watch::Receiver<Option<Message>>,
}

impl Queue {
    fn taken(&self, message: Message) -> Message {
        self.queued.fetch_sub(message.weight(), Relaxed);
        message
    }

    async fn next(&mut self) -> Option<Message> {
        self.receiver.recv().await.map(|message| self.taken(message))
    }

    /// The greeting, unless the connection has carried it.
    fn new_greeting(&mut self) -> Option<Message> {
        self.greeting.has_changed().unwrap_or(true).then(|| self.greeting.borrow_and_update().clone())?
    }

    fn ready(&mut self) -> Option<Message> {
        self.receiver.try_recv().ok().map(|message| self.taken(message))
    }
}

async fn deliver(router: Arc<Router>, node: NodeId, hops: Vec<Hop>, mut queue: Queue) {
    let opening = match &hops[..] {
        [only] if only.node == node => Opening::Direct,
        _ => Opening::Routed(Route { from: router.me, to: node, hops_left: router.most_hops() }),
    };
    let (mut warned, is_far) = (false, node.site != router.me.site);
    while let Some(first) = queue.next().await {
        let result = async {
            carry(&router, router.connect(hops.clone()).await?, (opening, is_far), first, &mut queue).await
        };
        let Err(error) = result.await else { return };
        if tls::is_rejection(&error) && !std::mem::replace(&mut warned, true) {
            let error = tls::explain_rejection(&error);
            tracing::warn!(%node, ?hops, %error, "a node's credentials do not match this one's");
        }
        tracing::debug!(%node, ?hops, %error, "lost a connection");
        while queue.ready().is_some() {}
        sleep(REDIAL_AFTER).await;
    }
}

/// `Ok` once the link is no longer wanted.
async fn carry(
    router: &Router,
    stream: tls::Stream,
    (opening, is_far): (Opening, bool),
    first: Message,
    queue: &mut Queue,
) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let version = if matches!(first, Message::Lasting(_)) { lasting::VERSION } else { wire::VERSION };
    // Other releases give no receipts.
    let (written, gets_receipts) = (Notify::new(), is_far && version == wire::VERSION);
    let output = InspectWriter::new(output, |_: &[u8]| {
        if gets_receipts {
            written.notify_one()
        }
    });
    tokio::select! {
        biased;
        sent = send_all(gateway::open(output, version, router.origin(), queue.zone, opening)?, first, queue) => sent,
        ended = receipts::expect(input, &written, matches!(opening, Opening::Routed(_))) => {
            router.note_move(ended?);
            Err(io::Error::other("one end has been moved"))
        }
    }
}

async fn send_all(
    mut output: Writer<impl AsyncWrite + Unpin>,
    first: Message,
    queue: &mut Queue,
) -> io::Result<()> {
    let (mut next, mut patcher) = (Some(first), Patcher::default());
    queue.greeting.mark_changed();
    while next.is_some() {
        while let Some(message) = next {
            let pushed = match message {
                Message::Lasting(message) => output.push(&message),
                message => {
                    if let Some(greeting) = queue.new_greeting() {
                        patcher.send(greeting, |frame| output.push(frame))?;
                    }
                    runs::push(&mut output, &mut patcher, message)?
                }
            };
            if let Err(error) = pushed {
                tracing::warn!(%error, "dropped a message");
            }
            next = output.has_room().then(|| queue.ready()).flatten();
        }
        let bytes = output.pending() as u64;
        output.flush().await?;
        queue.sent.iter().for_each(|sent| _ = sent.inc_by(bytes));
        next = queue.next().await;
    }
    Ok(())
}
