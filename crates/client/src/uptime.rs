//! A session's clock. It goes on while the machine is suspended, as those of the nodes that end its leases do.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

pub fn uptime() -> Duration {
    clock_gettime(CLOCK).try_into().expect("it is not negative")
}
