//! Plait's benchmarks. docs/benchmarks.md says what each one measures, and how.

mod clock;
mod figure;
mod genomics;
pub mod handoff;
mod latency;
pub mod limit;
pub mod noise;
mod pool;
pub mod s3;
pub mod table;
pub mod usage;

pub use figure::Figure;
pub use latency::Latency;
pub use pool::Pool;

/// Rounds a figure for a report.
fn rounded(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

/// A name that no earlier run has used.
pub fn fresh_name() -> String {
    format!("{:012x}", rand::random::<u64>() >> 16)
}
