//! What a stream to another site has sent and its puller has not confirmed.
//!
//! The window follows the rate of confirmations, so a backlog waits on the sender's disk rather than in
//! a queue, where nothing could pass it. A fast stream is spread over more connections.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use plait_model::Offset;
use plait_protocol::{Now, ms};

use crate::state::pace::Meter;
use crate::state::wan::Link;

/// The window of an idle stream, on a link that has let nothing queue lately and on one that has.
const FIRST_WINDOW: f64 = (1 << 20) as f64;
const THIN_WINDOW: f64 = (256 << 10) as f64;
/// The window covers two round trips, so that TCP can repair a loss without stalling, and this much more.
const SLACK: Duration = ms(200);
/// The window follows the best recent rate, which fades over this many seconds.
const PEAK_LASTS: f64 = 2.0;
/// A run is overdue this long after its confirmation could have come.
const OVERDUE: Duration = ms(200);

/// A connection of small packets reaches a fast lane's rate, and makes up for its slow start, in this time.
const WARM_UP: Duration = ms(4000);

pub const MOST_STRIPES: usize = 8;
/// A stream that queues gains a connection if each that it has brings this many bytes a second, and the
/// last one gained raised its rate by this factor. Otherwise the link itself is taken to be the limit.
const FAST_STRIPE: f64 = 4e6;
const GAIN: f64 = 1.1;
/// It also gains one before it queues, if each has this many bytes on their way. Linux buffers 4 MiB for a connection,
/// which needs twice its usual load to repair a loss or catch up.
const FULL_STRIPE: f64 = 1.5e6;
/// A connection is opened this many round trips before it takes a run, since the whole lane would wait for its handshakes.
const OPENING: u32 = 3;
/// A new connection counts as having this share of the stream's rate, so that it gains its load while its window opens.
const NEW_SHARE: f64 = 0.125;
const RESTRIPE_AFTER: Duration = ms(1000);
/// After this long it tries one more whatever the last one gained.
const RETRY_AFTER: Duration = ms(30_000);

struct Sent {
    range: Range<Offset>,
    at: Now,
    stripe: usize,
}

/// One connection's part.
#[derive(Default)]
struct Stripe {
    /// Bytes on their way.
    load: u64,
    confirmed: Meter,
    rate: f64,
}

#[derive(Default)]
pub struct Flight {
    runs: VecDeque<Sent>,
    stripes: [Stripe; MOST_STRIPES],
    extra_stripes: usize,
    /// The last connection that has been opened, and when.
    opened: (usize, Now),
    /// When that last changed, and the peak rate then.
    restriped: (Now, f64),
    /// Bytes confirmed in a second.
    pub rate: f64,
    pub peak: f64,
    confirmed_at: Now,
    /// The rate that it began with, and until when it may take to reach that.
    inherited: (f64, Now),
    /// Bytes that were overdue at the last confirmation.
    pub overdue: u64,
}

impl Flight {
    /// Its window is open for `rate` bytes a second, which another stream has shown the link to carry.
    pub fn new(now: Now, rate: f64) -> Self {
        let mut flight =
            Self { rate, peak: rate, confirmed_at: now, inherited: (rate, now + WARM_UP), ..Self::default() };
        flight.stripes[0].confirmed = Meter::starting_at(rate, now);
        flight
    }

    /// Notes a run, and says which connection takes it: the one that will be through its load first.
    pub fn send(&mut self, now: Now, range: Range<Offset>) -> usize {
        let least = 1.0 + NEW_SHARE * self.rate;
        let wait = |&it: &usize| self.stripes[it].load as f64 / (self.stripes[it].rate + least);
        let stripe = (0..=self.extra_stripes).min_by(|a, b| wait(a).total_cmp(&wait(b))).unwrap_or(0);
        self.stripes[stripe].load += range.end - range.start;
        self.runs.push_back(Sent { range, at: now, stripe });
        stripe
    }

    /// The puller has all before `next`, and the runs that start at `early`. Gives the time that the oldest of them took.
    pub fn confirm(&mut self, now: Now, link: &mut Link, next: Offset, early: &[Offset]) -> Option<Duration> {
        let mut longest = None;
        self.runs.retain(|Sent { range, at, stripe }| {
            let arrived = range.end <= next || early.binary_search(&range.start).is_ok();
            if arrived {
                self.stripes[*stripe].load -= range.end - range.start;
                self.stripes[*stripe].confirmed.count(range.end - range.start);
                link.confirmed_after(now - *at);
                longest.get_or_insert(now - *at);
            }
            !arrived
        });
        self.stripes.iter_mut().for_each(|stripe| stripe.rate = stripe.confirmed.per_second(now));
        self.rate = self.stripes.iter().map(|stripe| stripe.rate).sum();
        let elapsed = now - std::mem::replace(&mut self.confirmed_at, now);
        self.peak = self.rate.max(self.peak / (1.0 + elapsed.as_secs_f64() / PEAK_LASTS));
        let overdue = self.runs.iter().take_while(|run| now > run.at + link.round_trip() + OVERDUE);
        self.overdue = overdue.map(|run| run.range.end - run.range.start).sum();
        if self.lateness(now) > 0 {
            link.note_queue(now);
        }
        self.restripe(now, link);
        longest
    }

    fn is_warming_up(&self, now: Now) -> bool {
        self.inherited.0 > FAST_STRIPE / 2.0 && now < self.inherited.1
    }

    /// The overdue bytes that point to a full link. TCP's slow start is no reason to bandwidth share a link or to move writers.
    pub fn lateness(&self, now: Now) -> u64 {
        if self.is_warming_up(now) { 0 } else { self.overdue }
    }

    /// The bytes a second that the link is known to take of it.
    pub fn carried(&self, now: Now) -> f64 {
        if self.is_warming_up(now) { self.rate.max(self.inherited.0) } else { self.rate }
    }

    fn restripe(&mut self, now: Now, link: &Link) {
        let (since, peak_then) = self.restriped;
        let queues = self.runs.front().is_some_and(|run| now > run.at + link.round_trip() + SLACK / 2);
        let promising = self.peak > GAIN * peak_then || now > since + RETRY_AFTER;
        let each = self.peak / (1 + self.extra_stripes) as f64;
        let load = each * link.round_trip().as_secs_f64();
        let has_spare = self.opened.0 > self.extra_stripes + 1
            || (self.opened.0 > self.extra_stripes && now > self.opened.1 + OPENING * link.round_trip());
        let is_short = (queues && promising) || (has_spare && load > FULL_STRIPE);
        // While the first connection speeds up, the lane would only wait for a second one's slow start too.
        if now < since + RESTRIPE_AFTER || (self.is_warming_up(now) && load < 1.5 * FULL_STRIPE) {
            return;
        } else if is_short && each > FAST_STRIPE && self.extra_stripes + 1 < MOST_STRIPES {
            self.extra_stripes += 1;
        } else if self.extra_stripes > 0 && each < FAST_STRIPE / 2.0 {
            self.extra_stripes -= 1;
        } else {
            return;
        }
        self.restriped = (now, self.peak);
    }

    /// A connection to open now, since the stream may need it soon.
    pub fn stripe_to_open(&mut self, now: Now) -> Option<usize> {
        let next = self.extra_stripes + 1;
        let is_due =
            next > self.opened.0 && next < MOST_STRIPES && self.peak / next as f64 > FAST_STRIPE / 2.0;
        self.opened = if is_due { (next, now) } else { self.opened };
        is_due.then_some(next)
    }

    /// How many more bytes may be on their way.
    pub fn room(&self, now: Now, link: &Link) -> u64 {
        let least = if link.is_thin(now) { THIN_WINDOW } else { FIRST_WINDOW };
        let window = least + self.peak * (2 * link.round_trip() + SLACK).as_secs_f64();
        (window as u64).saturating_sub(self.stripes.iter().map(|stripe| stripe.load).sum())
    }

    /// The connections after the first that have runs on their way.
    pub fn extra_stripes_in_use(&self) -> impl Iterator<Item = usize> + use<> {
        let loads = self.stripes.each_ref().map(|stripe| stripe.load);
        (1..MOST_STRIPES).filter(move |&stripe| loads[stripe] > 0)
    }
}
