//! Tells each node of the process how busy that and its machine are, and how busy the others keep the links.

use std::sync::Arc;
use std::time::Duration;

use plait_core::{Cpu, Input};
use procfs::{CpuTime, CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::shared::Shared;

const PERIOD: Duration = Duration::from_millis(50);
/// The machine's clock ticks are coarse, and dear to read, so they are read only once in this many periods.
const MACHINE_EVERY: u64 = 5;

/// A processor's clock ticks so far: those in which it worked or waited for its host, and the idle ones.
fn ticks_of(time: &CpuTime) -> (u64, u64) {
    let lost: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
    (time.user + time.nice + time.system + lost, time.idle + time.iowait.unwrap_or(0))
}

/// The same for all the processors that the node may use, which under a batch system may be few.
fn ticks() -> (u64, u64) {
    let (Ok(stats), Ok(allowed)) = (KernelStats::current(), sched_getaffinity(None)) else { return (0, 0) };
    let usable =
        stats.cpu_time.iter().take(CpuSet::MAX_CPU).enumerate().filter(|&(cpu, _)| allowed.is_set(cpu));
    usable.map(|(_, time)| ticks_of(time)).fold((0, 0), |sum, ticks| (sum.0 + ticks.0, sum.1 + ticks.1))
}

pub async fn meter(shared: Arc<Shared>, cores: usize) {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (mut had_used, mut had_ticks, mut cpu) = (used(), ticks(), Cpu { cores, ..Cpu::default() });
    let mut has_shared = false;
    for step in 1u64.. {
        tokio::time::sleep(PERIOD).await;
        let before = std::mem::replace(&mut had_used, used());
        let share = (had_used - before).div_duration_f64(PERIOD * cores as u32);
        // Batching and moving copies lower the shares, so they are smoothed to keep from chasing them.
        // A node that is slow to batch more swamps its machine, so a rise by half counts sooner.
        cpu.node += (share - cpu.node) * if share > 1.5 * cpu.node { 0.3 } else { 0.07 };
        if step.is_multiple_of(MACHINE_EVERY) {
            let (was_busy, was_idle) = std::mem::replace(&mut had_ticks, ticks());
            let (busy, idle) = (had_ticks.0.saturating_sub(was_busy), had_ticks.1.saturating_sub(was_idle));
            let machine = busy as f64 / (busy + idle).max(1) as f64;
            if shared.threads.has_spare() {
                shared.threads.busy_poll.note_machine(machine);
            }
            cpu.machine = Some(cpu.machine.map_or(machine, |old| 0.85 * old + 0.15 * machine));
        }
        let placed = shared.zones.all();
        placed.iter().chain([&shared]).for_each(|node| node.handle([Input::Cpu(cpu)]));
        // The last that stops must no longer count.
        if std::mem::replace(&mut has_shared, !placed.is_empty()) {
            shared.zones.share(&shared);
        }
    }
}
