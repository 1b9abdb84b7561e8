//! Bounds on the size that the kernel has for a file.
//!
//! It ignores the size in an answer if a notice, a write or another answer has overlapped the request. So an answer only
//! widens the bounds, and it takes a *proof* to narrow them.

use std::sync::{Arc, Weak};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Bounds {
    pub least: u64,
    pub most: u64,
}

impl Bounds {
    const EMPTY: Self = Self { least: u64::MAX, most: 0 };

    pub fn exactly(size: u64) -> Self {
        Self { least: size, most: size }
    }

    fn join(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }
}

#[derive(Default)]
pub struct Sizes {
    now: Bounds,
    /// The kernel sends an append with its size as the offset. That may be from before a proof, so none narrows these.
    offsets: Bounds,
    /// What it has been given since the last proof began.
    told: Bounds,
    /// The highest end of a write since then.
    written: u64,
    emptiers: Weak<()>,
}

/// The kernel sets its size to zero some time after the answer to an `open` with `O_TRUNC`. This lasts until it has.
pub struct Emptier(#[expect(dead_code, reason = "it is only counted")] Arc<()>);

impl Sizes {
    pub fn new(size: u64) -> Self {
        Self { now: Bounds::exactly(size), offsets: Bounds::exactly(size), ..Self::default() }
    }

    pub fn now(&self) -> Bounds {
        self.now
    }

    /// A write elsewhere is no append, whatever the file's flags say.
    pub fn may_append_at(&self, offset: u64) -> bool {
        (self.offsets.least..=self.offsets.most).contains(&offset)
    }

    fn widen(&mut self, by: Bounds) {
        [&mut self.now, &mut self.offsets, &mut self.told].into_iter().for_each(|it| *it = it.join(by));
    }

    /// Comes before an answer or a notice from which the kernel may take this size.
    pub fn tell(&mut self, size: u64) {
        self.widen(Bounds::exactly(size));
    }

    pub fn empty(&mut self) -> Emptier {
        self.tell(0);
        let count = self.emptiers.upgrade().unwrap_or_default();
        self.emptiers = Arc::downgrade(&count);
        Emptier(count)
    }

    /// Comes before the answer to a truncation, which the kernel never ignores.
    pub fn truncated(&mut self, size: u64) {
        self.tell(size);
        self.now.most = size;
    }

    /// Comes before the answer to a write. By its next write the kernel has at least that end, and has dropped the sizes
    /// that were on their way.
    pub fn wrote(&mut self, end: u64) {
        self.widen(Bounds { most: end, ..Bounds::EMPTY });
        self.written = self.written.max(end);
        if self.emptiers.strong_count() == 0 {
            self.offsets.least = self.offsets.least.max(end);
        }
    }

    /// Proofs take turns.
    pub fn begin_proof(&mut self) {
        self.written = 0;
        self.told = if self.emptiers.strong_count() == 0 { Bounds::EMPTY } else { Bounds::exactly(0) };
    }

    /// The highest end of a write since the proof began.
    pub fn most_written(&self) -> u64 {
        self.written
    }

    /// The size was within `proven` at some moment of the proof, and the kernel ignores all answers from before that.
    pub fn end_proof(&mut self, proven: Bounds) {
        self.now = proven.join(self.told);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_rules_out_smaller_offsets_unless_an_open_may_yet_empty_the_file() {
        let mut sizes = Sizes::new(5);
        sizes.tell(8);
        assert_eq!([4, 5, 8, 9].map(|size| sizes.may_append_at(size)), [false, true, true, false]);
        let emptier = sizes.empty();
        sizes.wrote(10);
        assert!(sizes.may_append_at(0) && sizes.may_append_at(10));
        drop(emptier);
        sizes.wrote(3);
        assert!(!sizes.may_append_at(2) && sizes.may_append_at(3));
    }

    #[test]
    fn a_proof_allows_for_answers_beside_it_and_appends_before_it() {
        let mut sizes = Sizes::new(5);
        sizes.begin_proof();
        sizes.tell(7);
        sizes.end_proof(Bounds::exactly(9));
        assert_eq!(sizes.now(), Bounds { least: 7, most: 9 });
        assert!(sizes.may_append_at(5));
    }
}
