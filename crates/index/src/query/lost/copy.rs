//! The file that a group of writes makes by itself.

use std::collections::BTreeSet;
use std::ops::Range;

use plait_model::codec::Damaged;
use plait_model::lost::{Form, Group, Hidden};
use plait_model::origin::{self, Identity};
use plait_model::query::{File, Stat};
use plait_model::{Block, Change, Kind, Moved, OrderKey, Path, Position, Ranges};

use super::Groups;
use crate::absent::Absent;
use crate::error::Result;
use crate::fold::Window;
use crate::history::Reader;
use crate::key;
use crate::record::Record;
use crate::table::{Cursor, Table};

/// One record, without its pieces.
pub struct Write {
    pub key: OrderKey,
    position: Position,
    pub form: Form,
    /// Where its bytes go, unless it appends.
    offset: u64,
    len: u64,
    /// It ends the file after its bytes.
    truncates: bool,
    /// Its bytes that are not to be had.
    gaps: Ranges,
    /// Some of its blocks are to be had.
    pub has_data: bool,
    /// Some that the copy should have are not.
    pub has_lost_data: bool,
    /// The view keeps those that are, and not only history.
    pub is_live: bool,
    /// The file that it brings, if it is the put of a rename.
    origin: Option<Identity>,
}

impl Write {
    /// `None` for a rename's record at the old path. `counts` gets each block, and the record's bytes that are in it.
    pub fn of(
        table: &dyn Table,
        name: &[u8],
        (record, position): (&Record, Position),
        absent: Absent,
        counts: impl Fn(Range<u64>, Block) -> bool,
    ) -> Result<Option<Self>> {
        let (form, offset, truncates) = match record.change {
            Change::Put { ref attrs, .. } if attrs.kind == Kind::Symlink => (Form::Symlink, 0, true),
            Change::Put { ref attrs, .. } if attrs.kind == Kind::Directory => (Form::Directory, 0, true),
            Change::EnsureDir { .. } => (Form::Directory, 0, true),
            Change::Put { .. } | Change::Rewrite | Change::Truncate { size: 0 } => (Form::File, 0, true),
            Change::Delete => (Form::Delete, 0, true),
            Change::Append { .. } => (Form::Appends, 0, false),
            Change::WriteAt { offset, .. } => (Form::Writes, offset, false),
            Change::Truncate { size } => (Form::Writes, size, true),
            Change::SetAttrs { .. } => (Form::Attributes, 0, false),
            _ => return Ok(None),
        };
        let (mut gaps, mut has_data, mut has_lost_data) = (Ranges::default(), false, false);
        record.blocks(table, name, |bytes, block| {
            let (counts, is_lost) = (counts(bytes.clone(), block), absent.has_some_of(block));
            has_lost_data |= counts && is_lost;
            if counts && !is_lost { has_data = true } else { gaps.insert(bytes) }
        })?;
        let size = record.size();
        let len = gaps.iter().last().filter(|gap| gap.end == size).map_or(size, |gap| gap.start);
        Ok(Some(Self {
            key: record.key,
            position,
            form,
            offset,
            len,
            truncates,
            gaps,
            has_data,
            has_lost_data,
            is_live: false,
            origin: match &record.change {
                Change::Put { attrs, .. } => origin::take(&mut attrs.meta.clone()),
                _ => None,
            },
        }))
    }

    /// Whether nothing before it matters.
    pub fn starts_afresh(&self) -> bool {
        self.truncates && self.offset == 0
    }

    fn read(&self, table: &dyn Table, name: &[u8]) -> Result<Record> {
        let mut row = name.to_vec();
        key::push_record(&mut row, self.key, self.position);
        let cursor = Cursor::name_from(table, name, &row)?;
        let value = cursor.row().filter(|(found, _)| *found == row).map(|(_, value)| value);
        let record = value.and_then(|value| Record::decode(self.key, self.position, value));
        Ok(record.ok_or(Damaged("lost write"))?)
    }
}

/// Gathers the writes that have some of their bytes left.
#[derive(Default)]
pub struct Survivors {
    groups: Groups,
    /// The key of the last, whose other copies are not needed.
    pub last: Option<OrderKey>,
    /// The writes that have none.
    lost: BTreeSet<(Group, OrderKey)>,
}

impl Survivors {
    pub fn add(&mut self, group: Group, write: Write) {
        if write.has_data {
            self.lost.remove(&(group, write.key));
            self.last = Some(write.key);
            self.groups.entry(group).or_default().0.push(write);
        } else if write.has_lost_data {
            self.lost.insert((group, write.key));
        }
    }

    pub fn into_groups(mut self) -> Groups {
        for (group, _) in self.lost {
            self.groups.entry(group).and_modify(|writes| writes.0[0].has_lost_data = true);
        }
        self.groups
    }
}

/// Newest first.
#[derive(Default)]
pub struct Writes(pub Vec<Write>);

impl Writes {
    /// Oldest first, each with the bytes of the copy that it writes, and the copy's size after it.
    fn placed(&self) -> impl Iterator<Item = (&Write, Range<u64>, u64)> {
        self.0.iter().rev().scan(0u64, |size, write| {
            let start = if write.form == Form::Appends { *size } else { write.offset };
            let end = start.saturating_add(write.len);
            *size = if write.truncates { end } else { end.max(*size) };
            Some((write, start..end, *size))
        })
    }

    fn size(&self) -> u64 {
        self.placed().last().map_or(0, |(.., size)| size)
    }

    pub fn describe(&self, record: Path, group: Group) -> Option<Hidden> {
        let (last, first) = (self.0.first()?, self.0.last()?);
        let mut forms = self.0.iter().rev().map(|write| write.form).filter(|&form| form != Form::Attributes);
        let form = match (forms.next(), forms.next()) {
            (None, _) => Form::Attributes,
            (Some(_), Some(_)) if first.starts_afresh() => Form::File,
            (Some(form), _) => form,
        };
        let (size, position, time) = (self.size(), first.position, last.key.time);
        let is_held = matches!(group, Group::Held { .. });
        let has_gaps = self.0.iter().any(|write| write.has_lost_data);
        Some(Hidden { record, group, form, size, is_held, has_gaps, position, time, unsaved: None })
    }

    /// With the first pieces of `range`.
    pub fn file(&self, reader: Reader, name: &[u8], range: Range<u64>) -> Result<File> {
        let size = self.size();
        let mut window = Window::new(range.start.min(size)..range.end.min(size), reader.tuning.answer_pieces);
        for (write, written, _) in self.placed() {
            if write.truncates {
                window.erase(written.start..u64::MAX);
            }
            let Range { start, end } = window.clip(&written);
            if start >= end {
                continue;
            }
            let record = write.read(reader.table, name)?;
            for part in write.gaps.gaps(start - written.start..end - written.start).iter() {
                let Range { start, end } =
                    window.clip(&(written.start + part.start..written.start + part.end));
                if start < end {
                    window.erase(start..end);
                    let bytes = start - written.start..end - written.start;
                    record.pieces(reader.table, name, bytes, |at, it| window.fill(written.start + at, it))?;
                }
            }
        }
        let mut pieces = Vec::new();
        window.finish(&mut pieces);
        let mut stat = Stat { kind: Kind::File, size, ..Stat::implicit_dir(key::checked_path(name)?) };
        stat.lineage.origin = self.0.last().and_then(|write| write.origin);
        Ok(File { stat, pieces, moved: Moved::default(), vouchers: Vec::new() })
    }
}
