//! What a part measured, in a form that adds up, and the file that carries it off its machine.

use std::fmt::Display;
use std::fs;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use super::stages::Stages;
use crate::Latency;
use crate::usage::{Usage, Whole};

const MAGIC: &[u8] = b"plait handoff result 4\n";

/// How long writes waited for something, overall and second by second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    pub all: Latency,
    /// By the second in which the write was acknowledged.
    pub seconds: Vec<Second>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    pub waits: Latency,
    /// The longest that any writer had a write waiting and none completed.
    pub gap_ms: u32,
}

impl Default for Second {
    fn default() -> Self {
        Self { waits: Latency::coarse(), gap_ms: 0 }
    }
}

impl Waits {
    fn second(&mut self, second: usize) -> &mut Second {
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, Second::default);
        }
        &mut self.seconds[second]
    }

    pub fn record(&mut self, acked: Duration, wait: Duration, gap: Duration) {
        self.all.record(wait);
        let second = self.second(acked.as_secs() as usize);
        second.waits.record(wait);
        second.gap_ms = second.gap_ms.max(gap.as_millis() as u32);
    }

    /// The waits of those seconds that `counts` picks.
    pub fn during(&self, counts: impl Fn(usize) -> bool) -> Latency {
        let seconds = self.seconds.iter().enumerate().filter(|&(second, _)| counts(second));
        seconds.map(|(_, second)| second.waits.clone()).sum()
    }

    pub fn add(&mut self, other: &Self) {
        self.all.add(&other.all);
        for (index, other) in other.seconds.iter().enumerate() {
            let second = self.second(index);
            second.waits.add(&other.waits);
            second.gap_ms = second.gap_ms.max(other.gap_ms);
        }
    }
}

/// When a machine ended the phases that follow its writing, in seconds from the window's start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ends {
    /// The other sites' readers had the last of its sampled writes.
    pub shown_s: f64,
    /// Its readers had the last of the other sites' sampled writes.
    pub read_s: f64,
    pub check_began_s: f64,
    pub checked_s: f64,
}

impl Ends {
    fn add(&mut self, other: Self) {
        self.shown_s = self.shown_s.max(other.shown_s);
        self.read_s = self.read_s.max(other.read_s);
        self.check_began_s = self.check_began_s.max(other.check_began_s);
        self.checked_s = self.checked_s.max(other.checked_s);
    }
}

/// A count of mishaps, with the first few in words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mishaps {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Mishaps {
    const EXAMPLES: usize = 5;

    pub fn note(&mut self, count: u64, what: impl Display) {
        self.count += count;
        if count > 0 && self.examples.len() < Self::EXAMPLES {
            self.examples.push(format!("{what:#}"));
        }
    }

    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.examples.extend(other.examples.iter().take(Self::EXAMPLES - self.examples.len()).cloned());
    }
}

/// What the final check found at one site.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Found {
    /// Private files whose create was acknowledged.
    pub files: u64,
    /// Writes whose bytes were read and are right.
    pub verified: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub acked: u64,
    pub created: u64,
    pub bytes: u64,
    /// Writes that were due in the window, and that their writers were too far behind to send.
    pub unsent: u64,
    pub last_ack: Duration,
    pub ends: Ends,
    pub ack: Waits,
    pub visible: Waits,
    pub writers_sampled: u64,
    /// Outputs that were checked, at another site, against what their writer had read.
    pub dependencies_checked: u64,
    /// From the end of the window until the slowest site showed everything.
    pub drain: Duration,
    pub found: Vec<Found>,
    pub wrong: Mishaps,
    pub errors: Mishaps,
    pub usage: Usage,
    pub stages: Stages,
}

impl Tally {
    /// Makes this the tally of one machine, whose processes cost `usage`.
    pub fn on_machine(&mut self, part: u32, usage: Usage, whole: Whole) {
        self.usage = usage.on_machine(part, whole, self);
    }

    pub fn found_at(&mut self, site: usize) -> &mut Found {
        self.found.resize(self.found.len().max(site + 1), Found::default());
        &mut self.found[site]
    }

    pub fn add(&mut self, other: &Self) {
        self.acked += other.acked;
        self.created += other.created;
        self.bytes += other.bytes;
        self.unsent += other.unsent;
        self.last_ack = self.last_ack.max(other.last_ack);
        self.ends.add(other.ends);
        self.ack.add(&other.ack);
        self.visible.add(&other.visible);
        self.writers_sampled += other.writers_sampled;
        self.dependencies_checked += other.dependencies_checked;
        self.drain = self.drain.max(other.drain);
        for (site, other) in other.found.iter().enumerate() {
            self.found_at(site).files += other.files;
            self.found_at(site).verified += other.verified;
        }
        self.wrong.add(&other.wrong);
        self.errors.add(&other.errors);
        self.usage.add(&other.usage);
        self.stages.add(&other.stages);
    }
}

/// The results of some of a run's parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub plan: Plan,
    pub parts: Vec<u32>,
    pub processes: u32,
    pub tally: Tally,
}

impl Outcome {
    pub fn merge(outcomes: impl IntoIterator<Item = Result<Self>>) -> Result<Self> {
        let mut outcomes = outcomes.into_iter();
        let mut merged = outcomes.next().context("there are no results to merge")??;
        for other in outcomes {
            let other = other?;
            ensure!(other.plan == merged.plan, "the results come from different runs, or different options");
            ensure!(!other.parts.iter().any(|part| merged.parts.contains(part)), "a part is given twice");
            merged.parts.extend(other.parts);
            merged.processes += other.processes;
            merged.tally.add(&other.tally);
        }
        Ok(merged)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut packer = GzEncoder::new(MAGIC.to_vec(), Compression::best());
        packer.write_all(&postcard::to_stdvec(self)?)?;
        fs::write(path, packer.finish()?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let (file, mut plain) = (fs::read(path)?, Vec::new());
            let packed = file.strip_prefix(MAGIC).context("it is not a result file of this version")?;
            GzDecoder::new(packed).read_to_end(&mut plain)?;
            anyhow::Ok(postcard::from_bytes(&plain)?)
        };
        load().with_context(|| format!("cannot read {}", path.display()))
    }
}
