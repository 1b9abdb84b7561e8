//! What the guard does with replies: it adds vouchers and allowances, settles quotas, redacts, and records outcomes.

use plait_model::Deps;
use plait_model::access::Allowance;
use plait_protocol::Error;
use plait_protocol::wire::client::{Reply, Response, Value, Welcome};

use super::needs::Need;
use super::vouchers::Signer;
use super::{Continuation, Guard};
use crate::state::context::Context;
use crate::state::io::{AuditEvent, ConnId, Output};

impl Guard {
    /// Sees the replies among the node's outputs, just before they leave.
    pub fn outgoing(&mut self, cx: &mut Context) {
        let mut outputs = cx.withhold_outputs();
        let mut allowances = Vec::new();
        for output in &mut outputs {
            if let Output::Reply(conn, reply) = output {
                allowances.extend(
                    self.reply(cx, *conn, reply).map(|it| Output::Reply(*conn, Reply::Allowance(it))),
                );
            }
        }
        // A session has the allowance before it hears of the time that needs it.
        outputs.splice(..0, allowances);
        cx.release_outputs(outputs);
    }

    fn reply(&mut self, cx: &mut Context, conn: ConnId, reply: &mut Reply) -> Option<Allowance> {
        let client = self.clients.get_mut(&conn)?;
        let container = &client.session.as_ref()?.container;
        let signer = || Signer::new(cx.policy(), self.clock, container);
        let mut allowance = None;
        if client.is_limited() {
            if let Reply::Welcome(Welcome { clock, .. }) | Reply::Acked { clock, .. } = *reply {
                self.ceiling.follow(cx, clock);
            }
            if self.ceiling.has_outgrown(cx, client.allowed) {
                client.allowed = self.ceiling.height(cx);
                allowance = signer().map(|signer| signer.allow(client.allowed));
            }
            if let Reply::Done { result: Ok(response), .. } = reply {
                // A pinned view is the client's own word.
                let is_shown = |deps: &Deps| !deps.is_empty() && cx.cuts().known.satisfies(deps);
                let deps = Some(response.beyond_its_container()).filter(is_shown);
                response.proof = deps.and_then(|deps| Some(signer()?.show(&deps)));
            }
        }
        match reply {
            Reply::Welcome(welcome) => welcome.is_reader = client.check(Need::Write).is_err(),
            Reply::Acked { seq, position, staged, vouchers, .. } => {
                if let Some(signer) = (!staged.is_empty() && client.is_limited()).then(signer).flatten() {
                    vouchers.extend(staged.iter().flat_map(|&(_, piece)| signer.vouch(&[piece])));
                }
                self.accounts.acknowledged(container, (&client.who, &mut client.spender), *seq, *position);
            }
            Reply::Refused { .. } => {
                client.discarding = true;
                self.accounts.release(container, &mut client.spender);
            }
            Reply::Done { result: Ok(Response { value: Value::Status(status), .. }), .. } => {
                client.redact(status)
            }
            Reply::Done { result: Ok(Response { value: Value::Topology(topology), .. }), .. } => {
                client.redact_placement(&mut topology.placement)
            }
            Reply::Done { result: Ok(Response { value: Value::Voided(files), .. }), .. } => {
                files.retain(|file| client.may_read(&file.container))
            }
            Reply::Done { result: Ok(Response { value: Value::ConflictCounts(counts, _), .. }), .. } => {
                counts.retain(|(container, _)| client.may_read(container.as_str()))
            }
            Reply::Done { result: Ok(Response { value: Value::Containers(all), .. }), .. } => {
                all.retain(|container| client.may_read(container.as_str()))
            }
            Reply::Done { id, result } => match (self.continuations.remove(&(conn, *id)), result) {
                (Some(Continuation::Vouch), Ok(response)) => {
                    if let Some(signer) = signer() {
                        signer.vouch_for_layouts(&mut response.value);
                    }
                }
                (Some(Continuation::Record(act)), result) => client
                    .audit(cx, AuditEvent::Admin { act, error: result.as_ref().err().map(Error::to_string) }),
                _ => {}
            },
            _ => {}
        }
        allowance
    }
}
