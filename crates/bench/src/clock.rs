//! Time since the start of a run, which all of its machines count from the same wall-clock moment.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    pub fn starting_at(start: SystemTime) -> Result<Self> {
        match start.duration_since(SystemTime::now()) {
            Ok(wait) => Instant::now().checked_add(wait),
            Err(past) => Instant::now().checked_sub(past.duration()),
        }
        .map(Self)
        .context("the start time is out of range")
    }

    pub fn starting_in(wait: Duration) -> Self {
        Self(Instant::now() + wait)
    }

    /// Zero until the start.
    pub fn now(&self) -> Duration {
        self.0.elapsed()
    }

    pub fn at(&self, time: Duration) -> Instant {
        self.0 + time
    }

    pub fn left_until(&self, time: Duration) -> Duration {
        self.at(time).duration_since(Instant::now())
    }

    pub async fn until(&self, time: Duration) {
        tokio::time::sleep_until(self.at(time)).await;
    }
}

/// A time of a run in four bytes: tens of microseconds, which last for eleven hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(u32);

impl From<Duration> for Stamp {
    fn from(time: Duration) -> Self {
        Self((time.as_micros() / 10).try_into().unwrap_or(u32::MAX))
    }
}

impl From<Stamp> for Duration {
    fn from(stamp: Stamp) -> Self {
        Duration::from_micros(u64::from(stamp.0) * 10)
    }
}
