//! A session's locks. It alone knows what it holds, and tells all of that each time, under a rising version.
//!
//! Its writes name the locks that it holds when they are queued, so a lock is given up only once those are settled.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plait_model::{CutName, Path, Time, path};
use plait_model::{Position, ids::later};

use super::{Draft, Event, Link, Outcome, Session};
use crate::wire::client::{Call, CallId, Response, Seq, Value};
use crate::wire::locks::*;
use crate::{Error, Now, ms};

const RENEW_EVERY: Duration = ms(2000);
/// The writes that follow the claim of a name within this time do not ask whether it stands. However late they
/// arrive, they sort before those of the next session to create it.
const UNASKED: Duration = ms(100);

#[derive(Default)]
struct Holding {
    version: Version,
    granted: Option<Version>,
    held: Vec<Span>,
    /// The last operation before its first grant.
    since: Seq,
    /// Whether the call with the present version asks for more.
    wants: bool,
    is_lost: bool,
    /// It last asked for a span of a name whose loss fails no write.
    is_loose: bool,
    /// Its rename is queued, and gives it up without waiting for later writes. So those must not name it.
    is_spent: bool,
    /// Where its writes ended at its last release. A renewal may be the first that a voter hears of that.
    wrote: Option<Position>,
    due: Now,
    unasked_until: Time,
    closing: Option<Version>,
}

/// When a release or an announcement goes to the voter group, and what it asks there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Notice {
    /// Once the writes so far are settled.
    AfterWrites,
    /// Likewise, and it [tests](Telling::tests).
    Testing,
    /// At once, since the writes that it is about are acknowledged.
    Now,
}

struct Release<W> {
    key: LockKey,
    /// What was held, and still is until the operations up to `after` are settled.
    was: Vec<Span>,
    after: Seq,
    /// The close that it has all the effects of.
    closed: Option<Version>,
    /// See [`Telling::tests`].
    tests: bool,
    deadline: Now,
    /// `None` once its time is up. The release still takes place.
    waiter: Option<W>,
}

pub(super) struct Locks<W> {
    holdings: BTreeMap<LockKey, Holding>,
    releases: VecDeque<Release<W>>,
    last_version: Version,
    /// The first operation that the session has given up although a node may store it.
    pub given_up: Option<Seq>,
    pub is_beside_home: bool,
}

impl<W> Default for Locks<W> {
    fn default() -> Self {
        let (holdings, releases) = Default::default();
        Self { holdings, releases, last_version: 0, given_up: None, is_beside_home: false }
    }
}

impl<W> Locks<W> {
    pub fn is_empty(&self) -> bool {
        self.holdings.is_empty()
    }

    /// Gives up all, and returns the callers that were waiting.
    pub fn end(&mut self) -> impl Iterator<Item = W> + use<W> {
        self.holdings.clear();
        std::mem::take(&mut self.releases).into_iter().filter_map(|release| release.waiter)
    }

    /// The callers whose time is up while their releases wait for writes.
    pub fn overdue(&mut self, now: Now) -> Vec<W> {
        let late = self.releases.iter_mut().filter(|release| release.deadline <= now);
        late.filter_map(|release| release.waiter.take()).collect()
    }

    fn grants<'a>(holdings: impl Iterator<Item = (&'a LockKey, &'a Holding)>) -> Result<Vec<Grant>, Error> {
        let grant = |(&key, holding): (_, &Holding)| {
            let version = holding.granted.filter(|_| !holding.is_lost);
            version.map(|version| Grant { key, version }).ok_or(Error::LockLost)
        };
        holdings.filter(|(_, holding)| !holding.held.is_empty()).map(grant).collect()
    }

    fn on_files(&self) -> impl Iterator<Item = (&LockKey, &Holding)> {
        self.holdings.range(..LockKey { kind: LockKind::Name, path: 0 })
    }

    /// Names are counted apart, so that a session with all the locks that it may have can still make and remove files.
    fn is_full(&self, kind: LockKind) -> bool {
        let is_alike = |key: &&LockKey| key.kind == kind || (key.kind.is_on_file() && kind.is_on_file());
        self.holdings.len() >= MOST_LOCKS && self.holdings.keys().filter(is_alike).count() >= MOST_LOCKS
    }

    /// What a change has to name: every lock on a file, and those on the names that it changes and the trees above.
    pub fn guarding(&self, draft: Option<&Draft>, time: Time) -> Result<Vec<Grant>, Error> {
        let Some(draft) = draft.filter(|draft| !draft.edits.is_empty() && !self.is_empty()) else {
            return Ok(Vec::new());
        };
        let is_rename = draft.is_rename() || draft.lease.as_ref().is_some_and(|lease| lease.cut().is_some());
        let holding = |kind, path: &Path| self.holdings.get_key_value(&LockKey::new(kind, path));
        let mut claims = BTreeMap::new();
        // A rename's first three edits are at or below both of its ends.
        for edit in draft.edits.iter().take(if is_rename { 3 } else { 1 }) {
            let above = path::ancestors(edit.path.as_bytes()).filter_map(|dir| Path::dir(dir).ok());
            let upwards: Vec<_> = [edit.path.clone()].into_iter().chain(above).collect();
            let names = upwards.iter().take(if is_rename { usize::MAX } else { 1 });
            let asks = |(_, claim): &(_, &Holding)| {
                !claim.is_loose
                    && !claim.is_spent
                    && (is_rename || claim.is_lost || time > claim.unasked_until)
            };
            let names: Vec<_> = names.filter_map(|name| holding(LockKind::Name, name)).filter(asks).collect();
            if !names.is_empty() {
                claims.extend(
                    names.into_iter().chain(upwards.iter().filter_map(|dir| holding(LockKind::Tree, dir))),
                );
            }
        }
        claims.extend(draft.claimed.as_ref().and_then(|name| holding(LockKind::Name, name)));
        // The node refuses a lost claim, which the session then tries to regain.
        let held = claims.into_iter().filter(|(_, claim)| !claim.held.is_empty());
        let claims = held.filter_map(|(&key, claim)| Some(Grant { key, version: claim.granted? }));
        Ok(Self::grants(self.on_files())?.into_iter().chain(claims).collect())
    }

    /// A rename has named these.
    pub fn spend(&mut self, grants: &[Grant]) {
        for grant in grants.iter().filter(|grant| grant.key.kind == LockKind::Name) {
            self.holdings.entry(grant.key).and_modify(|claim| claim.is_spent = true);
        }
    }

    /// The grants of the claim under which the operation `seq` changes `path`, if any.
    pub fn claim_of(&self, path: &Path, seq: Seq) -> Vec<Grant> {
        let grant = |key| {
            let holding = self
                .holdings
                .get(&key)
                .filter(|holding| holding.since < seq && !holding.is_loose && !holding.is_spent)?;
            Some(Grant { key, version: holding.granted? })
        };
        let Some(name) = grant(LockKey::new(LockKind::Name, path)) else { return Vec::new() };
        let above = path::ancestors(path.as_bytes()).filter_map(|dir| Path::dir(dir).ok());
        let trees = [path.clone()].into_iter().chain(above).map(|dir| LockKey::new(LockKind::Tree, &dir));
        [name].into_iter().chain(trees.filter_map(grant)).collect()
    }

    /// A time that is later than all that the session's claim of `path` can have found there.
    pub fn claimed_at(&self, path: &Path) -> Time {
        self.holdings.get(&LockKey::new(LockKind::Name, path)).map_or(0, |claim| claim.unasked_until)
    }

    /// Whether the session has claimed `path` for a change that may replace nothing.
    pub fn must_be_new(&self, path: &Path) -> bool {
        let key = LockKey::new(LockKind::Name, path);
        !self.holdings.contains_key(&key) || self.telling(key).held.contains(&Span::whole(true))
    }

    fn telling(&self, key: LockKey) -> Telling {
        let Holding { wrote, version, granted, held, closing, .. } = &self.holdings[&key];
        let pending =
            self.releases.iter().filter(|release| release.key == key).flat_map(|release| &release.was);
        let mut held: Vec<_> = held.iter().chain(pending).copied().collect();
        held.sort_unstable();
        held.dedup();
        Telling {
            version: *version,
            granted: *granted,
            held,
            want: None,
            wrote: *wrote,
            unasked_until: 0,
            saved: 0,
            has_given_up: self.given_up.is_some(),
            is_early: false,
            closing: *closing,
            tests: false,
        }
    }

    /// `keep`, or the held spans that it is part of, if new ones would make a telling so long that nodes refuse it.
    fn within_limit(&self, key: LockKey, mut keep: Vec<Span>) -> Vec<Span> {
        let Some(holding) = self.holdings.get(&key) else { return keep };
        let told = self.telling(key).held;
        if told.len() + keep.iter().filter(|span| told.binary_search(span).is_err()).count() <= MOST_SPANS {
            return keep;
        }
        keep.sort_unstable();
        let is_needed = |held: &Span| {
            keep.binary_search(held).is_ok()
                || keep.iter().any(|it| it.overlaps(held) && it.of.meets(&held.of))
        };
        holding.held.iter().copied().filter(is_needed).collect()
    }

    /// Moves on to a state that overrides all earlier ones, and any want among them.
    fn revise(&mut self, key: LockKey) -> &mut Holding {
        self.last_version += 1;
        let holding = self.holdings.entry(key).or_default();
        (holding.version, holding.wants) = (self.last_version, false);
        holding
    }

    /// The call is over, with no grant. Some voters may have agreed to it.
    pub fn withdraw(&mut self, call: &Call) {
        if let Call::Lock(LockCall::Tell(key, Telling { version, want: Some(_), .. })) = call
            && self.holdings.get(key).is_some_and(|holding| holding.version == *version)
        {
            self.revise(*key).due = Now::ZERO;
        }
    }
}

impl<W> Session<W> {
    /// Makes one attempt to add `want` to what it holds, and returns the call with the version of the grant, if any.
    pub fn lock(
        &mut self,
        now: Now,
        key: LockKey,
        want: Span,
        deadline: Now,
        waiter: W,
    ) -> Option<(CallId, Version)> {
        let holding = self.locks.holdings.get(&key);
        let held = holding.map_or(Vec::new(), |_| self.locks.telling(key).held);
        let (spans, of_file) = (held.len(), held.iter().filter(|span| span.of == want.of).count());
        // Another of its own callers has the name or the whole tree, or is giving that up.
        let is_taken = match key.kind {
            LockKind::Name => held.iter().any(|&span| (span, want) != (Span::SHARED_NAME, Span::SHARED_NAME)),
            LockKind::Tree => !want.exclusive && held.iter().any(|span| span.exclusive),
            LockKind::File | LockKind::Bytes => false,
        };
        let result = match holding {
            _ if self.ended.is_some() => Err(self.ended.clone()?),
            Some(holding) if holding.is_lost && !holding.held.is_empty() => Err(Error::LockLost),
            Some(holding) if holding.wants || holding.is_lost || is_taken => {
                Ok(Outcome::Response(Box::new(Value::Lock(LockResult::Again).into())))
            }
            _ if spans >= MOST_SPANS => Err(Error::Invalid(format!(
                "a session may hold {MOST_SPANS} ranges in the files that began at one path"
            ))),
            _ if of_file >= MOST_SPANS_OF_A_FILE || (holding.is_none() && self.locks.is_full(key.kind)) => {
                Err(Error::Invalid(format!(
                    "a session may hold {MOST_LOCKS} locks, with {MOST_SPANS_OF_A_FILE} ranges in each"
                )))
            }
            _ => {
                self.begin_waiting(now);
                let clock = later(self.clock.0, now.saturating_sub(self.clock.1)).max(self.past.time());
                // Those who share a name would push each other's times ever further ahead.
                let is_sole_claim = key.kind == LockKind::Name && want != Span::SHARED_NAME;
                let unasked_until = if is_sole_claim { later(clock, UNASKED) } else { 0 };
                let holding = self.locks.revise(key);
                holding.unasked_until = unasked_until;
                holding.is_loose = matches!(want, Span::CREATION | Span::SHARED_NAME);
                (holding.wants, holding.is_spent, holding.due) = (true, false, now + RENEW_EVERY);
                let is_early = self.is_early();
                let telling =
                    Telling { want: Some(want), unasked_until, is_early, ..self.locks.telling(key) };
                let version = telling.version;
                return Some((
                    self.call(now, Call::Lock(LockCall::Tell(key, telling)), deadline, waiter),
                    version,
                ));
            }
        };
        self.events.push_back(Event::Done(waiter, result));
        None
    }

    /// The call that asks anew for a lock that it has, and the grant that this would be. The hold counts as lost.
    pub(super) fn want_again(&mut self, key: LockKey) -> Option<(Call, Grant)> {
        self.locks.holdings.get(&key)?;
        let want = self.locks.telling(key).held.into_iter().max_by_key(|span| (span.last, span.exclusive))?;
        self.locks.revise(key).is_lost = true;
        let (granted, held, want, is_early) = (None, Vec::new(), Some(want), self.is_early());
        let telling = Telling { granted, held, want, is_early, ..self.locks.telling(key) };
        let grant = Grant { key, version: telling.version };
        Some((Call::Lock(LockCall::Tell(key, telling)), grant))
    }

    /// Gives up all of a lock but `keep`, which it holds, once the writes so far are settled.
    pub fn unlock(&mut self, now: Now, key: LockKey, keep: Vec<Span>, deadline: Now, waiter: W) {
        self.release(now, (key, keep), Notice::AfterWrites, deadline, waiter);
    }

    /// Likewise, when `notice` says.
    pub fn release(
        &mut self,
        now: Now,
        (key, keep): (LockKey, Vec<Span>),
        notice: Notice,
        deadline: Now,
        waiter: W,
    ) {
        let keep = self.locks.within_limit(key, keep);
        let Some(holding) = self.locks.holdings.get_mut(&key) else {
            let result = self.ended.clone().map_or(Ok(Outcome::Acknowledged(None)), Err);
            return self.events.push_back(Event::Done(waiter, result));
        };
        let (was, tests) = (std::mem::replace(&mut holding.held, keep), notice == Notice::Testing);
        let release = Release { key, was, after: 0, closed: None, tests, deadline, waiter: Some(waiter) };
        match notice {
            Notice::Now => self.locks.releases.push_front(release),
            _ => self.locks.releases.push_back(Release { after: self.outbox.last().unwrap_or(0), ..release }),
        }
        self.release_locks(now);
    }

    /// Tells the lock's voter group that a close may be about to end the hold, and returns the number for [`Self::end_closing`].
    pub fn begin_closing(&mut self, now: Now, key: LockKey, deadline: Now, waiter: W) -> Version {
        if !matches!(self.grant(key), Ok(Some(_))) {
            self.events.push_back(Event::Done(waiter, Ok(Outcome::Acknowledged(None))));
            return 0;
        }
        self.begin_waiting(now);
        let holding = self.locks.revise(key);
        let version = *holding.closing.insert(holding.version);
        self.tell(now, key, self.locks.telling(key), deadline, Some(waiter));
        version
    }

    /// Takes that back, after the releases so far.
    pub fn end_closing(&mut self, now: Now, key: LockKey, version: Version, deadline: Now, waiter: W) {
        if self.locks.holdings.get(&key).is_some_and(|holding| holding.closing == Some(version)) {
            let (was, closed) = (Vec::new(), Some(version));
            self.locks.releases.push_back(Release {
                key,
                was,
                after: 0,
                closed,
                tests: false,
                deadline,
                waiter: Some(waiter),
            });
            self.release_locks(now);
        }
    }

    /// Tells the lock's voter group where the writes so far end, as a release does.
    pub fn announce(&mut self, now: Now, key: LockKey, notice: Notice, deadline: Now, waiter: W) {
        let new = || Holding { due: now + RENEW_EVERY, ..Holding::default() };
        self.begin_waiting(now);
        let holding = self.ended.is_none().then(|| self.locks.holdings.entry(key).or_insert_with(new));
        let keep = holding.map_or(Vec::new(), |holding| holding.held.clone());
        self.release(now, (key, keep), notice, deadline, waiter);
    }

    /// The cuts that its next view will cover.
    pub fn marks(&self) -> Vec<CutName> {
        self.past.basis().marks
    }

    /// A write that is on its way keeps the lock from others until the session or its home node says what became of
    /// it. So before it makes one, it leaves a node that would be lost along with it.
    pub(super) fn keep_apart(&mut self, locks: &[Grant]) {
        let is_guarded = locks.iter().any(|grant| grant.key.kind.is_on_file());
        if is_guarded && std::mem::take(&mut self.locks.is_beside_home) && self.link == Link::Up {
            self.leave("moving to a node on another machine");
        }
    }

    /// Whether it holds something that it was granted under this version.
    pub fn holds(&self, grant: Grant) -> bool {
        let holding = self.locks.holdings.get(&grant.key);
        holding.is_some_and(|holding| holding.granted == Some(grant.version) && !holding.held.is_empty())
    }

    /// The locks on files that it holds. An error if it has lost one.
    pub fn grants(&self) -> Result<Vec<Grant>, Error> {
        self.ended.clone().map_or_else(|| Locks::<W>::grants(self.locks.on_files()), Err)
    }

    /// Likewise for one lock.
    pub fn grant(&self, key: LockKey) -> Result<Option<Grant>, Error> {
        let holding = self.locks.holdings.get_key_value(&key).into_iter();
        self.ended.clone().map_or_else(|| Ok(Locks::<W>::grants(holding)?.pop()), Err)
    }

    /// All locks of which a voter may know.
    pub fn lock_keys(&self) -> Vec<LockKey> {
        self.locks.holdings.keys().copied().collect()
    }

    pub(super) fn release_locks(&mut self, now: Now) {
        let first_open = self.outbox.first().unwrap_or(Seq::MAX);
        while let Some(Release { key, was, closed, tests, deadline, waiter, .. }) =
            self.locks.releases.pop_front_if(|it| it.after < first_open)
        {
            // Those who share a tree would all wait for each other's writes, so whoever moves it asks the whole site.
            // That misses an early session's, which may be held back, and for which no sharer waits.
            let tells = key.kind != LockKind::Tree || was.contains(&Span::whole(true)) || self.is_early();
            if !tells
                && was == [Span::whole(false)]
                && self.locks.holdings.get(&key).is_some_and(|it| it.wants)
            {
                // Another caller is asking for the tree again, and its end will tell the voter group.
                self.events.extend(waiter.map(|waiter| Event::Done(waiter, Ok(Outcome::Acknowledged(None)))));
                continue;
            }
            let holding = self.locks.revise(key);
            if tells {
                holding.wrote = self.past.last().filter(|_| self.outbox.has_edited);
            }
            holding.closing.take_if(|version| Some(*version) == closed);
            let deadline = if waiter.is_some() { deadline } else { Now::MAX };
            self.tell(now, key, Telling { tests, ..self.locks.telling(key) }, deadline, waiter);
        }
    }

    fn tell(&mut self, now: Now, key: LockKey, telling: Telling, deadline: Now, waiter: Option<W>) {
        let Some(holding) = self.locks.holdings.get_mut(&key) else { return };
        holding.due = now + RENEW_EVERY;
        if telling.held.is_empty() {
            (holding.granted, holding.is_lost, holding.closing) = (None, false, None);
        }
        let open = self.locks.given_up.or(self.outbox.first());
        let saved = open.map_or(self.next_id, |seq| seq - 1);
        let telling = Telling { saved, is_early: self.is_early(), ..telling };
        self.start_call(now, Call::Lock(LockCall::Tell(key, telling)), deadline, waiter);
    }

    pub(super) fn tend_locks(&mut self, now: Now) {
        self.release_locks(now);
        let due = self.locks.holdings.iter().filter(|(_, holding)| holding.due <= now);
        for key in due.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.renew(now, key);
        }
    }

    fn renew(&mut self, now: Now, key: LockKey) {
        let Some(holding) = self.locks.holdings.get_mut(&key) else { return };
        holding.due = now + RENEW_EVERY;
        if holding.wants {
            // The voters may have agreed, while the grant waits for an earlier holder's writes to be published.
            let grant = Grant { key, version: holding.granted.unwrap_or(holding.version) };
            self.start_call(now, Call::Lock(LockCall::Check(grant)), now + RENEW_EVERY, None);
        } else if !holding.is_lost {
            self.tell(now, key, self.locks.telling(key), now + RENEW_EVERY, None);
        }
    }

    /// Takes in the answer to a call, and makes it what the caller should hear.
    pub(super) fn lock_answered(&mut self, now: Now, call: &Call, result: &mut Result<Response, Error>) {
        let (key, granted, telling) = match call {
            Call::Lock(LockCall::Tell(key, telling)) => (*key, telling.granted, Some(telling)),
            Call::Lock(LockCall::Check(grant)) => (grant.key, Some(grant.version), None),
            _ => return,
        };
        let lock_result = match result {
            Ok(Response { value: Value::Lock(lock_result), .. }) => lock_result,
            _ => &mut LockResult::Again,
        };
        let is_releasing = self.locks.releases.iter().any(|release| release.key == key);
        let mut holding = self.locks.holdings.get_mut(&key);
        if let Some(holding) =
            holding.as_mut().filter(|it| *lock_result == LockResult::Lost && it.granted == granted)
        {
            holding.is_lost = granted.is_some();
        }
        let current =
            holding.filter(|holding| telling.is_some_and(|telling| telling.version == holding.version));
        match (telling.and_then(|telling| telling.want), current, &*lock_result) {
            (Some(want), Some(holding), LockResult::Yes { .. }) => {
                holding.held.extend((!holding.held.contains(&want)).then_some(want));
                if holding.granted.is_none() {
                    holding.since = self.next_id;
                }
                (holding.granted, holding.due) = (Some(holding.version), now + RENEW_EVERY);
                self.locks.revise(key);
                if key.kind.is_on_file() {
                    self.past.expect_news();
                }
            }
            (Some(_), Some(_), _) => {
                self.locks.revise(key);
                self.renew(now, key);
            }
            (Some(_), None, LockResult::Yes { .. }) => *lock_result = LockResult::Again,
            // Some voters have yet to hear what it wrote.
            (None, Some(holding), LockResult::Again) if holding.wrote.is_some() => {}
            (None, Some(holding), _) if holding.granted.is_none() && !holding.wants && !is_releasing => {
                self.locks.holdings.remove(&key);
            }
            _ => {}
        }
        if matches!(result, Ok(Response { value: Value::Lock(LockResult::Lost), .. })) {
            *result = Err(Error::LockLost);
        }
    }
}
