//! Hints of deep directories. Each directory above a path needs a hint, so their full names together would take
//! the square of its length. A batch names only the nearest deep one, and entries give them short stand-ins.

use crate::path;

/// A directory is deep if its parent's path has at least this many bytes. It is part of the stored format.
const PARENT_BYTES: usize = 256;

pub fn is_deep(dir: &[u8]) -> bool {
    dir.get(PARENT_BYTES..).is_some_and(|rest| rest.contains(&b'/'))
}

/// The directories that a batch names for a write to `path`, nearest first.
pub fn named_above(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path::ancestors(path).enumerate().filter(|(up, dir)| *up == 0 || !is_deep(dir)).map(|(_, dir)| dir)
}

/// A deep path with a digest in place of its parent. It may end with a slash, and the result then does too.
pub fn shorten(path: &[u8]) -> Vec<u8> {
    let (parent, rest) = path.split_at(path::ancestors(path).next().map_or(0, <[u8]>::len));
    [&xxhash_rust::xxh3::xxh3_128(parent).to_le_bytes(), rest].concat()
}

/// An entry's path for a deep directory: a zero, which no real path has, the hash that decides its shard, and
/// its short form.
pub(crate) fn stand_in(container: &str, dir: &[u8]) -> Vec<u8> {
    [&[0], &path::hash(container, dir).to_le_bytes()[..], &shorten(dir)].concat()
}

/// The hash and the short form, if `path` is a stand-in.
pub fn parse_stand_in(path: &[u8]) -> Option<(u64, &[u8])> {
    let (hash, short) = path.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u64::from_le_bytes(*hash), short))
}
