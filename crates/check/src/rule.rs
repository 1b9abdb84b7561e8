//! The rules, each of which checks one promise. `docs/internals/testing.md` describes them.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Rule {
    Intact,
    Origin,
    OwnWrites,
    Monotonic,
    Causal,
    Atomic,
    Order,
    Appends,
    Rename,
    Mtime,
    Token,
    Published,
    SameCut,
    Watch,
    Follow,
    Durable,
    Flushed,
    Converge,
    FlushFails,
    LocalWrites,
    Ends,
    Progress,
    Snapshot,
    Access,
    Quota,
    Errors,
    Waits,
    Recency,
    Incarnation,
    Creators,
    Exclusive,
    Locks,
    Kept,
    CloseToOpen,
    Stalls,
}

impl Rule {
    pub const ALL: [(Rule, &str); 35] = [
        (Rule::Intact, "intact"),
        (Rule::Origin, "origin"),
        (Rule::OwnWrites, "own-writes"),
        (Rule::Monotonic, "monotonic"),
        (Rule::Causal, "causal"),
        (Rule::Atomic, "atomic"),
        (Rule::Order, "order"),
        (Rule::Appends, "appends"),
        (Rule::Rename, "rename"),
        (Rule::Mtime, "mtime"),
        (Rule::Token, "token"),
        (Rule::Published, "published"),
        (Rule::SameCut, "same-cut"),
        (Rule::Watch, "watch"),
        (Rule::Follow, "follow"),
        (Rule::Durable, "durable"),
        (Rule::Flushed, "flushed"),
        (Rule::Converge, "converge"),
        (Rule::FlushFails, "flush-fails"),
        (Rule::LocalWrites, "local-writes"),
        (Rule::Ends, "ends"),
        (Rule::Progress, "progress"),
        (Rule::Snapshot, "snapshot"),
        (Rule::Access, "access"),
        (Rule::Quota, "quota"),
        (Rule::Errors, "errors"),
        (Rule::Waits, "waits"),
        (Rule::Recency, "recency"),
        (Rule::Incarnation, "incarnation"),
        (Rule::Creators, "creators"),
        (Rule::Exclusive, "exclusive"),
        (Rule::Locks, "locks"),
        (Rule::Kept, "kept"),
        (Rule::CloseToOpen, "close-to-open"),
        (Rule::Stalls, "stalls"),
    ];
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(Self::ALL[*self as usize].1)
    }
}
