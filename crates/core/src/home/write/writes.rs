//! Sessions' writes: each is refused or appended to one of the node's two lanes, and then acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::access::Shown;
use plait_model::retained::Claim;
use plait_model::{Change, Container, Cut, Deps, LaneId, NodeId, Offset, Piece, SessionId, Time};
use plait_protocol::wire::client::{Edit, Op, Reply};
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_protocol::wire::round::Standing;
use plait_protocol::{Error, Now, ms};

use super::borrowing;
use super::clearings::{self, Clearings};
use super::forwarding::Forwarding;
use super::share::{self, Share};
use super::uploads::Uploads;
use super::writer::{Judged, Writer};
use crate::floor::Borrowers;
use crate::home::clock::RECENT;
use crate::home::present::Names;
use crate::lane::author::{Ack, Author, Log};
use crate::lane::primary::{Primaries, Primary};
use crate::round::voter::Voter;
use crate::ship::shipper::Head;
use crate::state::context::Context;
use crate::state::io::{ConnId, Principal};
use crate::state::pace::Every;
use crate::state::refusal::Refusal;

/// A session that writes fewer bytes a second gains too little from another node.
const ACTIVE: f64 = 1000.0;
/// A site that waits for longer refuses for good what only a node that has caught up can take, so that the
/// session's later writes go on.
const WAITS_FOR_LONG: Duration = ms(3000);
const STUCK_AFTER: Duration = ms(1000);

pub struct Writes {
    /// The shared lane and the bulk lane.
    authors: [Author; 2],
    borrowers: [Borrowers; 2],
    writers: BTreeMap<ConnId, Writer>,
    /// As of the last tick that looked.
    full_since: Option<Now>,
    /// A partner promptly stored a batch of this node's that its own disk has yet to sync.
    is_outrun: bool,
    /// Since when the site has given no views.
    waiting_since: Option<Now>,
    reassuring: Every,
    /// Whether any writer may be held back.
    holding_back: bool,
    share: Share,
    modest_rate: f64,
    uploads: Uploads,
    clearings: Clearings,
    forwarding: Option<Forwarding>,
    pub unpublished: Names,
}

fn begin_lane(cx: &mut Context, primaries: &mut Primaries, bulk: bool) -> Author {
    let lane = LaneId::new(cx.me(), cx.random()).with_bulk(bulk);
    primaries.keep_own(lane);
    Author::new(lane)
}

impl Writes {
    pub fn new(cx: &mut Context, primaries: &mut Primaries) -> Self {
        Self {
            authors: [false, true].map(|bulk| begin_lane(cx, primaries, bulk)),
            borrowers: Default::default(),
            writers: BTreeMap::new(),
            full_since: None,
            is_outrun: false,
            waiting_since: None,
            reassuring: Every::default(),
            holding_back: false,
            share: Share::default(),
            modest_rate: 0.0,
            uploads: Uploads::default(),
            clearings: Clearings::default(),
            forwarding: cx.forwards_late_writes().then(Forwarding::default),
            unpublished: Names::new(cx),
        }
    }

    pub fn lanes(&self) -> [LaneId; 2] {
        self.authors.each_ref().map(|author| author.lane)
    }

    pub fn author(&self, which: usize) -> &Author {
        &self.authors[which]
    }

    /// Acknowledges nothing more of one lane, and gives the next. The sessions that still wait send their writes again.
    pub fn replace_lane(&mut self, cx: &mut Context, primaries: &mut Primaries, which: usize) -> LaneId {
        let old = std::mem::replace(&mut self.authors[which], begin_lane(cx, primaries, which == 1));
        self.borrowers[which] = Borrowers::default();
        self.clearings.forget_beyond(old.lane, old.sealed());
        self.uploads.note_own(old.lane, old.sealed());
        let is_in_it = |it: &Writer| usize::from(it.bulk) == which && !it.is_dismissed;
        for (&conn, writer) in self.writers.iter_mut().filter(|(_, writer)| is_in_it(writer)) {
            if writer.is_settled() && !writer.log.mid_change {
                writer.change_log(self.authors[which].new_log());
            } else {
                writer.is_dismissed = true;
                writer.moving.clear();
                cx.reply(conn, Reply::Leave);
            }
        }
        self.authors[which].lane
    }

    /// Where the records of each lane end that `prepared_floor` does not allow; `None` until they are sealed.
    pub fn borrowed(&mut self, prepared_floor: &Cut) -> Option<[(LaneId, Offset); 2]> {
        let ([shared, bulk], [first, second]) = (self.lanes(), &mut self.borrowers);
        Some([(shared, first.end(prepared_floor)?), (bulk, second.end(prepared_floor)?)])
    }

    pub fn sealed(&self) -> [Offset; 2] {
        self.authors.each_ref().map(Author::sealed)
    }

    /// How far the lanes must be sealed for the connection's writes so far, unless some have yet to enter one.
    pub fn appended(&self, conn: ConnId) -> Option<[Offset; 2]> {
        let is_moving = self.writers.get(&conn).is_some_and(|writer| !writer.moving.is_empty());
        (!is_moving).then(|| self.authors.each_ref().map(Author::appended))
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.writers.get(&conn).is_some_and(|writer| {
            writer.held_back
                || !writer.moving.is_empty()
                || self.authors[usize::from(writer.bulk)].is_congested()
        })
    }

    /// Those that are writing, and would gain from a faster node.
    pub fn movable_writers(&self, now: Now) -> impl Iterator<Item = ConnId> {
        let may_move = move |writer: &Writer| !writer.is_hog(now) && writer.usage.rate(now) > ACTIVE;
        self.writers.iter().filter(move |(_, writer)| may_move(writer)).map(|(&conn, _)| conn)
    }

    /// Whether the connection's writes wait for this node's own disk, and another node could take them. Only a
    /// prompt partner shows that of a slow disk: all may be slow, and the session would go round.
    pub fn is_stuck(&self, cx: &Context, conn: ConnId) -> bool {
        let is_waiting = |writer: &Writer| {
            !writer.is_settled()
                && cx.now() > self.authors[usize::from(writer.bulk)].last_sealed_at + STUCK_AFTER
        };
        self.writers.get(&conn).is_some_and(is_waiting)
            && (cx.disk().is_full() || (self.is_outrun && cx.disk().standing(cx.now()) != Standing::Fit))
            && !cx.site_is_full()
            && cx.partners(self.authors[0].lane).into_iter().any(|node| cx.directory().welcomes_writers(node))
    }

    pub fn open_log(
        &mut self,
        conn: ConnId,
        session: SessionId,
        container: &Container,
        principal: &Principal,
    ) {
        self.writers.entry(conn).or_insert_with(|| {
            let (id, bearer) = (self.authors[0].new_log(), Arc::new(principal.bearer()));
            let is_limited = principal.credential.terms.grants.is_some();
            Writer::new(
                Log { is_limited, ..Log::new(conn, id, session, container.clone(), bearer) },
                principal.admin,
            )
        });
    }

    /// Keeps what a session has proved that it was shown, for its next write.
    pub fn was_shown(&mut self, conn: ConnId, shown: Vec<Shown>) {
        let Some(writer) = self.writers.get_mut(&conn) else { return };
        shown.into_iter().for_each(|it| writer.shown.merge(it.deps));
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &ReadBarrier) {
        let own = self.authors.each_ref().map(|author| (author.lane, author.sealed()));
        self.uploads.receive(cx, own, from, message);
    }

    fn has_waited(&self, now: Now) -> bool {
        self.waiting_since.is_some_and(|since| now > since + WAITS_FOR_LONG)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.writers.remove(&conn);
    }

    pub fn resume(&mut self, conn: ConnId) {
        if let Some(writer) = self.writers.get_mut(&conn) {
            writer.discarding = false;
        }
    }

    pub fn refuse(&mut self, cx: &mut Context, conn: ConnId, op: Op, refusal: Refusal) {
        self.take(cx, conn, Err((op.seq, refusal)));
    }

    pub fn write(&mut self, cx: &mut Context, conn: ConnId, op: Op) {
        self.take(cx, conn, Ok(op));
    }

    fn take(&mut self, cx: &mut Context, conn: ConnId, judged: Judged) {
        let is_open = |writer: &&mut Writer| !writer.discarding && !writer.is_dismissed;
        let Some(writer) = self.writers.get_mut(&conn).filter(is_open) else { return };
        if !writer.moving.is_empty()
            || judged.as_ref().is_ok_and(|op| writer.wants_bulk(cx.now(), op, self.share) != writer.bulk)
        {
            if !writer.is_settled() {
                return writer.moving.push(judged);
            }
            writer.change_lane(self.authors[usize::from(!writer.bulk)].new_log());
        }
        let store = |op @ Op { seq, .. }| self.store(cx, conn, op).map_err(|refusal| (seq, refusal));
        if let Err((seq, Refusal { error, elsewhere })) = judged.and_then(store) {
            let elsewhere =
                elsewhere && !(self.has_waited(cx.now()) && matches!(error, Error::Unavailable(_)));
            let writer = self.writers.get_mut(&conn).expect("it is open");
            (writer.discarding, writer.refusal) = (true, Some(Reply::Refused { seq, error, elsewhere }));
            self.settle(cx, conn);
        }
    }

    fn store(&mut self, cx: &mut Context, conn: ConnId, mut op: Op) -> Result<(), Refusal> {
        let (own_lanes, seq) = (self.lanes(), op.seq);
        let is_fresh = |claim: &Claim| self.uploads.are_fresh(claim, &own_lanes);
        let writer = self.writers.get_mut(&conn).expect("it is open");
        let which = usize::from(writer.bulk);
        let (author, borrowers) = (&mut self.authors[which], &mut self.borrowers[which]);
        let is_modest = !writer.bulk && writer.usage.rate(cx.now()) < self.modest_rate;
        writer.held_back = !is_modest && cx.pressure().holds_back(cx.now(), author.lane);
        self.holding_back |= writer.held_back;
        writer.note_arrival(cx.now());
        bear_witness(cx, author, &writer.log, op.time, std::mem::take(&mut writer.shown));
        let cleared = clearings::truncations_in(&writer.log, &op);
        let put_at = op.as_short_put().map(|_| op.time);
        writer.puts.fill(&mut op)?;
        check_room(cx, self.full_since, writer, &op)?;
        writer.delete_budget.admit(cx, &op, writer.log.mid_change)?;
        let block = append(cx, is_fresh, author, borrowers, &mut writer.log, op)?;
        writer.appended = seq;
        put_at.zip(block).into_iter().for_each(|(time, piece)| writer.puts.note(seq, time, piece));
        cleared.into_iter().for_each(|it| self.clearings.note(author, &writer.log, it));
        Ok(())
    }

    /// Does what waited for all of a log's operations to be acknowledged.
    fn settle(&mut self, cx: &mut Context, conn: ConnId) {
        let Some(writer) = self.writers.get_mut(&conn).filter(|writer| writer.is_settled()) else { return };
        if let Some(refusal) = writer.refusal.take() {
            cx.reply(conn, refusal);
        }
        for judged in writer.take_moving(cx.now()) {
            self.take(cx, conn, judged);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, primaries: &mut Primaries, voter: &Voter) {
        self.is_outrun = self.authors.iter().any(|it| primaries.get(it.lane).is_some_and(Primary::is_outrun));
        let (clock, is_guess) = (voter.clock(cx), !voter.is_in_touch(cx, RECENT));
        let time = cx.is_caught_up().then_some(cx.cuts().known.time);
        self.clearings.advance(cx, &mut self.authors[0]);
        for (container, op) in self.forwarding.as_mut().map_or_else(Vec::new, |it| it.advance(cx, voter)) {
            let (author, borrowers) = (&mut self.authors[0], &mut self.borrowers[0]);
            let mut log = Forwarding::log(cx, author.new_log(), container);
            if let Err(Refusal { error, .. }) = append(cx, |_| false, author, borrowers, &mut log, op) {
                tracing::debug!(%error, "some late writes stay in their late file for now");
            }
        }
        for which in 0..self.authors.len() {
            let Some(primary) = primaries.get_mut(self.authors[which].lane) else { continue };
            self.borrowers[which].sealed(primary.sealed());
            let acks = self.authors[which].take_acks(cx.now(), primary.sealed(), |ack| {
                let writer = self.writers.get_mut(&ack.conn).filter(|writer| !writer.is_dismissed);
                let Some(writer) = writer else { return false };
                // The partner may have consented to a prepared floor while this node was silent, and no promise counts this.
                if !ack.claim.allows(&cx.floor().pledge.prepared_floor) {
                    writer.is_dismissed = true;
                    cx.reply(ack.conn, Reply::Leave);
                }
                !writer.is_dismissed
            });
            for Ack { conn, seq, position, mut staged, written, .. } in acks {
                self.unpublished.note(position, written);
                if let Some(writer) = self.writers.get_mut(&conn).filter(|writer| !writer.is_dismissed) {
                    writer.acknowledge(cx.now(), seq, position);
                    writer.puts.acknowledge(seq, &mut staged);
                    let vouchers = Vec::new();
                    cx.reply(conn, Reply::Acked { seq, position, staged, vouchers, clock, time, is_guess });
                    if writer.refusal.is_some() || !writer.moving.is_empty() {
                        self.settle(cx, conn);
                    }
                }
            }
            for batch in self.authors[which].take_batches(cx) {
                primary.push(cx, vec![batch]);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        self.waiting_since = voter.site_is_waiting(cx).then(|| self.waiting_since.unwrap_or(cx.now()));
        self.uploads.tick(cx, self.has_waited(cx.now()));
        self.unpublished.prune(cx, voter);
        if std::mem::take(&mut self.holding_back) {
            let still = self.lanes().map(|lane| cx.pressure().holds_back(cx.now(), lane));
            for writer in self.writers.values_mut() {
                writer.held_back &= still[usize::from(writer.bulk)];
                self.holding_back |= writer.held_back;
            }
        }
        if !self.reassuring.due(cx.now(), ms(100)) {
            return;
        }
        self.share = self.share.renewed(cx, self.writers.values().map(|writer| (&writer.usage, writer.bulk)));
        let now = cx.now();
        let shared = self.writers.values().filter(|writer| !writer.bulk);
        self.modest_rate = share::modest_rate(shared.map(|writer| writer.usage.rate(now)));
        self.full_since = cx.site_is_full().then(|| self.full_since.unwrap_or(cx.now()));
        let busy = self
            .authors
            .each_ref()
            .map(|author| author.is_congested() && cx.now() < author.last_sealed_at + ms(2000));
        if self.holding_back || busy.contains(&true) {
            let held_off =
                self.writers.iter().filter(|(_, writer)| writer.held_back || busy[usize::from(writer.bulk)]);
            held_off.for_each(|(&conn, _)| cx.reply(conn, Reply::Busy));
        }
    }
}

/// If the node lacks what another has `shown` the session, an empty log depends on that in the node's own name.
/// It travels with the session's writes, and so tells every site that they may show.
fn bear_witness(cx: &mut Context, author: &mut Author, of: &Log, time: Time, shown: Deps) {
    if cx.cuts().known.satisfies(&shown) {
        return;
    }
    let mut log = Log {
        conn: ConnId::MAX,
        id: author.new_log(),
        container: of.container.clone(),
        principal: of.principal.clone(),
        opening: Some(Deps::default()),
        is_limited: false,
        mid_change: false,
        eager: false,
        unshown: Deps::default(),
        ..*of
    };
    let op = Op { time, deps: shown, ..Op::default() };
    let claims = borrowing::claims_of(cx, &op);
    _ = author.append(cx, &mut log, op, &claims);
}

fn check_room(cx: &Context, full_since: Option<Now>, writer: &Writer, op: &Op) -> Result<(), Refusal> {
    // Deleting or emptying a file makes room, and the rest of a change that has begun cannot be left out.
    let removes = |Edit { change, .. }: &Edit| {
        matches!(change, Change::Delete | Change::DeleteFile | Change::MovedAway(_) | Change::Dismiss(_))
            || change.truncates_to_zero()
    };
    let adds = (op.source.is_some() && (op.snapshot || op.more)) || !op.edits.iter().all(removes);
    // It is a full site that lacks the bytes of a lost one.
    let salvages = writer.is_admin && op.salvages();
    let needs_room =
        op.payload.is_some() || (adds && !salvages && !writer.log.mid_change && !op.only_keeps_dir());
    // A node that seems silent may have room, and be heard again in a moment.
    let has_lasted = full_since.is_some_and(|since| cx.now() > since + cx.pace().suspicion * 3);
    let site_is_full =
        || cx.site_is_full() && (has_lasted || cx.members().all(|it| cx.directory().is_up(it)));
    // Looking at the whole site takes too long for every write, but none is refused on an old look.
    let lacks_room = needs_room && (cx.disk().is_full() || (full_since.is_some() && site_is_full()));
    // Not even a delete would be stored here, and it would at another node.
    if lacks_room || (cx.disk().is_full() && cx.disk().space().free == 0 && !cx.site_is_full()) {
        let reason = format!("site {} has no room for the write on two machines", cx.site().name);
        // While history gives way, the session tries on.
        let elsewhere = !site_is_full() || cx.disk().compaction.archive.will_make_room(cx.now());
        return Err(Refusal { error: Error::NoSpace(reason), elsewhere });
    }
    Ok(())
}

/// Appends `op`, unless it names something that the floor may pass. Gives the place of its payload.
fn append(
    cx: &mut Context,
    is_fresh: impl Fn(&Claim) -> bool,
    author: &mut Author,
    borrowers: &mut Borrowers,
    log: &mut Log,
    mut op: Op,
) -> Result<Option<Piece>, Refusal> {
    if let Some(source) = &mut op.source {
        cx.floor()
            .restore(source)
            .map_err(|error| Refusal { elsewhere: matches!(error, Error::Unavailable(_)), error })?;
    }
    let claims = borrowing::claims_of(cx, &op);
    cx.floor().check(&claims.exact, cx.is_caught_up() || is_fresh(&claims.exact))?;
    if op.snapshot {
        let completed = borrowing::complete_snapshot(&log.container, &mut op, log.mid_change);
        completed.map_err(|reason| Refusal::anywhere(Error::Invalid(reason)))?;
    }
    borrowing::depend_on_bytes(&mut op, author.lane);
    let block = author.append(cx, log, op, &claims).map_err(Refusal::anywhere)?;
    if !claims.exact.is_empty() {
        borrowers.note(cx, claims.exact, author.last_batch());
    }
    Ok(block)
}
