//! Keeps each session in the zone of its container.

use plait_model::access::ANY_CONTAINER;
use plait_model::topology::{Departure, MembershipState, ZoneId};
use plait_model::{Change, Container};
use plait_protocol::Error;
use plait_protocol::wire::client::{Op, Reply, ZoneChoice};

use super::needs::{self, Need};
use crate::state::context::Context;
use crate::state::refusal::Refusal;

/// Why the container cannot be used at this site.
pub fn elsewhere(cx: &Context, container: &Container) -> String {
    let (topology, here) = (cx.cluster_topology(), &cx.site().name);
    let zone = topology.zone_of(container.as_str());
    let sites = topology.site_names(zone);
    match zone.is_placed() {
        true => format!("the container {container} is placed at {sites}, and cannot be used at {here}"),
        false => {
            format!("{here} keeps only the containers that are placed there, and {container} is at {sites}")
        }
    }
}

fn has_left(cx: &Context) -> bool {
    cx.cluster_topology().id_in(cx.zone(), cx.cluster_site()) != Some(cx.me().site)
}

/// What to tell a session that this node must not serve.
pub fn dismissal(cx: &Context, container: &Container, choice: ZoneChoice) -> Option<Reply> {
    let (topology, here) = (cx.cluster_topology(), cx.cluster_site());
    let home = topology.zone_of(container.as_str());
    let wanted = match choice {
        ZoneChoice::Left(Departure { zone, id }) => {
            let is_wiped =
                topology.membership(zone, id, here).is_some_and(|it| it.state == MembershipState::Wiped);
            return if is_wiped || (home != zone && container.as_str() != ANY_CONTAINER) {
                Some(Reply::Rejected(Error::Elsewhere(topology.site_names(zone))))
            } else {
                (!has_left(cx) || (zone, id) != (cx.zone(), cx.me().site)).then_some(Reply::Leave)
            };
        }
        _ if has_left(cx) => return Some(Reply::Leave),
        ZoneChoice::Named(zone) => zone,
        ZoneChoice::Since(ZoneId::DEFAULT) if home.is_placed() => {
            return Some(Reply::Rejected(Error::Ended(format!(
                "the container {container} is placed at {}, which its node did not know when it opened; open a new \
                 session. `plait lost {container}` at {} has what this one wrote",
                topology.site_names(home),
                cx.site().name
            ))));
        }
        // This node has yet to hear of the placement.
        ZoneChoice::Since(zone) if zone.is_placed() && zone != home => return Some(Reply::Leave),
        _ if !home.is_placed() && cx.heard_as_placed().contains(container) => return Some(Reply::Leave),
        _ if container.as_str() == ANY_CONTAINER => topology.main_zone(here),
        _ => home,
    };
    if wanted == cx.zone() {
        None
    } else if topology.id_in(wanted, here).is_some()
        || (wanted.is_placed() && topology.zone(wanted).is_none())
    {
        Some(Reply::Leave)
    } else if let ZoneChoice::Named(zone) = choice {
        Some(Reply::Rejected(Error::Elsewhere(topology.site_names(zone))))
    } else {
        Some(Reply::Rejected(Error::Denied(elsewhere(cx, container))))
    }
}

/// The name of the sessions that ask about a site is also that of an ordinary container, which a small site does not keep.
pub fn check_need(cx: &Context, container: &Container, need: Need) -> Result<(), String> {
    let is_refused = cx.zone() == ZoneId::EMPTY && matches!(need, Need::Read | Need::Write);
    if is_refused { Err(elsewhere(cx, container)) } else { Ok(()) }
}

/// Whether what this node has of the container is misplaced, or old copies.
pub fn is_outside(cx: &Context, container: &Container) -> bool {
    cx.cluster_topology().zone_of(container.as_str()) != cx.zone() || (cx.zone().is_placed() && has_left(cx))
}

/// Outside its container's zone, a session can only delete what was taken there by mistake.
pub fn check_write(cx: &Context, container: &Container, op: &Op) -> Result<(), Refusal> {
    let topology = cx.cluster_topology();
    if is_outside(cx, container) {
        let only_deletes =
            op.edits.iter().all(|it| it.change.is_delete() || matches!(it.change, Change::Dismiss(_)));
        if op.payload.is_some() || (op.snapshot && op.source.is_some()) || !only_deletes {
            return Err(Refusal::anywhere(Error::Denied(elsewhere(cx, container))));
        }
    } else if topology.placement.pending.contains(container) && needs::of_op(op) != Need::Nothing {
        return Err(Refusal::here(Error::Unavailable(format!(
            "`plait admin place` has closed {container} to writes; if that was killed, run it again or run `plait admin apply`"
        ))));
    }
    Ok(())
}
