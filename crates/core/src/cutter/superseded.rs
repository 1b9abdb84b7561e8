//! The stored cuts that the site has gone on without. See [`is_superseded`].
//!
//! Their batches count as new, so that a record which names freed bytes is held back as a late one. All else that they
//! had comes back before a waiting site gives views, since it may have been published. A late record is judged
//! by sweeps, and only a site that publishes can sweep. So the site first publishes without giving views: it *recovers*.

use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, Position};
use plait_protocol::wire::round::Presence;
use plait_protocol::{Now, ms};

use super::copy_map::CopyMap;
use super::late::Late;
use super::quorum::Quorum;
use super::roster::Roster;
use super::{copy_map, status};
use crate::state::context::Context;
use crate::state::cuts::is_superseded;

/// After that the site gives views without a late record, and its status lists the log as held back.
const SWEEPS_END_IN: Duration = ms(10_000);

#[derive(Default)]
pub struct Superseded {
    /// Their join.
    cut: Option<Arc<Cut>>,
    /// When the site last waited, unless it has given views since.
    waited_at: Option<Now>,
}

/// Whether the disks' joined `cut` must be judged by another site's word before any node stores it. It takes what the
/// site has no copy of, so it may come from one old disk beside older or empty ones, and name bytes that are freed.
pub fn is_suspect(cx: &Context, roster: &Roster, quorum: &Quorum, cut: &Cut) -> bool {
    cx.other_sites().next().is_some()
        && (quorum.is_whole || quorum.is_restored || quorum.with_data < quorum.voters.len())
        && !copy_map::uncopied(cx, roster, cut, Presence::Up).is_empty()
}

/// Whether `cut` takes batches of which the site has not even the records. No later round could bring those back.
pub fn lacks_batches(cx: &Context, roster: &Roster, cut: &Cut) -> bool {
    !CopyMap::of(roster, |node| roster.presence(node) == Presence::Up).holds(cx, cut, usize::MAX)
}

impl Superseded {
    /// Takes in the `stored` cut if the `later` one has superseded it. Whether it did.
    pub fn judge(&mut self, cx: &Context, stored: &Cut, later: &Cut) -> bool {
        let is_superseded = is_superseded(stored, later, &cx.floor().pledge.prepared_floor);
        if is_superseded {
            Arc::make_mut(self.cut.get_or_insert_default()).join(stored);
        }
        is_superseded
    }

    pub fn covers(&self, stored: &Cut) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.covers(stored))
    }

    pub fn contains(&self, position: Position) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.contains(position))
    }

    pub fn cut(&self) -> Option<Arc<Cut>> {
        self.cut.clone()
    }

    pub fn is_recovering(&self) -> bool {
        self.cut.is_some() && self.waited_at.is_some()
    }

    pub fn note_waiting(&mut self, now: Now) {
        self.waited_at = Some(now);
    }

    /// A thorough round has published a cut that holds back the `late` records.
    pub fn note_published(&mut self, now: Now, late: &Late) {
        let is_awaited = || late.undecided().any(|position| self.contains(position));
        self.waited_at = self.waited_at.filter(|&at| now < at + SWEEPS_END_IN && is_awaited());
    }

    /// How many bytes of theirs are on the site's disks, and not yet in `cut`.
    pub fn unrecovered(&self, roster: &Roster, cut: &Cut) -> u64 {
        let Some(superseded) = &self.cut else { return 0 };
        let written = status::written(roster, cut).into_iter();
        written.map(|(lane, end)| end.min(superseded.upto(lane)).saturating_sub(cut.upto(lane))).sum()
    }
}
