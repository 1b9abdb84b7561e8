//! A session stays in one zone. What it has waited for in others, it only passes on.

use plait_model::Position;
use plait_model::topology::{Departure, ZoneId};

use super::{Past, Session};
use crate::wire::client::ZoneChoice;

impl Past {
    /// For a session that looks at this zone, wherever its container belongs.
    pub fn in_zone(zone: ZoneId) -> Self {
        Self::with_choice(ZoneChoice::Named(zone))
    }

    pub fn in_old_copies(departure: Departure) -> Self {
        Self::with_choice(ZoneChoice::Left(departure))
    }

    pub fn with_choice(choice: ZoneChoice) -> Self {
        let mut past = Self::default();
        past.zone = choice;
        past
    }

    /// What a session that carries on from it asks for. The container may have been placed since.
    pub(super) fn opening_zone(&self) -> ZoneChoice {
        match self.zone {
            ZoneChoice::Since(zone) if !zone.is_placed() => ZoneChoice::Any,
            choice => choice,
        }
    }

    pub(super) fn enter(&mut self, zone: ZoneId) {
        match self.zone {
            ZoneChoice::Named(_) | ZoneChoice::Left(_) => return,
            // Only a container that is unwritten gets placed, so there was nothing to see.
            ZoneChoice::Since(earlier) if earlier != zone => {
                let earlier = std::mem::take(self);
                self.observe(earlier.time());
                (self.foreign, self.early) = (earlier.foreign, earlier.early.map(|_| Default::default()));
            }
            _ => {}
        }
        self.zone = ZoneChoice::Since(zone);
    }
}

impl<W> Session<W> {
    pub fn zone(&self) -> ZoneId {
        match self.past.zone {
            ZoneChoice::Any => ZoneId::DEFAULT,
            // Nothing there means anything to another site.
            ZoneChoice::Left(_) => ZoneId::EMPTY,
            ZoneChoice::Since(zone) | ZoneChoice::Named(zone) => zone,
        }
    }

    /// Whose old copies it is on, if any.
    pub fn departure(&self) -> Option<Departure> {
        if let ZoneChoice::Left(departure) = self.past.zone { Some(departure) } else { None }
    }

    /// Makes later tokens name a position in another zone, in the place of those that it `covers`.
    pub fn pass_on(&mut self, zone: ZoneId, position: Position, covers: &[Position]) {
        let foreign = &mut self.past.foreign;
        foreign.retain(|(_, old)| !covers.contains(old));
        match foreign.iter_mut().find(|(_, old)| old.same_log(&position)) {
            Some((_, old)) => old.end = old.end.max(position.end),
            None => foreign.push((zone, position)),
        }
    }
}
