//! Where a file has gone, and the late writes that are to follow it.

use std::collections::{BTreeMap, VecDeque};

use plait_model::late::Target;
use plait_model::resend::{Arrival, Forward, LateFile, Vouchers, Whereabouts};
use plait_model::{Kind, Moved, OrderKey, Position};

use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::late;
use crate::record::{Record, Records};
use crate::table::Cursor;
use crate::walk::Walk;

pub fn find(now: Reader, name: &[u8], born: OrderKey, decided_by: &mut Vec<Position>) -> Result<Whereabouts> {
    let (version, mut found) = (now.version(name)?, Whereabouts::default());
    decided_by.extend(&version.positions);
    if let Some(inode) = version.state.inode.clone().filter(|inode| inode.kind == Kind::File)
        && let lineage = inode.into_stat(key::checked_path(name)?).lineage
        && lineage.continues(born)
    {
        return Ok(Whereabouts { is_rewritten: Some(!lineage.admits(born, true)), ..found });
    }
    for rename in late::renames(now, name, born)?.iter().filter(|rename| rename.took(born)) {
        decided_by.push(rename.position);
        if let Some(Target { path, born: Some(there), unlisted }) = rename.target.clone() {
            let to = Arrival { path, born: there, is_rewritten: !rename.admits(born, true) };
            // A rename that was sent twice has two records.
            if found.renames.iter().all(|other| other.to != to) {
                let late = rename.late_files(name).map(|name| oldest(now, &name, decided_by).transpose());
                let late = late.into_iter().flatten().collect::<Result<_>>()?;
                found.renames.push(Forward { to, unlisted, late, vouchers: Vouchers::default() });
            }
        }
    }
    Ok(found)
}

/// The oldest writes that wait in the late file, if it has any.
pub fn oldest(now: Reader, name: &[u8], decided_by: &mut Vec<Position>) -> Result<Option<LateFile>> {
    let (mut cursor, mut walk) = (Cursor::name(now.table, name)?, Walk::default());
    let mut records = Records::new(&mut cursor, name, now.sight)?;
    let (mut oldest, mut total, mut has_more) = (VecDeque::new(), 0, false);
    while let Some(record) = records.next()?.filter(|record| Some(record.key) > walk.floor) {
        if !walk.pass(&record).is_gone() && record.resend.is_some() && !record.partners.is_empty() {
            total += weight(&record);
            oldest.push_back(record);
            while total > LateFile::SIZE && oldest.len() > 1 {
                (total, has_more) = (total - oldest.pop_front().as_ref().map_or(0, weight), true);
            }
        }
    }
    let (mut seen, mut writes) = (BTreeMap::new(), Vec::new());
    for record in oldest.iter().rev() {
        decided_by.extend(record.positions().chain(record.partners.iter().copied()));
        seen.insert(record.key.session, record.key);
        writes.extend(record.resend.iter().flat_map(|writes| writes.iter()));
    }
    let (removal, writes) =
        (Moved { through: None, seen: seen.into_values().collect() }, writes.into_iter().collect());
    let path = key::checked_path(name)?;
    Ok((!oldest.is_empty()).then_some(LateFile { path, writes, removal, has_more }))
}

fn weight(record: &Record) -> usize {
    record.resend.as_ref().map_or(0, |writes| writes.len() + writes.pieces().len())
}
