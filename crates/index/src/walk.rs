//! The one walk down a path's records, which says of each whether a later one has superseded or taken it.
//!
//! It is pure: records come newest first, each once. Reads, pruning, lost writes and late files all go by it. A record that
//! it lets apply may still be void, which [`Incarnation::admits`](plait_model::incarnation::Incarnation::admits) decides.

use plait_model::ranges::LaneRanges;
use plait_model::{Change, OrderKey, Time};

use crate::fold;
use crate::mask::Mask;
use crate::record::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It applies, and takes the place of whatever it covers.
    Applies,
    /// It is a rename, and what it has seen leaves the path.
    Takes,
    /// It applies for now, and takes nothing's place: its bytes are not to be had, or it is part of a rename that may be undone.
    Doubtful,
    /// It is a rename whose moved data was declared lost at this time.
    Undone(Time),
    /// A put or a delete lies above it, or a rename of all up to there.
    Superseded,
    /// A rename has carried it away, or a put with a condition has seen and replaced it.
    Taken,
    /// It is a put with a condition, and a later one is the file's base. What it has replaced stays replaced.
    Beaten,
}

impl Fate {
    /// Whether the path is as if it had never been.
    pub fn is_gone(self) -> bool {
        matches!(self, Fate::Superseded | Fate::Taken | Fate::Beaten)
    }

    /// Whether records below it can die by it.
    pub fn counts(self) -> bool {
        matches!(self, Fate::Applies | Fate::Takes)
    }
}

#[derive(Default)]
pub struct Walk {
    /// Nothing at or below this key applies.
    pub floor: Option<OrderKey>,
    pub mask: Mask,
    /// The highest [`Change::DeleteFile`]. The records below it still decide whether a directory is left.
    pub deleted: Option<OrderKey>,
    /// The highest put with a condition. Unlike another put, it is no floor.
    pub condition: Option<OrderKey>,
    /// The lowest write by path, which has taken the path into use again for a rename below it.
    pub reuse: Option<OrderKey>,
    /// A rename has taken something, so such a write may have been pruned.
    has_left_again: bool,
    /// What renames take that may yet be undone, because the site lacks some of their moved data.
    pub leaving: Mask,
    /// The parts that it lacks. Only the new path keeps those named, or no delete there could end the lack.
    pub lacked: LaneRanges,
}

impl Walk {
    pub fn pass(&mut self, record @ &Record { key, .. }: &Record) -> Fate {
        if Some(key) <= self.floor {
            return Fate::Superseded;
        } else if let Change::MovedAway(moved) = &record.change {
            // A declaration that is still to come is later than all that is stored.
            if record.is_metadata_only && self.lets_undo(record.moved_data_lost.unwrap_or(Time::MAX)) {
                if let Some(declared) = record.moved_data_lost {
                    return Fate::Undone(declared);
                }
                self.leaving.add(key, moved);
                self.lacked.extend(record.moved_data_lacked.iter());
                return Fate::Doubtful;
            }
            self.has_left_again |= moved.through.is_some() || !moved.seen.is_empty();
            self.mask.add(key, moved);
            self.floor = self.mask.through;
            return Fate::Takes;
        } else if record.binding().is_some() && self.condition.is_some() {
            self.replace(record);
            return Fate::Beaten;
        } else if self.mask.hides(key) {
            return Fate::Taken;
        } else if record.is_metadata_only || (self.leaving.hides(key) && Some(key) > self.leaving.through) {
            // It may leave, and what it covers stay.
            return Fate::Doubtful;
        }
        if record.binding().is_some() {
            self.condition = Some(key);
            self.replace(record);
        } else if record.spares_directory {
            self.deleted.get_or_insert(key);
        } else if fold::resets(&record.change) {
            self.floor = Some(key);
        } else if record.may_begin_or_continue() {
            self.reuse = Some(key);
        }
        Fate::Applies
    }

    fn replace(&mut self, put: &Record) {
        if let Some(condition) = &put.condition {
            self.mask.hide(put.key, &condition.seen);
            // It may have found the path empty, so no rename below it is undone.
            (self.floor, self.has_left_again) = (self.mask.through, true);
        }
    }

    /// The fate that the record had in its own time: what has superseded it since does not count.
    pub fn pass_in_its_time(&mut self, record: &Record) -> Fate {
        if Some(record.key) <= self.floor {
            let has_left_again = self.has_left_again && self.floor == self.mask.through;
            *self = Self { has_left_again, ..Self::default() };
        }
        self.pass(record)
    }

    /// Whether the next rename is undone, if its moved data is declared lost at that time. It is not if its old path was
    /// taken into use again before.
    pub fn lets_undo(&self, declared: Time) -> bool {
        !self.has_left_again && self.reuse.is_none_or(|write| write.time > declared)
    }
}
