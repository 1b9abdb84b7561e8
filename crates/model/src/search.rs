//! Searches and sums over a container's files. Each shard goes through its own, a page at a time.

use serde::{Deserialize, Serialize};

use crate::access::Usage;
use crate::query::Stat;
use crate::{LaneId, LogId, Path, limits, pattern};

/// A file passes if it meets all that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// A pattern for its last component.
    pub name: Option<String>,
    pub larger: Option<u64>,
    pub smaller: Option<u64>,
    /// Bounds on its mtime, which like those on its size are not included.
    pub newer: Option<i64>,
    pub older: Option<i64>,
    pub meta: Vec<(String, String)>,
}

impl Filter {
    const LONGEST_PATTERN: usize = 1024;

    /// The test of a file, or why the conditions are not valid.
    pub fn compile(&self) -> Result<impl Fn(&Stat) -> bool, String> {
        if self.name.as_ref().is_some_and(|name| name.len() > Self::LONGEST_PATTERN || name.contains('/')) {
            return Err(format!(
                "a pattern is for a path's last component: it has no '/', and at most {} bytes",
                Self::LONGEST_PATTERN
            ));
        }
        if self.meta.iter().map(|(key, value)| 1 + key.len() + value.len()).sum::<usize>() > limits::META {
            return Err(format!("a search may name {} bytes of metadata", limits::META));
        }
        let pattern = self.name.as_deref().map(pattern::compile).transpose()?;
        Ok(move |Stat { path, size, mtime, meta, .. }: &Stat| {
            let name = || path.as_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
            self.larger.is_none_or(|least| *size > least)
                && self.smaller.is_none_or(|most| *size < most)
                && self.newer.is_none_or(|time| *mtime > time)
                && self.older.is_none_or(|time| *mtime < time)
                && self.meta.iter().all(|(key, value)| meta.get(key) == Some(value))
                && pattern.as_ref().is_none_or(|pattern| pattern.matches(&String::from_utf8_lossy(name())))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Goal {
    /// Sums, for the folders so many levels down.
    Sums {
        depth: u8,
    },
    Matches {
        filter: Filter,
        with_logs: bool,
    },
}

/// One page of one shard's files below `dir`. Directories are left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    pub dir: Path,
    pub after: Option<Path>,
    pub goal: Goal,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Searched {
    /// Each file counts once, for its deepest folder that the search asks about.
    pub sums: Vec<(Path, Usage)>,
    /// With the log of each one's last change, if that was asked.
    pub matches: Vec<(Stat, Option<(LaneId, LogId)>)>,
    pub looked_at: Usage,
    /// More may follow this.
    pub until: Option<Path>,
}
