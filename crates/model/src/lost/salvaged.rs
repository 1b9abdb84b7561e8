//! The names of salvaged files, which have what is left of a put whose other bytes were declared lost.

use crate::{Path, Time, late, path};

const LABEL: &str = ".salvaged-";

/// For the put at `target` with this `time`. It lies at the container's top, like a late file.
pub fn path(container: &str, target: &Path, time: Time) -> Path {
    let hash = path::hash(container, target.as_bytes());
    late::at_top(target.as_bytes(), &format!("{LABEL}{time:016x}-{hash:016x}"))
}

pub fn is_path(path: &Path) -> bool {
    let name = String::from_utf8_lossy(path.as_bytes());
    !name.contains('/') && name.contains(LABEL)
}
