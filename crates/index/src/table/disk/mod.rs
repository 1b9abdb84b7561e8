//! A table on disk: a write buffer and sorted runs that are merged by size. It has no log, because
//! whatever a checkpoint lacks is read from the lanes again.

mod buffer;
mod checkpoint;
mod engine;
mod file;
mod filter;
mod merge;
mod pack;
mod run;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use plait_model::{LaneId, Offset};

use self::engine::Engine;
use super::{Frontier, Latest, Progress, Rows, Scan, Sieve, Table};
use crate::error::Result;
use crate::priority;
use crate::tuning::Tuning;

pub struct DiskTable {
    engine: Arc<Engine>,
    workers: Vec<JoinHandle<()>>,
}

impl DiskTable {
    pub fn open(dir: &Path, tuning: Tuning) -> Result<(Self, Frontier)> {
        std::fs::create_dir_all(dir)?;
        let (engine, frontier) = Engine::recover(std::path::absolute(dir)?, tuning)?;
        let mut table = Self { engine: Arc::new(engine), workers: Vec::new() };
        table.start("index-flush", Engine::flush_until_stopped)?;
        table.start("index-merge", Engine::merge_until_stopped)?;
        Ok((table, frontier))
    }

    fn start(&mut self, name: &str, work: fn(&Engine)) -> Result<()> {
        let engine = self.engine.clone();
        self.workers.push(thread::Builder::new().name(name.into()).spawn(move || {
            priority::give_way();
            engine.guard(work);
        })?);
        Ok(())
    }
}

impl Drop for DiskTable {
    fn drop(&mut self) {
        self.engine.stop();
        for worker in self.workers.drain(..) {
            // `Engine::guard` has caught and reported any panic.
            let _ = worker.join();
        }
    }
}

impl Table for DiskTable {
    fn write(&self, rows: &Rows, lane: LaneId, to: Offset) -> Result<()> {
        self.engine.write(rows, lane, to)
    }

    fn is_ready_for(&self, rows: usize, bytes: usize) -> bool {
        self.engine.is_ready_for(rows, bytes)
    }

    fn stored_bytes(&self) -> u64 {
        self.engine.stored_bytes()
    }

    fn scan(&self, from: &[u8], to: &[u8], name: Option<&[u8]>) -> Result<Box<dyn Scan + '_>> {
        Ok(Box::new(self.engine.scan(from, to, name)?))
    }

    fn written_after(&self, since: Progress) -> Result<Latest<'_>> {
        self.engine.written_after(since)
    }

    fn prune(&self, sieve: Sieve) -> Result<()> {
        self.engine.prune(sieve)
    }
}
