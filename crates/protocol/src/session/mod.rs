//! The session: one writer with its own log, and one reader whose views only go forward.
//!
//! The owner opens a connection to any node of the site, says so, and passes messages both ways. `W` is
//! whatever the owner needs to wake a caller: each one given comes back exactly once, in [`Event::Done`].

mod bookmarks;
mod calls;
mod early;
mod leases;
mod locks;
mod losses;
mod outbox;
mod past;
mod patience;
mod reclaim;
mod refusal;
mod series;
mod siblings;
mod time;
mod timeouts;
mod writes;
mod zones;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plait_model::access::{SessionKey, Voucher};
use plait_model::text::Token;
use plait_model::{Container, OrderKey, Piece, SessionId, Time};

pub use self::bookmarks::Bookmark;
use self::bookmarks::Bookmarks;
use self::calls::Calling;
pub use self::leases::Lease;
use self::leases::Leases;
use self::locks::Locks;
pub use self::locks::Notice;
use self::outbox::Outbox;
pub use self::past::{Horizon, Past};
use self::patience::{Patience, Verdict};
use self::reclaim::Reclaim;
pub use self::series::Series;
use self::siblings::Membership;
pub use self::siblings::Siblings;
pub use self::writes::Draft;
use self::writes::Waiting;
use crate::wire::client::*;
use crate::{Error, Now, ms};

/// How often the owner calls [`Session::tick`] while the session [`Session::is_busy`].
pub const TICK: Duration = ms(40);

pub enum Outcome {
    /// With where its block lies, if the operation staged one.
    Acknowledged(Option<(Piece, Option<Voucher>)>),
    Response(Box<Response>),
}

pub enum Event<W> {
    Done(W, Result<Outcome, Error>),
    /// Other nodes of the site; if `nearer`, the first is a better home.
    Nodes {
        nodes: Vec<String>,
        nearer: bool,
    },
    /// Close the connection and open one to another node.
    Move,
}

#[derive(PartialEq)]
enum Link {
    Down,
    Greeting,
    Up,
}

pub struct Session<W> {
    id: SessionId,
    hello: Hello,
    link: Link,
    past: Past,
    membership: Option<Membership>,
    outbox: Outbox,
    leases: Leases,
    bookmarks: Bookmarks,
    locks: Locks<W>,
    patience: Patience,
    /// The site's clock at a known moment.
    clock: (Time, Now),
    /// How far that may be behind.
    clock_lag: Time,
    /// It has a time as high as all that was published at about this moment.
    timed: Option<Now>,
    /// When it sent its last greeting.
    greeted: Now,
    next_id: u64,
    opening: Option<(W, Now)>,
    waiting: VecDeque<Waiting<W>>,
    calls: BTreeMap<CallId, Calling<W>>,
    /// A write has timed out since the last acknowledgement.
    overdue: bool,
    /// Why the session has had to retry since it was last served, for the message when time runs out.
    trouble: Option<String>,
    /// The last such reason that a live node gave, which says more than a dead one's refused connection.
    excuse: Option<String>,
    /// Some node has taken a connection, whether or not it then answered.
    reached: bool,
    /// See [`Self::outlast_refusals`].
    outlasts_refusals: bool,
    /// Its credentials allow no write, so no node has stored one.
    is_reader: bool,
    /// The last operation whose caller's time ran out.
    timed_out: Seq,
    reclaim: Option<Reclaim>,
    /// The last operation whose claim could not be regained.
    forfeited: Seq,
    /// The last of those that was to remove a directory which is no longer empty.
    not_empty: Option<(Seq, plait_model::Path)>,
    ended: Option<Error>,
    requests: VecDeque<Request>,
    events: VecDeque<Event<W>>,
}

impl<W> Session<W> {
    /// `opened` is woken once the session knows the site's time; it must not write before.
    pub fn new(
        key: SessionKey,
        container: Container,
        machine: String,
        past: Past,
        opened: W,
        deadline: Now,
    ) -> Self {
        Self {
            id: key.id(),
            hello: Hello { key, container, machine, opening: true, zone: past.opening_zone() },
            link: Link::Down,
            past,
            membership: None,
            outbox: Outbox::default(),
            leases: Leases::default(),
            bookmarks: Bookmarks::default(),
            locks: Locks::default(),
            patience: Patience::default(),
            clock: (0, Now::ZERO),
            clock_lag: 0,
            timed: None,
            greeted: Now::ZERO,
            next_id: 0,
            opening: Some((opened, deadline)),
            waiting: VecDeque::new(),
            calls: BTreeMap::new(),
            overdue: false,
            trouble: None,
            excuse: None,
            reached: false,
            outlasts_refusals: false,
            is_reader: false,
            timed_out: 0,
            reclaim: None,
            forfeited: 0,
            not_empty: None,
            ended: None,
            requests: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub fn ended(&self) -> Option<&Error> {
        self.ended.as_ref()
    }

    /// Whether it waits for anything, and so needs a connection and ticks.
    pub fn is_busy(&self) -> bool {
        self.opening.is_some()
            || !self.outbox.is_empty()
            || !self.calls.is_empty()
            || !self.leases.is_empty()
            || !self.locks.is_empty()
    }

    /// Whether it has seen anything that the acknowledged part of its log does not name yet.
    pub fn has_unnamed_reads(&self) -> bool {
        self.past.has_pending() || !self.outbox.deps().is_empty()
    }

    pub fn is_early(&self) -> bool {
        self.past.early.is_some()
    }

    /// Whether its credentials allow no write.
    pub fn is_reader(&self) -> bool {
        self.is_reader
    }

    pub fn horizon(&self) -> Horizon {
        self.past.horizon()
    }

    /// The order key of the change that was queued last, until the next reply arrives.
    pub fn last_key(&self) -> OrderKey {
        OrderKey { time: self.past.time(), session: self.id }
    }

    /// `None` until a node has welcomed it.
    pub fn site(&self) -> Option<plait_model::SiteId> {
        self.past.site
    }

    /// Names the acknowledged part of the log.
    pub fn token(&self) -> Token {
        Token {
            position: self.past.last(),
            time: self.past.time(),
            zone: self.zone(),
            foreign: self.past.foreign.clone(),
        }
    }

    /// The call that flushes the acknowledged part of the log, if there is any.
    pub fn flush_call(&self) -> Option<Call> {
        self.past.last().map(|position| Call::Flush { position, losses: self.past.losses.at_opening() })
    }

    /// Whether it has acknowledged writes that it does not know to be published.
    pub fn is_ahead(&self) -> bool {
        !self.past.basis().own.is_empty()
    }

    /// What a forked process inherits: the view and the dependencies, but no pending operation.
    pub fn bequest(&self) -> Past {
        self.past.inherited(self.outbox.deps())
    }

    fn begin_waiting(&mut self, now: Now) {
        if !self.is_busy() {
            self.patience.expect(now);
        }
    }

    pub fn connected(&mut self, now: Now) {
        (self.link, self.reached, self.greeted) = (Link::Greeting, true, now);
        self.patience.connected(now);
        self.outbox.restart();
        // The site may have restarted, and forgotten the claims under which these did not have to ask.
        for op in self.outbox.ops_mut().filter(|op| op.locks.is_empty() && op.source.is_none()) {
            op.locks = op.edits.first().map_or(Vec::new(), |edit| self.locks.claim_of(&edit.path, op.seq));
        }
        self.requests = [Request::Hello(self.hello.clone())].into();
        self.requests.extend(self.past.allowance.map(Request::Allowance));
        let shown = self.past.shown.chunks(MOST_SHOWN);
        self.requests
            .extend(shown.map(|part| Request::Shown(part.iter().map(|(_, it)| it.clone()).collect())));
    }

    pub fn disconnected(&mut self, reason: &str) {
        self.link = Link::Down;
        self.requests.clear();
        self.trouble = Some(reason.into());
    }

    fn leave(&mut self, reason: &str) {
        self.disconnected(reason);
        self.events.push_back(Event::Move);
    }

    /// Fails everything that waits, and all that comes later.
    pub fn end(&mut self, error: Error) {
        let waiters = (self.opening.take().map(|(waiter, _)| waiter).into_iter())
            .chain(self.waiting.drain(..).map(|waiting| waiting.waiter))
            .chain(self.locks.end())
            .chain(std::mem::take(&mut self.calls).into_values().filter_map(|calling| calling.waiter));
        self.events.extend(waiters.map(|waiter| Event::Done(waiter, Err(error.clone()))));
        // A forked process may still carry on from this past.
        self.past.restore(std::mem::take(&mut self.outbox).deps());
        self.disconnected("");
        self.ended.get_or_insert(error);
    }

    pub fn next_request(&mut self) -> Option<Request> {
        let waits = self.reclaim.as_ref().zip(self.outbox.unsent()).is_some_and(|(it, op)| op.seq >= it.seq);
        let write =
            || (self.link == Link::Up && !waits).then(|| self.outbox.next(&self.past))?.map(Request::Write);
        self.requests.pop_front().or_else(write)
    }

    pub fn next_event(&mut self) -> Option<Event<W>> {
        self.events.pop_front()
    }

    pub fn receive(&mut self, now: Now, reply: Reply) {
        if self.link == Link::Down {
            return;
        }
        self.patience.heard(now);
        match reply {
            Reply::Welcome(welcome) => self.welcomed(now, welcome),
            Reply::Acked { seq, position, staged, vouchers, clock, time, is_guess } => {
                self.patience.acknowledged(now);
                if let Some(queued) = self.outbox.acknowledge(seq) {
                    self.heard_clock(clock, queued, now);
                    if let Some(time) = time {
                        self.past.observe(time);
                    }
                    if !is_guess {
                        self.heard_time(queued);
                    }
                    (self.overdue, self.trouble, self.excuse) = (false, None, None);
                    self.past.acknowledged(position);
                    self.share_write(position);
                    self.past.shown.retain(|&(after, _)| after >= seq);
                    self.past.has_unchecked |= time.is_none();
                    self.wake_acknowledged(&staged, &vouchers);
                }
            }
            Reply::Refused { seq, error, elsewhere } => self.refused(seq, error, elsewhere),
            Reply::Done { result: Err(Error::Unavailable(reason)), id }
                if let Some(calling) = self.calls.get_mut(&id) =>
            {
                calling.excuse = Some(reason.clone());
                self.leave(&reason);
                self.excuse = Some(reason);
            }
            Reply::Done { id, result } => {
                result.iter().for_each(|response| self.share_view(id, response));
                self.answered(now, id, result)
            }
            Reply::Joined(nodes) => self.events.push_back(Event::Nodes { nodes, nearer: false }),
            Reply::Allowance(allowance) => self.past.allow(allowance),
            Reply::Lost(lost) => {
                self.observe_declarations(&lost, self.clock.0);
                self.hear_of_losses(&lost)
            }
            Reply::Pong => {}
            Reply::Challenge => self.requests.push_back(Request::Present),
            Reply::Busy => self.patience.progress(now),
            Reply::Leave => self.leave("no node of the site would serve the session"),
            Reply::Rejected(error) => self.end(error),
        }
        self.release_locks(now);
    }

    fn welcomed(&mut self, now: Now, welcome: Welcome) {
        self.past.enter(welcome.zone);
        if self.opening.is_some() {
            self.past.open_at(welcome.site);
        }
        self.hello.zone = self.past.zone;
        self.hear_of_losses(&welcome.lost);
        if self.ended.is_some() {
            return;
        }
        self.link = Link::Up;
        (self.hello.opening, self.is_reader) = (false, welcome.is_reader);
        self.leases.renewal = welcome.renewal;
        self.renew_leases_now(now);
        self.heard_clock(welcome.clock, self.greeted, now);
        self.locks.is_beside_home = welcome.is_beside && self.outbox.is_empty();
        self.past.observe(welcome.time);
        self.observe_declarations(&welcome.lost, welcome.clock);
        if !welcome.is_guess {
            self.heard_time(self.greeted);
        }
        self.patience.progress(now);
        self.events.push_back(Event::Nodes { nodes: welcome.nodes, nearer: welcome.nearer });
        if let Some((waiter, _)) = self.opening.take() {
            self.events.push_back(Event::Done(waiter, Ok(Outcome::Acknowledged(None))));
        }
        self.requests.extend(self.calls.iter().map(|(&id, calling)| calling.request(id)));
    }

    pub fn tick(&mut self, now: Now) {
        self.expire(now);
        self.tend_locks(now);
        self.tend_reclaim(now);
        self.tend_bookmarks(now);
        self.tend_leases(now);
        if self.link == Link::Down || !self.is_busy() {
            return;
        }
        let writing = self.link == Link::Up && !self.outbox.is_empty();
        if writing && self.patience.is_test_due(now) {
            self.test_node(now);
        }
        let urgent = writing || self.link == Link::Greeting || self.calls.values().any(Calling::is_prompt);
        match self.patience.judge(now, writing, urgent) {
            Verdict::Wait => {}
            Verdict::Ping => self.requests.push_back(Request::Ping),
            Verdict::Move(reason) => self.leave(reason),
        }
    }
}
