//! Writes that have missed a link or a rename, and are sent again under their first keys.
//!
//! A file applies its own writes and the resent ones in the order of those keys, after its put, and each key once. So
//! anyone may resend a write, at any site, twice or at once.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::access::Voucher;
use crate::byte_mask::ByteMask;
use crate::change::{Amendment, MetaChanges};
use crate::late::Unlisted;
use crate::ties::History;
use crate::{Change, Moved, OrderKey, Path, Piece, limits};

/// How many of a file's latest writes a link or a rename lists.
pub const LISTED: u32 = 4096;
/// The most writes in one record, or in one answer.
pub const MOST: u32 = 1 << 18;

/// What a write does to a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Append,
    WriteAt { offset: u64 },
    Patch { offset: u64, byte_mask: Box<ByteMask> },
    Truncate { size: u64 },
    SetAttrs(Box<(Option<u16>, Option<i64>, MetaChanges)>),
}

/// One write, with the key that it had when it was first sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resent {
    pub key: OrderKey,
    pub effect: Effect,
    pub pieces: Vec<Piece>,
}

impl Resent {
    /// `None` for a change that is no single write to a file.
    pub fn of(key: OrderKey, change: Change) -> Option<Self> {
        let byte_mask = change.byte_mask().cloned().map(Box::new);
        let (effect, pieces) = match (change.split_file().0, byte_mask) {
            (Change::Append { pieces }, _) => (Effect::Append, pieces),
            (Change::WriteAt { offset, pieces }, None) => (Effect::WriteAt { offset }, pieces),
            (Change::WriteAt { offset, pieces }, Some(byte_mask)) => {
                (Effect::Patch { offset, byte_mask }, pieces)
            }
            (Change::Truncate { size }, _) => (Effect::Truncate { size }, Vec::new()),
            (Change::Rewrite, _) => (Effect::Truncate { size: 0 }, Vec::new()),
            (Change::SetAttrs { mode, mtime, meta }, _) => {
                (Effect::SetAttrs((mode, mtime, meta).into()), Vec::new())
            }
            _ => return None,
        };
        Some(Self { key, effect, pieces })
    }

    pub fn into_amendment(self) -> Amendment {
        let pieces = self.pieces;
        match self.effect {
            Effect::Append => Amendment::Append { pieces },
            Effect::WriteAt { offset } => Amendment::WriteAt { offset, pieces },
            Effect::Patch { offset, byte_mask } => Amendment::Patch { offset, pieces, byte_mask },
            Effect::Truncate { size } => Amendment::Truncate { size },
            Effect::SetAttrs(changes) => {
                let (mode, mtime, meta) = *changes;
                Amendment::SetAttrs { mode, mtime, meta }
            }
        }
    }
}

/// Writes as a record has them. Their pieces lie together, so that it names its blocks as any other record does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resend {
    /// Each with the number of its pieces.
    writes: Vec<(OrderKey, Effect, u32)>,
    /// Those of the file under the writes, if the record is a put, and then theirs.
    pub(crate) pieces: Vec<Piece>,
}

impl FromIterator<Resent> for Resend {
    fn from_iter<T: IntoIterator<Item = Resent>>(writes: T) -> Self {
        Self::over(Vec::new(), writes)
    }
}

impl Resend {
    fn over(base: Vec<Piece>, writes: impl IntoIterator<Item = Resent>) -> Self {
        let mut all = Self { writes: Vec::new(), pieces: base };
        for Resent { key, effect, pieces } in writes {
            all.writes.push((key, effect, pieces.len() as u32));
            all.pieces.extend(pieces);
        }
        all
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    pub fn keys(&self) -> impl Iterator<Item = OrderKey> {
        self.writes.iter().map(|&(key, ..)| key)
    }

    /// See [`Change::has_offset`].
    pub fn has_offset(&self) -> bool {
        self.writes.iter().any(|(_, effect, _)| {
            matches!(effect, Effect::WriteAt { .. } | Effect::Patch { .. } | Effect::Truncate { size: 1.. })
        })
    }

    /// Whether one of the writes could undo a later change, as no append can.
    fn may_undo(&self, later: Unlisted) -> bool {
        self.writes.iter().any(|&(key, ref effect, _)| match effect {
            Effect::Append => false,
            Effect::SetAttrs(_) => Some(key) < later.attrs,
            _ => Some(key) < later.bytes,
        })
    }

    /// How many of the pieces belong to no write. `None` if there are too few.
    fn base_len(&self) -> Option<usize> {
        self.writes.iter().try_fold(self.pieces.len(), |left, &(.., len)| left.checked_sub(len as usize))
    }

    /// Takes out the pieces of the file under the writes.
    pub fn take_base(&mut self) -> Vec<Piece> {
        self.pieces.drain(..self.base_len().unwrap_or(0)).collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = Resent> {
        let mut rest = &self.pieces[self.base_len().unwrap_or(self.pieces.len())..];
        self.writes.iter().map_while(move |(key, effect, len)| {
            let pieces = rest.split_off(..*len as usize)?.to_vec();
            Some(Resent { key: *key, effect: effect.clone(), pieces })
        })
    }

    pub(crate) fn check(&self, may_have_base: bool) -> Result<(), String> {
        if self.len() > MOST as usize {
            return Err(format!("one operation may resend {MOST} writes, and this has {}", self.len()));
        } else if self.base_len().is_none_or(|len| len > 0 && !may_have_base) {
            return Err("the pieces do not match the resent writes".into());
        }
        self.iter().try_for_each(|it| Change::ToFile { born: it.key, amendment: it.into_amendment() }.check())
    }
}

/// The vouchers that came with some pieces, for an operation that names any of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouchers(pub BTreeMap<crate::Block, Voucher>);

impl Vouchers {
    /// One for each piece with data, or none if the session needs none.
    pub fn of(&self, change: &Change) -> Vec<Voucher> {
        change.pieces().iter().filter_map(|piece| self.0.get(&piece.block()?).copied()).collect()
    }
}

/// A file as one name has it: a base, and its latest writes in the order in which they apply. It names only bytes that
/// its view keeps, so where a later write covers an earlier one, that has other pieces than at first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writes {
    /// Of the base.
    pub history: History,
    /// `None` unless it was asked for and fits into a record with the writes.
    pub base: Option<Vec<Piece>>,
    pub writes: Vec<Resent>,
    /// The base has more writes that could be listed.
    pub has_more: bool,
    /// See [`Unlisted::bytes`]. The file's own put does not count: its departure has said what that lacks.
    pub unlisted: Option<OrderKey>,
    pub vouchers: Vouchers,
}

impl Writes {
    /// The put for a link or a rename, whose ties must have [`Self::history`]. `None` without a base.
    pub fn put(&self, attrs: crate::Attrs) -> Option<Change> {
        let pieces = self.base.clone()?;
        Some(match self.writes.is_empty() {
            true => Change::Put { attrs, pieces },
            false => Change::PutAndResend { attrs, writes: Resend::over(pieces, self.writes.clone()) },
        })
    }

    /// The writes that follow, if the file has had this history.
    fn after(&self, history: History) -> Option<&[Resent]> {
        let skipped = usize::try_from(history.writes.checked_sub(self.history.writes)?).ok()?;
        let (before, after) = self.writes.split_at_checked(skipped)?;
        (before.iter().fold(self.history, |history, write| history.then(write.key)) == history)
            .then_some(after)
    }

    /// For each name of one file, the writes that it lacks and another has. `None` for one whose base differs from that
    /// of the first name, so that nothing tells what it lacks.
    pub fn missing(names: &[Self]) -> Vec<Option<Resend>> {
        let Some(first) = names.first() else { return Vec::new() };
        let reached = names.iter().map(|name| name.history).filter(|&it| first.after(it).is_some());
        let start = reached.max_by_key(|history| history.writes).unwrap_or(first.history);
        let lists: Vec<_> = names.iter().map(|name| name.after(start)).collect();
        let all: BTreeMap<_, _> = lists.iter().flatten().copied().flatten().map(|it| (it.key, it)).collect();
        let lacked_by = |own: &[Resent]| {
            let own: BTreeSet<_> = own.iter().map(|write| write.key).collect();
            all.values().filter(|write| !own.contains(&write.key)).map(|&write| write.clone()).collect()
        };
        lists.iter().map(|list| list.map(lacked_by)).collect()
    }
}

/// A file that a rename took from `path` without some of its writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unforwarded {
    pub container: crate::Container,
    pub path: Path,
    pub born: OrderKey,
}

/// What a path tells of a file that has had it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// If the file is still there: whether it has been rewritten since.
    pub is_rewritten: Option<bool>,
    /// The renames that have taken it, and that name their target.
    pub renames: Vec<Forward>,
}

/// A rename, and what it has missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forward {
    pub to: Arrival,
    pub unlisted: Unlisted,
    pub late: Vec<LateFile>,
    pub vouchers: Vouchers,
}

/// The oldest of the writes that wait in a late file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateFile {
    pub path: Path,
    pub writes: Resend,
    /// What takes them out of it.
    pub removal: Moved,
    pub has_more: bool,
}

impl LateFile {
    /// The most writes and pieces that it gives, unless one record has more.
    pub const SIZE: usize = limits::LAYOUT;
}

/// A path that a file has come to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    pub path: Path,
    /// Where it began there.
    pub born: OrderKey,
    /// Someone has rewritten it on the way, so a writer's offsets are out of date.
    pub is_rewritten: bool,
}

/// A path that a file has by now, and what the renames on its way there have not listed.
type Place = (Arrival, Unlisted);

fn may_have((arrival, unlisted): &Place, late: &LateFile) -> bool {
    !(late.writes.may_undo(*unlisted) || (arrival.is_rewritten && late.writes.has_offset()))
}

impl Forward {
    /// The one operation that moves the late writes to the `places` that the file has by now. A late file stays if it
    /// could undo a later change, or has a write at an offset and someone else has begun the file anew.
    fn operation(&self, places: &BTreeSet<Place>) -> Option<Operation> {
        let moving = self.late.iter().filter(|late| places.iter().any(|place| may_have(place, late)));
        let resend = |place @ (Arrival { path, born, .. }, _): &Place| {
            let own = self.late.iter().filter(|late| may_have(place, late));
            let writes: Resend = own.flat_map(|late| late.writes.iter()).collect();
            let amendment = (!writes.is_empty()).then_some(Amendment::Resend(writes))?;
            Some((path.clone(), Change::ToFile { born: *born, amendment }))
        };
        let mut changes: Vec<_> = places.iter().filter_map(resend).collect();
        let vouchers = changes.iter().flat_map(|(_, change)| self.vouchers.of(change)).collect();
        changes
            .extend(moving.clone().map(|late| (late.path.clone(), Change::MovedAway(late.removal.clone()))));
        let has_more = moving.clone().any(|late| late.has_more);
        (!changes.is_empty()).then_some(Operation { changes, vouchers, has_more })
    }
}

pub struct Operation {
    pub changes: Vec<(Path, Change)>,
    pub vouchers: Vec<Voucher>,
    /// It leaves some late writes that could follow.
    pub has_more: bool,
}

/// Follows a file through its renames at one view, and says how to forward the writes that each has missed.
pub struct Pursuit {
    start: Arrival,
    ahead: Vec<(Path, OrderKey)>,
    answers: BTreeMap<(Path, OrderKey), Whereabouts>,
}

impl Pursuit {
    pub fn new(path: Path, born: OrderKey) -> Self {
        let (ahead, answers) = (vec![(path.clone(), born)], BTreeMap::new());
        Self { start: Arrival { path, born, is_rewritten: false }, ahead, answers }
    }

    /// What to ask about next, until it is done.
    pub fn question(&self) -> Option<(Path, OrderKey)> {
        self.ahead.last().cloned()
    }

    pub fn answer(&mut self, found: Whereabouts) {
        let Some(asked) = self.ahead.pop() else { return };
        self.ahead.extend(found.renames.iter().map(|Forward { to, .. }| (to.path.clone(), to.born)));
        self.answers.insert(asked, found);
        self.ahead.retain(|next| !self.answers.contains_key(next));
    }

    /// Where the file is that has come to `start`.
    fn places_after(&self, start: Place) -> BTreeSet<Place> {
        let (mut places, mut met, mut ahead) = (BTreeSet::new(), BTreeSet::new(), vec![start]);
        while let Some((at, unlisted)) = ahead.pop() {
            let found =
                self.answers.get(&(at.path.clone(), at.born)).filter(|_| met.insert((at.clone(), unlisted)));
            let Some(Whereabouts { is_rewritten, renames }) = found else { continue };
            let after = |next: &Arrival, since: bool| Arrival {
                is_rewritten: at.is_rewritten || since,
                ..next.clone()
            };
            ahead.extend(
                renames.iter().map(|it| (after(&it.to, it.to.is_rewritten), unlisted.and(it.unlisted))),
            );
            places.extend(is_rewritten.map(|since| (after(&at, since), unlisted)));
        }
        places
    }

    /// The renames that have missed writes, each with the places that those belong in.
    fn missed(&self) -> impl Iterator<Item = (&Forward, BTreeSet<Place>)> {
        let renames = self.answers.values().flat_map(|found| &found.renames).filter(|it| !it.late.is_empty());
        renames.map(|rename| (rename, self.places_after((rename.to.clone(), rename.unlisted))))
    }

    /// Concurrent renames give a file several. One that cannot have some writes at offsets counts as rewritten.
    pub fn places(&self) -> Vec<Arrival> {
        let mut lacking = BTreeSet::new();
        for (rename, places) in self.missed() {
            let lacks =
                |place: &Place| rename.late.iter().any(|it| it.writes.has_offset() && !may_have(place, it));
            lacking.extend(places.into_iter().filter(lacks).map(|(at, _)| (at.path, at.born)));
        }
        let places =
            self.places_after((self.start.clone(), Unlisted::default())).into_iter().map(|(at, _)| Arrival {
                is_rewritten: at.is_rewritten || lacking.contains(&(at.path.clone(), at.born)),
                ..at
            });
        places.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn operations(&self) -> impl Iterator<Item = Operation> {
        self.missed().filter_map(|(rename, places)| rename.operation(&places))
    }
}
