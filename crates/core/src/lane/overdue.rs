//! Second copies whose sync ended late, because this node or its disk stood still.
//!
//! Their author may have [given the lane up](super::abandoned) meanwhile. So the node does not count them as held, and
//! nobody learns of them, until it has asked. It discards what the author has discarded, and without an answer keeps all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use plait_model::disk::Job;
use plait_model::{LaneId, Offset, Ranges};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::tails::Tails;
use plait_protocol::{Now, ms};

use super::tails::{self, ASK_EVERY};
use crate::state::context::Context;
use crate::state::pace::Every;

/// A connection that has stalled may have to be opened again first.
const PATIENCE: Duration = ms(3000);

enum Stage {
    Asking {
        until: Now,
        asking: Every,
    },
    /// The lane is truncated there once its writes have ended.
    Discarded(Offset),
    Truncating,
    Done,
}

struct Withheld {
    synced: Ranges,
    stage: Stage,
}

#[derive(Default)]
pub struct Overdue(BTreeMap<LaneId, Withheld>);

impl Overdue {
    /// Whether it keeps the news of this sync for [`Self::advance`] to give.
    pub fn withholds(&mut self, cx: &mut Context, lane: LaneId, range: Range<Offset>, is_late: bool) -> bool {
        if is_late {
            let stage = Stage::Asking { until: cx.now() + PATIENCE, asking: Every::default() };
            self.0.entry(lane).or_insert(Withheld { synced: Ranges::default(), stage });
        }
        let Some(withheld) = self.0.get_mut(&lane) else { return false };
        withheld.synced.insert(range);
        cx.wake_now();
        true
    }

    /// Takes a [`Tails::Discarded`].
    pub fn answered(&mut self, cx: &mut Context, lane: LaneId, from: Option<Offset>) {
        if let Some(Withheld { stage: stage @ Stage::Asking { .. }, .. }) = self.0.get_mut(&lane) {
            *stage = from.map_or(Stage::Done, Stage::Discarded);
            cx.wake_now();
        }
    }

    pub fn truncated(&mut self, cx: &mut Context, lane: LaneId, ranges: &Ranges) {
        tails::note_discarded(cx, lane, ranges);
        if let Some(withheld) = self.0.get_mut(&lane) {
            ranges.iter().for_each(|range| withheld.synced.remove(range));
            withheld.stage = Stage::Done;
            cx.wake_now();
        }
    }

    /// The disk has lost the range.
    pub fn forget(&mut self, lane: LaneId, range: Range<Offset>) {
        self.0.entry(lane).and_modify(|it| it.synced.remove(range));
    }

    /// Gives the syncs that count from now on.
    pub fn advance(&mut self, cx: &mut Context) -> Vec<(LaneId, Ranges)> {
        for (&lane, Withheld { synced, stage }) in &mut self.0 {
            match stage {
                Stage::Asking { until, .. } if cx.now() >= *until => *stage = Stage::Done,
                Stage::Asking { asking, .. } => {
                    if asking.due(cx.now(), ASK_EVERY) {
                        cx.send(lane.author(), Message::Tails(Tails::AskDiscarded(lane)));
                    }
                }
                Stage::Discarded(from) => {
                    if cx.disk().writing().all(|(written, range)| written != lane || synced.covers(&range)) {
                        // Others may count on what the node has told them that it holds.
                        let from = tails::held(cx, lane).max(tails::settled(cx, lane)).max(*from);
                        cx.submit(Job::Truncate { lane, from });
                        *stage = Stage::Truncating;
                    }
                }
                Stage::Truncating | Stage::Done => {}
            }
        }
        let done = self.0.extract_if(.., |_, it| matches!(it.stage, Stage::Done));
        done.map(|(lane, it)| (lane, it.synced)).collect()
    }
}
