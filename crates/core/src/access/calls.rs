//! The calls that the guard answers itself, and those whose answers it adds to or records.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::access::{Act, KeyId, Policy, Quota, Setters, Spare, Spared, Subject};
use plait_model::{Container, LaneId, Offset, codec, limits};
use plait_protocol::wire::client::{Call, Value};
use plait_protocol::{Error, Now, ms};

use super::counter::has_no_views;
use super::gossip::Gossip;
use super::leftovers::Searches;
use super::policy_sync::PolicySyncs;
use super::quota::Accounts;
use crate::round::topologies;
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::{self, Context};
use crate::state::io::{ConnId, Principal};

/// Less than an operator's command waits, so that it hears why.
const GIVE_UP_AFTER: Duration = ms(9000);
/// A connection is not read while it has this many calls waiting.
const MOST_EACH: usize = 256;

enum Awaited {
    /// The policy, on this node's disk, with these revocations for good.
    Saved(Box<Policy>),
    Count(Container, Quota, u64),
}

#[derive(Default)]
pub struct Calls {
    waiting: BTreeMap<Caller, (Awaited, Now)>,
    /// The policy at the node's start, with the amendments in its audit log since. Unlike the one in force, it lacks
    /// what another node has passed on ahead of the command.
    pub audited: Policy,
    pub policy_syncs: PolicySyncs,
    pub searches: Searches,
}

/// How far the lanes go that may have writes which wait for the revocations.
fn waiting_lanes(cx: &Context, voter: &Voter) -> BTreeMap<LaneId, Offset> {
    let known = &cx.cuts().known;
    let holding =
        known.lanes.iter().filter(|(_, cut)| !cut.held.is_empty()).map(|(&lane, cut)| (lane, cut.upto));
    let stored = cx.disk().held.iter().map(|(&lane, ranges)| (lane, ranges.end()));
    let is_beyond =
        |&(lane, end): &(LaneId, Offset)| lane.author().site == cx.me().site && end > known.upto(lane);
    holding.chain(stored.filter(is_beyond).filter(|_| has_no_views(cx, voter))).collect()
}

/// Its revocations of nodes' keys. Those are enforced only once their author has been checked.
fn of_nodes(acts: &Policy) -> Box<Policy> {
    let mut revoked_before = acts.revoked_before.clone();
    revoked_before.retain(|subject, _| matches!(subject, Subject::Node(_)));
    Box::new(Policy { revoked_before, ..Policy::default() })
}

/// Adds all that a key has done here and that waits to be checked. It is older than a revocation that has just come.
fn spare(cx: &Context, lanes: &BTreeMap<LaneId, Offset>, key: KeyId, spared: &mut Spared) {
    lanes.iter().for_each(|(&lane, &upto)| spared.add(Spare::Writes(lane, upto)));
    let acts =
        cx.policy().unchecked.iter().filter(|(author, _)| author.key == key).flat_map(|(_, acts)| acts);
    acts.for_each(|act| spared.add(Spare::act(act)));
}

/// Whether the call does what cannot be undone if its caller turns out to be revoked.
pub fn is_final(call: &Call) -> bool {
    match call {
        Call::Vouch(_) | Call::VouchFor(..) | Call::Reconfigure(_) | Call::MoveTo(_) => true,
        Call::Amend(amendment) => !amendment.admitted.is_empty(),
        _ => false,
    }
}

/// Adds an operator's revocations and quotas to the node's.
fn amend(
    cx: &mut Context,
    voter: &Voter,
    gossip: &mut Gossip,
    mut acts: Policy,
    author: &Principal,
) -> Result<(), Error> {
    if let Some(new) = acts.new_revocation {
        let lanes = waiting_lanes(cx, voter);
        for (&key, revocations) in &mut acts.revocations {
            revocations.get_mut(&new).into_iter().for_each(|spared| spare(cx, &lanes, key, spared));
        }
    }
    let mut amendment = acts.on_the_word_of(author.bearer());
    if author.credential.holds_authority {
        amendment.unchecked.values_mut().for_each(|acts| _ = acts.insert(Act::HoldsAuthority));
    }
    if gossip.can_check(cx) {
        amendment = amendment.in_force();
    }
    amendment.join(cx.policy());
    if codec::encode(&amendment).len() > limits::POLICY {
        return Err(Error::Invalid(format!("revocations and quotas may take {} bytes", limits::POLICY)));
    }
    gossip.join(cx, voter, &amendment, cx.me());
    Ok(())
}

impl Calls {
    pub fn new(cx: &Context) -> Self {
        Self { audited: Policy::clone(cx.policy()), ..Self::default() }
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        (!self.waiting.is_empty() && self.waiting.range(caller::all_on(conn)).nth(MOST_EACH).is_some())
            || self.searches.is_congested(conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.waiting.extract_if(caller::all_on(conn), |_, _| true).for_each(drop);
        self.policy_syncs.forget(conn);
        self.searches.forget(conn);
    }

    /// Gives back a call that is for the home role.
    pub fn take(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        (gossip, accounts): (&mut Gossip, &mut Accounts),
        (caller, who, container): (Caller, &Principal, &Container),
        call: Call,
    ) -> Option<Call> {
        let mut amend = |cx: &mut Context, acts: Policy| {
            amend(cx, voter, gossip, acts.clone(), who).map(|()| self.audited.join(&acts))
        };
        match call {
            Call::Policy => {
                let policy = Policy { secrets: Default::default(), ..Policy::clone(cx.policy()) };
                cx.finish(caller, Ok(Value::Policy(Box::new(policy)).into()));
            }
            Call::Amend(amendment) => {
                let awaited = Awaited::Saved(of_nodes(&amendment));
                match amend(cx, amendment) {
                    Ok(()) => _ = self.waiting.insert(caller, (awaited, cx.now())),
                    Err(error) => cx.finish(caller, Err(error)),
                }
            }
            Call::Vouch(revocations) => match amend(cx, revocations) {
                Ok(()) => return Some(Call::Vouch(Policy::default())),
                Err(error) => cx.finish(caller, Err(error)),
            },
            Call::VouchFor(site, revocations) => match amend(cx, revocations) {
                Ok(()) => return Some(Call::VouchFor(site, Policy::default())),
                Err(error) => cx.finish(caller, Err(error)),
            },
            Call::Reconfigure(topology) => {
                if cx.cluster_topology().check_successor(&topology).is_ok() && !gossip.can_check(cx) {
                    let setters = Setters::one(context::stamp(&topology), who.bearer());
                    gossip.join(cx, voter, &Policy { setters, ..Policy::default() }, cx.me());
                }
                topologies::confirmed(cx, &topology);
                return Some(Call::Reconfigure(topology));
            }
            Call::Elsewhere => cx.finish(caller, Ok(Value::Elsewhere((*cx.cuts().elsewhere).clone()).into())),
            Call::PolicySync { except } => self.policy_syncs.begin(cx, caller, &except),
            Call::Leftovers(site) => self.searches.begin(cx, caller, site, true),
            Call::OldCopies => self.searches.begin(cx, caller, cx.me().site, false),
            Call::Usage => match cx.policy().quota(container) {
                Some(quota) => {
                    let ticket = accounts.draw(cx, container);
                    self.waiting.insert(caller, (Awaited::Count(container.clone(), quota, ticket), cx.now()));
                }
                None => cx.finish(caller, Ok(Value::Usage(None).into())),
            },
            call => return Some(call),
        }
        cx.wake_now();
        None
    }

    pub fn advance(&mut self, cx: &mut Context, gossip: &Gossip, accounts: &Accounts) {
        self.waiting.retain(|&caller, (awaited, since)| {
            let (value, trouble) = match awaited {
                Awaited::Saved(of_nodes) if !cx.policy().includes(of_nodes) => {
                    (None, "its site has restarted, and shuts out no node's key until it has heard another")
                }
                Awaited::Saved(_) => {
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
            let waits = value.is_none() && cx.now() < *since + GIVE_UP_AFTER;
            if !waits {
                cx.finish(caller, value.map(Into::into).ok_or_else(|| Error::Unavailable(trouble.into())));
            }
            waits
        });
    }
}
