//! How fast each lane has grown lately, as the site's cuts show it to every node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId};
use plait_protocol::{Now, ms};

use crate::state::context::Context;

const EVERY: Duration = ms(500);
/// So many reach back to before a failure that has just been noticed.
const KEPT: usize = 5;

#[derive(Default)]
pub struct Growth {
    cuts: VecDeque<(Now, Arc<Cut>)>,
}

impl Growth {
    pub fn tick(&mut self, cx: &Context) {
        if !cx.is_caught_up() || self.cuts.back().is_some_and(|(at, _)| cx.now() < *at + EVERY) {
            return;
        }
        self.cuts.push_back((cx.now(), cx.cuts().known.clone()));
        self.cuts.drain(..self.cuts.len().saturating_sub(KEPT));
    }

    /// In bytes a second. It is the second highest, so that neither a stall nor the leap after one counts.
    pub fn of(&self, lane: LaneId) -> f64 {
        let steps = self.cuts.iter().zip(self.cuts.iter().skip(1));
        let mut rates: Vec<_> = steps
            .map(|(from, to)| {
                to.1.upto(lane).saturating_sub(from.1.upto(lane)) as f64 / (to.0 - from.0).as_secs_f64()
            })
            .collect();
        rates.sort_by(f64::total_cmp);
        rates.into_iter().nth_back(1).unwrap_or(0.0)
    }
}
