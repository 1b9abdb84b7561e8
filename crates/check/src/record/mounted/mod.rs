//! The workload through a mount, by several programs that make only ordinary system calls.

mod calls;

use std::collections::HashSet;
use std::fmt::Debug;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use rustix::io::Errno;

pub use self::calls::with_parents;
use super::Process;
use super::siblings::Siblings;
use super::writes::new_tree;
use crate::history::{Event, File, Op, Outcome, Read, Round, Scope, Stamp, Step, Tree, Via, Writer};
use crate::layout::{self, CELLS, CONTESTED, DELETED, HEADER, LOGS, MOVED, REGISTERS, SHEETS};
use crate::{Rule, log};

pub const PROGRAMS: u8 = 5;

/// One program.
pub struct Mounted {
    process: Arc<Process>,
    dir: PathBuf,
    rng: StdRng,
    writer: Writer,
    siblings: Siblings,
    round: Round,
    seq: u32,
    /// The logs that it has found, of which none is ever removed.
    logs: HashSet<PathBuf>,
}

/// Whether some fault, or the workload itself, can make a call fail so. `ESTALE` is not among them, since no
/// file is both changed in place and replaced.
fn is_explained(error: &io::Error) -> bool {
    let is_ours = error.kind() == ErrorKind::FileTooLarge;
    is_ours
        || matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NOSPC | Errno::DQUOT | Errno::INTR))
}

impl Mounted {
    pub fn programs(process: &Arc<Process>, dir: &Path, seeds: &mut StdRng) -> Result<Vec<Self>> {
        let siblings = Siblings::default();
        let program = |_| {
            Ok(Self {
                process: process.clone(),
                dir: dir.into(),
                rng: StdRng::from_rng(seeds),
                writer: process.enrol(0, false)?,
                siblings: siblings.clone(),
                round: 0,
                seq: 0,
                logs: HashSet::new(),
            })
        };
        (0..PROGRAMS).map(program).collect()
    }

    pub fn work(mut self, pace: Duration, end: Instant) -> Result<()> {
        while self.process.goes_on(end) {
            let is_rush = self.process.exchange.is_rush();
            let back = !is_rush && self.rng.random_ratio(1, 5);
            self.round = self.process.exchange.round().saturating_sub(back.into());
            self.siblings.begin(&self.process.log, self.writer, self.round)?;
            let hurries = if is_rush { self.read(CONTESTED)? } else { self.act().map(|()| false)? };
            self.siblings.end(&self.process.log, self.writer, self.round)?;
            if !hurries {
                std::thread::sleep(pace);
            }
        }
        Ok(())
    }

    fn act(&mut self) -> Result<()> {
        let file = match self.rng.random_range(0..3) {
            0 => File::Register(self.rng.random_range(..REGISTERS)),
            1 => File::Log(self.rng.random_range(1..LOGS)),
            _ => File::Sheet(self.rng.random_range(..SHEETS)),
        };
        self.read(file)?;
        match self.rng.random_range(0..20) {
            0..5 => {
                self.change(file)?;
                // Reading it again at once goes through the mount's caches.
                self.read(file).map(drop)
            }
            5 => self.rename_tree(),
            6..8 => self.list_logs(),
            _ => Ok(()),
        }
    }

    fn log(&self, event: Event) -> Result<()> {
        self.process.log.add(self.writer, [event])
    }

    fn step(&self, step: Step) -> Result<()> {
        self.log(Event::Step(self.round, step))
    }

    fn path(&self, file: File) -> PathBuf {
        self.dir.join(layout::path(self.round, file))
    }

    /// Runs a call, and logs a failure or a stall. Only a mount that is gone ends the workload.
    fn attempt<T>(
        &self,
        call: &str,
        subject: impl Debug,
        run: impl FnOnce() -> io::Result<T>,
    ) -> Result<Option<T>> {
        let since = log::now();
        let error = match run() {
            Ok(value) => return self.process.note_if_slow(self.writer, call, since).map(|()| Some(value)),
            Err(error) if error.kind() == ErrorKind::NotConnected => return Err(error.into()),
            Err(error) => error,
        };
        if !is_explained(&error) {
            self.log(Event::Broke(Rule::Errors, format!("a {call} failed: {subject:?}: {error}")))?;
        }
        self.log(Event::Failed { call: call.into(), error: error.to_string() }).map(|()| None)
    }

    /// Returns whether it got an answer.
    fn read(&mut self, file: File) -> Result<bool> {
        let Some(found) = self.attempt("read of a mount", file, || self.fetch(file))? else {
            return Ok(false);
        };
        match (file, &found) {
            (File::Log(_), Some(_)) => drop(self.logs.insert(self.path(file))),
            (File::Log(_), None) => self.miss(&self.path(file))?,
            _ => {}
        }
        match found.map(|(stat, data)| layout::decode(file, &stat, Some(&data))).transpose() {
            Ok(shown) => {
                let files = shown.map(|shown| (file, shown)).into_iter().collect();
                self.step(Step::Read(Read { via: Via::Latest, scope: Scope::Files(vec![file]), files }))?
            }
            Err(reason) => {
                self.log(Event::Broke(Rule::Intact, format!("{reason} (read through a mount)")))?
            }
        }
        Ok(true)
    }

    /// A listing names no write, so it is held only against the names that this program has found.
    fn list_logs(&mut self) -> Result<()> {
        let dir = self.path(File::Log(0)).with_file_name("");
        let list = || match fs::read_dir(&dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(HashSet::new()),
            entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
        };
        let Some(listed) = self.attempt("listing of a mount", &dir, list)? else { return Ok(()) };
        let all = (0..LOGS).map(|log| self.path(File::Log(log)));
        all.filter(|path| !listed.contains(path)).try_for_each(|path| self.miss(&path))?;
        self.logs.extend(listed);
        Ok(())
    }

    fn miss(&self, log: &Path) -> Result<()> {
        if self.logs.contains(log) {
            self.log(Event::Broke(Rule::Monotonic, format!("{} was there, and is gone", log.display())))?;
        }
        Ok(())
    }

    fn change(&mut self, file: File) -> Result<()> {
        let cell = self.rng.random_range(..CELLS);
        let op = match file {
            File::Log(log) => Op::Append { log },
            File::Sheet(sheet) if self.rng.random_ratio(1, 7) => Op::Truncate { sheet, cells: cell },
            File::Sheet(sheet) => Op::WriteAt { sheet, cells: cell..self.rng.random_range(cell + 1..=CELLS) },
            File::Register(register) if self.rng.random_ratio(1, 10) => {
                let to = self.new_tree();
                self.write(Op::Copy { register, to })?;
                return self.read(File::Leaf(to, 0)).map(drop);
            }
            File::Register(number) if DELETED.contains(&number) && self.rng.random() => Op::Delete(file),
            File::Register(register) if MOVED.contains(&register) && self.rng.random() => {
                let to = self.new_tree();
                self.write(Op::Move { register, to })?;
                return self.read(File::Leaf(to, 0)).map(drop);
            }
            _ => Op::Install(file),
        };
        self.write(op).map(drop)
    }

    fn new_tree(&mut self) -> Tree {
        new_tree(Stamp { writer: self.writer, seq: self.seq + 1 }, &mut self.rng)
    }

    /// Fills a directory and renames it. Reading both names before and after goes through the caches.
    fn rename_tree(&mut self) -> Result<()> {
        let (tree, leaves) = (self.new_tree(), self.rng.random_range(1..=3));
        for leaf in 0..leaves {
            if !self.write(Op::Install(File::Leaf(tree, leaf)))? {
                return Ok(());
            }
        }
        let names = [File::Leaf(tree, 0), File::Leaf(tree.next(), 0)];
        names.iter().try_for_each(|file| self.read(*file).map(drop))?;
        self.write(Op::Rename { tree, leaves })?;
        names.iter().try_for_each(|file| self.read(*file).map(drop))
    }

    /// Returns whether it was acknowledged.
    fn write(&mut self, op: Op) -> Result<bool> {
        self.seq += 1;
        let (seq, len) = (self.seq, self.rng.random_range(HEADER..1 << 10));
        self.step(Step::Write { seq, op: op.clone() })?;
        let perform = || self.perform(Stamp { writer: self.writer, seq }, op.clone(), len);
        let outcome = self.attempt("write to a mount", &op, perform)?.unwrap_or(Outcome::Raised);
        self.step(Step::Done { seq, outcome }).map(|()| outcome == Outcome::Acked)
    }
}
