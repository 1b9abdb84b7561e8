//! History: a state as of a time is the fold of the operations up to then, and lasts as long as it should.

use std::collections::BTreeMap;

use plait_model::history::seen::Source;
use plait_model::{OrderKey, Path, Position, Time, View};

use super::history::OpSet;
use super::{Effect, Oracle};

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

    /// A path is listed if a site has put it while it showed neither another site's put nor anything later from such lanes.
    pub fn check_unlisted(&mut self, view: &View, listed: &[&Path]) {
        let (shown, mut due) = (self.shown(view), Vec::new());
        for path in self.files.at_or_below(&Path::default()) {
            let writes = self.files.writes(path);
            let is_removed = |put: OrderKey| {
                writes.iter().any(|(key, _, it)| {
                    *key > put && key.session == put.session && matches!(it, None | Some(Effect::Delete))
                })
            };
            let puts = writes.iter().filter_map(|&(key, id, effect)| {
                let op = &self.history.ops[id];
                let ([attempt], Some(Effect::Put(_))) = (&op.attempts[..], effect) else { return None };
                let record = attempt.records.iter().find(|it| it.path == *path)?;
                (shown.has(id) && !op.is_lost() && !self.may_have_expired(key.time - 1)).then_some((
                    key,
                    record,
                    op.returned?,
                ))
            });
            for (later, record, returned) in puts.clone() {
                let site = record.at.lane.author().site;
                let Some(cut) = self.cut_at(site, returned) else { continue };
                for (earlier, other, _) in
                    puts.clone().filter(|it| it.0 < later && it.1.at.lane.author().site != site)
                {
                    let overtakes = |&(at, time): &(Position, Time)| {
                        Source::of(at.lane) == Source::of(other.at.lane)
                            && time >= earlier.time
                            && cut.contains(at)
                    };
                    if !(self.history.chunks.iter().any(overtakes)
                        || (is_removed(earlier) && is_removed(later)))
                    {
                        due.push((path.clone(), [earlier, later], record.has_lags));
                    }
                }
            }
        }
        for (path, keys, has_lags) in due {
            self.checks.count(if has_lags {
                "conflicts that must be listed"
            } else {
                "conflicts that no node could know"
            });
            require!(
                !has_lags || listed.contains(&&path),
                "history: the conflict of {keys:?} at {path:?} is not listed"
            );
        }
    }

    /// The writer of a conflict's last side has not seen the other.
    pub fn check_conflict(&mut self, path: &Path, times: [Time; 2]) {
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
