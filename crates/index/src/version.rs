//! A path's history folded up to some key: its state, and enough of a map to find any of its bytes.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use plait_model::change::meta_bytes;
use plait_model::cut::condense;
use plait_model::ties::History;
use plait_model::writers::Tally;
use plait_model::{Change, Cut, OrderKey, Position, Ranges, Time};

use crate::compat::truncations::is_overtaken;
use crate::conditions::Base;
use crate::emptying::Emptying;
use crate::fold::{Inode, Shape, State};
use crate::mask::Mask;
use crate::record::Record;
use crate::tuning::Tuning;

/// Segments in a group. Versions of one path share their full groups.
const GROUP: usize = 128;
/// A segment holds at least this fraction of the records before it, so that their number grows only
/// with the logarithm of a history's length.
const SEGMENT_SHARE: usize = 8192;

/// The smallest range around some bytes.
#[derive(Clone, Debug, Default)]
struct Hull(Range<u64>);

impl Hull {
    fn add(&mut self, range: &Range<u64>) {
        if self.0.is_empty() {
            self.0 = range.clone();
        } else if !range.is_empty() {
            self.0 = self.0.start.min(range.start)..self.0.end.max(range.end);
        }
    }

    fn meets(&self, range: &Range<u64>) -> bool {
        self.0.start.max(range.start) < self.0.end.min(range.end)
    }
}

/// Consecutive records that can be read from the table and applied again without the ones before.
#[derive(Clone, Debug)]
pub struct Segment {
    pub keys: RangeInclusive<OrderKey>,
    /// The shape and the history before its first record.
    pub shape: Shape,
    pub history: History,
    /// Of the records that apply up to its end, and of which copy each is.
    pub digest: u64,
    touched: Hull,
}

impl Segment {
    pub fn is(&self, wanted: &Wanted) -> bool {
        wanted.includes(&self.touched, Some(self))
    }

    pub fn touches(&self, range: &Range<u64>) -> bool {
        self.touched.meets(range)
    }
}

#[derive(Clone, Debug, Default)]
struct Group {
    segments: Vec<Segment>,
    touched: Hull,
}

/// What a replay is for, and so which segments it can leave out.
#[derive(Clone, Debug)]
pub enum Wanted {
    Bytes(Range<u64>),
    KeysFrom(OrderKey),
}

impl Wanted {
    fn includes(&self, touched: &Hull, last: Option<&Segment>) -> bool {
        match self {
            Wanted::Bytes(range) => touched.meets(range),
            Wanted::KeysFrom(key) => last.is_some_and(|last| last.keys.end() >= key),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Version {
    pub state: State,
    /// No record below this key matters: it is a put or a delete, or a rename took everything up to it.
    pub floor: Option<OrderKey>,
    /// The floor is a [`Change::DeleteFile`], so the records of a directory below it do matter.
    pub spares_directory: bool,
    /// The last put above the floor whose bytes are lost. A rename takes it along, whether or not it applies.
    pub metadata_only_put: Option<OrderKey>,
    /// The last of those whose loss is [undated](crate::compat::repairs). Even void records above it decide whether it applies.
    pub undated_put: Option<OrderKey>,
    /// The last rename above that which is [undone](crate::walk::Fate::Undone), and the time of the declaration that undid it.
    pub undone: Option<(OrderKey, Time)>,
    /// The first record that may have left a hole. It is known only while something is lost.
    pub first_hole: Option<OrderKey>,
    pub mask: Mask,
    pub base: Option<Base>,
    /// The void truncations that take bytes all the same, newest first.
    pub emptied: Vec<Emptying>,
    /// The records that decided it. After [`Version::settle`], in order, the highest of each log, and condensed.
    pub positions: Vec<Position>,
    /// Of those records, and of the void ones.
    pub tally: Tally,
    /// The highest first key of the records so far. A resent write above it leaves them in their order.
    pub highest: Option<OrderKey>,
    /// How many records were applied.
    pub records: usize,
    /// How many of them changed bytes that were there.
    pub overwrites: usize,
    groups: Vec<Arc<Group>>,
    /// The records after the last segment, oldest first.
    pub tail: Vec<Record>,
    /// The shape before the tail.
    pub tail_shape: Shape,
    tail_history: History,
    tail_touched: Hull,
}

impl Version {
    /// Applies a record that is above all applied so far and is neither masked nor a rename.
    pub fn push(&mut self, record: Record, tuning: &Tuning) {
        self.push_all([record], tuning);
    }

    /// Likewise for a [run](crate::resent), which stays in one segment.
    pub fn push_all(&mut self, records: impl IntoIterator<Item = Record>, tuning: &Tuning) {
        let mut is_full = self.tail.len() >= tuning.segment_records.max(self.records / SEGMENT_SHARE);
        records.into_iter().for_each(|record| self.apply(record, &mut is_full));
        // Each summary would hold a long run's records.
        if self.tail.len() > tuning.segment_records.pow(2).max(1 + self.records / SEGMENT_SHARE) {
            self.close_segment();
        }
    }

    fn apply(&mut self, mut record: Record, is_full: &mut bool) {
        debug_assert!(!matches!(record.change, Change::MovedAway(_)));
        self.note_writer(&record);
        if record.is_metadata_only && matches!(record.change, Change::Put { .. }) {
            self.metadata_only_put = Some(record.key);
            self.undated_put = record.undated_loss.and(self.metadata_only_put).or(self.undated_put);
        }
        if self.is_void(&record, &self.state.shape) {
            let takes_bytes = record.seen.is_some();
            if takes_bytes || self.undated_put.is_some() {
                self.positions.extend(record.positions());
            }
            if takes_bytes {
                self.state.inode.iter_mut().for_each(|inode| inode.note(record.key));
            }
            return;
        }
        self.empty(&mut record);
        if std::mem::take(is_full) {
            self.close_segment();
        }
        let home = crate::content::home_given_by(&record);
        if let Some(edit) = self.state.apply(&mut record) {
            let file = self.state.shape.file;
            if file.rewritten.or(file.began) == Some(record.key) {
                self.tally.home = home;
            }
            if record.is_sparse || edit.written.start > edit.was {
                self.first_hole.get_or_insert(record.key);
            }
            self.overwrites += usize::from(!edit.only_extends());
            self.tail_touched.add(&edit.erased);
            self.tail_touched.add(&edit.written);
        }
        let undone = self.undone.map(|(key, _)| key);
        self.state
            .inode
            .iter_mut()
            .for_each(|inode| inode.begin(record.key, record.mode, &self.mask, undone));
        if let Some((inode, beaten)) =
            self.state.inode.as_mut().zip(self.base.as_ref().filter(|it| !it.applies))
        {
            inode.outlast(beaten.key);
        }
        self.positions.extend(record.positions());
        self.records += 1;
        self.tail.push(record);
    }

    pub fn note_writer(&mut self, record: &Record) {
        self.tally.add(record.key);
    }

    /// Takes the record's bytes, if a void truncation has seen them.
    pub fn empty(&self, record: &mut Record) {
        if self.emptied.iter().any(|emptying| emptying.takes(record)) {
            record.change.pieces_mut().into_iter().for_each(Vec::clear);
            record.in_parts = false;
        }
    }

    /// Whether a truncation for the file that began at `born` is void, if it comes above the floor.
    pub fn has_ended(&self, born: OrderKey) -> bool {
        self.floor > Some(born) || self.mask.takes_file(born)
    }

    /// Whether the record came through an open file that is not the one in `shape`, or would put lost bytes in the
    /// place of that one's. It then counts for nothing.
    pub fn is_void(&self, record: &Record, shape: &Shape) -> bool {
        // Lost bytes must not read as zeros.
        let may_bare_a_hole =
            || record.change.has_offset() && self.first_hole.is_some_and(|hole| hole < record.key);
        let is_astray = |born| record.is_orphan && shape.file.began != Some(born);
        record.to_file.is_some_and(|born| !shape.admits(born, record, &self.mask) || is_astray(born))
            || record.to_file.zip(self.base.as_ref()).is_some_and(|(born, base)| !base.admits(born))
            || is_overtaken(record, shape)
            // Only a directory's records are applied below it.
            || (record.spares_directory && shape.file.began.is_some())
            || (record.is_metadata_only && shape.is_replaced_by(&record.change) && !may_bare_a_hole())
    }

    fn close_segment(&mut self) {
        let keys = || self.tail.iter().map(|record| record.key);
        let (Some(first), Some(last)) = (keys().min(), keys().max()) else { return };
        let touched = std::mem::take(&mut self.tail_touched);
        let before = self.groups.last().and_then(|group| group.segments.last()).map_or(0, |it| it.digest);
        let digest = self.tail.iter().fold(before, |digest, record| record.digest(digest));
        let segment = Segment {
            keys: first..=last,
            shape: self.tail_shape,
            history: self.tail_history,
            digest,
            touched,
        };
        let mut group = self.groups.pop_if(|group| group.segments.len() < GROUP).unwrap_or_default();
        let open = Arc::make_mut(&mut group);
        open.touched.add(&segment.touched.0);
        open.segments.push(segment);
        self.groups.push(group);
        self.tail.clear();
        self.tail_shape = self.state.shape;
        self.tail_history = self.state.inode.as_ref().map(Inode::history).unwrap_or_default();
    }

    pub fn settle(&mut self, cut: &Cut, tuning: &Tuning) {
        // A stable sort takes linear time over the part that is in order already.
        self.positions.sort_by_key(|position| (position.lane, position.log, !position.end));
        self.positions.dedup_by(|lower, highest| lower.same_log(highest));
        condense(&mut self.positions, cut, tuning.named_logs);
    }

    pub fn segments(&self) -> usize {
        self.groups.last().map_or(0, |last| (self.groups.len() - 1) * GROUP + last.segments.len())
    }

    /// About how many records a segment has.
    pub fn segment_records(&self) -> usize {
        (self.records / self.segments().max(1)).max(1)
    }

    pub fn segment(&self, number: usize) -> Option<&Segment> {
        self.groups.get(number / GROUP)?.segments.get(number % GROUP)
    }

    /// The numbers of the wanted segments, starting at `from`.
    pub fn wanted(&self, from: usize, wanted: &Wanted) -> impl Iterator<Item = usize> {
        (self.groups.iter().enumerate().skip(from / GROUP))
            .filter(|(_, group)| wanted.includes(&group.touched, group.segments.last()))
            .flat_map(move |(at, group)| {
                (at * GROUP..).zip(&group.segments).skip(from.saturating_sub(at * GROUP))
            })
            .filter_map(|(number, segment)| segment.is(wanted).then_some(number))
    }

    /// The last segment before number `before` that may touch `bytes`, and its number.
    pub fn previous_segment(&self, before: usize, bytes: &Ranges) -> Option<(usize, &Segment)> {
        let meets = |touched: &Hull| bytes.within(touched.0.clone()).next().is_some();
        (self.groups.iter().enumerate().take(before.div_ceil(GROUP)).rev())
            .filter(|(_, group)| meets(&group.touched))
            .flat_map(|(at, group)| (at * GROUP..before.min((at + 1) * GROUP)).zip(&group.segments).rev())
            .find(|(_, segment)| meets(&segment.touched))
    }

    /// Roughly the memory that it holds: alone, and in segments that other versions may share.
    pub fn weight(&self) -> (usize, usize) {
        let tail = |record: &Record| {
            size_of::<Record>()
                + size_of_val(record.change.pieces())
                + record.seen.as_ref().map_or(0, |it| size_of_val(&it[..]))
                + record.byte_mask.as_ref().map_or(0, |it| it.weight())
        };
        let own = size_of::<Self>()
            + size_of_val(&self.positions[..])
            + self.tail.iter().map(tail).sum::<usize>()
            + self.mask.sessions() * 2 * size_of::<OrderKey>()
            + self.state.inode.as_ref().map_or(0, |inode| meta_bytes(&inode.meta))
            + self.groups.last().map_or(0, |group| size_of_val(&group.segments[..]));
        (own, self.groups.len().saturating_sub(1) * GROUP * size_of::<Segment>())
    }
}
