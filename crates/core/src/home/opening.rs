//! Welcomes sessions, and tells them the site's time. See [`super::clock`].

use std::collections::BTreeMap;

use plait_model::Time;
use plait_model::topology::Member;
use plait_protocol::Error;
use plait_protocol::wire::client::{CallId, Reply, Response, Value, Welcome};
use plait_protocol::wire::round::Ticket;

use super::clock::{Answer, Clock};
use crate::round::voter::Voter;
use crate::state::caller::Caller;
use crate::state::context::Context;
use crate::state::io::ConnId;

pub const NODES_NAMED: usize = 8;

#[derive(Default)]
pub struct Openings {
    /// The machines of the new sessions that wait for the time.
    machines: BTreeMap<ConnId, String>,
    pub clock: Clock,
}

fn time_of(cx: &Context, answer: Answer) -> Time {
    match answer {
        Answer::Known(time) | Answer::Guess(time) => time.max(cx.cuts().known.time),
        Answer::Waiting | Answer::Alone => cx.cuts().known.time,
    }
}

fn tell_time(cx: &mut Context, voter: &Voter, caller: Caller, answer: Answer) {
    let value = Value::Time { site_is_waiting: answer == Answer::Waiting, clock: voter.clock(cx) };
    let result = match answer {
        Answer::Alone => Err(Error::Unavailable("no node could store it on two machines".into())),
        _ => Ok(Response { time: time_of(cx, answer), ..value.into() }),
    };
    cx.finish(caller, result);
}

/// Whether the member is on the `machine` that a session has named.
pub fn is_on(member: &Member, machine: &str) -> bool {
    member.machine == machine || member.address.rsplit_once(':').is_some_and(|(host, _)| host == machine)
}

fn welcome(cx: &mut Context, voter: &Voter, conn: ConnId, machine: &str, answer: Answer) {
    let start = cx.random() as usize;
    let up = cx.ring(start).filter(|&(node, _)| node != cx.me() && cx.directory().is_up(node));
    let others = up.clone().map(|(_, member)| member);
    let beside = |member: &&Member| is_on(member, machine);
    let is_beside = cx.topology().member(cx.me()).is_some_and(|me| beside(&me));
    let apart = others.clone().find(|member| is_beside && !beside(member));
    let nearer = up
        .filter(|&(node, _)| !cx.directory().is_avoided(node))
        .map(|(_, member)| member)
        .find(beside)
        .filter(|_| !is_beside);
    let named = nearer.or(apart).into_iter().chain(others).take(NODES_NAMED);
    let nodes = named.map(|member| member.address.clone()).collect();
    let (clock, time, lost) = (voter.clock(cx), time_of(cx, answer), cx.topology().lost.clone());
    cx.reply(
        conn,
        Reply::Welcome(Welcome {
            // The guard fills this in.
            is_reader: false,
            clock,
            time,
            is_guess: !matches!(answer, Answer::Known(_)),
            nodes,
            nearer: nearer.is_some(),
            is_beside: apart.is_some(),
            lost,
            renewal: cx.floor().renewal(),
            zone: cx.zone(),
            site: cx.me().site,
        }),
    );
}

impl Openings {
    /// A session that comes from another node has no ticket, and is welcomed at once.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        conn: ConnId,
        machine: String,
        ticket: Option<Ticket>,
    ) {
        let Some(ticket) = ticket else { return welcome(cx, voter, conn, &machine, Answer::Guess(0)) };
        self.machines.insert(conn, machine);
        self.clock.ask(cx, (conn, None), ticket, true);
    }

    pub fn ask_time(&mut self, cx: &mut Context, voter: &mut Voter, (conn, id): Caller, is_first: bool) {
        match self.clock.recent(cx, voter).filter(|_| !is_first) {
            Some(answer) => tell_time(cx, voter, (conn, id), answer),
            None => {
                let ticket = voter.draw_ticket(cx);
                self.clock.ask(cx, (conn, Some(id)), ticket, is_first)
            }
        }
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.machines.contains_key(&conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.machines.remove(&conn);
        self.clock.cancel((conn, None)..=(conn, Some(CallId::MAX)));
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &Voter) {
        for ((conn, call), answer) in self.clock.take_answers(cx, voter) {
            if let Some(id) = call {
                tell_time(cx, voter, (conn, id), answer);
            } else if let Some(machine) = self.machines.remove(&conn) {
                welcome(cx, voter, conn, &machine, answer);
            }
        }
    }
}
