//! A line for each thing that happens.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::io::Write as _;

use plait_protocol::Now;
use rustc_hash::FxHasher;

/// Longer lines are printed in part, and hashed whole.
const LONGEST_LINE: usize = 1500;

#[derive(Clone, Copy, PartialEq)]
pub enum Trace {
    Off,
    /// Only hash the lines.
    Digest,
    Print,
}

pub struct Tracer {
    mode: Trace,
    hasher: FxHasher,
}

impl Tracer {
    pub fn new(mode: Trace) -> Self {
        Self { mode, hasher: FxHasher::default() }
    }

    pub fn line(&mut self, now: Now, what: fmt::Arguments<'_>) {
        if self.mode == Trace::Off {
            return;
        }
        let line = format!("{:.6} {what}", now.as_secs_f64());
        line.hash(&mut self.hasher);
        if self.mode == Trace::Print {
            _ = writeln!(std::io::stdout(), "{}", &line[..line.floor_char_boundary(LONGEST_LINE)]);
        }
    }

    pub fn digest(&self) -> u64 {
        self.hasher.finish()
    }
}
