//! Late files, which keep the writes through an open file that its rename did not see.
//!
//! The index makes one from the old path's records, so its name ends with the hash that leads to that path's shard.

use serde::{Deserialize, Serialize};

use crate::{Moved, OrderKey, Path, Time, path};

/// Only their owner may use them, since the file may have been private.
pub const MODE: u16 = 0o600;

/// The longest name that a local file system takes.
const NAME: usize = 255;
/// Of a number in hexadecimal.
const DIGITS: usize = 16;

/// A file's or a directory's leaving of its path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub moved: Moved,
    /// The operation that began the file.
    pub began: OrderKey,
    /// Its [`Lineage::opening`](crate::query::Lineage::opening).
    pub opening: OrderKey,
    /// A file with very many writers leaves in several records of one log.
    pub is_last: bool,
}

/// Where a file goes on that has left its path. The writes that it left behind are [forwarded](crate::resend::Forward) there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub path: Path,
    /// What a writer there names, unless the same operation puts the file there.
    pub born: Option<OrderKey>,
    pub unlisted: Unlisted,
}

/// No lower than the keys of the changes that a rename's put has and does not list. An earlier write would apply on top
/// of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unlisted {
    pub bytes: Option<OrderKey>,
    pub attrs: Option<OrderKey>,
}

impl Unlisted {
    /// After both renames.
    pub fn and(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), attrs: self.attrs.max(other.attrs) }
    }
}

/// What has become of a file or a directory since it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Stays,
    /// Said only when no write is asked about.
    Deleted,
    Renamed,
    /// It was renamed, and the write that was asked about went along.
    Carried,
}

/// The operations by which one session has given bytes to an open file, while that had one path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fills {
    pub first: OrderKey,
    pub last: OrderKey,
    /// What the last one names as its file's beginning, and whether it has an offset.
    pub born: OrderKey,
    pub has_offset: bool,
    /// They went to a lock file, so a rewrite at their own site is that of a program which waits for the lock.
    pub is_shared: bool,
}

/// Each has a late file of its own, because an append has no offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writes {
    Appended,
    Placed,
}

impl Writes {
    pub const ALL: [Self; 2] = [Self::Appended, Self::Placed];

    fn label(self) -> &'static str {
        match self {
            Self::Appended => ".late-appends-",
            Self::Placed => ".late-writes-",
        }
    }

    /// Where those are kept that the rename from `old` at this `time` missed. It lies at the container's top, since
    /// anywhere else it could bring back a directory that has gone, and so hide what has that name now.
    pub fn path(self, container: &[u8], old: &[u8], time: Time) -> Path {
        let ending = format!("{}{time:016x}-{:016x}", self.label(), path::hash(container, old));
        at_top(old, &ending)
    }
}

/// A name at the container's top that has as much of the path `old` as fits before `ending`.
pub(crate) fn at_top(old: &[u8], ending: &str) -> Path {
    let cut = old.len().saturating_sub(NAME - ending.len());
    let kept = &old[str::from_utf8(old).map_or(cut, |old| old.ceil_char_boundary(cut))..];
    let name = kept.iter().map(|&byte| if byte == b'/' { b'%' } else { byte });
    Path::file(name.chain(ending.bytes()).collect::<Vec<_>>()).expect("it fits")
}

/// The hash that ends the path of a late file.
pub fn hash_in(path: &[u8]) -> Option<u64> {
    parse(path).map(|(_, hash)| hash)
}

/// The time of the rename that made a late file.
pub fn time_in(path: &[u8]) -> Option<Time> {
    parse(path).map(|(time, _)| time)
}

fn parse(path: &[u8]) -> Option<(Time, u64)> {
    let number = |digits: &[u8]| u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
    let (rest, hash) = path.split_last_chunk::<DIGITS>()?;
    let (rest, time) = rest.strip_suffix(b"-")?.split_last_chunk::<DIGITS>()?;
    Writes::ALL.iter().find(|writes| rest.ends_with(writes.label().as_bytes()))?;
    number(time).zip(number(hash))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits;

    #[test]
    fn a_late_file_has_a_name_that_fits_and_the_shard_of_its_old_path() {
        let deep = "d/".repeat(limits::PATH / 2 - 1) + "ff";
        for old in ["log", "run/log", &"é".repeat(400), &deep] {
            let late = Writes::Appended.path(b"c", old.as_bytes(), 7);
            let again = Writes::Placed.path(b"c", late.as_bytes(), 8);
            for late in [late, again] {
                assert_eq!(path::hash("c", late.as_bytes()), path::hash("c", old.as_bytes()));
                let late = str::from_utf8(late.as_bytes()).unwrap();
                assert!(!late.contains('/') && late.len() <= NAME);
            }
        }
    }
}
