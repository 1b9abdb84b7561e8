//! What a shard is asked about the past, and what it answers.

use serde::{Deserialize, Serialize};

use crate::lost::Group;
use crate::page::Item;
use crate::{OrderKey, Path, Position, SiteId, Time};

/// Leaves the later records out of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AsOf {
    pub time: Time,
    /// It also leaves out of each file what this site had not seen when it last changed that.
    pub side: Option<SiteId>,
    /// The time is from history. Any other is a clock's, which stamps may be ahead of.
    pub is_stamp: bool,
}

impl AsOf {
    /// Up to a write's time.
    pub fn stamp(time: Time) -> Self {
        Self { time, side: None, is_stamp: true }
    }
}

/// Why the records of a path do not tell which state is meant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// A change was made before the time, and has this later stamp.
    StampedAhead(Path, Time),
    /// The side's last change does not say what it had seen.
    UnknownSide(Path),
}

impl std::fmt::Display for Doubt {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::StampedAhead(path, stamp) => write!(
                f,
                "{path:?} was changed before that time, but the change is dated {}, since some site's clocks ran ahead: use a time from `plait history`",
                super::times::format_stamp(*stamp)
            ),
            Self::UnknownSide(path) => {
                write!(f, "it is not known what that site had seen when it last changed {path:?}")
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryQuery {
    /// Up to `limit` of the path's changes, from the one with the key `last` downwards.
    Changes { path: Path, last: OrderKey, limit: u32 },
    /// A page of the paths below `dir`, each with its latest changes.
    Below { dir: Path, after: Option<Path> },
    /// A page of the paths that have a conflict, each with the last change of each side.
    Conflicts { after: Option<Path> },
    /// A page of the paths that were last removed, however long ago, each with that change. Dismissals and what they
    /// dismiss are left out.
    Removals { after: Option<Path> },
    /// The first change of a lost write, held back or not. The page is empty if there is none, and may have no
    /// step if that is dismissed. A [misplaced](Group::Misplaced) one is the last change up to its key.
    FirstOf { path: Path, group: Group },
}

/// What a change did to its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Put,
    Append,
    /// At an offset.
    Write,
    Truncate,
    Attributes,
    Mkdir,
    Symlink,
    Link,
    /// A rename brought something here.
    Arrive,
    /// A rename took it away.
    Leave,
    Delete,
}

impl Action {
    pub fn name(self) -> &'static str {
        match self {
            Self::Put => "put",
            Self::Append => "append",
            Self::Write => "write",
            Self::Truncate => "truncate",
            Self::Attributes => "attributes",
            Self::Mkdir => "mkdir",
            Self::Symlink => "symlink",
            Self::Link => "link",
            Self::Arrive | Self::Leave => "rename",
            Self::Delete => "delete",
        }
    }

    pub fn removes(self) -> bool {
        matches!(self, Self::Leave | Self::Delete)
    }
}

/// One operation on a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub key: OrderKey,
    pub position: Position,
    pub action: Action,
    /// The bytes that it wrote.
    pub bytes: u64,
}

impl Step {
    /// Where and when it was made.
    pub fn origin(&self) -> (SiteId, Time) {
        (self.position.lane.author().site, self.key.time)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    pub path: Path,
    /// Newest first.
    pub steps: Vec<Step>,
    /// The key of the next, if there are more.
    pub rest: Option<OrderKey>,
    /// They are the sides of a conflict, unless the later had seen the earlier, which is not known.
    pub is_possible: bool,
}

impl Item for Steps {
    fn path(&self) -> &Path {
        &self.path
    }
}
