use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use plait_model::activity::Notes;
use plait_model::change::Verb;
use plait_model::history::History;
use plait_model::lost::Group;
use plait_model::query::{Answer, Ask, Detail, Query};
use plait_model::ranges::LaneRanges;
use plait_model::retained::Unfinished;
use plait_model::topology::Lost;
use plait_model::usage::{Region, Survey};
use plait_model::{
    Change, Cut, LaneId, Offset, OrderKey, Position, Retained, SiteId, Time, View, codec, deep, entry,
    limits, path, stored,
};

use crate::activity::Activity;
use crate::arrivals::Arrivals;
use crate::conflicts::{Contested, can_be_overlooked};
use crate::error::{Error, Result};
use crate::folders::Folders;
use crate::history::Reader;
use crate::late::{Finder, Incoming, Kept};
use crate::recent::{Recent, Touches};
use crate::reclaim::{Inquiry, Pruned, UsageMap};
use crate::record::{self, Arrival, Sight};
use crate::summaries::Summaries;
use crate::table::{DiskTable, Frontier, MemoryTable, Rows, Table};
use crate::tuning::Tuning;
use crate::unforwarded::Backlog;
use crate::vacancies::Vacancies;
use crate::void_writes::doubtful;
use crate::voided::Voids;
use crate::{authors, dismissals, key, priority, query};

/// Up to this many look-ups are quicker done on the spot than handed to another thread.
const PROMPT_ASKS: usize = 32;
/// And so are entries of up to this many bytes.
const PROMPT_BYTES: usize = 2048;

/// One replica of one index shard. One thread applies entries while any number answer queries.
pub struct Replica {
    table: Box<dyn Table>,
    /// Moves only once the table, the summaries and the recent log have all that it covers.
    frontier: RwLock<Frontier>,
    /// The last cut that the frontier was found to cover.
    covered: RwLock<Weak<Cut>>,
    /// Held while entries are applied.
    applying: Mutex<Voids>,
    usage_map: Mutex<Option<UsageMap>>,
    dir: Option<PathBuf>,
    pruned: Pruned,
    /// By what a survey may be pruning. It rises only while no entries are being applied.
    pruning: Pruned,
    summaries: Summaries,
    vacancies: Vacancies,
    recent: Recent,
    activity: RwLock<Activity>,
    folders: Folders,
    contested: Contested,
    arrivals: Arrivals,
    backlog: Backlog,
    tuning: Tuning,
}

impl Replica {
    /// Resumes from the last checkpoint in `dir`, or starts empty if there is none or it is damaged.
    /// Checkpoints and compaction run in the background, and dropping the replica makes a last checkpoint.
    pub fn open(dir: &std::path::Path) -> Result<Replica> {
        Self::open_tuned(dir, Tuning::default())
    }

    /// The same logic with no disk, threads or clock, for simulations.
    pub fn in_memory() -> Replica {
        Self::in_memory_tuned(Tuning { dead_records: 0, writer_slots: 1 << 10, ..Tuning::default() })
    }

    pub(crate) fn open_tuned(dir: &std::path::Path, tuning: Tuning) -> Result<Replica> {
        let (table, frontier) = DiskTable::open(dir, tuning)?;
        match Pruned::of(&table) {
            Err(error @ Error::Damaged(_)) => {
                tracing::warn!(?dir, %error, "the index replica starts empty");
                drop(table);
                std::fs::remove_dir_all(dir)?;
                Self::open_tuned(dir, tuning)
            }
            pruned => Ok(Self {
                pruned: pruned?,
                dir: Some(dir.into()),
                arrivals: Arrivals::open(dir, &frontier),
                ..Self::on(Box::new(table), frontier, tuning)
            }),
        }
    }

    pub(crate) fn in_memory_tuned(tuning: Tuning) -> Replica {
        Self::on(Box::new(MemoryTable::default()), Frontier::new(), tuning)
    }

    pub(crate) fn on(table: Box<dyn Table>, frontier: Frontier, tuning: Tuning) -> Replica {
        Replica {
            table,
            recent: Recent::new(&frontier, tuning.recent_bytes),
            activity: RwLock::default(),
            frontier: RwLock::new(frontier),
            covered: RwLock::default(),
            applying: Mutex::default(),
            usage_map: Mutex::default(),
            dir: None,
            vacancies: Vacancies::default(),
            folders: Folders::default(),
            contested: Contested::new(tuning.writer_slots),
            arrivals: Arrivals::default(),
            backlog: Backlog::default(),
            pruned: Pruned::default(),
            pruning: Pruned::default(),
            summaries: Summaries::new(tuning.summary_bytes),
            tuning,
        }
    }

    /// An independent replica in memory, as a restart would find this one after a checkpoint now.
    ///
    /// # Panics
    /// If the rows cannot be read, which cannot happen to a replica in memory.
    pub fn checkpoint_copy(&self) -> Replica {
        let _still = self.applying.lock();
        let table = MemoryTable::copy_of(&*self.table).expect("a table in memory can be read");
        let pruned = Pruned::of(&table).expect("a table in memory can be read");
        Self { pruned, ..Self::on(Box::new(table), self.frontier(), self.tuning) }
    }

    /// The room that it takes on disk, with what it has yet to write.
    pub fn stored_bytes(&self) -> u64 {
        self.table.stored_bytes()
    }

    pub fn arrivals(&self) -> &Arrivals {
        &self.arrivals
    }

    /// How far the replica has each lane.
    pub fn frontier(&self) -> Frontier {
        self.frontier.read().clone()
    }

    /// Whether the replica has all of `view`.
    pub fn covers(&self, view: &View) -> bool {
        let has = |lane, upto| upto <= self.frontier.read().get(&lane).copied().unwrap_or(0);
        if self.covered.read().as_ptr() != Arc::as_ptr(&view.cut) {
            if !view.cut.lanes.iter().all(|(&lane, cut)| has(lane, cut.upto)) {
                return false;
            }
            *self.covered.write() = Arc::downgrade(&view.cut);
        }
        view.ahead.iter().all(|own| has(own.lane, own.end))
    }

    /// Stores `entries`, which are all of this shard's entries of `lane` from its frontier or before
    /// up to `to`, and moves the frontier there. It blocks while the disk is behind. After an error
    /// nothing has changed.
    pub fn apply(&self, lane: LaneId, to: Offset, entries: &[u8]) -> Result<()> {
        let mut voids = self.applying.lock();
        let from = self.frontier.read().get(&lane).copied().unwrap_or(0);
        if to <= from {
            return Ok(());
        }
        voids.resume(&*self.table)?;
        let about = entries.len() / 64;
        let mut rows = Rows::with_capacity(about, entries.len() * 5 / 4);
        let mut touches = Touches::with_capacity(about, entries.len());
        let (mut keys, mut key) = (Vec::with_capacity(about), Vec::new());
        let (mut first_below, mut notes, mut incoming) = (Vec::new(), None, Vec::new());
        for entry in entry::decode_all(entries) {
            let entry = entry?;
            notes = Notes::decode(&entry, from);
            let written = entry.record.filter(|stamped| !stamped.change.is_empty());
            let verb = written.and_then(|stamped| Verb::of(stamped.change));
            key.clear();
            if entry.end <= from || !is_container(entry.container) {
                continue;
            } else if let Some((log, user)) = entry.author() {
                authors::store(&mut rows, entry.container, (lane, log), user);
                continue;
            } else if path::is_of_a_file(entry.path) {
                key::push_name(&mut key, entry.container, entry.path);
            } else if let (Some((_, short)), None) = (deep::parse_stand_in(entry.path), written) {
                key::push_short_name(&mut key, entry.container.as_bytes(), short);
            } else {
                continue;
            }
            if let (Some(stamped), Some(Verb::Unsaved | Verb::Dismiss)) = (written, verb) {
                let position = Position { lane, log: stamped.log, end: entry.end };
                let change = match stored::decode(stamped.change) {
                    Ok(Change::Unsaved(file)) => file.into_put(),
                    Ok(Change::Dismiss(dismissal)) if dismissal.group == Group::Unsaved => Change::Delete,
                    Ok(Change::Dismiss(dismissal)) => {
                        dismissals::store(&mut rows, &key, (stamped.key, position), &dismissal);
                        continue;
                    }
                    _ => continue,
                };
                let (mut row, change) =
                    (key::name(&key::unsaved(entry.container), entry.path), codec::encode(&change));
                touches.push(&row, stamped.log, entry.end);
                keys.push((stamped.key, Verb::of(&change), false));
                key::push_record(&mut row, stamped.key, position);
                record::store(&mut rows, &row, &change, &self.tuning);
            } else if let Some(stamped) = written {
                touches.push(&key, stamped.log, entry.end);
                keys.push((stamped.key, verb, verb.is_some_and(|it| can_be_overlooked(it, stamped.change))));
                voids.mark(&mut rows, &key, verb, stamped.change);
                let position = Position { lane, log: stamped.log, end: entry.end };
                if let Some(verb @ (Verb::ToFile { .. } | Verb::MovedAway)) = verb {
                    let (name, change) = (key.clone(), stamped.change);
                    incoming.push(Incoming { name, key: stamped.key, position, verb, change });
                }
                let listing =
                    (verb == Some(Verb::Put)).then(|| stored::put_and_resend(stamped.change, stamped.key));
                let listing = listing.flatten();
                if let Some([_, resend]) = &listing {
                    let (mut row, part) = (
                        key.clone(),
                        OrderKey { session: stamped.key.session.wrapping_add(1), ..stamped.key },
                    );
                    touches.push(&row, stamped.log, entry.end);
                    keys.push((part, Verb::of(resend), false));
                    key::push_record(&mut row, part, position);
                    record::store(&mut rows, &row, resend, &self.tuning);
                }
                key::push_record(&mut key, stamped.key, position);
                record::store(
                    &mut rows,
                    &key,
                    listing.as_ref().map_or(stamped.change, |[put, _]| put),
                    &self.tuning,
                );
            } else {
                if let Some(stamped) = entry.record {
                    let (mut row, position) =
                        (key::first_below(&key), Position { lane, log: stamped.log, end: entry.end });
                    key::push_record(&mut row, stamped.key, position);
                    rows.push(&row, &[&[record::NO_CHANGE]]);
                    first_below.push((key.clone(), stamped.key, position));
                }
                key::push_hint(&mut key);
                rows.push(&key, &[]);
            }
        }
        let mut finder =
            Finder { table: &*self.table, rows: &mut rows, pruned: &self.pruned, kept: Vec::new() };
        finder.take(&incoming, |name| voids.may_be_at(name))?;
        let late = finder.kept;
        doubtful::note(&*self.table, [&self.pruned, &self.pruning], &incoming, &mut rows)?;
        self.table.write(&rows, lane, to)?;
        self.announce_late(&late);
        let records = || {
            let arrival = |((name, log, end), &(key, verb, _))| Arrival {
                name,
                key,
                position: Position { lane, log, end },
                verb,
            };
            touches.iter().zip(&keys).map(arrival)
        };
        self.summaries.arrived(records().map(|record| (record.name, record.key, record.position)));
        self.vacancies.arrived(records());
        self.contested.arrived(records().zip(keys.iter().map(|&(.., is_link)| is_link)));
        let first_below =
            first_below.iter().map(|&(ref name, key, position)| Arrival { name, key, position, verb: None });
        self.folders.arrived(records(), first_below, self.tuning.folder_marks);
        let noted = voids.arrived(&*self.table, records()).and_then(|voided| match voided.len() {
            0 => Ok(()),
            _ => self.table.write(&voided, lane, to),
        });
        if let Err(error) = noted {
            tracing::warn!(%error, "the status may miss some void writes");
        }
        self.arrivals.note_stored(lane, to, keys.iter().map(|(key, ..)| key.time).min());
        self.recent.add(lane, &touches);
        self.activity.write().add(lane, from..to, notes, self.tuning.notes);
        self.frontier.write().insert(lane, to);
        Ok(())
    }

    /// Tells what is kept in memory of the late files' records that are in the table now.
    fn announce_late(&self, late: &[Kept]) {
        if late.is_empty() {
            return;
        }
        late.iter().flat_map(|kept| &kept.file).for_each(|(old, born)| self.backlog.arrived(old, *born));
        // Like a rewrite, such a record can bring a name about, and does not date the directory.
        let records = |side: usize| {
            late.iter().map(move |Kept { name, key, positions, .. }| Arrival {
                name,
                key: *key,
                position: positions[side],
                verb: Some(Verb::Rewrite),
            })
        };
        self.summaries.arrived(records(0).map(|record| (record.name, record.key, record.position)));
        self.vacancies.arrived(records(0));
        self.folders.arrived(records(0).chain(records(1)), std::iter::empty(), self.tuning.folder_marks);
        records(0).chain(records(1)).for_each(|record| self.recent.add_late(record.name, record.position));
    }

    /// Whether a thread that others wait for may apply this many bytes of entries now. All but the shortest
    /// entries have more than 16 bytes, and make rows of less than twice their size.
    pub fn applies_promptly(&self, bytes: usize) -> bool {
        bytes <= PROMPT_BYTES && self.table.is_ready_for(bytes / 16, 2 * bytes)
    }

    /// One answer for each ask, in order, or [`Error::Behind`] unless the replica [covers](Self::covers) `view`.
    /// That must cover `since`. Records in a `lost` range count as absent. It gives
    /// [`Error::Expired`] for a view that needs records which [`Self::survey`] has removed.
    pub fn answer(
        &self,
        view: &View,
        since: Option<&Cut>,
        lost: &[Lost],
        asks: &[Ask],
    ) -> Result<Vec<Answer>> {
        if !self.covers(view) {
            return Err(Error::Behind);
        }
        let answers = query::answer(
            self.reader(view, lost),
            since,
            (&self.recent, &self.activity),
            (&self.folders, &self.contested, &self.backlog),
            asks,
        );
        self.pruned.check_revived(Sight { view, lost })?;
        self.pruned.check(view, asks).and(answers)
    }

    /// Gives [`Error::Revived`], as every answer would, if the replica must be rebuilt because of `lost`.
    pub fn check_losses(&self, lost: &[Lost]) -> Result<()> {
        self.pruned.check_losses(lost)
    }

    /// Like [`Self::answer`], for a thread that others wait for. It gives [`Error::Slow`] for anything
    /// but a few look-ups and short layouts, and rather than fold a long history or wait for a reader who does.
    pub fn answer_promptly(&self, view: &View, lost: &[Lost], asks: &[Ask]) -> Result<Vec<Answer>> {
        let is_layout = |ask: &Ask| matches!(ask.query, Query::File { detail: Detail::Layout, .. });
        if asks.len() > PROMPT_ASKS || !asks.iter().all(|ask| ask.query.is_look_up() || is_layout(ask)) {
            return Err(Error::Slow);
        } else if !self.covers(view) {
            return Err(Error::Behind);
        }
        let allowance = Cell::new(self.tuning.prompt_rows);
        let reader = Reader { allowance: Some(&allowance), ..self.reader(view, lost) };
        let answers = query::answer(
            reader,
            None,
            (&self.recent, &self.activity),
            (&self.folders, &self.contested, &self.backlog),
            asks,
        );
        self.pruned.check_revived(Sight { view, lost })?;
        self.pruned.check(view, asks).and(answers)
    }

    /// Finds the blocks that records name, apart from those that are dead by `retained`, and lists them
    /// in the `listed` regions. It says whether many records are dead, and removes them now or in a later survey. Others apply
    /// and answer meanwhile. The first survey reads every record.
    ///
    /// `None` if the replica lacks some of `horizon`, or has been pruned by something later.
    pub fn survey(
        &self,
        retained: &Arc<Retained>,
        horizon: &Arc<Cut>,
        lost: &[Lost],
        listed: &BTreeSet<Region>,
    ) -> Result<Option<(Survey, bool)>> {
        let history = &History::back_to(Time::MAX).into();
        self.survey_twice(
            (retained, None, history, &Unfinished::new()),
            horizon,
            (lost, &Arc::default(), &[]),
            listed,
            true,
        )
    }

    /// The same for a site that has `lacked` bytes: no record that names those supersedes another. It gives second
    /// lists by `shown`, which retains no more, and removes no record unless it `prunes`. What `history` needs stays.
    pub fn survey_twice(
        &self,
        (retained, shown, history, unfinished): (
            &Arc<Retained>,
            Option<&Arc<Retained>>,
            &Arc<History>,
            &Unfinished,
        ),
        horizon: &Arc<Cut>,
        (lost, lacked, retired): (&[Lost], &Arc<LaneRanges>, &[SiteId]),
        listed: &BTreeSet<Region>,
        prunes: bool,
    ) -> Result<Option<(Survey, bool)>> {
        let mut usage_map = self.usage_map.lock();
        let view = &horizon.clone().into();
        let is_behind = !self.covers(view);
        self.pruned.check_revived(Sight { view, lost })?;
        if retained.revives(&self.pruned.by()) {
            return Err(Error::Revived);
        } else if is_behind || !retained.follows(&self.pruned.by()) {
            return Ok(None);
        }
        if prunes {
            let _still = self.applying.lock();
            self.pruning.raise(retained, history, lost);
        }
        self.recent.forget_below(&retained.floor);
        let (table, dir, tuning) = (&*self.table, self.dir.as_deref(), &self.tuning);
        let inquiry = Inquiry {
            table,
            frontier: self.frontier(),
            retained,
            history,
            unfinished,
            contested: &self.contested,
            lost,
            lacked,
            retired,
            listed,
            prunes,
            dir,
            tuning,
        };
        let usage_map = &mut *usage_map;
        let mut answer = || {
            let (mut survey, had_dead) = inquiry.answer(usage_map, &self.pruned)?;
            if let Some(retained) = shown {
                Inquiry { retained, frontier: inquiry.frontier.clone(), lacked: &Arc::default(), ..inquiry }
                    .list_again(&mut survey)?;
            }
            Ok(Some((survey, had_dead)))
        };
        // A replica in memory has no threads.
        if dir.is_some() { priority::in_background("index-survey", answer)? } else { answer() }
    }

    pub(crate) fn reader<'a>(&'a self, view: &'a View, lost: &'a [Lost]) -> Reader<'a> {
        let (table, sight) = (&*self.table, Sight { view, lost });
        Reader {
            table,
            summaries: &self.summaries,
            vacancies: &self.vacancies,
            tuning: &self.tuning,
            pruned: &self.pruned,
            arrivals: &self.arrivals,
            sight,
            allowance: None,
            last: None,
        }
    }
}

/// Nodes refuse other names before they store them. One that got in would upset the order of keys.
fn is_container(container: &str) -> bool {
    (1..=limits::CONTAINER).contains(&container.len()) && !container.contains('\0')
}
