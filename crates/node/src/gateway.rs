//! Passing other nodes' connections on, and the beat by which their senders know that the way is open.

use std::io;
use std::time::Duration;

use plait_net::frame::Writer;
use plait_protocol::wire::{self, Opening, ZoneRoute};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, copy_bidirectional_with_sizes};
use tokio::time::{sleep, timeout};

use crate::router::Router;
use crate::spares::ring;

const BEAT_EVERY: Duration = Duration::from_millis(500);
/// A gateway that is paused or cut off closes nothing, so silence is the only sign.
const SILENCE: Duration = Duration::from_millis(2500);
/// The first beat waits for the gateways' own dials too.
const FIRST_SILENCE: Duration = Duration::from_secs(5);
/// The buffers of one connection, toward its receiver and back.
const BUFFERS: (usize, usize) = (64 << 10, 16);

/// Starts a connection to another node.
pub fn open<W: AsyncWrite + Unpin>(
    sink: W,
    version: u32,
    zone: Option<ZoneRoute>,
    opening: Opening,
) -> io::Result<Writer<W>> {
    let mut output = Writer::new(sink);
    output.push(&version)?;
    zone.map(Opening::Zone).into_iter().chain([opening]).try_for_each(|it| output.push(&it))?;
    Ok(output)
}

/// Carries the rest of a connection between a node of this site and one of another.
pub async fn pass_on(
    router: &Router,
    version: u32,
    zone: Option<ZoneRoute>,
    route: wire::Route,
    mut incoming: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let crosses = (route.from.site == router.me.site) != (route.to.site == router.me.site);
    let hops_left = route.hops_left.checked_sub(1).filter(|_| crosses && router.is_gateway());
    let hops_left = hops_left.ok_or_else(|| io::Error::other("this node is not a gateway on that route"))?;
    let mut onward = router.connect(router.hops(route.to, hops_left)).await?;
    open(&mut onward, version, zone, Opening::Routed(wire::Route { hops_left, ..route }))?.flush().await?;
    copy_bidirectional_with_sizes(&mut incoming, &mut onward, BUFFERS.0, BUFFERS.1).await.map(drop)
}

/// The receiver's part. It returns only when the connection is over.
pub async fn beat(mut back: impl AsyncWrite + Unpin) -> io::Error {
    loop {
        if let Err(error) = ring(&mut back).await {
            return error;
        }
        sleep(BEAT_EVERY).await;
    }
}

/// The sender's part. It returns when the beat stops.
pub async fn hear_beats(mut back: impl AsyncRead + Unpin) -> io::Error {
    let mut patience = FIRST_SILENCE;
    loop {
        match timeout(patience, back.read_u8()).await {
            Ok(Ok(_)) => patience = SILENCE,
            Ok(Err(error)) => return error,
            Err(elapsed) => return elapsed.into(),
        }
    }
}
