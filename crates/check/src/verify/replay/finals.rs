//! The final states must be equal, and include all that was promised to last.

use std::rc::Rc;

use rustc_hash::FxHashSet;

use super::Replay;
use crate::Rule;
use crate::history::{Micros, Read, Scope, Via};
use crate::verify::catalog::Id;
use crate::verify::clock::Clock;

static NOTHING: Read = Read { via: Via::Final, scope: Scope::Round, files: Vec::new() };

impl Replay<'_> {
    /// What every final state must include, by the promise that says so.
    fn lasting(&self, destroyed: &[String]) -> [(Rule, Clock); 3] {
        let (mut flushed, mut durable, mut prefixes) = (self.empty(), self.empty(), self.empty());
        for (who, (actor, owed)) in self.catalog.actors.iter().zip(&self.owed).enumerate() {
            let (Some(owed), session) = (owed, actor.session) else { continue };
            let include = |clock: &mut Clock, seq: Option<u32>| {
                if let Some(id) = seq.and_then(|seq| self.catalog.last_acked(who, seq)) {
                    self.order.include(&self.catalog, clock, id);
                }
            };
            include(&mut flushed, session.flushes.last().map(|(seq, ..)| *seq));
            include(&mut prefixes, self.history.survivors.get(&actor.writer).map(|seq| seq - 1));
            durable.join(&owed.shipped);
            if destroyed.contains(&session.place.site) {
                continue;
            }
            if session.is_early && !destroyed.is_empty() {
                // It may have read what only the lost site held, unless it was told that this has arrived.
                include(&mut durable, session.published.last().map(|(_, seq)| *seq));
            } else {
                durable.join(&owed.past);
            }
        }
        flushed.join(&self.site_flushed(|_, _| true));
        [(Rule::Flushed, flushed), (Rule::Durable, durable), (Rule::Causal, prefixes)]
    }

    /// What the flushes of whole sites cover, as far as `counts` takes their beginnings and ends. Each covers the
    /// writes of this round, even if its session took no part in it.
    fn site_flushed(&self, counts: impl Fn(Micros, Micros) -> bool) -> Clock {
        let mut clock = self.empty();
        for session in self.history.sessions.values() {
            if let Some(&(since, returned)) =
                session.site_flushes.iter().rfind(|(from, to)| counts(*from, *to))
            {
                let all = self.gathered(&session.place, since, returned);
                all.into_iter().for_each(|id| self.order.include(&self.catalog, &mut clock, id));
            }
        }
        clock
    }

    /// The writes that a restore may have cost: those that it endangered, unless a copy was safe elsewhere.
    fn perishable(&self) -> FxHashSet<Id> {
        let Some(restore) = &self.history.restore else { return FxHashSet::default() };
        let mut safe = self.site_flushed(|since, returned| restore.spares_flush(since, returned));
        for (who, (actor, owed)) in self.catalog.actors.iter().zip(&self.owed).enumerate() {
            owed.iter().for_each(|owed| safe.join(&owed.witnessed));
            let flush = actor.session.flushes.iter().rfind(|(_, sent, at)| restore.spares_flush(*sent, *at));
            if let Some(id) = flush.and_then(|(seq, ..)| self.catalog.last_acked(who, *seq)) {
                self.order.include(&self.catalog, &mut safe, id);
            }
        }
        self.endangered.iter().copied().filter(|id| !self.catalog.writes[*id].is_in(&safe)).collect()
    }

    pub fn check_finals(&mut self, destroyed: &[String]) {
        let actors = self.catalog.actors.iter().enumerate();
        let readers: Vec<_> = actors
            .filter(|(_, actor)| !destroyed.contains(&actor.session.place.site))
            .filter_map(|(who, actor)| {
                let unlisted = actor.session.is_finished.then_some((Micros::MAX, &NOTHING));
                self.finals.get(&who).copied().or(unlisted).map(|(at, read)| (who, at, read))
            })
            .collect();
        let (promises, perishable) = (self.lasting(destroyed), Rc::new(self.perishable()));
        self.report.tally("History", "writes that a restore may have cost", perishable.len() as u64);
        for &(who, at, read) in &readers {
            self.compare(Rule::Converge, readers[0], (who, at, read));
            let Some(mut state) = self.state(who, at, read) else { continue };
            state.spared = Rc::clone(&perishable);
            let Ok(mut bound) = self.closure(self.empty(), state.writes()) else { continue };
            for (rule, clock) in &promises {
                let covered =
                    self.catalog.writes.iter().filter(|write| write.took_effect && write.is_in(clock));
                self.report.count_many(*rule, covered.count());
                bound.join(clock);
            }
            self.judge(&state, read, &bound, &promises, None);
        }
    }
}
