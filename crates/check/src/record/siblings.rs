//! Threads that share one session, and programs that share one mount.
//!
//! Each is a writer of its own in the record. An action inherits from the others' actions that ended before
//! it began, and so is owed all that those wrote and saw.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use crate::history::{Event, Round, Step, Writer};
use crate::log::Log;

/// Its clones are the others' handles.
#[derive(Clone, Default)]
pub struct Siblings {
    /// Each one's last action: its round, and the name that it has in the record.
    ended: Arc<Mutex<HashMap<Writer, (Round, u64)>>>,
    inherited: HashMap<Writer, u64>,
}

impl Siblings {
    pub fn begin(&mut self, log: &Log, writer: Writer, round: Round) -> Result<()> {
        let mut steps = Vec::new();
        for (&other, &(its_round, name)) in self.ended.lock().iter() {
            if other != writer && its_round == round && self.inherited.insert(other, name) != Some(name) {
                steps.push(Event::Step(round, Step::Inherited(name)));
            }
        }
        log.add(writer, steps)
    }

    pub fn end(&self, log: &Log, writer: Writer, round: Round) -> Result<()> {
        if Arc::strong_count(&self.ended) > 1 {
            let name = rand::random();
            log.add(writer, [Event::Step(round, Step::Token(name))])?;
            self.ended.lock().insert(writer, (round, name));
        }
        Ok(())
    }
}
