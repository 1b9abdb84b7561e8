//! Inputs that other threads leave for the main one while the node is busy.
//!
//! A thread that finds the node's lock taken goes to sleep, and waking it takes ten times as long as its input would have.
//! Whoever takes the lock empties the inbox first, so each thread's inputs keep their order whichever way they go.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use plait_core::{Clocks, ConnId, Input, Node};
use plait_model::codec;
use plait_protocol::wire::client::Request;
use tokio::sync::oneshot;

/// With this many bytes in it, the main thread is woken whatever they are.
const PLENTY: usize = 256 << 10;
/// With this many, threads wait for the lock after all. So a node that stands still takes in no more.
const FULL: usize = 16 << 20;
/// The most paused connections that go on at once. Each has a backlog, and together they would overrun a lane's limit.
const RESUMED: usize = 16;

#[expect(clippy::large_enum_variant, reason = "inputs are the usual item")]
pub enum Item {
    Input(Input),
    /// Asks whether the connection should pause. The flag has the last answer.
    Congestion(ConnId, Arc<AtomicBool>),
    /// Tells that the node has had all items before it.
    Receipt(oneshot::Sender<()>),
}

impl Item {
    fn weight(&self) -> usize {
        size_of::<Self>()
            + match self {
                Item::Input(Input::Request(_, Request::Write(op))) => codec::size(op),
                Item::Input(Input::Peer(_, message)) => message.weight(),
                _ => 0,
            }
    }
}

pub fn deliver(items: impl Iterator<Item = Item>, node: &mut Node, clocks: Clocks) {
    let mut resumed = 0;
    for item in items {
        match item {
            Item::Input(input) => node.handle(clocks, input),
            Item::Congestion(conn, flag) => {
                let (was_paused, is_congested) = (flag.load(Relaxed), node.is_congested(conn));
                resumed += usize::from(was_paused && !is_congested);
                flag.store(is_congested || (was_paused && resumed > RESUMED), Relaxed);
            }
            Item::Receipt(receipt) => _ = receipt.send(()),
        }
    }
}

/// What is left to do for whoever has added items.
#[derive(Debug, PartialEq)]
pub enum Duty {
    None,
    WakeMain,
    TakeLock,
}

#[derive(Default)]
pub struct Inbox {
    /// With their weight.
    items: Mutex<(Vec<Item>, usize)>,
    /// The main thread looks before the next batch closes, without being woken.
    is_watched: AtomicBool,
}

impl Inbox {
    /// Items that `may_wait` are needed only by the next batch.
    pub fn add(&self, items: impl IntoIterator<Item = Item>, may_wait: bool) -> Duty {
        let (all, weight) = &mut *self.items.lock().expect("a panic ends the node");
        all.extend(items.into_iter().inspect(|item| *weight += item.weight()));
        match *weight {
            FULL.. => Duty::TakeLock,
            ..PLENTY if may_wait && self.is_watched.load(Relaxed) => Duty::None,
            _ => Duty::WakeMain,
        }
    }

    /// Trades its items for an `empty` list.
    pub fn take(&self, empty: &mut Vec<Item>) {
        let (all, weight) = &mut *self.items.lock().expect("a panic ends the node");
        std::mem::swap(all, empty);
        *weight = 0;
    }

    /// Says whether it was.
    pub fn set_watched(&self, is_watched: bool) -> bool {
        self.is_watched.swap(is_watched, Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fuller_it_is_the_more_a_thread_must_do() {
        let (inbox, mut taken) = (Inbox::default(), Vec::new());
        let add = |conn, may_wait| inbox.add([Item::Input(Input::Disconnected(conn))], may_wait);
        assert_eq!(add(0, true), Duty::WakeMain);
        inbox.set_watched(true);
        assert_eq!(add(1, false), Duty::WakeMain);
        let mut duties: Vec<_> =
            (2..FULL.div_ceil(size_of::<Item>())).map(|at| add(at as u64, true)).collect();
        duties.dedup();
        assert_eq!(duties, [Duty::None, Duty::WakeMain, Duty::TakeLock]);
        inbox.take(&mut taken);
        let is_in_place = |(item, at)| matches!(item, &Item::Input(Input::Disconnected(conn)) if conn == at);
        assert!(taken.len() > 2 && taken.iter().zip(0..).all(is_in_place));
        assert_eq!(add(0, true), Duty::None);
    }
}
