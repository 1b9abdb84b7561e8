//! Calls for a cut with all that the site has acknowledged in a container.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use plait_model::{NodeId, View};
use plait_protocol::Now;
use plait_protocol::wire::client::{Basis, Response, Value};
use plait_protocol::wire::read_barrier;

use crate::lane::read_barrier::{GIVE_UP_AFTER, ReadBarrier};
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::ConnId;

/// A connection is not read while it has this many.
const MOST_EACH: usize = 64;

#[derive(Default)]
pub struct Gatherings(BTreeMap<Caller, (Basis, ReadBarrier, Now)>);

impl Gatherings {
    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.0.range(caller::all_on(conn)).nth(MOST_EACH - 1).is_some()
    }

    pub fn begin(&mut self, cx: &Context, caller: Caller, basis: Basis, read_barrier: ReadBarrier) {
        self.0.insert(caller, (basis, read_barrier, cx.now()));
    }

    /// Each call's connection and basis, and when it began.
    pub fn waiting(&self) -> impl Iterator<Item = (ConnId, &Basis, Now)> {
        self.0.iter().map(|(&(conn, _), (basis, _, since))| (conn, basis, *since))
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.0.extract_if(callers, |_, _| true).for_each(drop);
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &read_barrier::ReadBarrier) {
        self.0.values_mut().for_each(|(_, read_barrier, _)| read_barrier.receive(cx, from, message));
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) {
        self.0.retain(|&caller, (basis, read_barrier, since)| {
            let response = read_barrier.advance(cx, voter).then(|| cx.cuts().respond(basis, Value::Nothing));
            let result = match response.flatten() {
                Some(response) => {
                    let view = cx.cuts().published.as_ref().map(|(_, cut)| View::from(cut.clone()));
                    Ok(Response { view, ..response })
                }
                None if let Some(error) = read_barrier.witness_wait(cx, voter) => Err(error),
                None if cx.now() < *since + GIVE_UP_AFTER => return true,
                None if voter.is_stale(cx) => Err(voter.holdup(cx)),
                None => match read_barrier.holdup(cx) {
                    Some(error) => Err(error),
                    None => return true,
                },
            };
            cx.finish(caller, result);
            false
        });
    }
}
