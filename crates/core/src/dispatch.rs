//! Hands each input to the roles that it concerns. The rules are theirs.

use plait_model::NodeId;
use plait_model::disk::{Job, Outcome};
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_protocol::wire::tails::Tails;

use crate::input::Input;
use crate::lane::queued::SecondCopy;
use crate::lane::terms::Confirmation;
use crate::lane::{read_barrier, tails};
use crate::round::voter::Route;
use crate::round::{relay, topologies};
use crate::state::io::IndexOutcome;
use crate::{Node, home};

impl Node {
    /// During a tail recovery all inputs wait, but for those that it takes and those that this gives back.
    pub(super) fn screen(&mut self, input: Input) -> Option<Input> {
        match (&mut self.tail_recovery, input) {
            (
                Some(tail_recovery),
                Input::Peer(from, Message::Tails(Tails::Copied { asker, partner, lanes })),
            ) => tail_recovery.copied(&mut self.cx, (from, partner), asker, lanes),
            (Some(tail_recovery), Input::Disk(Outcome::Truncated { lane, ranges })) => {
                tail_recovery.truncated(&mut self.cx, lane, &ranges)
            }
            (Some(tail_recovery), Input::Disk(Outcome::TermsSaved { id })) => {
                tail_recovery.saved(&mut self.cx, id)
            }
            (_, input @ Input::Peer(_, Message::Tails(Tails::AskCopied { .. }))) => return Some(input),
            (_, input @ Input::Disk(Outcome::Broken(_))) => return Some(input),
            (_, input) => self.deferred.push(input),
        }
        None
    }

    pub(super) fn dispatch(&mut self, input: Input) {
        let cx = &mut self.cx;
        match input {
            Input::Peer(from, message) => {
                topologies::heard(cx, from);
                self.contact.heard(cx, from);
                self.receive(from, message)
            }
            Input::Connected(conn, principal) => {
                self.challenges.connected(cx.now(), conn);
                self.guard.connected(conn, principal.clone());
                self.home.connected(conn, principal);
            }
            Input::Request(conn, request) => {
                let clock = self.voter.clock(cx);
                self.challenges.pass(cx, clock, conn, request, |cx, request| {
                    self.guard.request(cx, &mut self.voter, &mut self.home, conn, request)
                })
            }
            Input::Unfinished(read) => self.home.take_over(cx, &self.voter, read),
            Input::Disconnected(conn) => {
                self.challenges.disconnected(conn);
                self.guard.disconnected(cx, conn);
                self.home.disconnected(conn);
            }
            Input::Cpu(cpu) => cx.set_cpu(cpu),
            Input::Key(key) => self.guard.key = key,
            Input::Disk(outcome) => self.disk_outcome(outcome),
            Input::Index(shard, IndexOutcome::Surveyed { id, found }) => {
                self.reclaimer.surveyed(cx, shard, id, found)
            }
            Input::Index(shard, outcome) => self.shards.outcome(cx, shard, outcome),
        }
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let cx = &mut self.cx;
        let Some(message) = self.topologies.screen(cx, from, message) else { return };
        let Some(message) = self.voter.absences.screen(cx, from, message) else { return };
        if cx.would_displace_a_whole_copy(from, &message) {
            return;
        }
        match message {
            Message::Copy { run, after, hurried, is_spare, prepared_floor_checksum, restarts } => {
                let (primary, lane, batches) = (from, run.lane, run.verify());
                if !batches.last().is_some_and(|last| self.abandoned.takes_copy(cx, lane, last.header.end()))
                {
                    return;
                }
                self.holder.copy(
                    cx,
                    &mut self.terms,
                    SecondCopy { primary, lane, batches, after, is_spare, prepared_floor_checksum, restarts },
                    hurried,
                )
            }
            Message::Topology(_) | Message::Introduction(_) => {}
            Message::Access(notice) => self.guard.receive(cx, &self.voter, from, *notice),
            Message::Answered { id, answers } if self.guard.has_asked(id) => {
                self.guard.answered(cx, id, answers)
            }
            Message::Copied { lane, range, prepared_floor, restarts, term } => {
                cx.raise_prepared_floor(prepared_floor);
                if let Some(it) =
                    self.terms.screen(cx, Confirmation { by: from, lane, range, term, restarts })
                {
                    self.primaries.copied(cx, it)
                }
            }
            Message::Tails(Tails::AskCopied { asker, partner, is_restored, lanes }) => {
                self.holder.drop_copies_from(from);
                tails::answer(
                    cx,
                    (&self.primaries, &self.terms),
                    (from, asker),
                    is_restored,
                    (partner, lanes),
                )
            }
            Message::Tails(Tails::Copied { .. }) => {}
            Message::Tails(Tails::Ended(term)) => self.terms.remember(cx, [term]),
            Message::Tails(Tails::AskDiscarded(lane)) => {
                let answer =
                    Tails::Discarded { lane, from: self.abandoned.discarded_from(&self.primaries, lane) };
                cx.send(from, Message::Tails(answer))
            }
            Message::Tails(Tails::Discarded { lane, from }) => {
                if from.is_some() {
                    self.holder.queued.forget_lane(lane);
                }
                self.overdue.answered(cx, lane, from)
            }
            Message::Ping(lane) => cx.send(from, Message::Pong(lane)),
            Message::Pong(lane) => {
                if let Some(primary) = self.primaries.get_mut(lane) {
                    primary.note_reachable(from);
                }
            }
            Message::AskSealing { lane, end, id } => {
                if self.primaries.get(lane).is_some_and(|primary| end <= primary.next()) {
                    cx.send(from, Message::Sealing { lane, id })
                }
            }
            Message::Sealing { lane, id } => self.holder.answered(cx, &mut self.terms, lane, id),
            Message::Pull(pull) => self.shipper.pull(cx, from, pull),
            Message::Awaited(lane) => cx.note_awaited(lane),
            Message::Stop { stream } => self.shipper.stop(from, stream),
            Message::Shipped { stream, after, run, head } => {
                let batches = run.verify();
                if let Some(primary) = self.primaries.get_mut(run.lane) {
                    self.holder.note_growth(cx.now(), run.lane);
                    primary.shipped(cx, stream, (after, &batches), head);
                }
                self.repairer.shipped(cx, run.lane, stream, (after, &batches));
            }
            Message::Idle { stream, lane, at, live } => {
                if let Some(primary) = self.primaries.get_mut(lane) {
                    primary.idle(cx, from, stream, at, live);
                }
                self.repairer.idle(cx, lane, from, stream, at, live);
            }
            Message::Keep(lane) => self.primaries.keep_for_neighbour(cx.now(), lane),
            Message::Repair(orders) => self.repairer.order(cx, orders),
            Message::Fetch { id, blocks, late } => {
                cx.note_late_reads(from.site, late);
                self.holder.fetch(cx, from, id, &blocks)
            }
            Message::Suspect { lane, offset } => cx.submit(Job::Verify { lane, offset }),
            Message::Feed(feeds) => feeds.into_iter().for_each(|feed| self.shards.feed(cx, feed, false)),
            Message::PassOn(feeds) => self.primaries.feed_relay.take(cx, feeds),
            Message::Scan { lane, range, shard } => self.holder.scan(cx, from, lane, range, shard),
            Message::ScannedEntries(feed) => {
                if let Some(primary) = self.primaries.get_mut(feed.lane) {
                    primary.prefetched(cx, &feed);
                }
                self.shards.feed(cx, feed, true)
            }
            Message::ScannedNeeds { lane, range, needs, cleared, sealed } => {
                if let Some(primary) = self.primaries.get_mut(lane) {
                    primary.scanned(cx, range, needs, &cleared, sealed);
                }
            }
            Message::Query { id, shard, scope, asks } => {
                self.shards.query(cx, (from, id), shard, scope, asks)
            }
            Message::Sweep(message) => self.reclaimer.receive(cx, from, message),
            Message::ToVoter(message) => self.vote(Route { cutter: from, via: None }, message),
            Message::Relayed { cutter, message } => self.vote(Route { cutter, via: Some(from) }, message),
            Message::Spread { to, message } => self.relay.spread(cx, from, &to, &message),
            Message::Gather { cutter, message } => self.relay.gather(cx, cutter, from, message),
            Message::ToCutter(message) => {
                if let Some(cutter) = &mut self.cutter {
                    cutter.receive(cx, from, message);
                }
            }
            Message::Demand(demand) => self.demand(from, demand),
            Message::Gathered(answers) => {
                if let Some(cutter) = &mut self.cutter {
                    answers.into_iter().for_each(|(from, message)| cutter.receive(cx, from, message));
                }
            }
            Message::Lasting(message) => self.cutter_call(from, false, CutterCall::Lasting(message)),
            Message::CutterCall { from, forwarded, cutter_call } => {
                self.cutter_call(from, forwarded, cutter_call)
            }
            Message::PassOnFlushed(to, id) => relay::pass_on(cx, from, to, Message::Flushed(id)),
            Message::PassOnCutterCall(to, cutter_call) => {
                relay::pass_on(cx, from, to, Message::CutterCall { from, forwarded: false, cutter_call })
            }
            Message::AskTime(id) => home::tell_time(cx, from, id),
            Message::Absences(message) => {
                self.voter.absences.receive(cx, from, &message);
                self.home.doubts.exclusion.receive(cx, from, &message);
            }
            Message::ReadBarrier(ReadBarrier::Ask { id, container, ends_doubts, exclusions }) => {
                let own = (self.home.lanes(), self.home.locks.has_pending_writes());
                read_barrier::answer(
                    cx,
                    &self.primaries,
                    own,
                    (from, id),
                    container,
                    ends_doubts,
                    &exclusions,
                )
            }
            Message::ReadBarrier(ReadBarrier::Count { id, with_cut, survey }) => {
                self.home.count(cx, &self.primaries, from, id, with_cut, survey)
            }
            Message::ReadBarrier(_)
            | Message::Unpublished(_)
            | Message::Locks(_)
            | Message::CatchUp(_)
            | Message::Answered { .. }
            | Message::Fetched { .. }
            | Message::Flushed(_)
            | Message::Status(..)
            | Message::Time { .. } => {
                self.home.receive(cx, from, message);
            }
        }
    }
}
