//! Why a store does not open, and why a write does not succeed.

use std::io;
use std::path::{Path, PathBuf};

use plait_model::NodeId;
use rustix::io::Errno;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the data directory {0:?} is in use by another process")]
    Locked(PathBuf),
    #[error("{dir:?} is not a Plait data directory and is not empty (it has {entry:?}): give an empty one")]
    Foreign { dir: PathBuf, entry: PathBuf },
    #[error("the data directory {dir:?} belongs to node {owner}, and this is node {node}")]
    OtherNode { dir: PathBuf, owner: String, node: NodeId },
    #[error(
        "the data directory {dir:?} belongs to cluster {found}, and this node's credentials are of cluster \
         {cluster}: give the node its own directory, or an empty one"
    )]
    OtherCluster { dir: PathBuf, found: String, cluster: String },
    #[error(
        "the data directory {dir:?} does not say whose it is, because its file `identity` is damaged. It may hold \
         the only copy of some data, so keep it, and restore that file from a backup of this node"
    )]
    Nameless { dir: PathBuf },
    #[error("the data directory {dir:?} has format {found:?}, which this version of Plait cannot read")]
    Format { dir: PathBuf, found: String },
    #[error(
        "the data directory {dir:?} was taken out of service ({reason:?}). It may hold the only copy of some \
         data, so keep it. Check the disk, and then delete the file BROKEN there: the node starts with all that \
         still verifies. If the disk has failed, start the node on another, and it refills from the other copies"
    )]
    Broken { dir: PathBuf, reason: String },
    #[error("cannot use {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

impl Error {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self + Copy {
        move |cause| Self::Io { path: path.into(), cause }
    }
}

/// After any of these, nothing that was written since the last good sync counts as saved: a failed sync may
/// have dropped its pages, and a second one would not say so.
#[derive(Debug)]
pub(crate) enum Fault {
    /// Space or a quota ran out. The same write may succeed later.
    NoRoom,
    /// Descriptors or memory ran out.
    Busy,
    Broken(String),
}

impl Fault {
    pub fn of_write(error: io::Error) -> Self {
        Self::of("write", &error)
    }

    pub fn of_sync(error: io::Error) -> Self {
        Self::of("sync", &error)
    }

    fn of(call: &str, error: &io::Error) -> Self {
        if is_out_of_space(error) {
            Self::NoRoom
        } else if is_shortage(error) {
            Self::Busy
        } else {
            Self::Broken(format!("a {call} failed: {error}"))
        }
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOSPC | Errno::DQUOT))
}

/// Whether `error` says nothing about the health of the disk.
pub(crate) fn is_shortage(error: &io::Error) -> bool {
    is_out_of_space(error)
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}
