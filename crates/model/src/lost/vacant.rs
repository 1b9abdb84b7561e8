//! The mark on a put that expects nothing at its path, as those of a directory's rename or copy do. If it replaces
//! a file all the same, that one is [kept](crate::lost::Group::Displaced).
//!
//! It is stored as metadata that no reader is shown, with a hash of the put's pieces.

use crate::{Meta, Piece, codec};

/// It sorts early, so it stays in the put of a file whose metadata takes several records.
const KEY: &str = "\0vacant";

pub fn insert(meta: &mut Meta, pieces: &[Piece]) {
    meta.insert(KEY.into(), format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&codec::encode(&pieces))));
}

/// For a put of no bytes, which must not pass for a repeat of another writer's.
pub fn insert_unique(meta: &mut Meta, writer: crate::SessionId) {
    meta.insert(KEY.into(), format!("{writer:016x}"));
}

/// `None` for a user's metadata.
pub(crate) fn parse(name: &str, value: &str) -> Option<u64> {
    (name == KEY && value.len() == 16).then(|| u64::from_str_radix(value, 16).ok())?
}

/// The hash, if the metadata has the mark. Puts with the same hash name the same bytes.
pub fn find(meta: &Meta) -> Option<u64> {
    parse(KEY, meta.get(KEY)?)
}

pub fn remove(meta: &mut Meta) {
    meta.remove(KEY);
}
