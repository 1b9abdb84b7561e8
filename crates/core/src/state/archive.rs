//! How much of a disk history takes, and how much it may.
//!
//! It may take as much as stays free beyond a reserve, which is half of what would be free without it. A share of the
//! disk is its own however much is written. What is deleted at a full site has no part in that, or deletes would make no room.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::Time;
use plait_model::history::{self, Amount, Reach};
use plait_model::usage::Region;
use plait_protocol::wire::round::Space;
use plait_protocol::{Now, ms};

use super::context::Context;

/// The reserve is this, or a quarter of the disk if that is less. Writes are refused at half of it or less.
const RESERVE: u64 = 4 << 30;
/// This part of the reserve is too little to end any history for.
const TRIFLE: u64 = 64;
/// History's own part of the disk.
const SHARE: u64 = 16;
/// How long one disk may be short while its site has room, before history gives way for it.
const PATIENCE: Duration = ms(600_000);

/// How short of room a disk and its site are.
#[derive(Clone, Copy)]
pub enum Shortage {
    /// None, or one that other machines share.
    Ordinary,
    /// The disk is scarce, and the site can go on without it.
    Lone,
    /// Both are full. The site's cut had this time shortly before.
    Full(Time),
}

/// What one zone's history takes of a disk, which it shares with the other zones of its process.
#[derive(Clone, Copy)]
pub struct Footprint {
    /// The earlier bytes, and the later.
    bytes: [u64; 2],
    is_giving_way: bool,
}

#[derive(Default)]
pub struct Archive {
    /// What the end of history would free in each region, as of the sweep that last listed it.
    regions: BTreeMap<Region, Vec<Amount>>,
    /// All of that, gathered: up to `filled`, and after it.
    earlier: Vec<Amount>,
    later: Vec<Amount>,
    /// See [`plait_model::retained::Pledged::filled`].
    filled: Option<Time>,
    /// As of the last review.
    space: Space,
    lone_since: Option<Now>,
    /// The last sweep could free.
    may_free: bool,
    /// It has given way, and the site's other disks may take until then to follow.
    giving_way: Now,
    other_zones: Vec<Footprint>,
}

fn reserve(space: Space) -> u64 {
    RESERVE.min(space.total / 4)
}

/// How much of `room` a zone may fill beside `others`, if the largest gives way first.
fn own_part(mut room: u64, mut others: Vec<u64>) -> u64 {
    others.sort_unstable();
    for (at, &bytes) in others.iter().enumerate() {
        room -= bytes.min(room / (others.len() - at + 1) as u64);
    }
    room
}

impl Archive {
    pub fn new(filled: Option<Time>) -> Self {
        Self { filled, ..Self::default() }
    }

    pub fn filled(&self) -> Option<Time> {
        self.filled
    }

    pub fn keep_only(&mut self, is_held: impl Fn(&Region) -> bool) {
        if self.regions.extract_if(.., |region, _| !is_held(region)).count() > 0 {
            self.gather();
        }
    }

    /// Whether `reach` ends some of what was counted in the region.
    pub fn is_passed(&self, region: Region, reach: &Reach) -> bool {
        self.regions.get(&region).into_iter().flatten().any(|it| it.until <= reach.of(&it.container))
    }

    /// Takes the regions that a sweep has listed. The site's other disks will have had their sweeps at `lasts`.
    pub fn note(&mut self, amounts: BTreeMap<Region, Vec<Amount>>, may_free: bool, lasts: Now) {
        if self.excess() != [0, 0] {
            self.giving_way = lasts;
        }
        self.regions.extend(amounts);
        self.regions.retain(|_, amounts| !amounts.is_empty());
        self.may_free = may_free;
        self.gather();
    }

    fn gather(&mut self) {
        let is_earlier = |it: &Amount| self.filled.is_none_or(|filled| it.until <= filled);
        (self.earlier, self.later) = self.regions.values().flatten().cloned().partition(is_earlier);
        history::gather(&mut self.earlier);
        history::gather(&mut self.later);
    }

    /// Whether [`Self::filled`] has changed.
    pub fn review(&mut self, space: Space, shortage: Shortage, now: Now) -> bool {
        self.space = space;
        self.lone_since = matches!(shortage, Shortage::Lone).then(|| self.lone_since.unwrap_or(now));
        let filled = match shortage {
            Shortage::Full(time) => self.filled.or(Some(time)),
            _ => self.filled.filter(|_| self.half() <= space.total / SHARE || space.free < reserve(space)),
        };
        let has_changed = std::mem::replace(&mut self.filled, filled) != filled;
        if has_changed {
            self.gather();
        }
        has_changed
    }

    pub fn bytes(&self) -> u64 {
        history::total(&self.earlier) + history::total(&self.later)
    }

    pub fn footprint(&self, now: Now) -> Footprint {
        let bytes = [&self.earlier, &self.later].map(|it| history::total(it));
        Footprint { bytes, is_giving_way: now < self.giving_way || self.excess() != [0, 0] }
    }

    fn half(&self) -> u64 {
        let bytes = self.bytes() + self.other_zones.iter().flat_map(|it| it.bytes).sum::<u64>();
        self.space.free.saturating_add(bytes).saturating_sub(reserve(self.space)) / 2
    }

    /// How much must go of the earlier amounts, and of the later.
    fn excess(&self) -> [u64; 2] {
        if self.space.total == 0 || !self.may_free {
            return [0, 0];
        }
        let (half, earlier, later) =
            (self.half(), history::total(&self.earlier), history::total(&self.later));
        let others = |part: usize| self.other_zones.iter().map(move |it| it.bytes[part]);
        let left = half.saturating_sub(earlier + others(0).sum::<u64>());
        [
            earlier.saturating_sub(own_part(half.max(self.space.total / SHARE), others(0).collect())),
            later.saturating_sub(own_part(left.max(reserve(self.space) / TRIFLE), others(1).collect())),
        ]
    }

    /// The reach for which the disk has room.
    pub fn reach(&self, now: Now) -> Reach {
        let mut reach = Reach::default();
        if self.lone_since.is_none_or(|since| now > since + PATIENCE) {
            for (amounts, excess) in [&self.earlier, &self.later].into_iter().zip(self.excess()) {
                reach.join(&history::give_way(amounts, excess));
            }
        }
        reach
    }

    /// Whether a full disk is about to get room from it.
    pub fn will_make_room(&self, now: Now) -> bool {
        self.other_zones.iter().chain([&self.footprint(now)]).any(|it| it.is_giving_way)
    }
}

impl Context {
    pub fn share_disk(&mut self, other_zones: Vec<Footprint>) {
        self.disk.compaction.archive.other_zones = other_zones;
    }
}
