//! Causality, and the one order of all writes that every read must agree with.

use rustc_hash::FxHashMap;

use super::catalog::{Catalog, Id, Who};
use super::clock::Clock;
use crate::history::Micros;

pub struct Order {
    /// What each write's session had written and seen before it, once the replay has got that far.
    pub pasts: Vec<Option<Clock>>,
    /// For each write, earlier ones from which all its causes follow.
    causes: Vec<Vec<Id>>,
    /// Pairs of concurrent writes, and a read that showed the first to come before the second.
    shown: FxHashMap<(Id, Id), (Who, Micros)>,
}

impl Order {
    pub fn new(writes: usize) -> Self {
        Self { pasts: vec![None; writes], causes: vec![Vec::new(); writes], shown: FxHashMap::default() }
    }

    /// Sets a write's past, which must include its session's previous write.
    pub fn place(&mut self, catalog: &Catalog, id: Id, past: Clock) {
        let previous = (catalog.writes[id].number > 1).then(|| self.pasts[id - 1].as_ref()).flatten();
        for (who, count) in past.counts.iter().enumerate() {
            if *count > previous.map_or(0, |previous| previous.counts[who]) {
                self.causes[id].push(catalog.actors[who].writes.start + *count as usize - 1);
            }
        }
        self.pasts[id] = Some(past);
    }

    /// Whether `cause` is known to be in the past of `effect`.
    pub fn precedes(&self, catalog: &Catalog, cause: Id, effect: Id) -> bool {
        self.pasts[effect].as_ref().is_some_and(|past| catalog.writes[cause].is_in(past))
    }

    /// Adds a write and its past to `clock`.
    pub fn include(&self, catalog: &Catalog, clock: &mut Clock, id: Id) {
        let write = &catalog.writes[id];
        if let Some(past) = self.pasts[id].as_ref().filter(|_| !write.is_in(clock)) {
            clock.join(past);
            clock.counts[write.who] = write.number;
            clock.mtime = clock.mtime.max(write.mtime);
        }
    }

    pub fn require(&mut self, catalog: &Catalog, earlier: Id, later: Id, read: (Who, Micros)) {
        if !self.precedes(catalog, earlier, later) {
            self.shown.entry((earlier, later)).or_insert(read);
        }
    }

    /// The pairs of concurrent writes that reads have put in order, the earlier first.
    pub fn shown(&self) -> impl Iterator<Item = (Id, Id)> {
        self.shown.keys().copied()
    }

    /// Explains why no one order fits, if so.
    pub fn contradiction(&self, catalog: &Catalog) -> Option<String> {
        let mut before = self.causes.clone();
        for (earlier, later) in self.shown.keys() {
            before[*later].push(*earlier);
        }
        let cycle = find_cycle(&before)?;
        let pairs = cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1));
        let lines = pairs.filter_map(|(earlier, later)| {
            let (who, at) = self.shown.get(&(earlier, later))?;
            let reader = catalog.describe_call(*who, *at);
            Some(format!("\n  {reader} put {} before {}", catalog.describe(earlier), catalog.describe(later)))
        });
        Some(format!(
            "no order fits these reads, where each later write is, or caused, the next earlier one:{}",
            lines.collect::<String>()
        ))
    }
}

/// Nodes of which each is listed in `before` of the next, and the last in that of the first.
fn find_cycle(before: &[Vec<Id>]) -> Option<Vec<Id>> {
    let (mut is_done, mut is_open) = (vec![false; before.len()], vec![false; before.len()]);
    for root in 0..before.len() {
        let mut path = vec![(root, before[root].iter())];
        while let Some((node, rest)) = path.last_mut() {
            is_open[*node] = true;
            match rest.find(|next| !is_done[**next]) {
                Some(&next) if is_open[next] => {
                    let start = path.iter().position(|(node, _)| *node == next)?;
                    return Some(path[start..].iter().rev().map(|(node, _)| *node).collect());
                }
                Some(&next) => path.push((next, before[next].iter())),
                None => {
                    is_done[*node] = true;
                    path.pop();
                }
            }
        }
    }
    None
}
