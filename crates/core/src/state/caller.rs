//! Who waits for the answer to a call: a client's connection, or the node itself.

use std::ops::RangeInclusive;

use plait_model::Container;
use plait_protocol::Error;
use plait_protocol::wire::client::{At, CallId, Read, Response};

use super::io::ConnId;

/// A call, and the connection that it came on.
pub type Caller = (ConnId, CallId);

/// Stands for the node itself. No client's connection has this number.
pub const OWN: ConnId = ConnId::MAX;

pub fn all_on(conn: ConnId) -> RangeInclusive<Caller> {
    (conn, 0)..=(conn, CallId::MAX)
}

/// What the node reads for itself.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// The list of snapshots.
    Snapshots,
    /// A file that has been truncated.
    Truncation,
    /// The list of containers, for those that are misplaced.
    Containers,
    /// Whose a lost write is.
    Owner,
    /// Late writes, and where their files are.
    Forwarding,
}

/// A read that the node makes for itself, one at a time.
#[derive(Default)]
pub struct OwnReads {
    pub asked: Option<(CallId, Container, At, Read)>,
    /// The last read. An earlier one may still be under way, and nobody wants its answer.
    awaited: Option<CallId>,
    pub answered: Option<(CallId, Result<Response, Error>)>,
}

impl OwnReads {
    pub fn ask(&mut self, id: CallId, container: Container, at: At, read: Read) {
        (self.asked, self.awaited) = (Some((id, container, at, read)), Some(id));
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.awaited == Some(id)
    }
}
