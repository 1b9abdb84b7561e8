//! What the verifier found.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::Rule;
use crate::history::{Micros, Wait};

const EXPLAINED_PER_RULE: usize = 5;
/// The precision of gaps.
const TICK: Micros = 50_000;

/// A site as seen from one machine, within which times can be compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub site: String,
    pub machine: String,
}

/// When something happened, to the nearest tick.
#[derive(Default)]
pub(super) struct Ticks(BTreeSet<Micros>);

impl Ticks {
    pub fn mark(&mut self, at: Micros) {
        self.0.insert(at / TICK * TICK);
    }

    pub fn any_within(&self, from: Micros, to: Micros) -> bool {
        self.0.range(from..).next().is_some_and(|tick| tick + TICK <= to)
    }

    fn longest_gap(&self) -> Micros {
        self.0.iter().zip(self.0.iter().skip(1)).map(|(a, b)| b - a).max().unwrap_or(0)
    }
}

#[derive(Default)]
struct Findings {
    checked: u64,
    violations: u64,
    explanations: Vec<String>,
}

#[derive(Default)]
pub struct Report {
    rules: BTreeMap<Rule, Findings>,
    /// Counts by heading and name.
    tallies: BTreeMap<(&'static str, String), u64>,
    pub(super) acks: BTreeMap<Place, Ticks>,
    pub(super) reads: BTreeMap<Place, Ticks>,
    pub(super) waits: BTreeMap<Wait, Vec<Micros>>,
    /// How long the slow calls took that no fault explains, apart from the machine's own stalls.
    pub(super) slow: BTreeMap<String, Vec<Micros>>,
    /// For a reading and a writing place: at each tick, when the newest write that was shown had been sent.
    sightings: BTreeMap<(Place, Place), BTreeMap<Micros, Micros>>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.broken().is_empty()
    }

    pub fn broken(&self) -> Vec<Rule> {
        self.rules.iter().filter(|(_, findings)| findings.violations > 0).map(|(rule, _)| *rule).collect()
    }

    /// How many operations the rule was applied to.
    pub fn checked(&self, rule: Rule) -> u64 {
        self.rules.get(&rule).map_or(0, |findings| findings.checked)
    }

    pub(super) fn count(&mut self, rule: Rule) {
        self.count_many(rule, 1);
    }

    pub(super) fn count_many(&mut self, rule: Rule, operations: usize) {
        self.rules.entry(rule).or_default().checked += operations as u64;
    }

    pub(super) fn violate(&mut self, rule: Rule, explain: impl FnOnce() -> String) {
        let findings = self.rules.entry(rule).or_default();
        findings.violations += 1;
        if findings.explanations.len() < EXPLAINED_PER_RULE {
            findings.explanations.push(explain());
        }
    }

    pub(crate) fn tally(&mut self, heading: &'static str, name: impl Into<String>, count: u64) {
        *self.tallies.entry((heading, name.into())).or_default() += count;
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (rule, theirs) in other.rules {
            let ours = self.rules.entry(rule).or_default();
            ours.checked += theirs.checked;
            ours.violations += theirs.violations;
            ours.explanations.extend(theirs.explanations);
            ours.explanations.truncate(EXPLAINED_PER_RULE);
        }
        for ((heading, name), count) in other.tallies {
            self.tally(heading, name, count);
        }
        for (ours, theirs) in [(&mut self.acks, other.acks), (&mut self.reads, other.reads)] {
            theirs.into_iter().for_each(|(place, ticks)| ours.entry(place).or_default().0.extend(ticks.0));
        }
        for (wait, times) in other.waits {
            self.waits.entry(wait).or_default().extend(times);
        }
        for (places, sightings) in other.sightings {
            self.sight(places, sightings);
        }
    }

    /// Notes when the first place read writes of the second, and when those had been sent.
    pub(super) fn sight(
        &mut self,
        places: (Place, Place),
        times: impl IntoIterator<Item = (Micros, Micros)>,
    ) {
        let sightings = self.sightings.entry(places).or_default();
        for (at, sent) in times {
            let newest = sightings.entry(at / TICK * TICK).or_default();
            *newest = sent.max(*newest);
        }
    }

    /// The longest at any machine, by name.
    fn gaps(&self) -> BTreeMap<String, Micros> {
        let acks =
            self.acks.iter().map(|(place, ticks)| (format!("acknowledgements at {}", place.site), ticks));
        let reads = self.reads.iter().map(|(place, ticks)| (format!("reads at {}", place.site), ticks));
        let mut news = BTreeMap::<_, Ticks>::new();
        for ((place, from), sightings) in &self.sightings {
            let (ticks, mut newest) = (news.entry((place, &from.site)).or_default(), 0);
            for (at, sent) in sightings {
                if *sent > newest {
                    newest = *sent;
                    ticks.mark(*at);
                }
            }
        }
        let arrivals = news
            .iter()
            .map(|((place, from), ticks)| (format!("new data from {from} at {}", place.site), ticks));
        let mut gaps = BTreeMap::<_, Micros>::new();
        for (name, ticks) in acks.chain(reads).chain(arrivals) {
            let gap = gaps.entry(name).or_default();
            *gap = ticks.longest_gap().max(*gap);
        }
        gaps
    }
}

fn write_times(f: &mut fmt::Formatter<'_>, name: &str, times: &[Micros]) -> fmt::Result {
    let mut times = times.to_vec();
    times.sort_unstable();
    let [median, worst] = [times.len() / 2, times.len() - 1].map(|rank| times[rank] as f64 / 1e6);
    writeln!(f, "  {:<32}{:>12}{median:>10.2} s{worst:>10.2} s", name.escape_debug().to_string(), times.len())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut last_heading = "";
        for ((heading, name), count) in &self.tallies {
            if std::mem::replace(&mut last_heading, heading) != *heading {
                writeln!(f, "{heading}")?;
            }
            writeln!(f, "  {:<44}{count:>12}", name.escape_debug().to_string())?;
        }
        writeln!(f, "Longest gaps")?;
        for (name, gap) in self.gaps() {
            writeln!(f, "  {name:<44}{:>10.2} s", gap as f64 / 1e6)?;
        }
        if !self.waits.is_empty() {
            writeln!(f, "{:<34}{:>12}{:>12}{:>12}", "Waits", "count", "median", "worst")?;
        }
        for (wait, times) in &self.waits {
            let name = match wait {
                Wait::HandOff => "hand-off during a fault",
                Wait::Recovery => "whole again after a fault",
            };
            write_times(f, name, times)?;
        }
        if !self.slow.is_empty() {
            writeln!(
                f,
                "{:<34}{:>12}{:>12}{:>12}",
                "Slow calls at a sound site", "count", "median", "worst"
            )?;
        }
        for (call, times) in &self.slow {
            write_times(f, call, times)?;
        }
        writeln!(f, "{:<34}{:>12}{:>12}", "Rules", "checked", "violations")?;
        for (rule, _) in Rule::ALL {
            let violations = self.rules.get(&rule).map_or(0, |findings| findings.violations);
            writeln!(f, "  {rule:<32}{:>12}{violations:>12}", self.checked(rule))?;
        }
        for (rule, findings) in &self.rules {
            for explanation in &findings.explanations {
                writeln!(f, "\nViolation of {rule}: {explanation}")?;
            }
        }
        match self.rules.values().map(|findings| findings.violations).sum::<u64>() {
            0 => writeln!(f, "\nPASSED"),
            violations => writeln!(f, "\nFAILED: {violations} violations"),
        }
    }
}
