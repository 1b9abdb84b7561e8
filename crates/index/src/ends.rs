//! The records of a path that can make a write through an open file void, and which of them do.
//!
//! The fold judges a write by the file that it meets. This judges it without folding, by the same [`Incarnation::admits`].

use plait_model::change::{Amends, Verb};
use plait_model::condition::Condition;
use plait_model::incarnation::{Incarnation, Write, are_aliases};
use plait_model::{Change, OrderKey, Position, SessionId};

use crate::error::Result;
use crate::key;
use crate::mask::Mask;
use crate::record::{self, Record};
use crate::table::{Cursor, Table};

/// The most rows of one path that are read at once.
const ROWS: usize = 64 << 10;
/// The ends that are remembered of a path, besides those that its open files need.
const ENDS: usize = 8;

/// Whether it can make earlier records or their bytes dead.
pub fn supersedes(change: &Change) -> bool {
    !matches!(change, Change::Append { .. } | Change::SetAttrs { .. })
}

/// A record that may void the writes through files that were open before it.
#[derive(Clone)]
pub struct End {
    pub key: OrderKey,
    pub position: Position,
    how: Ending,
    /// It is a put that replaces only what it has seen.
    pub has_condition: bool,
}

#[derive(Clone)]
enum Ending {
    /// By a put or a delete.
    Replaced,
    /// By a rename, or by a put that replaces only what it has seen.
    Moved(Mask),
    /// With what it names, if it came through an open file.
    Rewritten(Option<OrderKey>),
    /// It also stands for the truncations up to `last`, which all name `born`.
    Truncated { born: OrderKey, last: OrderKey },
}

impl End {
    pub fn of(key: OrderKey, position: Position, value: &[u8]) -> Option<Self> {
        let condition = record::condition(value);
        let has_condition = condition.is_some();
        let how = match record::verb(value)? {
            Verb::Put if let Some(Condition { mut seen, follows }) = condition => {
                seen.seen.extend(follows);
                Ending::Moved(Mask::of(key, &seen))
            }
            Verb::Put | Verb::Delete => Ending::Replaced,
            Verb::Rewrite => Ending::Rewritten(None),
            Verb::ToFile { born, how: Amends::Rewrite } => Ending::Rewritten(Some(born)),
            Verb::ToFile { born, how: Amends::TruncateToZero } => Ending::Truncated { born, last: key },
            Verb::MovedAway => {
                Ending::Moved(Mask::of(key, Record::decode(key, position, value)?.change.moved()?))
            }
            _ => return None,
        };
        Some(Self { key, position, how, has_condition })
    }

    /// Whether it takes the file from its path, and does not only empty it.
    pub fn is_final(&self) -> bool {
        matches!(self.how, Ending::Replaced | Ending::Moved(_))
    }

    /// What it names, if it is a truncation.
    pub fn truncator(&self) -> Option<OrderKey> {
        if let Ending::Truncated { born, .. } = self.how { Some(born) } else { None }
    }

    /// It voids no write at or below this key.
    pub fn reach(&self) -> OrderKey {
        if let Ending::Moved(mask) = &self.how { mask.through.unwrap_or_default() } else { self.key }
    }

    /// Whether it has taken the file that began at `born` from under the change at `write`.
    pub fn voids(&self, born: OrderKey, write: OrderKey) -> bool {
        let (began, is_renamed) = match &self.how {
            Ending::Replaced if self.key < write => (self.key, false),
            Ending::Moved(mask) if !mask.hides(write) => (born, mask.takes_file(born)),
            _ => return false,
        };
        !Incarnation::begun_at(began).admits(Write { born, has_offset: false, is_renamed })
    }
}

/// All of a path's ends above `low`, newest first.
#[derive(Default)]
pub struct Ends {
    low: OrderKey,
    ends: Vec<End>,
}

impl Ends {
    /// Enough of those that `count` to judge the writes that name `born`, or something later.
    pub fn read(
        table: &dyn Table,
        name: &[u8],
        born: OrderKey,
        counts: impl Fn(Position) -> bool,
    ) -> Result<Self> {
        let above = |key: OrderKey| -> Result<Self> {
            let low = key.time.checked_sub(1).map(|time| OrderKey { time, session: SessionId::MAX });
            let mut all = Self { low: low.unwrap_or_default(), ends: Vec::new() };
            rows_above(table, name, all.low, |key, position, value| {
                if counts(position) {
                    all.push_older(key, position, value);
                }
                Ok(())
            })?;
            Ok(all)
        };
        let all = above(born)?;
        if all.can_judge(born) { Ok(all) } else { above(all.earliest_needed(born)) }
    }

    /// Takes the next row on the way down, which need not be an end.
    pub fn push_older(&mut self, key: OrderKey, position: Position, value: &[u8]) {
        let Some(mut end) = End::of(key, position, value) else { return };
        if let Some(born) = end.truncator()
            && let Some(newer) = self.ends.pop_if(|newer| newer.truncator() == Some(born))
        {
            end.how = newer.how;
        }
        self.ends.push(end);
    }

    /// A truncation can void the writes of a rewriter, unless its own file has ended, which may be before the rewrite.
    fn earliest_needed(&self, born: OrderKey) -> OrderKey {
        let later = || self.ends.iter().take_while(|end| end.key >= born);
        let is_rewritten = later().any(|end| matches!(end.how, Ending::Rewritten(_)));
        let named = |end: &End| if let Ending::Rewritten(born) = end.how { born } else { end.truncator() };
        later().filter_map(named).filter(|_| is_rewritten).fold(born, OrderKey::min)
    }

    pub fn can_judge(&self, born: OrderKey) -> bool {
        self.low < self.earliest_needed(born) || self.low == OrderKey::default()
    }

    /// False if they must be read again, because it falls among truncations for which one stands.
    pub fn add(&mut self, end: &End) -> bool {
        let place = self.ends.partition_point(|newer| newer.key > end.key);
        match self.ends.get_mut(place) {
            _ if end.key <= self.low => {}
            Some(End { how: Ending::Truncated { born, last }, .. }) if end.truncator() == Some(*born) => {
                *last = end.key.max(*last);
            }
            Some(End { how: Ending::Truncated { last, .. }, .. }) if *last > end.key => return false,
            _ => {
                self.ends.insert(place, end.clone());
                if let Some(dropped) = self.ends.get(ENDS) {
                    self.low =
                        if let Ending::Truncated { last, .. } = dropped.how { last } else { dropped.key };
                    self.ends.truncate(ENDS);
                }
            }
        }
        true
    }

    /// Whether it has the end at `position`. The key of a truncation finds that by one that stands for it.
    pub fn has(&self, position: Position, truncation: Option<OrderKey>) -> bool {
        self.ends.iter().any(|end| match (&end.how, truncation) {
            (Ending::Truncated { last, .. }, Some(key)) => (end.key..=*last).contains(&key),
            _ => end.position == position,
        })
    }

    /// Those that make the change at `write` void, which names `born`.
    pub fn causes(&self, born: OrderKey, has_offset: bool, write: OrderKey) -> impl Iterator<Item = &End> {
        let emptyings = has_offset.then(|| self.emptyings(born, write)).into_iter().flatten();
        // A put with a condition beats the earlier ones, also if it has not seen them.
        let may_be_beaten = self.ends.iter().any(|end| end.has_condition && are_aliases(end.key, born));
        let beats = move |end: &End| {
            let has_seen = matches!(&end.how, Ending::Moved(mask) if mask.hides(write));
            may_be_beaten && end.has_condition && end.key > born && !has_seen
        };
        self.ends.iter().filter(move |end| end.voids(born, write) || beats(end)).chain(emptyings)
    }

    /// The rewrites and truncations that make a write at an offset void, down to the last that would admit it.
    pub fn emptyings(&self, born: OrderKey, write: OrderKey) -> impl Iterator<Item = &End> {
        self.emptyings_by(&self.ends, born, write)
    }

    /// Those, as things are or as they were before any later rename. A rename that missed a truncation makes that
    /// void, but brings the write back into no file that another has taken.
    pub fn emptyings_at_any_time(&self, born: OrderKey, write: OrderKey) -> impl Iterator<Item = &End> {
        let earlier = &self.ends[self.ends.partition_point(|end| end.key >= write)..];
        self.emptyings(born, write).chain(self.emptyings_by(earlier, born, write))
    }

    fn emptyings_by<'a>(
        &'a self,
        voiding: &'a [End],
        born: OrderKey,
        write: OrderKey,
    ) -> impl Iterator<Item = &'a End> {
        let has_file = move |born, end: &End| !voiding.iter().any(|it| it.voids(born, end.key));
        let is_rewrite = move |end: &&End| matches!(end.how, Ending::Rewritten(born) if born.is_none_or(|born| has_file(born, end)));
        let [newest, oldest] = [write, born].map(|key| self.ends.partition_point(|end| end.key >= key));
        let between = self.ends.get(newest..oldest).unwrap_or_default();
        // Truncations that follow no rewrite change nothing.
        let between =
            &between[..between.iter().rposition(|end| is_rewrite(&end)).map_or(0, |first| first + 1)];
        let file_after = move |(place, end): (usize, &End)| {
            let file =
                Incarnation::begun_at(born).rewritten_at(between[place..].iter().find(is_rewrite)?.key);
            match end.how {
                Ending::Rewritten(None) => Some((place, file)),
                Ending::Rewritten(Some(born)) | Ending::Truncated { born, .. } if has_file(born, end) => {
                    Some((place, file.truncated_by(born)))
                }
                _ => None,
            }
        };
        (between.iter().enumerate().filter_map(file_after))
            .take_while(move |(_, file)| !file.admits(Write { born, has_offset: true, is_renamed: false }))
            .map(|(place, _)| &between[place])
    }
}

/// Gives `visit` the rows of a path above `low`, newest first.
pub fn rows_above(
    table: &dyn Table,
    name: &[u8],
    low: OrderKey,
    mut visit: impl FnMut(OrderKey, Position, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut cursor = Cursor::name(table, name)?;
    for _ in 0..ROWS {
        let Some((row, value)) = cursor.row() else { break };
        if key::is_record(row) {
            match key::parse_record(row)? {
                (key, position) if key > low => visit(key, position, value)?,
                _ => break,
            }
        }
        cursor.advance()?;
    }
    Ok(())
}
