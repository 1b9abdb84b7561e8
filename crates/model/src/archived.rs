//! The blocks that no view needs, and that stay for history or for `plait lost`.
//!
//! Copies and renames share blocks, and their records lie in different shards. So only a holder, which has every shard's
//! lists, can tell what the end of some history would free.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::history::{self, Amount};
use crate::usage::Listed;
use crate::{Container, Offset, Ranges, Time};

/// A container, and the reach of its history at which something may go.
pub type Expiry = (Container, Time);

/// Some of one shard's archived blocks in one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    /// `None` if no reach ends them.
    pub expiry: Option<Expiry>,
    pub blocks: Listed,
}

/// All blocks in the lists, or `None` if one is damaged.
pub fn union<'a>(lists: impl IntoIterator<Item = &'a Archived>) -> Option<Ranges> {
    let lists: Option<Vec<_>> = lists.into_iter().map(|it| it.blocks.ranges()).collect();
    Some(Ranges::union(lists?.concat()))
}

/// The room that history takes, by one region's `lists`. Each byte counts once, for the list that keeps it longest.
/// `freeable` says how many bytes of a range a disk has and would otherwise free.
pub fn weigh(lists: &[Archived], freeable: impl Fn(Range<Offset>) -> u64) -> Vec<Amount> {
    let mut lists = Vec::from_iter(lists);
    lists.sort_by_key(|it| it.expiry.as_ref().map_or(Time::MAX, |&(_, until)| until));
    let mut edges = Vec::new();
    for (rank, list) in lists.iter().enumerate() {
        let ranges = list.blocks.ranges().unwrap_or_default();
        edges.extend(ranges.into_iter().flat_map(|range| [(range.start, rank), (range.end, rank)]));
    }
    edges.sort_unstable();
    let (mut bytes, mut open, mut from) = (vec![0; lists.len()], BTreeSet::new(), 0);
    for (at, rank) in edges {
        if let Some(&longest) = open.last() {
            bytes[longest] += freeable(from..at);
        }
        if !open.remove(&rank) {
            open.insert(rank);
        }
        from = at;
    }
    let amount = |(list, bytes): (&Archived, u64)| {
        let (container, until) = list.expiry.clone().filter(|_| bytes > 0)?;
        Some(Amount { container, until, bytes })
    };
    let mut amounts = lists.into_iter().zip(bytes).filter_map(amount).collect();
    history::gather(&mut amounts);
    amounts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_block_counts_once_and_only_if_its_end_frees_it() {
        let container = Container::try_from("c").unwrap();
        let list = |until: Option<Time>, range: Range<Offset>| Archived {
            expiry: until.map(|until| (container.clone(), until)),
            blocks: Listed::new(&range.into()),
        };
        let lists = [list(Some(2), 10..30), list(None, 25..40), list(Some(1), 0..20), list(Some(1), 0..20)];
        let unneeded = Ranges::from(3..100);
        let amounts = weigh(&lists, |range| unneeded.bytes_within(range));
        assert_eq!(Vec::from_iter(amounts.iter().map(|it| (it.until, it.bytes))), [(1, 7), (2, 15)]);
    }
}
