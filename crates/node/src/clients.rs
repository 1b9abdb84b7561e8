//! A client's connection: its requests go to the node or take the fast path, and the replies come back.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use plait_core::{ConnId, Input, Principal, Taken};
use plait_net::frame::{Reader, Writer};
use plait_net::tls::{DEAD, Duplex, Meeting, Stream};
use plait_protocol::Error;
use plait_protocol::wire::client::{Reply, Request};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::{sleep, timeout};

use crate::crowd::Place;
use crate::descriptors::Descriptors;
use crate::forwarder::Forwarder;
use crate::gathering::Source;
use crate::metrics::{COUNTERS, Meter};
use crate::naps::Caller;
use crate::shared::{Outgoing, Shared};
use crate::threads::Seat;
use crate::{sides, version};

/// A connection can only be paused between bursts, and each request may bring megabytes of reply.
const BURST: usize = 64;
/// How often a paused connection looks whether it may go on.
const PAUSE: Duration = Duration::from_millis(2);
/// A client gives up its seat after this many calls without a write.
const ONLY_READS: u64 = 256;
const STUCK: Duration = Duration::from_secs(1);
const LINGER: Duration = Duration::from_secs(2);

/// The session's greeting decides which node of the process serves it.
pub async fn serve(
    main: &Arc<Shared>,
    who: Principal,
    stream: Stream,
    seat: Option<Seat>,
    descriptors: &Descriptors,
) -> io::Result<()> {
    let meter = Meter::new(stream.credential().terms.expires);
    let stream = Duplex::from(stream);
    let (mut input, mut output) = (Reader::wary(stream.clone()), Writer::new(stream.clone()));
    if let Err(reason) = version::read(&mut input, &[plait_protocol::wire::VERSION]).await? {
        return dismiss(input, output, Error::Invalid(reason)).await;
    }
    if input.skip_empty().await? {
        let _turn = descriptors.for_handshake().await;
        offer_local(&stream, &mut input, &mut output).await?;
    }
    let first = match input.next().await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            return dismiss(input, output, Error::Invalid(error.to_string())).await;
        }
        request => request?,
    };
    let Some(first) = first else { return Ok(()) };
    drop(main.router.has_asked.subscribe().wait_for(|&it| it).await);
    if main.router.stands_aside() {
        return Ok(());
    }
    let placed = if let Request::Hello(hello) = &first { main.zones.for_session(main, hello) } else { None };
    let (shared, (replier, replies)) = (placed.as_ref().unwrap_or(main), mpsc::unbounded_channel());
    let conn = shared.connect(who, replier.clone());
    let serving = converse(shared, (conn, first), (stream, input, output), (replier, replies), meter, seat);
    let result = tokio::select! {
        biased;
        () = shared.router.withdrawal() => None,
        result = shared.clone().until_closed(serving) => result,
    };
    shared.disconnect(conn);
    result.unwrap_or(Ok(()))
}

/// It reads no request while a reply is stuck.
async fn converse(
    shared: &Arc<Shared>,
    (conn, first): (ConnId, Request),
    (stream, mut input, mut output): (Duplex, Reader<Duplex>, Writer<Duplex>),
    (replier, mut replies): (UnboundedSender<Outgoing>, UnboundedReceiver<Outgoing>),
    mut meter: Meter,
    mut seat: Option<Seat>,
) -> io::Result<()> {
    let mut paused = shared.handle_from(conn, [Input::Request(conn, first)]);
    let (mut inputs, mut waits, mut container) = (Vec::new(), 0, shared.container(conn));
    let (mut place, mut calls) = (Place::default(), 0u64);
    let (naps, mut caller) = (&shared.threads.naps, Caller::default());
    let mut forwarder = Forwarder::new(shared, conn);
    let mut source = Source::new(&shared.gathering, stream);
    loop {
        tokio::select! {
            biased;
            Some(reply) = replies.recv() => {
                place.wait_turn().await;
                let (mut next, mut held) = (Some(reply), 0);
                while let Some((reply, bytes)) = next {
                    held += bytes;
                    source.reply(&reply);
                    match reply {
                        Reply::Rejected(error) => return dismiss(input, output, error).await,
                        reply => push(&mut output, &mut meter, reply)?,
                    }
                    next = output.has_room().then(|| replies.try_recv().ok()).flatten();
                }
                flush(shared, conn, &mut output).await?;
                if held > 0 {
                    shared.sent(conn, held);
                }
                caller.answered(Instant::now());
                (paused, waits) = (paused && forwarder.pass(&mut inputs).await, 0);
            }
            request = input.next(), if !paused => {
                request.iter().flatten().for_each(|request| place.follow(container.as_ref(), request));
                // A crowd leaves in turns too.
                place.wait_turn().await;
                let first = match request {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        return dismiss(input, output, Error::Invalid(error.to_string())).await;
                    }
                    request => request?,
                };
                let Some(first) = first else { return Ok(()) };
                let now = Instant::now();
                caller.asked(naps, now);
                if matches!(first, Request::Write(_)) {
                    if !source.is_gathered() && shared.gathering.allows_naps(shared.threads.is_on_main()) {
                        naps.note_write(now);
                    }
                    calls = 0;
                } else if matches!(first, Request::Call { .. }) {
                    shared.threads.busy_poll.note_read();
                    calls += 1;
                    seat.take_if(|_| calls > ONLY_READS);
                }
                let mut next = Some(first);
                for count in 1.. {
                    let Some(request) = next else { break };
                    meter.request(&request);
                    source.request(now, &request);
                    let may_cut = output.has_room() && matches!(request, Request::Call { .. });
                    match container.as_ref().filter(|_| may_cut).and_then(|it| Some((it, shared.at_hand()?))) {
                        Some((container, local)) => match local.fast_path().take(&local, now - shared.epoch, conn, container, request) {
                            Taken::Answered(reply) => push(&mut output, &mut meter, reply)?,
                            Taken::Passed(it) => inputs.extend(sides::offer(shared, local.fast_path(), it.into(), &replier)),
                        },
                        None => inputs.push(Input::Request(conn, request)),
                    }
                    next = if count < BURST { input.buffered()? } else { None };
                }
                (paused, waits) = (!inputs.is_empty() && forwarder.pass(&mut inputs).await, 0);
                source.review(now, shared.threads.is_on_main());
                container = container.or_else(|| shared.container(conn));
                if output.pending() > 0 {
                    flush(shared, conn, &mut output).await?;
                    caller.answered(Instant::now());
                }
            }
            () = source.look(), if !paused => source.review(Instant::now(), shared.threads.is_on_main()),
            () = async { sleep(PAUSE).await }, if paused => {
                (paused, waits) = (forwarder.pass(&mut inputs).await, waits + 1);
                // A client that heard nothing for this long has left, and its farewell is behind unread requests.
                if paused && PAUSE * waits > DEAD {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
    }
}

/// Gives up on a client that takes nothing while others wait for the memory of its replies. It asks again when it wakes.
async fn flush(shared: &Shared, conn: ConnId, output: &mut Writer<Duplex>) -> io::Result<()> {
    loop {
        let before = output.pending();
        match timeout(STUCK, output.flush()).await {
            Ok(flushed) => return flushed,
            Err(stuck) if output.pending() == before && shared.keeps_others_waiting(conn) => {
                return Err(stuck.into());
            }
            Err(_) => {}
        }
    }
}

/// Moves to a Unix socket, unless the client does not find it and carries on where it is.
async fn offer_local(
    stream: &Duplex,
    input: &mut Reader<Duplex>,
    output: &mut Writer<Duplex>,
) -> io::Result<()> {
    let hosting = stream.meeting().map(Meeting::host);
    output.push(&())?;
    output.flush().await?;
    let Some(hosting) = hosting else { return Ok(()) };
    tokio::select! {
        biased;
        met = timeout(LINGER, hosting) => met.into_iter().flatten().for_each(|met| stream.move_to(met)),
        stays = input.skip_empty() => drop(stays?),
    }
    Ok(())
}

/// Tells the client why it is being cut off. Closing with unread input would reset the connection, and could
/// destroy that message, so the client gets a moment to leave first.
async fn dismiss(
    input: Reader<impl AsyncRead + Unpin>,
    mut output: Writer<impl AsyncWrite + Unpin>,
    why: Error,
) -> io::Result<()> {
    COUNTERS.count_refusal(&why);
    output.push(&Reply::Rejected(why))?;
    let (mut input, mut sink) = (input.into_rest(), tokio::io::sink());
    let parting = async { tokio::try_join!(output.shutdown(), tokio::io::copy(&mut input, &mut sink)) };
    timeout(LINGER, parting).await?.map(drop)
}

/// An answer that is too large for a message becomes an error, and the connection goes on.
fn push(output: &mut Writer<impl AsyncWrite + Unpin>, meter: &mut Meter, reply: Reply) -> io::Result<()> {
    meter.reply(&reply);
    match (output.push(&reply), reply) {
        (Err(error), Reply::Done { id, .. }) => {
            output.push(&Reply::Done { id, result: Err(Error::Invalid(error.to_string())) })
        }
        (result, _) => result,
    }
}
