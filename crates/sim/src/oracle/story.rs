//! What a replay tells of the oracle's knowledge: a line for each turn of events, and a table of the operations.

use std::fmt::{self, Display, Write as _};
use std::ops::Range;

use plait_model::{Cut, LaneId, Offset, Position};

use super::history::{Op, OpId, Record};
use super::{Effect, Oracle};

/// Its author and the end of its number, as in `1.2/c6da`.
pub(super) fn lane_name(lane: LaneId) -> String {
    let full = lane.to_string();
    format!("{}/{}", lane.author(), &full[full.len() - 4..])
}

fn list<T: Display>(items: impl IntoIterator<Item = T>) -> String {
    format!("[{}]", items.into_iter().map(|it| it.to_string()).collect::<Vec<_>>().join(" "))
}

pub(super) fn cut_name(cut: &Cut) -> String {
    list(cut.lanes.iter().map(|(&lane, taken)| {
        let held = taken.held.iter().map(|(log, end)| format!("(log {log} at {end})"));
        format!("{}:{}{}", lane_name(lane), taken.upto, held.collect::<String>())
    }))
}

fn effect_name(effect: &Effect) -> String {
    match effect {
        Effect::Put(data) => format!("put {}", data.len()),
        Effect::Append(data) => format!("append {}", data.len()),
        Effect::WriteAt(offset, data) => format!("write {} at {offset}", data.len()),
        Effect::ToFile(born, effect) => format!("{} to the file of {}", effect_name(effect), born.time),
        effect => format!("{effect:?}"),
    }
}

impl Oracle {
    pub(crate) fn tell(&self, what: impl FnOnce() -> String) {
        if self.tells_its_story {
            crate::world::print_line(self.now, format_args!("{}", what()));
        }
    }

    /// What the operation does to each path.
    pub(super) fn effects_of(&self, op: OpId) -> String {
        let root = Default::default();
        let effects = self.files.at_or_below(&root).flat_map(|path| {
            let writes = self.files.writes(path).into_iter().filter(|it| it.1 == op);
            writes.map(move |(.., it)| format!("{path:?}: {};", it.map_or("moved away".into(), effect_name)))
        });
        list(effects)
    }

    fn whereabouts(&self, lane: LaneId, range: Range<Offset>) -> String {
        let freed = if self.disks.freed.of(lane).bytes_within(range.clone()) > 0 { ", freed" } else { "" };
        format!("on {}{freed}", list(self.disks.holders(lane, &range)))
    }

    fn write_record(&self, table: &mut String, record: &Record) -> fmt::Result {
        let Position { lane, log, end } = record.at;
        let shown = list(self.newest.iter().filter(|(_, cut)| cut.contains(record.at)).map(|it| it.0.0));
        write!(table, "    {:?} at {}:{end} log {log} ", record.path, lane_name(lane))?;
        write!(table, "{}, taken by sites {shown}", self.whereabouts(lane, end - 1..end))?;
        table.push_str(if record.lost { ", declared lost" } else { "" });
        for block in record.blocks() {
            let (lane, range) = (block.lane, block.range());
            write!(table, "; block {}:{range:?} {}", lane_name(lane), self.whereabouts(lane, range.clone()))?;
        }
        writeln!(table)
    }

    fn write_op(&self, table: &mut String, id: OpId, op: &Op) -> fmt::Result {
        let session = &self.sessions[op.session];
        let marks = [
            (session.early, "early"),
            (op.refused, "refused"),
            (op.void, "void"),
            (self.confirmed.acknowledged.has(id), "safe"),
            (self.confirmed.ever_flushed.has(id), "flushed"),
        ];
        write!(
            table,
            "op {id} of session {} at site {}, time {}: ",
            op.session, session.site.0, op.key.time
        )?;
        write!(table, "{} after {}, returned {:?} ", self.effects_of(id), list(&op.causes), op.returned)?;
        writeln!(table, "{}", list(marks.iter().filter(|it| it.0).map(|it| it.1)))?;
        op.attempts.iter().flat_map(|it| &it.records).try_for_each(|it| self.write_record(table, it))
    }

    /// Every operation and where it is now, all that each site has ever taken, and the ranges that are declared lost.
    pub fn table(&self) -> Result<String, fmt::Error> {
        let mut table = String::new();
        self.history.ops.iter().enumerate().try_for_each(|(id, op)| self.write_op(&mut table, id, op))?;
        for (site, cut) in &self.newest {
            writeln!(table, "site {} has taken {}", site.0, cut_name(cut))?;
        }
        for lost in &self.lost {
            writeln!(table, "{}:{:?} is declared lost", lane_name(lost.lane), lost.range)?;
        }
        Ok(table)
    }
}
