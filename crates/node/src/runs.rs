//! A message's batches follow its frame on the connection, each as a raw message. So they are encrypted from where they
//! are, and decrypted to where they stay. The frame has an empty batch in the place of each.

use std::io;

use plait_net::frame::{Reader, Writer};
use plait_protocol::wire::patcher::Patcher;
use plait_protocol::wire::peer::{Message, Run};
use tokio::io::{AsyncRead, AsyncWrite};

/// After an inner error the message is left out, and the connection can go on.
pub fn push(
    output: &mut Writer<impl AsyncWrite + Unpin>,
    patcher: &mut Patcher,
    mut message: Message,
) -> io::Result<io::Result<()>> {
    let batches = message.run_mut().into_iter().flat_map(|run| &mut run.batches);
    let batches: Vec<_> = batches.map(std::mem::take).collect();
    let pushed = patcher.send(message, |frame| output.push(frame));
    if pushed.is_ok() {
        batches.into_iter().try_for_each(|batch| output.push_raw(batch))?;
    }
    Ok(pushed)
}

/// Also checks the batches, while they are in this processor's cache and the node's lock is not held.
pub async fn complete(input: &mut Reader<impl AsyncRead + Unpin>, run: &mut Run) -> io::Result<()> {
    for batch in &mut run.batches {
        *batch = input.next_raw().await?;
    }
    run.verified = Some(run.verify());
    Ok(())
}
