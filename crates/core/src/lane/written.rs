//! The names in a chunk of a log, as keys that another node can ask about.
//!
//! A write concerns a name if it is at that name, below it or above it. So it leaves one key for its path, and one of
//! another kind for its path and each directory above. A question has the first kind for the directories, and the second
//! for the name.

use plait_model::{Container, Path, SessionId, path};
use plait_protocol::wire::unpublished::NameKey;

/// A deeper path stands for its directory at this depth.
const DEEPEST: usize = 16;
/// A chunk with more counts for its whole container.
const MOST_KEYS: usize = 1 << 14;

/// Every write leaves it.
pub const ANYWHERE: NameKey = 0;

fn at(container: &Container, path: &[u8]) -> NameKey {
    !within(container, path)
}

fn within(container: &Container, path: &[u8]) -> NameKey {
    path::hash(container.as_str(), b"") ^ path::hash("", path)
}

/// The path, and the directories above it up to the root.
fn name_and_dirs(path: &Path) -> (&[u8], impl Iterator<Item = &[u8]>) {
    let bytes = path.as_bytes();
    let end = (0..bytes.len()).filter(|&at| bytes[at] == b'/').nth(DEEPEST - 1).unwrap_or(bytes.len());
    (&bytes[..end], path::ancestors(&bytes[..end]).chain([&b""[..]]))
}

/// Each write that concerns `path` has left one of these.
pub fn keys_to_ask(container: &Container, path: &Path) -> impl Iterator<Item = NameKey> {
    let (name, dirs) = name_and_dirs(path);
    dirs.map(|dir| at(container, dir)).chain([within(container, name)])
}

pub struct Written {
    pub session: SessionId,
    pub may_wait_for_another_site: bool,
    root: NameKey,
    keys: Vec<NameKey>,
}

impl Written {
    pub fn new(session: SessionId, container: &Container) -> Self {
        Self { session, may_wait_for_another_site: false, root: within(container, b""), keys: Vec::new() }
    }

    pub fn add(&mut self, container: &Container, path: &Path) {
        if self.keys.len() < MOST_KEYS {
            let (name, dirs) = name_and_dirs(path);
            self.keys.push(at(container, name));
            self.keys.extend(dirs.chain([name]).map(|it| within(container, it)));
        }
    }

    pub fn into_keys(mut self, is_coarse: bool) -> Vec<NameKey> {
        match self.keys.len() {
            0 => {}
            count if is_coarse || count >= MOST_KEYS => self.keys = vec![self.root, !self.root, ANYWHERE],
            _ => self.keys.push(ANYWHERE),
        }
        self.keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn concerns(written: &str, is_coarse: bool, (container, asked): (&str, &str)) -> bool {
        let (own, other) = (Container::try_from("c").unwrap(), Container::try_from(container).unwrap());
        let mut chunk = Written::new(1, &own);
        chunk.add(&own, &Path::file(written).unwrap());
        let keys = chunk.into_keys(is_coarse);
        keys_to_ask(&other, &Path::dir(asked).unwrap()).any(|key| keys.contains(&key))
    }

    #[test]
    fn a_write_concerns_the_names_at_above_and_below_it() {
        for name in ["", "a", "a/b", "a/b/c"] {
            assert!(concerns("a/b", false, ("c", name)), "{name}");
            assert!(!concerns("a/b", false, ("d", name)) && !concerns("a/b", true, ("d", name)), "{name}");
        }
        for name in ["b", "a/c", "a/bb"] {
            assert!(!concerns("a/b", false, ("c", name)) && concerns("a/b", true, ("c", name)), "{name}");
        }
    }

    #[test]
    fn a_deep_write_concerns_every_name_on_its_path() {
        let deep = |depth| vec!["d"; depth].join("/");
        for (written, asked) in (14..20).flat_map(|written| (14..20).map(move |asked| (written, asked))) {
            assert!(concerns(&deep(written), false, ("c", &deep(asked))), "{written} {asked}");
        }
    }
}
