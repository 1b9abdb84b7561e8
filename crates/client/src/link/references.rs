//! Asks other nodes whether the one that a session dials has a key which is no longer a node's.
//!
//! That node cannot be asked itself, and a client file may be older than its removal. No wait for the answers is long
//! enough for every case (journal/former-keys.md).

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use plait_net::tls::{Dialer, NodeKey};
use tokio::time::timeout;

/// Answers that are wanted. Another node is asked for each that gives none.
const WANTED: usize = 4;
/// How long a session waits for the first answer, and then for the rest. One silent node costs it only the second.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(50));
/// How long it waits for an address that the dialled node has never heard of, as if that came from an old image.
const PATIENCE_WITH_STRANGERS: Duration = Duration::from_secs(3);
const GIVE_UP_AFTER: Duration = Duration::from_secs(8);

pub struct References {
    dialer: Dialer,
    unasked: std::vec::IntoIter<String>,
    silent: Vec<String>,
    /// Each gives its address, and whether that has answered. The dialer takes in what they say.
    questions: FuturesUnordered<BoxFuture<'static, (String, bool)>>,
}

impl References {
    pub fn ask(dialer: &Dialer, addresses: Vec<String>) -> Self {
        let (silent, questions) = Default::default();
        let mut references =
            Self { dialer: dialer.clone(), unasked: addresses.into_iter(), silent, questions };
        (0..WANTED).for_each(|_| references.ask_another());
        references
    }

    fn ask_another(&mut self) {
        let (Some(address), dialer) = (self.unasked.next(), self.dialer.clone()) else { return };
        self.silent.push(address.clone());
        let question = async move {
            let answer = timeout(GIVE_UP_AFTER, dialer.ask_for_former_keys(&address)).await;
            (address, matches!(answer, Ok(Ok(()))))
        };
        self.questions.push(question.boxed());
    }

    /// Whether the next question to end was answered.
    async fn next(&mut self) -> Option<bool> {
        let (address, has_answered) = self.questions.next().await?;
        self.silent.retain(|it| *it != address);
        if !has_answered {
            self.ask_another();
        }
        Some(has_answered)
    }

    /// Waits for the answers that are due before the node at `dialled` serves the session.
    pub async fn await_prompt(&mut self, dialled: &str) {
        let first = async { while self.next().await == Some(false) {} };
        if timeout(PATIENCE.0, first).await.is_ok() {
            let _ = timeout(PATIENCE.1, async { while self.next().await.is_some() {} }).await;
        }
        if self.silent.is_empty() {
            return;
        }
        let _ = timeout(PATIENCE_WITH_STRANGERS, async {
            let awaited = [&self.silent, self.unasked.as_slice()].concat();
            let strangers = self.dialer.ask_for_strangers(dialled, awaited).await.unwrap_or_default();
            while self.silent.iter().any(|it| strangers.contains(it)) && self.next().await.is_some() {}
        })
        .await;
    }

    /// Returns if an answer that is still to come shows `key` to be a former one.
    pub async fn expose(&mut self, key: &NodeKey) {
        while !self.dialer.is_former(key)
            && let Some(has_answered) = self.next().await
        {
            if has_answered && self.dialer.is_former(key) {
                return;
            }
        }
        std::future::pending().await
    }
}
