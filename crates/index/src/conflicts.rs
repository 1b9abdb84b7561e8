//! Conflicts: between two sites' [versions] of a file, or of a write with a [link](links) that it has overlooked.

mod links;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{Mutex, MutexGuard};
use plait_model::change::Verb;
use plait_model::history::{Reach, Step};
use plait_model::ids::SECOND;
use plait_model::{Container, SiteId, Time};

pub use self::links::{Role, can_be_overlooked};
pub use self::versions::{Effect, add_appends};
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::record::Arrival;
use crate::steps::Walk;
use crate::table::{Cursor, END};

/// The most paths that wait to be looked at, that one count looks at, and that are counted.
const MOST: usize = 16 << 10;

/// How many of the paths that a replica opened with are looked at for each count.
const SCANNED: usize = 16 << 10;

const RECENT: Time = 60 * SECOND;

/// The last change of each side in a path's latest conflict, newest first. None if it has no conflict.
pub struct Sides {
    pub steps: Vec<Step>,
    /// Each has a version of the file. Such a conflict hides one with a link.
    pub are_versions: bool,
    /// The latest two changes that may be in conflict, newest first.
    pub possible: Option<[Step; 2]>,
}

pub fn sides(walk: &mut Walk) -> Result<Sides> {
    let (mut versions, mut links, mut with_link) =
        (versions::Search::default(), links::Search::default(), None);
    while let Some(met) = walk.next()? {
        with_link = with_link.or_else(|| links.meet(&met).filter(|[later, _]| later.key.time > walk.reach));
        versions.meet(&met, met.step.key.time > walk.reach);
    }
    let (are_versions, mut steps) = (!versions.sides.is_empty(), versions.sides);
    steps.extend(with_link.into_iter().flatten().filter(|_| !are_versions));
    Ok(Sides { steps, are_versions, possible: versions.possible })
}

/// The paths that two sites have written, or that had a link when they were written, so that the status can count conflicts without reading all others. Those whose
/// first write is forgotten when the second comes are found once the floor passes that.
pub struct Contested {
    writers: Mutex<Vec<Slot>>,
    slots: usize,
    suspects: Mutex<BTreeSet<Vec<u8>>>,
    /// With the time of each one's conflict, and whether that was old when it was found.
    found: Mutex<BTreeMap<Vec<u8>, (Time, bool)>>,
    /// Where [`Self::scan_on`] goes on, until it has ended.
    unscanned: Mutex<Option<Vec<u8>>>,
}

/// Most of a name's hash and, in its lowest bits, the site that last wrote there, and whether a link or a directory may be there.
#[derive(Clone, Copy)]
struct Slot(u32);

impl Slot {
    const SITES: u32 = SiteId::LIMIT as u32;

    fn new(hash: u64, (site, has_link): (SiteId, bool)) -> Self {
        let tag = (hash >> 32) as u32 / (2 * Self::SITES);
        Self((2 * tag + u32::from(has_link)) * Self::SITES + u32::from(site.0))
    }

    fn of(self, hash: u64) -> Option<(SiteId, bool)> {
        let writer = (SiteId((self.0 % Self::SITES) as u8), self.0 / Self::SITES % 2 == 1);
        (Self::new(hash, writer).0 == self.0).then_some(writer)
    }
}

fn reach_of(reach: &Reach, name: &[u8]) -> Time {
    key::checked_container(name).map_or(Time::MAX, |it| reach.of_path(&it, key::path_of(name)))
}

impl Contested {
    pub fn new(slots: usize) -> Self {
        let (writers, suspects, found) = Default::default();
        // Reserved containers, and rows that are no records, sort before the digits.
        Self { writers, slots, suspects, found, unscanned: Mutex::new(Some(b"0".into())) }
    }

    /// Each comes with whether it [can be overlooked](can_be_overlooked).
    pub fn arrived<'a>(&self, records: impl Iterator<Item = (Arrival<'a>, bool)>) {
        let mut writers = self.writers();
        // A first pass without branches lets the processor fetch many slots at once.
        let hashed: Vec<_> =
            records.map(|record| (xxhash_rust::xxh3::xxh3_64(record.0.name), record)).collect();
        std::hint::black_box(hashed.iter().fold(0, |all, (hash, _)| all | writers[self.place(*hash)].0));
        for (hash, (Arrival { name, position, verb, .. }, is_link)) in hashed {
            if !is_link && matches!(verb, Some(Verb::Delete | Verb::SetAttrs)) {
                continue;
            }
            let (site, slot) = (position.lane.author().site, &mut writers[self.place(hash)]);
            let (last_site, was_link) = slot.of(hash).unwrap_or((site, false));
            let has_link = is_link || (was_link && matches!(verb, Some(Verb::ToFile { .. })));
            if last_site != site || (was_link && !has_link && verb != Some(Verb::MovedAway)) {
                self.suspect(name);
            }
            *slot = Slot::new(hash, (site, has_link));
        }
    }

    fn writers(&self) -> MutexGuard<'_, Vec<Slot>> {
        let mut writers = self.writers.lock();
        writers.resize(self.slots, Slot(0));
        writers
    }

    fn place(&self, hash: u64) -> usize {
        hash as u32 as usize % self.slots
    }

    /// Takes in a writer that the scan has found. Another may have come since the scan took its view of the table.
    fn recall(&self, name: &[u8], writer: (SiteId, bool)) {
        let hash = xxhash_rust::xxh3::xxh3_64(name);
        let slot = &mut self.writers()[self.place(hash)];
        if slot.0 == 0 {
            *slot = Slot::new(hash, writer);
        } else if slot.of(hash).is_some_and(|known| known != writer) {
            self.suspect(name);
        }
    }

    pub fn suspect(&self, name: &[u8]) {
        let mut suspects = self.suspects.lock();
        if suspects.len() < MOST && !suspects.contains(name) {
            suspects.insert(name.into());
        }
    }

    /// Seeks suspects in a further part of the table, since none outlasts a restart. True once it has been through all.
    pub fn scan_on(&self, now: Reader, reach: &Reach) -> Result<bool> {
        let mut unscanned = self.unscanned.lock();
        let Some(from) = &*unscanned else { return Ok(true) };
        let (mut cursor, mut name, mut left) =
            (Cursor::range(now.table, from, END.into())?, Vec::new(), SCANNED);
        while cursor.copy_name(&mut name) && left > 0 {
            let mut walk = Walk::new(&mut cursor, &name, now.sight, reach_of(reach, &name));
            if !sides(&mut walk)?.steps.is_empty() || walk.is_behind {
                self.suspect(&name);
            }
            if let Some(writer) = walk.last_writer {
                self.recall(&name, writer);
            }
            cursor.skip_prefix(&name)?;
            left -= 1;
        }
        *unscanned = cursor.row().map(|_| name);
        Ok(unscanned.is_none())
    }

    pub fn count(&self, now: Reader, reach: &Reach) -> Result<Vec<(Container, u64)>> {
        let mut found = self.found.lock();
        let reach = |name: &[u8]| reach_of(reach, name);
        found.retain(|name, (time, _)| *time > reach(name));
        let mut suspects = std::mem::take(&mut *self.suspects.lock());
        // Deletes make no suspects, and may have ended the latest.
        let lately = now.sight.view.cut.time.saturating_sub(RECENT);
        suspects.extend(found.extract_if(.., |_, (_, is_old)| !*is_old).map(|(name, _)| name));
        for name in suspects {
            let cursor = &mut Cursor::name(now.table, &name)?;
            let mut walk = Walk::new(cursor, &name, now.sight, reach(&name));
            let time = sides(&mut walk)?.steps.first().map(|last| last.key.time);
            if walk.is_behind {
                self.suspect(&name);
            }
            let has_room = found.len() < MOST;
            found.extend(time.filter(|_| has_room).map(|time| (name, (time, time < lately))));
        }
        let mut counts = BTreeMap::new();
        found
            .keys()
            .filter_map(|name| key::checked_container(name))
            .for_each(|it| *counts.entry(it).or_default() += 1);
        Ok(counts.into_iter().collect())
    }
}
