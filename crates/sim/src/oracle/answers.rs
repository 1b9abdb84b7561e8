//! Promises 3 and 4: each answer's view covers the session's past, and the answer is that view's fold.

use std::collections::BTreeMap;

use plait_model::query::Stat;
use plait_model::{Path, SiteId, View};
use plait_protocol::Now;
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::client::{At, Call, CallId, Read, Response, Value};

use super::files::Summary;
use super::hidden::plain;
use super::history::{OpId, OpSet};
use super::{Effect, Oracle, SessionNumber, Sight};

/// The words of a file in order of value. Writers fill each append with a word of its own.
fn sorted_words(bytes: &[u8]) -> Vec<&[u8]> {
    let mut words: Vec<_> = bytes.chunks(4).collect();
    words.sort_unstable();
    words
}

impl Oracle {
    pub(super) fn answered(&mut self, number: SessionNumber, id: CallId, response: &Response) {
        let Some((call, mut viewed, own)) = self.sessions[number].calls.remove(&id) else { return };
        let (at, read, reached) = match call {
            Call::Read { at, read } => (at, read, None),
            Call::ReadEarly { at, read, early } => (at, read, early.since),
            _ => return,
        };
        if self.sessions[number].early
            && response.early.is_none()
            && matches!(read, Read::Nothing | Read::Snapshots { .. })
        {
            // It only waited for its writes to be published, and saw no file.
            viewed = OpSet::default();
        }
        self.checks.count("reads");
        let view = match (at, response.mark) {
            (At::Pinned(view), _) => view,
            (_, mark) => {
                let cut = self.cuts[&mark.expect("a read names its cut")].clone();
                View { cut, ahead: response.ahead.clone() }
            }
        };
        let sight = Sight { view: view.clone(), early: response.early.clone() };
        self.check_early_answer(number, &sight);
        let shown = self.shown_in(&sight);
        if let Some(mark) = response.mark {
            let session = &self.sessions[number];
            for (rule, due) in [("own writes", &own), ("monotonic", &viewed), ("fresh", &session.fresh)] {
                let lacking = due.iter().find(|&op| !shown.has(op) && !self.history.ops[op].is_lost());
                let lacking = lacking.map(|op| self.history.ops[op].key);
                require!(lacking.is_none(), "{rule}: session {number} lacks {lacking:?} in {sight:?}");
            }
            let session = &mut self.sessions[number];
            session.viewed.extend(shown.iter());
            session.restored_at.take_if(|at| self.freshness.terms[&mark.term] > *at);
            session.has_lost_its_past &= session.restored_at.is_some();
        }
        if self.ignores_files {
            return;
        }
        let seen = self.check_value(&read, reached, &response.value, &shown);
        let session = &mut self.sessions[number];
        session.causes.extend(seen);
        session.causes.sort_unstable();
        session.causes.dedup();
        session.answers.push(shown.clone());
        match read {
            // A rename under a claim may read again, and then moves what its last view showed.
            Read::PlainLayout { .. } if let Some(relocation) = session.renaming.clone() => {
                session.planned = Some((relocation, shown))
            }
            Read::Stat(paths)
                if let Some(relocation) = &session.renaming
                    && paths.first() == Some(&relocation.from) =>
            {
                session.planned_for_own_put = Some((relocation.clone(), shown))
            }
            Read::Layout(_) if let Some(relocation) = session.renaming.take_if(|it| it.to.is_none()) => {
                session.planned = Some((relocation, shown))
            }
            Read::Growth { .. } => session.followed = Some(sight),
            _ => {}
        }
    }

    pub(super) fn summary_at(&self, path: &Path, shown: &OpSet) -> Option<Summary> {
        self.files.state_at(path, shown).summary()
    }

    pub(super) fn files_at(&self, dir: &Path, shown: &OpSet) -> BTreeMap<Path, Summary> {
        let files = self.files.at_or_below(dir);
        files.filter_map(|path| Some((path.clone(), self.summary_at(path, shown)?))).collect()
    }

    /// Compares an answer with the fold, and gives the operations that it has let the session see.
    /// `early` is the early cut that a follower had reached.
    fn check_value(&self, read: &Read, early: Option<EarlyCut>, value: &Value, shown: &OpSet) -> Vec<OpId> {
        let mut seen = Vec::new();
        let mut compare = |path: &Path, stat: Option<&Stat>| {
            require_eq!(
                stat.and_then(Summary::of),
                self.summary_at(path, shown),
                "same bytes: the state of {path:?}"
            );
            seen.extend(self.files.evident(path, shown));
        };
        match (read, value) {
            (Read::Stat(paths), Value::Stats(stats)) => {
                for (path, stat) in paths.iter().zip(stats) {
                    compare(path, stat.as_ref());
                    let exists = !self.files_at(path, shown).is_empty();
                    require_eq!(stat.is_some(), exists, "same bytes: whether {path:?} exists");
                }
            }
            (Read::Get { paths, offset, len }, Value::Contents(contents)) => {
                for (path, content) in paths.iter().zip(contents) {
                    compare(path, content.as_ref().map(|content| &content.stat));
                    let bytes = self.files.state_at(path, shown).bytes();
                    let range = bytes.get(*offset as usize..).unwrap_or_default();
                    let data = content.as_ref().map_or(&[][..], |content| &content.data);
                    require!(
                        range.starts_with(data) && data.len() as u64 <= *len,
                        "same bytes: {path:?} has {data:02x?} at {offset}, not {range:02x?}"
                    );
                }
            }
            (Read::Layout(path), Value::Layout(file)) => compare(path, file.as_ref().map(|file| &file.stat)),
            // It gives nothing unless both ends are plain, and the rename then asks again.
            (Read::PlainLayout { from, to }, Value::Layout(Some(file))) => {
                compare(from, Some(&file.stat));
                let is_plain = |end| self.files_at(end, shown).keys().all(|path| path == end);
                require!(is_plain(from) && is_plain(to), "same bytes: {from:?} or {to:?} is a directory");
            }
            (Read::List { dir, recursive, after, .. }, Value::List(pages)) => {
                let page = pages.merge().expect("same bytes: a page decodes");
                let listed: BTreeMap<_, _> =
                    page.items.iter().map(|file| (&file.stat.path, &file.stat)).collect();
                let in_page = |path: &&Path| {
                    Some(*path) > after.as_ref() && page.until.as_ref().is_none_or(|until| *path <= until)
                };
                let is_listed =
                    |path: &&Path| path.below(dir).is_some_and(|rest| *recursive || !rest.contains(&b'/'));
                for path in self.files.at_or_below(dir).filter(is_listed).filter(in_page) {
                    compare(path, listed.get(path).copied());
                }
                for path in listed.keys() {
                    require!(
                        !self.files_at(path, shown).is_empty(),
                        "same bytes: {path:?} is listed, but absent"
                    );
                }
            }
            (Read::Changes { .. }, Value::Changes(pages)) => {
                let page = pages.merge().expect("same bytes: a page decodes");
                page.items.iter().for_each(|event| compare(&event.path, event.stat.as_ref()));
            }
            (Read::Growth { path, since: Some(since), .. }, Value::Grew { data, next: None })
                if !data.is_empty() =>
            {
                let (before, state) = (
                    self.shown_in(&Sight { view: since.clone().into(), early }),
                    self.files.state_at(path, shown),
                );
                seen.extend(state.writers().filter(|&op| !before.has(op)));
            }
            _ => {}
        }
        seen
    }

    /// A watcher that has applied all its events up to `reached` must know exactly what exists there.
    pub fn watched(&mut self, dir: &Path, reached: &Sight, known: &BTreeMap<Path, Stat>) {
        self.checks.count("watch steps");
        let known: BTreeMap<_, _> =
            known.iter().filter_map(|(path, it)| Some((path.clone(), Summary::of(it)?))).collect();
        require_eq!(known, self.files_at(dir, &self.shown_in(reached)), "watch: what lies in {dir:?}");
    }

    /// A follower that has gone quiet must have been given the whole file, and no append twice. Since it last started
    /// over, it has had just the file, with or without what it was given `earlier`.
    pub fn followed(&mut self, session: SessionNumber, path: &Path, given: &[u8], earlier: &[u8]) {
        self.checks.count("follow steps");
        let shown =
            self.shown_in(self.sessions[session].followed.as_ref().expect("the follower had an answer"));
        self.check_no_append_repeats(path, &[earlier, given].concat());
        let bytes = self.files.state_at(path, &shown).bytes();
        let (given, mut wanted) = (sorted_words(given), sorted_words(&bytes));
        if given != wanted {
            let earlier = sorted_words(earlier);
            wanted.retain(|word| earlier.binary_search(word).is_err());
        }
        require_eq!(given, wanted, "follow: the appends of {path:?}");
    }

    /// A put may come again, and so may the words of appends that a rename has carried back to the path.
    fn check_no_append_repeats(&self, path: &Path, given: &[u8]) {
        let (mut written, mut appended) = (Vec::new(), Vec::new());
        for effect in self.files.writes(path).into_iter().filter_map(|(.., effect)| effect.map(plain)) {
            if let Effect::Put(data) | Effect::Append(data) | Effect::WriteAt(_, data) = effect {
                written.extend(data.chunks(4));
                appended.extend(data.chunks(4).filter(|_| matches!(effect, Effect::Append(_))));
            }
        }
        for word in appended {
            let due = written.iter().filter(|&&it| it == word).count();
            let times = given.chunks(4).filter(|&it| it == word).count();
            require!(times <= due, "follow: the append of {word:02x?} to {path:?} was given twice");
        }
    }

    /// What keeps these views, one of each site, from being the end state. They must all show the same, with
    /// every write that was flushed, or acknowledged at a site that still exists. Once an operator has
    /// `repaired` the cluster, they must show every acknowledged write of which a copy is left.
    pub fn unconverged(&self, views: &[View], repaired: bool) -> Option<String> {
        let shown: Vec<_> = views.iter().map(|view| self.shown(view)).collect();
        let (survives, withheld) = (self.survivors(), self.may_be_withheld());
        let is_left = |&op: &OpId| {
            let is_confirmed = self.history.ops[op].returned.is_some() || self.confirmed.ever_flushed.has(op);
            repaired && is_confirmed && !withheld.has(op) && survives(op)
        };
        // Nothing tells such a one from a write that a revoked user has made at a restored site.
        let is_barred = |&(op, flusher): &(OpId, SiteId)| {
            let mut others = self.members.keys().filter(|&&site| site != flusher);
            let harms_two =
                self.disks.has_lost_one(flusher) && others.any(|&site| self.disks.has_lost_one(site));
            harms_two && withheld.has(op) && self.is_forgotten(op)
        };
        let mut due = (self.confirmed.flushed.iter().filter(|it| !is_barred(it)).map(|&(op, _)| op))
            .chain(self.acknowledged_before(Now::MAX))
            .chain((0..self.history.ops.len()).filter(is_left))
            .chain(shown.iter().flat_map(OpSet::iter));
        due.find_map(|op| {
            let site = shown.iter().position(|shown| !shown.has(op))?;
            let (flushed, op) = (self.confirmed.ever_flushed.has(op), &self.history.ops[op]);
            let kind = if op.borrowed.is_some() { "rename or copy" } else { "write" };
            let places: Vec<_> = op.attempts.iter().map(|attempt| attempt.last).collect();
            Some(format!(
                "the {kind} {:?} at {places:?} (flushed: {flushed}) does not show in {:?}",
                op.key, views[site]
            ))
        })
    }
}
