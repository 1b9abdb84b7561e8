//! Replays one round in causal order, and holds each read against what its session was owed.

mod finals;
mod recency;

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use super::catalog::{Catalog, Id, Steps, Who};
use super::clock::Clock;
use super::load::History;
use super::order::Order;
use super::refusals::check_refusals;
use super::report::{Place, Report};
use super::state::{Flaw, State};
use crate::Rule;
use crate::history::{File, Micros, Outcome, Read, Round, Scope, Shown, Stamp, Step, Via};

/// What a session's views must include, by the promise that says so.
#[derive(Clone)]
struct Owed {
    /// What it wrote and saw, tokens included. Its later writes depend on this.
    past: Clock,
    tokens: Option<Clock>,
    /// What was published at its site before it opened.
    published: Option<Clock>,
    /// The part of that which a restore does not make its site forget.
    remembered: Option<Clock>,
    /// Its past when the sites were last level, which outlasts the loss of any of them.
    shipped: Clock,
    /// Its past for as long as that was all on disks that no restore touched.
    witnessed: Clock,
}

/// A step that cannot be replayed until another session has got further.
enum Blocked {
    Write(Id),
    Token(u64),
}

struct Replay<'a> {
    history: &'a History,
    catalog: Catalog<'a>,
    order: Order,
    report: Report,
    /// `None` until the session's first step.
    owed: Vec<Option<Owed>>,
    tokens: FxHashMap<u64, Clock>,
    /// The first read of each scope at each cut.
    cuts: FxHashMap<(u64, &'a Scope), (Who, Micros, &'a Read)>,
    finals: BTreeMap<Who, (Micros, &'a Read)>,
    /// When each place first saw each write of another site.
    arrivals: FxHashMap<(usize, Id), Micros>,
    /// For each session, the first one at the same place.
    peers: Vec<Who>,
    /// When each place first showed each write of another site, in the latest view of a session without early views.
    showings: FxHashMap<(usize, Id), Micros>,
    /// The writes that a restore may have cost.
    endangered: Rc<FxHashSet<Id>>,
}

pub fn check(history: &History, round: Round, chunks: &[Vec<u8>], destroyed: &[String]) -> Result<Report> {
    let mut report = Report::default();
    let (catalog, steps) = Catalog::build(history, round, chunks, &mut report)?;
    let mut firsts = BTreeMap::<&Place, Who>::new();
    let places = catalog.actors.iter().map(|actor| &actor.session.place).enumerate();
    let peers = places.map(|(who, place)| *firsts.entry(place).or_insert(who)).collect();
    let (order, owed) = (Order::new(catalog.writes.len()), vec![None; catalog.actors.len()]);
    let (tokens, cuts, finals, arrivals, showings) = Default::default();
    let is_endangered = |id: &Id| {
        let write = &catalog.writes[*id];
        history
            .restore
            .as_ref()
            .is_some_and(|it| it.endangers(catalog.actors[write.who].session, write.acked()))
    };
    let endangered = Rc::new((0..catalog.writes.len()).filter(is_endangered).collect());
    let mut replay = Replay {
        history,
        catalog,
        order,
        report,
        owed,
        tokens,
        cuts,
        finals,
        arrivals,
        peers,
        showings,
        endangered,
    };
    if replay.run(&steps) {
        replay.check_finals(destroyed);
    }
    Ok(replay.finish())
}

impl<'a> Replay<'a> {
    /// Returns whether it got through all steps.
    fn run(&mut self, steps: &'a Steps) -> bool {
        let mut queues: Vec<_> = steps.iter().map(|steps| (&steps[..], None)).collect();
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for (who, (queue, blocked)) in queues.iter_mut().enumerate() {
                while let [(at, step), rest @ ..] = *queue
                    && !blocked.as_ref().is_some_and(|blocked| self.still_blocks(blocked))
                {
                    *blocked = self.step(who, *at, step).err();
                    if blocked.is_none() {
                        (*queue, has_moved) = (rest, true);
                    }
                }
            }
        }
        let stuck = queues.iter().enumerate().filter_map(|(who, (queue, blocked))| {
            let awaited = match blocked.as_ref()? {
                Blocked::Write(id) => self.catalog.describe(*id),
                Blocked::Token(name) => format!("token {name}, whose record may be missing"),
            };
            Some(format!("\n  {} saw {awaited}", self.catalog.describe_call(who, queue.first()?.0)))
        });
        let stuck: String = stuck.take(20).collect();
        if !stuck.is_empty() {
            self.report.violate(Rule::Origin, || {
                format!("sessions saw writes that came after, or from, those reads:{stuck}")
            });
        }
        stuck.is_empty()
    }

    fn still_blocks(&self, blocked: &Blocked) -> bool {
        match blocked {
            Blocked::Write(id) => self.order.pasts[*id].is_none(),
            Blocked::Token(name) => !self.tokens.contains_key(name),
        }
    }

    fn empty(&self) -> Clock {
        Clock::new(self.catalog.actors.len())
    }

    fn closure(&self, mut clock: Clock, ids: impl IntoIterator<Item = Id>) -> Result<Clock, Blocked> {
        for id in ids {
            self.order.pasts[id].as_ref().ok_or(Blocked::Write(id))?;
            self.order.include(&self.catalog, &mut clock, id);
        }
        Ok(clock)
    }

    /// What was published at the session's site before it opened, as far as `counts` takes the session that
    /// published it and the time.
    fn published(&self, who: Who, counts: impl Fn(Who, Micros) -> bool) -> Result<Option<Clock>, Blocked> {
        let opened = self.catalog.actors[who].session.opened;
        let peers = (0..self.peers.len()).filter(|other| self.peers[*other] == self.peers[who]);
        let published: Vec<_> = peers
            .filter_map(|other| {
                let mut all = self.catalog.actors[other].session.published.iter();
                let (_, seq) = all.rfind(|(at, _)| *at < opened && counts(other, *at))?;
                self.catalog.last_acked(other, *seq)
            })
            .collect();
        (!published.is_empty()).then(|| self.closure(self.empty(), published)).transpose()
    }

    fn open(&self, who: Who) -> Result<Owed, Blocked> {
        let published = self.published(who, |_, _| true)?;
        let session = |who: Who| self.catalog.actors[who].session;
        let remembered = match self.history.restore.as_ref().filter(|it| it.hits(&session(who).place)) {
            Some(restore) => {
                self.published(who, |by, at| at < restore.heard || restore.at < session(by).opened)?
            }
            None => published.clone(),
        };
        let (past, shipped, witnessed) = (self.empty(), self.empty(), self.empty());
        Ok(Owed { past, tokens: None, published, remembered, shipped, witnessed })
    }

    /// What a token or a flush of the whole site covers, if it was asked for at `since`.
    fn gathered(&self, place: &Place, since: Micros, returned: Micros) -> Vec<Id> {
        if self
            .history
            .lapses
            .iter()
            .any(|(at, lapse)| at == place && since < lapse.end && lapse.start < returned)
        {
            return Vec::new();
        }
        let is_restored = self.history.restore.as_ref().is_some_and(|restore| restore.at < returned);
        self.catalog.acked_before(place, since, |id| !(is_restored && self.endangered.contains(&id)))
    }

    fn is_declared(&self, who: Who, at: Micros) -> bool {
        let place = &self.catalog.actors[who].session.place;
        self.history.restore.as_ref().is_some_and(|restore| restore.is_declared(place, at))
    }

    fn step(&mut self, who: Who, at: Micros, step: &'a Step) -> Result<(), Blocked> {
        let mut owed = self.owed[who].take().map_or_else(|| self.open(who), Ok)?;
        let outcome = self.apply(who, at, step, &mut owed);
        let level = self.history.levels.get(&self.catalog.actors[who].session.place.machine);
        if level.is_some_and(|level| at < *level) {
            owed.shipped.join(&owed.past);
        }
        let session = self.catalog.actors[who].session;
        let is_witness = self.history.restore.as_ref().is_some_and(|restore| !restore.hits(&session.place));
        if is_witness && !session.is_early && !self.is_declared(who, at) {
            owed.witnessed.join(&owed.past);
        }
        self.owed[who] = Some(owed);
        outcome
    }

    fn apply(&mut self, who: Who, at: Micros, step: &'a Step, owed: &mut Owed) -> Result<(), Blocked> {
        let id = |seq: &u32| self.catalog.id(Stamp { writer: self.catalog.actors[who].writer, seq: *seq });
        match step {
            Step::Write { seq, .. } => id(seq).map_or(Ok(()), |id| self.write(id, owed))?,
            Step::Done { seq, outcome: Outcome::Acked } => {
                owed.past = self.closure(owed.past.clone(), id(seq))?
            }
            Step::Done { .. } => {}
            Step::Token(name) => drop(self.tokens.insert(*name, owed.past.clone())),
            Step::Waited(name) => {
                let token = self.tokens.get(name).ok_or(Blocked::Token(*name))?;
                owed.past.join(token);
                owed.tokens.get_or_insert_with(|| token.clone()).join(token);
            }
            Step::Gathered { since } => {
                let all = self.closure(
                    self.empty(),
                    self.gathered(&self.catalog.actors[who].session.place, *since, at),
                )?;
                owed.past.join(&all);
                owed.tokens.get_or_insert_with(|| all.clone()).join(&all);
            }
            Step::Inherited(name) => owed.past.join(self.tokens.get(name).ok_or(Blocked::Token(*name))?),
            Step::Read(read) if read.via == Via::Final => drop(self.finals.insert(who, (at, read))),
            Step::Read(read) => {
                self.read(who, at, read, owed, None)?;
                let (cut, rule) = match read.via {
                    Via::Pin { cut } | Via::Revisit { cut } => (cut, Rule::SameCut),
                    Via::Watch { cut } => (cut, Rule::Watch),
                    Via::Snapshot { name, .. } => (name.id, Rule::Snapshot),
                    Via::Latest | Via::Follow | Via::Final => return Ok(()),
                };
                if self.is_declared(who, at) && !self.endangered.is_empty() {
                    // Lost records vanish from every cut.
                    return Ok(());
                }
                let first = *self.cuts.entry((cut, &read.scope)).or_insert((who, at, read));
                let is_watch = matches!(first.2.via, Via::Watch { .. });
                self.compare(if is_watch { Rule::Watch } else { rule }, first, (who, at, read));
            }
        }
        Ok(())
    }

    fn write(&mut self, id: Id, owed: &mut Owed) -> Result<(), Blocked> {
        let write = &self.catalog.writes[id];
        let (who, ended) = (write.who, write.outcome.map_or(Micros::MAX, |(_, at)| at));
        match write.op.source() {
            // A rename or a copy reads its source: it found what it moved, or nothing.
            Some(file) if write.moved.is_some() || write.ended(Outcome::NoSource) => {
                let found = write
                    .moved
                    .map(|moved| (file, Shown::Value { put: self.catalog.writes[moved].stamp, mtime: 0 }));
                let read = Read {
                    via: Via::Latest,
                    scope: Scope::Files(vec![file]),
                    files: found.into_iter().collect(),
                };
                self.read(who, ended, &read, owed, Some(Rule::Rename))?;
            }
            None if write.op.relocates() => self.report.count(Rule::Rename),
            _ => {}
        }
        let write = &self.catalog.writes[id];
        if write.ended(Outcome::NoSource) && write.op.source().is_none() {
            self.report.violate(Rule::Rename, || {
                format!("{} missed the session's own files", self.catalog.describe(id))
            });
        }
        let past = self.closure(owed.past.clone(), (write.number > 1).then(|| id - 1))?;
        if let Some((mtime, cause)) = write.mtime.zip(past.mtime) {
            self.report.count(Rule::Mtime);
            if mtime < cause {
                self.report.violate(Rule::Mtime, || {
                    format!(
                        "{} has the mtime {mtime}, but one of its causes has {cause}",
                        self.catalog.describe(id)
                    )
                });
            }
        }
        self.order.place(&self.catalog, id, past);
        Ok(())
    }

    fn state(&mut self, who: Who, at: Micros, read: &Read) -> Option<State> {
        let state = State::new(&self.catalog, who, at, read);
        let complain = |text: &String| {
            self.report.violate(Rule::Origin, || format!("{}: {text}", self.catalog.describe_call(who, at)));
        };
        state.inspect_err(complain).ok()
    }

    /// `rule` is the promise at stake, for a read that is part of another call.
    fn read(
        &mut self,
        who: Who,
        at: Micros,
        read: &Read,
        owed: &mut Owed,
        rule: Option<Rule>,
    ) -> Result<(), Blocked> {
        let Some(mut state) = self.state(who, at, read) else { return Ok(()) };
        if self.is_declared(who, at) {
            state.spared = self.endangered.clone();
        }
        let is_old_cut = matches!(read.via, Via::Revisit { .. } | Via::Snapshot { is_new: false, .. });
        let rule = rule.or(match read.via {
            Via::Watch { .. } => Some(Rule::Watch),
            Via::Follow => Some(Rule::Follow),
            _ => None,
        });
        let place = &self.catalog.actors[who].session.place;
        let has_lapsed = self.history.lapses.iter().any(|(site, times)| site == place && times.contains(&at));
        let is_restored = self.history.restore.as_ref().is_some_and(|restore| restore.at < at);
        let published = if is_restored { &owed.remembered } else { &owed.published };
        let published = published.clone().filter(|_| !has_lapsed);
        let mut seen = self.closure(self.empty(), state.writes())?;
        let mut bound = seen.clone();
        if !is_old_cut {
            bound.join(&owed.past);
            published.iter().for_each(|published| bound.join(published));
        }
        let absences = state.absences(&self.catalog, &bound);
        let erased = self.closure(self.empty(), absences.iter().copied())?;
        absences.iter().for_each(|id| self.catalog.writes[*id].took_effect = true);
        bound.join(&erased);
        // A watch may never have mentioned a file that came and went, and a failed rename returns no state.
        if rule.is_none() {
            seen.join(&erased);
        }

        let mut promises = vec![];
        if !is_old_cut {
            let mut own = self.empty();
            own.counts[who] = owed.past.counts[who];
            promises.extend((own.counts[who] > 0).then_some((Rule::OwnWrites, own)));
            promises.extend(owed.tokens.clone().map(|tokens| (Rule::Token, tokens)));
            promises.push((Rule::Monotonic, owed.past.clone()));
            promises.extend(published.map(|published| (Rule::Published, published)));
        }
        promises.iter().for_each(|(rule, _)| self.report.count(*rule));
        self.judge(&state, read, &bound, &promises, rule);
        owed.past.join(&seen);

        let site = |who: Who| &self.catalog.actors[who].session.place.site;
        for id in state.writes().filter(|id| site(self.catalog.writes[*id].who) != site(who)) {
            let is_published = read.via == Via::Latest && !self.catalog.actors[who].session.is_early;
            for times in [&mut self.arrivals].into_iter().chain(is_published.then_some(&mut self.showings)) {
                times.entry((self.peers[who], id)).and_modify(|first| *first = at.min(*first)).or_insert(at);
            }
        }
        Ok(())
    }

    /// Blames a missing write on `rule`, or else on the first of the `promises` that covers it.
    fn judge(
        &mut self,
        state: &State,
        read: &Read,
        bound: &Clock,
        promises: &[(Rule, Clock)],
        rule: Option<Rule>,
    ) {
        let has_log = read.files.iter().any(|(file, _)| matches!(file, File::Log(_)));
        let always = [Rule::Intact, Rule::Origin, Rule::Causal, Rule::Atomic, Rule::Order];
        for rule in always.into_iter().chain(rule).chain(has_log.then_some(Rule::Appends)) {
            self.report.count(rule);
        }
        let catalog = &self.catalog;
        for flaw in state.flaws(catalog, &mut self.order, bound) {
            let (rule, text) = match flaw {
                Flaw::Other(rule, text) => (rule, text),
                Flaw::Lacks(slot, id) => {
                    let promise = promises.iter().find(|(_, clock)| catalog.writes[id].is_in(clock));
                    let (cause, why) = match (
                        state.writes().find(|shown| self.order.precedes(catalog, id, *shown)),
                        promise,
                    ) {
                        _ if state.writes().any(|shown| shown == id) => {
                            (Rule::Atomic, "which it shows elsewhere".into())
                        }
                        (_, Some((rule, _))) => (*rule, format!("which the {rule} rule owed it")),
                        (Some(effect), _) => {
                            (Rule::Causal, format!("a cause of {}, which it shows", catalog.describe(effect)))
                        }
                        _ => (
                            Rule::Causal,
                            "which is, or caused, the only explanation of an absence that it shows".into(),
                        ),
                    };
                    let text = format!(
                        "{}, which leaves out {}, {why}",
                        state.describe(catalog, slot),
                        catalog.describe(id)
                    );
                    (rule.unwrap_or(cause), text)
                }
            };
            self.report.violate(rule, || {
                format!("{}, {:?}: {text}", catalog.describe_call(state.who, state.at), state.via)
            });
        }
    }

    /// Two reads that must show the same.
    fn compare(&mut self, rule: Rule, first: (Who, Micros, &Read), second: (Who, Micros, &Read)) {
        if std::ptr::eq(first.2, second.2) {
            return;
        }
        self.report.count(rule);
        if first.2.files == second.2.files {
            return;
        }
        let only_in = |(who, at, read): (Who, Micros, &Read), other: &Read| {
            let extra = read.files.iter().find(|file| !other.files.contains(file));
            let shown: String = format!("{extra:?}").chars().take(400).collect();
            format!("\n  {}, {:?}, alone has {shown}", self.catalog.describe_call(who, at), read.via)
        };
        self.report.violate(rule, || {
            format!("two reads differ:{}{}", only_in(first, second.2), only_in(second, first.2))
        });
    }

    fn finish(mut self) -> Report {
        check_refusals(self.history, &self.catalog, &mut self.report);
        self.check_recency();
        if let Some(text) = self.order.contradiction(&self.catalog) {
            self.report.violate(Rule::Order, || text);
        }
        let place = |who: Who| &self.catalog.actors[who].session.place;
        for ((who, id), at) in self.arrivals {
            let write = &self.catalog.writes[id];
            self.report.sight((place(who).clone(), place(write.who).clone()), [(at, write.logged)]);
        }
        let writes = &self.catalog.writes;
        let unsure = writes.iter().filter(|write| write.outcome.is_none() || write.ended(Outcome::Raised));
        let applied = unsure.clone().filter(|write| write.took_effect).count();
        self.report.tally("History", "writes", writes.len() as u64);
        self.report.tally("History", "writes that raised or had no result", unsure.count() as u64);
        self.report.tally("History", "writes that took effect all the same", applied as u64);
        self.report
    }
}
