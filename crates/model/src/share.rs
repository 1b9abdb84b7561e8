//! Divides paths among watchers by the hash that divides them among shards, so that a share lies in few.
//!
//! A shard is the hash's remainder, which for a power of two is its lowest bits. With the bits reversed, such a
//! shard is one arc of a circle. A share is another, and does not depend on how a site splits its index.

use serde::{Deserialize, Serialize};

use crate::{ShardId, path};

/// A prime above any number of shares, so that multiplying by it only reorders them.
const SCATTER: u128 = 0x9e37_79b9_7f4a_7c55;

/// One of `of` disjoint, pseudo-random shares of all paths. The salt picks the division.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Share {
    pub number: u32,
    pub of: u32,
    pub salt: u64,
}

impl Share {
    pub fn includes(&self, container: impl AsRef<[u8]>, path: &[u8]) -> bool {
        self.arc() == Some(self.arc_of(path::hash(container, path)))
    }

    /// Its place on the circle, if it has one. Consecutive numbers lie far apart, and so in different shards.
    pub fn arc(&self) -> Option<u32> {
        (self.number < self.of).then(|| (u128::from(self.number) * SCATTER % u128::from(self.of)) as u32)
    }

    /// The [`Self::arc`] of the share of this division that has the path with this hash.
    pub fn arc_of(&self, hash: u64) -> u32 {
        ((u128::from(self.point(hash)) * u128::from(self.of)) >> 64) as u32
    }

    fn point(&self, hash: u64) -> u64 {
        hash.reverse_bits().wrapping_add(self.salt.wrapping_mul(SCATTER as u64))
    }

    /// Whether the shard may have any of its paths.
    pub fn touches(&self, shard: ShardId) -> bool {
        let (number, free) = (u64::from(shard.number), u64::MAX << shard.of.trailing_zeros());
        let (first, last) = (number & !free, number | free);
        self.arc().is_some_and(|arc| {
            let (is_after, is_before) = (self.arc_of(first) <= arc, arc <= self.arc_of(last));
            if self.point(first) <= self.point(last) { is_after && is_before } else { is_after || is_before }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn division(of: u32, salt: u64) -> impl Iterator<Item = Share> + Clone {
        (0..of).map(move |number| Share { number, of, salt })
    }

    #[test]
    fn each_path_is_in_one_share_which_touches_its_shard() {
        for (of, salt) in [1, 2, 3, 10, 64, 333].into_iter().flat_map(|of| [0, 1, 77].map(|salt| (of, salt)))
        {
            for path in (0..500).map(|file| format!("d/{file}")) {
                let shares: Vec<_> =
                    division(of, salt).filter(|it| it.includes("c", path.as_bytes())).collect();
                assert_eq!(shares.len(), 1);
                for shards in [1, 2, 3, 16, 48, 55, 64, 1024] {
                    assert!(shares[0].touches(ShardId::owning(path::hash("c", path.as_bytes()), shards)));
                }
            }
        }
    }

    #[test]
    fn small_shares_touch_few_shards_and_the_first_of_them_touch_many() {
        let touched = |share: Share| ShardId::all(64).filter(move |&shard| share.touches(shard));
        assert!(division(333, 5).all(|share| touched(share).count() <= 2));
        let first: std::collections::BTreeSet<_> = division(33_300, 5).take(333).flat_map(touched).collect();
        assert_eq!(first.len(), 64);
    }

    #[test]
    fn a_share_past_the_last_is_empty() {
        for share in [Share { number: 2, of: 2, salt: 0 }, Share { number: 0, of: 0, salt: 0 }] {
            assert!(!share.includes("c", b"f") && !share.touches(ShardId { of: 1, number: 0 }));
        }
    }
}
