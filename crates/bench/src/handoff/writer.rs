//! One writer: a session that sends each write when it is due, whether or not the last has returned.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, Either, OptionFuture};
use futures::{FutureExt, poll};
use parking_lot::Mutex;
use plait_client::{Attrs, Pending, Session, Write};

use super::outcome::Tally;
use super::run::Run;
use super::workload::{Action, File, TEMPORARY, WriteId};
use crate::clock::Stamp;

/// How long after the window a writer that is behind may still send.
const GRACE: Duration = Duration::from_secs(1);
/// Unacknowledged writes of all writers together, in an unpaced run.
const UNPACED_DEPTH: f64 = 4096.0;
/// A workflow's writer reads a file that was due this long ago.
const INPUT_AGE: Duration = Duration::from_secs(1);

/// A write, or a put and its rename.
type Sent = Either<Pending, BoxFuture<'static, plait_client::Result<()>>>;

/// Polls `write` once, and leaves the rest to a task of its own.
async fn begin(mut write: BoxFuture<'static, plait_client::Result<()>>) -> Sent {
    // A poll that has used up its task's budget would not take its place in any order.
    Either::Right(match poll!(tokio::task::unconstrained(&mut write)) {
        Poll::Ready(result) => std::future::ready(result).boxed(),
        Poll::Pending => tokio::spawn(write).map(|ended| ended.expect("a write does not panic")).boxed(),
    })
}

pub struct Writer {
    run: Arc<Run>,
    number: u32,
    /// Writes a second; `None` for as fast as possible.
    rate: Option<f64>,
    /// Shared with the other writers of this thread.
    tally: Arc<Mutex<Tally>>,
    /// The appends to its newest file take turns at this, while they wait for that file's rename.
    newest: Arc<tokio::sync::Mutex<()>>,
    pub sent: u32,
    /// When each write was acknowledged.
    pub acks: Vec<Stamp>,
}

impl Writer {
    pub fn new(run: Arc<Run>, number: u32, tally: Arc<Mutex<Tally>>) -> Self {
        let load = &run.plan.load;
        let rate = run.plan.rate_of(number);
        let acks = Vec::with_capacity(rate.map_or(0, |rate| (rate * f64::from(load.seconds)) as usize + 1));
        Self { run, number, rate, tally, newest: Arc::default(), sent: 0, acks }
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
        let mut pending = VecDeque::<(Duration, Sent)>::new();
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

    async fn send(&mut self, session: &Session) -> plait_client::Result<Sent> {
        let (workload, id) = (&self.run.workload, self.id(self.sent));
        let (action, path) = (workload.op(id).action, workload.path(workload.file(id)));
        let write = match action {
            Action::Create => Write::Put(Attrs { meta: workload.meta(id), ..Attrs::default() }),
            Action::AppendOwn | Action::AppendShared => Write::Append,
        };
        self.sent += 1;
        if !self.run.plan.load.workflow || action == Action::AppendShared {
            return session.start(path, write, workload.record(id)).await.map(Either::Left);
        } else if action == Action::AppendOwn {
            let (session, file, data) = (session.clone(), self.newest.clone(), workload.record(id));
            let append = async move {
                let turn = file.lock().await;
                let queued = session.start(path, write, data).await?;
                drop(turn);
                queued.await
            };
            return Ok(begin(append.boxed()).await);
        } else if self.number.is_multiple_of(10) {
            self.read_input(session).await?;
        }
        let (session, temporary) = (session.clone(), format!("{path}{TEMPORARY}"));
        let put = session.start(&temporary, write, workload.record(id)).await?;
        self.newest = Arc::default();
        // From its first poll, the rename keeps the writer's appends to the file behind it.
        Ok(begin(async move { futures::try_join!(put, session.mv(temporary, path)).map(drop) }.boxed()).await)
    }

    /// Reads a recent file of a writer at the next site, so that the following writes depend on it if it has come.
    async fn read_input(&self, session: &Session) -> plait_client::Result<()> {
        let Run { plan, workload, clock, .. } = &*self.run;
        let writer = (self.number + plan.load.writers / plan.sites.len() as u32) % plan.load.writers;
        let due_by = |rate| (rate * clock.now().saturating_sub(INPUT_AGE).as_secs_f64()) as u32;
        let file = workload.file(WriteId { writer, seq: plan.rate_of(writer).map_or(self.sent / 2, due_by) });
        if let File::Private(id) = file
            && let Some(data) = session.latest().get_many([workload.path(file)]).await?.pop().flatten()
            && workload.check_private(id, &data).is_none()
        {
            self.run.wrong(format_args!("a writer got wrong bytes from {}", workload.path(file)));
        }
        Ok(())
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
