//! All reads at a home node: those that wait for a cut, and those under way.

use std::collections::{BTreeMap, hash_map::Entry};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use plait_model::query::Answer;
use plait_model::{Block, Container, Cut, CutName, NodeId, Retained, limits};
use plait_protocol::wire::peer::{RequestId, Unanswered};
use plait_protocol::{Error, ms};
use rustc_hash::{FxHashMap, FxHashSet};

use super::asker::{Answered, Asker, Tag};
use super::budget::{Budget, Limits};
use super::cut_trimmer::CutTrimmer;
use super::fast_path::FastPath;
use super::fetcher::{Absence, Blocks, Fetcher};
use super::reading::{Cost, LEAST_WEIGHT, Reading, Step};
use crate::lane::primary::Primaries;
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Pacer;

/// After this a session tries through another node; sooner if this one seems to be cut off.
const GIVE_UP_AFTER: Duration = ms(10_000);
const GIVE_UP_IF_STALE: Duration = ms(1000);
/// While only nodes that are down can have its bytes. A node that is itself cut off has given up by then.
const GIVE_UP_ON_LOST_WRITE: Duration = ms(2500);
/// The time set aside for a subscription's turn, and for each shard that it asks. The more there are, the
/// less often each has its turn, so that they never take all of the node.
const TURN_COST: Duration = Duration::from_micros(80);
const SHARD_COST: Duration = Duration::from_micros(10);
/// This many take their turns together, and share what they can.
const TURNS_AT_ONCE: usize = 64;

/// A connection is not read while this many of its reads are under way.
const MOST_RUNNING: usize = 128;
/// Past this many waiting reads, the node takes more only from connections that have few.
const MOST_WAITING: usize = 1 << 16;
const FEW: usize = 16 * LEAST_WEIGHT;
/// What one connection's waiting reads may weigh.
const MOST_WEIGHT: usize = 8192 * LEAST_WEIGHT;

/// A connection may always read this much: a block, and a reply with its bytes.
pub const ASSURED: usize = 2 * limits::BLOCK;
/// For blocks, pages, and replies until they are sent.
const BYTES: Limits = Limits { node: 96 << 20, container: 64 << 20, connection: 40 << 20, assured: ASSURED };
/// For calls about many paths. They keep it while they wait for bytes, so it is a budget of its own.
const LOOK_UPS: Limits = Limits { node: 24 << 20, container: 16 << 20, connection: 4 << 20, assured: 0 };

/// A read, and the blocks that it wants if the index has answered.
type Waiting = (Box<Reading>, Option<Vec<Block>>);

struct Budgets {
    look_ups: Budget<Waiting>,
    bytes: Budget<Waiting>,
    /// The charges of reads whose replies the owner has yet to take.
    done: Vec<(ConnId, Cost)>,
}

impl Default for Budgets {
    fn default() -> Self {
        Self { look_ups: Budget::new(LOOK_UPS), bytes: Budget::new(BYTES), done: Vec::new() }
    }
}

impl Budgets {
    fn release(&mut self, reading: &mut Reading) {
        let Cost { look_ups, bytes } = std::mem::take(&mut reading.charged);
        self.look_ups.release(reading.caller.0, look_ups);
        self.bytes.release(reading.caller.0, bytes);
    }

    fn waiting(&self) -> impl Iterator<Item = &Reading> {
        self.look_ups.waiting().chain(self.bytes.waiting()).map(|(reading, _)| &**reading)
    }

    fn withdraw(&mut self, callers: &RangeInclusive<Caller>) {
        for (mut reading, _) in
            self.look_ups.withdraw(callers).into_iter().chain(self.bytes.withdraw(callers))
        {
            self.release(&mut reading);
        }
    }
}

#[derive(Default)]
pub struct Reads {
    budgets: Budgets,
    /// Waiting for a view.
    parked: BTreeMap<Caller, Box<Reading>>,
    /// The connections whose first view has yet to learn which writes had returned.
    pub unprepared: FxHashSet<ConnId>,
    /// Watches and follows, waiting for their next turn.
    subscribed: BTreeMap<Caller, Box<Reading>>,
    running: BTreeMap<u64, Box<Reading>>,
    /// How many of those each connection has.
    load: FxHashMap<ConnId, usize>,
    pub cut_trimmer: CutTrimmer,
    asker: Asker,
    fetcher: Fetcher,
    /// One of those is waiting for a round that has not been asked for.
    wants_round: bool,
    /// What the parked reads were last tried against.
    tried: (Option<CutName>, Option<u64>, u64),
    /// Whether the subscriptions need another lap of turns, and who is next in the one under way.
    turn_due: bool,
    next_turn: Option<Caller>,
    turns: Pacer,
    /// What the running reads were last checked against.
    retained: Arc<Retained>,
    /// How many ways queries are split, as of a revision of the directory.
    layout: (u64, u16),
    /// The last fast path, and the revision of the directory that it was made from.
    fast_path: Option<(Arc<FastPath>, u64)>,
    /// Those that the owner has yet to take.
    pub new_fast_paths: Vec<Arc<FastPath>>,
}

impl Reads {
    pub fn begin(&mut self, cx: &mut Context, voter: &Voter, mut reading: Box<Reading>) {
        reading.since = cx.now();
        let own = caller::all_on(reading.caller.0);
        let waiting = self.parked.range(own.clone()).chain(self.subscribed.range(own));
        let weight = reading.weight + waiting.map(|(_, other)| other.weight).sum::<usize>();
        if let Err(error) = reading.check() {
            cx.finish(reading.caller, Err(error));
        } else if weight > MOST_WEIGHT {
            let error = Error::Invalid("a session may have 8,192 calls waiting, or fewer large ones".into());
            cx.finish(reading.caller, Err(error));
        } else if weight > FEW && self.parked.len() + self.subscribed.len() >= MOST_WAITING {
            cx.finish(
                reading.caller,
                Err(Error::Unavailable("too many calls are waiting at the node".into())),
            );
        } else if reading.is_subscription() {
            self.subscribe(cx, reading);
        } else {
            self.try_start(cx, voter, reading);
        }
    }

    /// Only this connection's reads are tried again, since a lap of all watches takes long.
    pub fn prepared(&mut self, cx: &mut Context, voter: &Voter, conn: ConnId) {
        self.unprepared.remove(&conn);
        let waiting = [&mut self.parked, &mut self.subscribed]
            .map(|all| Vec::from_iter(all.extract_if(caller::all_on(conn), |_, reading| reading.is_first())));
        for (_, reading) in waiting.into_iter().flatten() {
            self.try_start(cx, voter, reading);
        }
    }

    fn subscribe(&mut self, cx: &mut Context, reading: Box<Reading>) {
        self.turn_due = true;
        self.subscribed.insert(reading.caller, reading);
        cx.wake_now();
    }

    /// Has the connection's watches answer at the newest cut, even if nothing has changed.
    pub fn end_quiet_waits(&mut self, cx: &mut Context, conn: ConnId) {
        let running = self.running.values_mut().filter(|reading| reading.caller.0 == conn);
        let subscribed = self.subscribed.range_mut(caller::all_on(conn)).map(|(_, reading)| reading);
        subscribed.chain(running).for_each(|reading| reading.end_quiet_wait());
        self.turn_due = true;
        cx.wake_now();
    }

    /// False if it has to wait for a cut.
    fn try_start(&mut self, cx: &mut Context, voter: &Voter, mut reading: Box<Reading>) -> bool {
        if let Some(error) = reading.expiry(cx) {
            self.budgets.release(&mut reading);
            cx.finish(reading.caller, Err(error));
            return true;
        } else if (reading.is_first() && self.unprepared.contains(&reading.caller.0))
            || !reading.choose_view(cx, voter)
        {
            self.budgets.release(&mut reading);
            cx.await_lanes(reading.awaited_positions());
            if cx.is_caught_up() && reading.needs_a_round(cx, voter) {
                self.wants_round = true;
                cx.wake_now();
            }
            let waiting = if reading.is_subscription() { &mut self.subscribed } else { &mut self.parked };
            waiting.insert(reading.caller, reading);
            return false;
        }
        let cost = reading.cost_of_asking();
        if cost != reading.charged {
            let budget = if cost.bytes > 0 { &mut self.budgets.bytes } else { &mut self.budgets.look_ups };
            let (caller, container) = (reading.caller, reading.container.clone());
            if !budget.try_charge(caller.0, &container, cost.look_ups + cost.bytes) {
                budget.wait(caller, &container, cost.look_ups + cost.bytes, (reading, None));
                cx.wake_now();
                return true;
            }
            reading.charged = cost;
        }
        let step = reading.start(self.shards(cx));
        self.run(cx, reading, step);
        true
    }

    /// Carries on with the reads for which there is memory now. One that has yet to ask takes a new view.
    fn admit(&mut self, cx: &mut Context, voter: &Voter) {
        while let Some(((mut reading, blocks), cost)) =
            self.budgets.bytes.next().or_else(|| self.budgets.look_ups.next())
        {
            let Some(blocks) = blocks else {
                reading.charged = reading.cost_of_asking();
                self.try_start(cx, voter, reading);
                continue;
            };
            reading.charged.bytes = cost;
            let step = reading.expiry(cx).map_or(Step::Fetch(blocks), |error| Step::Done(Err(error)));
            self.run(cx, reading, step);
        }
    }

    fn fetch(&mut self, cx: &mut Context, id: u64, blocks: Vec<Block>) {
        let Some(reading) = self.running.get_mut(&id) else { return };
        if reading.charged.bytes == 0 {
            let (caller, container, cost) =
                (reading.caller, reading.container.clone(), reading.cost_of_fetching(&blocks));
            if self.budgets.bytes.try_charge(caller.0, &container, cost) {
                reading.charged.bytes = cost;
            } else {
                let Some(reading) = self.stop(id) else { return };
                self.budgets.bytes.wait(caller, &container, cost, (reading, Some(blocks)));
                return cx.wake_now();
            }
        }
        if blocks.is_empty() {
            let step = reading.take_blocks(&Blocks::default());
            self.take_step(cx, id, step);
        } else {
            self.fetcher.fetch(cx, id, blocks);
        }
    }

    /// The owner is taking the outputs.
    pub fn hand_over(&mut self, cx: &mut Context) {
        while let Some((conn, cost)) = self.budgets.done.pop() {
            self.budgets.look_ups.release(conn, cost.look_ups);
            self.sent(cx, conn, cost.bytes);
        }
    }

    /// The owner holds this many bytes of a reply until [`Self::sent`].
    pub fn sending(&mut self, conn: ConnId, container: &Container, bytes: usize) {
        self.budgets.bytes.charge(conn, container, bytes);
    }

    pub fn sent(&mut self, cx: &mut Context, conn: ConnId, bytes: usize) {
        self.budgets.bytes.release(conn, bytes);
        if self.budgets.bytes.waiters() + self.budgets.look_ups.waiters() > 0 {
            cx.wake_now();
        }
    }

    pub fn keeps_others_waiting(&self, conn: ConnId) -> bool {
        self.budgets.bytes.waiters() > self.budgets.bytes.waiters_on(conn)
    }

    fn shards(&mut self, cx: &Context) -> u16 {
        if self.layout.0 != cx.directory().revision {
            self.layout = (cx.directory().revision, cx.directory().layout(cx.site().shards));
        }
        self.layout.1
    }

    /// Carries on with a read that has its view, from `step`.
    pub fn run(&mut self, cx: &mut Context, mut reading: Box<Reading>, step: Step) {
        let id = cx.next_id();
        reading.since = cx.now();
        *self.load.entry(reading.caller.0).or_default() += 1;
        self.running.insert(id, reading);
        self.take_step(cx, id, step);
    }

    fn stop(&mut self, id: u64) -> Option<Box<Reading>> {
        let reading = self.running.remove(&id)?;
        if let Entry::Occupied(mut load) = self.load.entry(reading.caller.0) {
            *load.get_mut() -= 1;
            if *load.get() == 0 {
                load.remove();
            }
        }
        Some(reading)
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        // Parked ones all start when their cut comes, and each may bring megabytes.
        let gets = self.parked.range(caller::all_on(conn)).filter(|(_, reading)| reading.is_get());
        let queued = self.budgets.look_ups.waiters_on(conn) + self.budgets.bytes.waiters_on(conn);
        self.load.get(&conn).unwrap_or(&0) + gets.count() + queued >= MOST_RUNNING
    }

    fn take_step(&mut self, cx: &mut Context, id: u64, step: Step) {
        match step {
            Step::Ask(asks) => {
                let Some(frame) = self.running.get(&id).and_then(|reading| reading.frame.as_ref()) else {
                    return;
                };
                for (number, (shard, ask)) in asks.into_iter().enumerate() {
                    self.asker.ask(cx, (id, number), shard, frame, ask);
                }
            }
            Step::Fetch(blocks) => match blocks
                .iter()
                .find_map(|block| cx.topology().lost_at(block.lane, block.offset))
            {
                Some(lost) => {
                    let error =
                        Error::Lost(format!("the file has bytes in lane {} at {:?}", lost.lane, lost.range));
                    self.take_step(cx, id, Step::Done(Err(error)));
                }
                None => self.fetch(cx, id, blocks),
            },
            Step::Done(result) => {
                let Some(mut reading) = self.stop(id) else { return };
                // One change can wake every connection at once, so a watch has no assured share.
                if let Some(bytes) = result.as_ref().ok().and_then(|value| reading.uncharged_page(value)) {
                    let (caller, container) = (reading.caller, reading.container.clone());
                    if !self.budgets.bytes.has_room(caller.0, &container, bytes) {
                        self.budgets.bytes.wait(caller, &container, reading.put_off_page(), (reading, None));
                        return cx.wake_now();
                    }
                    self.budgets.bytes.charge(caller.0, &container, bytes);
                    reading.charged.bytes = bytes;
                }
                self.budgets.done.push((reading.caller.0, std::mem::take(&mut reading.charged)));
                if result.as_ref().is_ok_and(|value| reading.waits_on(cx.now(), value)) {
                    return self.subscribe(cx, reading);
                }
                let (caller, follows) = (reading.caller, reading.is_subscription());
                let wants_whole = reading.wants_whole();
                let mut result = result.map(|value| reading.respond(value));
                if let Ok(response) = &mut result {
                    if !wants_whole {
                        self.cut_trimmer.abridge(cx, response);
                    }
                    if follows {
                        cx.await_lanes(&response.decided_by);
                    }
                }
                cx.finish(caller, result);
            }
        }
    }

    pub fn answered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: RequestId,
        answers: Result<Vec<Answer>, Unanswered>,
    ) {
        let Some(answered) = self.asker.answered(cx, from, id, answers) else { return };
        let Answered { shard, frame, tags, sharers, answers, left } = answered;
        for (tag, at) in sharers.into_iter().filter(|&(_, at)| at < answers.len()) {
            self.take_answer(cx, tag, || answers[at].clone());
        }
        tags.into_iter().zip(answers).for_each(|(tag, answer)| self.take_answer(cx, tag, || answer));
        for (tag, ask) in left.into_iter().filter(|((id, _), _)| self.running.contains_key(id)) {
            self.asker.ask(cx, tag, shard, &frame, ask);
        }
    }

    fn take_answer(&mut self, cx: &mut Context, (id, number): Tag, answer: impl FnOnce() -> Answer) {
        if let Some(step) =
            self.running.get_mut(&id).and_then(|reading| reading.take_answer(number, answer()))
        {
            self.take_step(cx, id, step);
        }
    }

    pub fn fetched(&mut self, cx: &mut Context, from: NodeId, id: RequestId, blocks: Vec<Option<Bytes>>) {
        if let Some((id, blocks)) = self.fetcher.fetched(cx, from, id, blocks)
            && let Some(step) = self.running.get_mut(&id).map(|reading| reading.take_blocks(&blocks))
        {
            self.take_step(cx, id, step);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Reading> {
        let others = self.parked.values().chain(self.subscribed.values()).chain(self.running.values());
        others.map(Box::as_ref).chain(self.budgets.waiting())
    }

    /// For some of one connection's calls. Only the questions and fetches that have been sent go on.
    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        for waiting in [&mut self.parked, &mut self.subscribed] {
            waiting.extract_if(callers.clone(), |_, _| true).for_each(drop);
        }
        self.budgets.withdraw(&callers);
        if self.load.contains_key(&callers.start().0) {
            let unwanted = self.running.iter().filter(|(_, reading)| callers.contains(&reading.caller));
            for id in unwanted.map(|(&id, _)| id).collect::<Vec<_>>() {
                self.fetcher.cancel(id);
                if let Some(mut reading) = self.stop(id) {
                    self.budgets.release(&mut reading);
                }
            }
        }
    }

    fn take_turns(&mut self, cx: &mut Context, voter: &Voter) {
        while (self.turn_due || self.next_turn.is_some()) && !self.subscribed.is_empty() {
            if self.turns.next() > cx.now() {
                return cx.wake_at(self.turns.next());
            }
            self.turn_due &= self.next_turn.is_some();
            let from = self.next_turn.unwrap_or_default();
            let taking: Vec<_> =
                self.subscribed.extract_if(from.., |_, _| true).take(TURNS_AT_ONCE).collect();
            let last = taking.last().map_or(from, |&(caller, _)| caller);
            self.next_turn = self.subscribed.range(last..).next().map(|(&caller, _)| caller);
            for (_, reading) in taking {
                let cost = TURN_COST + SHARD_COST * reading.breadth(self.layout.1);
                if self.try_start(cx, voter, reading) {
                    self.turns.book(cx.now(), cost);
                }
            }
        }
    }

    /// Tells the owner of a newer cut, topology or layout for its fast path.
    fn renew_fast_path(&mut self, cx: &mut Context, voter: &Voter) {
        let shards = self.shards(cx);
        let Some((name, cut)) = cx.cuts().published.as_ref().filter(|_| cx.floor().is_readable()) else {
            return;
        };
        let revision = cx.directory().revision;
        let last = self.fast_path.as_ref().filter(|it| it.1 == revision).map(|it| &it.0);
        let until = voter.recent_until(cx);
        if last.is_none_or(|last| last.name != *name || last.until < until) {
            let last = last.map(Arc::as_ref);
            let fast_path = Arc::new(FastPath::new(cx, (*name, cut.clone()), until, shards, last));
            self.fast_path = Some((fast_path.clone(), revision));
            self.new_fast_paths.push(fast_path);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter, primaries: &mut Primaries) {
        cx.review_readability(voter.recent_until(cx));
        self.end_expired(cx);
        self.renew_fast_path(cx, voter);
        let published = cx.cuts().published.as_ref().filter(|_| !cx.floor().is_recovering);
        let state = (published.map(|&(name, _)| name), voter.served(), cx.early_demand().revision);
        if std::mem::replace(&mut self.tried, state) != state {
            self.turn_due = true;
            for reading in std::mem::take(&mut self.parked).into_values() {
                self.try_start(cx, voter, reading);
            }
        }
        self.take_turns(cx, voter);
        self.admit(cx, voter);
        if std::mem::take(&mut self.wants_round) {
            voter.draw_ticket(cx);
        }
        self.asker.send(cx, primaries);
    }

    /// The oldest view that this node has chosen for a read, if the window may not last until that is answered.
    pub fn slow_view(&self, cx: &Context) -> Option<(ConnId, &Arc<Cut>)> {
        let slow = self.running.values().take_while(|it| cx.now() > it.since + cx.floor().renewal());
        let views = slow.filter_map(|it| Some((it.caller.0, it.chosen_cut()?)));
        views.reduce(
            |oldest, other| {
                if Arc::ptr_eq(other.1, oldest.1) || other.1.covers(oldest.1) { oldest } else { other }
            },
        )
    }

    /// Ends the reads that the floor has overtaken.
    fn end_expired(&mut self, cx: &mut Context) {
        if !Arc::ptr_eq(&self.retained, &cx.floor().pledge.retained) {
            self.retained = cx.floor().pledge.retained.clone();
            let expired = self.running.iter().filter_map(|(&id, reading)| Some((id, reading.expiry(cx)?)));
            for (id, error) in expired.collect::<Vec<_>>() {
                self.fetcher.cancel(id);
                self.take_step(cx, id, Step::Done(Err(error)));
            }
        }
    }

    /// History and lost writes are not sought or repaired like the present, so their bytes may be nowhere.
    fn end_those_of_freed_versions(&mut self, cx: &mut Context) {
        for (id, absence) in self.fetcher.hopeless(cx).collect::<Vec<_>>() {
            let Some(reading) = self.running.get(&id) else { continue };
            let error = if reading.is_of_the_past() && absence != Absence::OutOfReach {
                Error::Expired("no site's history has the bytes of that version any more".into())
            } else if reading.is_of_a_lost_write() && absence == Absence::Certain {
                Error::Lost("no site has all the bytes of that write any more".into())
            } else if reading.is_of_a_lost_write() && cx.now() > reading.since + GIVE_UP_ON_LOST_WRITE {
                Error::NeedsOperator(
                    "no node that answers has the bytes of that write; if a site is gone for good, retire it and \
                     run `plait admin declare-lost`"
                        .into(),
                )
            } else {
                continue;
            };
            self.fetcher.cancel(id);
            self.take_step(cx, id, Step::Done(Err(error)));
        }
    }

    /// The replicas of an old layout close once the new ones are ready.
    fn leave_old_layout(&mut self, cx: &mut Context) {
        let shards = self.shards(cx);
        let stranded = self.running.iter().filter(|(_, reading)| reading.asks_other_than(shards));
        for id in stranded.map(|(&id, _)| id).collect::<Vec<_>>() {
            let Some(mut reading) = self.stop(id) else { continue };
            let step = reading.start(shards);
            self.run(cx, reading, step);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        self.leave_old_layout(cx);
        self.end_those_of_freed_versions(cx);
        let (now, stale) = (cx.now(), voter.is_stale(cx));
        let patience = if stale { GIVE_UP_IF_STALE } else { GIVE_UP_AFTER };
        // Another node would meet the same busy replicas, and lose the answers that have come.
        let gives_up = stale || now > self.asker.put_off_at + patience;
        while let Some((&id, _)) =
            self.running.first_key_value().filter(|(_, reading)| gives_up && now > reading.since + patience)
        {
            let lacking = if self.fetcher.cancel(id).is_some() {
                "holds the file's bytes"
            } else {
                "has an index replica ready"
            };
            self.take_step(
                cx,
                id,
                Step::Done(Err(Error::Unavailable(format!("no node that answers {lacking}")))),
            );
        }
        for waiting in [&mut self.parked, &mut self.subscribed].into_iter().filter(|_| stale) {
            for (caller, _) in waiting.extract_if(.., |_, reading| now > reading.since + patience) {
                cx.finish(caller, Err(voter.holdup(cx)));
            }
        }
        if stale {
            let overdue = self.budgets.waiting().filter(|reading| now > reading.since + patience);
            for caller in overdue.map(|reading| reading.caller).collect::<Vec<_>>() {
                self.budgets.withdraw(&(caller..=caller));
                cx.finish(caller, Err(voter.holdup(cx)));
            }
        }
        self.turn_due |= self.subscribed.values().any(|reading| reading.is_quiet_over(now));
        self.asker.tick(cx, |id| self.running.contains_key(&id));
        self.fetcher.tick(cx);
    }
}
