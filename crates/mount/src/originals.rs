//! The bytes that the kernel was given for the pages of a file that a mapping may change.
//!
//! The kernel writes back whole pages. Only what differs from these bytes is the program's doing, and the rest
//! could erase what another writer has put in the same page.

use std::collections::BTreeMap;
use std::ops::Range;

/// Divides every size of page.
const PAGE: usize = 4096;

#[derive(Default)]
pub struct Originals {
    /// By offset, each with the count of pages that had been noted by then.
    pages: BTreeMap<u64, (u64, Box<[u8; PAGE]>)>,
    pub noted: u64,
}

fn pages(offset: u64, data: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (offset..).step_by(PAGE).zip(data.chunks(PAGE))
}

impl Originals {
    pub fn bytes(&self) -> usize {
        self.pages.len() * PAGE
    }

    /// The kernel has these bytes from the start of a page on, and zeros in the rest of the last.
    pub fn note(&mut self, offset: u64, data: &[u8]) {
        for (offset, data) in pages(offset, data) {
            let mut page = Box::new([0; PAGE]);
            page[..data.len()].copy_from_slice(data);
            self.noted += 1;
            self.pages.insert(offset, (self.noted, page));
        }
    }

    /// The kernel has dropped the pages that it had when so many were `noted`.
    pub fn forget_up_to(&mut self, noted: u64) {
        self.pages.retain(|_, (count, _)| *count > noted);
    }

    /// The parts of `data`, which starts at a page, that the kernel was not given.
    pub fn changes(&self, offset: u64, data: &[u8]) -> Vec<Range<usize>> {
        let mut changes = Vec::<Range<usize>>::new();
        for (start, data) in pages(offset, data) {
            let original = self.pages.get(&start).map(|(_, page)| page);
            let changed = (0..data.len()).filter(|&at| original.is_none_or(|page| page[at] != data[at]));
            for at in changed.map(|at| (start - offset) as usize + at) {
                match changes.last_mut() {
                    Some(last) if last.end == at => last.end += 1,
                    _ => changes.push(at..at + 1),
                }
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_bytes_count_and_all_of_an_unknown_page() {
        let mut originals = Originals::default();
        originals.note(4096, b"abcdef");
        let mut data = [&b"aXYdeZ"[..], &[0; PAGE]].concat();
        data[PAGE - 1] = 1;
        assert_eq!(originals.changes(4096, &data), [1..3, 5..6, PAGE - 1..PAGE + 6]);
    }
}
