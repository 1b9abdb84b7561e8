//! Calls for the site's status. Each waits until every node has answered since, or counts as down, so that no
//! status shows a node as up that had stopped before the call.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::Now;
use plait_protocol::wire::peer::RequestId;
use plait_protocol::wire::round::Presence;

use super::roster::Roster;
use crate::state::context::Context;

/// Who asked in which call, with the round that was under way and the time.
#[derive(Default)]
pub struct StatusCalls(BTreeMap<(NodeId, RequestId), (u64, Now)>);

impl StatusCalls {
    pub fn add(&mut self, now: Now, round: u64, from: NodeId, id: RequestId) {
        self.0.entry((from, id)).or_insert((round, now));
    }

    pub fn are_waiting(&self) -> bool {
        !self.0.is_empty()
    }

    /// The calls that can be answered now.
    pub fn take_due(&mut self, cx: &Context, roster: &Roster) -> Vec<(NodeId, RequestId)> {
        let is_due = |_: &_, &mut (round, at): &mut (u64, Now)| {
            roster.participants.iter().all(|(&node, participant)| {
                // Without a majority no later round begins.
                participant.has_reported_after(round)
                    || participant.heard > at + cx.pace().heartbeat * 2
                    || roster.presence(node) != Presence::Up
            })
        };
        self.0.extract_if(.., is_due).map(|(call, _)| call).collect()
    }
}
