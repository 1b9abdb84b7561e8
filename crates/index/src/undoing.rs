//! A rename whose moved data is declared lost is undone, unless its old path was taken into use again before that.

use plait_model::{Change, OrderKey, Time};

use crate::record::Record;

/// What has followed at a path, on the way down its records.
#[derive(Default)]
pub struct LaterChange {
    /// The lowest write by path that counts.
    pub write: Option<OrderKey>,
    /// A rename has taken something, so such a write may have been pruned.
    has_left_again: bool,
}

/// Whether the record would begin a file at an empty path, and go on with one that is there.
fn may_begin_or_continue(record: &Record) -> bool {
    use Change::*;
    matches!(record.change, Append { .. } | WriteAt { .. } | Truncate { .. } | Rewrite | EnsureDir { .. })
        && record.to_file.is_none()
        && !record.is_metadata_only
}

impl LaterChange {
    /// Takes a record that is neither masked nor undone.
    pub fn pass(&mut self, record: &Record) {
        if let Change::MovedAway(moved) = &record.change {
            self.has_left_again |= moved.through.is_some() || !moved.seen.is_empty();
        } else if may_begin_or_continue(record) {
            self.write = Some(record.key);
        }
    }

    /// Whether the next rename is undone, if its moved data is declared lost at that time.
    pub fn lets_undo(&self, declared: Time) -> bool {
        !self.has_left_again && self.write.is_none_or(|write| write.time > declared)
    }
}
