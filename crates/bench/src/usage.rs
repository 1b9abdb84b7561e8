//! What processes cost, from /proc.

use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::handoff::{ACK_P99_MS, Ends, Tally};
use crate::{Latency, rounded};

/// A machine is sound, and one of its seconds calm, if its host takes less than this much of a core.
const CALM: f64 = 0.25;

/// The cost of one run's timed window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub generator_cpu_s: f64,
    pub server_cpu_s: f64,
    pub wan_cpu_s: f64,
    /// The highest resident size of any one server.
    pub server_rss: u64,
    pub generator_rss: u64,
    pub machines: Vec<Machine>,
    /// The acknowledgements of the sound machines, and those of every machine's calm seconds.
    pub sound: Latency,
    pub calm: Latency,
}

/// Where one machine's processors went during the window, in percent of one, and how its writers fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub part: u32,
    pub servers: f64,
    /// The writers and readers.
    pub generators: f64,
    /// The kernel's own threads, and all other programs.
    pub rest: f64,
    /// Taken by the host of a virtual machine.
    pub stolen: f64,
    pub idle: f64,
    pub switches_per_s: f64,
    pub acks: u64,
    /// Those that took longer than a fresh run's p99 may.
    pub slow_acks: u64,
    pub ack_p99_ms: f64,
    /// Of its own writes.
    pub visible_p99_ms: f64,
    /// When its writers had their last acknowledgement, in seconds from the window's start.
    pub written_s: f64,
    pub ends: Ends,
}

/// What the kernel counts for the whole machine.
pub struct Whole {
    cores: f64,
    seconds: f64,
    idle_s: f64,
    stolen_s: f64,
    switches: f64,
    /// What was stolen in each second.
    thefts_s: Vec<f64>,
}

impl Whole {
    /// From the clock's start until `end`.
    pub async fn measure(clock: Clock, end: Duration) -> Result<Self> {
        let read = async |time| {
            clock.until(time).await;
            Self::read(clock).context("cannot read /proc/stat")
        };
        let first = read(Duration::ZERO).await?;
        let mut totals = vec![first.stolen_s];
        for second in 1..end.as_secs() {
            totals.push(read(Duration::from_secs(second)).await?.stolen_s);
        }
        let last = read(end).await?;
        totals.push(last.stolen_s);
        Ok(Self {
            cores: last.cores,
            seconds: last.seconds - first.seconds,
            idle_s: last.idle_s - first.idle_s,
            stolen_s: last.stolen_s - first.stolen_s,
            switches: last.switches - first.switches,
            thefts_s: totals.windows(2).map(|pair| pair[1] - pair[0]).collect(),
        })
    }

    fn read(clock: Clock) -> Option<Self> {
        let stat = fs::read_to_string("/proc/stat").ok()?;
        let field = |name, number| {
            stat.lines()
                .find(|line| line.starts_with(name))?
                .split_whitespace()
                .nth(number)?
                .parse::<f64>()
                .ok()
        };
        let seconds = |number| Some(field("cpu ", number)? / rustix::param::clock_ticks_per_second() as f64);
        Some(Self {
            cores: stat.lines().skip(1).take_while(|line| line.starts_with("cpu")).count() as f64,
            seconds: clock.now().as_secs_f64(),
            // Idle time is measured, while busy time is only sampled at ticks.
            idle_s: seconds(4)? + seconds(5)?,
            stolen_s: seconds(8)?,
            switches: field("ctxt ", 1)?,
            thefts_s: Vec::new(),
        })
    }
}

impl Usage {
    /// Watches this process, `servers` and `wan` from the clock's start until `end`.
    pub async fn measure(clock: Clock, end: Duration, servers: &[u32], wan: Option<u32>) -> Self {
        clock.until(Duration::ZERO).await;
        let mut groups = [&[std::process::id()], servers, wan.as_slice()]
            .map(|pids| pids.iter().map(|&pid| Meter::new(pid)).collect::<Vec<_>>());
        while clock.now() < end {
            clock.until(end.min(clock.now() + Duration::from_millis(500))).await;
            groups.iter_mut().flatten().for_each(Meter::update);
        }
        let cpu = |group: &[Meter]| group.iter().fold(0.0, |sum, meter| sum + meter.last_s - meter.first_s);
        let rss = |group: &[Meter]| group.iter().map(|meter| meter.rss).max().unwrap_or(0);
        let [generator, servers, wan] = &groups;
        Self {
            generator_cpu_s: cpu(generator),
            server_cpu_s: cpu(servers),
            wan_cpu_s: cpu(wan),
            server_rss: rss(servers),
            generator_rss: rss(generator),
            ..Self::default()
        }
    }

    /// Accounts for the whole of the machine where these processes ran.
    pub(crate) fn on_machine(mut self, part: u32, whole: Whole, tally: &Tally) -> Self {
        let acks = &tally.ack.all;
        if whole.stolen_s < CALM * whole.seconds {
            self.sound.add(acks);
        }
        // What is acknowledged after the window counts with its last second.
        let theft = |second| whole.thefts_s.get(second).or(whole.thefts_s.last());
        self.calm.add(&tally.ack.during(|second| theft(second).is_some_and(|&it| it < CALM)));
        let percent = |cpu_s: f64| rounded(100.0 * cpu_s / whole.seconds);
        let known_s = self.server_cpu_s + self.generator_cpu_s + whole.idle_s + whole.stolen_s;
        self.machines.push(Machine {
            part,
            servers: percent(self.server_cpu_s),
            generators: percent(self.generator_cpu_s),
            rest: percent((whole.cores * whole.seconds - known_s).max(0.0)),
            stolen: percent(whole.stolen_s),
            idle: percent(whole.idle_s),
            switches_per_s: (whole.switches / whole.seconds).round(),
            acks: acks.count(),
            slow_acks: acks.count_over(ACK_P99_MS),
            ack_p99_ms: acks.ms(0.99),
            visible_p99_ms: tally.visible.all.ms(0.99),
            written_s: tally.last_ack.as_secs_f64(),
            ends: tally.ends,
        });
        self
    }

    pub fn add(&mut self, other: &Self) {
        self.generator_cpu_s += other.generator_cpu_s;
        self.server_cpu_s += other.server_cpu_s;
        self.wan_cpu_s += other.wan_cpu_s;
        self.server_rss = self.server_rss.max(other.server_rss);
        self.generator_rss = self.generator_rss.max(other.generator_rss);
        self.machines.extend_from_slice(&other.machines);
        self.sound.add(&other.sound);
        self.calm.add(&other.calm);
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { servers, generators, rest, stolen, idle, switches_per_s, .. } = self;
        write!(f, "servers {servers:.0}%, generators {generators:.0}%, the rest {rest:.0}%, ")?;
        write!(f, "stolen {stolen:.0}%, idle {idle:.0}%; {switches_per_s} task switches a second")
    }
}

/// Keeps its last reading of a process that has gone.
struct Meter {
    pid: u32,
    first_s: f64,
    last_s: f64,
    rss: u64,
}

impl Meter {
    fn new(pid: u32) -> Self {
        let (cpu_s, rss) = sample(pid).unwrap_or_default();
        Self { pid, first_s: cpu_s, last_s: cpu_s, rss }
    }

    fn update(&mut self) {
        if let Some((cpu_s, rss)) = sample(self.pid) {
            (self.last_s, self.rss) = (cpu_s, self.rss.max(rss));
        }
    }
}

/// A process's CPU seconds so far, user and system, and its resident bytes.
pub fn sample(pid: u32) -> Option<(f64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Fields are numbered as in proc(5), where the name in brackets is the second.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_s = (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_s, field(24)? * rustix::param::page_size() as u64))
}

/// The bytes so far that a process has had read from the disk, and written to it.
pub fn disk_bytes(pid: u32) -> Option<[u64; 2]> {
    let io = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    let field = |name| io.lines().find_map(|line| line.strip_prefix(name))?.parse().ok();
    Some([field("read_bytes: ")?, field("write_bytes: ")?])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine whose one write in each of two seconds took 10 and 100 ms.
    fn machine(thefts_s: [f64; 2]) -> Usage {
        let mut tally = Tally::default();
        for (second, ms) in [(0, 10), (1, 100)] {
            tally.ack.record(Duration::from_secs(second), Duration::from_millis(ms), Duration::ZERO);
        }
        let (stolen_s, thefts_s) = (thefts_s.iter().sum(), thefts_s.into());
        let whole = Whole { cores: 4.0, seconds: 2.0, idle_s: 0.0, stolen_s, switches: 0.0, thefts_s };
        Usage::default().on_machine(0, whole, &tally)
    }

    #[test]
    fn sound_machines_and_calm_seconds_are_those_that_lost_under_a_quarter_of_a_core() {
        let (mut sound, starved) = (machine([0.1, 0.3]), machine([0.2, 2.0]));
        assert_eq!((sound.sound.count(), starved.sound.count()), (2, 0));
        sound.add(&starved);
        assert_eq!((sound.sound.count(), sound.calm.count()), (2, 2));
        assert!(sound.sound.ms(1.0) >= 100.0 && sound.calm.ms(1.0) < 11.0);
    }
}
