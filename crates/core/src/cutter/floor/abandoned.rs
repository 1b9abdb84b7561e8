//! Finds the changes that will never be finished or acknowledged, so that the bytes which they name can go.
//!
//! A rename reads its view before it stores its first part. Once the floor has passed that part, no node takes
//! another. A last part that an old disk brings makes the change late, like any other record. So does the batch that
//! clears it.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::retained::Unfinished;
use plait_model::{Cut, LaneId, LogId, Offset, Retained};
use plait_protocol::wire::round::NeedKind;

use super::scene::Scene;

/// In the order of [`Retained::abandoned`]. Those of `before` stay so while no primary knows better.
pub fn find(scene: &Scene, floor: &Cut, before: &Retained) -> Vec<(LaneId, LogId, Offset)> {
    let mut found: BTreeMap<_, _> = before.abandoned().map(|(lane, log, from)| ((lane, log), from)).collect();
    let offers = scene.roster.reports().flat_map(|(_, report)| &report.offers);
    let offers = offers.filter(|offer| offer.upto >= scene.base.upto(offer.lane));
    let logs = offers.flat_map(|offer| offer.needs.chunk_by(|a, b| a.0 == b.0).map(move |it| (offer, it)));
    for (offer, needs) in logs {
        for (log, need) in needs {
            match scene.late.is_given_up(offer.lane, *log, need) {
                true if need.end <= floor.upto(offer.lane) => {
                    found.insert((offer.lane, *log), need.from);
                    // What follows in the log waits behind it.
                    break;
                }
                false if need.kind != NeedKind::Unknown => _ = found.remove(&(offer.lane, *log)),
                _ => {}
            }
        }
    }
    let is_held = |&(lane, log, from): &_| scene.base.reach(lane, log) <= from && from < floor.upto(lane);
    found.into_iter().map(|((lane, log), from)| (lane, log, from)).filter(is_held).collect()
}

pub fn unfinished(scene: &Scene, abandoned: impl Iterator<Item = (LaneId, LogId, Offset)>) -> Unfinished {
    let is_unfinished = |&(lane, log, _): &(LaneId, LogId, Offset)| {
        let offers = scene.roster.reports().flat_map(|(_, report)| &report.offers);
        let mut needs =
            offers.filter(|it| it.lane == lane && it.upto >= scene.base.upto(lane)).flat_map(|it| &it.needs);
        needs.find(|it| it.0 == log).is_some_and(|(_, first)| first.kind == NeedKind::Unfinished)
    };
    abandoned.filter(is_unfinished).map(|(lane, log, _)| (lane, log)).collect()
}

pub fn held_back(mut horizon: Arc<Cut>, abandoned: Vec<(LaneId, LogId, Offset)>) -> Arc<Cut> {
    for (lane, log, from) in abandoned {
        Arc::make_mut(&mut horizon).lanes.entry(lane).or_default().held.insert(log, from);
    }
    horizon
}
