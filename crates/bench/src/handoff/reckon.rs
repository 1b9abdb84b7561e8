//! Turns the writers' acknowledgement times and the readers' sightings into counts and waits.

use std::collections::HashMap;
use std::time::Duration;

use super::exchange::{Bounds, Ledger};
use super::outcome::Tally;
use super::reader::Sighting;
use super::run::Run;
use super::workload::{Action, File, WriteId};
use super::writer::Writer;

/// Counts what a writer wrote, and enters it in a ledger.
pub fn writes(run: &Run, writer: &Writer) -> Ledger {
    let (mut ledger, acked) = (Ledger::default(), writer.acks.len() as u32);
    let mut tally = Tally { acked: acked.into(), unsent: writer.unsent(), ..Tally::default() };
    if let Some(&last) = writer.acks.last().filter(|_| writer.is_timed()) {
        tally.last_ack = last.into();
    }
    ledger.writers.insert(writer.id(0).writer, Bounds { acked: acked.into(), sent: writer.sent.into() });
    for id in (0..writer.sent).map(|seq| writer.id(seq)) {
        let (op, is_acked) = (run.workload.op(id), u64::from(id.seq < acked));
        tally.bytes += is_acked * op.len as u64;
        tally.created += is_acked * u64::from(op.action == Action::Create);
        if op.action == Action::AppendShared
            && let File::Shared(number) = run.workload.file(id)
        {
            let bytes = ledger.shared.entry(number).or_default();
            bytes.acked += is_acked * op.len as u64;
            bytes.sent += op.len as u64;
        }
    }
    run.tally.lock().add(&tally);
    ledger
}

/// Times each sampled write from its acknowledgement until the last of the other sites had it.
/// One that some site never saw is wrong, and is timed until now.
pub fn visibility(run: &Run, writers: &[Writer], sites: Vec<Vec<Sighting>>) {
    let index = |sightings: Vec<Sighting>| sightings.into_iter().map(|seen| (seen.id, seen)).collect();
    let sites: Vec<HashMap<WriteId, Sighting>> = sites.into_iter().map(index).collect();
    let container = run.plan.container();
    let (sample, now, mut tally) = (run.plan.sample(), run.clock.now(), Tally::default());
    for writer in writers.iter().filter(|writer| writer.is_timed() && !sites.is_empty()) {
        let mut last_seen = None::<Duration>;
        for (id, acked) in (0..).map(|seq| writer.id(seq)).zip(&writer.acks) {
            let (path, acked) = (run.workload.path(run.workload.file(id)), Duration::from(*acked));
            if !sample.includes(&container, path.as_bytes()) {
                continue;
            }
            for seen in sites.iter().filter_map(|site| site.get(&id)) {
                let (noticed, at) = (Duration::from(seen.noticed), Duration::from(seen.at));
                let way = || format!("writer {} to reader {}, at {acked:.1?}", id.writer, seen.reader);
                let is_busiest = run.plan.weight(id.writer) > 1.0;
                tally.stages.add_write((noticed.saturating_sub(acked), at - noticed), is_busiest, way);
            }
            let at_each = sites.iter().map(|site| site.get(&id).map(|seen| Duration::from(seen.at)));
            let seen = at_each.reduce(|a, b| Some(a?.max(b?))).flatten().unwrap_or_else(|| {
                tally.wrong.note(1, format_args!("a site's readers never saw write {} to {path}", id.seq));
                now
            });
            let waiting_since = acked.max(last_seen.unwrap_or_default());
            tally.visible.record(acked, seen.saturating_sub(acked), seen.saturating_sub(waiting_since));
            last_seen = last_seen.max(Some(seen));
        }
        tally.ends.shown_s = tally.ends.shown_s.max(last_seen.unwrap_or_default().as_secs_f64());
        tally.writers_sampled += u64::from(last_seen.is_some());
    }
    run.tally.lock().add(&tally);
}
