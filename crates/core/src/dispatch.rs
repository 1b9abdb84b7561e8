//! Hands each input to the roles that it concerns. The rules are theirs.

use plait_model::NodeId;
use plait_model::disk::{Job, Outcome};
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_protocol::wire::round::ToVoter;
use plait_protocol::wire::round::demand::Demand;
use plait_protocol::wire::tails::Tails;

use crate::copies::outcomes;
use crate::input::Input;
use crate::lane::queued::SecondCopy;
use crate::lane::read_barrier;
use crate::round::voter::{self, Route};
use crate::round::{directory_requests, relay, topologies};
use crate::state::io::{IndexOutcome, Output};
use crate::{Node, home};

impl Node {
    /// During a tail recovery all inputs wait, but for those that it takes and those that this gives back.
    pub(super) fn screen(&mut self, input: Input) -> Option<Input> {
        match (&mut self.tail_recovery, input) {
            (Some(tail_recovery), Input::Peer(from, Message::Tails(Tails::Copied { asker, lanes }))) => {
                tail_recovery.copied(&mut self.cx, from, asker, lanes)
            }
            (Some(tail_recovery), Input::Disk(Outcome::Truncated { lane, ranges })) => {
                tail_recovery.truncated(&mut self.cx, lane, &ranges)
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
                self.receive(from, message)
            }
            Input::Connected(conn, principal) => {
                self.guard.connected(conn, principal.clone());
                self.home.connected(conn, principal);
            }
            Input::Request(conn, request) => {
                self.guard.request(cx, &mut self.voter, &mut self.home, conn, request)
            }
            Input::Unfinished(read) => self.home.take_over(cx, &self.voter, read),
            Input::Disconnected(conn) => {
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

    fn disk_outcome(&mut self, outcome: Outcome) {
        let cx = &mut self.cx;
        match outcome {
            Outcome::Synced { lane, range } => {
                self.copies.synced(lane, range.end);
                self.reclaimer.synced(cx, lane, range);
                self.holder.confirm_copies(cx);
            }
            Outcome::NoRoom { lane } => {
                outcomes::no_room(cx, lane);
                self.holder.no_room(lane);
            }
            Outcome::Blocks { id, blocks } => self.holder.blocks_read(cx, id, blocks),
            Outcome::Batches { id, batches } => {
                self.reclaimer.supplier.read(cx, id, &batches);
                self.reclaimer.surplus.read(cx, id, &batches);
                self.shipper.read(cx, id, &batches)
            }
            Outcome::Outlines { id, outlines } => {
                cx.seals_read(id, &outlines);
                self.home.surveyor.outlines_read(cx, id, &outlines);
                self.holder.outlines_read(cx, id, &outlines)
            }
            Outcome::TopologySaved(topology) => topologies::saved(cx, &topology),
            Outcome::CutSaved { id } => self.voter.cut_saved(cx, id),
            Outcome::PolicySaved { id } => self.guard.policy_saved(cx, id),
            Outcome::PledgeSaved { id } => self.member.pledge_saved(cx, id),
            Outcome::NoteChanged { node, id } => {
                let deferred = self.voter.absences.changed(cx, node, id);
                deferred.into_iter().for_each(|(from, message)| self.receive(from, message))
            }
            Outcome::Damaged { lane, range } => self.reclaimer.damaged(cx, lane, range),
            Outcome::Released { lane, ranges } => self.reclaimer.released(cx, lane, &ranges),
            Outcome::Truncated { .. } => unreachable!("the tail recovery awaits it"),
            Outcome::Thinner { lane, range } => outcomes::thinner(cx, lane, range),
            Outcome::Freed { id, put_off, total, lacking } => {
                self.reclaimer.sweeper.freed(cx, id, put_off, (total, lacking))
            }
            Outcome::Scraps(scraps) => outcomes::scraps(cx, scraps),
            Outcome::Space { free, total } => outcomes::space(cx, free, total),
            Outcome::Broken(reason) => cx.emit(Output::Halt(format!("the disk is out of service: {reason}"))),
        }
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let cx = &mut self.cx;
        let Some(message) = self.topologies.screen(cx, from, message) else { return };
        let Some(message) = self.voter.absences.screen(cx, from, message) else { return };
        match message {
            Message::Copy { run, after, hurried, is_spare, prepared_floor_checksum, restarts } => {
                let (primary, lane, batches) = (from, run.lane, run.verify());
                self.holder.copy(
                    cx,
                    SecondCopy { primary, lane, batches, after, is_spare, prepared_floor_checksum, restarts },
                    hurried,
                )
            }
            Message::Topology(_) | Message::Introduction(_) => {}
            Message::Access(notice) => self.guard.receive(cx, &self.voter, from, *notice),
            Message::Answered { id, answers } if self.guard.has_asked(id) => {
                self.guard.answered(cx, id, answers)
            }
            Message::Copied { lane, range, prepared_floor, restarts } => {
                cx.raise_prepared_floor(prepared_floor);
                self.primaries.copied(cx, (from, restarts), lane, &range)
            }
            Message::Tails(it) => {
                if let Tails::AskCopied { .. } = it {
                    self.holder.drop_copies_from(from);
                }
                self.copies.receive(cx, &self.primaries, self.home.lanes(), from, it)
            }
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
            Message::ReadBarrier(ReadBarrier::Ask { notes, .. }) if self.home.doubts.knows_erased(&notes) => {
            }
            Message::ReadBarrier(ReadBarrier::Ask { id, container, ends_doubts, .. }) => {
                let own = (self.home.lanes(), self.home.locks.has_pending_writes());
                read_barrier::answer(cx, &self.primaries, own, (from, id), container, ends_doubts)
            }
            Message::ReadBarrier(ReadBarrier::Count { id, with_cut, survey }) => {
                self.home.count(cx, &self.primaries, from, id, with_cut, survey)
            }
            Message::ReadBarrier(_)
            | Message::Locks(_)
            | Message::Answered { .. }
            | Message::Fetched { .. }
            | Message::Flushed(_)
            | Message::Status(..)
            | Message::Time { .. } => {
                self.home.receive(cx, from, message);
            }
        }
    }

    fn demand(&mut self, from: NodeId, demand: Demand) {
        let cx = &mut self.cx;
        match demand {
            Demand::Probe { id, topology, of } => self.voter.probes.asked(cx, (from, id), topology, of),
            Demand::Newest { id, newest } => self.voter.probes.answered(cx, from, id, newest),
            Demand::Awaited(lane, end) => self.cut_demand.awaited(cx, lane, end),
            Demand::Fed(lane, end) => self.cutter.iter_mut().for_each(|it| it.hasten(cx, lane, end)),
        }
    }

    fn cutter_call(&mut self, from: NodeId, forwarded: bool, cutter_call: CutterCall) {
        match &mut self.cutter {
            Some(cutter) => cutter.cutter_call(&mut self.cx, from, cutter_call),
            None => self.voter.forward(&mut self.cx, from, forwarded, cutter_call),
        }
    }

    fn vote(&mut self, route: Route, message: ToVoter) {
        let cx = &mut self.cx;
        match message {
            ToVoter::Poll(poll) => {
                self.election.polled(cx, route.cutter, &poll, &mut self.cutter);
                self.voter.polled(cx, route, &poll);
                if self.voter.follows(poll.round.term) {
                    self.member.polled(cx, route, &poll);
                    self.primaries.outbound.polled(cx, poll.busy);
                }
                self.shards.want(cx, &poll.unindexed);
                let progress = self.progress(&poll);
                self.voter.report(&mut self.cx, route, &poll, progress);
            }
            ToVoter::Survey(survey) => self.member.surveyed(cx, route, survey),
            ToVoter::Await(ends) => self.member.await_ends(cx, ends),
            ToVoter::Revise { revision, kept } => self.member.revised(cx, revision, kept),
            ToVoter::Propose {
                name,
                base,
                change,
                elsewhere,
                prepared_floor,
                superseded,
                seen,
                metadata_only,
            } => {
                cx.note_seen(seen);
                cx.raise_prepared_floor(prepared_floor);
                if voter::drops_stored_cut(cx, base, &change, superseded.as_deref()) {
                    self.primaries.start_over(cx);
                }
                self.voter.hear_of_copies(name, metadata_only);
                self.voter.proposed(cx, route, name, base, change, elsewhere)
            }
            ToVoter::Publish { name, tickets, policy } => {
                if let Some(policy) = policy {
                    self.guard.catch_up(cx, &self.voter, &mut self.home, route.cutter, &policy);
                }
                self.voter.publish(cx, route, name, tickets.get(&cx.me()).copied())
            }
            ToVoter::Directory { term, news, onward } => {
                directory_requests::pass_on(cx, term, &news, &onward);
                self.voter.learn(cx, term, &news);
            }
        }
    }
}
