//! The floor, as `plait status` shows it.

use std::time::Duration;

use bytesize::ByteSize;
use plait_model::status::{FloorHold, FloorStatus, HoldCause};

use crate::show::Escaped;

pub fn describe(floor: &FloorStatus) -> String {
    let [window, history] = [floor.retention_s, floor.history_s]
        .map(|seconds| humantime::format_duration(Duration::try_from_secs_f64(seconds).unwrap_or_default()));
    let summary = format!(
        "history {history}: back to {}, in {}\n\
         retention {window}: {} written within it, {} older and not yet open to reclaiming",
        floor.history_since.as_deref().unwrap_or("the first write"),
        ByteSize(floor.history_bytes),
        ByteSize(floor.in_window_bytes),
        ByteSize(floor.overdue_bytes),
    );
    floor.held_by.iter().fold(summary, |text, hold| format!("{text}\n  held by {}: {}", hold.by, cause(hold)))
}

fn cause(hold: &FloorHold) -> String {
    match &hold.cause {
        HoldCause::Silent => "it does not answer; bring it back, or remove it with `plait admin`".into(),
        HoldCause::Starting => "it started recently, or a node has just been removed".into(),
        HoldCause::Behind => "it has yet to catch up".into(),
        HoldCause::LongerWindow => "its retention window is longer".into(),
        HoldCause::Lease(principal) => {
            format!("a session of {} has an old view open, or a long write", Escaped(principal.as_bytes()))
        }
        HoldCause::NoIndex => "its index cannot list the snapshots".into(),
    }
}
