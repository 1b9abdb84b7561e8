//! Passing other nodes' connections on.

use std::io;

use plait_net::frame::Writer;
use plait_protocol::wire::{self, Opening, Origin, ZoneRoute};
use tokio::io::{AsyncRead, AsyncWrite, copy_bidirectional_with_sizes};

use crate::router::Router;

/// The buffers of one connection, toward its receiver and back.
const BUFFERS: (usize, usize) = (64 << 10, 16);

/// Starts a connection to another node.
pub fn open<W: AsyncWrite + Unpin>(
    sink: W,
    version: u32,
    origin: Option<Origin>,
    zone: Option<ZoneRoute>,
    opening: Opening,
) -> io::Result<Writer<W>> {
    let mut output = Writer::new(sink);
    output.push(&version)?;
    // Other releases could not read it.
    let origin = origin.filter(|_| version == wire::VERSION).map(Opening::Origin);
    origin.into_iter().chain(zone.map(Opening::Zone)).chain([opening]).try_for_each(|it| output.push(&it))?;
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
    open(&mut onward, version, router.origin(), zone, Opening::Routed(wire::Route { hops_left, ..route }))?
        .flush()
        .await?;
    copy_bidirectional_with_sizes(&mut incoming, &mut onward, BUFFERS.0, BUFFERS.1).await.map(drop)
}
