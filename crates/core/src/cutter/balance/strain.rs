//! How hard pressed each of a site's nodes is, against the others.

use std::cmp::Reverse;
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::ms;
use plait_protocol::wire::round::{Space, Standing};

use crate::cutter::roster::Roster;
use crate::state::context::Context;

/// A node sheds work from this strain on, to one with at least [`GAP`] less. That is about two duties'
/// worth at full load, so a duty does not go back and forth.
const STRAINED: u8 = 60;
const GAP: u8 = 20;
/// From this strain on it also sheds the lanes that it keeps. Each then pauses for some round trips between the sites.
const OVERLOADED: u8 = 90;
/// A node's delay may be this much over the usual, and mean nothing.
const NEGLIGIBLE: Duration = ms(5);
/// A node has room for one copy less with each such part of the usual free space by which it is fuller than
/// the usual. A disk's size would not do, since much of that may be out of reach.
const OVERFULL_ONE_IN: u64 = 32;
/// Fewer bytes than this are not worth a move, however small the disk is.
const OVERFULL_LEAST: u64 = 128 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Strain {
    pub node: NodeId,
    /// How busy its machine is, or its shortage. Its slowness comes on top, since at a compute site every
    /// machine may be fully busy.
    pub percent: u8,
    /// The percentage of its delay that is beyond the usual.
    slowness: u8,
    /// One and a half times the percentage by which its free space falls short of the usual. So an idle
    /// machine that has taken much work sheds it to busy ones before its disk is full.
    shortage: u8,
    /// By how many steps its disk is fuller than the usual.
    pub overfull: usize,
    /// It is slow, and not just now and then.
    pub is_swamped: bool,
}

impl Strain {
    pub fn is_well_above(&self, other: &Self) -> bool {
        self.percent >= STRAINED && self.percent >= other.percent.saturating_add(GAP)
    }

    /// Whether it is well above the median of its site's `ranking`.
    pub fn stands_out(&self, ranking: &[Self]) -> bool {
        ranking.get(ranking.len() / 2).is_some_and(|median| self.is_well_above(median))
    }

    pub fn is_overloaded(&self) -> bool {
        self.percent >= OVERLOADED || self.is_in_trouble()
    }

    pub fn is_in_trouble(&self) -> bool {
        self.is_slow() || self.shortage >= STRAINED
    }

    /// A busy machine may serve its writers well, and only this says that it does not.
    pub fn is_slow(&self) -> bool {
        self.slowness >= STRAINED
    }
}

/// By what percentage `part` falls short of `whole`.
fn shortfall(part: u128, whole: u128) -> u8 {
    100 - (100 * part.min(whole)).checked_div(whole).unwrap_or(100) as u8
}

/// In millionths.
fn share_used(space: Space) -> u64 {
    (1e6 * space.total.saturating_sub(space.free) as f64 / space.total as f64) as u64
}

fn overfull(space: Space, usual_share: u64, usual_free: u64) -> usize {
    let excess = share_used(space).saturating_sub(usual_share) as f64 / 1e6 * space.total as f64;
    (excess as u64 / (usual_free / OVERFULL_ONE_IN).max(OVERFULL_LEAST)) as usize
}

fn sorted<T: Ord>(values: impl Iterator<Item = T>) -> Vec<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values
}

/// The nodes that can take work, the most strained first.
pub fn ranking(cx: &Context, roster: &Roster) -> Vec<Strain> {
    let fit = |&(node, _): &_| cx.is_active(node) && cx.directory().standing(node) == Standing::Fit;
    let reports = roster.reports().filter(fit);
    let free = sorted(reports.clone().map(|(_, report)| report.space.free));
    let used = sorted(reports.clone().map(|(_, report)| share_used(report.space)));
    let delays = sorted(reports.clone().map(|(_, report)| report.delay));
    let strains = reports.map(|(node, report)| {
        // Of two, the better is the usual.
        let (usual_free, usual_delay) = (free[free.len() / 2], delays[(delays.len() - 1) / 2]);
        let slowness = shortfall((usual_delay + NEGLIGIBLE).as_nanos(), report.delay.as_nanos());
        let short = shortfall(report.space.free.into(), usual_free.into());
        let shortage = short + short / 2;
        let percent = report.busy.unwrap_or(0).max(shortage) + slowness;
        let (overfull, is_swamped) = (
            overfull(report.space, used[used.len() / 2], usual_free),
            report.is_swamped && slowness >= STRAINED,
        );
        Strain { node, percent, slowness, shortage, overfull, is_swamped }
    });
    let mut strains: Vec<_> = strains.collect();
    strains.sort_by_key(|strain| Reverse(strain.percent));
    strains
}
