//! Lets each connection answer small reads from this node's replicas and page cache, without the node's lock.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use plait_core::{FastPath, Local};
use plait_model::query::{Answer, Ask};
use plait_model::topology::Lost;
use plait_model::{Block, ShardId, View};
use plait_store::Store;

use crate::replicas::Slot;

struct Latest {
    fast_path: Arc<FastPath>,
    slots: Vec<(ShardId, Slot)>,
}

#[derive(Default)]
pub struct FastPaths(RwLock<Option<Arc<Latest>>>);

impl FastPaths {
    pub fn renew(&self, fast_path: Arc<FastPath>, slots: Vec<(ShardId, Slot)>) {
        *self.0.write() = Some(Arc::new(Latest { fast_path, slots }));
    }

    /// `None` until the node has had a cut to read at.
    pub fn at_hand<'a>(&self, store: &'a Store) -> Option<AtHand<'a>> {
        self.0.read().clone().map(|latest| AtHand { latest, store })
    }
}

pub struct AtHand<'a> {
    latest: Arc<Latest>,
    store: &'a Store,
}

impl AtHand<'_> {
    pub fn fast_path(&self) -> &FastPath {
        &self.latest.fast_path
    }
}

impl Local for AtHand<'_> {
    /// An error is left for the node to meet again, and act on.
    fn answer(&self, shard: ShardId, view: &View, lost: &[Lost], ask: &Ask) -> Option<Answer> {
        let slot = self.latest.slots.iter().find(|(held, _)| *held == shard)?.1.try_read()?;
        slot.as_ref()?.answer_promptly(view, lost, std::slice::from_ref(ask)).ok()?.pop()
    }

    fn stored(&self, block: &Block) -> Option<Bytes> {
        self.store.cached(block.lane, block.range())
    }
}
