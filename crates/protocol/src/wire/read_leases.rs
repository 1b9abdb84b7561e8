//! The messages of read leases. While a session has one, it hears of another's change before that call returns.

use std::time::Duration;

use plait_model::{CutName, NodeId, Path, Position, SessionId, path};
use serde::{Deserialize, Serialize};

use super::peer::RequestId;
use crate::ms;

/// How long a voter keeps a lease, from when it hears the request.
pub const TERM: Duration = ms(2000);
/// The most leases or recalls that one call or answer names.
pub const MOST_AT_ONCE: usize = 1024;

/// What a lease is on, by the hash of a directory's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The names in it, and their attributes.
    Entries(u64),
    /// Its own name and attributes.
    Place(u64),
}

impl Scope {
    pub fn entries(dir: &[u8]) -> Self {
        Self::Entries(path::hash("", dir))
    }

    pub fn place(dir: &[u8]) -> Self {
        Self::Place(path::hash("", dir))
    }
}

/// A change that ends the leases on a scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub scope: Scope,
    /// If the scope is the entries of this very path, any of them may have changed.
    pub path: Path,
    /// The other end of a rename within the scope.
    pub other: Option<Path>,
    /// The name has come or gone.
    pub is_moved: bool,
}

/// Names a question of one process of a home node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PollId {
    pub home: NodeId,
    pub process: u64,
    pub id: RequestId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseCall {
    /// It is refused while others change the scope. The cuts of a grant have all that they have recalled.
    Take(Scope),
    GiveBack(Vec<Scope>),
    /// With the session's last write. Answered once each other holder has confirmed, or its lease has run out.
    Recall(Notice, Option<Position>),
    /// Answered with the next recalls of the session's leases.
    Listen,
    Confirm(Vec<PollId>),
}

/// A scope within a site.
pub type LeaseId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseQuestion {
    Take,
    GiveBack,
    Recall(Option<Position>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseVote {
    /// With a cut that has the writes of the recalls that the voter has forgotten.
    Granted(CutName),
    Refused,
    /// Each with its home node, and the rest of its term.
    Holders(Vec<(SessionId, NodeId, Duration)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseMessage {
    Ask {
        poll: PollId,
        voter_groups: u32,
        lease: LeaseId,
        session: SessionId,
        question: LeaseQuestion,
    },
    Vote(PollId, LeaseVote),
    /// From a writer's home node to that of these holders.
    Recall(PollId, Notice, Vec<SessionId>),
    Confirmed(PollId, SessionId),
}
