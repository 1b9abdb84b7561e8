//! Holds back the writes that may have lain in a socket while the node stood still or their link was down, until their client
//! shows that it waits.
//!
//! A write sorts by the time at which it was sent. If its job has died since, the site has gone on without it, and a delete
//! would void all that was appended meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{Time, codec};
use plait_protocol::wire::client::{Reply, Request};
use plait_protocol::{Now, ms};

use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

/// A write that is later by less is as good as simultaneous with those that it sorts below.
const STANDSTILL: Duration = ms(500);
/// After such a silence, a write that is stamped this long ago may have waited for its link.
const SILENCE: Duration = ms(1000);
/// A client that has sent more is told to leave, and sends it again.
const MOST_HELD: usize = 4 << 20;

enum Client {
    /// It has been there since the standstill with this number.
    Present(u64),
    Challenged {
        /// The last standstill before the challenge. After another, the answer may be old too.
        since: u64,
        held: Vec<Request>,
        bytes: usize,
    },
    Dismissed,
}

struct Connection {
    client: Client,
    heard: Now,
    /// The node has stopped reading from it since then.
    was_congested: bool,
    /// It has been silent, and has not shown since that its requests are new.
    was_silent: bool,
}

#[derive(Default)]
pub struct Challenges {
    standstills: u64,
    connections: BTreeMap<ConnId, Connection>,
    reviewing: Every,
}

impl Challenges {
    /// The node has not run for `gap`.
    pub fn note_gap(&mut self, gap: Duration) {
        self.standstills += u64::from(gap > STANDSTILL);
    }

    /// The silence of a connection that is not read says nothing of its link.
    pub fn note_congestion(&mut self, now: Now, is_congested: impl Fn(ConnId) -> bool) {
        if self.reviewing.due(now, SILENCE / 4) {
            let recent = self.connections.iter_mut().filter(|(_, it)| now < it.heard + SILENCE);
            recent.for_each(|(&conn, it)| it.was_congested |= is_congested(conn));
        }
    }

    /// `None` once it has disconnected.
    pub fn last_heard(&self, conn: ConnId) -> Option<Now> {
        self.connections.get(&conn).map(|it| it.heard)
    }

    pub fn connected(&mut self, now: Now, conn: ConnId) {
        let client = Client::Present(self.standstills);
        self.connections
            .insert(conn, Connection { client, heard: now, was_congested: false, was_silent: false });
    }

    pub fn disconnected(&mut self, conn: ConnId) {
        self.connections.remove(&conn);
    }

    /// Tells the client to leave, and takes no more from it.
    pub fn dismiss(&mut self, cx: &mut Context, conn: ConnId) {
        cx.reply(conn, Reply::Leave);
        self.connections.entry(conn).and_modify(|it| it.client = Client::Dismissed);
    }

    /// Calls `serve` with each request whose turn has come. `clock` is the site's.
    pub fn pass(
        &mut self,
        cx: &mut Context,
        clock: Time,
        conn: ConnId,
        request: Request,
        mut serve: impl FnMut(&mut Context, Request),
    ) {
        let Some(Connection { client, heard, was_congested, was_silent }) = self.connections.get_mut(&conn)
        else {
            return;
        };
        *was_silent |= !std::mem::take(was_congested) && cx.now() > *heard + SILENCE;
        *heard = cx.now();
        if let (&Client::Present(since), Request::Write(op)) = (&*client, &request) {
            // The stamp itself may follow another site's clock.
            let made = op.time.saturating_sub(op.lead);
            *was_silent &= op.edits.is_empty() || Duration::from_nanos(made.abs_diff(clock)) > SILENCE;
            if since != self.standstills || (*was_silent && !op.edits.is_empty()) {
                cx.reply(conn, Reply::Challenge);
                *client = Client::Challenged { since: self.standstills, held: Vec::new(), bytes: 0 };
            }
        }
        match (&mut *client, request) {
            (Client::Present(_), request) => serve(cx, request),
            (Client::Challenged { since, .. }, Request::Present) if *since != self.standstills => {
                *since = self.standstills;
                cx.reply(conn, Reply::Challenge);
            }
            (Client::Challenged { held, .. }, Request::Present) => {
                held.drain(..).for_each(|request| serve(cx, request));
                (*client, *was_silent) = (Client::Present(self.standstills), false);
            }
            (Client::Challenged { held, bytes, .. }, request) => {
                *bytes += size_of::<Request>() + codec::encode(&request).len();
                held.push(request);
                if *bytes > MOST_HELD {
                    cx.reply(conn, Reply::Leave);
                    *client = Client::Dismissed;
                }
            }
            (Client::Dismissed, _) => {}
        }
    }
}
