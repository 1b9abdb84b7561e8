//! All that a node hears.

use plait_model::access::KeyId;
use plait_model::{NodeId, ShardId, disk};
use plait_protocol::wire::client::Request;
use plait_protocol::wire::peer::Message;

use crate::home::{Passed, Unfinished};
use crate::state::io::{ConnId, Cpu, IndexOutcome, Principal};

#[derive(Debug)]
pub enum Input {
    Peer(NodeId, Message),
    Connected(ConnId, Principal),
    Request(ConnId, Request),
    /// From a [`crate::FastPath`].
    Unfinished(Unfinished),
    Disconnected(ConnId),
    Disk(disk::Outcome),
    Index(ShardId, IndexOutcome),
    Cpu(Cpu),
    /// The key that the node presents from now on.
    Key(KeyId),
}

impl From<Passed> for Input {
    fn from(passed: Passed) -> Self {
        match passed {
            Passed::Request(conn, request) => Self::Request(conn, request),
            Passed::Unfinished(read) => Self::Unfinished(read),
        }
    }
}
