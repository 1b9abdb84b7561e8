//! A path's changes, as its history lists them.

use plait_model::history::seen::Outlook;
use plait_model::history::{Action, Step};
use plait_model::lost::vacant;
use plait_model::{Change, Kind, Moved, OrderKey, Piece, Position, SiteId, Time, origin, stored};

use crate::conflicts::{Effect, Role};
use crate::error::Result;
use crate::key;
use crate::record::Sight;
use crate::table::Cursor;

pub struct Met {
    pub step: Step,
    /// Where its other copies are, if it was sent again.
    pub copies: Vec<Position>,
    pub outlook: Outlook,
    pub role: Role,
    pub effect: Effect,
}

impl Met {
    /// Whether its site had surely not seen that change.
    pub fn misses(&self, other: &Step) -> bool {
        self.outlook.misses(self.step.origin(), other.position, other.key.time)
    }
}

/// Newest first: all after the reach, and then those that made what was there at that time.
pub struct Walk<'a, 'b> {
    cursor: &'a mut Cursor<'b>,
    name: &'a [u8],
    sight: Sight<'a>,
    pub reach: Time,
    last: Option<OrderKey>,
    has_ended: bool,
    /// It has passed a record that the view has yet to reach.
    pub is_behind: bool,
    /// The site of the latest change that it has met and that made or wrote something, and whether that
    /// [can be overlooked](Role::can_be_overlooked).
    pub last_writer: Option<(SiteId, bool)>,
}

pub fn action_of(change: Change) -> Action {
    let departs = change.departure().is_some();
    match change.split_file().0 {
        Change::Put { mut attrs, .. } => match (origin::take(&mut attrs.meta), attrs.kind) {
            (Some(identity), _) if identity.is_link && vacant::find(&attrs.meta).is_none() => Action::Link,
            (Some(_), _) => Action::Arrive,
            // All else that is moved has an origin. Copies and restores expect vacant paths too.
            (None, Kind::Directory) if vacant::find(&attrs.meta).is_some() => Action::Arrive,
            (None, Kind::Directory) => Action::Mkdir,
            (None, Kind::Symlink) => Action::Symlink,
            (None, _) => Action::Put,
        },
        Change::Append { .. } => Action::Append,
        Change::WriteAt { .. } => Action::Write,
        Change::Truncate { .. } | Change::Rewrite => Action::Truncate,
        Change::EnsureDir { .. } => Action::Mkdir,
        Change::MovedAway(_) if departs => Action::Leave,
        // A directory without a record leaves this at its new path.
        Change::MovedAway(moved) if moved == Moved::default() => Action::Arrive,
        Change::MovedAway(_) | Change::Delete => Action::Delete,
        _ => Action::Attributes,
    }
}

/// Such a resend is a part of its put.
fn is_listed_by_put(change: &Change, key: OrderKey) -> bool {
    matches!(change, Change::ToFile { born, .. } if born.time == key.time && change.resend().is_some())
}

impl<'a, 'b> Walk<'a, 'b> {
    pub fn new(cursor: &'a mut Cursor<'b>, name: &'a [u8], sight: Sight<'a>, reach: Time) -> Self {
        Self { cursor, name, sight, reach, last: None, has_ended: false, is_behind: false, last_writer: None }
    }

    pub fn next(&mut self) -> Result<Option<Met>> {
        use Action::*;
        while let Some((row, value)) =
            self.cursor.row().filter(|(row, _)| !self.has_ended && key::name_of(row) == self.name)
        {
            let parsed = key::is_record(row).then(|| key::parse_record(row)).transpose()?;
            self.is_behind |= parsed.is_some_and(|(_, at)| self.sight.view.cut.upto(at.lane) < at.end);
            let (stored, mut met) = (value.get(1..).unwrap_or_default(), None);
            if let Some((key, position)) =
                parsed.filter(|&(key, at)| self.sight.has(at) && self.last != Some(key))
                && let Ok(change) = stored::decode(stored)
                && !is_listed_by_put(&change, key)
                && !plait_model::unfinished::is_closing(&change)
            {
                let (role, effect) = (Role::of(&change, key), Effect::of(&change));
                let (bytes, action) = (Piece::total_size(change.pieces()), action_of(change));
                self.last = Some(key);
                if role.can_be_overlooked() || !matches!(action, Delete | Attributes) {
                    self.last_writer.get_or_insert((position.lane.author().site, role.can_be_overlooked()));
                }
                self.has_ended = key.time <= self.reach && !matches!(action, Append | Write | Attributes);
                let outlook = stored::outlook(stored).unwrap_or_default();
                met = Some(Met {
                    step: Step { key, position, action, bytes },
                    copies: Vec::new(),
                    outlook,
                    role,
                    effect,
                });
            }
            self.cursor.advance()?;
            while let Some(met) = &mut met
                && let Some((row, _)) =
                    self.cursor.row().filter(|(row, _)| key::name_of(row) == self.name && key::is_record(row))
                && let (key, position) = key::parse_record(row)?
                && key == met.step.key
            {
                met.copies.push(position);
                self.cursor.advance()?;
            }
            if let Some(met) = met.filter(|it| !(self.has_ended && it.step.action.removes())) {
                return Ok(Some(met));
            }
        }
        Ok(None)
    }
}
