//! Carries an operator's word for a site's disks to that site, from a node of another.
//!
//! The word must not outlive the moment, since the disks may be restored later. So the node that takes it first gives
//! a token, which soon expires.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use plait_model::topology::Site;
use plait_model::{NodeId, SiteId};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::client::Value;
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_protocol::wire::round::Ticket;
use plait_protocol::{Error, Now, ms};

use crate::lane::doubt;
use crate::round::voter::Voter;
use crate::state::caller::Caller;
use crate::state::context::Context;
use crate::state::pace::Every;

/// Less than an operator's command waits, so that it hears why.
const LASTS: Duration = ms(9000);
const ASK_EVERY: Duration = ms(250);

struct Sent {
    id: RequestId,
    site: SiteId,
    since: Now,
    /// The first node that has answered, and its token.
    taker: Option<(NodeId, u64)>,
}

struct Taken {
    token: u64,
    since: Now,
    is_given: bool,
    /// For a round that carries the word.
    ticket: Option<Ticket>,
}

#[derive(Default)]
pub struct Proxies {
    sent: BTreeMap<Caller, Sent>,
    taken: BTreeMap<(NodeId, RequestId), Taken>,
    asking: Every,
}

impl Proxies {
    pub fn begin(&mut self, cx: &mut Context, caller: Caller, site: SiteId) {
        self.sent.insert(caller, Sent { id: cx.next_id(), site, since: cx.now(), taker: None });
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.sent.extract_if(callers, |_, _| true).for_each(drop);
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &ReadBarrier) {
        match *message {
            ReadBarrier::Vouch { id, token, ref policy } => {
                let new = Taken { token: cx.random(), since: cx.now(), is_given: false, ticket: None };
                let taken = self.taken.entry((from, id)).or_insert(new);
                taken.is_given |= token == Some(taken.token);
                // The node takes this in before its next report.
                cx.send(cx.me(), Message::Access(Box::new(Notice::Policy(policy.clone()))));
                cx.send(from, Message::ReadBarrier(ReadBarrier::Vouching { id, token: Some(taken.token) }));
            }
            ReadBarrier::Vouching { id, token: Some(token) } => {
                for sent in self.sent.values_mut().filter(|sent| sent.id == id) {
                    sent.taker.get_or_insert((from, token));
                }
            }
            ReadBarrier::Vouching { id, token: None } => {
                for (caller, _) in self.sent.extract_if(.., |_, sent| sent.id == id) {
                    cx.finish(caller, Ok(Value::Nothing.into()));
                }
            }
            _ => {}
        }
    }

    /// Whether the node's reports carry such a word.
    pub fn tick(&mut self, cx: &mut Context, voter: &mut Voter) -> bool {
        for (caller, _) in
            self.sent.extract_if(.., |_, sent| cx.now() > sent.since + LASTS).collect::<Vec<_>>()
        {
            cx.finish(caller, Err(Error::Unavailable("no majority of that site has answered".into())));
        }
        self.taken.retain(|_, taken| cx.now() < taken.since + LASTS);
        for taken in self.taken.values_mut().filter(|taken| taken.is_given && taken.ticket.is_none()) {
            doubt::vouch(cx);
            taken.ticket = Some(voter.ask_for_round(cx));
        }
        if self.asking.due(cx.now(), ASK_EVERY) {
            self.sent.values().for_each(|sent| sent.ask(cx));
            let is_done = |taken: &Taken| taken.ticket.is_some_and(|ticket| voter.is_served(ticket));
            for (&(to, id), _) in self.taken.iter().filter(|(_, taken)| is_done(taken)) {
                cx.send(to, Message::ReadBarrier(ReadBarrier::Vouching { id, token: None }));
            }
        }
        self.taken.values().any(|taken| taken.ticket.is_some_and(|ticket| !voter.is_served(ticket)))
    }
}

impl Sent {
    fn ask(&self, cx: &mut Context) {
        let members: Vec<_> = cx.topology().site(self.site).into_iter().flat_map(Site::member_ids).collect();
        let (taker, token) = self.taker.unzip();
        if let Some(to) = taker.or_else(|| cx.pick(&members)) {
            cx.send(
                to,
                Message::ReadBarrier(ReadBarrier::Vouch { id: self.id, token, policy: cx.policy().clone() }),
            );
        }
    }
}
