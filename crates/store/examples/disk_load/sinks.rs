//! Ways to make a batch durable.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, mpsc};
use std::{mem, num::NonZero, path::Path};

use anyhow::{Result, bail};
use parking_lot::{Condvar, Mutex, MutexGuard};
use plait_model::batch::Batch;
use plait_model::disk::{Job, Outcome};
use plait_model::{NodeId, SiteId};
use plait_store::{Options, Owner, Store};
use rustix::fs::{Advice, FallocateFlags, OFlags};

const PAGE: usize = 4096;
const DROP: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Layout {
    /// No disk: the cost of making the load.
    Nothing,
    /// The real store.
    Store,
    /// A file for each lane; append and fdatasync.
    Append,
    /// The same, dropping synced pages from the cache.
    Dropped,
    /// Like `append`, in space from fallocate.
    Allocated,
    /// Like `append`, over bytes written before the clock starts, as in a recycled file.
    Recycled,
    /// O_DIRECT and O_DSYNC, appending.
    Direct,
    DirectAllocated,
    DirectRecycled,
    /// One file for each node; its lanes share each append and fdatasync.
    Journal,
    JournalDirect,
}

pub trait Sink: Send {
    /// Returns once `batch` is durable.
    fn store(&mut self, batch: Batch) -> Result<()>;
}

impl Layout {
    /// A sink for each lane of one node.
    pub fn open(self, dir: &Path, lanes: usize, lane_bytes: u64) -> Result<Vec<Box<dyn Sink>>> {
        let file = |number: usize| Log::create(&dir.join(number.to_string()), self, lane_bytes);
        match self {
            Layout::Nothing => Ok((0..lanes).map(|_| Box::new(()) as _).collect()),
            Layout::Store => open_store(dir, lanes),
            Layout::Journal | Layout::JournalDirect => {
                let queue = Queue { batches: Vec::new(), log: Some(file(0)?), commits: 0 };
                let journal = Arc::new(Journal { state: Mutex::new(queue), committed: Condvar::new() });
                Ok((0..lanes).map(|_| Box::new(journal.clone()) as _).collect())
            }
            _ => (0..lanes).map(|lane| Ok(Box::new(file(lane)?) as _)).collect(),
        }
    }
}

fn open_store(dir: &Path, lanes: usize) -> Result<Vec<Box<dyn Sink>>> {
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..lanes).map(|_| mpsc::channel()).unzip();
    let report = move |outcome| match outcome {
        Outcome::Synced { lane, .. } => _ = senders[lane.0 as usize].send(Ok(())),
        Outcome::Space { .. } | Outcome::Scraps(_) => {}
        other => senders.iter().for_each(|sender| _ = sender.send(Err(format!("{other:?}")))),
    };
    let owner =
        Owner { node: NodeId { site: SiteId(0), number: 0 }, cluster: "load".into(), aliases: Vec::new() };
    let store = Arc::new(Store::open(dir, &owner, Options::default(), report)?.0);
    Ok(receivers
        .into_iter()
        .map(|reports| Box::new(StoreLane { store: store.clone(), reports }) as _)
        .collect())
}

impl Sink for () {
    fn store(&mut self, _: Batch) -> Result<()> {
        Ok(())
    }
}

struct StoreLane {
    store: Arc<Store>,
    reports: mpsc::Receiver<Result<(), String>>,
}

impl Sink for StoreLane {
    fn store(&mut self, batch: Batch) -> Result<()> {
        self.store.submit(Job::Write { batches: vec![batch] });
        if let Err(outcome) = self.reports.recv()? {
            bail!("the store reported {outcome}");
        }
        Ok(())
    }
}

struct Log {
    file: File,
    len: u64,
    /// How far the cache has been dropped, if it is.
    dropped: Option<u64>,
    /// For direct writes: an aligned part of it starts with the file's last partial page.
    staging: Option<Vec<u8>>,
}

impl Log {
    fn create(path: &Path, layout: Layout, bytes: u64) -> Result<Self> {
        use Layout::*;
        let mut file = File::create(path)?;
        if let Allocated | DirectAllocated = layout {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes)?;
        }
        if let Recycled | DirectRecycled = layout {
            let old = vec![1; 1 << 20];
            (0..bytes).step_by(old.len()).try_for_each(|at| file.write_all_at(&old, at))?;
        }
        file.sync_all()?;
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
        let direct = matches!(layout, Direct | DirectAllocated | DirectRecycled | JournalDirect);
        if direct {
            file = File::options()
                .write(true)
                .custom_flags((OFlags::DIRECT | OFlags::DSYNC).bits() as i32)
                .open(path)?;
        }
        Ok(Self {
            file,
            len: 0,
            dropped: matches!(layout, Dropped).then_some(0),
            staging: direct.then(|| vec![0; 32 << 20]),
        })
    }

    fn append(&mut self, batches: &[Batch]) -> Result<()> {
        let Some(staging) = &mut self.staging else {
            for batch in batches {
                self.file.write_all_at(&batch.bytes, self.len)?;
                self.len += batch.bytes.len() as u64;
            }
            self.file.sync_data()?;
            if let Some(dropped) = self.dropped.as_mut().filter(|dropped| **dropped + 2 * DROP <= self.len) {
                *dropped += DROP;
                rustix::fs::fadvise(&self.file, 0, NonZero::new(*dropped), Advice::DontNeed)?;
            }
            return Ok(());
        };
        let skip = staging.as_ptr().align_offset(PAGE);
        let (staging, mut filled) = (&mut staging[skip..], self.len as usize % PAGE);
        let position = self.len - filled as u64;
        for batch in batches {
            staging[filled..][..batch.bytes.len()].copy_from_slice(&batch.bytes);
            filled += batch.bytes.len();
        }
        self.file.write_all_at(&staging[..filled.next_multiple_of(PAGE)], position)?;
        staging.copy_within(filled / PAGE * PAGE..filled, 0);
        self.len = position + filled as u64;
        Ok(())
    }
}

impl Sink for Log {
    fn store(&mut self, batch: Batch) -> Result<()> {
        self.append(&[batch])
    }
}

/// Group commit: whoever finds the log free writes all that is queued, and the rest wait for that.
struct Journal {
    state: Mutex<Queue>,
    committed: Condvar,
}

struct Queue {
    batches: Vec<Batch>,
    /// Absent while it is being written.
    log: Option<Log>,
    commits: u64,
}

impl Sink for Arc<Journal> {
    fn store(&mut self, batch: Batch) -> Result<()> {
        let mut state = self.state.lock();
        state.batches.push(batch);
        let needed = state.commits + if state.log.is_some() { 1 } else { 2 };
        while state.commits < needed {
            let Some(mut log) = state.log.take() else {
                self.committed.wait(&mut state);
                continue;
            };
            let batches = mem::take(&mut state.batches);
            let result = MutexGuard::unlocked(&mut state, || log.append(&batches));
            state.log = Some(log);
            state.commits += 1;
            self.committed.notify_all();
            result?;
        }
        Ok(())
    }
}
