//! Where each lane's latest writes below this shard's folders went. See [`plait_model::activity`].

use std::collections::VecDeque;
use std::ops::Range;

use plait_model::activity::{Folder, ShardSet};
use plait_model::{Cut, LaneCut, LaneId, Offset};
use rustc_hash::FxHashMap;

struct Note {
    /// The part of the lane that it tells of.
    range: Range<Offset>,
    tag: u32,
    shards: ShardSet,
}

struct Lane {
    /// All notes above this offset are here.
    from: Offset,
    notes: VecDeque<Note>,
}

#[derive(Default)]
pub struct Activity {
    lanes: FxHashMap<LaneId, Lane>,
    /// The lane of each note, oldest first.
    order: VecDeque<LaneId>,
}

impl Activity {
    /// Takes the lane's next range, and keeps the last `budget` notes. Entries that were pulled come without any.
    pub fn add(
        &mut self,
        id: LaneId,
        range: Range<Offset>,
        notes: Option<impl Iterator<Item = (u32, ShardSet)>>,
        budget: usize,
    ) {
        let Some(notes) = notes else {
            return self.lanes.get_mut(&id).into_iter().for_each(|lane| lane.from = range.end);
        };
        let lane = self.lanes.entry(id).or_insert(Lane { from: range.start, notes: VecDeque::new() });
        for (tag, shards) in notes {
            lane.notes.push_back(Note { range: range.clone(), tag, shards });
            self.order.push_back(id);
        }
        for id in self.order.drain(..self.order.len().saturating_sub(budget)) {
            if let Some(lane) = self.lanes.get_mut(&id)
                && let Some(oldest) = lane.notes.pop_front()
            {
                lane.from = lane.from.max(oldest.range.end);
            }
        }
    }

    /// Has each shard `among` these that has a record below `folder` in `cut` and not in `since`.
    pub fn between(&self, since: &Cut, cut: &Cut, folder: Folder, among: ShardSet) -> ShardSet {
        let (nothing, mut found) = (LaneCut::default(), ShardSet::default());
        for (id, new) in &cut.lanes {
            let old = since.lanes.get(id).unwrap_or(&nothing);
            let released = old.held.iter().filter(|&(&log, &reach)| new.reach(log) > reach);
            let low = released.map(|(_, &reach)| reach).min().unwrap_or(old.upto);
            if low >= new.upto {
                continue;
            }
            let Some(lane) = self.lanes.get(id).filter(|lane| lane.from <= low) else { return among };
            let notes = lane.notes.iter().rev().take_while(|note| note.range.end > low);
            let wanted = notes.filter(|note| note.tag == folder.tag() && note.range.start < new.upto);
            wanted.for_each(|note| found.add(note.shards));
            if found.covers(among) {
                break;
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use plait_model::ShardId;

    use super::*;

    const LANE: LaneId = LaneId(1);

    fn set(numbers: impl IntoIterator<Item = u16>) -> ShardSet {
        let mut set = ShardSet::default();
        numbers.into_iter().for_each(|number| set.add(ShardId { of: 8, number }.into()));
        set
    }

    /// Shard n has a write below `d` in the nth ten bytes of the lane.
    fn activity(budget: usize) -> Activity {
        let mut activity = Activity::default();
        for shard in 0..4 {
            let (start, note) = (10 * u64::from(shard), (Folder::of("c", b"d").tag(), set([shard])));
            activity.add(LANE, start..start + 10, Some([note].into_iter()), budget);
        }
        activity
    }

    fn news(activity: &Activity, dir: &str, old: LaneCut, new: LaneCut) -> ShardSet {
        let [since, cut] = [old, new].map(|reach| Cut { lanes: [(LANE, reach)].into(), ..Cut::default() });
        activity.between(&since, &cut, Folder::of("c", dir.as_bytes()), set(0..8))
    }

    #[test]
    fn only_the_shards_with_writes_between_the_cuts_have_news() {
        let (activity, at) = (activity(9), LaneCut::at);
        assert_eq!(news(&activity, "d", at(10), at(30)), set([1, 2]));
        assert_eq!(news(&activity, "d", at(15), at(31)), set([1, 2, 3]));
        assert_eq!(news(&activity, "d", at(30), at(30)), set([]));
        assert_eq!(news(&activity, "e", at(0), at(40)), set([]));
    }

    #[test]
    fn a_log_that_is_released_brings_its_old_news() {
        let (activity, held) = (activity(9), |upto| LaneCut { upto, held: [(7, 10)].into() });
        assert_eq!(news(&activity, "d", held(30), held(40)), set([3]));
        assert_eq!(news(&activity, "d", held(30), LaneCut::at(30)), set([1, 2]));
    }

    #[test]
    fn all_shards_have_news_where_notes_are_forgotten_or_never_came() {
        let (mut activity, at) = (activity(2), LaneCut::at);
        assert_eq!(news(&activity, "e", at(10), at(40)), set(0..8));
        assert_eq!(news(&activity, "e", at(20), at(40)), set([]));
        activity.add(LANE, 40..50, None::<std::iter::Empty<_>>, 2);
        assert_eq!(news(&activity, "e", at(40), at(50)), set(0..8));
        assert_eq!(news(&Activity::default(), "e", at(0), at(10)), set(0..8));
    }
}
