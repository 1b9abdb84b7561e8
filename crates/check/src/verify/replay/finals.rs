//! The final states must be equal, and include all that was promised to last.

use super::Replay;
use crate::Rule;
use crate::history::{Micros, Read, Scope, Via};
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
        [(Rule::Flushed, flushed), (Rule::Durable, durable), (Rule::Causal, prefixes)]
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
        let promises = self.lasting(destroyed);
        for &(who, at, read) in &readers {
            self.compare(Rule::Converge, readers[0], (who, at, read));
            let Some(state) = self.state(who, at, read) else { continue };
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
