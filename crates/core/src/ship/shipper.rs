//! The sending end of shipping: streams held batches to whoever pulls them, within their credit and,
//! between sites, within a window and this node's bandwidth share of the link.
//!
//! Only sealed batches leave the site. Inside it any synced batch may go, which is how the tail of a
//! silent author's lane gets its second copy.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::disk::{Job, JobId};
use plait_model::{LaneId, NodeId, Offset, SiteId};
use plait_protocol::wire::peer::{Channel, Message, Pull, RUN_BYTES, RequestId, Run, range_of};
use plait_protocol::wire::wan::Class;
use plait_protocol::{Now, ms};

use super::flight::{Flight, MOST_STRIPES};
use super::standby;

use crate::state::context::Context;
use crate::state::pace::Pacer;
use crate::state::stages::Unpublished;

/// A stream whose puller is silent stops sending. It is remembered for longer, so that a puller that was
/// only delayed is not sent everything again.
const PAUSE_AFTER: Duration = ms(800);
const FORGET_AFTER: Duration = ms(30_000);
/// On a slow link a message carries what passes in this many seconds, but at least this many bytes.
const RUN_TIME: f64 = 0.05;
const LEAST_RUN: usize = 16 << 10;

/// The growing end of a lane, as its primary on this node knows it.
pub trait Head {
    fn sealed(&self) -> Offset;

    /// Whether new batches will come as soon as they exist.
    fn is_live(&self, cx: &Context) -> bool;

    /// Sealed batches from `from`, if they are still in memory.
    fn recent(&self, from: Offset) -> Vec<Batch>;
}

struct Stream {
    to: NodeId,
    id: RequestId,
    lane: LaneId,
    at: Offset,
    /// How far it could go.
    head: Offset,
    credit: Offset,
    awaited: bool,
    is_near_repair: bool,
    renewed: Now,
    shipped: Now,
    /// The puller has asked, and has heard nothing since.
    owes_word: bool,
    reading: Option<JobId>,
    pacer: Pacer,
    unsent: Unpublished,
    /// Where the last run on each connection ended.
    ends: [Offset; MOST_STRIPES],
    /// `None` inside the site.
    flight: Option<Flight>,
}

impl Stream {
    fn class(&self, cx: &Context) -> Class {
        match self.lane.is_bulk() {
            false => Class::Light,
            true if self.awaited || cx.wan().is_awaited(self.lane) => Class::Awaited,
            true => Class::Bulk,
        }
    }

    fn channel(&self, stripe: usize) -> Channel {
        if self.is_near_repair { Channel::Bulk } else { Channel::of_stripe(self.lane, stripe) }
    }

    fn ship(&mut self, cx: &mut Context, batches: &[Batch]) {
        let range = range_of(batches);
        (self.at, self.shipped) = (range.end, cx.now());
        let stripe = self.flight.as_mut().map_or(0, |flight| flight.send(cx.now(), range));
        let after = std::mem::replace(&mut self.ends[stripe], self.at);
        let message = Message::Shipped { stream: self.id, after, run: Run::of(batches), head: self.head };
        self.owes_word &= stripe > 0;
        match self.flight {
            Some(_) => cx.send_far(self.to, self.channel(stripe), self.class(cx), message),
            None => cx.send_on(self.to, self.channel(0), message),
        }
    }

    fn say_idle(&mut self, cx: &mut Context, stripe: usize, live: bool) {
        self.owes_word &= stripe > 0;
        let is_probe = self.credit == 0;
        let channel = if is_probe { Channel::Control } else { self.channel(stripe) };
        cx.send_on(
            self.to,
            channel,
            Message::Idle { stream: self.id, lane: self.lane, at: self.ends[stripe], live },
        );
    }

    fn renew(&mut self, cx: &mut Context, pull: Pull) {
        (self.credit, self.awaited) = (self.credit.max(pull.upto), pull.awaited);
        (self.renewed, self.owes_word) = (cx.now(), true);
        let Some(flight) = &mut self.flight else { return };
        let now = cx.now();
        if let Some(time) = flight.confirm(now, cx.wan_mut().link(self.to.site), pull.from, &pull.early) {
            cx.note_confirmed(time);
        }
        let unopened = flight.stripe_to_open(now);
        if flight.overdue > 0 {
            // The puller finds out that a run was lost from the next message on the same connection.
            flight.extra_stripes_in_use().for_each(|stripe| self.say_idle(cx, stripe, true));
        }
        unopened.inspect(|&stripe| self.say_idle(cx, stripe, true));
    }

    /// How large the next message may be, or `None` if the link takes no more now.
    fn allowance(&self, cx: &mut Context, available: Offset) -> Option<usize> {
        let Some(flight) = &self.flight else { return Some(RUN_BYTES) };
        let (class, now, is_own) = (self.class(cx), cx.now(), self.lane.author() == cx.me());
        let link = cx.wan_mut().link(self.to.site);
        let (room, unsent) = (flight.room(now, link), available.min(self.credit) - self.at);
        let blocked_until = link.blocked_until(now, class);
        if room > 0 && blocked_until.is_none() {
            let rate = link.rate(class).into_iter().chain(link.is_thin(now).then_some(flight.peak));
            let run = rate.reduce(f64::min).map_or(RUN_BYTES, |rate| (rate * RUN_TIME) as usize);
            return Some(run.clamp(LEAST_RUN, RUN_BYTES));
        }
        if blocked_until.is_none() && flight.lateness(now) == 0 {
            // All that this stream has sent is on time, so the window is only opening.
            return None;
        }
        let need = &mut link.needs[class as usize];
        need.throttled += unsent.min(room);
        need.late += if room == 0 && flight.lateness(now) > 0 { unsent } else { 0 };
        need.backlog += if is_own { available - self.at } else { 0 };
        if let Some(at) = blocked_until {
            cx.wake_at(at);
        }
        None
    }

    fn send_what_it_may(&mut self, cx: &mut Context, primary: Option<&impl Head>, available: Offset) {
        while self.reading.is_none()
            && self.at < available.min(self.credit)
            && let Some(size) = self.allowance(cx, available)
        {
            let whole_run = available - self.at >= size as u64;
            if !whole_run && !cx.paced(&mut self.pacer, cx.pace().ship) {
                return;
            }
            let mut batches = primary.map(|primary| primary.recent(self.at)).unwrap_or_default();
            batches.truncate(batches.partition_point(|batch| batch.header.start < self.at + size as u64));
            if batches.is_empty() {
                let id = *self.reading.insert(cx.next_id());
                // A repair paces itself by its credit. Other streams gain more from whole runs.
                let most = if self.is_near_repair { self.credit - self.at } else { u64::MAX };
                let (range, budget) = (self.at..available, most.min(2 * size as u64) as usize);
                cx.submit(Job::ReadBatches { id, lane: self.lane, range, budget });
            } else {
                self.ship(cx, &batches);
            }
        }
    }

    fn time_unsent(&mut self, cx: &mut Context) {
        if self.flight.is_some() {
            cx.note_shipped(&mut self.unsent, self.at, self.head);
        }
    }

    /// Whether the stream goes on.
    fn advance(&mut self, cx: &mut Context, primary: Option<&impl Head>) -> bool {
        if cx.now() > self.renewed + PAUSE_AFTER {
            return cx.now() < self.renewed + FORGET_AFTER;
        }
        let sealed = primary.map_or(0, Head::sealed).max(cx.cuts().known.upto(self.lane));
        let held = cx.disk().run_from(self.lane, self.at);
        let is_live = primary.is_some_and(|primary| primary.is_live(cx));
        let available = if self.to.site == cx.me().site && !is_live { held } else { held.min(sealed) };
        self.head = available;
        self.time_unsent(cx);
        self.send_what_it_may(cx, primary, available);
        self.time_unsent(cx);
        if let Some(flight) = &self.flight {
            let (class, now, is_own) = (self.class(cx), cx.now(), self.lane.author() == cx.me());
            let need = &mut cx.wan_mut().link(self.to.site).needs[class as usize];
            need.late += flight.lateness(now);
            if is_own {
                need.backlog += flight.lateness(now);
                need.taken += flight.carried(now) as u64;
            }
        }
        // A primary can serve only a stream that is at its head, or behind it in what it holds.
        let expects_more =
            self.to != cx.me() && is_live && primary.is_some_and(|primary| self.at >= primary.sealed());
        // Word of the end must not overtake runs on other connections, or they would be pulled again.
        let scattered = self.flight.iter().flat_map(Flight::extra_stripes_in_use).next().is_some();
        let live = self.at < available || expects_more || scattered;
        if self.owes_word || !live {
            self.say_idle(cx, 0, live);
        }
        live && self.credit > 0
    }
}

#[derive(Default)]
pub struct Shipper {
    streams: BTreeMap<(NodeId, RequestId), Stream>,
}

impl Shipper {
    /// Of the streams that carry the lane to a site, or else of those that carry others.
    fn best_rate(&self, to: SiteId, lane: LaneId) -> f64 {
        let streams =
            self.streams.values().filter(|it| it.to.site == to && it.lane.is_bulk() == lane.is_bulk());
        let rates = streams.filter_map(|it| Some((it.lane == lane, it.flight.as_ref()?.rate as u64)));
        rates.max().map_or(0.0, |(_, rate)| rate as f64)
    }

    pub fn pull(&mut self, cx: &mut Context, to: NodeId, pull: Pull) {
        if pull.stream == standby::GREETING {
            return standby::open(cx, to);
        }
        let is_new = !self.streams.contains_key(&(to, pull.stream));
        let rate =
            if is_new && pull.upto > 0 && !pull.repairs { self.best_rate(to.site, pull.lane) } else { 0.0 };
        let new = || Stream {
            to,
            id: pull.stream,
            lane: pull.lane,
            at: pull.from,
            head: pull.from,
            credit: 0,
            awaited: false,
            is_near_repair: pull.repairs && to.site == cx.me().site,
            renewed: Now::ZERO,
            shipped: Now::ZERO,
            owes_word: true,
            reading: None,
            pacer: Pacer::default(),
            unsent: Unpublished::default(),
            ends: [pull.from; MOST_STRIPES],
            flight: (to.site != cx.me().site).then(|| Flight::new(cx.now(), rate)),
        };
        self.streams.entry((to, pull.stream)).or_insert_with(new).renew(cx, pull);
        cx.wake_now();
    }

    pub fn stop(&mut self, to: NodeId, id: RequestId) {
        self.streams.remove(&(to, id));
    }

    pub fn read(&mut self, cx: &mut Context, job: JobId, batches: &[Batch]) {
        let Some((&key, stream)) = self.streams.iter_mut().find(|(_, stream)| stream.reading == Some(job))
        else {
            return;
        };
        stream.reading = None;
        if batches.is_empty() {
            stream.say_idle(cx, 0, false);
            self.streams.remove(&key);
        } else {
            stream.ship(cx, batches);
            cx.wake_now();
        }
    }

    pub fn advance<'a, H: Head + 'a>(&mut self, cx: &mut Context, head_of: impl Fn(LaneId) -> Option<&'a H>) {
        cx.release_urgent();
        cx.wan_mut().forget_needs();
        // Streams that share a bandwidth share take turns.
        let mut streams: Vec<_> = self.streams.values_mut().collect();
        streams.sort_by_key(|stream| stream.shipped);
        let mut ended = Vec::new();
        for stream in streams {
            if !stream.advance(cx, head_of(stream.lane)) {
                ended.push((stream.to, stream.id));
            }
        }
        ended.into_iter().for_each(|(to, id)| self.stop(to, id));
    }
}
