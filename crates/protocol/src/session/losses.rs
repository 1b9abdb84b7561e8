//! What a declared loss does to a session. The range's records vanish from every view, so one that may have written or
//! seen any of them can keep its promises no longer, and ends.

use plait_model::topology::Lost;
use plait_model::{LaneId, Offset, Position};
use rustc_hash::FxHashMap;

use super::Session;
use crate::Error;

/// A forked process inherits this with the rest of the past.
#[derive(Clone, Debug, Default)]
pub(super) struct Losses {
    /// How many ranges were lost before the past began. Writes may depend on any later one, unseen.
    at_opening: Option<u32>,
    /// How many are known to have taken nothing from it.
    harmless: usize,
    /// How far into each lane it has written or seen. An answer names only a log's last record, so all before counts.
    touched: FxHashMap<LaneId, Offset>,
}

impl Losses {
    pub fn at_opening(&self) -> u32 {
        self.at_opening.unwrap_or(0)
    }

    pub fn touch(&mut self, position: Position) {
        let end = self.touched.entry(position.lane).or_default();
        *end = position.end.max(*end);
    }

    /// Takes in all that is lost, and says whether the past may have had any of it.
    fn is_robbed_by(&mut self, lost: &[Lost]) -> bool {
        self.at_opening.get_or_insert(lost.len() as u32);
        let is_touched = |it: &Lost| self.touched.get(&it.lane).is_some_and(|&end| end > it.range.start);
        let is_robbed = lost.iter().skip(self.harmless).any(is_touched);
        if !is_robbed {
            self.harmless = self.harmless.max(lost.len());
        }
        is_robbed
    }
}

impl<W> Session<W> {
    /// How many ranges it knows to have been declared lost.
    pub fn losses(&self) -> u32 {
        self.past.losses.harmless as u32
    }

    /// Whether it knows of a range that was declared lost after its past began.
    pub fn has_outlived_a_loss(&self) -> bool {
        self.losses() > self.past.losses.at_opening()
    }

    pub(super) fn hear_of_losses(&mut self, lost: &[Lost]) {
        if self.past.losses.is_robbed_by(lost) {
            let reason = "data that it may have written or read has been declared lost; open a new session";
            self.end(Error::Ended(reason.into()));
        }
    }

    /// A file that a declaration restores can be read before any cut has the declaration's time. A write with an earlier
    /// stamp would undo it. `clock` is the site's.
    pub(super) fn observe_declarations(&mut self, lost: &[Lost], clock: plait_model::Time) {
        /// A time that is further ahead is a typing error, and no node would take a write after it.
        const YEAR: plait_model::Time = 365 * 86_400_000_000_000;
        let times = lost.iter().map(|lost| lost.time).filter(|&time| time < clock.saturating_add(YEAR));
        times.for_each(|time| self.past.observe(time));
    }
}
