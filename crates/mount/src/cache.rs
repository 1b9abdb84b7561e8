//! What the mount knows of paths: the site's answers, with the mount's own writes applied on top.
//!
//! Two rules decide whether an answer may be repeated. For the promises, its view must have had all
//! that the session has seen since (see [`Horizon`]). For freshness, it must be very young, or a watch
//! must show that nobody else has written to the container since it was given. With read leases, the [`Watched`] directories
//! replace both rules.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use plait_client::{Event, Horizon, Path, Stat};
use plait_model::query::{Entries, Lineage};
use plait_model::ties::Ties;
use plait_model::{OrderKey, SessionId, Time};
use rustc_hash::FxHashMap;

use crate::backlog::{Edit, Seq};
use crate::dir_times::{DirTime, clock};
use crate::predict::{Prediction, is_same_file, predict, stamp};
use crate::watched::Watched;

/// How long an answer lasts while others write to the container.
const BRIEFLY: Duration = Duration::from_millis(5);
/// How long the watch may be silent before it no longer counts.
pub const WATCH_SILENCE: Duration = Duration::from_millis(600);
/// The cache starts afresh when it has taken this many entries.
const ENTRIES: usize = 500_000;

/// The circumstances in which a question was asked.
#[derive(Clone, Copy)]
pub struct Asked {
    pub at: Instant,
    pub horizon: Horizon,
    /// The answer has the mount's operations up to here.
    pub acknowledged: Seq,
}

/// Decides which answers may be repeated.
#[derive(Clone, Copy, Default)]
pub struct Trust {
    /// Answers to earlier questions are void.
    cleared: Option<Instant>,
    /// From when until when the watch has shown that nobody else wrote.
    pub quiet: Option<(Instant, Instant)>,
}

impl Trust {
    fn quiet_since(&self, now: Instant) -> Option<Instant> {
        self.quiet.filter(|&(_, until)| now < until + WATCH_SILENCE).map(|(since, _)| since)
    }

    pub fn allows(&self, then: Option<Asked>, now: Asked) -> bool {
        then.is_some_and(|then| {
            Some(then.at) > self.cleared
                && then.horizon.views >= now.horizon.news
                && (now.at < then.at + BRIEFLY
                    || self.quiet_since(now.at).is_some_and(|since| since <= then.at))
        })
    }
}

#[derive(Default)]
struct Entry {
    stat: Option<Stat>,
    /// `None` if the stat is only a guess.
    asked: Option<Asked>,
    /// When the answer came, if the watch will report all that outdates it.
    learned: Option<Instant>,
    /// The mount's last operation on the path, and those that are yet to give it its mtime and lineage.
    written: Seq,
    mtime_from: Seq,
    dated_by: Seq,
    begun_by: Seq,
    /// The mount has changed the path.
    is_own: bool,
}

#[derive(Default)]
struct Dir {
    entries: BTreeMap<Box<[u8]>, Entry>,
    /// The listing by which a name without an entry is absent.
    listed: Option<Asked>,
    /// As in an entry, for that and for `timed`.
    learned: Option<Instant>,
    learned_time: Option<Instant>,
    written: Seq,
    /// A listing has had the mount's operations up to here, and the entries have forgotten them.
    settled: Seq,
    /// How often the site was asked about single names since the last listing.
    questions: u32,
    time: DirTime,
    /// The answer by which nobody else has changed that.
    timed: Option<Asked>,
    /// It had all of the mount's operations here.
    is_timed_whole: bool,
    /// When the mount last changed a name here other than through the backlog. Earlier questions may have missed that.
    renamed: Option<Instant>,
}

#[derive(Default)]
pub struct Cache {
    dirs: FxHashMap<Box<[u8]>, Dir>,
    taken: usize,
    own: Option<SessionId>,
    pub trust: Trust,
    pub watched: Watched,
}

/// The parent's path and the last component.
pub fn split(path: &Path) -> (&[u8], &[u8]) {
    let path = path.as_bytes();
    path.iter().rposition(|&byte| byte == b'/').map_or((&[], path), |at| (&path[..at], &path[at + 1..]))
}

pub fn parent_in(path: &[u8]) -> &[u8] {
    plait_model::path::ancestors(path).next().unwrap_or_default()
}

/// Whether `stat` is `known`, which may be the mount's prediction.
pub fn agrees(known: &Stat, stat: &Stat) -> bool {
    let Stat { lineage: Lineage { digest, writes, .. }, ties: Ties { history, .. }, .. } =
        *if known.lineage.digest == 0 { stat } else { known };
    let mut known = Stat { lineage: Lineage { digest, writes, ..known.lineage }, ..known.clone() };
    known.ties.history = history;
    *stat == known
}

fn place_of(stat: Option<&Stat>) -> Option<&[u8]> {
    stat.filter(|stat| stat.is_dir()).map(|dir| dir.path.as_bytes())
}

pub fn parent_of(path: &Path) -> Path {
    Path::dir(split(path).0).expect("a path's parent is a path")
}

impl Cache {
    fn dir(&mut self, path: &[u8]) -> &mut Dir {
        if !self.dirs.contains_key(path) {
            self.taken += 1;
            self.dirs.insert(path.into(), Dir::default());
        }
        self.dirs.get_mut(path).expect("it was just added")
    }

    fn entry(&self, path: &Path) -> Option<&Entry> {
        let (dir, name) = split(path);
        self.dirs.get(dir)?.entries.get(name)
    }

    fn entry_mut(&mut self, path: &Path) -> &mut Entry {
        let (dir, name) = split(path);
        self.taken += usize::from(self.entry(path).is_none());
        let dir = self.dir(dir);
        dir.entries.entry(name.into()).or_insert(Entry {
            asked: dir.listed,
            learned: dir.learned,
            ..Entry::default()
        })
    }

    fn covers(&self, dir: &[u8], place: Option<&[u8]>, answer: Option<(Asked, Instant)>, now: Asked) -> bool {
        answer
            .is_some_and(|it| Some(it.0.at) > self.trust.cleared && self.watched.covers(dir, place, it, now))
    }

    /// What it has of the name, however old, with the question and the answer's time.
    fn answer(&self, path: &Path) -> Option<(Option<&Stat>, Asked, Option<Instant>)> {
        let (dir, name) = split(path);
        let dir = self.dirs.get(dir)?;
        match dir.entries.get(name) {
            Some(entry) => Some((entry.stat.as_ref(), entry.asked?, entry.learned)),
            None => Some((None, dir.listed?, dir.learned)),
        }
    }

    pub fn known(&self, path: &Path) -> Option<Option<&Stat>> {
        self.answer(path).map(|(stat, ..)| stat)
    }

    /// Whether the watch will report the end of a directory that has a record here.
    pub fn has_explicit_dir(&self, path: &Path) -> bool {
        let now = Asked { at: Instant::now(), horizon: Horizon::default(), acknowledged: 0 };
        matches!(self.covered(path, now), Some((Some(stat), _)) if stat.is_dir() && stat.last.is_some())
    }

    /// What is at the path and when that was asked, if the watch vouches for it.
    pub fn covered(&self, path: &Path, now: Asked) -> Option<(Option<&Stat>, Instant)> {
        let (stat, asked, learned) = self.answer(path)?;
        self.covers(split(path).0, place_of(stat), Some(asked).zip(learned), now).then_some((stat, asked.at))
    }

    /// Whether what was found out about the path `then` still holds.
    pub fn holds(&self, path: &Path, then: Option<Asked>, now: Asked) -> bool {
        self.trust.allows(then, now)
            || self.covered(path, now).zip(then).is_some_and(|((_, at), then)| at <= then.at)
    }

    /// The outer `None` if the site must be asked.
    pub fn stat(&self, path: &Path, now: Asked) -> Option<Option<Stat>> {
        let (stat, asked, _) = self.answer(path)?;
        self.holds(path, Some(asked), now).then(|| stat.cloned())
    }

    pub fn is_listed(&self, path: &Path, now: Asked) -> bool {
        self.dirs.get(path.as_bytes()).is_some_and(|dir| {
            self.trust.allows(dir.listed, now)
                || self.covers(path.as_bytes(), None, dir.listed.zip(dir.learned), now)
        })
    }

    pub fn children(&self, path: &Path, now: Asked) -> Option<Vec<Stat>> {
        let dir = self.dirs.get(path.as_bytes())?;
        // Most are from the listing itself.
        let holds = |entry: &Entry| {
            (entry.asked.map(|it| it.at), entry.learned) == (dir.listed.map(|it| it.at), dir.learned)
                || self.trust.allows(entry.asked, now)
                || self.covers(path.as_bytes(), None, entry.asked.zip(entry.learned), now)
        };
        (self.is_listed(path, now) && dir.entries.values().all(holds))
            .then(|| dir.entries.values().filter_map(|entry| entry.stat.clone()).collect())
    }

    /// Like [`Self::doubt`], but it takes no room for a name of which nothing is known.
    pub fn outdate(&mut self, path: &Path) {
        if self.answer(path).is_some() {
            self.doubt(path);
        }
    }

    pub fn outdate_time_above(&mut self, path: &Path) {
        self.dirs.get_mut(split(path).0).into_iter().for_each(|dir| dir.timed = None);
    }

    /// The mount's last operation on `path`, if that may be unacknowledged.
    pub fn written(&self, path: &Path) -> Seq {
        self.entry(path).map_or(0, |entry| entry.written)
    }

    pub fn written_in(&self, dir: &Path) -> Seq {
        self.dirs.get(dir.as_bytes()).map_or(0, |dir| dir.written)
    }

    /// Whether an answer about names in `dir` is likely to be of use later.
    pub fn would_last(&self, dir: &Path, now: Asked) -> bool {
        self.trust.quiet_since(now.at).is_some() || self.watched.is_calm(dir.as_bytes())
    }

    /// Counts a question about one name, and says whether to list its directory instead.
    pub fn is_worth_listing(&mut self, dir: &Path, now: Asked) -> bool {
        const AFTER: u32 = 3;
        if !self.would_last(dir, now)
            || (self.watched.run.is_some()
                && self.is_listed(dir, Asked { horizon: Horizon { unchecked: 0, ..now.horizon }, ..now }))
        {
            return false;
        }
        let questions = &mut self.dir(dir.as_bytes()).questions;
        *questions = questions.saturating_add(1);
        *questions == AFTER
    }

    /// What it has of the `most` names that follow `path` in its directory, however old.
    pub fn after(&self, path: &Path, most: usize) -> impl Iterator<Item = &Stat> + use<'_> {
        let (dir, name) = split(path);
        let later = self.dirs.get(dir).map(|dir| dir.entries.range::<[u8], _>((Excluded(name), Unbounded)));
        later.into_iter().flatten().take(most).filter_map(|(_, entry)| entry.stat.as_ref())
    }

    /// Fills in what the mount could not predict of a file that it has written.
    pub fn complete(&mut self, stat: Stat) {
        if self
            .known(&stat.path)
            .flatten()
            .is_some_and(|known| known.lineage.digest == 0 && agrees(known, &stat))
        {
            let entry = self.entry_mut(&stat.path);
            entry.stat = Some(stat);
        }
    }

    pub fn learn(&mut self, path: &Path, stat: Option<Stat>, asked: Asked) {
        self.make_room(asked.acknowledged);
        let settled = self.dir(split(path).0).settled;
        let learned = self.watched.learn(split(path).0, place_of(stat.as_ref()), asked);
        let entry = self.entry_mut(path);
        if entry.written.max(settled) <= asked.acknowledged {
            (entry.stat, entry.asked, entry.learned) = (stat, Some(asked), learned);
        }
    }

    pub fn learn_children(&mut self, dir: &Path, children: &[Stat], asked: Asked) {
        self.make_room(asked.acknowledged);
        self.taken += children.len();
        let learned = self.watched.learn(dir.as_bytes(), None, asked);
        let dir = self.dir(dir.as_bytes());
        if asked.acknowledged < dir.settled || Some(asked.at) < dir.renamed {
            return;
        }
        (dir.listed, dir.questions, dir.settled) = (Some(asked), 0, asked.acknowledged.min(dir.written));
        dir.learned = learned;
        dir.entries.retain(|_, entry| entry.written > asked.acknowledged);
        for stat in children {
            let entry = Entry { stat: Some(stat.clone()), asked: Some(asked), learned, ..Entry::default() };
            dir.entries.entry(split(&stat.path).1.into()).or_insert(entry);
        }
    }

    /// Applies an operation that the mount has just queued. That makes an entry no younger.
    pub fn write(&mut self, path: &Path, seq: Seq, apply: Prediction) {
        self.dir(split(path).0).written = seq;
        let entry = self.entry_mut(path);
        let (was_absent, asked) = (entry.stat.is_none(), entry.asked);
        (entry.written, entry.is_own) = (seq, true);
        entry.mtime_from = apply.stamps_mtime.map_or(entry.mtime_from, |stamps| if stamps { seq } else { 0 });
        entry.dated_by = apply.stamps_mtime.map_or(entry.dated_by, |_| seq);
        if apply.begins_file {
            entry.begun_by = seq;
        }
        entry.asked.take_if(|_| apply.is_unsure);
        entry.stat = apply.stat;
        let (is_absent, is_dir) = (entry.stat.is_none(), entry.stat.as_ref().is_some_and(Stat::is_dir));
        if was_absent != is_absent && !apply.is_unsure {
            let (dir, name) = split(path);
            self.dir(dir).time.count(name, was_absent);
        }
        if was_absent && is_dir {
            let dir = self.dir(path.as_bytes());
            (dir.listed, dir.learned) = (asked, None);
        }
    }

    /// The mount writes by path only where it has found no file, whatever an entry says by now.
    pub fn predict(&self, path: &Path, edit: &Edit) -> Prediction {
        let known = self.entry(path).and_then(|entry| entry.stat.clone());
        let creates = matches!(edit, Edit::Append(_)) && known.is_some();
        Prediction { is_unsure: creates, ..predict(path, known.filter(|_| !creates), edit) }
    }

    /// Like [`Self::predict`], for an edit of only the file that began at `born`.
    pub fn predict_in(&self, path: &Path, born: OrderKey, edit: &Edit) -> Prediction {
        let takes_it = |stat: &Stat| {
            stat.lineage.opening() == Some(born)
                || (is_same_file(Some(born), stat) && stat.lineage.rewritten < Some(born))
        };
        match self.entry(path).and_then(|entry| entry.stat.clone()) {
            Some(stat) if *edit == Edit::Rewrite && is_same_file(Some(born), &stat) => {
                let mut rewritten = predict(path, Some(stat), edit);
                rewritten.stat.iter_mut().for_each(|stat| stat.lineage.readmitted = Some(born));
                rewritten
            }
            Some(stat) if takes_it(&stat) => predict(path, Some(stat), edit),
            // The inode waits for a rewrite's key under each name, also one that was never looked up.
            stat => {
                Prediction { stat, stamps_mtime: None, begins_file: *edit == Edit::Rewrite, is_unsure: true }
            }
        }
    }

    /// Whether the site need not be asked for a directory's time.
    pub fn knows_entry_time(&self, path: &Path, now: Asked) -> bool {
        self.dirs.get(path.as_bytes()).is_some_and(|dir| {
            let is_better_now = !dir.is_timed_whole && dir.written <= now.acknowledged;
            (self.trust.allows(dir.timed, now) || self.covers_entry_time(path, now)) && !is_better_now
        })
    }

    pub fn covers_entry_time(&self, dir: &Path, now: Asked) -> bool {
        let answer = self.dirs.get(dir.as_bytes()).and_then(|dir| dir.timed.zip(dir.learned_time));
        self.covers(dir.as_bytes(), None, answer, now)
    }

    pub fn learn_entry_time(&mut self, stat: &Stat, entries: Entries, asked: Asked) {
        self.make_room(asked.acknowledged);
        let learned = self.watched.learn(stat.path.as_bytes(), None, asked);
        let dir = self.dir(stat.path.as_bytes());
        dir.learned_time = learned;
        let is_current = Some(asked.at) > dir.renamed;
        let is_whole = dir.written <= asked.acknowledged && is_current;
        dir.time.learn(stat, entries, is_whole, clock());
        (dir.timed, dir.is_timed_whole) = (is_current.then_some(asked), is_whole);
    }

    pub fn follow_entries(&mut self, dir: &mut Stat) {
        self.dir(dir.path.as_bytes()).time.show(dir, clock());
    }

    /// The mount has made or removed this name, by an operation with this time.
    pub fn name_changed(&mut self, path: &Path, time: Time) {
        self.dir(split(path).0).time.changed_at(time);
    }

    fn doubt_time_above(&mut self, path: &Path) {
        let dir = self.dir(split(path).0);
        dir.time.doubt();
        (dir.timed, dir.renamed) = (None, Some(Instant::now()));
    }

    /// Whether the operation is the last by which the mount has begun a file at the path.
    pub fn is_begun_by(&self, path: &Path, seq: Seq) -> bool {
        self.entry(path).is_some_and(|entry| entry.begun_by == seq)
    }

    /// Fills in what follows from an operation's order key.
    pub fn stamp(&mut self, path: &Path, seq: Seq, key: OrderKey) {
        self.own = Some(key.session);
        let Entry { stat: Some(stat), mtime_from, dated_by, begun_by, .. } = self.entry_mut(path) else {
            return;
        };
        stat.last = Some(key);
        if *mtime_from == seq {
            stat.mtime = key.time as i64;
        }
        if *dated_by == seq && stat.is_dir() {
            stat.dated = key.time;
        }
        if *begun_by == seq {
            stamp(&mut stat.lineage, key);
        }
    }

    /// Makes the next question about the path go to the site.
    pub fn doubt(&mut self, path: &Path) {
        self.entry_mut(path).asked = None;
    }

    /// Likewise for the names in a directory, and the time that follows from them.
    pub fn doubt_listing(&mut self, dir: &Path) {
        let dir = self.dir(dir.as_bytes());
        (dir.listed, dir.timed) = (None, None);
    }

    /// Likewise for a name that has been made or removed other than through the backlog.
    pub fn doubt_name(&mut self, path: &Path) {
        self.doubt(path);
        self.doubt_time_above(path);
    }

    /// Records a file's rename, which is acknowledged.
    pub fn moved(&mut self, from: &Path, to: &Path) {
        self.doubt_name(to);
        self.doubt_time_above(from);
        let entry = self.entry_mut(from);
        (entry.stat, entry.is_own) = (None, true);
    }

    /// Whether the mount's own writes explain the event.
    pub fn expects(&self, event: &Event) -> bool {
        let entry = self.entry(&event.path);
        let known = entry.filter(|entry| entry.asked.is_some()).and_then(|entry| entry.stat.as_ref());
        let Some(stat) = &event.stat else {
            return known.is_none() && entry.is_some_and(|entry| entry.is_own);
        };
        // Another's write may lie below the mount's last.
        stat.last.map(|last| last.session) == self.own
            && known.is_none_or(|known| known.last > stat.last || agrees(known, stat))
    }

    /// Forgets all but which operations are unacknowledged.
    pub fn clear(&mut self, acknowledged: Seq) {
        self.dirs.retain(|_, dir| dir.written > acknowledged);
        for dir in self.dirs.values_mut() {
            dir.entries.retain(|_, entry| entry.written > acknowledged);
            dir.time.doubt();
        }
        (self.taken, self.trust.cleared) = (0, Some(Instant::now()));
    }

    pub fn make_room(&mut self, acknowledged: Seq) {
        if self.taken > ENTRIES {
            self.clear(acknowledged);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_late_answer_undoes_a_write_that_a_listing_has_shown() {
        let (mut cache, at) = (Cache::default(), Instant::now());
        let (root, path) = (Path::default(), Path::file("f").unwrap());
        let [before, after] =
            [0, 1].map(|acknowledged| Asked { at, horizon: Horizon::default(), acknowledged });
        cache.write(&path, 1, cache.predict(&path, &Edit::Append(vec![1])));
        let written = cache.entry(&path).unwrap().stat.clone();
        cache.learn_children(&root, written.as_slice(), after);
        cache.learn(&path, None, before);
        assert_eq!(cache.stat(&path, after), Some(written.clone()));
        cache.learn_children(&root, &[], before);
        assert_eq!(cache.stat(&path, after), Some(written));
    }
}
