//! A local file's metadata, which is its `user.*` extended attributes.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use plait_client::Meta;
use plait_model::change::meta_bytes;
use plait_model::limits;
use plait_model::xattr::{NAMESPACE, decode, encode, key_of};

/// In nanoseconds since the Unix epoch.
pub fn mtime(status: &std::fs::Metadata) -> i64 {
    status.mtime().saturating_mul(1_000_000_000).saturating_add(status.mtime_nsec())
}

/// Follows a link, since links have none of their own.
pub fn read(path: &Path) -> io::Result<Meta> {
    let names = match xattr::list_deref(path) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(Meta::new()),
        names => names?,
    };
    let mut meta = Meta::new();
    for name in names.filter(|name| name.as_bytes().starts_with(NAMESPACE.as_bytes())) {
        let key = key_of(&name).ok_or_else(|| io::Error::other(format!("the name {name:?} is not UTF-8")))?;
        meta.extend(xattr::get_deref(path, &name)?.map(|value| (key.into(), encode(&value))));
    }
    match meta_bytes(&meta) {
        ..=limits::META => Ok(meta),
        _ => Err(io::Error::other(format!("a file may have {} bytes of it", limits::META))),
    }
}

/// Sets all the keys that it can.
pub fn write(path: &Path, meta: &Meta) -> io::Result<()> {
    let set =
        |(key, value): (&String, &String)| xattr::set(path, format!("{NAMESPACE}{key}"), &decode(value));
    meta.iter().map(set).collect::<Vec<_>>().into_iter().collect()
}
