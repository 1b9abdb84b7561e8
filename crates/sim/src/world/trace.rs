//! A line for each thing that happens.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::io::Write as _;

use plait_protocol::Now;
use rustc_hash::FxHasher;

/// Longer lines are printed in part, and hashed whole.
const LONGEST_LINE: usize = 6000;

#[derive(Clone, Copy, PartialEq)]
pub enum Trace {
    Off,
    /// Only hash the lines.
    Digest,
    /// Print only faults, the operator's acts, and what becomes of operations and cuts.
    Story,
    Print,
}

impl Trace {
    pub(crate) fn prints(self) -> bool {
        matches!(self, Self::Story | Self::Print)
    }
}

pub fn print_line(now: Now, what: fmt::Arguments<'_>) {
    let line = format!("{:.6} {what}", now.as_secs_f64());
    _ = writeln!(std::io::stdout(), "{}", &line[..line.floor_char_boundary(LONGEST_LINE)]);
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
        match self.mode {
            Trace::Off => {}
            Trace::Digest => format!("{:.6} {what}", now.as_secs_f64()).hash(&mut self.hasher),
            Trace::Story | Trace::Print => print_line(now, what),
        }
    }

    /// A line that the story leaves out.
    pub fn detail(&mut self, now: Now, what: fmt::Arguments<'_>) {
        if self.mode != Trace::Story {
            self.line(now, what);
        }
    }

    pub fn digest(&self) -> u64 {
        self.hasher.finish()
    }
}
