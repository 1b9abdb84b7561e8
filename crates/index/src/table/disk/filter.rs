//! A Bloom filter over the names in one file. lsm-tree's own filters are over whole keys, and a look-up
//! knows only the name. All of a name's bits lie in one cache line of one page, so a filter is read
//! and cached by the page, and its memory does not follow the number of files.

pub const PAGE: usize = 4096;
const LINE: usize = 64;
const BITS_PER_NAME: usize = 12;
const PROBES: u32 = 6;

/// The hash of a name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Probe(u64);

impl Probe {
    pub fn new(name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name))
    }

    pub fn page(self, pages: u32) -> u32 {
        (((self.0 >> 32) * u64::from(pages)) >> 32) as u32
    }

    /// The name's bits in its page, as bytes and masks.
    fn bits(self) -> impl Iterator<Item = (usize, u8)> {
        let line = self.0 as usize % (PAGE / LINE) * LINE;
        let mixed = self.0.rotate_right(6).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (1..=PROBES).map(move |probe| {
            let bit = (mixed >> (64 - 9 * probe)) as usize % (8 * LINE);
            (line + bit / 8, 1 << (bit % 8))
        })
    }

    pub fn may_be_in(self, page: &[u8]) -> bool {
        self.bits().all(|(byte, mask)| page[byte] & mask != 0)
    }
}

pub fn build(names: &[Probe]) -> Vec<[u8; PAGE]> {
    let count = (names.len() * BITS_PER_NAME).div_ceil(8 * PAGE);
    let mut pages = vec![[0; PAGE]; count];
    for name in names {
        let page = &mut pages[name.page(count as u32) as usize];
        name.bits().for_each(|(byte, mask)| page[byte] |= mask);
    }
    pages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_every_name_and_few_others() {
        let probe = |number: u32| Probe::new(&number.to_le_bytes());
        let pages = build(&(0..50_000).map(probe).collect::<Vec<_>>());
        let has =
            |number: &u32| probe(*number).may_be_in(&pages[probe(*number).page(pages.len() as u32) as usize]);
        assert_eq!((0..50_000).filter(has).count(), 50_000);
        assert!((50_000..100_000).filter(has).count() < 500);
    }
}
