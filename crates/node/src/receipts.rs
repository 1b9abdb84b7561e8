//! How the sender on a connection between sites knows that it still carries bytes.
//!
//! A relay on the way may take bytes and pass none on, which TCP does not notice. So the receiving node sends a
//! receipt soon after it has read any. A slow link brings some bytes all the time, however large its messages are.
//! Through gateways the receiver also beats while nothing comes, since one that is paused or cut off closes nothing.

use std::io;
use std::time::Duration;

use futures::FutureExt;
use plait_model::codec;
use plait_protocol::wire::Moves;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const BEAT: u8 = 0;
const RECEIPT: u8 = 1;
/// Ends any connection whose sender may have been [moved](crate::moved). A length and [`Moves`] follow.
const MOVED: u8 = 2;
const MOST_BYTES: u32 = 1 << 20;
const BEAT_EVERY: Duration = Duration::from_millis(500);
const SILENCE: Duration = Duration::from_millis(2500);
/// The first beat waits for the gateways' own dials too.
const FIRST_SILENCE: Duration = Duration::from_secs(5);
const RECEIPT_AFTER: Duration = Duration::from_secs(1);
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// The receiver's part, where `read` is told of each read. It returns only when the connection is over.
pub async fn give(mut back: impl AsyncWrite + Unpin, read: &Notify, beats: bool) -> io::Result<()> {
    loop {
        let sign = if beats {
            read.notified().now_or_never().map_or(BEAT, |()| RECEIPT)
        } else {
            read.notified().await;
            sleep(RECEIPT_AFTER).await;
            RECEIPT
        };
        back.write_u8(sign).await?;
        back.flush().await?;
        sleep(BEAT_EVERY).await;
    }
}

pub async fn tell_of_move(mut back: impl AsyncWrite + Unpin, moves: &Moves) -> io::Result<()> {
    let body = codec::encode(moves);
    back.write_all(&[&[MOVED][..], &(body.len() as u32).to_be_bytes(), &body].concat()).await?;
    back.flush().await
}

async fn hear_of_move(mut back: impl AsyncRead + Unpin) -> io::Result<Moves> {
    let (length, mut body) = (back.read_u32().await?.min(MOST_BYTES), Vec::new());
    back.take(length.into()).read_to_end(&mut body).await?;
    codec::decode(&body, "moves").map_err(io::Error::other)
}

/// The sender's part, where `written` is told of each write that calls for a receipt. It returns only with an error, or
/// with the moves that the sender has missed.
pub async fn expect(mut back: impl AsyncRead + Unpin, written: &Notify, beats: bool) -> io::Result<Moves> {
    let mut patience = if beats { FIRST_SILENCE } else { Duration::MAX };
    loop {
        let receipt = async {
            loop {
                let sign = timeout(patience, back.read_u8()).await??;
                patience = if beats { SILENCE } else { patience };
                if sign != BEAT {
                    return io::Result::Ok(sign);
                }
            }
        };
        tokio::select! {
            biased;
            sign = receipt => if sign? == MOVED {
                return timeout(SILENCE, hear_of_move(&mut back)).await?;
            },
            () = written.notified().then(|()| sleep(STALLED_AFTER)) => {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "its bytes do not arrive"));
            }
        }
        // The receipt may be for all that was written, and then no other follows.
        written.notified().now_or_never();
    }
}
