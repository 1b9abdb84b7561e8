//! What each request needs of its session's credentials. The matches name every case, so a new kind of
//! request does not compile until it has a line here.

use plait_model::access::Right;
use plait_model::query::Detail;
use plait_protocol::wire::client::{Call, Op, Read};
use plait_protocol::wire::locks::{LockCall, Span, Telling};
use plait_protocol::wire::read_leases::LeaseCall;

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// The answer tells nothing of any container.
    Nothing,
    Read,
    Write,
    Admin,
}

impl From<Option<Right>> for Need {
    fn from(right: Option<Right>) -> Self {
        match right {
            None => Need::Nothing,
            Some(Right::Read) => Need::Read,
            Some(Right::Write) => Need::Write,
        }
    }
}

pub fn of_call(call: &Call) -> Need {
    match call {
        Call::Read { read, .. } | Call::ReadEarly { read, .. } => of_read(read),
        Call::Lock(LockCall::Tell(_, telling)) => of_telling(telling),
        Call::Lock(LockCall::ReadLease(LeaseCall::Recall(..))) => Need::Write,
        Call::Lock(LockCall::ReadLease(
            LeaseCall::Take(_) | LeaseCall::GiveBack(_) | LeaseCall::Listen | LeaseCall::Confirm(_),
        )) => Need::Read,
        Call::Returned(paths) if paths.iter().all(|path| path.is_root()) => Need::Nothing,
        Call::Usage
        | Call::Elsewhere
        | Call::Returned(_)
        | Call::CatchUp(_)
        | Call::Lock(LockCall::Check(_) | LockCall::Test(..) | LockCall::Look(..) | LockCall::Pause(_)) => {
            Need::Read
        }
        Call::Flush { .. }
        | Call::Time { .. }
        | Call::Gather
        | Call::GatherUnheld
        | Call::Status
        | Call::OldCopies
        | Call::Topology => Need::Nothing,
        Call::Reconfigure(_)
        | Call::MoveTo(_)
        | Call::Inventory { .. }
        | Call::Leftovers(_)
        | Call::StatusOf(_)
        | Call::PolicySync { .. }
        | Call::Vouch(_)
        | Call::VouchFor(..)
        | Call::Policy
        | Call::Amend(_) => Need::Admin,
    }
}

/// A reader may take shared locks.
fn of_telling(Telling { held, want, wrote, unasked_until, .. }: &Telling) -> Need {
    let is_exclusive = held.iter().chain(want).any(|span: &Span| span.exclusive);
    if is_exclusive || wrote.is_some() || *unasked_until > 0 { Need::Write } else { Need::Read }
}

fn of_read(read: &Read) -> Need {
    match read {
        Read::Unforwarded => Need::Admin,
        // The guard leaves the containers that it cannot read out of a list of void writes.
        Read::View | Read::Nothing | Read::Voided | Read::ConflictCounts | Read::Containers { .. } => {
            Need::Nothing
        }
        Read::Stat(_)
        | Read::Get { .. }
        | Read::Layout(_)
        | Read::PlainLayout { .. }
        | Read::MoreLayout { .. }
        | Read::Pieces { .. }
        | Read::List { .. }
        | Read::Snapshots { .. }
        | Read::Changes { .. }
        | Read::Growth { .. }
        | Read::Written
        | Read::Exists
        | Read::Fate { .. }
        | Read::AnyVoid { .. }
        | Read::Lost(_)
        | Read::History(_)
        | Read::SizeAfter { .. }
        | Read::Seen(_)
        | Read::Writes { .. }
        | Read::Whereabouts { .. }
        | Read::Lifespan { .. }
        | Read::Search(..)
        | Read::EntryTimes(_) => Need::Read,
    }
}

/// An empty operation only names what the session has seen, for a token.
pub fn of_op(op: &Op) -> Need {
    if op.edits.is_empty() && op.payload.is_none() && !op.more && op.source.is_none() {
        Need::Nothing
    } else {
        Need::Write
    }
}

/// Whether the answer has pieces for the session to name in a rename or a copy.
pub fn gives_layout(call: &Call) -> bool {
    let (Call::Read { read, .. } | Call::ReadEarly { read, .. }) = call else { return false };
    matches!(
        read,
        Read::Layout(_)
            | Read::PlainLayout { .. }
            | Read::MoreLayout { .. }
            | Read::Writes { .. }
            | Read::Whereabouts { .. }
            | Read::Lost(plait_model::lost::LostQuery::Layout { .. })
            | Read::List { detail: Detail::Layout, .. }
    )
}
