//! The messages of locks. A session tells its home node what it holds and wants, and the home node puts that to
//! the few nodes that vote on the lock.

use std::time::Duration;

use plait_model::origin::Descent;
use plait_model::{Container, CutName, NodeId, Path, Position, SessionId, Time, path};
use serde::{Deserialize, Serialize};

use super::client::Seq;
use super::peer::RequestId;
use super::read_leases::{LeaseCall, LeaseMessage, Notice, PollId};
use crate::ms;

/// A holder that a voter has not heard from for this long may lose its lock to another.
pub const LEASE: Duration = ms(10_000);
/// The most locks that a session may hold on files, and again on names and on trees. A mount takes two for a file.
pub const MOST_LOCKS: usize = 8192;
/// The most spans that it may hold in one file.
pub const MOST_SPANS_OF_A_FILE: usize = 4096;
/// The most under one key, which the files that began at one path share. Every call about the key carries them all.
pub const MOST_SPANS: usize = 4 * MOST_SPANS_OF_A_FILE;

/// Locks of different kinds never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockKind {
    /// As `flock` takes.
    File,
    /// As `fcntl` takes.
    Bytes,
    /// Held by one whose write to a path depends on what it finds there.
    Name,
    /// On all the names below a directory. It is shared by those who change one, and exclusive while the directory is
    /// moved, replaced or removed.
    Tree,
}

impl LockKind {
    /// Whether programs take it, and not changes of name.
    pub fn is_on_file(self) -> bool {
        matches!(self, Self::File | Self::Bytes)
    }

    /// Whose writes the grant of `want` waits for.
    pub fn tellers(self, want: Span) -> Tellers {
        match (self, want) {
            (Self::Tree, _) if want == Span::whole(true) => Tellers::All,
            (Self::Tree, _) | (Self::Name, Span::PROMPT_RESERVATION | Span::CREATION | Span::SHARED_NAME) => {
                Tellers::NotEarly
            }
            (Self::Name, Span::RESERVATION) => Tellers::All,
            _ => Tellers::Proven,
        }
    }

    /// Whether another session's hold is in the way of `want`.
    pub fn blocks(self, held: &Span, want: &Span) -> bool {
        held.conflicts(want) && (held.exclusive || (self, *want) != (Self::Tree, Span::INTENT))
    }
}

/// A lock within a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockKey {
    pub kind: LockKind,
    pub path: u64,
}

impl LockKey {
    pub fn new(kind: LockKind, path: &Path) -> Self {
        let own = path::hash("", path.as_bytes());
        let dir = path::ancestors(path.as_bytes()).next().filter(|_| kind == LockKind::Name);
        Self { kind, path: dir.map_or(own, |dir| beside(path::hash("", dir), own)) }
    }
}

/// A hash's bits from this one up choose its voter group. The names in a directory, its tree and its read leases have them
/// in common, so a change there asks one voter group, with one message to each node.
pub const VOTER_GROUP_BIT: u32 = 48;

fn beside(neighbour: u64, hash: u64) -> u64 {
    neighbour >> VOTER_GROUP_BIT << VOTER_GROUP_BIT | hash & ((1 << VOTER_GROUP_BIT) - 1)
}

/// Hashes `key` with its container. All with the same voter group bits in `place` get one voter group.
pub fn within_site(container: &Container, place: u64, key: &[u8]) -> u64 {
    let hash = |bytes: &[u8]| path::hash(container.as_str(), bytes);
    beside(hash(&(place >> VOTER_GROUP_BIT).to_le_bytes()), hash(key))
}

/// The bytes from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
    pub exclusive: bool,
    /// Which of the files that have its key.
    pub of: Descent,
}

impl Span {
    /// Wanted of a name by those who remove or move it. It keeps creators away, and needs no [`Proof`].
    pub const RESERVATION: Self = Self::new(0, 1, true);
    /// Likewise, but it does not wait for what early sessions have written there.
    pub const PROMPT_RESERVATION: Self = Self::new(0, 2, true);
    /// Wanted of a name by one who makes a file there unless there is one. Its writes do not fail if it is lost.
    pub const CREATION: Self = Self::new(1, 1, true);
    /// Wanted of a name by one who writes there beside others. It keeps every other claim away, and its writes do not
    /// fail if it is lost.
    pub const SHARED_NAME: Self = Self::new(1, 1, false);
    /// What a file's writer tests a name for. Any claim that may move or link the name is in its way.
    pub const IN_PLACE: Self = Self::new(0, 0, true);
    /// Wanted of a tree by one who waits to have it alone. It is granted beside shared holds, and keeps new ones away.
    pub const INTENT: Self = Self::new(0, 0, true);

    pub const fn new(first: u64, last: u64, exclusive: bool) -> Self {
        Self { first, last, exclusive, of: Descent::ANY }
    }

    pub const fn whole(exclusive: bool) -> Self {
        Self::new(0, u64::MAX, exclusive)
    }

    pub fn overlaps(&self, other: &Span) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    pub fn conflicts(&self, other: &Span) -> bool {
        self.overlaps(other) && (self.exclusive || other.exclusive) && self.of.meets(&other.of)
    }
}

/// Numbers a session's states of its locks. They rise.
pub type Version = u64;

/// Names the last grant of a lock to a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    pub key: LockKey,
    pub version: Version,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LockCall {
    Tell(LockKey, Telling),
    /// Whether the grant still stands. It renews the lease.
    Check(Grant),
    /// Whether another session holds something that conflicts. For a name, it is also a look at [`Tellers::InReach`].
    Test(LockKey, Span),
    /// Answered like a grant, at a cut with all that other sessions have told of their writes. It takes nothing.
    /// Those who share a tree tell nothing unless they are early, so its cut has all that the site has acknowledged, as far as the nodes that
    /// are up know.
    Look(LockKey, Tellers),
    /// Answered after a random while, which grows with the number of attempts so far.
    Pause(u32),
    ReadLease(LeaseCall),
}

/// All that a session has of a lock. It renews the lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Telling {
    pub version: Version,
    /// The version of its last grant, unless it has had none since it last held nothing.
    pub granted: Option<Version>,
    pub held: Vec<Span>,
    pub want: Option<Span>,
    /// Its last acknowledged write, which later holders must see.
    pub wrote: Option<Position>,
    /// With the want of a name: its writes there up to this time will not ask, so if the hold expires, the next
    /// holder's must be later.
    pub unasked_until: Time,
    /// Each of its operations up to here is acknowledged, or stored nowhere.
    pub saved: Seq,
    /// It has given up on a write that a node may yet store.
    pub has_given_up: bool,
    /// It reads early, so its writes may be held back for as long as a backlog takes.
    pub is_early: bool,
    /// The version at which it learned of a close that may end the hold, until it knows whether that has.
    pub closing: Option<Version>,
    /// Each voter that has taken it in then tests the name for [`Span::IN_PLACE`].
    pub tests: bool,
}

/// What another session holds in the way of a want.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busy {
    pub span: Span,
    /// See [`Telling::closing`].
    pub closing: Option<(SessionId, Version)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockResult {
    /// With a want, the response's cut has all that earlier holders wrote.
    Yes {
        /// So has any cut that covers all of these.
        enough: Vec<CutName>,
    },
    Busy(Busy),
    /// The votes were split.
    Again,
    /// No majority knows the grant.
    Lost,
    /// The answer to [`LeaseCall::Listen`].
    Recalled(Vec<(PollId, Notice)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LockMessage {
    Asks(Vec<Ask>),
    ReadLeases(Vec<LeaseMessage>),
    Votes {
        /// Changes whenever the voter helps another to start voting, whose earlier votes may then be void.
        helped: u64,
        /// A published cut with all that the holders wrote whom the voter has forgotten.
        floor: CutName,
        votes: Vec<Vote>,
    },
    /// From a node that is about to vote, to all others.
    Recover {
        id: RequestId,
        voter_groups: u32,
    },
    Recovered {
        id: RequestId,
        memory: Memory,
        holds: Vec<(LockId, SessionId, Hold)>,
    },
    /// Asks a home node for `Settled`, about its present process or an earlier one.
    Settle {
        process: u64,
    },
    /// The writes of that process's pending writes below this number are where a read barrier finds them, or nowhere.
    Settled {
        process: u64,
        below: u64,
    },
}

/// The writes of one session that a home node puts to a voter group with one question.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PendingWrite {
    pub home: NodeId,
    pub process: u64,
    /// They rise within a process.
    pub number: u64,
    pub last: Seq,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Experience {
    /// It has not voted since it started.
    None,
    /// It has voted in earlier voter groups.
    Earlier,
    Present,
}

/// The voter groups of an earlier topology, as far as a node that never had it needs to know them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    pub checksum: u32,
    pub nodes: usize,
    pub majority: usize,
}

/// What a voter's word counts for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Memory {
    pub experience: Experience,
    /// The size of the voter groups under which it voted before, until the site's nodes all vote under the present ones.
    pub former_size: Option<usize>,
    /// For as long, which voter groups those last were.
    pub former: Option<Former>,
    /// Its holds and its floor account for all that earlier holders wrote.
    pub is_whole: bool,
}

/// The writes that a read barrier has to find before a grant, because no voter knows where they lie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Proof {
    #[default]
    None,
    Acknowledged,
    /// Also those in logs that are held back, and those under a lock that are on their way.
    All,
}

/// A lock within a site: its kind, and a hash of its container and path.
pub type LockId = (LockKind, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub id: RequestId,
    /// A checksum of the site's nodes, from which the voters follow.
    pub voter_groups: u32,
    pub lock: LockId,
    pub session: SessionId,
    pub question: Question,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// First the voter ends the holds in `expired`, unless it has heard of them lately.
    Tell {
        telling: Telling,
        expired: Vec<(SessionId, Version)>,
        /// With the want of a claim, it stands for the writes that will not ask.
        pending_write: Option<PendingWrite>,
    },
    /// A majority has agreed to this, so a voter that missed the grant takes it too.
    Adopt(Telling),
    /// With the latest time of the writes that wait for the answer.
    Check {
        granted: Version,
        time: Time,
        pending_write: Option<PendingWrite>,
    },
    Test(Span),
    Look(Tellers),
}

/// Whose writes a look waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tellers {
    All,
    /// An early session's may stay hidden until its inputs have come from another site.
    NotEarly,
    /// Likewise, and it does without what a restart has left only on absent machines.
    InReach,
    /// Also those that only a [`Proof`] finds, as the claim of the name will.
    Proven,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub id: RequestId,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    Yes(Handover),
    Conflicts(Vec<Conflict>),
    /// The voter does not know the grant, or has ended it.
    Unknown,
    /// Ask again later.
    NotYet,
}

/// What a lock's other holders have left for the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handover {
    pub wrote: Vec<Position>,
    pub time: Time,
    /// The holds that the voter has ended.
    pub expired: Vec<(SessionId, Version)>,
    pub proof: Proof,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Conflict {
    pub session: SessionId,
    pub version: Version,
    pub span: Span,
    pub has_expired: bool,
    pub closing: Option<Version>,
}

/// What a voter knows of one session and one lock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hold {
    pub version: Version,
    /// The versions of the first and the last want that it has agreed to, with no break between them.
    pub grants: Option<(Version, Version)>,
    pub spans: Vec<Span>,
    pub wrote: Option<Position>,
    /// No write that it has let through is later.
    pub time: Time,
    /// The lease ran out at this version, and no want up to it counts any more.
    pub expired: Option<Version>,
    /// The writes that it has let through and that may still be on their way: the last of each process.
    pub pending_writes: Vec<PendingWrite>,
    /// Likewise for a claim. They count only if it ends without word of its writes.
    pub claimed_writes: Vec<PendingWrite>,
    /// The last operation that it has let through.
    pub passed: Seq,
    /// It has had a tree alone. Those who share that wait for its writes even if it is early.
    pub was_alone: bool,
    pub is_early: bool,
    pub closing: Option<Version>,
    /// What it takes to find its writes, if it has ended without word of them.
    pub proof: Proof,
}
