//! Finds a node that answers, among many that may be silent.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use plait_net::tls::{self, Dialer};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

/// Each round that nobody answers doubles the limit for the next, up to the longest.
const FIRST_DIAL: Duration = Duration::from_millis(500);
pub const LONGEST_DIAL: Duration = Duration::from_secs(8);
/// It also tries so many times more nodes, up to the most.
pub const FEW: usize = 4;
const MOST_AT_ONCE: usize = 64;

pub enum Found {
    Node(String),
    /// All have failed, and none by its silence.
    Failures,
    Silence,
}

pub struct Prober {
    dialer: Dialer,
    /// How long a dial may take.
    limit: Duration,
    /// How many to try at once. It is 1 unless the last try has met only silence.
    pub width: usize,
    /// Those whose last dial timed out. None of them is tried alone.
    pub silent: BTreeSet<String>,
}

impl Prober {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, limit: FIRST_DIAL, width: 1, silent: BTreeSet::new() }
    }

    /// A slow name server does not count against the limit.
    pub async fn in_time<T>(
        &self,
        address: &str,
        dial: impl Future<Output = io::Result<T>>,
    ) -> Result<io::Result<T>, Elapsed> {
        match timeout(LONGEST_DIAL, self.dialer.look_up(address)).await? {
            Ok(()) => timeout(self.limit, dial).await,
            Err(error) => Ok(Err(error)),
        }
    }

    pub fn note_silence(&mut self) {
        self.limit = LONGEST_DIAL.min(self.limit * 2);
        self.width = MOST_AT_ONCE.min(self.width * FEW);
    }

    pub fn note_answer(&mut self, address: &str, took: Duration) {
        self.silent.remove(address);
        self.limit = (took * 2).clamp(FIRST_DIAL, self.limit);
    }

    /// Dials all at once. A rejection is an answer too, unless it `is_known`.
    pub async fn first_of(&self, site: &str, addresses: &[String], is_known: impl Fn(&str) -> bool) -> Found {
        let mut dials = FuturesUnordered::new();
        for address in addresses {
            let dial = self.in_time(address, self.dialer.to_site(address, site));
            dials.push(async move { (address, dial.await) });
        }
        let mut found = Found::Failures;
        while let Some((address, result)) = dials.next().await {
            match result {
                Err(_) => found = Found::Silence,
                Ok(Err(error)) if !tls::is_rejection(&error) || is_known(address) => {}
                Ok(_) => return Found::Node(address.clone()),
            }
        }
        found
    }
}
