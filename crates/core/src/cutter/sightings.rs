//! How late the records are that a round adds to the cutter's cut.

use std::collections::BTreeMap;

use plait_model::history::seen::Seen;
use plait_model::{Cut, LaneId};
use plait_protocol::wire::round::Offer;

/// The `offers`, and other sites' cuts, have taken `base` to `cut`. Where those release chunks that no offer has
/// a time for, the cut's own time stands in.
pub fn note(seen: &mut Seen, base: &Cut, offers: &BTreeMap<LaneId, &Offer>, cut: &Cut) {
    for (&lane, taken) in cut.lanes.differing(&base.lanes) {
        let offer = offers.get(&lane);
        if let Some(Offer { times, needs, .. }) = offer {
            times.iter().filter(|&&(end, _)| end <= taken.upto).for_each(|&(_, time)| seen.note(lane, time));
            for (_, need) in
                needs.iter().filter(|(log, need)| taken.reach(*log) > need.from.max(base.reach(lane, *log)))
            {
                seen.note(lane, if need.time == 0 { cut.time } else { need.time });
            }
        }
        let Some(before) = base.lanes.get(&lane).filter(|it| !it.held.is_copy_of(&taken.held)) else {
            continue;
        };
        let Some(offered) = offer.map_or(Some(&[][..]), |it| it.only.as_deref()) else { continue };
        if before
            .held
            .iter()
            .any(|(log, &reach)| taken.reach(*log) > reach && offered.binary_search(log).is_err())
        {
            seen.note(lane, cut.time);
        }
    }
}
