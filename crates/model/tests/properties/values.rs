//! Random values. Cuts come from a small universe, so that two of them often meet.

use std::sync::Arc;

use plait_model::text::Token;
use plait_model::{Cut, Deps, LaneCut, LaneId, Position, View};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

const LANES: u64 = 3;
const LOGS: u64 = 3;
const ENDS: u64 = 6;

/// Every position, with a lane and a log that no cut names.
pub fn all_positions() -> impl Iterator<Item = Position> {
    let logs = (0..=LANES).flat_map(|lane| (0..=LOGS).map(move |log| (LaneId(lane), log)));
    logs.flat_map(|(lane, log)| (1..=ENDS).map(move |end| Position { lane, log, end }))
}

pub fn position() -> impl Strategy<Value = Position> {
    prop::sample::select(all_positions().collect::<Vec<_>>())
}

pub fn cut() -> impl Strategy<Value = Cut> {
    let lane = (0..ENDS, btree_map(0..LOGS, 0..ENDS, 0..3)).prop_map(|(upto, mut held)| {
        held.retain(|_, reach| *reach < upto);
        LaneCut { upto, held: held.into_iter().collect() }
    });
    let lanes = btree_map((0..LANES).prop_map(LaneId), lane, 0..3);
    (lanes, btree_map(0..3u64, 0..4u64, 0..3), any::<u64>(), 0..3u64).prop_map(
        |(lanes, terms, time, retired)| Cut { lanes: lanes.into(), terms: terms.into(), time, retired },
    )
}

pub fn deps() -> impl Strategy<Value = Deps> {
    (vec(position(), 0..3), prop::option::weighted(0.3, cut().prop_map(Arc::new)))
        .prop_map(|(positions, whole)| Deps { positions, whole })
}

pub fn view() -> impl Strategy<Value = View> {
    (cut(), vec(position(), 0..3)).prop_map(|(cut, ahead)| View { cut: Arc::new(cut), ahead })
}

pub fn token() -> impl Strategy<Value = Token> {
    let position = any::<[u64; 3]>().prop_map(|[lane, log, end]| Position { lane: LaneId(lane), log, end });
    (prop::option::of(position), any::<u64>()).prop_map(|(position, time)| Token {
        position,
        time,
        ..Token::default()
    })
}
