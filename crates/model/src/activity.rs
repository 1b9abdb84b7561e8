//! Which shards have news below a folder, so that its watchers need not ask the others.
//!
//! With each feed, a primary tells a shard where the lane's writes below that shard's folders went. The word may
//! name too many shards, and never too few. Where there is none, all are asked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::{Offset, ShardId, codec, path};

/// Asking up to so many shards is cheaper than finding out which have news.
pub const FEW_SHARDS: u16 = 4;
/// A deeper folder goes by the one above it at this depth.
const DEPTH: usize = 8;
const NOTE_BYTES: usize = 12;

/// Shards of one layout. It takes those whose numbers are 64 apart for one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSet(u64);

impl ShardSet {
    pub fn add(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn covers(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }
}

impl From<ShardId> for ShardSet {
    fn from(shard: ShardId) -> Self {
        Self(1 << (shard.number % 64))
    }
}

/// A folder, by the hash of its path. Two that collide only hear of each other's news.
#[derive(Clone, Copy)]
pub struct Folder(u64);

impl Folder {
    /// The root, and the folders between it and `path`.
    pub fn all_above(container: &str, path: &[u8]) -> impl Iterator<Item = Self> {
        let ends = (0..path.len()).filter(|&at| path[at] == b'/').take(DEPTH);
        [0].into_iter().chain(ends).map(move |end| Self(path::hash(container, &path[..end])))
    }

    /// The one that hears of all writes below `dir`.
    pub fn of(container: &str, dir: &[u8]) -> Self {
        let end = (0..dir.len()).filter(|&at| dir[at] == b'/').nth(DEPTH - 1).unwrap_or(dir.len());
        Self(path::hash(container, &dir[..end]))
    }

    /// The shard that is told.
    pub fn owner(self, shards: u16) -> ShardId {
        ShardId::owning(self.0, shards)
    }

    /// Tells it from the owner's other folders.
    pub fn tag(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// Where the writes below one shard's folders went, in one feed's range of a lane.
#[derive(Default)]
pub struct Notes(BTreeMap<u32, ShardSet>);

impl Notes {
    pub fn add(&mut self, folder: Folder, shard: ShardId) {
        self.0.entry(folder.tag()).or_default().add(shard.into());
    }

    /// Ends a feed's entries with one that has no container, the notes for its path, and the feed's start for its end.
    pub fn encode_into(&self, start: Offset, entries: &mut Vec<u8>) {
        let bytes =
            |(tag, shards): (&u32, &ShardSet)| tag.to_le_bytes().into_iter().chain(shards.0.to_le_bytes());
        let path: Vec<_> = self.0.iter().flat_map(bytes).collect();
        codec::encode_into(&Entry { container: "", path: &path, end: start, record: None }, entries);
    }

    /// The tags and their shards, if the entry is such a one and tells of all writes after `from`.
    pub fn decode<'a>(
        entry: &Entry<'a>,
        from: Offset,
    ) -> Option<impl Iterator<Item = (u32, ShardSet)> + use<'a>> {
        let note = |&[a, b, c, d, shards @ ..]: &[u8; NOTE_BYTES]| {
            (u32::from_le_bytes([a, b, c, d]), ShardSet(u64::from_le_bytes(shards)))
        };
        (entry.container.is_empty() && entry.end <= from).then(|| entry.path.as_chunks().0.iter().map(note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_folder_above_a_path_hears_of_it_however_deep() {
        let path = b"a/b/c/d/e/f/g/h/i/j/file";
        let told: Vec<_> = Folder::all_above("c", path).map(|folder| folder.0).collect();
        assert_eq!(told.len(), DEPTH + 1);
        for dir in path::ancestors(path).chain([&b""[..]]) {
            assert!(told.contains(&Folder::of("c", dir).0));
        }
        assert!(!told.contains(&Folder::of("c", b"a/x").0));
    }
}
