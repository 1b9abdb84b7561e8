//! Logs the calls that are slow, and the times in which the machine itself is.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;

use super::Process;
use crate::history::{Event, Micros, Writer};
use crate::log;

const SLOW: Micros = 1_000_000;
const NAP: Micros = 10_000;
/// A shorter wait for a processor is not worth an event.
const LATE: Micros = 30_000;

impl Process {
    /// Call it when a call that began at `since` has succeeded.
    pub(super) fn note_if_slow(&self, writer: Writer, call: &str, since: Micros) -> Result<()> {
        if log::now() - since < SLOW {
            return Ok(());
        }
        self.log.add(writer, [Event::Slow { call: call.into(), since }])
    }
}

/// Starts a thread that only sleeps, so that nothing but the machine can make it late.
pub(super) fn watch_the_machine(process: &Arc<Process>) {
    let process = Arc::downgrade(process);
    std::thread::spawn(move || {
        loop {
            let since = log::now() + NAP;
            std::thread::sleep(Duration::from_micros(NAP));
            let is_late = log::now() > since + LATE;
            let Some(process) = Weak::upgrade(&process) else { return };
            if is_late && process.log.add(0, [Event::Starved { since }]).is_err() {
                return;
            }
        }
    });
}
