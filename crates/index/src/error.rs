use std::io::{self, ErrorKind};

use plait_model::codec;
use rustix::io::Errno;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was applied. Reads go on, and a later call succeeds once there is room.
    #[error("the index has run out of disk space, descriptors or memory")]
    NoRoom,
    /// The replica must be deleted and rebuilt.
    #[error(
        "the index has dropped records that a snapshot, a rename or a declaration of loss has brought back"
    )]
    Revived,
    /// So must this one.
    #[error("the index is damaged: {0}")]
    Damaged(String),
    #[error("the index cannot use its disk: {0}")]
    Io(#[source] io::Error),
    /// The disk must be taken out of service.
    #[error("the index could not write or sync a file: {0}")]
    Broken(String),
    /// Only from [`crate::Replica::answer_promptly`]: ask again where there is time to wait.
    #[error("the answer takes long to find")]
    Slow,
    /// As when a question that waited meets the successor of the replica that it was for.
    #[error("the index lacks some of the view")]
    Behind,
    /// The replica is sound, but has dropped records that this needs.
    #[error("the view is older than what the index retains")]
    Expired,
    /// Only from a read of the past.
    #[error("{0}")]
    Doubtful(plait_model::history::Doubt),
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    /// The same error again, for one that is reported more than once.
    pub(crate) fn repeat(&self) -> Self {
        match self {
            Self::NoRoom => Self::NoRoom,
            Self::Slow => Self::Slow,
            Self::Behind => Self::Behind,
            Self::Revived => Self::Revived,
            Self::Expired => Self::Expired,
            Self::Doubtful(doubt) => Self::Doubtful(doubt.clone()),
            Self::Damaged(what) => Self::Damaged(what.clone()),
            Self::Broken(cause) => Self::Broken(cause.clone()),
            Self::Io(error) => Self::Io(io::Error::new(error.kind(), error.to_string())),
        }
    }

    /// What this error means if it comes from writing a file. A folder that has been deleted says nothing of its disk.
    pub(crate) fn of_write(error: impl Into<Self>) -> Self {
        match error.into() {
            Self::Io(error) if error.kind() != ErrorKind::NotFound => Self::Broken(error.to_string()),
            other => other,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory => Self::NoRoom,
            _ if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => Self::NoRoom,
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            _ => Self::Io(error),
        }
    }
}

impl From<lsm_tree::Error> for Error {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            other => Self::Damaged(other.to_string()),
        }
    }
}

impl From<codec::Damaged> for Error {
    fn from(error: codec::Damaged) -> Self {
        Self::Damaged(error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_failed_write_breaks_the_disk_unless_it_lacked_room() {
        let of = |errno: Errno| Error::of_write(io::Error::from(errno));
        for errno in [Errno::IO, Errno::ROFS, Errno::UCLEAN, Errno::BADMSG, Errno::STALE, Errno::TIMEDOUT] {
            assert!(matches!(of(errno), Error::Broken(_)), "{errno}");
        }
        for errno in [Errno::NOSPC, Errno::DQUOT, Errno::NOMEM, Errno::MFILE] {
            assert!(matches!(of(errno), Error::NoRoom), "{errno}");
        }
    }
}
