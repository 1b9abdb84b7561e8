//! The holds that one voter has agreed to. They are only in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::{Cut, NodeId, Position, SessionId};
use plait_protocol::wire::locks::*;
use plait_protocol::{Now, ms};

/// An ended hold stays this long, for its session's repeated and late messages.
const LINGER: Duration = ms(5000);
/// A hold that nobody renews or contests expires after this.
const ABANDONED: Duration = ms(600_000);
/// A hold that has gone to another voter group stays this long at most.
pub const HANDED_OVER: Duration = LEASE.saturating_mul(3);
/// Past this many holds the voter agrees to no new ones.
const MOST_HOLDS: usize = 4 << 20;
/// Expired holds stay, to refuse their sessions however late they come back, until there are this many.
const MOST_EXPIRED: usize = 1 << 16;
const MOST_CONFLICTS: usize = 16;
/// Once the sharers of a name have been in the way of this many wants in a row, no more are let in for a while. That is
/// longer than a waiter pauses between its first attempts.
const MOST_REFUSALS: u32 = 3;
const SHARERS_YIELD: Duration = ms(100);

struct Entry {
    hold: Hold,
    heard: Now,
    /// It has expired, and stands in the way until the read barrier with this number has found what it wrote.
    settled_by: u64,
    /// The number of the proof that its hold waits for.
    proven_by: u64,
    /// The first and last grant of the last hold that stood until its session gave it up.
    released: Option<(Version, Version)>,
}

#[derive(Default)]
pub struct Table {
    entries: BTreeMap<(LockId, SessionId), Entry>,
    /// Those that may have pending writes.
    passing: BTreeSet<(LockId, SessionId)>,
    /// Those on trees that are more than a share. Sharers need look at no others, however many they are.
    movers: BTreeSet<(LockId, SessionId)>,
    /// For each name, how many wants in a row its sharers have been in the way of, and when they last were.
    refusals: BTreeMap<LockId, (u32, Now)>,
    /// The time for which the node has run. A pause of its own expires nobody.
    pub clock: Now,
    /// The number of the next read barrier to begin, of the last that has ended, and of the last that is needed.
    pub next_read_barrier: u64,
    pub last_read_barrier: u64,
    pub needed_read_barrier: u64,
    /// The number of the next proof to begin.
    pub next_proof: u64,
    /// The votes before its own, which it has not recovered, may have been on any lock.
    pub has_lapse: bool,
    /// They may have told of a write that is only on two machines which the voter has not heard since.
    pub misses_closes: bool,
}

impl Table {
    fn entry(&mut self, lock: LockId, session: SessionId) -> &mut Entry {
        let new =
            Entry { hold: Hold::default(), heard: self.clock, settled_by: 0, proven_by: 0, released: None };
        self.entries.entry((lock, session)).or_insert(new)
    }

    fn others(&self, lock: LockId, session: SessionId) -> impl Iterator<Item = (SessionId, &Entry)> {
        let all = self.entries.range((lock, 0)..=(lock, SessionId::MAX));
        all.map(|(&(_, other), entry)| (other, entry)).filter(move |(other, _)| *other != session)
    }

    /// The entries that can matter to one who wants this, with its own.
    fn rivals(&self, lock: LockId, want: Span) -> impl Iterator<Item = (SessionId, &Entry)> {
        let (keys, shares) =
            ((lock, 0)..=(lock, SessionId::MAX), (lock.0, want) == (LockKind::Tree, Span::whole(false)));
        let movers =
            shares.then(|| self.movers.range(keys.clone()).filter_map(|key| self.entries.get_key_value(key)));
        let all = (!shares).then(|| self.entries.range(keys));
        movers
            .into_iter()
            .flatten()
            .chain(all.into_iter().flatten())
            .map(|(&(_, session), entry)| (session, entry))
    }

    /// Follows each change that another node asks for.
    fn note_mover(&mut self, key @ ((kind, _), _): (LockId, SessionId)) {
        let moves = |Entry { hold, .. }: &Entry| {
            hold.spans.iter().any(|span| span.exclusive)
                || hold.was_alone
                || hold.wrote.is_some()
                || hold.expired.is_some()
        };
        if kind == LockKind::Tree && self.entries.get(&key).is_some_and(moves) {
            self.movers.insert(key);
        }
    }

    fn knows(&self, lock: LockId, session: SessionId, granted: Version) -> bool {
        let grants = self.entries.get(&(lock, session)).and_then(|entry| entry.hold.grants);
        grants.is_some_and(|(first, last)| (first..=last).contains(&granted))
    }

    /// A session that moves sends a release again, and the voter may by then have taken its next want.
    fn has_released(&self, key: (LockId, SessionId), version: Version, granted: Option<Version>) -> bool {
        let later = self.entries.get(&key).filter(|entry| version < entry.hold.version);
        let released = later.and_then(|entry| entry.released.zip(granted));
        released.is_some_and(|((first, last), granted)| (first..=last).contains(&granted))
    }

    pub fn vote(&mut self, lock: LockId, session: SessionId, question: Question) -> Verdict {
        match question {
            Question::Tell { telling, expired, pending_write } => {
                expired.into_iter().for_each(|(other, version)| self.expire(lock, other, version));
                let (tests, verdict) =
                    (telling.tests && telling.want.is_none(), self.tell(lock, session, telling));
                self.note_claimed_write((lock, session), pending_write);
                self.note_mover((lock, session));
                match verdict {
                    Verdict::Yes(_) if tests => self.test(lock, session, Span::IN_PLACE),
                    verdict => verdict,
                }
            }
            Question::Adopt(telling) => {
                self.adopt(lock, session, telling);
                self.note_mover((lock, session));
                Verdict::NotYet
            }
            Question::Check { granted, time, pending_write } if self.knows(lock, session, granted) => {
                let (clock, entry) = (self.clock, self.entry(lock, session));
                if entry.hold.spans.is_empty() {
                    return Verdict::Unknown;
                }
                (entry.heard, entry.hold.time) = (clock, entry.hold.time.max(time));
                match pending_write {
                    Some(pending_write) if lock.0.is_on_file() => self.pass(lock, session, pending_write),
                    _ => self.note_claimed_write((lock, session), pending_write),
                }
                Verdict::Yes(Handover::default())
            }
            Question::Check { .. } => Verdict::Unknown,
            Question::Look(Tellers::All | Tellers::NotEarly) if self.misses_closes => Verdict::NotYet,
            Question::Look(tellers) => {
                let awaits_early = matches!(tellers, Tellers::All | Tellers::Proven);
                let holds = self.others(lock, session).map(|(_, entry)| &entry.hold);
                let holds = holds.filter(|hold| awaits_early || !hold.is_early);
                let wrote = holds.filter_map(|hold| hold.wrote).collect();
                let proof = if tellers == Tellers::Proven {
                    self.proof_for(self.others(lock, session).map(|(_, entry)| entry))
                } else {
                    Proof::None
                };
                Verdict::Yes(Handover { wrote, proof, ..Handover::default() })
            }
            Question::Test(span) => self.test(lock, session, span),
        }
    }

    fn test(&mut self, lock: LockId, session: SessionId, span: Span) -> Verdict {
        match self.conflicts(lock, session, span) {
            conflicts if !conflicts.is_empty() => Verdict::Conflicts(conflicts),
            _ if lock.0 != LockKind::Name => Verdict::Yes(Handover::default()),
            _ if self.others(lock, session).any(|(_, it)| it.is_unsettled(self.last_read_barrier)) => {
                Verdict::NotYet
            }
            _ => self.vote(lock, session, Question::Look(Tellers::InReach)),
        }
    }

    fn pass(&mut self, lock: LockId, session: SessionId, pending_write: PendingWrite) {
        self.passing.insert((lock, session));
        let Hold { pending_writes, passed, .. } = &mut self.entry(lock, session).hold;
        if lock.0.is_on_file() {
            *passed = pending_write.last.max(*passed);
        }
        match pending_writes.iter_mut().find(|known| known.process == pending_write.process) {
            Some(known) => {
                (known.number, known.last) =
                    (known.number.max(pending_write.number), known.last.max(pending_write.last))
            }
            None => pending_writes.push(pending_write),
        }
    }

    fn note_claimed_write(&mut self, key: (LockId, SessionId), new: Option<PendingWrite>) {
        let Some((Entry { hold, .. }, new)) = self.entries.get_mut(&key).zip(new) else { return };
        match hold.claimed_writes.iter_mut().find(|known| known.process == new.process) {
            Some(known) => known.number = known.number.max(new.number),
            None => hold.claimed_writes.push(new),
        }
    }

    /// The hold has ended without word of its last writes.
    fn break_off(&mut self, key @ (lock, session): (LockId, SessionId)) {
        let Hold { pending_writes, claimed_writes, .. } = &mut self.entry(lock, session).hold;
        pending_writes.append(claimed_writes);
        self.passing.insert(key);
        self.lose_track(key);
    }

    /// A claim waits for no node that is down. A machine that dies with a job on it would otherwise block that job's names,
    /// and the renames above them, until an operator came.
    pub fn give_up_claimed_writes(&mut self, is_down: impl Fn(NodeId) -> bool) {
        for key in std::mem::take(&mut self.passing) {
            if self.settle_one(key, |write| !key.0.0.is_on_file() && is_down(write.home)) {
                self.passing.insert(key);
            }
        }
    }

    /// Forgets the pending writes whose writes are no longer on their way.
    pub fn settle(&mut self, is_settled: impl Fn(&PendingWrite) -> bool) {
        for key in std::mem::take(&mut self.passing) {
            if self.settle_one(key, &is_settled) {
                self.passing.insert(key);
            }
        }
    }

    /// Whether any are left.
    fn settle_one(&mut self, key: (LockId, SessionId), is_settled: impl Fn(&PendingWrite) -> bool) -> bool {
        let Some(Entry { hold, .. }) = self.entries.get_mut(&key) else { return false };
        let has_settled =
            hold.pending_writes.extract_if(.., |pending_write| is_settled(pending_write)).count() > 0;
        let are_left = !hold.pending_writes.is_empty();
        if has_settled && hold.spans.is_empty() {
            self.lose_track(key);
        }
        are_left
    }

    /// The hold has ended, and only a read barrier can find its last writes.
    fn lose_track(&mut self, (lock, session): (LockId, SessionId)) {
        let (read_barrier, number, entry) =
            (self.next_read_barrier, self.next_proof, self.entry(lock, session));
        entry.settled_by = read_barrier;
        // A creator succeeds only with its release, which says where it wrote.
        if lock.0.is_on_file() {
            entry.need(if entry.hold.is_early { Proof::All } else { Proof::Acknowledged }, number);
        }
        self.needed_read_barrier = read_barrier;
    }

    /// The floor has what the proof with this number found.
    pub fn proven(&mut self, number: u64) {
        let covered = self.entries.values_mut().filter(|entry| entry.proven_by <= number);
        covered.for_each(|entry| entry.hold.proof = Proof::None);
        (self.has_lapse, self.misses_closes) = (false, false);
    }

    fn proof_for<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Proof {
        let least = if self.has_lapse { Proof::All } else { Proof::None };
        entries.map(|entry| entry.hold.proof).fold(least, Proof::max)
    }

    pub fn needed_proof(&self) -> Proof {
        self.proof_for(self.entries.values())
    }

    /// The home nodes and processes for whose word ended holds wait.
    pub fn awaited(&self) -> BTreeSet<(NodeId, u64)> {
        let holds = self.passing.iter().filter_map(|key| Some(&self.entries.get(key)?.hold));
        let pending_writes = holds.filter(|hold| hold.spans.is_empty()).flat_map(|hold| &hold.pending_writes);
        pending_writes.map(|pending_write| (pending_write.home, pending_write.process)).collect()
    }

    fn conflicts(&self, lock: LockId, session: SessionId, want: Span) -> Vec<Conflict> {
        let conflict = |(session, entry): (SessionId, &Entry)| {
            let span = *entry.hold.spans.iter().find(|span| lock.0.blocks(span, &want))?;
            let has_expired = self.clock > entry.heard + LEASE;
            Some(Conflict {
                session,
                version: entry.hold.version,
                span,
                has_expired,
                closing: entry.hold.closing,
            })
        };
        let others = self.rivals(lock, want).filter(|(other, _)| *other != session);
        others.filter_map(conflict).take(MOST_CONFLICTS).collect()
    }

    fn tell(&mut self, lock: LockId, session: SessionId, telling: Telling) -> Verdict {
        let Telling {
            version,
            granted,
            held,
            want,
            wrote,
            unasked_until,
            saved,
            has_given_up,
            is_early,
            closing,
            ..
        } = telling;
        self.settle_one((lock, session), |pending_write| pending_write.last <= saved);
        let is_known = granted.is_none_or(|granted| self.knows(lock, session, granted));
        let is_new = !self.entries.contains_key(&(lock, session));
        if is_new && self.entries.len() >= MOST_HOLDS {
            return Verdict::NotYet;
        }
        let verdict = match want {
            None if self.has_released((lock, session), version, granted) => Verdict::Yes(Handover::default()),
            _ if !is_known => Verdict::Unknown,
            Some(want) => self.judge(lock, session, want),
            None => Verdict::Yes(Handover::default()),
        };
        if lock.0 == LockKind::Name && want.is_some_and(|want| want.exclusive) {
            self.count_refusal(lock, &verdict);
        }
        if is_new
            && granted.is_none()
            && wrote.is_none()
            && !(want.is_some() && matches!(verdict, Verdict::Yes(_)))
        {
            // A crowd that waits for a lock leaves nothing here.
            return verdict;
        }
        let (clock, entry) = (self.clock, self.entry(lock, session));
        if version < entry.hold.version || Some(version) <= entry.hold.expired {
            // The session has said more since.
            return if want.is_some() && is_known { Verdict::NotYet } else { verdict };
        } else if want.is_some() && entry.hold.grants.is_some_and(|(_, last)| last == version) {
            return verdict;
        }
        let hold = &mut entry.hold;
        (hold.version, hold.wrote) = (version, wrote.or(hold.wrote));
        (hold.is_early, hold.closing) = (is_early, closing);
        if held.is_empty() && !hold.spans.is_empty() && want.is_none() {
            if hold.passed > saved || (has_given_up && !hold.claimed_writes.is_empty()) {
                // The session has given up on a write, which its position does not cover.
                self.break_off((lock, session));
            } else {
                hold.claimed_writes.clear();
            }
        }
        let entry = self.entry(lock, session);
        let hold = &mut entry.hold;
        if !is_known {
            hold.spans.retain(|_| !held.is_empty());
            return verdict;
        }
        if held.is_empty() && !lock.0.is_on_file() && hold.expired.is_none() {
            // What it wrote, if anything, is acknowledged, and the next holder waits for that.
            hold.time = 0;
        }
        if held.is_empty() && granted.is_some() {
            entry.released = hold.grants;
        }
        (entry.heard, hold.spans) = (clock, held);
        if let (Some(want), Verdict::Yes(_)) = (want, &verdict) {
            let first = hold.grants.filter(|_| granted.is_some()).map_or(version, |(first, _)| first);
            (hold.grants, hold.time) = (Some((first, version)), hold.time.max(unasked_until));
            hold.spans.push(want);
            hold.was_alone |= (lock.0, want) == (LockKind::Tree, Span::whole(true));
        }
        verdict
    }

    fn count_refusal(&mut self, name: LockId, verdict: &Verdict) {
        match verdict {
            Verdict::Conflicts(all) if all.iter().any(|held| held.span == Span::SHARED_NAME) => {
                self.refusals.insert(name, (self.recent_refusals(name).saturating_add(1), self.clock));
            }
            Verdict::Yes(_) => _ = self.refusals.remove(&name),
            _ => {}
        }
    }

    fn recent_refusals(&self, name: LockId) -> u32 {
        let recent = self.refusals.get(&name).filter(|(_, at)| self.clock <= *at + SHARERS_YIELD);
        recent.map_or(0, |&(count, _)| count)
    }

    fn judge(&self, lock: LockId, session: SessionId, want: Span) -> Verdict {
        let conflicts = self.conflicts(lock, session, want);
        if !conflicts.is_empty() {
            return Verdict::Conflicts(conflicts);
        }
        let all = || self.rivals(lock, want).map(|(_, entry)| entry);
        // A creation also stands for a look.
        if (self.misses_closes && (lock.0, want) == (LockKind::Name, Span::CREATION))
            || (want == Span::SHARED_NAME && self.recent_refusals(lock) >= MOST_REFUSALS)
            || all().any(|entry| entry.is_unsettled(self.last_read_barrier))
        {
            return Verdict::NotYet;
        }
        let tellers = lock.0.tellers(want);
        let proof = if tellers == Tellers::Proven { self.proof_for(all()) } else { Proof::None };
        let mut handover = Handover { proof, ..Handover::default() };
        for (other, Entry { hold, heard, .. }) in
            self.rivals(lock, want).filter(|(other, _)| *other != session)
        {
            let is_awaited = tellers != Tellers::NotEarly || !hold.is_early || hold.was_alone;
            handover.wrote.extend(hold.wrote.filter(|_| is_awaited));
            handover.time = handover.time.max(hold.time);
            let expired = hold.expired.filter(|_| self.clock < *heard + ABANDONED);
            handover.expired.extend(expired.map(|version| (other, version)));
        }
        Verdict::Yes(handover)
    }

    fn adopt(&mut self, lock: LockId, session: SessionId, telling: Telling) {
        let Telling { version, granted, mut held, want, wrote, unasked_until, is_early, closing, .. } =
            telling;
        let Some(granted) = want.map(|_| version).or(granted) else { return };
        let (clock, Entry { hold, heard, .. }) = (self.clock, self.entry(lock, session));
        if version >= hold.version && Some(granted) > hold.expired {
            held.extend(want);
            hold.was_alone |= lock.0 == LockKind::Tree && held.contains(&Span::whole(true));
            (hold.is_early, hold.closing) = (is_early, closing);
            (hold.time, hold.wrote) = (hold.time.max(unasked_until), wrote.or(hold.wrote));
            (*heard, hold.version, hold.grants, hold.spans) =
                (clock, version, Some((granted, granted)), held);
        }
    }

    /// Ends a session's hold for good, unless it has been heard of within its lease.
    fn expire(&mut self, lock: LockId, session: SessionId, version: Version) {
        let (clock, entry) = (self.clock, self.entry(lock, session));
        if entry.hold.spans.is_empty() {
            entry.hold.expired = entry.hold.expired.max(Some(version));
        } else if clock > entry.heard + LEASE {
            entry.expire(version);
            self.break_off((lock, session));
        }
        self.note_mover((lock, session));
    }

    /// Takes over what another voter knows.
    pub fn merge(&mut self, lock: LockId, session: SessionId, mut theirs: Hold) {
        let ours = std::mem::take(&mut self.entry(lock, session).hold.pending_writes);
        let pending_writes = [ours, std::mem::take(&mut theirs.pending_writes)].concat();
        let (clock, number, entry) = (self.clock, self.next_proof, self.entry(lock, session));
        let proof = entry.hold.proof.max(theirs.proof);
        let (hold, heard) = (&mut entry.hold, &mut entry.heard);
        let (time, expired) = (hold.time.max(theirs.time), hold.expired.max(theirs.expired));
        // A voter that missed the grant has seen the versions, and has no spans.
        let rank = |hold: &Hold| (hold.grants.map(|(_, last)| last), hold.version);
        if rank(&theirs) > rank(hold) {
            *hold = theirs;
        }
        (hold.time, hold.expired, *heard) = (time, expired, clock);
        if hold.grants.is_some_and(|(first, _)| Some(first) <= expired) {
            (hold.grants, hold.spans) = (None, Vec::new());
        }
        entry.need(proof, number);
        self.note_mover((lock, session));
        pending_writes.into_iter().for_each(|pending_write| self.pass(lock, session, pending_write));
    }

    /// Vouches no more for the holds that may have expired elsewhere. They still stand in others' way for a lease.
    pub fn doubt(&mut self, is_sure: impl Fn(&(LockId, SessionId)) -> bool) {
        self.entries
            .iter_mut()
            .filter(|(key, _)| !is_sure(key))
            .for_each(|(_, entry)| entry.hold.grants = None);
    }

    /// Keeps of these locks only what earlier holders wrote.
    pub fn give_away(&mut self, is_theirs: impl Fn(LockId) -> bool) {
        for (_, Entry { hold, .. }) in self.entries.iter_mut().filter(|((lock, _), _)| is_theirs(*lock)) {
            (hold.grants, hold.spans, hold.pending_writes) = Default::default();
        }
    }

    pub fn holds(&self) -> impl Iterator<Item = (LockId, SessionId, &Hold)> {
        self.entries.iter().map(|(&(lock, session), entry)| (lock, session, &entry.hold))
    }

    /// Forgets the ended holds whose writes are in `floor`, and expires the abandoned ones.
    pub fn sweep(
        &mut self,
        floor: &Cut,
        is_ours: impl Fn(LockId) -> bool,
        is_gone: impl Fn(Position) -> bool,
    ) {
        let mut expired = self.entries.values().filter(|entry| entry.hold.expired.is_some()).count();
        let mut abandoned = Vec::new();
        self.entries.retain(|&(lock, session), entry| {
            let silence = self.clock - entry.heard;
            if silence > HANDED_OVER && !is_ours(lock) {
                return false;
            } else if silence > ABANDONED && !entry.hold.spans.is_empty() {
                entry.expire(0);
                abandoned.push((lock, session));
                return true;
            }
            entry.hold.wrote.take_if(|wrote| floor.contains(*wrote));
            let is_hopeless = |wrote: &mut _| silence > ABANDONED || (silence > LINGER && is_gone(*wrote));
            if entry.hold.wrote.take_if(is_hopeless).is_some() {
                // It may never be published. A read barrier can tell that from a long backlog.
                entry.need(Proof::All, self.next_proof);
            }
            let Hold { spans, wrote, proof, .. } = &entry.hold;
            let is_unsettled =
                wrote.is_some() || *proof != Proof::None || entry.is_unsettled(self.last_read_barrier);
            if !spans.is_empty() || is_unsettled || silence < LINGER {
                return true;
            }
            let is_excess = entry.hold.expired.is_some() && expired > MOST_EXPIRED;
            expired -= usize::from(is_excess);
            entry.hold.expired.is_some() && !is_excess
        });
        self.refusals.retain(|_, (_, at)| self.clock <= *at + SHARERS_YIELD);
        self.movers.retain(|key| self.entries.contains_key(key));
        abandoned.into_iter().for_each(|key| self.break_off(key));
    }
}

impl Entry {
    /// Whether it has ended with writes that the voter's floor may lack.
    fn is_unsettled(&self, last_read_barrier: u64) -> bool {
        self.settled_by > last_read_barrier
            || (self.hold.spans.is_empty() && !self.hold.pending_writes.is_empty())
    }

    fn need(&mut self, proof: Proof, number: u64) {
        (self.hold.proof, self.proven_by) = (self.hold.proof.max(proof), number);
    }

    fn expire(&mut self, version: Version) {
        let hold = &mut self.hold;
        (hold.grants, hold.spans, hold.expired) = (None, Vec::new(), Some(hold.version.max(version)));
    }
}
