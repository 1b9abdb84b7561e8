//! Finishes a creation, a removal or a rename whose claim was lost, as in a restart of the site.
//!
//! The session asks for the locks again and looks at the name. If nobody else has changed that, the write goes out once
//! more with its old order key, so it counts once however many nodes have stored it. The new grants serve only the queued
//! writes. To all other callers the locks stay lost.

use plait_model::late::Departure;
use plait_model::query::{Detail, Stat};
use plait_model::{Change, Kind, OrderKey, Path, SessionId, Time, limits, path};

use super::Session;
use crate::wire::client::{At, Call, CallId, Edit, Op, Read, Request, Response, Seq, Value};
use crate::wire::locks::{Grant, LockKey, LockKind, LockResult};
use crate::{Error, Now, ms};

/// It keeps what it has been granted while it waits for the rest, so it must not wait long.
const ATTEMPTS: u32 = 100;

/// What to ask next, once the locks are regained.
enum Question {
    Name,
    /// It is a rename, so both of its names count.
    Ends,
    /// Its caller has given up on a rename that may be a directory's. This gathers the site's writes for the next two.
    GatherForRename,
    /// All paths that such a rename changes.
    Paths,
    /// Whether its source has an entry after this one that it would leave behind.
    Newcomers(Option<Path>),
    /// What it removes has gone.
    WhoRemoved,
    /// It removes a directory, and no voter group knows the names in one.
    Gather,
    /// Whether that directory has an entry after this one.
    Entries(Option<Path>),
}

enum Verdict {
    Ask(Question),
    Send,
    Forfeit,
}

pub(super) struct Reclaim {
    /// This write and all later ones wait.
    pub seq: Seq,
    path: Path,
    key: OrderKey,
    question: Question,
    /// For a removal: what it had found began before this.
    removes: Option<Time>,
    lost: Vec<Grant>,
    regained: Vec<Grant>,
    /// Another session has had the name meanwhile.
    is_contested: bool,
    call: Option<(CallId, Option<Grant>)>,
    attempts: u32,
    due: Now,
}

impl Reclaim {
    fn removes_dir(&self) -> bool {
        let tree = LockKey::new(LockKind::Tree, &self.path);
        self.removes.is_some() && self.lost.iter().any(|grant| grant.key == tree)
    }
}

/// The put and the departure of a rename that moves one file in one operation.
pub(super) fn ends_of(op: &Op) -> Option<(&Edit, &Edit)> {
    match &op.edits[..] {
        [put @ Edit { change: Change::Put { attrs, .. } | Change::PutAndResend { attrs, .. }, .. }, from]
            if attrs.kind == Kind::File && from.change.departure().is_some() && !op.more =>
        {
            let is_claimed = |edit: &Edit| {
                op.locks.iter().any(|grant| grant.key == LockKey::new(LockKind::Name, &edit.path))
            };
            (is_claimed(put) && is_claimed(from)).then_some((put, from))
        }
        _ => None,
    }
}

fn parent_of(path: &Path) -> Option<Path> {
    path::ancestors(path.as_bytes()).find_map(|dir| Path::file(dir).ok())
}

/// A rename's source or target.
fn top_of(op: &Op, is_source: bool) -> Option<&Path> {
    let side = op.edits.iter().filter(|edit| edit.change.departure().is_some() == is_source);
    side.map(|edit| &edit.path).min()
}

/// Whether the departure takes all that is there.
fn takes(departure: &Departure, stat: &Stat) -> bool {
    let mut taken = departure.moved.through.iter().chain(&departure.moved.seen);
    stat.lineage.born == Some(departure.began) && taken.any(|&key| Some(key) == stat.last)
}

/// Other renames find out for themselves what became of them, while their callers wait.
pub(super) fn is_reclaimable(op: &Op) -> bool {
    op.locks.iter().any(|grant| grant.key.kind == LockKind::Name)
        && op.locks.iter().all(|grant| !grant.key.kind.is_on_file())
        && !op.edits.is_empty()
        && (op.source.is_none() || ends_of(op).is_some())
}

impl<W> Session<W> {
    /// Follows the refusal of a write for a lost lock. False if the refusal stands.
    pub(super) fn begin_reclaim(&mut self) -> bool {
        let is_orphan = |op: &Op| {
            !self.outlasts_refusals && self.outbox.is_at_abandoned_rename() && op.edits.len() < limits::PATHS
        };
        let may_go_on = |op: &&Op| (is_reclaimable(op) || is_orphan(op)) && op.seq > self.forfeited;
        let Some(op) = self.outbox.unsent().filter(may_go_on) else {
            return false;
        };
        let path = op.edits[0].path.clone();
        let removes =
            matches!(op.edits[0].change, Change::Delete | Change::DeleteFile | Change::MovedAway(_))
                .then(|| self.locks.claimed_at(&path));
        self.reclaim = Some(Reclaim {
            seq: op.seq,
            path,
            key: OrderKey { time: op.time, session: self.id },
            question: match ends_of(op) {
                Some(_) => Question::Ends,
                None if is_reclaimable(op) => Question::Name,
                None => Question::GatherForRename,
            },
            removes,
            lost: op.locks.clone(),
            regained: Vec::new(),
            is_contested: false,
            call: None,
            attempts: 0,
            due: Now::ZERO,
        });
        self.requests.push_back(Request::Resume);
        true
    }

    pub(super) fn tend_reclaim(&mut self, now: Now) {
        self.reclaim.take_if(|it| self.outbox.first().is_none_or(|first| first > it.seq));
        let Some(mut reclaim) = self.reclaim.take_if(|it| it.call.is_none() && it.due <= now) else { return };
        let (call, grant) = match (reclaim.lost.get(reclaim.regained.len()), &reclaim.question) {
            (Some(lost), _) => match self.want_again(lost.key) {
                Some((call, grant)) => (call, Some(grant)),
                None => return self.forfeited = reclaim.seq,
            },
            (None, Question::Gather | Question::GatherForRename) => (Call::GatherUnheld, None),
            (None, Question::Paths) => {
                let Some(op) = self.outbox.get(reclaim.seq) else { return };
                let paths = op.edits.iter().map(|edit| edit.path.clone());
                let paths = paths.chain(top_of(op, false).and_then(parent_of)).collect();
                (Call::Read { at: At::Latest, read: Read::Stat(paths) }, None)
            }
            (None, Question::Newcomers(after)) => {
                let Some(dir) = self.outbox.get(reclaim.seq).and_then(|op| top_of(op, true)).cloned() else {
                    return self.forfeited = reclaim.seq;
                };
                let (after, limit) = (after.clone(), limits::PATHS as u32);
                let read = Read::List { dir, recursive: true, after, limit, detail: Detail::Stat };
                (Call::Read { at: At::Latest, read }, None)
            }
            (None, Question::Entries(after)) => {
                let (dir, after) = (reclaim.path.clone(), after.clone());
                let read = Read::List { dir, recursive: false, after, limit: 1, detail: Detail::Stat };
                (Call::Read { at: At::Latest, read }, None)
            }
            (None, Question::WhoRemoved) => {
                let since = OrderKey { time: reclaim.key.time - 1, session: SessionId::MAX };
                let read = Read::Lifespan { path: reclaim.path.clone(), below: false, since };
                (Call::Read { at: At::Latest, read }, None)
            }
            (None, Question::Name) => {
                let paths = [reclaim.path.clone()].into_iter().chain(parent_of(&reclaim.path)).collect();
                (Call::Read { at: At::Latest, read: Read::Stat(paths) }, None)
            }
            (None, Question::Ends) => {
                let Some((to, from)) = self.outbox.get(reclaim.seq).and_then(ends_of) else { return };
                let parent = parent_of(&to.path).filter(|dir| from.path.below(dir).is_none());
                let paths = [to.path.clone(), from.path.clone()].into_iter().chain(parent).collect();
                (Call::Read { at: At::Latest, read: Read::Stat(paths) }, None)
            }
        };
        self.start_call(now, call, Now::MAX, None);
        reclaim.call = Some((self.next_id, grant));
        self.reclaim = Some(reclaim);
    }

    /// Whether the call was the reclaim's.
    pub(super) fn reclaim_answered(
        &mut self,
        now: Now,
        id: CallId,
        result: &Result<Response, Error>,
    ) -> bool {
        let Some(mut reclaim) = self.reclaim.take_if(|it| it.call.is_some_and(|(call, _)| call == id)) else {
            return false;
        };
        match (result, reclaim.call.take().and_then(|(_, grant)| grant)) {
            (Ok(Response { value: Value::Lock(LockResult::Yes { .. }), decided_by, .. }), Some(grant)) => {
                reclaim.is_contested |= grant.key.kind == LockKind::Name && !decided_by.is_empty();
                reclaim.regained.push(grant);
                self.reclaim = Some(reclaim);
            }
            (Ok(_), Some(_)) if reclaim.attempts < ATTEMPTS => {
                self.reclaim = Some(Reclaim { attempts: reclaim.attempts + 1, due: now + ms(20), ..reclaim });
            }
            (Ok(Response { value, .. }), None)
                if matches!(
                    reclaim.question,
                    Question::GatherForRename | Question::Paths | Question::Newcomers(_)
                ) =>
            {
                match self.judge_abandoned(&reclaim, value) {
                    Verdict::Ask(question) => self.reclaim = Some(Reclaim { question, ..reclaim }),
                    Verdict::Send => self.outbox.replace_grants(&reclaim.lost, &reclaim.regained),
                    Verdict::Forfeit => self.forfeited = reclaim.seq,
                }
            }
            (Ok(Response { value: Value::Stats(found), .. }), None) if self.still_holds(&reclaim, found) => {
                if reclaim.removes_dir() {
                    self.reclaim = Some(Reclaim { question: Question::Gather, ..reclaim })
                } else {
                    self.outbox.replace_grants(&reclaim.lost, &reclaim.regained)
                }
            }
            (Ok(_), None) if matches!(reclaim.question, Question::Gather) => {
                self.reclaim = Some(Reclaim { question: Question::Entries(None), ..reclaim })
            }
            (Ok(Response { value: Value::List(pages), .. }), None) => match pages.until().cloned() {
                _ if !pages.is_empty() => {
                    (self.forfeited, self.not_empty) = (reclaim.seq, Some((reclaim.seq, reclaim.path)))
                }
                None => self.outbox.replace_grants(&reclaim.lost, &reclaim.regained),
                after => self.reclaim = Some(Reclaim { question: Question::Entries(after), ..reclaim }),
            },
            (Ok(Response { value: Value::Stats(found), .. }), None)
                if reclaim.removes.is_some() && !reclaim.is_contested && matches!(found[..], [None, ..]) =>
            {
                self.reclaim = Some(Reclaim { question: Question::WhoRemoved, ..reclaim })
            }
            (Ok(Response { value: Value::Lifespan(end), .. }), None) if *end == reclaim.key => {
                self.outbox.replace_grants(&reclaim.lost, &reclaim.regained)
            }
            _ => self.forfeited = reclaim.seq,
        }
        self.tend_reclaim(now);
        true
    }

    /// Whether the name and its directory are as the write had found them, or as a creation leaves them.
    fn still_holds(&self, reclaim: &Reclaim, found: &[Option<Stat>]) -> bool {
        let began = |stat: &Stat| stat.lineage.born.or(stat.last);
        match (found, reclaim.removes) {
            _ if matches!(reclaim.question, Question::Ends) => self.may_still_rename(reclaim, found),
            ([Some(stat), ..], None) => began(stat).is_some_and(|key| key.session == self.id),
            ([None, parent @ ..], None) => parent.iter().all(Option::is_some),
            ([Some(stat), ..], Some(claimed)) => began(stat).is_none_or(|key| key.time <= claimed),
            _ => false,
        }
    }

    fn may_replace(&self, reclaim: &Reclaim, target: &Stat) -> bool {
        !target.is_dir() && target.last < Some(reclaim.key) && !self.locks.must_be_new(&reclaim.path)
    }

    /// It goes out again if it has taken effect, or if both trees are as it had found them.
    fn judge_abandoned(&self, reclaim: &Reclaim, answer: &Value) -> Verdict {
        let Some(Op { edits, .. }) = self.outbox.get(reclaim.seq) else { return Verdict::Forfeit };
        let is_as_found = |(edit, found): (&Edit, &Option<Stat>)| match (edit.change.departure(), found) {
            (Some(departure), Some(stat)) if departure.began == OrderKey::default() => stat.last.is_none(),
            (Some(departure), found) => found.as_ref().is_some_and(|stat| takes(departure, stat)),
            (None, Some(stat)) => edit.change.is_put() && self.may_replace(reclaim, stat),
            (None, None) => edit.change.is_put() || edit.change.moved().is_some(),
        };
        match (&reclaim.question, answer) {
            (Question::GatherForRename, _) => Verdict::Ask(Question::Paths),
            (_, Value::Stats(found))
                if found.iter().flatten().any(|it| it.lineage.born == Some(reclaim.key)) =>
            {
                Verdict::Send
            }
            (_, Value::Stats(found))
                if edits.iter().zip(found).all(is_as_found)
                    && found.iter().skip(edits.len()).all(Option::is_some) =>
            {
                Verdict::Ask(Question::Newcomers(None))
            }
            (_, Value::List(pages))
                if let Ok(page) = pages.clone().merge()
                    && page.items.iter().all(|file| edits.iter().any(|edit| edit.path == file.stat.path)) =>
            {
                page.until.map_or(Verdict::Send, |until| Verdict::Ask(Question::Newcomers(Some(until))))
            }
            _ => Verdict::Forfeit,
        }
    }

    /// Whether the rename has taken effect, or takes all that its source has and sorts after all that its target has.
    fn may_still_rename(&self, reclaim: &Reclaim, found: &[Option<Stat>]) -> bool {
        let departure = self.outbox.get(reclaim.seq).and_then(|op| ends_of(op)?.1.change.departure());
        let (Some(departure), [target, source, parent @ ..]) = (departure, found) else { return false };
        target.as_ref().is_some_and(|stat| stat.lineage.born == Some(reclaim.key))
            || (source.as_ref().is_some_and(|stat| takes(departure, stat))
                && target.as_ref().is_none_or(|stat| self.may_replace(reclaim, stat))
                && parent.iter().all(Option::is_some))
    }
}
