//! What ties a file to other paths, besides its [`Identity`]: where else it may have begun, and its other names.
//!
//! Like the identity, they are stored as metadata that no reader is shown.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::compat::ties_of_version_1;
use crate::origin::{Descent, Identity};
use crate::query::Stat;
use crate::{Kind, Meta, OrderKey, Path, Time, codec};

/// In a put, all of the file's ties. It sorts early, so it stays in the put of a file whose metadata takes several records.
const TIES: &str = "\0ties";
/// In a change of attributes, a [`Relisting`].
const RELISTING: &str = "\0names";
/// The form in which both are stored.
const VERSION: u8 = 2;

/// How many further roots a file carries.
pub const MOST_ROOTS: usize = 16;
/// How many other names a file lists, and how long they may be together.
pub const MOST_NAMES: usize = 32;
const NAME_BYTES: usize = 8 << 10;
/// No stored form within those limits is longer.
const STORED_BYTES: usize = 5 * NAME_BYTES;

/// A path at which a write would have begun the file, had a rename or a link not just brought it there. A view that lacks
/// the rename takes it for a file that began there between these times, and someone may have locked it as such.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Root {
    root: u64,
    from: Time,
    until: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ties {
    pub(crate) roots: Vec<Root>,
    /// It has had more than [`MOST_ROOTS`].
    pub lacks_roots: bool,
    /// The other names of a hard link, oldest first. A name stays listed when it is removed or replaced.
    pub(crate) names: Vec<Path>,
    /// How many more names it has been given. Nothing tells it which of them are left.
    pub unlisted: u32,
    /// Names of one hard link have the same. One that gets another is a file of its own.
    pub branch: u64,
    /// Its [history](Stat::history), if it has taken that over from another name.
    pub history: Option<History>,
}

/// The operations that have made a file's bytes, under any of its names. Names with the same have the same bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Only those with the same can be compared. It is zero unless [0.9.0](Ties::begin_history) linked or renamed the name.
    pub since: u64,
    pub writes: u64,
    /// A hash of their keys.
    pub digest: u64,
}

impl History {
    /// After one more write.
    pub fn then(self, key: OrderKey) -> Self {
        Self { writes: self.writes.saturating_add(1), digest: digest(self.digest, key), ..self }
    }
}

/// Adds an operation to the hash of those before it.
pub fn digest(before: u64, key: OrderKey) -> u64 {
    let key = u128::from(key.time) << 64 | u128::from(key.session);
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), before)
}

impl Stat {
    pub fn history(&self) -> History {
        self.ties.history.unwrap_or(History {
            since: 0,
            writes: self.lineage.writes,
            digest: self.lineage.digest,
        })
    }

    /// Whether the two are names of one hard link. One may lack changes whose writers did not know of it.
    pub fn is_link_of(&self, other: &Self) -> bool {
        [self, other].iter().all(|name| !name.ties.names.is_empty())
            && self.ties.branch == other.ties.branch
            && self.is_akin_to(other)
    }
}

/// What a link or a rename changes in the list of one of the file's other names. A branch or a history in `new` replaces its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relisting {
    pub gone: Ties,
    pub new: Ties,
}

impl Ties {
    pub fn names(&self) -> &[Path] {
        &self.names
    }

    pub fn add_name(&mut self, name: Path) {
        self.remove_name(&name);
        self.names.push(name);
        while self.names.len() > MOST_NAMES || self.name_bytes() > NAME_BYTES {
            self.names.remove(0);
            self.unlisted = self.unlisted.saturating_add(1);
        }
    }

    /// Whether it could list `more` as well.
    pub fn has_room_for(&self, more: &Path) -> bool {
        self.names.len() < MOST_NAMES && self.name_bytes() + more.as_bytes().len() <= NAME_BYTES
    }

    pub fn remove_name(&mut self, name: &Path) {
        self.names.retain(|other| other != name);
    }

    fn name_bytes(&self) -> usize {
        self.names.iter().map(|name| name.as_bytes().len()).sum()
    }

    pub fn add_root(&mut self, path: &Path, from: Time, until: Time) {
        let root = Identity::at(path, from, until).root;
        if let Some(old) = self.roots.iter_mut().find(|old| old.root == root) {
            (old.from, old.until) = (old.from.min(from), old.until.max(until));
        } else if self.roots.len() < MOST_ROOTS {
            self.roots.push(Root { root, from, until });
        } else {
            self.lacks_roots = true;
        }
    }

    /// What else a file with this identity is locked by. All have one trail.
    pub fn identities(&self, first: Identity) -> impl Iterator<Item = Identity> {
        self.roots.iter().map(move |&Root { root, from, until }| Identity {
            root,
            descent: Descent { from, until: until.max(from), ..first.descent },
            ..first
        })
    }

    /// About what they add to a reply.
    pub fn weight(&self) -> usize {
        self.name_bytes() + size_of_val(&self.roots[..])
    }

    /// Stores them in a put's metadata.
    pub fn insert(&self, meta: &mut Meta) {
        if *self != Self::default() {
            meta.insert(TIES.into(), to_text(self));
        }
    }

    pub fn of(meta: &Meta) -> Option<Self> {
        from_text(meta.get(TIES)?, ties_of_version_1::ties)
    }

    pub fn take(meta: &mut Meta) -> Self {
        Self::of(meta).inspect(|_| _ = meta.remove(TIES)).unwrap_or_default()
    }

    /// Whether an encoded put is that of a regular file without any. It reads no further than it must.
    pub fn is_untied_file(put: &[u8]) -> bool {
        type Start = (u32, Kind, Option<u16>, Option<i64>, usize);
        let Ok(((_, Kind::File, .., entries), mut rest)) = postcard::take_from_bytes::<Start>(put) else {
            return false;
        };
        for _ in 0..entries {
            match postcard::take_from_bytes::<(&[u8], &[u8])>(rest) {
                Ok(((name, _), more)) if name < TIES.as_bytes() => rest = more,
                entry => return entry.is_ok_and(|((name, _), _)| name != TIES.as_bytes()),
            }
        }
        true
    }

    /// How much of a put's metadata they are. The limit on metadata does not count that.
    pub fn stored_bytes(meta: &Meta) -> usize {
        meta.get(TIES).map_or(0, String::len)
    }

    /// Whether a put's metadata has them in this entry.
    pub(crate) fn are_in(name: &str, value: &str) -> bool {
        name == TIES && from_text(value, ties_of_version_1::ties).is_some()
    }

    pub fn relist(&mut self, Relisting { gone, new }: Relisting) {
        for name in &gone.names {
            // A rename of one that it does not list.
            let is_unlisted = !self.names.contains(name) && !new.names.is_empty();
            self.unlisted = self.unlisted.saturating_sub(is_unlisted.into());
            self.remove_name(name);
        }
        self.unlisted = self.unlisted.saturating_add(new.unlisted).saturating_sub(gone.unlisted);
        self.branch = if new.branch == 0 { self.branch } else { new.branch };
        self.history = new.history.or(self.history);
        new.names.into_iter().for_each(|name| self.add_name(name));
    }
}

impl Relisting {
    /// It is no change of the file, so it leaves its times and its last operation as they are.
    pub fn to_change(&self) -> crate::Change {
        crate::Change::SetAttrs {
            mode: None,
            mtime: None,
            meta: [(RELISTING.into(), Some(to_text(self)))].into(),
        }
    }

    pub fn of(change: &crate::Change) -> Option<Self> {
        match change {
            crate::Change::SetAttrs { mode: None, mtime: None, meta } if meta.len() == 1 => {
                from_text(meta.get(RELISTING)?.as_ref()?, ties_of_version_1::relisting)
            }
            _ => None,
        }
    }
}

fn to_text(value: &impl Serialize) -> String {
    codec::to_hex(VERSION, value)
}

fn from_text<T: DeserializeOwned>(text: &str, older: fn(&[u8]) -> Option<T>) -> Option<T> {
    if text.len() > STORED_BYTES {
        return None;
    }
    let bytes = codec::from_hex(text)?;
    codec::unwrap(VERSION, &bytes, "a file's ties").ok().or_else(|| older(&bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(number: usize, len: usize) -> Path {
        Path::file(format!("{number:0len$}")).unwrap()
    }

    #[test]
    fn ties_at_their_limits_are_stored_whole_and_say_what_they_lack() {
        for (len, fit) in [(2, MOST_NAMES), (NAME_BYTES / MOST_NAMES, MOST_NAMES), (crate::limits::PATH, 2)] {
            let mut ties = Ties::default();
            (0..fit).for_each(|number| ties.add_name(name(number, len)));
            (0..2 * MOST_ROOTS)
                .for_each(|number| ties.add_root(&name(number / 2, len), Time::MAX - 1, Time::MAX));
            assert!(ties.unlisted == 0 && !ties.lacks_roots);
            ties.add_name(name(fit, len));
            ties.add_root(&name(MOST_ROOTS, len), 0, 0);
            assert!(ties.unlisted == 1 && ties.lacks_roots);
            assert_eq!(ties.names, Vec::from_iter((1..=fit).map(|number| name(number, len))));

            let mut meta = Meta::new();
            ties.insert(&mut meta);
            assert_eq!(crate::change::meta_bytes(&meta), 0);
            assert_eq!((Ties::take(&mut meta), meta.len()), (ties.clone(), 0));
            let relisting = Relisting { gone: ties.clone(), new: ties };
            assert_eq!(relisting.to_change().check(), Ok(()));
            assert_eq!(Relisting::of(&relisting.to_change()), Some(relisting));
        }
    }

    #[test]
    fn version_1_is_read() {
        let names = vec![name(1, 2)];
        let stored = codec::wrap(1, &(Vec::<Root>::new(), false, &names, true));
        let mut meta = Meta::from([(TIES.into(), stored.iter().map(|byte| format!("{byte:02x}")).collect())]);
        assert_eq!(Ties::take(&mut meta), Ties { names, unlisted: u32::MAX, ..Ties::default() });
    }

    #[test]
    fn a_users_metadata_with_the_same_key_stays() {
        let mut meta = Meta::from([(TIES.into(), "0100".into())]);
        assert_eq!((Ties::take(&mut meta), meta.len()), (Ties::default(), 1));
    }
}
