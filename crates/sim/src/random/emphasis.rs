//! High seeds make some rare things common, so that they meet each other.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// The first seed that has an emphasis.
pub const EMPHATIC: u64 = 1_000_000_000;
/// From this seed on, no fault takes any stored byte away.
pub const INTACT: u64 = 2_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Emphasis {
    /// One call in eight is a rename of several chunks. That is more than a capped link can carry.
    pub large_renames: bool,
    /// The operator is busy, and most runs lose a site.
    pub losses: bool,
    /// Four calls in ten reach back towards the floor.
    pub retention: bool,
    pub early: bool,
    pub long: bool,
    /// The faults are those of [`super::eras`], and renames are common. A fifth of all seeds have this.
    pub eras: bool,
    /// Once the cluster has started, faults strike only one node of each site. So hardly any call may fail. A fifth
    /// of all seeds have this.
    pub lone: bool,
    /// One call in four empties a file and fills it again, as through a mount. A fifth of all seeds have this.
    pub saves: bool,
    /// No disk is replaced or damaged, no node removed and no site lost. So no loss and no wrong answer has an excuse.
    /// Large writes are more common.
    pub intact: bool,
}

impl Emphasis {
    pub fn of(seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
        let (intact, is_emphatic) = (seed >= INTACT, (EMPHATIC..INTACT).contains(&seed));
        let [large_renames, losses, retention, early, long] =
            [0.5, 0.7, 0.5, 0.3, 0.25].map(|share| is_emphatic && rng.random_bool(share));
        let eras = rng.random_ratio(1, 5);
        let lone = !eras && rng.random_ratio(1, 4);
        Self {
            large_renames,
            losses,
            retention,
            early,
            long,
            eras,
            lone,
            saves: rng.random_ratio(1, 5),
            intact,
        }
    }
}
