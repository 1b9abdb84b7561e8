//! Welcomes new sessions with the site's time, so that their writes sort after all that is published.
//!
//! The time comes from the session's opening round or, if the cutter is slow, straight from a majority.
//! With no majority the session goes ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::topology::Member;
use plait_model::{NodeId, Time};

use crate::node::context::Context;
use crate::node::io::ConnId;
use crate::node::round::voter::Voter;
use crate::wire::client::{Reply, Welcome};
use crate::wire::peer::{Message, RequestId};
use crate::wire::round::Ticket;
use crate::{Now, ms};

pub const NODES_NAMED: usize = 8;
/// How long a session waits for a majority's time, once the cutter has proved slow.
const GO_AHEAD_AFTER: Duration = ms(4000);

struct Opening {
    machine: String,
    ticket: Ticket,
    since: Now,
}

/// One question to all nodes, for the sessions that had opened by then.
struct Survey {
    id: RequestId,
    since: Now,
    repeated: Now,
    conns: Vec<ConnId>,
    heard: BTreeSet<NodeId>,
    time: Time,
}

#[derive(Default)]
pub struct Openings {
    waiting: BTreeMap<ConnId, Opening>,
    /// The lowest ticket among them.
    lowest: Option<Ticket>,
    survey: Option<Survey>,
}

fn welcome(cx: &mut Context, voter: &Voter, conn: ConnId, machine: &str, time: Time) {
    let start = cx.random() as usize;
    let up = cx.ring(start).filter(|&(node, _)| node != cx.me && cx.directory.is_up(node));
    let others = up.clone().map(|(_, member)| member);
    let beside = |member: &&Member| {
        member.machine == machine || member.address.rsplit_once(':').is_some_and(|(host, _)| host == machine)
    };
    let nearer = up
        .filter(|&(node, _)| !cx.directory.is_shunned(node))
        .map(|(_, member)| member)
        .find(beside)
        .filter(|_| cx.topology.member(cx.me).is_none_or(|me| !beside(&me)));
    let nodes =
        nearer.into_iter().chain(others).take(NODES_NAMED).map(|member| member.address.clone()).collect();
    let (clock, time, losses) =
        (voter.clock(cx), time.max(cx.cuts.known.time), cx.topology.lost.len() as u32);
    cx.reply(
        conn,
        Reply::Welcome(Welcome {
            clock,
            time,
            nodes,
            nearer: nearer.is_some(),
            losses,
            renewal: cx.floor.renewal(),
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
        let Some(ticket) = ticket else { return welcome(cx, voter, conn, &machine, 0) };
        self.waiting.insert(conn, Opening { machine, ticket, since: cx.now });
        self.lowest.get_or_insert(ticket);
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.waiting.contains_key(&conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.waiting.remove(&conn);
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &Voter) {
        if self.lowest.is_some_and(|ticket| voter.is_served(ticket)) {
            for (conn, opening) in self.waiting.extract_if(.., |_, opening| voter.is_served(opening.ticket)) {
                welcome(cx, voter, conn, &opening.machine, 0);
            }
            self.lowest = self.waiting.values().map(|opening| opening.ticket).min();
        }
    }

    pub fn heard_time(&mut self, cx: &mut Context, voter: &Voter, from: NodeId, id: RequestId, time: Time) {
        if let Some(survey) = self.survey.as_mut().filter(|survey| survey.id == id) {
            survey.heard.insert(from);
            survey.time = survey.time.max(time);
            if survey.heard.len() >= cx.majority() {
                self.end_survey(cx, voter);
            }
        }
    }

    fn end_survey(&mut self, cx: &mut Context, voter: &Voter) {
        let Some(Survey { conns, time, .. }) = self.survey.take() else { return };
        for (conn, opening) in conns.into_iter().filter_map(|conn| self.waiting.remove_entry(&conn)) {
            welcome(cx, voter, conn, &opening.machine, time);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let slow = |opening: &Opening| cx.now > opening.since + cx.pace.suspicion;
        if self.survey.is_none() && self.waiting.values().any(slow) {
            let (id, conns) = (cx.next_id(), self.waiting.keys().copied().collect());
            self.survey = Some(Survey {
                id,
                since: cx.now,
                repeated: Now::ZERO,
                conns,
                heard: BTreeSet::new(),
                time: 0,
            });
        }
        let Some(survey) = &mut self.survey else { return };
        // One that came after this survey began must not wait for the whole of the next as well.
        let (now, longest) = (cx.now, cx.pace.suspicion + GO_AHEAD_AFTER);
        for (conn, opening) in self.waiting.extract_if(.., |_, opening| now > opening.since + longest) {
            welcome(cx, voter, conn, &opening.machine, survey.time);
        }
        if cx.now > survey.since + GO_AHEAD_AFTER {
            self.end_survey(cx, voter);
        } else if cx.now > survey.repeated + cx.pace.suspicion {
            survey.repeated = cx.now;
            let unheard: Vec<_> = cx.members().filter(|node| !survey.heard.contains(node)).collect();
            unheard.into_iter().for_each(|node| cx.send(node, Message::AskTime(survey.id)));
        }
    }
}
