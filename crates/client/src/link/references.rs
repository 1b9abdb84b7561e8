//! Asks other nodes whether the one that a session dials has a key which is no longer a node's.
//!
//! That node cannot be asked itself, and a client file may be older than its removal.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use plait_net::tls::Dialer;
use tokio::time::timeout;

const MOST_ASKED: usize = 4;
/// How long a session waits for the first answer, and then for the rest. One silent node costs it only the second.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(50));
/// A later answer still ends the connection.
const GIVE_UP_AFTER: Duration = Duration::from_secs(8);

/// Gives for each of the first `addresses` whether it has answered. The dialer takes in what they say.
pub fn ask<'a>(
    dialer: &Dialer,
    addresses: impl Iterator<Item = &'a String>,
) -> impl Stream<Item = bool> + Unpin + 'static {
    let ask = |address: &String| {
        let (dialer, address) = (dialer.clone(), address.clone());
        async move { matches!(timeout(GIVE_UP_AFTER, dialer.ask_for_former_keys(&address)).await, Ok(Ok(()))) }
    };
    addresses.take(MOST_ASKED).map(ask).collect::<FuturesUnordered<_>>()
}

/// Waits for the answers that come promptly.
pub async fn await_prompt(answers: &mut (impl Stream<Item = bool> + Unpin)) {
    let first = async { while answers.next().await == Some(false) {} };
    if timeout(PATIENCE.0, first).await.is_ok() {
        let _ = timeout(PATIENCE.1, answers.count()).await;
    }
}
