//! What a mount knows of a directory's mtime.
//!
//! A change from another site may arrive long after its time. `make` has then built a target that is newer, and git
//! has noted the same second. So a mount that has shown the directory without that change dates it by its arrival.

use std::time::SystemTime;

use plait_client::Stat;
use plait_model::Time;
use plait_model::query::Entries;

use crate::times::nanoseconds;

/// A change that arrives within this keeps its time, and so the mtime is the same everywhere.
const PROMPTLY: Time = 1_000_000_000;

#[derive(Default)]
pub struct DirTime {
    /// The site's last answer, with the mount's own changes since.
    entries: Entries,
    /// When that was last shown, and the directory's own date then, if the mount can account for all its own changes.
    shown: Option<(Time, Time)>,
    /// When a late change arrived, and the directory's own date then.
    arrival: Option<(Time, Time)>,
}

pub fn clock() -> Time {
    nanoseconds(SystemTime::now()).try_into().unwrap_or(0)
}

impl DirTime {
    /// `is_whole` if the answer has all the mount's operations in the directory.
    pub fn learn(&mut self, dir: &Stat, answer: Entries, is_whole: bool, now: Time) {
        if let Some((shown, dated)) = self.shown.filter(|_| is_whole)
            && dated == dir.dated
            && answer.checksum != self.entries.checksum
            && answer.changed <= self.entries.changed.max(dated).max(shown.saturating_sub(PROMPTLY))
        {
            let latest = self.time(dir).max(dated) + Time::from(u16::MAX);
            self.arrival = Some((now.max(latest), dated));
        }
        self.entries.changed = self.entries.changed.max(answer.changed);
        if is_whole || self.shown.is_none() {
            (self.entries.checksum, self.shown) = (answer.checksum, is_whole.then_some((now, dir.dated)));
        }
    }

    fn time(&self, dir: &Stat) -> Time {
        let arrival = self.arrival.filter(|&(_, dated)| dated == dir.dated);
        self.entries.changed.max(arrival.map_or(0, |(at, _)| at))
    }

    pub fn show(&mut self, dir: &mut Stat, now: Time) {
        self.shown = self.shown.map(|_| (now, dir.dated));
        dir.follow_entries(Entries { changed: self.time(dir), ..self.entries });
    }

    /// By an operation of the mount's.
    pub fn changed_at(&mut self, time: Time) {
        self.entries.changed = self.entries.changed.max(time);
    }

    /// The mount has made or removed the name.
    pub fn count(&mut self, name: &[u8], is_new: bool) {
        let (checksum, weight) = (self.entries.checksum, Entries::weight(name));
        self.entries.checksum =
            if is_new { checksum.wrapping_add(weight) } else { checksum.wrapping_sub(weight) };
    }

    /// The mount may have changed the names in some other way.
    pub fn doubt(&mut self) {
        self.shown = None;
    }
}
