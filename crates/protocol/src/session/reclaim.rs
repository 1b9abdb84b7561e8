//! Finishes a creation, a removal or a file's rename whose claim was lost, as in a restart of the site.
//!
//! The session asks for the locks again and looks at the name. If nobody else has changed that, the write goes out once
//! more with its old order key, so it counts once however many nodes have stored it. The new grants serve only the queued
//! writes. To all other callers the locks stay lost.

use plait_model::query::{Detail, Stat};
use plait_model::{Change, Kind, OrderKey, Path, SessionId, Time, path};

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
    /// What it removes has gone.
    WhoRemoved,
    /// It removes a directory, and no voter group knows the names in one.
    Gather,
    /// Whether that directory has an entry after this one.
    Entries(Option<Path>),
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
        [put @ Edit { change: Change::Put { attrs, .. }, .. }, from]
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

/// Other renames find out for themselves what became of them.
pub(super) fn is_reclaimable(op: &Op) -> bool {
    op.locks.iter().any(|grant| grant.key.kind == LockKind::Name)
        && op.locks.iter().all(|grant| !grant.key.kind.is_on_file())
        && !op.edits.is_empty()
        && (op.source.is_none() || ends_of(op).is_some())
}

impl<W> Session<W> {
    /// Follows the refusal of a write for a lost lock. False if the refusal stands.
    pub(super) fn begin_reclaim(&mut self) -> bool {
        let Some(op) = self.outbox.unsent().filter(|op| is_reclaimable(op) && op.seq > self.forfeited) else {
            return false;
        };
        let path = op.edits[0].path.clone();
        let removes = matches!(op.edits[0].change, Change::Delete | Change::MovedAway(_))
            .then(|| self.locks.claimed_at(&path));
        self.reclaim = Some(Reclaim {
            seq: op.seq,
            path,
            key: OrderKey { time: op.time, session: self.id },
            question: if ends_of(op).is_some() { Question::Ends } else { Question::Name },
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
            (None, Question::Gather) => (Call::GatherUnheld, None),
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

    /// Whether the rename has taken effect, or takes all that its source has and sorts after all that its target has.
    fn may_still_rename(&self, reclaim: &Reclaim, found: &[Option<Stat>]) -> bool {
        let departure = self.outbox.get(reclaim.seq).and_then(|op| ends_of(op)?.1.change.departure());
        let (Some(departure), [target, source, parent @ ..]) = (departure, found) else { return false };
        let is_taken = |stat: &Stat| {
            let mut taken = departure.moved.through.iter().chain(&departure.moved.seen);
            stat.lineage.born == Some(departure.began) && taken.any(|&key| Some(key) == stat.last)
        };
        let is_replaced = |stat: &Stat| {
            !stat.is_dir() && stat.last < Some(reclaim.key) && !self.locks.must_be_new(&reclaim.path)
        };
        target.as_ref().is_some_and(|stat| stat.lineage.born == Some(reclaim.key))
            || (source.as_ref().is_some_and(is_taken)
                && target.as_ref().is_none_or(is_replaced)
                && parent.iter().all(Option::is_some))
    }
}
