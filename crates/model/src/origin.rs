//! A file's [`Identity`], and how the put of a rename or a link stores it: as metadata that no reader is shown.

use serde::{Deserialize, Serialize};

use crate::query::Stat;
use crate::{Meta, OrderKey, Path, SiteId, Time, compat, path};

/// It sorts first, so it stays in the put of a file whose metadata takes several records.
const KEY: &str = "\0id";
/// Of a number in hexadecimal.
const DIGITS: usize = 16;
/// How much of [`Descent::trail`] each rename takes.
const STEP_BITS: u32 = 16;
/// Where the number of renames is stored, the bits from here on are one more than the file's home, or zero.
const HOME_BIT: u32 = 40;

/// What a file is locked by, whatever paths it has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// A hash of the path where it began.
    pub root: u64,
    pub descent: Descent,
    /// It came about as a link. Its renames then leave no trail, since they must not part it from the other names.
    pub is_link: bool,
}

/// Which of the files that began at one path it is. Views differ in which write they take for a file's first, and
/// concurrent renames make two files of one, so this is compared by [`Self::meets`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Descent {
    /// Every view has it begin between these times, both included.
    pub from: Time,
    pub until: Time,
    pub renames: u32,
    /// For each of its last renames, a hash of that and those before. The newest is lowest.
    pub trail: u64,
    /// The [tag](rename_tag) of its first rename, or zero if that is unknown.
    pub taken_by: u32,
    /// Likewise for a rename that took later writes from the path where it began, and left it behind.
    pub left_by: u32,
}

/// Stands for the rename with this key.
pub fn rename_tag(key: OrderKey) -> u32 {
    (xxhash_rust::xxh3::xxh3_64_with_seed(&key.time.to_le_bytes(), key.session) as u32).max(1)
}

impl Descent {
    /// It meets every other.
    pub const ANY: Self = Self { from: 0, until: Time::MAX, renames: 0, trail: 0, taken_by: 0, left_by: 0 };

    /// False only if the two are known to be different files.
    pub fn meets(&self, other: &Self) -> bool {
        self.from <= other.until
            && other.from <= self.until
            && (self.leads_to(other) || other.leads_to(self))
            && !self.was_left_by(other)
            && !other.was_left_by(self)
    }

    fn was_left_by(&self, other: &Self) -> bool {
        self.left_by != 0 && self.left_by == other.taken_by
    }

    /// Whether it meets every file that the other may be or become.
    pub fn covers(&self, other: &Self) -> bool {
        self.from <= other.from
            && other.until <= self.until
            && self.leads_to(other)
            && [0, other.taken_by].contains(&self.taken_by)
            && [0, other.left_by].contains(&self.left_by)
    }

    fn leads_to(&self, later: &Self) -> bool {
        let Some(steps) = later.renames.checked_sub(self.renames) else { return false };
        let shift = steps.saturating_mul(STEP_BITS);
        self.renames == 0 || shift >= u64::BITS || (self.trail << shift ^ later.trail) >> shift == 0
    }
}

impl Identity {
    /// That of a file which has always had this path.
    pub fn at(path: &Path, from: Time, until: Time) -> Self {
        let descent = Descent { from, until, ..Descent::ANY };
        Self { root: path::hash("origin", &crate::codec::encode(&(path, 0u8))), descent, is_link: false }
    }

    /// As the put with this key brings it to a path. Its renamer could not know that key yet.
    pub fn brought_by(mut self, put: OrderKey) -> Self {
        if self.descent.renames == 1 && !self.is_link {
            self.descent.taken_by = rename_tag(put);
        }
        self
    }

    pub fn renamed(mut self, to: &Path) -> Self {
        if !self.is_link {
            let Descent { renames, trail, .. } = &mut self.descent;
            let step = xxhash_rust::xxh3::xxh3_64_with_seed(to.as_bytes(), *trail) >> (u64::BITS - STEP_BITS);
            // Past the last number it stays as it is.
            if let Some(next) = renames.checked_add(1) {
                (*renames, *trail) = (next, *trail << STEP_BITS | step);
            }
        }
        self
    }
}

/// Whether `new` was put in the place of the empty file `old` with its identity, as a database is before its first commit.
pub fn renews(new: &Stat, old: &Stat) -> bool {
    let parts = |it: Identity| (it.root, it.is_link, it.descent.renames, it.descent.trail);
    new.lineage.origin.zip(old.identity()).is_some_and(|(given, had)| {
        // Two renames to one name also give one identity.
        let is_no_rename = !given.is_link && (given.descent.renames == 0 || old.size == 0);
        is_no_rename && parts(given) == parts(had) && given.descent.meets(&had.descent)
    })
}

/// Without a [`home`](crate::writers::Writers::home), that is the site of the put.
pub fn insert(meta: &mut Meta, Identity { root, descent, is_link }: Identity, home: Option<SiteId>) {
    let Descent { from, until, renames, trail, taken_by, left_by } = descent;
    let home = home.map_or(0, |site| u64::from(site.0) + 1);
    let renames = home << HOME_BIT | u64::from(is_link) << u32::BITS | u64::from(renames);
    let tags = Some(u64::from(left_by) << u32::BITS | u64::from(taken_by)).filter(|&tags| tags != 0);
    let numbers = [root, from, until, renames, trail].into_iter().chain(tags);
    meta.insert(KEY.into(), numbers.map(|it| format!("{it:016x}")).collect());
}

/// `None` for a user's metadata. An earlier release's form gives no identity.
pub(crate) fn parse(name: &str, value: &str) -> Option<Option<Identity>> {
    if name != KEY || ![5 * DIGITS, 6 * DIGITS].contains(&value.len()) {
        return (name == KEY && compat::is_identity_of_version_6(value)).then_some(None);
    }
    let number = |at: usize| u64::from_str_radix(value.get(at..at + DIGITS)?, 16).ok();
    let numbers: Vec<_> = (0..value.len()).step_by(DIGITS).map(number).collect::<Option<_>>()?;
    let [root, from, until, renames, trail, ..] = numbers[..] else { return None };
    let tags = numbers.get(5).copied().unwrap_or(0);
    let (taken_by, left_by) = (tags as u32, (tags >> u32::BITS) as u32);
    // An empty stretch would not even meet itself.
    let descent = Descent { from, until: until.max(from), renames: renames as u32, trail, taken_by, left_by };
    Some(Some(Identity { root, descent, is_link: renames >> u32::BITS & 1 != 0 }))
}

/// The home that a rename or a link has brought along.
pub fn home(meta: &Meta) -> Option<SiteId> {
    let renames = u64::from_str_radix(meta.get(KEY)?.get(3 * DIGITS..4 * DIGITS)?, 16).ok()?;
    ((renames >> HOME_BIT) as u8).checked_sub(1).map(SiteId)
}

/// What directories of version 6 have in the place of an identity.
pub fn number_of_version_6(meta: &Meta) -> Option<u64> {
    u64::from_str_radix(meta.get(KEY).filter(|value| compat::is_identity_of_version_6(value))?, 16).ok()
}

pub fn take(meta: &mut Meta) -> Option<Identity> {
    let identity = parse(KEY, meta.get(KEY)?)?;
    meta.remove(KEY).and(identity)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved(identity: Identity, names: &str) -> Identity {
        names.split(' ').fold(identity, |identity, name| identity.renamed(&Path::file(name).unwrap()))
    }

    #[test]
    fn a_file_meets_all_that_it_becomes_and_not_what_a_concurrent_rename_leaves() {
        let first = Identity::at(&Path::file("task").unwrap(), 5, 9);
        let meet = |a: Identity, b: Identity| a.descent.meets(&b.descent) && b.descent.meets(&a.descent);
        let line: Vec<_> = std::iter::successors(Some(first), |&it| Some(moved(it, "a"))).take(12).collect();
        assert!(line.iter().all(|&a| line.iter().all(|&b| meet(a, b))));
        for fork in line {
            assert!(!meet(moved(fork, "one"), moved(fork, "two")));
            assert!(!meet(moved(fork, "one"), moved(fork, "two b c d")));
            assert!(!meet(moved(fork, "one b c d e f"), moved(fork, "two b c d e g")));
            assert!(meet(moved(fork, "one"), moved(Identity { is_link: true, ..fork }, "two")));
        }
        let view = |born| Identity::at(&Path::file("task").unwrap(), born, born);
        assert_eq!([4, 5, 9, 10].map(|born| meet(view(born), moved(first, "a"))), [false, true, true, false]);
    }

    #[test]
    fn a_file_that_a_rename_left_behind_meets_only_what_other_renames_took() {
        let at = |from, until| Identity::at(&Path::file("log").unwrap(), from, until);
        let [leaving, other] = [1, 2].map(|session| OrderKey { time: 10, session });
        let mut left = at(7, 7);
        left.descent.left_by = rename_tag(leaving);
        for mut left in [left, moved(left, "log.1")] {
            let mut meta = Meta::new();
            insert(&mut meta, left, None);
            left = take(&mut meta).unwrap();
            let taken = |by| moved(moved(at(5, 9), "log.1").brought_by(by), "log.2").descent;
            assert_eq!([leaving, other].map(|by| left.descent.meets(&taken(by))), [false, true]);
        }
    }

    #[test]
    fn both_stored_forms_are_hidden() {
        let identity =
            Identity { is_link: true, ..moved(Identity::at(&Path::file("f").unwrap(), 5, 9), "a b") };
        let mut meta = Meta::new();
        insert(&mut meta, identity, Some(SiteId(0)));
        assert_eq!(home(&meta), Some(SiteId(0)));
        assert_eq!((take(&mut meta), meta.len()), (Some(identity), 0));
        meta.insert(KEY.into(), "0123456789abcdef".into());
        assert_eq!((take(&mut meta), meta.len()), (None, 0));
    }
}
