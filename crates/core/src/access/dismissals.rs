//! Lets only its own user or an administrator dismiss a lost write. Only the index knows whose one is, so the node
//! holds the operation while it asks, for one write at a time.

use std::collections::VecDeque;

use plait_model::history::HistoryQuery;
use plait_model::lifespan::NEVER;
use plait_model::lost::{Group, LostQuery};
use plait_model::{Change, Container};
use plait_protocol::Error;
use plait_protocol::wire::client::{At, Edit, Op, Read, Value};

use super::client::Client;
use super::placement;
use super::quota::Decision;
use crate::state::caller::Purpose;
use crate::state::context::Context;
use crate::state::io::ConnId;

#[derive(Default)]
pub struct Dismissals {
    /// The connections that wait. The first has its turn.
    queue: VecDeque<ConnId>,
    /// What is left to read for that one, once a read is under way.
    reads: Option<Vec<Read>>,
}

/// Asks for the write that the edit gives up, if any. Outside the container's zone, a delete does that.
fn question(Edit { path, change }: &Edit, is_outside: impl Fn() -> bool) -> Option<Read> {
    let group = match change {
        Change::Dismiss(dismissal) => dismissal.group,
        _ if change.is_delete() && is_outside() => Group::Misplaced(NEVER),
        _ => return None,
    };
    Some(Read::History(HistoryQuery::FirstOf { path: path.clone(), group }))
}

/// The read that an answer calls for, if it leaves the matter open.
fn follow(cx: &mut Context, client: &mut Client, answer: Value) -> Result<Option<Read>, Error> {
    let unknown = || Error::Unavailable("the node knows of no such lost write".into());
    match answer {
        Value::History(pages) => {
            let found = pages.merge().ok().and_then(|mut page| page.items.pop()).ok_or_else(unknown)?;
            let log = found.steps.first().map(|step| (step.position.lane, step.position.log));
            Ok(log.map(|log| Read::Lost(LostQuery::Authors(vec![log]))))
        }
        Value::Authors(users) => match users.into_iter().flatten().find(|user| *user != client.who.name) {
            Some(user) => {
                Err(client.deny(cx, format!("only {user} or an administrator may dismiss that write")))
            }
            None => Ok(None),
        },
        _ => Err(unknown()),
    }
}

impl Dismissals {
    pub fn decide(
        &mut self,
        cx: &mut Context,
        (conn, client): (ConnId, &mut Client),
        container: &Container,
        op: &Op,
    ) -> Decision {
        let edits = if client.who.admin || op.snapshot { &[] } else { &op.edits[..] };
        let questions = Vec::from_iter(
            edits.iter().filter_map(|edit| question(edit, || placement::is_outside(cx, container))),
        );
        if questions.is_empty() {
            return Decision::Admit;
        } else if !self.queue.contains(&conn) {
            self.queue.push_back(conn);
        }
        if self.queue.front() != Some(&conn) {
            return Decision::Wait;
        }
        // An answer that comes before the first read is for a connection that has ended.
        let reads = match (&mut self.reads, cx.take_own_answer(Purpose::Owner)) {
            (reads @ None, _) => reads.insert(questions),
            (Some(_), None) => return Decision::Wait,
            (Some(reads), Some((_, answer))) => match answer.and_then(|it| follow(cx, client, it.value)) {
                Ok(next) => {
                    reads.extend(next);
                    reads
                }
                Err(error) => return Decision::Refuse(error),
            },
        };
        let Some(read) = reads.pop() else {
            self.forget(cx, conn);
            return Decision::Admit;
        };
        let id = cx.next_id();
        cx.read_own(Purpose::Owner, id, container.clone(), At::Latest, read);
        cx.wake_now();
        Decision::Wait
    }

    /// The connection's operation is no longer held.
    pub fn forget(&mut self, cx: &mut Context, conn: ConnId) {
        if self.queue.front() == Some(&conn) {
            self.reads = None;
            cx.wake_now();
        }
        self.queue.retain(|&other| other != conn);
    }
}
