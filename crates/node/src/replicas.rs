//! Runs the node's index replicas: a thread for each that opens it and applies entries, in order.
//! Waking it costs more than a few entries do, so those are applied on the spot while it has nothing to do.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use plait_core::{IndexJob, IndexOutcome, Input};
use plait_index::{Error, Replica};
use plait_model::{Container, ShardId};

use crate::shared::Shared;

const RETRY_AFTER: Duration = Duration::from_millis(200);
const COUNT_EVERY: Duration = Duration::from_millis(50);
/// How often a replica hears of the published cut, and saves what it has made of that.
const TELL_EVERY: Duration = Duration::from_millis(200);
const SAVE_EVERY: Duration = Duration::from_secs(5);

/// Look-ups hold it for reading, so that none is under way when the replica's files are deleted.
pub type Slot = Arc<RwLock<Option<Replica>>>;

struct Worker {
    slot: Slot,
    jobs: mpsc::Sender<IndexJob>,
    /// The jobs whose outcomes the node has yet to hear.
    unfinished: Arc<AtomicUsize>,
    thread: JoinHandle<()>,
}

impl Worker {
    fn can_be_spared(&self, job: &IndexJob) -> bool {
        let IndexJob::Apply(runs) = job else { return false };
        let bytes = runs.iter().map(|(_, _, entries)| entries.len()).sum();
        let is_prompt = |slot: &Option<Replica>| slot.as_ref().is_some_and(|it| it.applies_promptly(bytes));
        self.unfinished.load(SeqCst) == 0 && self.slot.try_read().is_some_and(|slot| is_prompt(&slot))
    }
}

#[allow(clippy::large_enum_variant, reason = "a box would cost each prompt job an allocation")]
pub enum Submitted {
    Queued,
    /// The node must hear of it before it gives the next job.
    Done(Input),
    /// A look-up or a survey, for the caller to run.
    Returned(Lookup),
}

pub struct Replicas {
    dir: PathBuf,
    workers: BTreeMap<ShardId, Worker>,
}

/// The replicas that an earlier process left in `dir`.
pub fn found_in(dir: &Path) -> Vec<ShardId> {
    let parse = |entry: std::fs::DirEntry| entry.file_name().to_str()?.parse().ok();
    std::fs::read_dir(dir).into_iter().flatten().flatten().filter_map(parse).collect()
}

/// Keeps telling the store how much of its space limit the replicas take.
pub async fn count_space(shared: Arc<Shared>) {
    loop {
        let bytes = |(_, slot): &(_, Slot)| Some(slot.try_read()?.as_ref().map_or(0, Replica::stored_bytes));
        if let Some(bytes) = shared.index_slots().iter().map(bytes).sum() {
            shared.store.count_index(bytes);
        }
        tokio::time::sleep(COUNT_EVERY).await;
    }
}

impl Replicas {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, workers: BTreeMap::new() }
    }

    pub fn submit(&mut self, shared: &Arc<Shared>, shard: ShardId, job: IndexJob) -> Submitted {
        let worker = self.workers.entry(shard).or_insert_with(|| {
            let ((jobs, queue), slot) = (mpsc::channel(), Slot::default());
            let (shared, dir, theirs) = (shared.clone(), self.dir.join(shard.to_string()), slot.clone());
            let unfinished = Arc::new(AtomicUsize::new(0));
            let left = unfinished.clone();
            let work = move || {
                let mut folder = Folder { dir, is_sound: false };
                let (mut told, mut saved) = (Instant::now(), Instant::now());
                loop {
                    match queue.recv_timeout(TELL_EVERY.saturating_sub(told.elapsed())) {
                        Ok(job) => {
                            let outcome = folder.run(&shared, &theirs, job);
                            shared.handle(outcome.map(|outcome| Input::Index(shard, outcome)));
                            left.fetch_sub(1, SeqCst);
                        }
                        Err(mpsc::RecvTimeoutError::Timeout) => {}
                        Err(mpsc::RecvTimeoutError::Disconnected) => break,
                    }
                    if told.elapsed() >= TELL_EVERY {
                        told = Instant::now();
                        let replica = theirs.read();
                        replica.iter().for_each(|replica| tell_published(&shared, replica));
                        if saved.elapsed() >= SAVE_EVERY {
                            saved = told;
                            // If that fails, a restart only moves more ctimes.
                            replica.iter().for_each(|replica| _ = replica.arrivals().save());
                        }
                    }
                }
                theirs.write().take();
            };
            let thread = thread::Builder::new()
                .name("plait-index".into())
                .spawn(work)
                .expect("a thread can be started");
            Worker { slot, jobs, unfinished, thread }
        });
        if matches!(job, IndexJob::Answer { .. } | IndexJob::Survey { .. }) {
            return Submitted::Returned(Lookup { shard, slot: worker.slot.clone(), job });
        } else if worker.can_be_spared(&job) {
            return Submitted::Done(run_here(shard, &worker.slot, job));
        }
        worker.unfinished.fetch_add(1, SeqCst);
        drop(worker.jobs.send(job));
        Submitted::Queued
    }

    pub fn slots(&self) -> Vec<(ShardId, Slot)> {
        self.workers.iter().map(|(&shard, worker)| (shard, worker.slot.clone())).collect()
    }

    /// The threads end once they have closed their replicas.
    pub fn close_all(&mut self) -> Vec<JoinHandle<()>> {
        std::mem::take(&mut self.workers).into_values().map(|worker| worker.thread).collect()
    }
}

pub struct Lookup {
    shard: ShardId,
    slot: Slot,
    job: IndexJob,
}

impl Lookup {
    /// `None` if it takes a thread that can wait, or fails.
    pub fn run_promptly(&self) -> Option<Input> {
        let IndexJob::Answer { asker, view, topology, asks, .. } = &self.job else { return None };
        let answers = self.slot.try_read()?.as_ref()?.answer_promptly(view, &topology.lost, asks).ok()?;
        Some(Input::Index(self.shard, IndexOutcome::Answered { asker: *asker, answers: Some(answers) }))
    }

    /// Whose turn it takes; `None` for a survey.
    pub fn container(&self) -> Option<Container> {
        let IndexJob::Answer { asks, .. } = &self.job else { return None };
        asks.first().map(|ask| ask.container.clone())
    }

    pub fn run(self) -> Input {
        run_here(self.shard, &self.slot, self.job)
    }
}

/// A replica's files, which its own thread opens and deletes.
struct Folder {
    dir: PathBuf,
    /// It failed to open only for lack of room, so the close that follows leaves it for the next attempt.
    is_sound: bool,
}

impl Folder {
    fn run(&mut self, shared: &Shared, slot: &Slot, job: IndexJob) -> Option<IndexOutcome> {
        let opens = matches!(job, IndexJob::Open);
        let result = match job {
            IndexJob::Open => Replica::open(&self.dir)
                .inspect(|replica| tell_published(shared, replica))
                .map(|replica| Some(IndexOutcome::Opened(slot.write().insert(replica).frontier()))),
            IndexJob::Close => {
                drop(slot.write().take());
                if !std::mem::take(&mut self.is_sound) {
                    drop(std::fs::remove_dir_all(&self.dir));
                }
                return Some(IndexOutcome::Closed);
            }
            job => run(slot, job),
        };
        if matches!(result, Err(Error::NoRoom)) {
            self.is_sound = opens;
            shared.store.make_room();
            thread::sleep(RETRY_AFTER);
        } else if let Err(error @ Error::Broken(_)) = &result {
            shared.store.take_out_of_service(error.to_string());
        }
        outcome_of(slot, result)
    }
}

fn tell_published(shared: &Shared, replica: &Replica) {
    let (cut, now) = shared.published();
    replica.arrivals().note_published(shared.me.site, &cut, now);
}

/// For a job that neither opens nor closes the replica.
fn run_here(shard: ShardId, slot: &Slot, job: IndexJob) -> Input {
    Input::Index(shard, outcome_of(slot, run(slot, job)).unwrap_or(IndexOutcome::Failed))
}

fn outcome_of(slot: &Slot, result: Result<Option<IndexOutcome>, Error>) -> Option<IndexOutcome> {
    result.unwrap_or_else(|error| match (&error, &*slot.read()) {
        (Error::NoRoom, Some(replica)) => Some(IndexOutcome::Opened(replica.frontier())),
        _ => {
            tracing::warn!(%error, "an index replica failed");
            Some(IndexOutcome::Failed)
        }
    })
}

/// `None` if the job needs an open replica, and there is none. Only `Apply` fails for lack of room.
fn run(slot: &Slot, job: IndexJob) -> Result<Option<IndexOutcome>, Error> {
    let outcome = match job {
        IndexJob::Open | IndexJob::Close => unreachable!("the folder opens and closes a replica"),
        IndexJob::Apply(runs) => {
            let replica = slot.read();
            let Some(replica) = replica.as_ref() else { return Ok(None) };
            let mut reached = Vec::with_capacity(runs.len());
            for (lane, to, entries) in runs {
                replica.apply(lane, to, &entries)?;
                reached.push((lane, to));
            }
            IndexOutcome::Applied(reached)
        }
        IndexJob::CheckLosses(topology) => {
            slot.read().iter().try_for_each(|replica| replica.check_losses(&topology.lost))?;
            return Ok(None);
        }
        IndexJob::Answer { asker, view, since, topology, asks } => {
            let replica = slot.try_read();
            let replica = replica.as_ref().and_then(|replica| replica.as_ref());
            let answers =
                replica.map(|replica| replica.answer(&view, since.as_deref(), &topology.lost, &asks));
            let answers = answers
                .filter(|answers| !matches!(answers, Err(Error::Behind | Error::Expired | Error::NoRoom)));
            IndexOutcome::Answered { asker, answers: answers.transpose()? }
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
            let found = slot.try_read().and_then(|replica| replica.as_ref().map(survey));
            let found = found.filter(|found| !matches!(found, Err(Error::NoRoom)));
            IndexOutcome::Surveyed { id, found: found.transpose()?.flatten() }
        }
    };
    Ok(Some(outcome))
}
