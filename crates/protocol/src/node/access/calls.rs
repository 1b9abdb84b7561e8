//! The calls that the guard answers itself, and those whose answers it adds to or records.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::access::{Policy, Quota};
use plait_model::{Container, codec, limits};

use super::gossip::Gossip;
use super::quota::Accounts;
use crate::node::caller::{self, Caller};
use crate::node::context::Context;
use crate::node::io::ConnId;
use crate::node::round::voter::Voter;
use crate::wire::client::{Call, Value};
use crate::{Error, Now, ms};

const GIVE_UP_AFTER: Duration = ms(10_000);
/// A connection is not read while it has this many calls waiting.
const MOST_EACH: usize = 256;

enum Awaited {
    /// The policy, on this node's disk.
    Saved,
    Count(Container, Quota, u64),
}

#[derive(Default)]
pub struct Calls(BTreeMap<Caller, (Awaited, Now)>);

impl Calls {
    pub fn is_congested(&self, conn: ConnId) -> bool {
        !self.0.is_empty() && self.0.range(caller::all_on(conn)).nth(MOST_EACH).is_some()
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.0.extract_if(caller::all_on(conn), |_, _| true).for_each(drop);
    }

    /// Gives back a call that is for the home role.
    pub fn take(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        (gossip, accounts): (&mut Gossip, &mut Accounts),
        (caller, container): (Caller, &Container),
        call: Call,
    ) -> Option<Call> {
        match call {
            Call::Policy => {
                let policy = Policy { secrets: Default::default(), ..Policy::clone(&cx.policy) };
                cx.finish(caller, Ok(Value::Policy(Box::new(policy)).into()));
            }
            Call::Amend(mut amendment) => {
                amendment.secrets.clear();
                amendment.join(&cx.policy);
                if codec::encode(&amendment).len() > limits::POLICY {
                    let reason = format!("revocations and quotas may take {} bytes", limits::POLICY);
                    cx.finish(caller, Err(Error::Invalid(reason)));
                } else {
                    gossip.join(cx, voter, &amendment, cx.me);
                    self.0.insert(caller, (Awaited::Saved, cx.now));
                }
            }
            Call::Usage => match cx.policy.quota(container) {
                Some(quota) => {
                    let ticket = accounts.draw(cx, container);
                    self.0.insert(caller, (Awaited::Count(container.clone(), quota, ticket), cx.now));
                }
                None => cx.finish(caller, Ok(Value::Usage(None).into())),
            },
            call => return Some(call),
        }
        cx.wake_now();
        None
    }

    pub fn advance(&mut self, cx: &mut Context, gossip: &Gossip, accounts: &Accounts) {
        self.0.retain(|&caller, (awaited, since)| {
            let (value, trouble) = match awaited {
                Awaited::Saved => {
                    (gossip.is_saved().then_some(Value::Nothing), "the node could not save the policy")
                }
                Awaited::Count(container, quota, ticket) => {
                    let usage = accounts.usage(container, *ticket);
                    (
                        usage.map(|usage| Value::Usage(Some((*quota, usage)))),
                        "the container is still being counted",
                    )
                }
            };
            let waits = value.is_none() && cx.now < *since + GIVE_UP_AFTER;
            if !waits {
                cx.finish(caller, value.map(Into::into).ok_or_else(|| Error::Unavailable(trouble.into())));
            }
            waits
        });
    }
}
