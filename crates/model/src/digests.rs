//! What a put's writer has computed from its bytes, such as the MD5 that S3 calls an ETag.
//!
//! It is stored as metadata that no reader is shown. The index gives it as [`Stat::digests`](crate::query::Stat::digests)
//! until the next operation on the file's bytes, and a rename or a copy carries it along.

use crate::Meta;

/// It sorts early, so it stays in the put of a file whose metadata takes several records.
const KEY: &str = "\0digests";
/// A longer value is a user's metadata.
const LONGEST: usize = 2 << 10;

pub fn insert(meta: &mut Meta, digests: &str) {
    meta.insert(KEY.into(), digests.into());
}

pub fn take(meta: &mut Meta) -> Option<Box<str>> {
    meta.get(KEY).filter(|digests| digests.len() <= LONGEST)?;
    meta.remove(KEY).map(Into::into)
}
