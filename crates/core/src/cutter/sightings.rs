//! How late the other sites' writes in the cutter's cut may be.

use std::sync::Arc;

use plait_model::history::seen::Seen;
use plait_model::{Cut, Offset};
use plait_protocol::wire::round::Offer;

use crate::state::context::Context;

pub struct Sightings {
    seen: Seen,
    /// That covers this cut.
    through: Arc<Cut>,
}

impl Sightings {
    pub fn new(cx: &Context) -> Self {
        Self { seen: cx.floor().seen.clone(), through: cx.cuts().known.clone() }
    }

    /// Nothing is known while the site lacks a part of what it has `published`, since its sessions may have seen that.
    pub fn seen(&self, published: &Cut) -> Seen {
        if published.is_within(|lane| self.through.upto(lane)) { self.seen.clone() } else { Seen::default() }
    }

    /// The `offers` have taken `base` to `cut`. What the base has from elsewhere, as from another site, comes without times.
    pub fn note(&mut self, cx: &Context, base: &Cut, offers: &[(&Offer, Offset)], cut: &Arc<Cut>) {
        cx.topology().sites.iter().for_each(|site| self.seen.extend_to(site.id, base.time));
        base.lanes.differing(&self.through.lanes).for_each(|(&lane, _)| self.seen.note(lane, base.time));
        offers.iter().for_each(|(offer, _)| self.seen.note(offer.lane, offer.time));
        self.through = cut.clone();
    }
}
