//! The end of a stat. A path is a directory if anything exists below it, even if a file has been put there, and
//! only all shards together can say that. They are asked if the path's own shard has a hint.

use plait_model::query::{Ask, Detail, Found, Query, Stat};
use plait_model::{Path, ShardId};
use plait_protocol::wire::client::{Read, Value};

use super::{Reading, Step, file_of, listings};

impl Reading {
    pub(super) fn conclude_stat(&mut self, found: Vec<Option<Found>>) -> Step {
        let Read::Stat(paths) = &self.read else { unreachable!("only a stat concludes this way") };
        if let Some((mut stats, probed)) = self.probing.take() {
            let mut unsure = Vec::new();
            let mut asks = Vec::new();
            for (at, pages) in probed.into_iter().zip(found.chunks(self.shards.into())) {
                let pages = listings(pages.iter().cloned());
                if !pages.is_empty() {
                    let implicit = || Stat::implicit_dir(paths[at].clone());
                    stats[at] = Some(stats[at].take().map_or_else(implicit, Stat::hidden_by_dir));
                } else if let Some(after) = pages.until().cloned() {
                    // A shard ran out of time among deleted files.
                    unsure.push(at);
                    asks.extend(self.probe(&paths[at], Some(after)));
                }
            }
            return self.probe_or_finish(stats, unsure, asks);
        }
        let hinted = |at: &usize| match &found[*at] {
            Some(Found::File { file, hinted: true }) => file.as_ref().is_none_or(|file| !file.stat.is_dir()),
            _ => false,
        };
        let unsure: Vec<_> = (0..paths.len()).filter(hinted).collect();
        let asks = unsure.iter().flat_map(|&at| self.probe(&paths[at], None)).collect();
        let stat = |(found, path): (_, &Path)| match path.is_root() {
            true => Some(Stat::implicit_dir(Path::default())),
            false => file_of(found).map(|file| file.stat),
        };
        let stats = found.into_iter().zip(paths).map(stat).collect();
        self.probe_or_finish(stats, unsure, asks)
    }

    fn probe(&self, dir: &Path, after: Option<Path>) -> impl Iterator<Item = (ShardId, Ask)> + use<> {
        self.everyone(Query::List {
            dir: dir.clone(),
            recursive: true,
            after,
            limit: 1,
            detail: Detail::Stat,
        })
    }

    fn probe_or_finish(
        &mut self,
        stats: Vec<Option<Stat>>,
        unsure: Vec<usize>,
        asks: Vec<(ShardId, Ask)>,
    ) -> Step {
        if unsure.is_empty() {
            return Step::Done(Ok(Value::Stats(stats)));
        }
        self.probing = Some((stats, unsure));
        self.ask(asks)
    }
}
