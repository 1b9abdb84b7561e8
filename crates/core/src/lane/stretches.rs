//! The stretches of a lane that its primary has read, and so where a batch that clears a chunk can still be.
//!
//! Only one batch can [clear](plait_model::batch::BatchIndex::cleared) it: the first to say that the lane was sealed so far.

use std::ops::Range;

use plait_model::Offset;

/// Each with how far its first and its last batch say that the lane was sealed. None touches another.
#[derive(Default)]
pub struct Stretches(Vec<(Range<Offset>, Range<Offset>)>);

fn hull(a: Range<Offset>, b: Range<Offset>) -> Range<Offset> {
    a.start.min(b.start)..a.end.max(b.end)
}

impl Stretches {
    pub fn add(&mut self, range @ Range { start, end }: Range<Offset>, sealed: Range<Offset>) {
        if start < end {
            let touching = self.0.extract_if(.., |(it, _)| it.start <= end && start <= it.end);
            let joined = touching.fold((range, sealed), |a, b| (hull(a.0, b.0), hull(a.1, b.1)));
            self.0.push(joined);
        }
    }

    pub fn forget_below(&mut self, offset: Offset) {
        self.0.retain(|(range, _)| range.end >= offset);
    }

    /// The first unread place where a batch may clear the chunk that has been read up to `end`.
    pub fn may_clear_at(&self, end: Offset) -> Option<Offset> {
        let early = self.0.iter().filter(|(_, sealed)| sealed.start < end);
        let (range, sealed) = early.max_by_key(|(range, _)| range.end)?;
        (sealed.end < end).then_some(range.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_batch_that_knows_of_a_seal_may_clear() {
        let mut read = Stretches::default();
        for (range, sealed, place) in [
            (0..10, 0, Some(10)),
            (50..50, 0, Some(10)),
            (40..50, 40, Some(10)),
            (20..30, 0, Some(30)),
            (30..40, 0, None),
        ] {
            read.add(range, sealed..sealed);
            assert_eq!(read.may_clear_at(10), place);
        }
    }
}
