//! The first message of every connection, which says what wire format its sender speaks.

use std::io;

use plait_net::frame::Reader;
use plait_protocol::wire;
use tokio::io::AsyncRead;

use crate::metrics::COUNTERS;

/// The other side's wire version, if it is not ours.
pub async fn foreign(input: &mut Reader<impl AsyncRead + Unpin>) -> io::Result<Option<String>> {
    let version = input.next::<u32>().await?.filter(|&version| version != wire::VERSION);
    COUNTERS.foreign_versions.inc_by(version.is_some().into());
    let ours = wire::VERSION;
    Ok(version.map(|theirs| {
        format!("this node speaks wire version {ours}, not {theirs}: the two run different releases of Plait")
    }))
}
