//! The first message of every connection, which says what wire format its sender speaks.

use std::io;

use plait_net::frame::Reader;
use plait_protocol::wire;
use tokio::io::AsyncRead;

use crate::metrics::COUNTERS;

/// The version that the other side speaks, or why that is not one of `known`.
pub async fn read(
    input: &mut Reader<impl AsyncRead + Unpin>,
    known: &[u32],
) -> io::Result<Result<u32, String>> {
    let ours = wire::VERSION;
    Ok(match input.next::<u32>().await? {
        Some(theirs) if !known.contains(&theirs) => {
            COUNTERS.foreign_versions.inc();
            Err(format!(
                "this node speaks wire version {ours}, not {theirs}: the two run different releases of Plait"
            ))
        }
        version => Ok(version.unwrap_or(ours)),
    })
}
