//! How the put of a rename or a link stores the [identity](crate::query::Stat::identity) of its file: as metadata that
//! no reader is shown.

use crate::Meta;

/// It sorts first, so it stays in the put of a file whose metadata takes several records.
const KEY: &str = "\0id";

pub fn insert(meta: &mut Meta, identity: u64) {
    meta.insert(KEY.into(), format!("{identity:016x}"));
}

pub(crate) fn parse(name: &str, value: &str) -> Option<u64> {
    (name == KEY && value.len() == 16).then(|| u64::from_str_radix(value, 16).ok())?
}

pub fn take(meta: &mut Meta) -> Option<u64> {
    let identity = parse(KEY, meta.get(KEY)?)?;
    meta.remove(KEY).map(|_| identity)
}
