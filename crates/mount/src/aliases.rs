//! Writers that do not see each other can leave both a file `a` and files below `a/`. The directory gets that name, and
//! the file can be read as `a%file`. If the container has that name too, it is `a%file2`, and so on.

use fuser::Errno;
use plait_client::{Path, Reader, Result, Stat};

use crate::errors::ensure;

const SUFFIX: &str = "%file";
/// If this many of a file's aliases are taken, it has none.
const MOST: usize = 99;

/// The aliases that the file at `path` may get, in order.
fn candidates(path: &Path) -> impl Iterator<Item = Path> {
    let suffix = |number| if number == 1 { SUFFIX.into() } else { format!("{SUFFIX}{number}") };
    (1..=MOST).map_while(move |number| Path::file([path.as_bytes(), suffix(number).as_bytes()].concat()).ok())
}

/// The path for which `alias` may stand.
pub fn original(alias: &Path) -> Option<Path> {
    let digits = alias.as_bytes().iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let stem = &alias.as_bytes()[..alias.as_bytes().len() - digits];
    Path::file(stem.strip_suffix(SUFFIX.as_bytes())?).ok()
}

/// No record has an alias's path, so it has no last operation.
pub fn is_alias(stat: &Stat) -> bool {
    !stat.is_dir() && stat.hides_file()
}

/// Comes before a change.
pub fn refuse(stat: &Stat) -> crate::errors::Result<()> {
    ensure(!is_alias(stat), Errno::EPERM)
}

/// A file that a directory hides, under its alias.
pub async fn of(view: &Reader, file: Stat) -> Result<Option<Stat>> {
    let hidden = file.path.clone();
    for path in candidates(&hidden) {
        if view.stat_many([&path]).await?.pop().flatten().is_none() {
            return Ok(Some(Stat { path, last: None, ..file }));
        }
    }
    Ok(None)
}

/// The file whose alias `path` is.
pub async fn find(view: &Reader, path: &Path) -> Result<Option<Stat>> {
    let Some(hidden) = original(path) else { return Ok(None) };
    if !view.stat_many([&hidden]).await?.pop().flatten().is_some_and(|dir| dir.hides_file()) {
        return Ok(None);
    }
    let Some(file) = view.read_many([&hidden], 0, Some(0)).await?.pop().flatten() else { return Ok(None) };
    Ok(of(view, file.stat).await?.filter(|alias| alias.path == *path && is_alias(alias)))
}
