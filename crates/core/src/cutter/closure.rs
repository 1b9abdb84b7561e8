//! The largest causally closed cut within what is on offer.

use plait_model::topology::Lost;
use plait_model::{Cut, LaneCut, LaneId, LogId, Offset, Position};
use plait_protocol::wire::round::{Need, NeedKind, Offer};

fn is_met(cut: &Cut, lane: LaneId, log: LogId, need: &Need) -> bool {
    let complete = match need.kind {
        NeedKind::Plain => true,
        NeedKind::Finished => cut.contains(Position { lane, log, end: need.end }),
        NeedKind::Unfinished | NeedKind::Unknown => false,
    };
    complete && cut.satisfies(&need.deps)
}

fn hold_back(cut: &mut Cut, base: &Cut, (lane, log, need): (LaneId, LogId, &Need)) {
    let hold = need.from.max(base.reach(lane, log));
    if cut.reach(lane, log) > hold {
        cut.lanes.entry(lane).or_default().held.insert(log, hold);
    }
}

/// Holds the log back before the need unless it is met. Whether the cut still takes its chunks.
fn stays_open(cut: &mut Cut, base: &Cut, (lane, log, need): (LaneId, LogId, &Need)) -> bool {
    let hold = need.from.max(base.reach(lane, log));
    if cut.reach(lane, log) <= hold {
        return false;
    }
    let met = is_met(cut, lane, log, need);
    if !met {
        hold_back(cut, base, (lane, log, need));
    }
    met
}

/// Whether the log ends in an unfinished change, before a lost range that `base` has passed.
fn is_cut_short(
    base: &Cut,
    offers: &[(&Offer, Offset)],
    lost: &[Lost],
    (lane, log, need): (LaneId, LogId, &Need),
) -> bool {
    let follows =
        |lost: &Lost| lost.lane == lane && need.end <= lost.range.start && lost.range.end <= base.upto(lane);
    let mut needs = offers.iter().filter(|(offer, _)| offer.lane == lane).flat_map(|(offer, _)| &offer.needs);
    need.kind == NeedKind::Unfinished
        && lost.iter().any(follows)
        && needs.all(|(other, it)| *other != log || it.from <= need.from)
}

/// Takes each offered lane up to its offset, then holds back logs until nothing lacks a dependency.
/// `base` is closed and covers the cuts that the offers were made against. One offer for each lane.
/// `is_barred` tells whether the need that ends at a position waits for something other than the cut.
pub fn extend(
    base: &Cut,
    offers: &[(&Offer, Offset)],
    lost: &[Lost],
    prepared_floor: &Cut,
    is_barred: impl Fn(Position) -> bool,
) -> Cut {
    let mut cut = base.clone();
    for &(offer, upto) in offers.iter().filter(|&&(_, upto)| upto > 0) {
        let lane = cut.lanes.entry(offer.lane).or_default();
        match &offer.only {
            None => lane.join(&LaneCut::at(upto)),
            Some(logs) => {
                lane.upto = upto.max(lane.upto);
                logs.iter().for_each(|&log| lane.raise(log, upto));
            }
        }
        cut.time = cut.time.max(offer.time);
    }
    let needs =
        offers.iter().flat_map(|(offer, _)| offer.needs.iter().map(|(log, need)| (offer.lane, *log, need)));
    // An atomic change whose end is lost is held back last, so that nothing waits for it, whatever else it lacks.
    let (cut_short, mut open): (Vec<_>, Vec<_>) = needs
        .filter(|&(lane, log, need)| base.reach(lane, log) < need.end)
        .partition(|&need| is_cut_short(base, offers, lost, need));
    for &(lane, log, need) in &open {
        if is_barred(Position { lane, log, end: need.end }) {
            hold_back(&mut cut, base, (lane, log, need));
        }
    }
    loop {
        let before = open.len();
        open.retain(|&need| stays_open(&mut cut, base, need));
        if open.len() == before {
            break;
        }
    }
    for (lane, log, need) in cut_short {
        // One that the prepared floor has was published whole, and the site serves no reads until it shows what is left.
        if prepared_floor.reach(lane, log) <= need.from || !cut.satisfies(&need.deps) {
            stays_open(&mut cut, base, (lane, log, need));
        }
    }
    cut
}
