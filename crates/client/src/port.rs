//! Where callers and a transport meet: both drive one [`machine::Session`] behind a lock.
//!
//! Nothing above this file touches a socket or a timer, so a simulation can supply both.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use plait_protocol::session::{self as machine, Event, Outcome};
use plait_protocol::wire::client::{At, Call, CallId, Reply, Request, Response};
use plait_protocol::{Error, Now};
use tokio::sync::{Notify, oneshot};

use crate::Result;

pub(crate) type Waiter = oneshot::Sender<Result<Outcome>>;
pub(crate) type Awaited = oneshot::Receiver<Result<Outcome>>;
pub(crate) type Machine = machine::Session<Waiter>;

/// What a session asks of its transport.
pub enum Signal {
    /// Other nodes of the site; if `nearer`, the first is a better home.
    Nodes { nodes: Vec<String>, nearer: bool },
    /// Close the connection and open one to another node.
    Move,
}

struct State {
    machine: Machine,
    signals: Vec<Signal>,
}

/// The transport's side of a session.
pub struct Port {
    /// Not `parking_lot`, whose process-wide table of waiting threads does not survive a fork.
    state: Mutex<State>,
    clock: Box<dyn Fn() -> Now + Send + Sync>,
    /// Tells the transport that there may be something to send.
    work: Notify,
    /// Tells writers that the window may have room.
    pub(crate) room: Notify,
}

impl Port {
    pub(crate) fn new(machine: Machine, clock: Box<dyn Fn() -> Now + Send + Sync>) -> Arc<Self> {
        let state = Mutex::new(State { machine, signals: Vec::new() });
        Arc::new(Self { state, clock, work: Notify::new(), room: Notify::new() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn now(&self) -> Now {
        (self.clock)()
    }

    /// Runs `act` on the machine, then wakes whoever it has finished with.
    pub(crate) fn step<T>(&self, act: impl FnOnce(&mut Machine, Now) -> T) -> T {
        let mut state = self.state();
        let result = act(&mut state.machine, self.now());
        let mut finished = false;
        while let Some(event) = state.machine.next_event() {
            match event {
                Event::Done(waiter, result) => {
                    finished = true;
                    _ = waiter.send(result);
                }
                Event::Nodes { nodes, nearer } => state.signals.push(Signal::Nodes { nodes, nearer }),
                Event::Move => state.signals.push(Signal::Move),
            }
        }
        let has_room = state.machine.has_room() != Ok(false);
        drop(state);
        if has_room || finished {
            self.room.notify_waiters();
        }
        result
    }

    /// A caller's step, which may leave the transport something to do.
    pub(crate) fn act<T>(&self, act: impl FnOnce(&mut Machine, Now) -> T) -> T {
        let result = self.step(act);
        self.wake();
        result
    }

    pub(crate) fn wake(&self) {
        self.work.notify_one();
    }

    pub(crate) fn inspect<T>(&self, look: impl FnOnce(&Machine) -> T) -> T {
        look(&self.state().machine)
    }

    /// Starts a call at once. Dropping the result cancels it.
    pub(crate) fn call(self: &Arc<Self>, call: Call, timeout: Duration) -> Calling {
        let (waiter, awaited) = oneshot::channel();
        let id = self.act(|machine, now| {
            if matches!(call, Call::Read { at: At::Latest, .. } | Call::ReadEarly { at: At::Latest, .. }) {
                machine.follow_siblings();
            }
            machine.call(now, call, now.saturating_add(timeout), waiter)
        });
        Calling::new(self, Some(id), awaited)
    }

    /// Waits until all operations so far are acknowledged or refused.
    pub(crate) async fn drain(&self, timeout: Duration) -> Result<()> {
        let (waiter, awaited) = oneshot::channel();
        self.step(|machine, now| machine.drain(now.saturating_add(timeout), waiter));
        outcome(awaited.await).map(drop)
    }

    /// Resolves when a caller has done something since the last time it did.
    pub async fn work(&self) {
        self.work.notified().await;
    }

    /// While it is, the session needs a connection, and a [`Self::tick`] every [`machine::TICK`].
    pub fn is_busy(&self) -> bool {
        self.inspect(Machine::is_busy)
    }

    pub fn has_ended(&self) -> bool {
        self.inspect(|machine| machine.ended().is_some())
    }

    pub fn connected(&self) {
        self.step(Machine::connected);
    }

    pub fn disconnected(&self, reason: &str) {
        self.step(|machine, _| machine.disconnected(reason));
    }

    pub fn end(&self, error: Error) {
        self.act(|machine, _| machine.end(error));
    }

    pub fn receive(&self, reply: Reply) {
        self.step(|machine, now| machine.receive(now, reply));
    }

    pub fn tick(&self) {
        self.step(Machine::tick);
    }

    pub fn next_request(&self) -> Option<Request> {
        self.state().machine.next_request()
    }

    pub fn take_signals(&self) -> Vec<Signal> {
        std::mem::take(&mut self.state().signals)
    }
}

pub(crate) struct Calling {
    port: Arc<Port>,
    /// Until it has ended.
    id: Option<CallId>,
    awaited: Awaited,
}

impl Calling {
    /// Without an `id`, the machine has answered already.
    pub(crate) fn new(port: &Arc<Port>, id: Option<CallId>, awaited: Awaited) -> Self {
        Self { port: port.clone(), id, awaited }
    }
}

impl Future for Calling {
    type Output = Result<Response>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let received = ready!(Pin::new(&mut self.awaited).poll(cx));
        self.id = None;
        Poll::Ready(match outcome(received)? {
            Outcome::Response(response) => Ok(*response),
            Outcome::Acknowledged(_) => Err(unexpected()),
        })
    }
}

impl Drop for Calling {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.port.act(|machine, _| machine.cancel(id));
        }
    }
}

pub(crate) fn outcome(received: Result<Result<Outcome>, oneshot::error::RecvError>) -> Result<Outcome> {
    received.unwrap_or_else(|_| Err(Error::Ended("it was dropped".into())))
}

pub(crate) fn unexpected() -> Error {
    Error::Unavailable("a node gave the wrong kind of answer".into())
}
