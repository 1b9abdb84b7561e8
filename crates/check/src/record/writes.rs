//! The workload's writes. Each is logged before it is sent.

use anyhow::Result;
use plait_client::{Attrs, Error, Pending, Session, Write};
use plait_model::Change;
use rand::prelude::*;

use super::actor::Actor;
use crate::history::{Event, File, Micros, Op, Outcome, Round, Scope, Stamp, Step, Tree};
use crate::layout::{
    self, BUCKETS, CELL_BYTES, CELLS, CONTESTED, DELETED, HEADER, LOGS, MOVED, REGISTERS, SHEETS, WIDE_BUCKET,
};
use crate::log;

const WIDE_LEAVES: u16 = 300;
const GENERATIONS: u8 = 6;

pub fn new_tree(name: Stamp, rng: &mut StdRng) -> Tree {
    Tree { bucket: rng.random_range(WIDE_BUCKET + 1..BUCKETS), name, generation: 0 }
}

/// Queues a write; a rename or a copy is done by the time this returns, so it has nothing pending.
async fn send(
    session: &Session,
    round: Round,
    stamp: Stamp,
    op: &Op,
    len: usize,
) -> Result<Option<Pending>, Error> {
    let path = |file| layout::path(round, file);
    let offset = |cell: u8| u64::from(cell) * CELL_BYTES as u64;
    let pending = match *op {
        Op::Put(file) | Op::Install(file) => {
            let attrs = Attrs { meta: layout::meta(stamp, len), ..Attrs::default() };
            session.start(path(file), Write::Put(attrs), layout::payload(stamp, len)).await
        }
        Op::Delete(file) => session.start_change(path(file), Change::Delete).await,
        Op::Append { log } => {
            session.start(path(File::Log(log)), Write::Append, layout::payload(stamp, len)).await
        }
        Op::WriteAt { sheet, ref cells } => {
            let data = layout::payload(stamp, CELL_BYTES).repeat(cells.len());
            session.start(path(File::Sheet(sheet)), Write::At(offset(cells.start)), data).await
        }
        Op::Truncate { sheet, cells } => {
            session.start_change(path(File::Sheet(sheet)), Change::Truncate { size: offset(cells) }).await
        }
        Op::Move { register, to } => {
            return session
                .rename(path(File::Register(register)), path(File::Leaf(to, 0)))
                .await
                .map(|()| None);
        }
        Op::Copy { register, to } => {
            let (from, to) = (path(File::Register(register)), path(File::Leaf(to, 0)));
            return session.copy(from, to).await.map(|()| None);
        }
        Op::Rename { tree, .. } => {
            let (from, to) = (layout::tree_dir(round, tree), layout::tree_dir(round, tree.next()));
            return session.rename(from, to).await.map(|()| None);
        }
    };
    pending.map(Some)
}

/// Writes that were sent and not yet awaited.
struct Flight {
    sent: Micros,
    writes: Vec<(u32, Result<Option<Pending>, Error>)>,
}

/// For the writes behind a failed one. Each would wait out a time-out of its own, and keep the process from ending.
fn given_up() -> Error {
    Error::Timeout(String::new())
}

impl Actor {
    /// Mostly small. Only the first two registers and the first log get writes of several blocks or replies.
    fn len_for(&mut self, op: &Op) -> usize {
        let most = match (op, self.rng.random_range(0..100)) {
            (Op::Put(File::Register(0)), 0) => 6 << 20,
            (Op::Put(File::Register(0)), 1..15) | (Op::Append { log: 0 }, 0..3) => 700 << 10,
            (Op::Put(CONTESTED), 0) => 400 << 10,
            (Op::Put(CONTESTED), _) => 1 << 10,
            (Op::Put(File::Register(_)), 0..20) => 64 << 10,
            _ => 1 << 10,
        };
        self.rng.random_range(HEADER..most)
    }

    async fn launch(&mut self, ops: Vec<Op>) -> Result<Flight> {
        let ops: Vec<_> = (self.seq + 1..).zip(ops).collect();
        self.seq += ops.len() as u32;
        let steps = ops.iter().cloned().map(|(seq, op)| Event::Step(self.round, Step::Write { seq, op }));
        self.process.log.add(self.writer, steps)?;
        let (session, mut flight) = (self.session.clone(), Flight { sent: log::now(), writes: Vec::new() });
        for (seq, op) in ops {
            let (stamp, len) = (Stamp { writer: self.writer, seq }, self.len_for(&op));
            let name = if op.relocates() { "rename" } else { "write" };
            let sent = match flight.writes.last() {
                Some((_, Err(_))) if self.process.is_stopping() => Err(given_up()),
                _ => self.call(name, send(&session, self.round, stamp, &op, len)).await?,
            };
            flight.writes.push((seq, sent));
        }
        Ok(flight)
    }

    /// Returns whether all were acknowledged.
    async fn land(&mut self, flight: Flight) -> Result<bool> {
        let (mut done, mut all_acked) = (Vec::new(), true);
        for (seq, sent) in flight.writes {
            let result = match sent {
                Ok(Some(_)) if !all_acked && self.process.is_stopping() => Err(given_up()),
                Ok(Some(pending)) => self.call("write", pending).await?,
                other => other.map(drop),
            };
            let outcome = match result {
                Ok(()) => Outcome::Acked,
                Err(Error::NotFound(_)) => Outcome::NoSource,
                Err(Error::NoSpace(_)) => Outcome::NoSpace,
                Err(Error::OverQuota(_)) => Outcome::OverQuota,
                Err(_) => Outcome::Raised,
            };
            match outcome {
                Outcome::Acked => self.acked = Some((seq, flight.sent)),
                _ => all_acked = false,
            }
            done.push(Event::Step(self.round, Step::Done { seq, outcome }));
        }
        self.process.log.add(self.writer, done)?;
        Ok(all_acked)
    }

    /// Returns whether all were acknowledged.
    async fn write(&mut self, ops: Vec<Op>) -> Result<bool> {
        let flight = self.launch(ops).await?;
        self.land(flight).await
    }

    fn shared_op(&mut self) -> Op {
        let rng = &mut self.rng;
        let (sheet, cell) = (rng.random_range(..SHEETS), rng.random_range(..CELLS));
        match rng.random_range(0..40) {
            0..16 => Op::Put(File::Register(rng.random_range(..REGISTERS))),
            16..18 => Op::Delete(File::Register(rng.random_range(DELETED))),
            18..33 => Op::Append { log: rng.random_range(..LOGS) },
            33..39 => Op::WriteAt { sheet, cells: cell..rng.random_range(cell + 1..=CELLS) },
            _ => Op::Truncate { sheet, cells: cell },
        }
    }

    /// Pipelined writes to shared files, at times with a read while they are under way.
    pub async fn burst(&mut self) -> Result<()> {
        let most = if self.rng.random_ratio(1, 10) { 24 } else { 4 };
        let ops = (0..self.rng.random_range(1..=most)).map(|_| self.shared_op()).collect();
        let flight = self.launch(ops).await?;
        if self.rng.random_ratio(1, 6) {
            self.read_latest().await?;
        }
        self.land(flight).await.map(drop)
    }

    pub async fn replace_contested(&mut self) -> Result<bool> {
        self.round = self.process.exchange.round();
        self.write(vec![Op::Put(CONTESTED)]).await
    }

    fn new_tree(&mut self) -> Tree {
        new_tree(Stamp { writer: self.writer, seq: self.seq + 1 }, &mut self.rng)
    }

    /// Fills a directory, renames it a few times, then deletes one file. After an error it starts anew.
    pub async fn tend_tree(&mut self) -> Result<()> {
        let Some((round, tree, leaves)) = self.tree.take() else {
            let (mut tree, mut leaves) = (self.new_tree(), self.rng.random_range(1..=3));
            if self.rng.random_ratio(1, 200) {
                (tree.bucket, leaves) = (WIDE_BUCKET, WIDE_LEAVES);
            }
            if self.write((0..leaves).map(|leaf| Op::Put(File::Leaf(tree, leaf))).collect()).await? {
                self.tree = Some((self.round, tree, leaves));
                return self.rename_tree(tree, leaves).await;
            }
            return Ok(());
        };
        self.round = round;
        if tree.generation < GENERATIONS && self.rng.random_ratio(2, 3) {
            self.rename_tree(tree, leaves).await
        } else {
            self.write(vec![Op::Delete(File::Leaf(tree, 0))]).await.map(drop)
        }
    }

    async fn rename_tree(&mut self, tree: Tree, leaves: u16) -> Result<()> {
        let is_done = self.write(vec![Op::Rename { tree, leaves }]).await?;
        self.tree = is_done.then_some((self.round, tree.next(), leaves));
        Ok(())
    }

    /// Renames a file that others write and rename too, at times onto an existing file.
    pub async fn move_register(&mut self) -> Result<()> {
        let (register, to) = (self.rng.random_range(MOVED), self.new_tree());
        if self.rng.random() {
            self.write(vec![Op::Put(File::Leaf(to, 0))]).await?;
        }
        self.write(vec![Op::Move { register, to }]).await?;
        self.read(Scope::Files(vec![File::Register(register), File::Leaf(to, 0)])).await
    }

    /// The copy shares bytes with a file that is soon replaced, and must keep them.
    pub async fn copy_register(&mut self) -> Result<()> {
        let (register, to) = (self.rng.random_range(..REGISTERS), self.new_tree());
        self.write(vec![Op::Copy { register, to }]).await?;
        self.read(Scope::Files(vec![File::Leaf(to, 0)])).await
    }
}
