//! Whether a write through an open file still has its file. The index, the client and the mount all ask [`Incarnation::admits`].
//!
//! Such a write names the operation that began its file or, if the file has been rewritten, its
//! [opening](Incarnation::opening). The last truncation to nothing decides whose writes at offsets count.

use std::ops::RangeInclusive;

use crate::OrderKey;

/// An [alias] adds a multiple of this to a key's session, and less than `REACH`. One in 2^40 pairs of sessions differ so.
const STEP: u64 = 1 << 20;
const REACH: u64 = 1 << 44;

/// Another key for the file that began at `born`, which tells one [rewriter's](crate::change::Amendment::Rewrite) writes
/// from another's. The rewrite's own key would not do: a file that had taken the path by then would admit them.
pub fn alias(born: OrderKey, random: u64) -> OrderKey {
    let choices = (u64::MAX - born.session).min(REACH - 1) / STEP;
    OrderKey { session: born.session + random.checked_rem(choices).map_or(0, |it| (it + 1) * STEP), ..born }
}

/// Where the keys lie that may [stand for](are_aliases) the same operation as `born`.
pub fn around(born: OrderKey) -> RangeInclusive<OrderKey> {
    let with = |session| OrderKey { session, ..born };
    with(born.session.saturating_sub(REACH))..=with(born.session.saturating_add(REACH))
}

/// Whether each is the key of the same operation, or an [alias] of that.
pub fn are_aliases(one: OrderKey, other: OrderKey) -> bool {
    around(one).contains(&other) && one.session.abs_diff(other.session).is_multiple_of(STEP)
}

/// What a write through an open file says of itself.
#[derive(Clone, Copy, Debug)]
pub struct Write {
    /// The operation that it names.
    pub born: OrderKey,
    /// It counts on what lies before some offset.
    pub has_offset: bool,
    /// A rename has taken the operation that it names from the path.
    pub is_renamed: bool,
}

/// The file at a path, at one point in the order of keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Incarnation {
    /// The operation that began it. `None` if there is no file.
    pub began: Option<OrderKey>,
    /// Its last [rewrite](crate::Change::Rewrite).
    pub rewritten: Option<OrderKey>,
    /// What its last truncation to nothing named, if that followed the rewrite without having seen it.
    pub readmitted: Option<OrderKey>,
}

impl Incarnation {
    pub fn begun_at(key: OrderKey) -> Self {
        Self { began: Some(key), ..Self::default() }
    }

    /// After a rewrite with this key.
    pub fn rewritten_at(self, key: OrderKey) -> Self {
        Self { rewritten: Some(key), readmitted: None, ..self }
    }

    /// After a [truncation to nothing](crate::change::Amendment::TruncateToZero) that names `born` and is not void.
    pub fn truncated_by(self, born: OrderKey) -> Self {
        Self { readmitted: Some(born).filter(|&born| self.is_rewritten_since(born)), ..self }
    }

    pub fn is_rewritten_since(&self, born: OrderKey) -> bool {
        self.rewritten > Some(born)
    }

    /// What a writer names who opens the file now.
    pub fn opening(&self) -> Option<OrderKey> {
        self.readmitted.or(self.rewritten).or(self.began)
    }

    /// Whether the write applies to this file. Otherwise it is void.
    ///
    /// Writers who start a file side by side each name their own first write, so a file that began earlier is theirs too.
    pub fn admits(&self, Write { born, has_offset, is_renamed }: Write) -> bool {
        let is_same_file = self.began.is_some_and(|began| began <= born) && !is_renamed;
        let has_same_contents = self.rewritten < Some(born) || self.opening() == Some(born);
        is_same_file && (has_same_contents || !has_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_truncation_decides_whose_writes_at_offsets_count() {
        let keys @ [began, first, second] = [1, 2, 3].map(|time| OrderKey { time, session: 0 });
        let admitted = |file: Incarnation, has_offset| {
            keys.map(|born| file.admits(Write { born, has_offset, is_renamed: false }))
        };
        let file = Incarnation::begun_at(began).rewritten_at(first).rewritten_at(second);
        assert_eq!(admitted(file, true), [false, false, true]);
        for (earlier, last) in keys.into_iter().flat_map(|earlier| keys.map(|last| (earlier, last))) {
            let file = file.truncated_by(earlier).truncated_by(last);
            assert_eq!(admitted(file, true), keys.map(|key| key == last));
            assert_eq!((admitted(file, false), file.opening()), ([true; 3], Some(last)));
        }
        assert_eq!(admitted(Incarnation::begun_at(first), false), [false, true, true]);
    }
}
