//! Following a name through symbolic links, step by step as Linux does. No I/O.

use std::collections::HashMap;

use bytes::Bytes;
use plait_model::query::Stat;
use plait_model::{Attrs, Kind, OrderKey, Path, mode};
use plait_protocol::Error;

use crate::Result;

/// As on Linux.
const MOST_LINKS: usize = 40;

/// Whether a link that is a name's last part stands for its target, as in `stat`, or for itself, as in `lstat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Last {
    Follow,
    Keep,
}

/// Where a name leads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// No link or file is among its directories.
    pub path: Path,
    /// What is there.
    pub stat: Option<Stat>,
    /// The last change to a link on the way, if there is one.
    pub linked: Option<OrderKey>,
}

impl Place {
    pub fn is_dir(&self) -> bool {
        self.stat.as_ref().is_some_and(Stat::is_dir)
    }

    /// `attrs` for a copy that replaces what is here; see [`mode::narrow`].
    pub fn narrow(&self, attrs: Attrs) -> Attrs {
        match self.stat.as_ref().filter(|old| old.kind == attrs.kind && old.last.is_some()) {
            Some(old) => {
                Attrs { mode: Some(mode::narrow(attrs.mode.unwrap_or(old.mode), old.mode)), ..attrs }
            }
            None => attrs,
        }
    }
}

/// A path as a user wrote it.
#[derive(Clone, Debug)]
pub(crate) struct Name {
    pub path: Path,
    /// It ends in `/`, so it can only be a directory's.
    pub slash: bool,
    pub last: Last,
    /// The text of a link in the directory `path`, which need not exist. The name then stands for that link's target.
    pub link: Option<Bytes>,
}

impl Name {
    pub fn parse(text: &[u8], last: Last) -> Result<Self> {
        Ok(Self { path: Path::dir(text)?, slash: text.ends_with(b"/"), last, link: None })
    }

    /// Whether the name stands for `stat`, which has its very path. All above that are then directories.
    pub fn ends_at(&self, stat: &Stat) -> bool {
        stat.is_dir() || !self.slash && (stat.kind != Kind::Symlink || self.last == Last::Keep)
    }
}

/// What has been looked up at one view.
#[derive(Default)]
pub(crate) struct Known {
    pub stats: HashMap<Path, Option<Stat>>,
    pub targets: HashMap<Path, Bytes>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every step is a place")]
pub(crate) enum Step {
    Done(Place),
    /// The walk goes on once these are known.
    Needs(Vec<Path>),
}

struct Part<'a> {
    text: &'a [u8],
    /// A user's missing directories are made implicitly, and those in a link's target are not.
    from_link: bool,
}

/// The parts of `text`, last first.
fn parts(text: &[u8], from_link: bool) -> impl Iterator<Item = Part<'_>> {
    text.rsplit(|&byte| byte == b'/')
        .filter(|text| !text.is_empty())
        .map(move |text| Part { text, from_link })
}

impl Known {
    pub fn walk(&self, name: &Name) -> Result<Step> {
        let link = name.link.iter().flat_map(|text| parts(text, true));
        let mut ahead: Vec<_> = link.chain(parts(name.path.as_bytes(), false)).collect();
        let (root, mut behind) = (Stat::implicit_dir(Path::default()), Vec::<&Stat>::new());
        let (mut links, mut linked, mut slash) = (0, None, name.slash);
        while let Some(part) = ahead.pop() {
            let path = match part.text {
                b"." => continue,
                b".." => {
                    behind.pop().ok_or_else(|| Error::LinkLeaves(name.path.clone()))?;
                    continue;
                }
                text => behind.last().unwrap_or(&&root).path.join(text)?,
            };
            let stat = match self.stats.get(&path) {
                None => return Ok(Step::Needs(likely_steps(path, &ahead))),
                Some(None) if part.from_link && (!ahead.is_empty() || slash) => {
                    return Err(Error::NotFound(name.path.clone()));
                }
                Some(None) => {
                    let path = ahead.iter().rev().try_fold(path, |path, part| path.join(part.text))?;
                    return Ok(Step::Done(Place { path, stat: None, linked }));
                }
                Some(Some(stat)) => stat,
            };
            if stat.kind == Kind::Symlink && (!ahead.is_empty() || name.last == Last::Follow) {
                let target = &self.targets[&path];
                (links, linked) = (links + 1, linked.max(stat.last));
                if links > MOST_LINKS {
                    return Err(Error::LinkLoop(name.path.clone()));
                } else if target.is_empty() || target.starts_with(b"/") {
                    return Err(Error::LinkLeaves(name.path.clone()));
                }
                slash |= ahead.is_empty() && target.ends_with(b"/");
                ahead.extend(parts(target, true));
            } else if stat.is_dir() || ahead.is_empty() && !slash {
                behind.push(stat);
            } else {
                return Err(Error::NotDirectory(path));
            }
        }
        let stat = behind.pop().unwrap_or(&root);
        Ok(Step::Done(Place { path: stat.path.clone(), stat: Some(stat.clone()), linked }))
    }
}

/// `next`, and the paths after it if no link intervenes.
fn likely_steps(next: Path, ahead: &[Part]) -> Vec<Path> {
    let mut ahead = ahead.iter().rev();
    std::iter::successors(Some(next), |path| path.join(ahead.next()?.text).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TREE: [(&str, Kind, &str); 13] = [
        ("d", Kind::Directory, ""),
        ("d/e", Kind::Directory, ""),
        ("d/f", Kind::File, ""),
        ("deep", Kind::Symlink, "./d//e/"),
        ("up", Kind::Symlink, "deep/../f"),
        ("d/root", Kind::Symlink, ".."),
        ("dangling", Kind::Symlink, "d/new"),
        ("gap", Kind::Symlink, "none/../d"),
        ("slashed", Kind::Symlink, "d/f/"),
        ("dotted", Kind::Symlink, "d/f/."),
        ("loop", Kind::Symlink, "loop"),
        ("out", Kind::Symlink, "d/../.."),
        ("absolute", Kind::Symlink, "/d"),
    ];

    fn path(text: &str) -> Path {
        Path::dir(text).unwrap()
    }

    fn walk(name: &str, last: Last) -> Result<(Path, bool)> {
        let (name, mut known) = (Name::parse(name.as_bytes(), last)?, Known::default());
        loop {
            match known.walk(&name)? {
                Step::Done(place) => return Ok((place.path, place.stat.is_some())),
                Step::Needs(paths) => {
                    for at in paths {
                        let found = TREE.iter().find(|entry| path(entry.0) == at);
                        let stat =
                            found.map(|entry| Stat { kind: entry.1, ..Stat::implicit_dir(at.clone()) });
                        known.targets.extend(found.map(|entry| (at.clone(), entry.2.into())));
                        known.stats.insert(at, stat);
                    }
                }
            }
        }
    }

    #[test]
    fn names_lead_where_linux_takes_them() {
        for (name, leads_to, exists) in [
            ("up", "d/f", true),
            ("deep/", "d/e", true),
            ("d/root", "", true),
            ("d/root/d/root/up", "d/f", true),
            ("deep/new/file", "d/e/new/file", false),
            ("dangling", "d/new", false),
        ] {
            assert_eq!(walk(name, Last::Follow), Ok((path(leads_to), exists)), "{name}");
        }
        assert_eq!(walk("d/root/loop", Last::Keep), Ok((path("loop"), true)));
    }

    #[test]
    fn names_that_lead_nowhere_say_why() {
        for name in ["d/f/", "d/f/x", "up/", "up/x/y", "slashed", "dotted"] {
            assert_eq!(walk(name, Last::Follow), Err(Error::NotDirectory(path("d/f"))), "{name}");
        }
        for name in ["dangling/x", "gap"] {
            assert_eq!(walk(name, Last::Follow), Err(Error::NotFound(path(name))));
        }
        for name in ["out", "absolute/f"] {
            assert_eq!(walk(name, Last::Follow), Err(Error::LinkLeaves(path(name))));
        }
        assert_eq!(walk("loop", Last::Follow), Err(Error::LinkLoop(path("loop"))));
        assert_eq!(walk("deep/", Last::Keep), Err(Error::NotDirectory(path("deep"))));
    }
}
