//! One client's connection, and what its credentials allow there.

use std::collections::VecDeque;
use std::sync::Arc;

use plait_model::access::{ANY_CONTAINER, Allowance, Policy, Subject};
use plait_model::lost::{UNSAVED, Unsaved};
use plait_model::status::{HoldCause, Status};
use plait_model::topology::Placement;
use plait_model::{Change, Container, SessionId, Time};
use plait_protocol::Error;
use plait_protocol::wire::client::{Hello, Op, Reply, Request, ZoneChoice};

use super::audit;
use super::needs::{self, Need};
use super::quota::Spender;
use super::{placement, vouchers};
use crate::state::context::Context;
use crate::state::io::{Audit, AuditEvent, Output, Principal};

/// A connection's refusals in a second, or an operation's snapshots, have this many lines in the audit log. The last of
/// any others has one too, which counts those before it.
const MOST_LOGGED: usize = 16;

pub struct Session {
    pub id: SessionId,
    pub container: Container,
    /// The most that its credentials allow.
    pub allowed: Need,
    pub zone: ZoneChoice,
}

pub struct Client {
    pub who: Arc<Principal>,
    pub session: Option<Session>,
    /// Requests that wait for the node to catch up, or for a count.
    pub held: VecDeque<Request>,
    /// Since a refusal, until the session resumes.
    pub discarding: bool,
    pub spender: Spender,
    pub writes: u64,
    pub has_sent_bytes: bool,
    /// The time of the latest allowance that it has shown or been given.
    pub allowed: Time,
    /// One that it has shown, until this node has its secret.
    pub unproven: Option<Allowance>,
    denials: usize,
    /// The reason for the last of them, if that has no line yet.
    unlogged: Option<String>,
}

impl Client {
    pub fn new(who: Principal) -> Self {
        let (session, held, discarding, spender, writes, denials) = Default::default();
        Self {
            who: Arc::new(who),
            session,
            held,
            discarding,
            spender,
            writes,
            has_sent_bytes: false,
            allowed: 0,
            unproven: None,
            denials,
            unlogged: None,
        }
    }

    /// Whether its credentials are for some containers only.
    pub fn is_limited(&self) -> bool {
        self.who.credential.terms.grants.is_some()
    }

    /// The latest time that its allowances cover. A node that catches up may get their secret only later.
    pub fn allowed_by(&mut self, policy: &Policy) -> Time {
        let is_sound =
            |shown: &mut Allowance| policy.secrets.iter().any(|it| it.allow(shown.until) == *shown);
        self.allowed = self.allowed.max(self.unproven.take_if(is_sound).map_or(0, |shown| shown.until));
        self.allowed
    }

    pub fn may_read(&self, container: &str) -> bool {
        let container = container.strip_prefix(UNSAVED).unwrap_or(container);
        let right = |container| self.who.credential.terms.right(&container);
        self.who.admin || Container::try_from(container).ok().and_then(right).is_some()
    }

    pub fn audit(&self, cx: &mut Context, event: AuditEvent) {
        self.audit_last(cx, event, 0);
    }

    /// Records the last of `count` events.
    fn audit_last(&self, cx: &mut Context, event: AuditEvent, count: usize) {
        let container = self.session.as_ref().map(|session| session.container.clone());
        let omitted = count.saturating_sub(MOST_LOGGED + 1) as u64;
        cx.emit(Output::Audit(Box::new(Audit { who: self.who.clone(), container, event, omitted })));
    }

    pub fn deny(&mut self, cx: &mut Context, reason: String) -> Error {
        self.denials = self.denials.saturating_add(1);
        if self.denials <= MOST_LOGGED {
            self.audit(cx, AuditEvent::Deny { reason: reason.clone() });
        } else {
            self.unlogged = Some(reason.clone());
        }
        Error::Denied(reason)
    }

    /// Accounts for the refusals that have no line, and begins a new count.
    pub fn sum_up_denials(&mut self, cx: &mut Context) {
        if let Some(reason) = self.unlogged.take() {
            self.audit_last(cx, AuditEvent::Deny { reason }, self.denials);
        }
        self.denials = 0;
    }

    /// Why its credentials are good for nothing any more.
    pub fn lapse(&self, policy: &Policy, clock: Time) -> Option<String> {
        let Principal { name, credential, .. } = &*self.who;
        let what = policy.lapse(&Subject::Client(name.clone()), credential, clock)?;
        Some(format!("the credentials of {name} (key {}) {what}", credential.key))
    }

    /// The answer is the same whether or not the container exists.
    pub fn greet(
        &mut self,
        cx: &mut Context,
        policy: &Policy,
        clock: Time,
        hello: &Hello,
    ) -> Result<(), Box<Reply>> {
        let (id, container) = (hello.key.id(), hello.container.clone());
        let reserved = container.is_reserved();
        let right = self.who.credential.terms.right(&container).filter(|_| !reserved);
        let allowed = if self.who.admin && !reserved { Need::Admin } else { right.into() };
        let zone = if hello.zone == ZoneChoice::Any { ZoneChoice::Since(cx.zone()) } else { hello.zone };
        self.session = Some(Session { id, container, allowed, zone });
        let lacks_right =
            || self.check(Need::Read).err().filter(|_| hello.container.as_str() != ANY_CONTAINER);
        let denial =
            self.lapse(policy, clock).or_else(lacks_right).map(|it| Reply::Rejected(Error::Denied(it)));
        match denial.or_else(|| placement::dismissal(cx, &hello.container, hello.zone)) {
            Some(Reply::Rejected(Error::Denied(reason))) => {
                return Err(Reply::Rejected(self.deny(cx, reason)).into());
            }
            Some(reply) => return Err(reply.into()),
            None => {}
        }
        self.audit(cx, AuditEvent::Open { session: format!("{id:016x}"), right });
        Ok(())
    }

    pub fn check(&self, need: Need) -> Result<(), String> {
        let (Some(Session { container, allowed, .. }), name) = (&self.session, &self.who.name) else {
            return Err("a connection starts with a greeting".into());
        };
        match need {
            _ if need <= *allowed => Ok(()),
            Need::Admin => Err(format!("this takes administrative credentials, which {name} lacks")),
            Need::Write => Err(format!("the credentials of {name} do not allow writing to {container}")),
            Need::Read | Need::Nothing => {
                Err(format!("the credentials of {name} give no access to {container}"))
            }
        }
    }

    pub fn check_op(&self, policy: &Policy, op: &Op) -> Result<(), String> {
        self.check(needs::of_op(op))?;
        let is_own = |record| self.session.as_ref().is_some_and(|it| Unsaved::is_record_of(record, it.id));
        if op.edits.iter().any(|edit| matches!(edit.change, Change::Unsaved(_)) && !is_own(&edit.path)) {
            return Err("the record of an unsaved file must name its own session".into());
        }
        let Some(session) = self.session.as_ref().filter(|_| self.is_limited()) else { return Ok(()) };
        let moves_the_future = |change: &Change| {
            change
                .moved()
                .is_some_and(|moved| moved.through.iter().chain(&moved.seen).any(|key| key.time > op.time))
        };
        if !vouchers::are_sound(policy, &session.container, op) {
            Err(format!("the write names bytes that no look-up or upload in {} gave", session.container))
        } else if op.edits.iter().any(|edit| moves_the_future(&edit.change)) {
            Err("a rename cannot carry away writes that come after it".into())
        } else {
            Ok(())
        }
    }

    pub fn admitted(&mut self, cx: &mut Context, op: &Op) {
        self.writes += 1;
        self.has_sent_bytes |= op.payload.is_some();
        let snapshots = if op.snapshot { &op.edits[..] } else { &[] };
        let has_line = |&(count, _): &(usize, _)| count <= MOST_LOGGED || count == snapshots.len();
        for (count, edit) in (1..).zip(snapshots).filter(has_line) {
            let record = audit::snapshot_record(&edit.path, cx.zone());
            self.audit_last(cx, AuditEvent::Snapshot { create: op.source.is_some(), record }, count);
        }
    }

    /// A topology names the containers that are placed.
    pub fn redact_placement(&self, Placement { zones, pending, .. }: &mut Placement) {
        let lists = zones.iter_mut().map(|zone| &mut zone.containers).chain([pending]);
        lists.for_each(|list| list.retain(|container| self.may_read(container.as_str())));
    }

    /// A status may name other clients, and their containers.
    pub fn redact(&self, status: &mut Status) {
        status.placed.iter_mut().for_each(|it| it.containers.retain(|container| self.may_read(container)));
        for log in status.logs_mut() {
            log.container.take_if(|container| !self.may_read(container));
        }
        for log in status.unshown.iter_mut().filter(|log| self.is_limited() && log.principal != self.who.name)
        {
            log.principal = "another client".into();
        }
        for hold in status.floor.held_by.iter_mut().filter(|_| self.is_limited()) {
            if let HoldCause::Lease(holder) = &mut hold.cause
                && *holder != self.who.name
            {
                *holder = "another client".into();
            }
        }
    }
}
