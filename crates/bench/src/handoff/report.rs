//! The figures of a whole run, and whether it was fresh.

use std::fmt;

use serde::Serialize;

use super::outcome::{Outcome, Second, Tally, Waits};
use super::plan::{Load, Size};
use super::stages::Stage;
use crate::usage::Machine;
use crate::{Latency, rounded};

pub(crate) const ACK_P99_MS: f64 = 25.0;
const VISIBLE_P99_MS: f64 = 1000.0;
const VISIBLE_MAX_MS: f64 = 5000.0;
/// The least seconds, and percentage of the bytes checked, of a fresh run.
const ON_ONE_MACHINE: (u32, f64) = (30, 100.0);
const ON_MANY: (u32, f64) = (60, 1.0);

/// docs/benchmarks.md describes each field.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub fresh: bool,
    pub within_limits: bool,
    pub not_fresh_because: Vec<String>,
    pub acked_per_s: f64,
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
    pub ack_max_ms: f64,
    pub ack_gap_ms: u32,
    pub sound_machines: Share,
    pub calm_seconds: Share,
    pub first_minute: Minute,
    pub last_minute: Minute,
    pub visible_p50_ms: f64,
    pub visible_p99_ms: f64,
    pub visible_max_ms: f64,
    pub visible_gap_ms: u32,
    pub backlog_grows: bool,
    pub drain_s: f64,
    pub acked: u64,
    pub unsent: u64,
    pub files: u64,
    pub bytes: u64,
    pub verified: u64,
    pub wrong: u64,
    pub errors: u64,
    pub problems: Vec<String>,
    pub sampled: u64,
    pub sample_percent: f64,
    pub writers_sampled: u64,
    pub dependencies_checked: u64,
    pub server_cpu_s: f64,
    pub generator_cpu_s: f64,
    pub wan_cpu_s: f64,
    pub writes_per_server_cpu_s: Option<f64>,
    pub server_rss_mib: u64,
    pub generator_rss_mib: u64,
    pub wan_bytes_per_byte: Option<f64>,
    pub container: String,
    pub writers: u32,
    pub processes: u32,
    pub rate: u32,
    pub burst: u32,
    pub workflow: bool,
    pub size: Size,
    pub seconds: u32,
    pub stages: Vec<Stage>,
    /// The idlest first.
    pub machines: Vec<Machine>,
    pub timeline: Vec<Moment>,
}

/// Some of a run's acknowledgements.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Share {
    pub percent: f64,
    pub ack_p99_ms: f64,
}

impl Share {
    fn of(all: &Latency, some: &Latency) -> Self {
        let percent = ratio(100.0 * some.count() as f64, all.count() as f64).unwrap_or(0.0);
        Self { percent, ack_p99_ms: some.ms(0.99) }
    }
}

/// The writes that were acknowledged in one minute, or in one half of a run that is shorter than two.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Minute {
    pub ack_p99_ms: f64,
    pub visible_p99_ms: f64,
}

/// The writes that were acknowledged in one second.
#[derive(Clone, Debug, Serialize)]
pub struct Moment {
    pub second: usize,
    pub acks: u64,
    pub ack_p99_ms: f64,
    pub ack_gap_ms: u32,
    pub visible_p99_ms: f64,
    pub visible_gap_ms: u32,
}

impl Report {
    pub fn new(outcome: Outcome, wan_bytes: Option<u64>) -> Self {
        let Outcome { plan, parts, processes, mut tally } = outcome;
        let absent = u64::from(plan.parts()).saturating_sub(parts.len() as u64);
        tally.errors.note(absent, format_args!("{absent} parts gave no result"));
        for (index, site) in plan.sites.iter().enumerate() {
            let missing = tally.created.saturating_sub(tally.found_at(index).files);
            let mishaps = if tally.errors.count == 0 { &mut tally.wrong } else { &mut tally.errors };
            mishaps.note(missing, format_args!("{missing} files were not listed at {}", site.name));
        }
        tally.usage.machines.sort_by(|a, b| b.idle.total_cmp(&a.idle));
        let (Tally { ack, visible, usage, .. }, load) = (&tally, &plan.load);
        let longest_gap = |waits: &Waits| waits.seconds.iter().map(|second| second.gap_ms).max().unwrap_or(0);
        let minute = |counts: &dyn Fn(usize) -> bool| Minute {
            ack_p99_ms: ack.during(counts).ms(0.99),
            visible_p99_ms: visible.during(counts).ms(0.99),
        };
        let (seconds, length) = (load.seconds as usize, load.seconds.div_ceil(2).min(60) as usize);
        let mut report = Self {
            fresh: false,
            within_limits: false,
            not_fresh_because: Vec::new(),
            acked_per_s: rounded(tally.acked as f64 / plan.window().max(tally.last_ack).as_secs_f64()),
            ack_p50_ms: ack.all.ms(0.5),
            ack_p99_ms: ack.all.ms(0.99),
            ack_max_ms: ack.all.ms(1.0),
            ack_gap_ms: longest_gap(ack),
            sound_machines: Share::of(&ack.all, &usage.sound),
            calm_seconds: Share::of(&ack.all, &usage.calm),
            first_minute: minute(&|second| second < length),
            last_minute: minute(&|second| second >= seconds - length),
            visible_p50_ms: visible.all.ms(0.5),
            visible_p99_ms: visible.all.ms(0.99),
            visible_max_ms: visible.all.ms(1.0),
            visible_gap_ms: longest_gap(visible),
            backlog_grows: tally.unsent > 0
                || grows(ack, load.seconds, 5.0)
                || grows(visible, load.seconds, 50.0)
                || piles_up(visible, seconds),
            drain_s: rounded(tally.drain.as_secs_f64()),
            acked: tally.acked,
            unsent: tally.unsent,
            files: tally.created,
            bytes: tally.bytes,
            verified: tally.found.iter().map(|found| found.verified).min().unwrap_or(0),
            wrong: tally.wrong.count,
            errors: tally.errors.count,
            problems: [&tally.wrong.examples[..], &tally.errors.examples].concat(),
            sampled: visible.all.count(),
            sample_percent: rounded(plan.sample().percent()),
            writers_sampled: tally.writers_sampled,
            dependencies_checked: tally.dependencies_checked,
            server_cpu_s: rounded(usage.server_cpu_s),
            generator_cpu_s: rounded(usage.generator_cpu_s),
            wan_cpu_s: rounded(usage.wan_cpu_s),
            writes_per_server_cpu_s: ratio(tally.acked as f64, usage.server_cpu_s),
            server_rss_mib: usage.server_rss >> 20,
            generator_rss_mib: usage.generator_rss >> 20,
            wan_bytes_per_byte: wan_bytes.and_then(|bytes| ratio(bytes as f64, tally.bytes as f64)),
            container: plan.container(),
            writers: load.writers,
            processes,
            rate: load.rate,
            burst: load.burst,
            workflow: load.workflow,
            size: load.size,
            seconds: load.seconds,
            stages: tally.stages.list(&ack.all),
            machines: usage.machines.clone(),
            timeline: timeline(ack, visible),
        };
        report.not_fresh_because = report.shortfalls();
        report.within_limits = report.not_fresh_because.is_empty();
        report.not_fresh_because.extend(report.lacks_of_proof(load));
        report.fresh = report.not_fresh_because.is_empty();
        report
    }

    pub fn is_correct(&self) -> bool {
        self.wrong == 0 && self.errors == 0
    }

    /// Why the run would not be fresh however well it went.
    fn lacks_of_proof(&self, load: &Load) -> impl Iterator<Item = String> + use<> {
        let (seconds, percent) = if self.machines.len() > 1 { ON_MANY } else { ON_ONE_MACHINE };
        // A random sample may come out small, but not by half.
        let is_checked =
            load.verify >= percent && 200.0 * self.verified as f64 >= percent * self.acked as f64;
        let short = (self.seconds < seconds).then(|| format!("it was shorter than {seconds} s"));
        short.into_iter().chain((!is_checked).then(|| format!("less than {percent}% was verified")))
    }

    fn shortfalls(&self) -> Vec<String> {
        let limits = [
            ("ack_p99_ms", self.ack_p99_ms, ACK_P99_MS),
            ("visible_p99_ms", self.visible_p99_ms, VISIBLE_P99_MS),
            ("visible_max_ms", self.visible_max_ms, VISIBLE_MAX_MS),
        ];
        let flaws = [
            (self.backlog_grows, "a backlog grows"),
            (!self.is_correct(), "something was wrong or failed"),
            (self.sampled == 0, "no write was timed at another site"),
            (self.sample_percent < 1.0, "the readers sampled less than 1%"),
            (self.rate == 0, "the load was not paced"),
        ];
        let over = limits.into_iter().filter(|(_, value, limit)| value > limit);
        let flaws = flaws.into_iter().filter(|(present, _)| *present).map(|(_, flaw)| flaw.into());
        over.map(|(name, _, limit)| format!("{name} is over {limit}")).chain(flaws).collect()
    }
}

fn ratio(amount: f64, per: f64) -> Option<f64> {
    (per > 0.0).then(|| rounded(amount / per))
}

/// Whether the median wait of the last quarter is half as long again as that of the second, plus `slack_ms`.
fn grows(waits: &Waits, seconds: u32, slack_ms: f64) -> bool {
    let quarter = seconds as usize / 4;
    let median = |from: usize| {
        let mut sum = Latency::coarse();
        waits.seconds.iter().skip(from).take(quarter).for_each(|second| sum.add(&second.waits));
        sum.ms(0.5)
    };
    median(seconds as usize - quarter) > 1.5 * median(quarter) + slack_ms
}

/// Whether more writes still waited at the end than in the second quarter, by half and a quarter of a second's writes.
/// Their waits alone can hide that, since the last of them end sooner once the load has stopped.
fn piles_up(waits: &Waits, seconds: usize) -> bool {
    const STEPS: u32 = 100;
    let waiting_at = |time: usize| -> f64 {
        let share = |(second, Second { waits, .. }): (usize, &Second)| {
            let age_ms = 1000.0 * (time - second) as f64 - 500.0;
            let still_waits = |&step: &u32| waits.ms((f64::from(step) + 0.5) / f64::from(STEPS)) > age_ms;
            (0..STEPS).filter(still_waits).count() as f64 / f64::from(STEPS)
        };
        waits.seconds.iter().take(time).enumerate().map(share).sum()
    };
    waiting_at(seconds) > 1.5 * waiting_at((3 * seconds).div_ceil(8)) + 0.25
}

fn timeline(ack: &Waits, visible: &Waits) -> Vec<Moment> {
    let nothing = Second::default();
    let moment = |(second, ack): (usize, &Second)| {
        let visible = visible.seconds.get(second).unwrap_or(&nothing);
        Moment {
            second,
            acks: ack.waits.count(),
            ack_p99_ms: ack.waits.ms(0.99),
            ack_gap_ms: ack.gap_ms,
            visible_p99_ms: visible.waits.ms(0.99),
            visible_gap_ms: visible.gap_ms,
        }
    };
    ack.seconds.iter().enumerate().map(moment).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "second      acks   ack p99 ms   gap ms   visible p99 ms   gap ms")?;
        for Moment { second, acks, ack_p99_ms, ack_gap_ms, visible_p99_ms, visible_gap_ms } in &self.timeline
        {
            writeln!(
                f,
                "{second:6}{acks:10}{ack_p99_ms:13.1}{ack_gap_ms:9}{visible_p99_ms:17.0}{visible_gap_ms:9}"
            )?;
        }
        let Self { acked, acked_per_s, writers, processes, verified, wrong, errors, drain_s, .. } = self;
        writeln!(
            f,
            "\nwrites      {acked}, {acked_per_s:.0} a second; {writers} writers, {processes} process(es)"
        )?;
        let Self { ack_p50_ms: p50, ack_p99_ms: p99, ack_max_ms: worst, .. } = self;
        writeln!(f, "ack         p50 {p50:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms")?;
        for (name, Share { percent, ack_p99_ms }) in
            [("on sound machines", self.sound_machines), ("in calm seconds", self.calm_seconds)]
        {
            writeln!(f, "            p99 {ack_p99_ms:.1} ms {name}, which had {percent:.0}% of the writes")?;
        }
        let Self { visible_p50_ms: p50, visible_p99_ms: p99, visible_max_ms: worst, sampled, .. } = self;
        writeln!(
            f,
            "visible     p50 {p50:.0} ms, p99 {p99:.0} ms, worst {worst:.0} ms, of {sampled} sampled"
        )?;
        for (name, Minute { ack_p99_ms, visible_p99_ms }) in
            [("at first", self.first_minute), ("at last", self.last_minute)]
        {
            writeln!(f, "{name:12}ack p99 {ack_p99_ms:.1} ms, visible p99 {visible_p99_ms:.0} ms")?;
        }
        writeln!(
            f,
            "afterwards  drained in {drain_s:.2} s; {verified} verified, {wrong} wrong, {errors} errors"
        )?;
        let Self { server_cpu_s: servers, generator_cpu_s: generators, wan_cpu_s: wan, .. } = self;
        writeln!(
            f,
            "CPU         servers {servers:.1} s, generators {generators:.1} s, emulated WAN {wan:.1} s"
        )?;
        writeln!(
            f,
            "memory      server {} MiB, generator {} MiB",
            self.server_rss_mib, self.generator_rss_mib
        )?;
        if let Some(bytes) = self.wan_bytes_per_byte {
            writeln!(f, "WAN         {bytes:.2} bytes per byte written")?;
        }
        if let (Some(median), Some(busiest)) =
            (self.machines.get(self.machines.len() / 2), self.machines.last())
        {
            writeln!(f, "machine     {median}")?;
            if self.machines.len() > 1 {
                writeln!(f, "busiest     {busiest}, at part {}", busiest.part)?;
            }
        }
        self.stages.iter().try_for_each(|stage| writeln!(f, "stage       {stage}"))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "problem     {problem}"))?;
        match self.fresh {
            true => write!(f, "fresh       yes"),
            false => write!(f, "fresh       no: {}", self.not_fresh_because.join("; ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::handoff::{Plan, SiteParts};

    /// A run of 1,000 quick writes.
    fn report(machines: usize, seconds: u32, verify: f64, verified: u64) -> Report {
        let mut tally = Tally { acked: 1000, ..Tally::default() };
        tally.visible.record(Duration::ZERO, Duration::ZERO, Duration::ZERO);
        tally.found_at(0).verified = verified;
        tally.usage.machines = vec![Machine::default(); machines];
        report_of(tally, Load { verify, ..Load::new(1, 10, seconds) })
    }

    fn report_of(tally: Tally, load: Load) -> Report {
        let sites = vec![SiteParts { name: "a".into(), parts: 1 }];
        Report::new(
            Outcome { plan: Plan { run: "r".into(), load, sites }, parts: vec![0], processes: 1, tally },
            None,
        )
    }

    #[test]
    fn a_backlog_grows_even_if_it_drains_quickly_after_the_load() {
        let waits = |seconds: [f64; 8]| {
            let mut waits = Waits::default();
            for (second, wait) in (0..).zip(seconds) {
                waits.record(Duration::from_secs(second), Duration::from_secs_f64(wait), Duration::ZERO);
            }
            waits
        };
        let overload = waits([0.6, 2.0, 4.0, 5.5, 5.0, 4.5, 4.0, 3.5]);
        assert!(!grows(&overload, 8, 50.0) && piles_up(&overload, 8));
        assert!(!piles_up(&waits([0.9; 8]), 8) && !piles_up(&waits([2.0; 8]), 8));
    }

    #[test]
    fn the_first_and_last_minutes_leave_out_the_middle() {
        let mut tally = Tally::default();
        for (second, ms) in [(59, 10), (60, 900), (109, 900), (110, 20), (171, 40)] {
            tally.ack.record(Duration::from_secs(second), Duration::from_millis(ms), Duration::ZERO);
        }
        let Report { first_minute, last_minute, .. } = report_of(tally, Load::new(1, 10, 170));
        assert_eq!([first_minute, last_minute].map(|it| (it.ack_p99_ms / 10.0).round()), [1.0, 4.0]);
    }

    #[test]
    fn a_run_that_is_too_short_or_too_little_verified_is_not_fresh() {
        assert!(report(1, 30, 100.0, 1000).fresh && report(9, 60, 1.0, 9).fresh);
        let short = [report(1, 29, 100.0, 1000), report(9, 59, 1.0, 10)];
        let unchecked = [report(1, 30, 99.0, 990), report(9, 60, 0.9, 10), report(9, 60, 1.0, 4)];
        for report in short.iter().chain(&unchecked) {
            assert!(report.within_limits && !report.fresh && report.not_fresh_because.len() == 1, "{report}");
        }
    }
}
