//! A local path can be a container's, by way of a mount.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path as LocalPath, PathBuf};
use std::{fs, io};

use plait_client::Path;
use plait_model::Container;

use crate::{Error, Result};

const TABLE: &str = "/proc/self/mountinfo";

/// Fails if a mount of `container` has `top` inside `local`, or `local` inside `top`. Deleting in one would delete in the other.
pub fn refuse_overlap(local: &LocalPath, container: &Container, top: &Path) -> Result<()> {
    let real = fs::canonicalize(local).map_err(Error::at(local))?;
    let table = read_table()?;
    let top = LocalPath::new("/").join(OsStr::from_bytes(top.as_bytes()));
    for (root, point) in mounts_of(&table, container) {
        let overlaps = match real.strip_prefix(&point).map(|rest| root.join(rest)) {
            Ok(source) => source != top && (source.starts_with(&top) || top.starts_with(&source)),
            Err(_) => point.starts_with(&real) && (root.starts_with(&top) || top.starts_with(&root)),
        };
        if overlaps {
            let why = format!(
                "with --delete, neither of SRC and DST may hold the other, and {point:?} is a mount of {container}"
            );
            return Err(Error::at(local)(io::Error::other(why)));
        }
    }
    Ok(())
}

/// The path in `container` that the canonical `real` stands for, if a mount shows it there.
pub fn path_in(container: &Container, real: &LocalPath) -> Result<Option<Path>> {
    let inside = |(root, point): (PathBuf, PathBuf)| Some(root.join(real.strip_prefix(point).ok()?));
    let path = mounts_of(&read_table()?, container).filter_map(inside).last();
    Ok(path.and_then(|path| Path::dir(path.strip_prefix("/").ok()?.as_os_str().as_bytes()).ok()))
}

fn read_table() -> Result<Vec<u8>> {
    fs::read(TABLE).map_err(Error::at(TABLE.as_ref()))
}

/// For each, the container's directory that it shows, and where it does.
fn mounts_of(table: &[u8], container: &Container) -> impl Iterator<Item = (PathBuf, PathBuf)> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
        let kind = [b"-", &b"fuse.plait"[..], container.as_str().as_bytes()];
        fields.windows(3).skip(6).any(|it| it == kind).then(|| (unescape(fields[3]), unescape(fields[4])))
    })
}

/// The kernel writes white space and a backslash as three octal digits after a backslash.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bind_mounts_and_spaces_are_understood() {
        let table = br"25 1 8:1 / / rw - ext4 /dev/sda1 rw
40 25 0:50 / /mnt/my\040lab rw shared:7 - fuse.plait lab rw
41 25 0:50 /run/in /data rw - fuse.plait lab rw
42 25 0:51 / /mnt/other rw - fuse.plait other rw";
        let found: Vec<_> = mounts_of(table, &"lab".try_into().unwrap()).collect();
        assert_eq!(found, [("/".into(), "/mnt/my lab".into()), ("/run/in".into(), "/data".into())]);
    }
}
