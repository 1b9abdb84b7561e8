//! Whom a watch asks: only the shards that its share touches, and of many only those with news of its folder.

use plait_model::ShardId;
use plait_model::activity::{FEW_SHARDS, Folder, ShardSet};
use plait_model::query::{Ask, Query};
use plait_protocol::wire::client::Read;

use super::{Reading, part_of_page};

impl Reading {
    pub(super) fn watched_shards(&self, shards: u16) -> impl Iterator<Item = ShardId> + use<> {
        let share = if let Read::Changes { share, .. } = self.read { share } else { None };
        ShardId::all(shards).filter(move |&shard| share.is_none_or(|share| share.touches(shard)))
    }

    pub(super) fn first_asks_of_watch(&self) -> Vec<(ShardId, Ask)> {
        let watched: Vec<_> = self.watched_shards(self.shards).collect();
        match &self.read {
            Read::Changes { dir, since: Some(_), .. } if watched.len() > FEW_SHARDS.into() => {
                let mut among = ShardSet::default();
                watched.into_iter().for_each(|shard| among.add(shard.into()));
                let query = Query::Activity { dir: dir.clone(), among };
                vec![(self.owner_of_folder(dir.as_bytes()), Ask { container: self.container.clone(), query })]
            }
            _ => self.asks_for_changes(watched),
        }
    }

    fn owner_of_folder(&self, dir: &[u8]) -> ShardId {
        Folder::of(self.container.as_str(), dir).owner(self.shards)
    }

    /// What follows from the answer about the folder's activity.
    pub(super) fn asks_for_news(&self, mut news: ShardSet, itself: bool) -> Vec<(ShardId, Ask)> {
        if let (Read::Changes { dir, .. }, true) = (&self.read, itself) {
            news.add(self.owner_of_folder(dir.as_bytes()).into());
        }
        self.asks_for_changes(self.watched_shards(self.shards).filter(|&it| news.covers(it.into())).collect())
    }

    fn asks_for_changes(&self, shards: Vec<ShardId>) -> Vec<(ShardId, Ask)> {
        let Read::Changes { dir, share, gaps, after, .. } = &self.read else { return Vec::new() };
        let limit = part_of_page(u32::MAX, shards.len());
        let query = Query::Changes {
            dir: dir.clone(),
            share: *share,
            gaps: gaps.clone(),
            after: after.clone(),
            limit,
        };
        let ask = Ask { container: self.container.clone(), query };
        shards.into_iter().map(|shard| (shard, ask.clone())).collect()
    }
}
