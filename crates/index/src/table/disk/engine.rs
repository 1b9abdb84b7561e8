//! Moves rows from the write buffer into runs, and from small runs into large ones.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use plait_model::{LaneId, Offset};

use super::buffer::Buffer;
use super::checkpoint::Checkpoint;
use super::filter::Probe;
use super::merge::{Merge, Source};
use super::run::{Prober, Run, RunFolder};
use crate::error::{Error, Result};
use crate::table::{END, Frontier, Latest, Progress, Rows, Sieve, progress};
use crate::tuning::Tuning;

/// Runs are merged when this many are within this factor in size.
const FAN_IN: usize = 4;
/// With this many runs, flushes wait for the merge that is under way.
const MOST_RUNS: usize = 48;
const RETRY_FLUSH: Duration = Duration::from_millis(250);
const RETRY_MERGE: Duration = Duration::from_secs(10);

/// Where the rows are. Each is in at least one of these at every moment.
#[derive(Clone, Default)]
struct Layers {
    buffer: Arc<Buffer>,
    sealed: Option<Arc<Buffer>>,
    runs: Vec<Arc<Run>>,
}

#[derive(Default)]
struct Control {
    frontier: Frontier,
    /// When to seal, if the frontier has moved since the last time.
    seal_at: Option<Instant>,
    /// The frontier that the sealed buffer completes.
    sealed: Option<Frontier>,
    /// Why the last flush failed, until one succeeds.
    flush_failure: Option<Error>,
    /// Damage that background work found, or its failed write. It is never cleared.
    damage: Option<Error>,
    merging: bool,
    stopping: bool,
}

/// Locks are taken in the order of the fields.
pub struct Engine {
    stored: Mutex<Checkpoint>,
    control: Mutex<Control>,
    layers: RwLock<Arc<Layers>>,
    /// Signals any change to `control` or to the runs that a thread may wait for.
    changed: Condvar,
    pub(super) run_folder: RunFolder,
    tuning: Tuning,
}

impl Engine {
    pub fn recover(dir: PathBuf, tuning: Tuning) -> Result<(Self, Frontier)> {
        let run_folder = RunFolder::new(dir, tuning.file_bytes);
        let stored = Checkpoint::recover(&run_folder)?;
        let frontier = stored.frontier.clone();
        let engine = Self {
            control: Mutex::new(Control { frontier: frontier.clone(), ..Control::default() }),
            layers: RwLock::new(Arc::new(Layers { runs: stored.runs.clone(), ..Layers::default() })),
            stored: Mutex::new(stored),
            changed: Condvar::new(),
            run_folder,
            tuning,
        };
        Ok((engine, frontier))
    }

    fn layers(&self) -> Arc<Layers> {
        self.layers.read().clone()
    }

    pub fn stored_bytes(&self) -> u64 {
        let layers = self.layers();
        let buffers = layers.sealed.iter().chain([&layers.buffer]).map(|buffer| buffer.weight() as u64);
        buffers.chain(layers.runs.iter().map(|run| run.bytes())).sum()
    }

    pub fn scan(&self, from: &[u8], to: &[u8], name: Option<&[u8]>) -> Result<Merge> {
        let (layers, name) = (self.layers(), name.map(Probe::new));
        let mut sources = Vec::new();
        for buffer in layers.sealed.iter().chain([&layers.buffer]) {
            buffer.seek(from, to, name, &mut sources);
        }
        for run in &layers.runs {
            sources.extend(self.run_folder.seek(run, from, name)?.map(Source::Run));
        }
        Merge::new(sources, to)
    }

    pub fn written_after(&self, since: Progress) -> Result<Latest<'_>> {
        let layers = self.layers();
        let (new, old): (Vec<_>, Vec<_>) = layers.runs.iter().cloned().partition(|run| run.progress > since);
        let mut sources = new.iter().map(|run| run.read_through().map(Source::Run)).collect::<Result<_>>()?;
        for buffer in layers.sealed.iter().chain([&layers.buffer]) {
            buffer.seek(&[], END, None, &mut sources);
        }
        let mut old: Vec<_> = old.into_iter().map(Prober::new).collect();
        let elsewhere = move |name: &[u8]| {
            let probe = Probe::new(name);
            old.iter_mut().try_fold(false, |found, run| Ok(found || run.may_have(name, probe)?))
        };
        Ok(Latest { rows: Box::new(Merge::new(sources, END)?), elsewhere: Box::new(elsewhere) })
    }

    pub fn is_ready_for(&self, rows: usize, bytes: usize) -> bool {
        self.control.try_lock().is_some_and(|control| control.damage.is_none())
            && self.layers().buffer.is_ready_for(rows, bytes, self.tuning.buffer_bytes)
    }

    pub fn write(&self, rows: &Rows, lane: LaneId, to: Offset) -> Result<()> {
        let mut control = self.control.lock();
        loop {
            if let Some(damage) = &control.damage {
                return Err(damage.repeat());
            } else if rows.len() == 0 || self.layers().buffer.weight() < self.tuning.buffer_bytes {
                break;
            } else if control.sealed.is_none() {
                self.seal(&mut control);
            } else if let Some(failure) = &control.flush_failure {
                return Err(failure.repeat());
            } else {
                self.changed.wait(&mut control);
            }
        }
        if rows.len() > 0 {
            self.layers().buffer.insert(rows, self.tuning.buffer_bytes);
        }
        control.frontier.insert(lane, to);
        if control.seal_at.is_none() {
            // Replicas are fed at the same moments, and would otherwise all write at once.
            control.seal_at =
                Some(Instant::now() + self.tuning.checkpoint_every.mul_f64(rand::random_range(0.5..1.0)));
            self.changed.notify_all();
        }
        Ok(())
    }

    fn seal(&self, control: &mut Control) {
        let mut layers = self.layers.write();
        let layers = Arc::make_mut(&mut layers);
        layers.sealed = Some(std::mem::take(&mut layers.buffer));
        control.sealed = Some(control.frontier.clone());
        control.seal_at = None;
        self.changed.notify_all();
    }

    pub fn stop(&self) {
        self.control.lock().stopping = true;
        self.changed.notify_all();
    }

    /// Runs a worker. If it panics, writers hear of it rather than wait for it.
    pub fn guard(&self, work: fn(&Self)) {
        if catch_unwind(AssertUnwindSafe(|| work(self))).is_err() {
            self.control.lock().damage = Some(Error::Damaged("its background work panicked".into()));
            self.changed.notify_all();
        }
    }

    pub fn flush_until_stopped(&self) {
        let mut control = self.control.lock();
        while control.damage.is_none() {
            let crowded = control.merging && self.layers().runs.len() >= MOST_RUNS;
            match (control.sealed.clone(), control.seal_at) {
                (Some(frontier), _) if control.stopping || !crowded => {
                    let failure = MutexGuard::unlocked(&mut control, || self.flush(frontier)).err();
                    if let Some(error) = failure.as_ref().filter(|_| control.flush_failure.is_none()) {
                        tracing::warn!(dir = ?self.run_folder.dir, %error, "the index cannot make a checkpoint");
                    }
                    if let Some(error @ Error::Broken(_)) = &failure {
                        control.damage = Some(error.repeat());
                    }
                    control.flush_failure = failure;
                    self.changed.notify_all();
                    if control.flush_failure.is_none() {
                        control.sealed = None;
                    } else if control.stopping {
                        return;
                    } else {
                        self.changed.wait_for(&mut control, RETRY_FLUSH);
                    }
                }
                (None, Some(due)) if control.stopping || due <= Instant::now() => self.seal(&mut control),
                (None, Some(due)) => _ = self.changed.wait_until(&mut control, due),
                _ if control.stopping => return,
                _ => self.changed.wait(&mut control),
            }
        }
    }

    fn flush(&self, frontier: Frontier) -> Result<()> {
        let mut sources = Vec::new();
        if let Some(sealed) = &self.layers().sealed {
            sealed.seek(&[], END, None, &mut sources);
        }
        let run = self.run_folder.write(&mut Merge::new(sources, END)?, progress(&frontier), || Ok(true))?;
        self.commit(run, &[], Some(frontier))
    }

    /// Puts a new run in the place of `merged`, or with a `frontier` in that of the sealed buffer:
    /// first on disk, and then for readers.
    fn commit(&self, run: Option<Run>, merged: &[Arc<Run>], frontier: Option<Frontier>) -> Result<()> {
        let run = run.map(Arc::new);
        let remove =
            |runs: &[Arc<Run>]| self.run_folder.remove(runs.iter().flat_map(|run| run.infos()).map(|f| f.id));
        let mut stored = self.stored.lock();
        let mut next = stored.clone();
        next.runs.retain(|run| !merged.iter().any(|old| Arc::ptr_eq(old, run)));
        next.runs.extend(run.clone());
        let is_flush = frontier.is_some();
        next.frontier = frontier.unwrap_or(next.frontier);
        next.save(&self.run_folder).map_err(Error::of_write).inspect_err(|_| remove(run.as_slice()))?;

        let mut layers = self.layers.write();
        let sealed = layers.sealed.clone().filter(|_| !is_flush);
        let new = Layers { buffer: layers.buffer.clone(), sealed, runs: next.runs.clone() };
        // The old buffer is freed after the locks are.
        let _old = std::mem::replace(&mut *layers, Arc::new(new));
        *stored = next;
        drop((layers, stored));
        remove(merged);
        merged.iter().for_each(|run| self.run_folder.forget(run));
        Ok(())
    }

    pub fn merge_until_stopped(&self) {
        let mut control = self.control.lock();
        while !control.stopping && control.damage.is_none() {
            let Some(runs) = next_merge(&self.layers().runs, u64::MAX).filter(|_| !control.merging) else {
                self.changed.wait(&mut control);
                continue;
            };
            control.merging = true;
            let outcome = MutexGuard::unlocked(&mut control, move || self.merge(&runs, None));
            control.merging = false;
            self.changed.notify_all();
            match outcome {
                Ok(()) => {}
                Err(error @ (Error::Damaged(_) | Error::Broken(_))) => control.damage = Some(error),
                Err(error) => {
                    tracing::warn!(dir = ?self.run_folder.dir, %error, "the index puts off a merge");
                    self.changed.wait_while_for(&mut control, |control| !control.stopping, RETRY_MERGE);
                }
            }
        }
    }

    /// Returns once all rows that were written before are in runs.
    fn empty_buffers(&self) -> Result<()> {
        let (mut control, last) = (self.control.lock(), self.layers().buffer.clone());
        while let layers = self.layers()
            && layers.sealed.iter().chain([&layers.buffer]).any(|buffer| Arc::ptr_eq(buffer, &last))
        {
            if let Some(failure) = control.damage.as_ref().or(control.flush_failure.as_ref()) {
                return Err(failure.repeat());
            } else if control.sealed.is_none() {
                self.seal(&mut control);
            }
            self.changed.wait(&mut control);
        }
        Ok(())
    }

    /// Merges all rows into one run, through `sieve`. A new row can be the reason to keep an old one.
    pub fn prune(&self, sieve: Sieve) -> Result<()> {
        self.empty_buffers()?;
        let mut control = self.control.lock();
        self.changed.wait_while(&mut control, |control| control.merging && control.damage.is_none());
        control.merging = true;
        let runs = self.layers().runs.clone();
        let outcome = MutexGuard::unlocked(&mut control, || self.merge(&runs, Some(sieve)));
        control.merging = false;
        self.changed.notify_all();
        outcome
    }

    fn merge(&self, runs: &[Arc<Run>], sieve: Option<Sieve>) -> Result<()> {
        // A merge that cannot fit would fill the disk under the lanes before it failed.
        let disk = rustix::fs::statvfs(&self.run_folder.dir).map_err(std::io::Error::from)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) / 2 < runs.iter().map(|run| run.bytes()).sum() {
            return Err(Error::NoRoom);
        }
        let sources = runs.iter().map(|run| run.read_through().map(Source::Run)).collect::<Result<_>>()?;
        let smallest = runs.iter().map(|run| run.bytes()).min().unwrap_or(0);
        // A large merge takes minutes. Between its files it merges the smaller runs that came meanwhile.
        let go_on = || {
            while !self.control.lock().stopping {
                let Some(smaller) = next_merge(&self.layers().runs, smallest) else { return Ok(true) };
                self.merge(&smaller, None)?;
                let _control = self.control.lock();
                self.changed.notify_all();
            }
            Ok(false)
        };
        let mut rows = Merge::new(sources, END)?;
        let progress = runs.iter().map(|run| run.progress).max().unwrap_or(0);
        let written = match sieve {
            Some(sieve) => self.run_folder.write(&mut sieve.over(rows), progress, go_on),
            None => self.run_folder.write(&mut rows, progress, go_on),
        };
        match written? {
            Some(run) => self.commit(Some(run), runs, None),
            None => Ok(()),
        }
    }
}

/// The smallest runs of which there are enough of one size, among those under `below` bytes.
fn next_merge(runs: &[Arc<Run>], below: u64) -> Option<Vec<Arc<Run>>> {
    let mut tiers: BTreeMap<Option<u32>, Vec<Arc<Run>>> = BTreeMap::new();
    for run in runs.iter().filter(|run| run.bytes() < below) {
        tiers.entry((run.bytes() >> 20).checked_ilog(FAN_IN as u64)).or_default().push(run.clone());
    }
    tiers.into_values().find(|tier| tier.len() >= FAN_IN)
}
