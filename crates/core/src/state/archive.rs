//! How much of a disk history takes, and how much it may.
//!
//! It may take as much as stays free beyond a reserve, which is half of what would be free without it.

use plait_model::Time;
use plait_model::history::{self, Amount, Reach};
use plait_protocol::Now;
use plait_protocol::wire::round::Space;

/// The reserve is this, or a quarter of the disk if that is less. Writes are refused at half of it or less.
const RESERVE: u64 = 4 << 30;
/// This part of the reserve is too little to matter, and stays until the disk is full.
const TRIFLE: u64 = 64;

#[derive(Default)]
pub struct Archive {
    /// As of the last sweep.
    amounts: Vec<Amount>,
    /// That sweep could free.
    may_free: bool,
    /// The most that there has been lately, and until when that counts.
    peak: (u64, Now),
}

fn reserve(space: Space) -> u64 {
    RESERVE.min(space.total / 4)
}

impl Archive {
    /// What there was before counts until the site's other disks have had their sweeps, at `lasts`.
    pub fn note(&mut self, amounts: Vec<Amount>, may_free: bool, lasts: Now) {
        if history::total(&amounts) < self.bytes() / 2 {
            self.peak = (self.bytes(), lasts);
        }
        (self.amounts, self.may_free) = (amounts, may_free);
    }

    pub fn bytes(&self) -> u64 {
        history::total(&self.amounts)
    }

    /// The reach for which the disk has room.
    pub fn reach(&self, space: Space, is_full: bool) -> Reach {
        let (reserve, bytes) = (reserve(space), self.bytes());
        if space.total == 0 {
            Reach::default()
        } else if is_full && bytes <= reserve / TRIFLE {
            Reach::back_to(Time::MAX)
        } else {
            let allowed =
                (space.free.saturating_add(bytes).saturating_sub(reserve) / 2).max(reserve / TRIFLE);
            history::give_way(&self.amounts, bytes.saturating_sub(allowed))
        }
    }

    /// Whether a full disk is about to get room from it.
    pub fn will_make_room(&self, space: Space, now: Now) -> bool {
        let lately = if now < self.peak.1 { self.peak.0 } else { 0 };
        self.may_free && self.bytes().max(lately) > reserve(space) / TRIFLE
    }
}
