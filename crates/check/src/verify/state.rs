//! Whether the state that one read showed includes a given set of writes.

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::catalog::{Catalog, Id, Slot, Who, sightings};
use super::clock::Clock;
use super::order::Order;
use crate::Rule;
use crate::history::{File, Micros, Read, Via};

/// One read, with its stamps resolved to the writes that set each slot.
pub struct State {
    pub who: Who,
    pub at: Micros,
    pub via: Via,
    slots: Vec<Slot>,
    /// One write for each slot, apart from logs.
    shown: FxHashMap<Slot, Vec<Id>>,
    /// The writes that it may lack, since no copy of them need be left.
    pub spared: Rc<FxHashSet<Id>>,
}

pub enum Flaw {
    /// The slot does not reflect this write.
    Lacks(Slot, Id),
    Other(Rule, String),
}

impl State {
    pub fn new(catalog: &Catalog, who: Who, at: Micros, read: &Read) -> Result<Self, String> {
        let mut shown = FxHashMap::<_, Vec<_>>::default();
        for (slot, stamp, _) in sightings(read) {
            let setter = catalog.setter(slot, stamp).ok_or_else(|| match catalog.id(stamp) {
                Some(id) => format!("{slot:?} shows {}, which nothing put there", catalog.describe(id)),
                None => format!("{slot:?} shows write {stamp:?}, which is in none of the records"),
            })?;
            shown.entry(slot).or_default().push(setter);
        }
        Ok(Self {
            who,
            at,
            via: read.via,
            slots: catalog.slots_in(&read.scope),
            shown,
            spared: Rc::default(),
        })
    }

    pub fn writes(&self) -> impl Iterator<Item = Id> {
        self.shown.values().flatten().copied()
    }

    pub fn describe(&self, catalog: &Catalog, slot: Slot) -> String {
        match (slot.0, self.shown.get(&slot)) {
            (_, None) => format!("{slot:?} is absent"),
            (File::Log(_), Some(ids)) => format!("{:?} has {} appends", slot.0, ids.len()),
            (_, Some(ids)) => format!("{slot:?} shows {}", catalog.describe(ids[0])),
        }
    }

    /// Whether a write can have been sent before this read returned.
    fn may_know(&self, catalog: &Catalog, id: Id) -> bool {
        let machine = |who: Who| &catalog.actors[who].session.place.machine;
        let write = &catalog.writes[id];
        write.logged <= self.at || machine(write.who) != machine(self.who)
    }

    /// The deletes and renames that the read saw as absences, where only one can be the cause.
    pub fn absences(&self, catalog: &Catalog, bound: &Clock) -> Vec<Id> {
        let absent = self.slots.iter().filter(|slot| !self.shown.contains_key(slot));
        let cause = |slot: &Slot| match catalog.slots[slot].erasers[..] {
            [only] if self.may_know(catalog, only) => {
                self.latest(catalog, *slot, bound).any(|id| !catalog.writes[id].clears()).then_some(only)
            }
            _ => None,
        };
        absent.filter_map(cause).collect()
    }

    /// Checks every slot against `bound`, and tells `order` what the read says about concurrent writes.
    pub fn flaws(&self, catalog: &Catalog, order: &mut Order, bound: &Clock) -> Vec<Flaw> {
        let check = |slot: &Slot| match (slot.0, self.shown.get(slot)) {
            (File::Log(_), ids) => self.check_log(catalog, order, *slot, ids.map_or(&[], |ids| ids), bound),
            (_, Some(ids)) => self.check_value(catalog, order, *slot, ids[0], bound),
            (_, None) => self.check_absence(catalog, order, *slot, bound),
        };
        self.slots.iter().filter_map(check).collect()
    }

    fn check_log(
        &self,
        catalog: &Catalog,
        order: &mut Order,
        slot: Slot,
        ids: &[Id],
        bound: &Clock,
    ) -> Option<Flaw> {
        let mut last = FxHashMap::default();
        for &id in ids {
            if let Some(previous) = last.insert(catalog.writes[id].who, id).filter(|previous| *previous >= id)
            {
                let rule = if self.via == Via::Follow { Rule::Follow } else { Rule::Appends };
                let text =
                    format!("{:?} has {} after {}", slot.0, catalog.describe(id), catalog.describe(previous));
                return Some(Flaw::Other(rule, text));
            }
        }
        // A follow gives a late append when it arrives, wherever it lands in the file.
        if self.via != Via::Follow {
            for pair in ids.windows(2) {
                order.require(catalog, pair[0], pair[1], (self.who, self.at));
            }
        }
        let is_due = |id: &&Id| self.counts(catalog, **id) && catalog.writes[**id].is_in(bound);
        let due = || catalog.slots[&slot].by_session.iter().flatten().filter(is_due);
        if self.spared.is_empty() && due().count() == ids.len() {
            return None;
        }
        let present: FxHashSet<_> = ids.iter().collect();
        due().find(|id| !present.contains(id)).map(|id| Flaw::Lacks(slot, *id))
    }

    fn check_value(
        &self,
        catalog: &Catalog,
        order: &mut Order,
        slot: Slot,
        value: Id,
        bound: &Clock,
    ) -> Option<Flaw> {
        for other in self.latest(catalog, slot, bound).filter(|other| *other != value) {
            if order.precedes(catalog, value, other) {
                return Some(Flaw::Lacks(slot, other));
            }
            if catalog.writes[value]
                .mtime
                .zip(catalog.writes[other].mtime)
                .is_some_and(|(won, lost)| won < lost)
            {
                return Some(Flaw::Lacks(slot, other));
            }
            order.require(catalog, other, value, (self.who, self.at));
        }
        let took_it_away = |id: &&Id| {
            let write = &catalog.writes[**id];
            write.op.relocates()
                && self.counts(catalog, **id)
                && write.is_in(bound)
                && order.precedes(catalog, value, **id)
        };
        catalog.slots[&slot].erasers.iter().find(took_it_away).map(|id| Flaw::Lacks(slot, *id))
    }

    fn check_absence(&self, catalog: &Catalog, order: &mut Order, slot: Slot, bound: &Clock) -> Option<Flaw> {
        let sets: Vec<_> =
            self.latest(catalog, slot, bound).filter(|id| !catalog.writes[*id].clears()).collect();
        let newest = *sets.iter().max_by_key(|id| catalog.writes[**id].mtime)?;
        let explains = |eraser: &Id| {
            // A rename leaves in place whatever came after the value that it moved.
            let erased_up_to = catalog.writes[*eraser].moved.unwrap_or(*eraser);
            self.may_know(catalog, *eraser)
                && !sets.iter().any(|set| order.precedes(catalog, erased_up_to, *set))
        };
        match catalog.slots[&slot].erasers.iter().copied().filter(explains).take(2).collect::<Vec<_>>()[..] {
            [] => return Some(Flaw::Lacks(slot, newest)),
            [only] if catalog.writes[only].clears() => {
                sets.iter().for_each(|set| order.require(catalog, *set, only, (self.who, self.at)));
            }
            _ => {}
        }
        None
    }

    fn counts(&self, catalog: &Catalog, id: Id) -> bool {
        catalog.writes[id].took_effect && !self.spared.contains(&id)
    }

    /// Each session's last write to the slot that is within `bound` and is known to have taken effect.
    fn latest(&self, catalog: &Catalog, slot: Slot, bound: &Clock) -> impl Iterator<Item = Id> {
        catalog.slots[&slot].by_session.iter().filter_map(|ids| {
            let within = ids.partition_point(|id| catalog.writes[*id].is_in(bound));
            ids[..within].iter().copied().rfind(|id| self.counts(catalog, *id))
        })
    }
}
