//! Bounds on the size that the kernel has for a file. It may take in an answer's size late or never, so only those are sure.
//!
//! The kernel sends an append with that size as its offset. So a write elsewhere is none, whatever the file's flags say.

use std::sync::{Arc, Weak};

#[derive(Default)]
pub struct Sizes {
    least: u64,
    most: u64,
    /// Alive while an open file is one that was opened with `O_TRUNC`.
    emptiers: Weak<()>,
}

/// The kernel sets its size to zero some time after it has had the answer to such an `open`.
pub struct Emptier(#[expect(dead_code, reason = "it is only counted")] Arc<()>);

impl Sizes {
    pub fn new(size: u64) -> Self {
        Self { least: size, most: size, ..Self::default() }
    }

    pub fn may_be(&self, size: u64) -> bool {
        (self.least..=self.most).contains(&size)
    }

    /// Comes before an answer or a notice from which the kernel may take this size.
    pub fn tell(&mut self, size: u64) {
        (self.least, self.most) = (self.least.min(size), self.most.max(size));
    }

    pub fn empty(&mut self) -> Emptier {
        self.tell(0);
        let count = self.emptiers.upgrade().unwrap_or_default();
        self.emptiers = Arc::downgrade(&count);
        Emptier(count)
    }

    /// Comes before the answer to a write. The kernel then has at least its end, and drops the sizes that are on their way.
    pub fn wrote(&mut self, end: u64, by: Option<&Emptier>) {
        self.most = self.most.max(end);
        if self.emptiers.strong_count() == usize::from(by.is_some()) {
            self.least = self.least.max(end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_rules_out_smaller_sizes_unless_another_open_may_yet_empty_the_file() {
        let mut sizes = Sizes::new(5);
        sizes.tell(8);
        assert_eq!([4, 5, 8, 9].map(|size| sizes.may_be(size)), [false, true, true, false]);
        let emptier = sizes.empty();
        sizes.wrote(10, None);
        assert!(sizes.may_be(0) && sizes.may_be(10));
        sizes.wrote(3, Some(&emptier));
        assert!(!sizes.may_be(2) && sizes.may_be(3));
    }
}
