//! The first pass over the records. It sorts the steps into rounds, and keeps them compressed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::catalog::sightings;
use super::report::{Place, Report};
use crate::history::{
    Entry, Event, Micros, Outcome, Read, Round, SnapshotName, Stamp, Step, Via, Writer, seconds,
};
use crate::{Rule, log};

/// Uncompressed steps that one record may hold at a time.
const BUFFERED: usize = 32 << 20;

/// What holds for a session in every round.
pub struct Session {
    pub place: Place,
    pub opened: Micros,
    /// For each flush that returned: the last write that it covers, when that was sent, and when it returned.
    pub flushes: Vec<(u32, Micros, Micros)>,
    /// The last write that was published by each time.
    pub published: Vec<(Micros, u32)>,
    /// When it sent its last write.
    pub last_sent: Micros,
    pub is_finished: bool,
    pub is_early: bool,
    /// Those that it created or read.
    pub snapshots: BTreeSet<SnapshotName>,
}

pub struct Isolation {
    pub place: Place,
    pub since: Micros,
    pub until: Micros,
    pub calm: bool,
}

/// When the container's quota left no room.
pub struct Squeeze {
    pub machine: String,
    pub possible: Range<Micros>,
    pub certain: Range<Micros>,
}

#[derive(Default)]
pub struct History {
    pub sessions: FxHashMap<Writer, Session>,
    /// Compressed runs of entries. Those of one session are in order.
    pub rounds: BTreeMap<Round, Vec<Vec<u8>>>,
    pub isolations: Vec<Isolation>,
    pub squeezes: Vec<Squeeze>,
    /// When a site may have lacked what it had published, since it had only old disks.
    pub lapses: Vec<(Place, Range<Micros>)>,
    /// For a machine, the last time before which all that was acknowledged or seen has reached every site.
    pub levels: BTreeMap<String, Micros>,
    /// Each session's last write that some final state shows, in any round.
    pub survivors: FxHashMap<Writer, u32>,
}

impl History {
    pub fn load(records: &[PathBuf]) -> Result<(Self, Report)> {
        let parts: Vec<_> = records.par_iter().map(|path| Loader::load(path)).collect::<Result<_>>()?;
        let (mut all, mut report) = (Self::default(), Report::default());
        for (path, part) in records.iter().zip(parts) {
            for (writer, session) in part.history.sessions {
                let is_new = all.sessions.insert(writer, session).is_none();
                ensure!(is_new, "{} repeats another of the records", path.display());
            }
            for (round, chunks) in part.history.rounds {
                all.rounds.entry(round).or_default().extend(chunks);
            }
            all.isolations.extend(part.history.isolations);
            all.squeezes.extend(part.history.squeezes);
            all.lapses.extend(part.history.lapses);
            all.levels.extend(part.history.levels);
            part.history.survivors.into_iter().for_each(|(writer, seq)| all.survives(Stamp { writer, seq }));
            report.merge(part.report);
        }
        let machines: BTreeSet<_> = all.sessions.values().map(|session| &session.place.machine).collect();
        report.tally("History", "machines", machines.len() as u64);
        report.tally("History", "records", records.len() as u64);
        report.tally("History", "sessions", all.sessions.len() as u64);
        Ok((all, report))
    }

    fn survives(&mut self, write: Stamp) {
        let last = self.survivors.entry(write.writer).or_default();
        *last = write.seq.max(*last);
    }

    pub fn sites(&self) -> BTreeSet<&str> {
        self.sessions.values().map(|session| session.place.site.as_str()).collect()
    }
}

#[derive(Default)]
struct Loader {
    history: History,
    report: Report,
    machine: String,
    events: u64,
    buffers: FxHashMap<Round, Vec<u8>>,
    buffered: usize,
}

impl Loader {
    fn load(path: &Path) -> Result<Self> {
        let mut loader = Self::default();
        log::read(path, |entry| loader.take(entry))?;
        loader.compress()?;
        loader.report.tally("History", "events", loader.events);
        Ok(loader)
    }

    fn compress(&mut self) -> Result<()> {
        self.buffered = 0;
        for (round, buffer) in self.buffers.drain() {
            let mut chunk = zstd::bulk::compress(&buffer, 1)?;
            chunk.shrink_to_fit();
            self.history.rounds.entry(round).or_default().push(chunk);
        }
        Ok(())
    }

    fn take(&mut self, entry: Entry) -> Result<()> {
        self.events += 1;
        let place = |site: &String| Place { site: site.clone(), machine: self.machine.clone() };
        let (at, report) = (entry.at, &mut self.report);
        let session = self.history.sessions.get_mut(&entry.writer);
        match (&entry.event, session) {
            (Event::Machine(machine), _) => self.machine = machine.clone(),
            (Event::Open { site }, _) => {
                let (place, flushes, published) = (place(site), Vec::new(), Vec::new());
                let session = Session {
                    place,
                    opened: at,
                    flushes,
                    published,
                    last_sent: 0,
                    is_finished: false,
                    is_early: false,
                    snapshots: BTreeSet::new(),
                };
                self.history.sessions.insert(entry.writer, session);
            }
            (Event::Fault { name, .. }, _) => report.tally("Faults", name, 1),
            (Event::Took { wait, since }, _) => {
                report.count(Rule::Progress);
                report.waits.entry(*wait).or_default().push(at - since);
            }
            (Event::ShutOut, _) => report.count(Rule::Access),
            (Event::Isolated { site, since, calm }, _) => {
                self.history.isolations.push(Isolation {
                    place: place(site),
                    since: *since,
                    until: at,
                    calm: *calm,
                });
            }
            (Event::Squeezed { since, certain }, _) => {
                let (machine, certain) = (self.machine.clone(), certain.clone());
                self.history.squeezes.push(Squeeze { machine, possible: *since..at, certain });
            }
            (Event::Forgot { site, since }, _) => self.history.lapses.push((place(site), *since..at)),
            (Event::Level { since }, _) => drop(self.history.levels.insert(self.machine.clone(), *since)),
            (Event::Broke(rule, text), session) => report.violate(*rule, || match session {
                Some(session) => format!(
                    "session {:x} at {}, at {}: {text}",
                    entry.writer,
                    session.place.site,
                    seconds(at)
                ),
                None => text.clone(),
            }),
            (Event::Failed { call, error }, _) => {
                let kind = error.split('(').next().unwrap_or(error);
                report.tally("Calls that raised", format!("{call}: {kind}"), 1);
                report.count(Rule::Ends);
                report.count(Rule::Errors);
                report.count_many(Rule::FlushFails, usize::from(call == "flush"));
            }
            (event, session) => {
                let session = session.context("an event comes before its session opened")?;
                report.count_many(
                    Rule::Ends,
                    usize::from(!matches!(event, Event::Step(_, Step::Write { .. } | Step::Inherited(_)))),
                );
                match *event {
                    Event::Flushed { seq, sent } => session.flushes.push((seq, sent, at)),
                    Event::Published { seq } => session.published.push((at, seq)),
                    Event::Early => {
                        session.is_early = true;
                        report.tally("History", "sessions with early views", 1);
                    }
                    Event::Snapshot(name) => {
                        session.snapshots.insert(name);
                        report.tally("History", "snapshots", 1);
                    }
                    Event::Step(_, Step::Read(Read { via: Via::Snapshot { name, .. }, .. })) => {
                        session.snapshots.insert(name);
                    }
                    Event::Step(_, Step::Read(Read { via: Via::Latest, .. })) => {
                        report.reads.entry(session.place.clone()).or_default().mark(at);
                    }
                    Event::Finished => session.is_finished = true,
                    Event::Step(_, Step::Write { .. }) => session.last_sent = at,
                    Event::Step(_, Step::Done { outcome: Outcome::Acked, .. }) => {
                        report.acks.entry(session.place.clone()).or_default().mark(at);
                    }
                    _ => {}
                }
            }
        }
        if let Event::Step(_, Step::Read(read @ Read { via: Via::Final, .. })) = &entry.event {
            sightings(read).for_each(|(_, write, _)| self.history.survives(write));
        }
        if let Event::Step(round, _) = entry.event {
            let frame = log::encode(&entry)?;
            self.buffered += frame.len();
            self.buffers.entry(round).or_default().extend(frame);
        }
        if self.buffered > BUFFERED { self.compress() } else { Ok(()) }
    }
}
