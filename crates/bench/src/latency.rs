//! Histograms of durations that can be stored and added up.

use std::iter::Sum;
use std::time::Duration;

use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::{Deserialize, Serialize};

/// Durations to within 1%, or a microsecond. Quantiles err on the high side.
#[derive(Clone, Debug)]
pub struct Latency(Histogram<u64>);

impl Default for Latency {
    fn default() -> Self {
        Self::with_digits(2)
    }
}

impl Latency {
    /// An eighth of the size, and good to 6%.
    pub fn coarse() -> Self {
        Self::with_digits(1)
    }

    fn with_digits(digits: u8) -> Self {
        Self(Histogram::new(digits).expect("up to five digits are allowed"))
    }

    pub fn record(&mut self, duration: Duration) {
        self.0.record(duration.as_micros() as u64).expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Self) {
        // A finer histogram would take a coarse one's durations at their lowest.
        if self.0.is_empty() && self.0.sigfig() > other.0.sigfig() {
            return self.clone_from(other);
        }
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn count_over(&self, ms: f64) -> u64 {
        self.count() - self.0.count_between(0, (ms * 1000.0) as u64)
    }

    pub fn mean_ms(&self) -> f64 {
        self.0.mean().round() / 1000.0
    }

    /// In milliseconds; zero if nothing was recorded.
    pub fn ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl Sum for Latency {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum.add(&part));
        sum
    }
}

impl Serialize for Latency {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&self.0, &mut bytes).map_err(serde::ser::Error::custom)?;
        bytes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Latency {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Vec::<u8>::deserialize(deserializer)?;
        let mut histogram: Histogram<u64> =
            Deserializer::new().deserialize(&mut bytes.as_slice()).map_err(serde::de::Error::custom)?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
