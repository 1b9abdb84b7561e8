//! Finds the changes in several parts that will never be finished, so that the bytes which they name can go.
//!
//! A rename reads its view before it stores its first part. Once the floor has passed that part, no node takes
//! another. A last part that an old disk brings makes the change late, like any other record.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::{Cut, LaneId, LogId, Offset, Retained};

use super::scene::Scene;
use crate::wire::round::NeedKind;

/// In the order of [`Retained::abandoned`]. Those of `before` stay so while no keeper knows better.
pub fn find(scene: &Scene, floor: &Cut, before: &Retained) -> Vec<(LaneId, LogId, Offset)> {
    let mut found: BTreeMap<_, _> = before.abandoned().map(|(lane, log, from)| ((lane, log), from)).collect();
    let offers = scene.roster.reports().flat_map(|(_, report)| &report.offers);
    for offer in offers.filter(|offer| offer.upto >= scene.base.upto(offer.lane)) {
        for (log, need) in &offer.needs {
            match need.kind {
                NeedKind::Unfinished if need.end <= floor.upto(offer.lane) => {
                    found.insert((offer.lane, *log), need.from);
                }
                NeedKind::Finished | NeedKind::Plain => _ = found.remove(&(offer.lane, *log)),
                NeedKind::Unfinished | NeedKind::Unknown => {}
            }
        }
    }
    let is_held = |&(lane, log, from): &_| scene.base.reach(lane, log) <= from && from < floor.upto(lane);
    found.into_iter().map(|((lane, log), from)| (lane, log, from)).filter(is_held).collect()
}

pub fn held_back(mut horizon: Arc<Cut>, abandoned: Vec<(LaneId, LogId, Offset)>) -> Arc<Cut> {
    for (lane, log, from) in abandoned {
        Arc::make_mut(&mut horizon).lanes.entry(lane).or_default().held.insert(log, from);
    }
    horizon
}
