//! What processes cost, from /proc.

use std::fs;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::Clock;

/// The cost of one run's timed window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub generator_cpu_s: f64,
    pub server_cpu_s: f64,
    pub wan_cpu_s: f64,
    /// The highest resident size of any one server.
    pub server_rss: u64,
    pub generator_rss: u64,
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
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.generator_cpu_s += other.generator_cpu_s;
        self.server_cpu_s += other.server_cpu_s;
        self.wan_cpu_s += other.wan_cpu_s;
        self.server_rss = self.server_rss.max(other.server_rss);
        self.generator_rss = self.generator_rss.max(other.generator_rss);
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
