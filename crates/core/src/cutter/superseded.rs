//! The stored cuts that the site has gone on without. See [`is_superseded`].
//!
//! Their batches count as new, so that a record which names freed bytes is held back as a late one. All else that they
//! had comes back before a waiting site gives views, since it may have been published.

use std::sync::Arc;

use plait_model::{Cut, Position};
use plait_protocol::wire::round::Presence;

use super::quorum::Quorum;
use super::roster::Roster;
use super::{copy_map, status};
use crate::state::context::Context;
use crate::state::cuts::is_superseded;

/// Their join.
#[derive(Default)]
pub struct Superseded(Option<Arc<Cut>>);

/// Whether the disks' joined `cut` must be judged by another site's word before any node stores it. It takes what the
/// site has no copy of, so it may come from one old disk beside older or empty ones, and name bytes that are freed.
pub fn is_suspect(cx: &Context, roster: &Roster, quorum: &Quorum, cut: &Cut) -> bool {
    cx.other_sites().next().is_some()
        && (quorum.is_whole || quorum.with_data < quorum.voters.len())
        && !copy_map::uncopied(cx, roster, cut, Presence::Up).is_empty()
}

impl Superseded {
    /// Takes in the `stored` cut if the `later` one has superseded it. Whether it did.
    pub fn judge(&mut self, cx: &Context, stored: &Cut, later: &Cut) -> bool {
        let is_superseded = is_superseded(stored, later, &cx.floor().pledge.prepared_floor);
        if is_superseded {
            Arc::make_mut(self.0.get_or_insert_default()).join(stored);
        }
        is_superseded
    }

    pub fn covers(&self, stored: &Cut) -> bool {
        self.0.as_ref().is_some_and(|cut| cut.covers(stored))
    }

    pub fn contains(&self, position: Position) -> bool {
        self.0.as_ref().is_some_and(|cut| cut.contains(position))
    }

    pub fn cut(&self) -> Option<Arc<Cut>> {
        self.0.clone()
    }

    /// How many bytes of theirs are on the site's disks, and not yet in `cut`.
    pub fn unrecovered(&self, roster: &Roster, cut: &Cut) -> u64 {
        let Some(superseded) = &self.0 else { return 0 };
        let written = status::written(roster, cut).into_iter();
        written.map(|(lane, end)| end.min(superseded.upto(lane)).saturating_sub(cut.upto(lane))).sum()
    }
}
