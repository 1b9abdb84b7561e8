//! One round's sessions and writes, and what each write does to which slot.
//!
//! A slot is a cell of a sheet, or else a whole file. A write sets or clears slots. A rename sets its
//! targets, and removes from its sources what it had seen there.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::load::{History, Session};
use super::report::{Place, Report};
use crate::history::{
    Event, File, Micros, Op, Outcome, Read, Round, Scope, Shown, Stamp, Step, Tree, Writer, seconds,
};
use crate::layout::CELLS;
use crate::{Rule, log};

/// An index into [`Catalog::writes`].
pub type Id = usize;
/// An index into [`Catalog::actors`].
pub type Who = usize;
pub type Slot = (File, u8);

pub struct Actor<'a> {
    pub writer: Writer,
    pub session: &'a Session,
    pub writes: Range<Id>,
}

pub struct Write {
    pub stamp: Stamp,
    pub who: Who,
    /// Its place among its session's writes in this round, from 1.
    pub number: u32,
    pub op: Op,
    pub logged: Micros,
    pub outcome: Option<(Outcome, Micros)>,
    /// It was acknowledged, or some read showed it.
    pub took_effect: bool,
    pub mtime: Option<i64>,
    /// For a rename or a copy of a register, the put that was found at its target.
    pub moved: Option<Id>,
}

impl Write {
    pub fn is_in(&self, clock: &Clock) -> bool {
        clock.counts[self.who] >= self.number
    }

    pub fn clears(&self) -> bool {
        matches!(self.op, Op::Delete(_) | Op::Truncate { .. })
    }

    pub fn acked(&self) -> Option<Micros> {
        self.outcome.and_then(|(outcome, at)| (outcome == Outcome::Acked).then_some(at))
    }

    pub fn ended(&self, outcome: Outcome) -> bool {
        self.outcome.is_some_and(|(ended, _)| ended == outcome)
    }
}

#[derive(Default)]
pub struct SlotWrites {
    /// Each session's sets and clears, in order.
    pub by_session: Vec<Vec<Id>>,
    /// The clears and removals: all that can explain an absence.
    pub erasers: Vec<Id>,
    /// The one rename or copy that has this slot as its target.
    pub arrival: Option<Id>,
}

/// Each session's steps, in order.
pub type Steps = Vec<Vec<(Micros, Step)>>;

pub struct Catalog<'a> {
    pub round: Round,
    pub actors: Vec<Actor<'a>>,
    pub writes: Vec<Write>,
    pub slots: BTreeMap<Slot, SlotWrites>,
    ids: FxHashMap<Stamp, Id>,
}

impl<'a> Catalog<'a> {
    pub fn build(
        history: &'a History,
        round: Round,
        chunks: &[Vec<u8>],
        report: &mut Report,
    ) -> Result<(Self, Steps)> {
        let finished = history.sessions.iter().filter(|(_, session)| session.is_finished);
        let mut steps: BTreeMap<Writer, Vec<_>> = finished.map(|(writer, _)| (*writer, Vec::new())).collect();
        for chunk in chunks {
            log::decode(&zstd::decode_all(&chunk[..])?[..], |entry| {
                if let Event::Step(_, step) = entry.event {
                    steps.entry(entry.writer).or_default().push((entry.at, step));
                }
                Ok(())
            })?;
        }
        let (actors, writes, slots, ids) = Default::default();
        let mut catalog = Self { round, actors, writes, slots, ids };
        for (writer, steps) in &steps {
            catalog.add_actor(*writer, &history.sessions[writer], steps)?;
        }
        (0..catalog.writes.len()).for_each(|id| catalog.add_effects(id));
        for (_, step) in steps.values().flatten() {
            if let Step::Read(read) = step {
                catalog.learn(read, report);
            }
        }
        Ok((catalog, steps.into_values().collect()))
    }

    fn add_actor(&mut self, writer: Writer, session: &'a Session, steps: &[(Micros, Step)]) -> Result<()> {
        let (who, first) = (self.actors.len(), self.writes.len());
        for (at, step) in steps {
            match *step {
                Step::Write { seq, ref op } => {
                    let (stamp, number) = (Stamp { writer, seq }, (self.writes.len() - first + 1) as u32);
                    self.ids.insert(stamp, self.writes.len());
                    let (outcome, mtime, moved) = Default::default();
                    let (op, logged) = (op.clone(), *at);
                    self.writes.push(Write {
                        stamp,
                        who,
                        number,
                        op,
                        logged,
                        outcome,
                        took_effect: false,
                        mtime,
                        moved,
                    });
                }
                Step::Done { seq, outcome } => {
                    let id =
                        self.id(Stamp { writer, seq }).context("a record has a result without its write")?;
                    self.writes[id].outcome = Some((outcome, *at));
                    self.writes[id].took_effect = outcome == Outcome::Acked;
                }
                _ => {}
            }
        }
        self.actors.push(Actor { writer, session, writes: first..self.writes.len() });
        Ok(())
    }

    fn add_effects(&mut self, id: Id) {
        let (writes, write) = (&self.writes, &self.writes[id]);
        let cells = |sheet, cells: Range<u8>| cells.map(|cell| (File::Sheet(sheet), cell)).collect();
        let leaves = |tree, leaves| (0..leaves).map(|leaf| (File::Leaf(tree, leaf), 0)).collect();
        let (targets, sources): (Vec<Slot>, Vec<Slot>) = match write.op {
            _ if write.ended(Outcome::NoSource) => return,
            Op::Put(file) | Op::Install(file) | Op::Delete(file) => (vec![(file, 0)], vec![]),
            Op::Append { log } => (vec![(File::Log(log), 0)], vec![]),
            Op::WriteAt { sheet, cells: ref range } => (cells(sheet, range.clone()), vec![]),
            Op::Truncate { sheet, cells: kept } => (cells(sheet, kept..CELLS), vec![]),
            Op::Move { register, to } => (leaves(to, 1), vec![(File::Register(register), 0)]),
            Op::Copy { to, .. } => (leaves(to, 1), vec![]),
            Op::Rename { tree, leaves: count } => (leaves(tree.next(), count), leaves(tree, count)),
        };
        for target in targets {
            let slot = self.slots.entry(target).or_default();
            match slot.by_session.last_mut().filter(|ids| writes[ids[0]].who == write.who) {
                Some(ids) => ids.push(id),
                None => slot.by_session.push(vec![id]),
            }
            slot.erasers.extend(write.clears().then_some(id));
            slot.arrival = write.op.relocates().then_some(id).or(slot.arrival);
        }
        for source in sources {
            self.slots.entry(source).or_default().erasers.push(id);
        }
    }

    /// Notes which writes took effect, their mtimes, and what each rename moved.
    fn learn(&mut self, read: &Read, report: &mut Report) {
        for (slot, stamp, mtime) in sightings(read) {
            let (Some(shown), Some(setter)) = (self.id(stamp), self.setter(slot, stamp)) else { continue };
            self.writes[shown].took_effect = true;
            let write = &mut self.writes[setter];
            write.took_effect = true;
            if write.op.source().is_some() {
                write.moved = Some(shown);
            } else if let Some(mtime) = mtime.filter(|_| matches!(write.op, Op::Put(_))) {
                let known = *write.mtime.get_or_insert(mtime);
                if known != mtime {
                    report.violate(Rule::Mtime, || {
                        format!("{} has the mtimes {known} and {mtime}", self.describe(shown))
                    });
                }
            }
        }
    }

    pub fn id(&self, stamp: Stamp) -> Option<Id> {
        self.ids.get(&stamp).copied()
    }

    /// The write that put the bytes of `stamp` into `slot`: that same write, or a rename. `None` if none can have.
    pub fn setter(&self, slot: Slot, stamp: Stamp) -> Option<Id> {
        let shown = self.id(stamp)?;
        let origin = match (&self.writes[shown].op, slot) {
            (Op::Append { log }, _) => return (slot.0 == File::Log(*log)).then_some(shown),
            (Op::WriteAt { sheet, cells }, (file, cell)) => {
                return (file == File::Sheet(*sheet) && cells.contains(&cell)).then_some(shown);
            }
            (Op::Put(origin) | Op::Install(origin), (file, _)) if *origin == file => return Some(shown),
            (Op::Put(origin) | Op::Install(origin), _) => *origin,
            _ => return None,
        };
        let arrival = self.slots.get(&slot)?.arrival?;
        let rename = &self.writes[arrival];
        let is_possible = match (rename.op.source(), slot.0) {
            (Some(source), _) => origin == source && rename.moved.is_none_or(|moved| moved == shown),
            (_, File::Leaf(tree, leaf)) => origin == File::Leaf(Tree { generation: 0, ..tree }, leaf),
            _ => false,
        };
        is_possible.then_some(arrival)
    }

    /// The slots of a scope that anyone wrote to.
    pub fn slots_in(&self, scope: &Scope) -> Vec<Slot> {
        let between = |from, to| self.slots.range((from, 0)..=(to, u8::MAX)).map(|(slot, _)| *slot);
        let tree = |bucket, writer, seq| Tree { bucket, name: Stamp { writer, seq }, generation: 0 };
        match *scope {
            Scope::Files(ref files) => files.iter().flat_map(|file| between(*file, *file)).collect(),
            Scope::Registers => between(File::Register(0), File::Register(u8::MAX)).collect(),
            Scope::Bucket(bucket) => {
                between(File::Leaf(tree(bucket, 0, 0), 0), File::Leaf(tree(bucket, u64::MAX, u32::MAX), 0))
                    .collect()
            }
            Scope::Round => self.slots.keys().copied().collect(),
        }
    }

    /// The session's last acknowledged write in this round, up to `seq`.
    pub fn last_acked(&self, who: Who, seq: u32) -> Option<Id> {
        let is_it = |id: &Id| self.writes[*id].stamp.seq <= seq && self.writes[*id].ended(Outcome::Acked);
        self.actors[who].writes.clone().rfind(is_it)
    }

    /// The last write of each of a place's sessions that was acknowledged before `time`, and that `counts`.
    pub fn acked_before(&self, place: &Place, time: Micros, counts: impl Fn(Id) -> bool) -> Vec<Id> {
        let is_it = |id: &Id| self.writes[*id].acked().is_some_and(|acked| acked < time) && counts(*id);
        let peers = self.actors.iter().filter(|actor| actor.session.place == *place);
        peers.filter_map(|actor| actor.writes.clone().rfind(is_it)).collect()
    }

    pub fn describe(&self, id: Id) -> String {
        let write = &self.writes[id];
        let outcome = write
            .outcome
            .map_or("no result".into(), |(outcome, at)| format!("{outcome:?} at {}", seconds(at)));
        let site = &self.actors[write.who].session.place.site;
        format!("write {:?} ({:?} at {site}, {outcome})", write.stamp, write.op)
    }

    pub fn describe_call(&self, who: Who, at: Micros) -> String {
        let actor = &self.actors[who];
        format!(
            "session {:x} at {}, round {}, at {}",
            actor.writer,
            actor.session.place.site,
            self.round,
            seconds(at)
        )
    }
}

/// Every stamp that a read showed, with its slot and its mtime.
pub fn sightings(read: &Read) -> impl Iterator<Item = (Slot, Stamp, Option<i64>)> {
    read.files.iter().flat_map(|(file, shown)| {
        let (value, appends, cells) = match shown {
            Shown::Value { put, mtime } => (Some(((*file, 0), *put, Some(*mtime))), &[][..], &[][..]),
            Shown::Appends(stamps) => (None, &stamps[..], &[][..]),
            Shown::Cells(cells) => (None, &[][..], &cells[..]),
        };
        let appends = appends.iter().map(|stamp| ((*file, 0), *stamp, None));
        let cells =
            (0..=u8::MAX).zip(cells).filter_map(|(cell, stamp)| Some(((*file, cell), (*stamp)?, None)));
        value.into_iter().chain(appends).chain(cells)
    })
}
