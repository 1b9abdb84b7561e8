//! Holds back the writes that may have lain in a socket while the node stood still, until their client shows that it waits.
//!
//! A write sorts by the time at which it was sent. If its job has died since, the site has gone on without it, and a delete
//! would void all that was appended meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::codec;
use plait_protocol::ms;
use plait_protocol::wire::client::{Reply, Request};

use crate::state::context::Context;
use crate::state::io::ConnId;

/// A write that is later by less is as good as simultaneous with those that it sorts below.
const STANDSTILL: Duration = ms(500);
/// A client that has sent more is told to leave, and sends it again.
const MOST_HELD: usize = 4 << 20;

enum Client {
    /// It has been there since the standstill with this number.
    Present(u64),
    Challenged {
        held: Vec<Request>,
        bytes: usize,
    },
    Dismissed,
}

#[derive(Default)]
pub struct Challenges {
    standstills: u64,
    clients: BTreeMap<ConnId, Client>,
}

impl Challenges {
    /// The node has not run for `gap`.
    pub fn note_gap(&mut self, gap: Duration) {
        self.standstills += u64::from(gap > STANDSTILL);
    }

    pub fn connected(&mut self, conn: ConnId) {
        self.clients.insert(conn, Client::Present(self.standstills));
    }

    pub fn disconnected(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
    }

    /// Calls `serve` with each request whose turn has come.
    pub fn pass(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        request: Request,
        mut serve: impl FnMut(&mut Context, Request),
    ) {
        let Some(client) = self.clients.get_mut(&conn) else { return };
        if matches!((&*client, &request), (&Client::Present(since), Request::Write(_)) if since != self.standstills)
        {
            cx.reply(conn, Reply::Challenge);
            *client = Client::Challenged { held: Vec::new(), bytes: 0 };
        }
        match (&mut *client, request) {
            (Client::Present(_), request) => serve(cx, request),
            (Client::Challenged { held, .. }, Request::Present) => {
                held.drain(..).for_each(|request| serve(cx, request));
                *client = Client::Present(self.standstills);
            }
            (Client::Challenged { held, bytes }, request) => {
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
