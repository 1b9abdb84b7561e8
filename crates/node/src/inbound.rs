//! Connections that others open: other nodes', which only bring messages, and clients'.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use plait_core::{Input, Principal};
use plait_model::NodeId;
use plait_net::frame::Reader;
use plait_net::tls::{Acceptor, Identity, Peer, Stream, is_rejection};
use plait_protocol::wire::patcher::{Frame, Patcher};
use plait_protocol::wire::{self, Opening, ZoneRoute, lasting, peer::Message};
use tokio::io::AsyncRead;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::sleep;
use tokio_util::io::InspectReader;

use crate::descriptors::Descriptors;
use crate::metrics::{self, COUNTERS};
use crate::naps::Caller;
use crate::shared::Shared;
use crate::threads::{Kind, Seat};
use crate::{clients, crowd, gateway, moved, receipts, runs, sides, version};

pub async fn accept(shared: Arc<Shared>, listener: TcpListener, own: Identity, descriptors: Descriptors) {
    loop {
        let turn = descriptors.for_handshake().await;
        match listener.accept().await {
            Ok((tcp, from)) => {
                // A listener on `[::]` sees IPv4 peers under IPv6 addresses.
                let from = SocketAddr::new(from.ip().to_canonical(), from.port());
                let greeting = greet(shared.clone(), own.clone(), (tcp, from), descriptors.clone(), turn);
                shared.threads.spawn(noting_failure(from, greeting));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections");
                sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

async fn noting_failure(from: SocketAddr, serving: impl Future<Output = io::Result<()>>) {
    if let Err(error) = serving.await {
        tracing::debug!(%from, %error, "a connection failed");
    }
}

/// Completes the handshake, and serves the connection on the thread where it belongs.
async fn greet(
    shared: Arc<Shared>,
    own: Identity,
    (mut tcp, from): (TcpStream, SocketAddr),
    descriptors: Descriptors,
    turn: OwnedSemaphorePermit,
) -> io::Result<()> {
    let note = |error: &io::Error| {
        COUNTERS.failed_handshakes.inc();
        if is_rejection(error) {
            shared.audit.refused(from, error);
        }
    };
    let acceptor = Acceptor::new(&own);
    let knows_address = |address: &str| {
        shared
            .router
            .topology
            .borrow()
            .sites
            .iter()
            .flat_map(|site| &site.nodes)
            .any(|it| it.address == address)
    };
    if acceptor.tell_former_keys(&mut tcp, knows_address).await.inspect_err(note)? {
        return Ok(());
    }
    let (stream, peer) = crowd::in_turns(acceptor.accept(tcp)).await.inspect_err(note)?;
    let is_link = matches!(peer, Peer::Node(_)) && !stream.is_http();
    let place = if is_link { None } else { Some(admit(&descriptors)?) };
    drop(turn);
    if stream.is_http() {
        return metrics::serve(&shared, &own, stream, peer).await;
    }
    let serving = |seat| {
        noting_failure(from, serve(shared.clone(), stream, peer.clone(), from, seat, descriptors))
            .map(|()| drop(place))
    };
    shared.threads.spawn_for(&peer, serving);
    Ok(())
}

/// A client that finds no place is cut off, and tries another node.
fn admit(descriptors: &Descriptors) -> io::Result<OwnedSemaphorePermit> {
    descriptors.for_client().ok_or_else(|| {
        static REFUSED: AtomicU64 = AtomicU64::new(0);
        if REFUSED.fetch_add(1, Relaxed).is_multiple_of(1000) {
            let limit = descriptors.limit;
            tracing::warn!(
                limit,
                "refusing new clients: raise the limit on open files (LimitNOFILE, ulimit -n)"
            );
        }
        io::Error::other("no descriptor is left for a client")
    })
}

async fn serve(
    shared: Arc<Shared>,
    stream: Stream,
    peer: Peer,
    from: SocketAddr,
    seat: Option<Seat>,
    descriptors: Descriptors,
) -> io::Result<()> {
    match peer {
        Peer::Node(node) => serve_node(&shared, node, stream, seat).await,
        Peer::Client { principal, admin } => {
            let (credential, address) = (stream.credential().clone(), from.to_string());
            let who = Principal { name: principal, admin, credential, address };
            clients::serve(&shared, who, stream, seat, &descriptors).await
        }
    }
}

pub async fn serve_node(
    shared: &Arc<Shared>,
    node: NodeId,
    mut stream: Stream,
    seat: Option<Seat>,
) -> io::Result<()> {
    let (input, back) = tokio::io::split(&mut stream);
    let read = Notify::new();
    let mut input = Reader::new(InspectReader::new(input, |_: &[u8]| read.notify_one()));
    let version = match version::read(&mut input, &[wire::VERSION, lasting::VERSION]).await? {
        Ok(version) => version,
        Err(reason) => {
            // It dials again many times a second.
            static REFUSED: AtomicU64 = AtomicU64::new(0);
            if REFUSED.fetch_add(1, Relaxed).is_multiple_of(1000) {
                tracing::warn!(%node, "{reason}");
            }
            return Ok(());
        }
    };
    let (origin, opening) = match input.next().await? {
        Some(Opening::Origin(origin)) => (Some(origin), input.next().await?),
        opening => (None, opening),
    };
    let (zone, opening) = match opening {
        Some(Opening::Zone(route)) => (Some(route), input.next().await?),
        opening => (None, opening),
    };
    let seat = seat.filter(|_| matches!(opening, Some(Opening::Direct)));
    let route = match opening {
        Some(Opening::Direct) => None,
        Some(Opening::Routed(route)) => Some(route),
        Some(Opening::Spare) => {
            drop((input, back));
            shared.router.spares.keep(node, stream);
            return Ok(());
        }
        Some(Opening::Side) => {
            drop((input, back));
            if let Some((shared, from)) =
                addressee(shared, node, zone).await.filter(|_| node.site == shared.me.site)
            {
                let (router, threads) = (shared.router.clone(), shared.threads.clone());
                let helping = shared.clone().until_closed(sides::help(shared, from, stream));
                threads.spawn_as(Kind::Helper, async move {
                    drop(router.while_at((node, origin), helping).await)
                });
            }
            return Ok(());
        }
        Some(Opening::Zone(_) | Opening::Origin(_)) | None => return Ok(()),
    };
    let mut topologies = shared.router.topology.subscribe();
    // A removed node may still speak for itself, and so be told. It may no longer speak for others.
    let removal = async move {
        drop(topologies.wait_for(|topology| topology.is_removed(node)).await);
        Ok(())
    };
    let speaks_for_another = route.is_some_and(|route| route.from != node);
    let serving = async {
        match route {
            None if node.site != shared.router.me.site && version == wire::VERSION => tokio::select! {
                biased;
                ended = receipts::give(back, &read, false) => ended,
                ended = receive(shared, (node, zone), version, input, seat) => ended,
            },
            None => receive(shared, (node, zone), version, input, seat).await,
            Some(route) if route.to == shared.router.me => tokio::select! {
                biased;
                ended = removal, if speaks_for_another => ended,
                ended = receive(shared, (route.from, zone), version, input, None) => ended,
                ended = receipts::give(back, &read, true) => ended,
            },
            Some(route) => tokio::select! {
                biased;
                ended = removal, if speaks_for_another => ended,
                ended = gateway::pass_on(&shared.router, version, zone, route, tokio::io::join(input.into_rest(), back)) => ended,
            },
        }
    };
    match shared.router.while_at((node, origin), serving).await {
        Ok(ended) => ended,
        // A gateway would pass the answer on to a node that it is not meant for.
        Err(_) if speaks_for_another => Ok(()),
        Err(version) => moved::turn_away(shared, node, version, stream).await,
    }
}

/// The node of this process that a connection is for, and the sender's id in its zone.
async fn addressee(
    main: &Arc<Shared>,
    from: NodeId,
    zone: Option<ZoneRoute>,
) -> Option<(Arc<Shared>, NodeId)> {
    let Some(route) = zone else { return Some((main.clone(), from)) };
    Some((main.zones.for_peer(main, from, route).await?, NodeId { site: route.from, ..from }))
}

async fn receive(
    main: &Arc<Shared>,
    (from, zone): (NodeId, Option<ZoneRoute>),
    version: u32,
    mut input: Reader<impl AsyncRead + Unpin>,
    seat: Option<Seat>,
) -> io::Result<()> {
    let show_main = |frame: &Frame| {
        if let (Some(route), message @ (Message::Topology(update) | Message::Introduction(update))) =
            (zone, frame.outline())
        {
            main.handle([Input::Peer(from, message.clone())]);
            let has_caught_up = matches!(message, Message::Topology(_));
            main.zones.note_greeting(main.me.site, (from, route), &update.topology, has_caught_up);
        }
    };
    // The greeting may be the first that this process hears of the zone, or of the sender's part in it.
    if zone.is_some() && version != lasting::VERSION {
        input.next().await?.inspect(show_main);
    }
    let Some((shared, from)) = addressee(main, from, zone).await else { return Ok(()) };
    let taking = take_messages(&shared, from, version, input, show_main, seat);
    shared.clone().until_closed(taking).await.unwrap_or(Ok(()))
}

async fn take_messages(
    shared: &Arc<Shared>,
    node: NodeId,
    version: u32,
    mut input: Reader<impl AsyncRead + Unpin>,
    look_at: impl Fn(&Frame),
    mut seat: Option<Seat>,
) -> io::Result<()> {
    if version == lasting::VERSION {
        while let Some(message) = input.next().await? {
            shared.handle([Input::Peer(node, Message::Lasting(message))]);
        }
        return Ok(());
    }
    let (mut frames, mut patcher, mut caller) = (Vec::new(), Patcher::default(), Caller::default());
    while let Some(frame) = input.next::<Frame>().await? {
        // Answers go by another connection, so the time since the last question stands in.
        if matches!(
            frame.outline(),
            Message::Query { .. } | Message::Fetch { .. } | Message::Copy { hurried: true, .. }
        ) {
            caller.asked(&shared.threads.naps, Instant::now());
            caller.answered(Instant::now());
        }
        if let Message::Copy { run, .. } = frame.outline() {
            // Other sites' lanes come only by the bulk channel.
            seat.take_if(|_| run.lane.author() != node);
            seat.iter().for_each(|seat| seat.note_own_copies());
        }
        let mut next = Some(frame);
        while let Some(mut frame) = next {
            look_at(&frame);
            if let Some(run) = frame.run_mut() {
                // Its batches may take long to come.
                shared.take_frames(node, &mut patcher, &mut frames);
                runs::complete(&mut input, run).await?;
                seat.iter().for_each(|_| shared.threads.count_own_copy(frame.outline().weight()));
            }
            frames.push(frame);
            next = input.buffered()?;
        }
        shared.take_frames(node, &mut patcher, &mut frames);
    }
    Ok(())
}
