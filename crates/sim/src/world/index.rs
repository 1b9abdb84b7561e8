//! A node's index replicas: the real ones, in memory, which fall back to a checkpoint in a crash.

use std::collections::BTreeMap;

use plait_core::{IndexJob, IndexOutcome};
use plait_index::{Error, Replica};
use plait_model::query::{Answer, Ask};
use plait_model::topology::Lost;
use plait_model::{ShardId, View};

#[derive(Default)]
pub struct Indexes {
    open: BTreeMap<ShardId, Replica>,
    checkpoints: BTreeMap<ShardId, Replica>,
}

impl Indexes {
    /// Closes all replicas, and lists those that have a checkpoint.
    pub fn recover(&mut self) -> Vec<ShardId> {
        self.open.clear();
        self.checkpoints.keys().copied().collect()
    }

    pub fn checkpoint(&mut self) {
        self.checkpoints.extend(self.open.iter().map(|(&shard, replica)| (shard, replica.checkpoint_copy())));
    }

    pub fn damage(&mut self) -> Option<ShardId> {
        self.open.pop_first().map(|(shard, _)| shard)
    }

    pub fn answer(&self, shard: ShardId, view: &View, lost: &[Lost], ask: &Ask) -> Option<Answer> {
        self.open.get(&shard)?.answer_promptly(view, lost, std::slice::from_ref(ask)).ok()?.pop()
    }

    pub fn run(&mut self, shard: ShardId, job: IndexJob, has_room: bool) -> Option<IndexOutcome> {
        Some(match job {
            IndexJob::Open => {
                let replica =
                    self.checkpoints.get(&shard).map_or_else(Replica::in_memory, Replica::checkpoint_copy);
                IndexOutcome::Opened(self.open.entry(shard).insert_entry(replica).get().frontier())
            }
            IndexJob::Apply(_) if !has_room => IndexOutcome::Opened(self.open.get(&shard)?.frontier()),
            IndexJob::Apply(runs) => {
                let replica = self.open.get(&shard)?;
                for (lane, to, entries) in &runs {
                    replica.apply(*lane, *to, entries).expect("the entries are sound");
                }
                IndexOutcome::Applied(runs.into_iter().map(|(lane, to, _)| (lane, to)).collect())
            }
            IndexJob::Answer { asker, view, since, topology, asks } => {
                let answer =
                    |replica: &Replica| replica.answer(&view, since.as_deref(), &topology.lost, &asks);
                match self.open.get(&shard).map(answer).transpose() {
                    Err(Error::Revived) => IndexOutcome::Failed,
                    Err(Error::Behind | Error::Expired) => IndexOutcome::Answered { asker, answers: None },
                    answers => {
                        IndexOutcome::Answered { asker, answers: answers.expect("the replica is sound") }
                    }
                }
            }
            IndexJob::Survey {
                id,
                retained,
                horizon,
                topology,
                listed,
                lacked,
                shown,
                prunes,
                history,
                unfinished,
            } => {
                let survey = |replica: &Replica| {
                    replica.survey_twice(
                        (&retained, shown.as_ref(), &history, &unfinished),
                        &horizon,
                        (&topology.lost, &lacked, &topology.retired_sites()),
                        &listed,
                        prunes,
                    )
                };
                match self.open.get(&shard).map(survey).transpose() {
                    Err(Error::Revived) => IndexOutcome::Failed,
                    found => {
                        IndexOutcome::Surveyed { id, found: found.expect("the replica is sound").flatten() }
                    }
                }
            }
            IndexJob::CheckLosses(topology) => {
                self.open.get(&shard)?.check_losses(&topology.lost).err().map(|_| IndexOutcome::Failed)?
            }
            IndexJob::Close => {
                self.open.remove(&shard);
                self.checkpoints.remove(&shard);
                IndexOutcome::Closed
            }
        })
    }
}
