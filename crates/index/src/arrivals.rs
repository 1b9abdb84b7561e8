//! When the site first showed other sites' late writes, which gives their files a new ctime.
//!
//! No record can say that, so each replica watches the site's published cut. Where it does not know, as after a
//! rebuild, it gives a later time. See journal/ctime.md.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use plait_model::cut::EVERY_LOG;
use plait_model::ids::SECOND;
use plait_model::writers::{Foreign, PROMPTLY};
use plait_model::{Cut, LaneId, LogId, Offset, Position, SiteId, Time, codec};
use serde::{Deserialize, Serialize};

use crate::table::Frontier;

const FILE: &str = "arrivals";
/// Together these leave some of [`PROMPTLY`] for the nodes and mounts that hear of a cut later.
const LATE: Time = PROMPTLY / 2;
const HELD_LONG: Time = PROMPTLY / 8;
/// For each lane. Beyond it two become one, with the later time.
const MOST: usize = 1024;

/// The writes of a lane that end above `from` and no higher than `to` showed by `time`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stretch {
    from: Offset,
    to: Offset,
    time: Time,
}

#[derive(Default, Serialize, Deserialize)]
struct Lane {
    /// The writes up to here have shown, but for those of `held`.
    shown: Offset,
    /// How far each log that is held back shows, and since when it is held.
    held: BTreeMap<LogId, (Offset, Time)>,
    /// In order.
    late: Vec<Stretch>,
    /// Where each later run of entries ends, and the earliest stamp in it.
    #[serde(skip)]
    unshown: VecDeque<(Offset, Time)>,
}

/// What is given for a write that shows `now`. Whole seconds keep the stretches few.
fn shown_by(now: Time) -> Time {
    (now + PROMPTLY - LATE).next_multiple_of(SECOND)
}

impl Lane {
    fn note_late(&mut self, mut from: Offset, now: Time) {
        let time = shown_by(now).max(self.late.last().map_or(0, |last| last.time));
        while let Some(last) = self.late.pop_if(|last| last.from >= from || last.time == time) {
            from = from.min(last.from);
        }
        self.late.iter_mut().rev().take(1).for_each(|last| last.to = last.to.min(from));
        self.late.push(Stretch { from, to: self.shown, time });
        if self.late.len() > MOST {
            let oldest = self.late.remove(0);
            self.late[0].from = oldest.from;
        }
    }

    /// Whether anything has changed.
    fn advance(&mut self, lane: LaneId, cut: &Cut, now: Time) -> bool {
        let Some(cut) = cut.lanes.get(&lane) else { return false };
        let before = (self.shown, self.held.len());
        while let Some(&(end, stamp)) = self.unshown.front().filter(|_| self.shown < cut.upto) {
            let from = std::mem::replace(&mut self.shown, end.min(cut.upto));
            if stamp.saturating_add(LATE) < now {
                self.note_late(from, now);
            }
            self.unshown.pop_front_if(|_| end <= cut.upto);
        }
        let mut released = None;
        self.held.retain(|&log, (reach, since)| {
            let further = cut.reach(log).min(self.shown);
            if further > *reach && *since + HELD_LONG < now {
                released = Some(released.unwrap_or(*reach).min(*reach));
            }
            *reach = further.max(*reach);
            *reach < self.shown
        });
        released.inspect(|&from| self.note_late(from, now));
        for (&log, &reach) in cut.held.iter().filter(|(_, reach)| **reach < self.shown) {
            self.held.entry(log).or_insert((reach, now));
        }
        released.is_some() || before != (self.shown, self.held.len())
    }

    /// Zero for a prompt write.
    fn time_of(&self, Position { log, end, .. }: Position, now: Time) -> Time {
        let is_long = |&(reach, since): &(Offset, Time)| reach < end && since + HELD_LONG < now;
        let was_held = match log {
            EVERY_LOG => self.held.values().any(is_long),
            log => self.held.get(&log).is_some_and(is_long),
        };
        let run = self.unshown.get(self.unshown.partition_point(|&(to, _)| to < end));
        if was_held || (end > self.shown && run.is_some_and(|(_, stamp)| stamp.saturating_add(LATE) < now)) {
            return shown_by(now);
        }
        let stretch = self.late.get(self.late.partition_point(|it| it.to < end));
        stretch.filter(|it| it.from < end).map_or(0, |it| it.time)
    }
}

#[derive(Default)]
struct State {
    /// The replica's site, and the time there when it was last told.
    present: Option<(SiteId, Time)>,
    lanes: BTreeMap<LaneId, Lane>,
    is_unsaved: bool,
}

#[derive(Default)]
pub struct Arrivals {
    state: RwLock<State>,
    file: Option<PathBuf>,
}

impl Arrivals {
    /// For a replica in `dir` that has the lanes up to `frontier`. What its file does not cover counts as late.
    pub fn open(dir: &Path, frontier: &Frontier) -> Self {
        let (file, bytes) = (dir.join(FILE), std::fs::read(dir.join(FILE)).unwrap_or_default());
        let sound = bytes.split_last_chunk().filter(|(it, sum)| checksum(it) == **sum);
        let lanes = sound.and_then(|(bytes, _)| codec::decode(bytes, FILE).ok()).unwrap_or_default();
        let arrivals = Self { state: State { lanes, ..State::default() }.into(), file: Some(file) };
        frontier.iter().for_each(|(&lane, &to)| arrivals.note_stored(lane, to, Some(0)));
        arrivals
    }

    /// Comes before the frontier moves to `to`. `earliest` is of the records' stamps.
    pub fn note_stored(&self, lane: LaneId, to: Offset, earliest: Option<Time>) {
        let mut state = self.state.write();
        if state.present.is_some_and(|(site, _)| site == lane.author().site) {
            return;
        }
        let (Lane { shown, unshown, .. }, stamp) =
            (state.lanes.entry(lane).or_default(), earliest.unwrap_or(Time::MAX));
        let is_full = unshown.len() >= MOST;
        match unshown.back_mut() {
            _ if to <= *shown => {}
            Some(last) if is_full || last.1 == stamp => *last = (to, stamp.min(last.1)),
            _ => unshown.push_back((to, stamp)),
        }
    }

    pub fn note_published(&self, site: SiteId, cut: &Cut, now: Time) {
        let State { present, lanes, is_unsaved } = &mut *self.state.write();
        *present = Some((site, now));
        lanes.retain(|&id, lane| {
            let is_foreign = id.author().site != site;
            *is_unsaved |=
                is_foreign && (lane.unshown.len() + lane.held.len() > 0) && lane.advance(id, cut, now);
            is_foreign
        });
    }

    /// For a file that the records at `positions` decide.
    pub fn of(&self, positions: impl IntoIterator<Item = Position>) -> Option<Foreign> {
        let State { present, lanes, .. } = &*self.state.read();
        let ((site, now), mut found) = ((*present)?, None);
        for position in positions.into_iter().filter(|it| it.lane.author().site != site) {
            let Foreign { checksum, shown_by } = found.get_or_insert(Foreign { checksum: 0, shown_by: 0 });
            let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&position.end.to_le_bytes(), position.lane.0);
            *checksum = checksum.wrapping_add(hash as u16);
            *shown_by = lanes.get(&position.lane).map_or(0, |it| it.time_of(position, now)).max(*shown_by);
        }
        found
    }

    /// It need not sync: an older file, or none, only makes more writes late.
    pub fn save(&self) -> std::io::Result<()> {
        let is_unsaved = std::mem::take(&mut self.state.write().is_unsaved);
        let Some(file) = self.file.as_ref().filter(|_| is_unsaved) else { return Ok(()) };
        let (bytes, new) = (codec::encode(&self.state.read().lanes), file.with_extension("new"));
        std::fs::write(&new, [&bytes[..], &checksum(&bytes)].concat())?;
        std::fs::rename(new, file)
    }
}

impl Drop for Arrivals {
    fn drop(&mut self) {
        _ = self.save();
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(bytes).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use plait_model::NodeId;
    use plait_model::cut::LaneCut;

    use super::*;

    const HERE: SiteId = SiteId(0);

    fn lane(site: u8) -> LaneId {
        LaneId::new(NodeId { site: SiteId(site), number: 0 }, 0)
    }

    fn publish(arrivals: &Arrivals, upto: Offset, held: Option<Offset>, second: u64) {
        let (mut cut, mut reach) = (Cut::default(), LaneCut::at(upto));
        held.into_iter().for_each(|held| reach.held.insert(7, held));
        cut.lanes.insert(lane(1), reach);
        arrivals.note_published(HERE, &cut, second * SECOND);
    }

    /// In seconds.
    fn shown<const N: usize>(arrivals: &Arrivals, ends: [Offset; N]) -> [u64; N] {
        ends.map(|end| arrivals.of([Position { lane: lane(1), log: 7, end }]).unwrap().shown_by / SECOND)
    }

    #[test]
    fn a_write_is_dated_by_when_it_shows_and_not_by_when_it_is_stored() {
        let arrivals = Arrivals::default();
        for (to, stamp) in [(10, 100), (20, 50), (30, 100), (40, 100)] {
            arrivals.note_stored(lane(1), to, Some(stamp * SECOND));
        }
        publish(&arrivals, 30, None, 100);
        assert_eq!(shown(&arrivals, [10, 20, 30, 40]), [0, 101, 0, 0]);
        publish(&arrivals, 30, None, 200);
        assert_eq!(shown(&arrivals, [40]), [201]);
        publish(&arrivals, 40, Some(30), 300);
        publish(&arrivals, 40, None, 400);
        publish(&arrivals, 40, None, 500);
        assert_eq!(shown(&arrivals, [10, 20, 30, 40]), [0, 101, 0, 401]);
        assert!(arrivals.of([Position { lane: lane(0), log: 7, end: 20 }]).is_none());
    }

    #[test]
    fn times_outlast_a_restart_and_what_was_not_saved_is_late() {
        let dir = tempfile::tempdir().unwrap();
        let arrivals = Arrivals::open(dir.path(), &Frontier::new());
        arrivals.note_stored(lane(1), 10, Some(100 * SECOND));
        arrivals.note_stored(lane(1), 20, Some(0));
        publish(&arrivals, 20, None, 100);
        drop(arrivals);
        let arrivals = Arrivals::open(dir.path(), &Frontier::from([(lane(1), 30)]));
        publish(&arrivals, 30, None, 200);
        assert_eq!(shown(&arrivals, [10, 20, 30]), [0, 101, 201]);
    }

    #[test]
    fn a_long_backlog_takes_bounded_room_and_no_time_goes_back() {
        let (arrivals, last) = (Arrivals::default(), 3 * MOST as u64);
        for step in 1..=last {
            arrivals.note_stored(lane(1), step, Some(0));
            publish(&arrivals, step, None, 100 + step);
        }
        assert_eq!(arrivals.state.read().lanes[&lane(1)].late.len(), MOST);
        assert!((1..=last).all(|step| shown(&arrivals, [step]) >= [101 + step]));
    }
}
