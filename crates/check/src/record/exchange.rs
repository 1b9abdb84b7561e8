//! Passes tokens, cut strings and the number of the present round between sessions, outside the history.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Process, actor, side_container};
use crate::history::{Round, Scope};

const ROUND: Duration = Duration::from_secs(5);
const RUSH: Duration = Duration::from_millis(1500);
const NOTES_KEPT: usize = 16;
const MAILBOXES: u8 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub enum Subject {
    /// A token's name in the record, and its string.
    Token(u64, String),
    /// A cut string, and what was read there.
    Cut(String, Scope),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    pub round: Round,
    pub subject: Subject,
}

pub struct Exchange {
    round: Mutex<(Round, Instant)>,
    notes: Mutex<VecDeque<Note>>,
    outgoing: Mutex<Option<Note>>,
}

impl Exchange {
    pub fn new() -> Self {
        Self { round: Mutex::new((0, Instant::now())), notes: Mutex::default(), outgoing: Mutex::default() }
    }

    pub fn round(&self) -> Round {
        let mut round = self.round.lock();
        if round.1.elapsed() >= ROUND {
            *round = (round.0 + 1, Instant::now());
        }
        round.0
    }

    /// Whether the programs in a mount now contend for one file, as they do at the start of each round.
    pub fn is_rush(&self) -> bool {
        self.round();
        self.round.lock().1.elapsed() < RUSH
    }

    pub fn post(&self, note: Note) {
        *self.outgoing.lock() = Some(note.clone());
        self.receive(note);
    }

    fn receive(&self, note: Note) {
        let (mut round, mut notes) = (self.round.lock(), self.notes.lock());
        if note.round > round.0 {
            *round = (note.round, Instant::now());
        }
        notes.truncate(NOTES_KEPT - 1);
        notes.push_front(note);
    }

    pub fn pick(&self, rng: &mut StdRng) -> Option<Note> {
        self.notes.lock().iter().choose(rng).cloned()
    }
}

/// Trades notes with other processes through a container of its own, with a session of its own, so that
/// no session of the workload comes to depend on a note.
pub async fn courier(process: Arc<Process>) {
    let mut known = HashMap::new();
    loop {
        // A lost note costs some coverage and no more. The workload records the site's failures.
        let _ = trade(&process, &mut known).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn trade(process: &Process, known: &mut HashMap<usize, plait_client::Bytes>) -> Result<()> {
    let session = actor::connect(process, 0, &side_container(&process.container), false).await?;
    loop {
        let mailboxes = session.latest().get_many((0..MAILBOXES).map(|number| number.to_string())).await?;
        for (number, bytes) in mailboxes.into_iter().enumerate() {
            if let Some(bytes) = bytes.filter(|bytes| known.get(&number) != Some(bytes)) {
                process.exchange.receive(postcard::from_bytes(&bytes)?);
                known.insert(number, bytes);
            }
        }
        let outgoing = process.exchange.outgoing.lock().take();
        if let Some(note) = outgoing {
            session.put(rand::random_range(..MAILBOXES).to_string(), postcard::to_stdvec(&note)?).await?;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}
