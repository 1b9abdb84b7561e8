//! Takes a client's requests to the node: under its lock or, for the writes of a busy node, by its [inbox](crate::inbox).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use plait_core::{ConnId, Input};
use plait_protocol::wire::client::{Op, Request};
use tokio::sync::oneshot;

use crate::inbox::Item;
use crate::shared::Shared;

/// A connection that brings this many bytes at once may have a backlog, so it waits to hear whether it may go on.
const MANY_BYTES: usize = 32 << 10;

pub struct Forwarder<'a> {
    shared: &'a Arc<Shared>,
    conn: ConnId,
    /// The last requests went by the inbox.
    is_posting: bool,
    is_congested: Arc<AtomicBool>,
}

fn write(input: &Input) -> Option<&Op> {
    if let Input::Request(_, Request::Write(op)) = input { Some(op) } else { None }
}

impl<'a> Forwarder<'a> {
    pub fn new(shared: &'a Arc<Shared>, conn: ConnId) -> Self {
        Self { shared, conn, is_posting: false, is_congested: Arc::default() }
    }

    /// Takes all `inputs`, and says whether the connection should pause. After a few small writes or none, that may be
    /// the answer to the call before.
    pub async fn pass(&mut self, inputs: &mut Vec<Input>) -> bool {
        if !inputs.is_empty() {
            self.is_posting =
                self.shared.threads.should_post() && inputs.iter().all(|it| write(it).is_some());
        }
        if self.is_posting {
            self.post(inputs).await;
        } else {
            self.is_congested.store(self.shared.handle_from(self.conn, inputs.drain(..)), Relaxed);
        }
        self.is_congested.load(Relaxed)
    }

    async fn post(&self, inputs: &mut Vec<Input>) {
        let writes = || inputs.iter().filter_map(write);
        let (bytes, is_awaited) =
            (writes().map(Op::stored_len).sum::<usize>(), writes().any(|op| op.is_awaited));
        let (receipt, received) = (bytes >= MANY_BYTES).then(oneshot::channel).unzip();
        let question = Item::Congestion(self.conn, self.is_congested.clone());
        let items = inputs.drain(..).map(Item::Input).chain([question]).chain(receipt.map(Item::Receipt));
        self.shared.post(items, !is_awaited && received.is_none());
        if let Some(received) = received {
            _ = received.await;
        }
    }
}
