//! History: a state as of a time is the fold of the operations up to then, and lasts as long as it should.

use std::collections::BTreeMap;

use plait_model::{Path, Time, View};

use super::Oracle;

impl Oracle {
    /// Each file's bytes.
    pub fn files_as_of(&mut self, view: &View, time: Time) -> BTreeMap<Path, Vec<u8>> {
        self.checks.count("states as of a time");
        if self.floors.highest.time > time {
            self.checks.count("of those, below the floor");
        }
        let mut shown = self.shown(view);
        shown.retain(|op| self.history.ops[op].key.time <= time);
        let bytes = |path: Path| (path.clone(), self.files.state_at(&path, &shown).bytes());
        self.files_at(&Path::default(), &shown).into_keys().map(bytes).collect()
    }

    pub fn may_have_lost_bytes(&self) -> bool {
        self.disks.damaged.is_some()
    }

    /// Whether a site's history may no longer reach back to `time`.
    pub fn may_have_expired(&self, time: Time) -> bool {
        self.space.was_full
            || self.cuts_before(self.space.window + self.space.history).all(|cut| time < cut.time)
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
