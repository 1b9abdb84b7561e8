//! What can go wrong for a session, sorted by what the caller should do about it.

use plait_model::Path;
use plait_model::codec::Damaged;
use plait_model::path::NameError;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[non_exhaustive]
pub enum Error {
    #[error("no such file: {0:?}")]
    NotFound(Path),
    #[error("{0:?} is a directory")]
    IsDirectory(Path),
    #[error("{0:?} is a directory that is not empty")]
    NotEmpty(Path),
    /// The request is malformed or past a limit, and changed nothing.
    #[error("{0}")]
    Invalid(String),
    /// The client file is missing or broken.
    #[error("{0}")]
    Config(String),
    #[error("access denied: {0}")]
    Denied(String),
    /// The write was refused and changed nothing.
    #[error("no space: {0}")]
    NoSpace(String),
    /// The site did not answer in time. A write may still take effect, before the session's later ones.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// What was waited for did not become visible in time.
    #[error("timed out: {0}")]
    Timeout(String),
    /// No other site confirmed the writes. They stay queued for shipping.
    #[error("flush failed: {0}")]
    Flush(String),
    /// An operator declared every copy of the bytes gone.
    #[error("data lost: {0}")]
    Lost(String),
    /// The session can do no more; open a new one.
    #[error("the session has ended: {0}")]
    Ended(String),
    /// Reading the caller's source or writing its destination failed.
    #[error("{0}")]
    Local(String),
    /// There was no room for a write that an earlier node may have stored, so it may yet take effect.
    /// The session can do no more; open a new one.
    #[error("no space: {0}")]
    EndedNoSpace(String),
    /// A view or staged data is older than the retention window, and was not leased. A write that
    /// fails so has changed nothing, unless the session has ended too.
    #[error("expired: {0}")]
    Expired(String),
    #[error("no such snapshot: {0}")]
    NoSnapshot(String),
    #[error("the snapshot {0} exists already")]
    SnapshotExists(String),
    /// Like [`Error::NoSpace`], but the limit is the container's quota.
    #[error("quota exceeded: {0}")]
    OverQuota(String),
    #[error("{0:?} is not a directory")]
    NotDirectory(Path),
    #[error("{0:?} exists already")]
    Exists(Path),
    /// The session was silent for too long, or most of a lock's nodes have restarted. Its writes fail until it
    /// gives the lock up.
    #[error("a lock has expired, and another session may have it")]
    LockLost,
    #[error("{0:?} leads through too many symbolic links")]
    LinkLoop(Path),
    #[error("{0:?} leads through a symbolic link that leaves the container")]
    LinkLeaves(Path),
    /// Writes to it may have had no effect.
    #[error("{0:?} was replaced, deleted or renamed while it was open")]
    Stale(Path),
    /// A node's word that waiting will not help. Callers get it as [`Error::Unavailable`], at once.
    #[error("unavailable: {0}")]
    NeedsOperator(String),
    /// A session has named a zone that is only at these other sites.
    #[error("that is kept only at {0}")]
    Elsewhere(String),
}

impl Error {
    /// Whether a name stands for nothing in its container.
    pub fn leads_nowhere(&self) -> bool {
        matches!(
            self,
            Error::NotFound(_) | Error::NotDirectory(_) | Error::LinkLoop(_) | Error::LinkLeaves(_)
        )
    }

    /// Whether a write failed for lack of room.
    pub fn is_no_space(&self) -> bool {
        matches!(self, Error::NoSpace(_) | Error::EndedNoSpace(_) | Error::OverQuota(_))
    }

    /// Whether the session can do no more.
    pub fn is_ended(&self) -> bool {
        matches!(self, Error::Ended(_) | Error::EndedNoSpace(_))
    }
}

impl From<NameError> for Error {
    fn from(error: NameError) -> Self {
        Error::Invalid(error.to_string())
    }
}

impl From<Damaged> for Error {
    fn from(error: Damaged) -> Self {
        Error::Invalid(error.to_string())
    }
}
