//! One writer: a session that sends each write when it is due, whether or not the last has returned.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use plait_client::{Attrs, Pending, Session, Write};

use super::outcome::Tally;
use super::run::Run;
use super::workload::{Action, WriteId};
use crate::clock::Stamp;

/// How long after the window a writer that is behind may still send.
const GRACE: Duration = Duration::from_secs(1);
/// Unacknowledged writes of all writers together, in an unpaced run.
const UNPACED_DEPTH: f64 = 4096.0;

pub struct Writer {
    run: Arc<Run>,
    number: u32,
    /// Writes a second; `None` for as fast as possible.
    rate: Option<f64>,
    /// Shared with the other writers of this thread.
    tally: Arc<Mutex<Tally>>,
    pub sent: u32,
    /// When each write was acknowledged.
    pub acks: Vec<Stamp>,
}

impl Writer {
    pub fn new(run: Arc<Run>, number: u32, tally: Arc<Mutex<Tally>>) -> Self {
        let load = &run.plan.load;
        let rate = run.plan.rate_of(number);
        let acks = Vec::with_capacity(rate.map_or(0, |rate| (rate * f64::from(load.seconds)) as usize + 1));
        Self { run, number, rate, tally, sent: 0, acks }
    }

    pub fn id(&self, seq: u32) -> WriteId {
        WriteId { writer: self.number, seq }
    }

    pub fn is_timed(&self) -> bool {
        !self.run.plan.is_stopped(self.number)
    }

    /// Bounds memory under overload. A write that this delays is still timed from when it was due.
    fn depth(&self) -> usize {
        let plan = &self.run.plan;
        let unpaced = plan.weight(self.number) * (UNPACED_DEPTH / f64::from(plan.load.writers)).max(1.0);
        let paced = |rate: f64| (rate / 4.0).clamp(8.0, 1024.0).max(f64::from(2 * plan.load.burst));
        self.rate.map_or(unpaced.min(256.0), paced).ceil() as usize
    }

    fn due(&self, seq: u32, now: Duration) -> Option<Duration> {
        let due = self.run.workload.due(&self.run.plan, self.id(seq)).unwrap_or(now);
        (due < self.run.plan.window()).then_some(due)
    }

    /// Returns when the window is over and nothing is pending, or at the first failure.
    pub async fn write(&mut self, session: &Session) -> plait_client::Result<()> {
        let (clock, depth) = (self.run.clock, self.depth());
        let last_send = self.run.plan.window() + if self.is_timed() { GRACE } else { Duration::ZERO };
        let mut pending = VecDeque::<(Duration, Pending)>::new();
        let timer = tokio::time::sleep_until(clock.at(Duration::ZERO));
        tokio::pin!(timer);
        timer.as_mut().await;
        loop {
            let now = clock.now();
            let due = self.due(self.sent, now).filter(|_| pending.len() < depth && now < last_send);
            let early = due.filter(|&due| due > now).map(|due| clock.at(due));
            if let Some(deadline) = early.filter(|&deadline| deadline != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            let oldest = pending.front_mut().map(|(due, write)| async { write.await.map(|()| *due) });
            tokio::select! {
                biased;
                Some(acked) = OptionFuture::from(oldest) => {
                    pending.pop_front();
                    self.note_ack(acked?);
                }
                _ = OptionFuture::from(early.map(|_| timer.as_mut())), if due.is_some() => {
                    let due = due.unwrap_or(now);
                    pending.push_back((due, self.send(session).await?));
                    if self.is_timed() {
                        self.tally.lock().stages.send.record(clock.now().saturating_sub(due));
                    }
                }
                else => return Ok(()),
            }
        }
    }

    async fn send(&mut self, session: &Session) -> plait_client::Result<Pending> {
        let (workload, id) = (&self.run.workload, self.id(self.sent));
        let write = match workload.op(id).action {
            Action::Create => Write::Put(Attrs { meta: workload.meta(id), ..Attrs::default() }),
            Action::AppendOwn | Action::AppendShared => Write::Append,
        };
        self.sent += 1;
        session.start(workload.path(workload.file(id)), write, workload.record(id)).await
    }

    fn note_ack(&mut self, due: Duration) {
        let now = self.run.clock.now();
        if self.is_timed() {
            let waiting_since = self.acks.last().map_or(due, |&last| due.max(last.into()));
            self.tally.lock().ack.record(now, now.saturating_sub(due), now.saturating_sub(waiting_since));
        }
        self.acks.push(now.into());
    }

    pub fn unsent(&self) -> u64 {
        if self.rate.is_none() || !self.is_timed() {
            return 0;
        }
        (self.sent..).take_while(|&seq| self.due(seq, Duration::ZERO).is_some()).count() as u64
    }
}
