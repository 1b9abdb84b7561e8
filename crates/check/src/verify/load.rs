//! The first pass over the records. It sorts the steps into rounds, and keeps them compressed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::catalog::sightings;
use super::failures::{LEAST_WINDOW, lease};
use super::report::{Place, Report};
use super::restore::Restore;
use crate::history::{
    Contest, Entry, Event, Micros, Outcome, Read, Round, SnapshotName, Stamp, Step, Via, Wait, Writer,
    seconds,
};
use crate::{Rule, log};

/// Uncompressed steps that one record may hold at a time.
const BUFFERED: usize = 32 << 20;

/// What holds for a session in every round.
#[derive(Default)]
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
    /// Those that it created or read, and when it first did.
    pub snapshots: BTreeMap<SnapshotName, Micros>,
    /// When each flush of all its site's writes began, and when it returned.
    pub site_flushes: Vec<(Micros, Micros)>,
    pub first_acked: Option<Micros>,
    pub first_read: Option<Micros>,
    /// When it last had an answer.
    answered: Micros,
    /// The times without one that were long enough to cost a lease.
    pub silences: Vec<Range<Micros>>,
    /// The last cut whose string it tried to open.
    revisited: Option<u64>,
}

pub struct Failure {
    pub writer: Writer,
    pub at: Micros,
    /// When its session last had an answer.
    pub answered: Micros,
    pub call: String,
    pub error: String,
    /// The cut whose string it tried to open.
    pub cut: Option<u64>,
}

impl Session {
    /// Notes the event if it is an answer of the site.
    fn hear(&mut self, at: Micros, event: &Event) {
        match event {
            Event::Step(_, Step::Read(_)) => self.first_read = self.first_read.or(Some(at)),
            Event::Step(_, Step::Done { outcome: Outcome::Acked, .. }) => {
                self.first_acked = self.first_acked.or(Some(at))
            }
            _ => return,
        }
        if at - self.answered >= lease(LEAST_WINDOW) {
            self.silences.push(self.answered..at);
        }
        self.answered = at;
    }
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
    /// When a site may have lacked what it had published, since an operator vouched for old disks.
    pub lapses: Vec<(Place, Range<Micros>)>,
    /// For a machine, the last time before which all that was acknowledged or seen has reached every site.
    pub levels: BTreeMap<String, Micros>,
    /// Each session's last write that some final state shows, in any round.
    pub survivors: FxHashMap<Writer, u32>,
    pub window: Option<Micros>,
    pub failures: Vec<Failure>,
    /// For each cut that a session fixed: where it first did, and a time just before.
    pub pins: FxHashMap<u64, (Place, Micros)>,
    /// When no fault struck a site's nodes.
    pub steadies: Vec<(Place, Range<Micros>)>,
    /// When a site had to serve every call.
    pub sound: Vec<(Place, Range<Micros>)>,
    /// When it had to serve all but those that need every acknowledged write.
    pub lacked_two: Vec<(Place, Range<Micros>)>,
    /// When each site had to hand its files to all others.
    pub linked: Vec<Range<Micros>>,
    /// Those that a machine made while a fault lasted.
    pub hand_offs: Vec<(String, Range<Micros>)>,
    pub slow_calls: Vec<(Writer, String, Range<Micros>)>,
    /// When each machine kept a recorder from running, sorted by their starts.
    pub starvations: BTreeMap<String, Vec<Range<Micros>>>,
    /// The longest that a call may take.
    pub stall: Option<Micros>,
    /// When a site had restarted, and heard no other.
    pub solitudes: Vec<(Place, Range<Micros>)>,
    /// When all of a site's disks became old or empty.
    pub reversions: Vec<(Place, Micros)>,
    pub restore: Option<Restore>,
    pub contests: Vec<(Micros, Writer, Contest)>,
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
            all.window = all.window.or(part.history.window);
            all.failures.extend(part.history.failures);
            part.history.pins.into_iter().for_each(|(cut, (place, asked))| all.pin(cut, &place, asked));
            all.steadies.extend(part.history.steadies);
            all.sound.extend(part.history.sound);
            all.lacked_two.extend(part.history.lacked_two);
            all.linked.extend(part.history.linked);
            all.hand_offs.extend(part.history.hand_offs);
            all.slow_calls.extend(part.history.slow_calls);
            for (machine, waits) in part.history.starvations {
                all.starvations.entry(machine).or_default().extend(waits);
            }
            all.stall = all.stall.or(part.history.stall);
            all.solitudes.extend(part.history.solitudes);
            all.reversions.extend(part.history.reversions);
            all.restore = all.restore.or(part.history.restore);
            all.contests.extend(part.history.contests);
            part.history.survivors.into_iter().for_each(|(writer, seq)| all.survives(Stamp { writer, seq }));
            report.merge(part.report);
        }
        all.starvations.values_mut().for_each(|waits| waits.sort_by_key(|wait| wait.start));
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

    fn pin(&mut self, cut: u64, place: &Place, asked: Micros) {
        if self.pins.get(&cut).is_none_or(|(_, first)| asked < *first) {
            self.pins.insert(cut, (place.clone(), asked));
        }
    }

    pub fn is_steady(&self, place: &Place, times: Range<Micros>) -> bool {
        self.steadies
            .iter()
            .any(|(at, steady)| at == place && steady.start <= times.start && times.end <= steady.end)
    }

    /// Whether the site may have lacked, by the end of those times, something that it acknowledged during them.
    pub fn has_lapsed(&self, place: &Place, times: Range<Micros>) -> bool {
        self.lapses
            .iter()
            .any(|(at, lapse)| at == place && lapse.start <= times.end && times.start <= lapse.end)
            || self.restore.as_ref().is_some_and(|restore| {
                restore.hits(place) && times.start < restore.at && restore.at <= times.end
            })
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
                let session = Session { place: place(site), opened: at, answered: at, ..Session::default() };
                self.history.sessions.insert(entry.writer, session);
            }
            (Event::Fault { name, .. }, _) => report.tally("Faults", name, 1),
            (Event::Took { wait, since }, _) => {
                report.count(Rule::Progress);
                report.waits.entry(*wait).or_default().push(at - since);
                if *wait == Wait::HandOff {
                    self.history.hand_offs.push((self.machine.clone(), *since..at));
                }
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
            (Event::Window(window), _) => self.history.window = Some(*window),
            (Event::Steady { site, since }, _) => self.history.steadies.push((place(site), *since..at)),
            (Event::Sound { site, since }, _) => self.history.sound.push((place(site), *since..at)),
            (Event::LackedTwo { site, since }, _) => self.history.lacked_two.push((place(site), *since..at)),
            (Event::Linked { since }, _) => self.history.linked.push(*since..at),
            (Event::Slow { call, since }, Some(_)) => {
                self.history.slow_calls.push((entry.writer, call.clone(), *since..at))
            }
            (Event::Starved { since }, _) => {
                self.history.starvations.entry(self.machine.clone()).or_default().push(*since..at)
            }
            (Event::StallLimit(limit), _) => self.history.stall = Some(*limit),
            (Event::Alone { site, since }, _) => self.history.solitudes.push((place(site), *since..at)),
            (Event::Reverted { site }, _) => self.history.reversions.push((place(site), at)),
            (&Event::Restored { ref sites, backup, heard }, _) => {
                let (machine, sites) = (self.machine.clone(), sites.clone());
                self.history.restore = Some(Restore { machine, sites, backup, heard, at, declared: None });
            }
            (Event::Declared, _) => {
                let restore =
                    self.history.restore.as_mut().context("a loss is declared without a restore")?;
                restore.declared.get_or_insert(at);
            }
            (Event::Revisiting { cut }, Some(session)) => session.revisited = Some(*cut),
            (Event::Broke(rule, text), session) => report.violate(*rule, || match session {
                Some(session) => format!(
                    "session {:x} at {}, at {}: {text}",
                    entry.writer,
                    session.place.site,
                    seconds(at)
                ),
                None => text.clone(),
            }),
            (Event::Failed { call, error }, session) => {
                let kind = error.split('(').next().unwrap_or(error);
                if let Some(session) = session {
                    let (writer, answered) = (entry.writer, session.answered);
                    let (cut, call) = (session.revisited.filter(|_| call == "view_at"), call.clone());
                    self.history.failures.push(Failure {
                        writer,
                        at,
                        answered,
                        call,
                        error: error.clone(),
                        cut,
                    });
                }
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
                let asked = session.answered;
                session.hear(at, event);
                match *event {
                    Event::Contest(ref contest) => {
                        self.history.contests.push((at, entry.writer, contest.clone()))
                    }
                    Event::SiteFlushed { since } => session.site_flushes.push((since, at)),
                    Event::Step(_, Step::Read(Read { via: Via::Pin { cut }, .. })) => {
                        let place = session.place.clone();
                        self.history.pin(cut, &place, asked);
                    }
                    Event::Flushed { seq, sent } => session.flushes.push((seq, sent, at)),
                    Event::Published { seq } => session.published.push((at, seq)),
                    Event::Early => {
                        session.is_early = true;
                        report.tally("History", "sessions with early views", 1);
                    }
                    Event::Snapshot(name) => {
                        session.snapshots.entry(name).or_insert(at);
                        report.tally("History", "snapshots", 1);
                    }
                    Event::Step(_, Step::Read(Read { via: Via::Snapshot { name, .. }, .. })) => {
                        session.snapshots.entry(name).or_insert(at);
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
