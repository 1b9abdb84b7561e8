//! History: a state as of a time is the fold of the operations up to then, and lasts as long as it should.

use std::collections::BTreeMap;

use plait_model::{Path, Time, View};

use super::Oracle;
use super::history::OpSet;

impl Oracle {
    /// Each file's bytes.
    pub fn files_as_of(&mut self, view: &View, time: Time) -> BTreeMap<Path, Vec<u8>> {
        self.checks.count("states as of a time");
        if self.floors.highest.time > time {
            self.checks.count("of those, below the floor");
        }
        let shown = self.shown_as_of(view, time);
        let bytes = |path: Path| (path.clone(), self.files.state_at(&path, &shown).bytes());
        self.files_at(&Path::default(), &shown).into_keys().map(bytes).collect()
    }

    fn shown_as_of(&mut self, view: &View, time: Time) -> OpSet {
        let mut shown = self.shown(view);
        shown.retain(|op| self.history.ops[op].key.time <= time);
        shown
    }

    /// Whether that state has a block of which a fault has struck a copy, and no sound one is left.
    pub fn has_no_copy_left(&mut self, view: &View, time: Time) -> bool {
        let shown = self.shown_as_of(view, time);
        let records = self.history.records().filter(|&(op, _)| shown.has(op));
        records.flat_map(|(op, record)| self.live_blocks(op, record, &shown)).any(|block| {
            self.disks.was_struck(block.lane, &block.range())
                && self.disks.holders(block.lane, &block.range()).next().is_none()
        })
    }

    /// Whether a site's history may no longer reach back to `time`. No run writes enough for history to give way to a full disk.
    pub fn may_have_expired(&self, time: Time) -> bool {
        self.cuts_before(self.space.window + self.space.history).all(|cut| time < cut.time)
    }

    pub fn stamps(&self) -> Vec<Time> {
        self.history.ops.iter().map(|op| op.key.time).collect()
    }

    /// The writer of a conflict's last side has not seen the other.
    pub fn check_conflict(&mut self, path: &Path, times: [Time; 2]) {
        // A node cannot tell what an early session has seen at another.
        if self.sessions.iter().any(|it| it.early) {
            return;
        }
        self.checks.count("conflicts");
        let writes = self.files.writes(path);
        let [earlier, later] =
            times.map(|time| Vec::from_iter(writes.iter().filter(|it| it.0.time == time).map(|it| it.1)));
        let is_unseen =
            |op| later.iter().any(|&last| !self.history.causal_past([last]).into_iter().any(|it| it == op));
        require!(
            later.is_empty() || earlier.is_empty() || earlier.into_iter().any(is_unseen),
            "history: {path:?} has no conflict at {times:?}"
        );
    }
}
