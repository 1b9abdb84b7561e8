//! Sorts a lane's sealed index entries by shard, to go out to the replicas in a few large messages.

use std::collections::BTreeMap;

use plait_model::activity::{FEW_SHARDS, Folder, Notes};
use plait_model::batch::BatchIndex;
use plait_model::entry::Entry;
use plait_model::{LaneId, Offset, ShardId, entry};
use plait_protocol::wire::peer::Feed;

use super::feed_relay::URGENT;
use crate::state::context::Context;

struct Unsent {
    from: Offset,
    entries: Vec<u8>,
    notes: Notes,
}

impl Unsent {
    fn new(from: Offset) -> Self {
        Self { from, entries: Vec::new(), notes: Notes::default() }
    }
}

pub struct Feeder {
    lane: LaneId,
    upto: Offset,
    /// For each number of shards in use at the site, every shard's entries.
    layouts: BTreeMap<u16, Vec<Unsent>>,
    revision: u64,
    bytes: usize,
    dirty: bool,
}

impl Feeder {
    pub fn new(lane: LaneId) -> Self {
        Self { lane, upto: 0, layouts: BTreeMap::new(), revision: 0, bytes: 0, dirty: false }
    }

    pub fn is_dirty(&self) -> bool {
        self.dirty
    }

    pub fn is_urgent(&self) -> bool {
        self.bytes > URGENT
    }

    pub fn upto(&self) -> Offset {
        self.upto
    }

    /// Takes in the next sealed batch.
    pub fn record(&mut self, cx: &Context, index: &BatchIndex<'_>, end: Offset) {
        self.take_in(cx, entry::of_batch(index, end), end);
    }

    /// Takes in all entries up to `end`, from [`Self::upto`] or before. Some may have come ahead of their data.
    pub fn take_in<'a>(&mut self, cx: &Context, entries: impl Iterator<Item = Entry<'a>>, end: Offset) {
        let from = self.upto;
        if end <= from {
            return;
        }
        if std::mem::replace(&mut self.revision, cx.directory().revision) != cx.directory().revision {
            let in_use: Vec<_> =
                cx.directory().shards().map(|shard| shard.of).chain([cx.site().shards]).collect();
            self.layouts.retain(|of, _| in_use.contains(of));
            for of in in_use {
                let empty = |_| Unsent::new(self.upto);
                self.layouts.entry(of).or_insert_with(|| (0..of).map(empty).collect());
            }
        }
        for entry in entries.filter(|entry| entry.end > from) {
            let hash = entry.hash();
            for (&of, shards) in &mut self.layouts {
                let shard = ShardId::owning(hash, of);
                if of > FEW_SHARDS {
                    for folder in Folder::all_above(entry.container, entry.path) {
                        shards[usize::from(folder.owner(of).number)].notes.add(folder, shard);
                    }
                }
                let entries = &mut shards[usize::from(shard.number)].entries;
                let before = entries.len();
                entry.encode_into(entries);
                self.bytes += entries.len() - before;
            }
        }
        (self.upto, self.dirty) = (end, true);
    }

    /// Replicas pull what this leaves out.
    pub fn skip_to(&mut self, offset: Offset) {
        if offset > self.upto {
            *self = Self { upto: offset, ..Self::new(self.lane) };
        }
    }

    pub fn take_all(&mut self, feeds: &mut Vec<Feed>) {
        if std::mem::take(&mut self.dirty) {
            self.bytes = 0;
            let shards: Vec<_> = self.layouts.keys().flat_map(|&of| ShardId::all(of)).collect();
            feeds.extend(shards.into_iter().filter_map(|shard| self.take(shard, Offset::MAX)));
        }
    }

    /// Takes one shard's entries, unless it has already been sent all up to `needed`.
    pub fn take(&mut self, shard: ShardId, needed: Offset) -> Option<Feed> {
        let unsent = &mut self.layouts.get_mut(&shard.of)?[usize::from(shard.number)];
        (unsent.from < self.upto.min(needed)).then(|| {
            let Unsent { from, mut entries, notes } = std::mem::replace(unsent, Unsent::new(self.upto));
            if shard.of > FEW_SHARDS {
                notes.encode_into(from, &mut entries);
            }
            Feed {
                shard,
                lane: self.lane,
                range: from..self.upto,
                entries: entries.into(),
                is_emptied: false,
            }
        })
    }
}
