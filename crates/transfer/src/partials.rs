//! The names that files have until they are whole. Each tells whose it is, so that a later download can remove
//! those of one that was killed.

use std::fs::{self, DirEntry};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

const PARTIAL: &str = ".plait-partial-";
/// Another machine's counts as abandoned when nothing has changed it for so long.
const ABANDONED: Duration = Duration::from_secs(24 * 3600);

/// What the names start with of all processes that go by the same process ids as this one.
static HERE: LazyLock<String> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let namespace = fs::metadata("/proc/self/ns/pid").map_or(0, |it| it.ino());
    format!("{PARTIAL}{}-{namespace:x}-", boot.trim().replace('-', ""))
});

pub fn prefix() -> String {
    format!("{}{}-", *HERE, std::process::id())
}

/// Looks at the first `most` entries of `dir`. What cannot be removed stays.
pub fn remove_abandoned(dir: &Path, most: usize) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten().take(most) {
        if is_abandoned(&entry) == Some(true) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

fn is_abandoned(entry: &DirEntry) -> Option<bool> {
    let name = entry.file_name().into_string().ok().filter(|name| name.starts_with(PARTIAL))?;
    if let Some(rest) = name.strip_prefix(&*HERE) {
        let owner = Pid::from_raw(rest.split('-').next()?.parse::<u32>().ok()?.try_into().ok()?)?;
        return Some(test_kill_process(owner) == Err(Errno::SRCH));
    }
    let changed =
        SystemTime::UNIX_EPOCH + Duration::from_secs(entry.metadata().ok()?.ctime().try_into().ok()?);
    Some(changed.elapsed().ok()? > ABANDONED)
}
