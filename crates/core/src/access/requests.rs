//! What the guard does with a client's requests: it passes each on, holds it or refuses it.

use plait_protocol::Error;
use plait_protocol::wire::client::{MOST_SHOWN, Op, Reply, Request};

use super::needs::{self, Need};
use super::quota::Decision;
use super::{Continuation, Guard, audit, calls, is_catching_up, placement, vouchers};
use crate::home::Home;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::io::{AuditEvent, ConnId};
use crate::state::refusal::Refusal;

const NEEDS_AUTHORITY: &str = "the site has heard no other since it restarted, and may have missed a revocation, so this \
                               takes a deployment directory with the cluster's authority.key";
const MAY_BE_REMOVED: &str = "the node runs on a copy of its disk or has rebooted, and may have been removed since; see `plait status`";

/// What the guard makes of a request.
enum Verdict {
    Pass(Request),
    Hold(Request),
    /// The operation is refused in its turn.
    Refuse(Op, Refusal),
    /// The connection ends with this.
    End(Reply),
    Handled,
}

impl Guard {
    pub fn request(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        home: &mut Home,
        conn: ConnId,
        request: Request,
    ) {
        let Some(client) = self.clients.get_mut(&conn) else { return };
        client.held.push_back(request);
        if client.held.len() == 1 {
            self.release(cx, voter, home, conn);
        }
    }

    /// Passes on the connection's requests, up to the first that has to wait.
    pub(super) fn release(&mut self, cx: &mut Context, voter: &mut Voter, home: &mut Home, conn: ConnId) {
        while let Some(request) = self.clients.get_mut(&conn).and_then(|client| client.held.pop_front()) {
            match self.judge(cx, voter, conn, request) {
                Verdict::Pass(request) => home.request(cx, voter, conn, request),
                Verdict::Hold(request) => {
                    if let Some(client) = self.clients.get_mut(&conn) {
                        client.held.push_front(request);
                    }
                    self.holding.insert(conn);
                    return;
                }
                Verdict::Refuse(op, refusal) => {
                    if let Some(client) = self.clients.get_mut(&conn) {
                        client.discarding = true;
                    }
                    self.dismissals.forget(cx, conn);
                    home.refuse(cx, conn, op, refusal);
                }
                Verdict::End(reply) => {
                    self.remove(cx, conn);
                    cx.reply(conn, reply);
                    home.disconnected(conn);
                }
                Verdict::Handled => {}
            }
        }
    }

    fn judge(&mut self, cx: &mut Context, voter: &Voter, conn: ConnId, request: Request) -> Verdict {
        let Some(client) = self.clients.get_mut(&conn) else { return Verdict::Handled };
        let policy = &*cx.policy().clone();
        let Some(container) = client.session.as_ref().map(|session| session.container.clone()) else {
            // A node that has started and heard nobody could acknowledge nothing either.
            let is_alone = !cx.is_caught_up() && !self.gossip.has_compared;
            let lacks_secret = client.is_limited() && policy.secrets.is_empty();
            let waits =
                is_alone || is_catching_up(cx, voter) || !self.gossip.is_informed(cx.now()) || lacks_secret;
            return match &request {
                Request::Hello(_) if waits => Verdict::Hold(request),
                Request::Hello(hello) => match client.greet(cx, policy, voter.clock(cx), hello) {
                    Ok(()) => Verdict::Pass(request),
                    Err(reply) => Verdict::End(*reply),
                },
                Request::Ping | Request::Present => Verdict::Pass(request),
                _ => Verdict::End(Reply::Rejected(Error::Invalid(
                    "a connection starts with one greeting".into(),
                ))),
            };
        };
        match request {
            Request::Write(_) if client.discarding => Verdict::Handled,
            // It may be removed at any moment, and its copy with it.
            Request::Write(op) if cx.is_draining() => {
                Verdict::Refuse(op, Refusal::here(Error::Invalid("the node is draining".into())))
            }
            Request::Write(op) if cx.may_be_removed() => {
                Verdict::Refuse(op, Refusal::here(Error::Unavailable(MAY_BE_REMOVED.into())))
            }
            Request::Write(op) if self.depths.must_wait(cx, (&container, &client.who.name), &op) => {
                Verdict::Hold(Request::Write(op))
            }
            Request::Write(op) => {
                let here = placement::check_need(cx, &container, needs::of_op(&op));
                if let Err(reason) = client.check_op(policy, &op).and(here) {
                    return Verdict::Refuse(op, Refusal::anywhere(client.deny(cx, reason)));
                } else if let Err(refusal) = placement::check_write(cx, &container, &op) {
                    return Verdict::Refuse(op, refusal);
                } else if op.time > self.ceiling.for_anyone(cx) && !client.is_limited() {
                    // Another node may have a later cut, and take it.
                    let reason = "the operation's time is over a year ahead of the site's";
                    return Verdict::Refuse(op, Refusal::here(Error::Invalid(reason.into())));
                } else if client.is_limited()
                    && op.time > self.ceiling.height(cx)
                    && op.time > client.allowed_by(policy)
                {
                    if client.unproven.is_some_and(|shown| op.time <= shown.until) {
                        let reason = "the site has lost the secret that vouched for the operation's time; open a new session";
                        return Verdict::Refuse(op, Refusal::anywhere(client.deny(cx, reason.into())));
                    }
                    let error = Error::Invalid("the operation's time is ahead of the site's".into());
                    return Verdict::Refuse(op, Refusal::here(error));
                }
                match self.dismissals.decide(cx, (conn, client), &container, &op) {
                    Decision::Admit => {}
                    Decision::Wait => return Verdict::Hold(Request::Write(op)),
                    Decision::Refuse(error) => {
                        let elsewhere = matches!(error, Error::Unavailable(_));
                        return Verdict::Refuse(op, Refusal { error, elsewhere });
                    }
                }
                let decide =
                    |quota| self.accounts.decide(cx, voter, (&container, quota), &mut client.spender, &op);
                let is_exempt = client.who.admin && op.salvages();
                match policy.quota(&container).filter(|_| !is_exempt).map_or(Decision::Admit, decide) {
                    Decision::Admit => {
                        client.admitted(cx, &op);
                        self.depths.admitted(cx.now(), (&container, &client.who.name), &op);
                        Verdict::Pass(Request::Write(op))
                    }
                    Decision::Wait => Verdict::Hold(Request::Write(op)),
                    Decision::Refuse(error) => Verdict::Refuse(op, Refusal::anywhere(error)),
                }
            }
            Request::Call { id, basis, call } => {
                let need = needs::of_call(&call);
                let mut allowed = client.check(need).and(placement::check_need(cx, &container, need));
                let is_sure = || client.who.credential.holds_authority || self.gossip.can_check(cx);
                if allowed.is_ok() && calls::is_final(&call) && !is_sure() {
                    if self.gossip.may_check_soon(cx) {
                        return Verdict::Hold(Request::Call { id, basis, call });
                    }
                    allowed = Err(NEEDS_AUTHORITY.into());
                }
                if let Err(reason) = allowed {
                    let error = client.deny(cx, reason);
                    cx.finish((conn, id), Err(error));
                    return Verdict::Handled;
                }
                if let Some(act) = audit::act_of(&call, &self.calls.audited, cx.cluster_topology()) {
                    // An id that is used twice must not hide the first act.
                    if let Some(Continuation::Record(act)) =
                        self.continuations.insert((conn, id), Continuation::Record(act))
                    {
                        client.audit(cx, AuditEvent::Admin { act, error: None });
                    }
                } else if client.is_limited() && needs::gives_layout(&call) {
                    self.continuations.insert((conn, id), Continuation::Vouch);
                }
                let state = (&mut self.gossip, &mut self.accounts);
                let call = self.calls.take(cx, voter, state, ((conn, id), &client.who, &container), call);
                call.map_or(Verdict::Handled, |call| Verdict::Pass(Request::Call { id, basis, call }))
            }
            Request::Resume => {
                client.discarding = false;
                Verdict::Pass(request)
            }
            Request::Cancel(id) => {
                self.continuations
                    .extract_if((conn, id)..=(conn, id), |_, it| matches!(it, Continuation::Vouch))
                    .for_each(drop);
                Verdict::Pass(request)
            }
            Request::Lease(..) if client.check(Need::Read).is_err() => Verdict::Handled,
            Request::Allowance(allowance) => {
                client.unproven = Some(allowance);
                Verdict::Handled
            }
            Request::Shown(mut shown) => {
                shown.truncate(MOST_SHOWN);
                shown.retain(|it| vouchers::was_shown(policy, it));
                Verdict::Pass(Request::Shown(shown))
            }
            Request::Hello(_) | Request::Lease(..) | Request::Ping | Request::Present => {
                Verdict::Pass(request)
            }
        }
    }
}
