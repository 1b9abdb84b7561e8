//! File semantics written the slow and obvious way, byte by byte.

use std::collections::BTreeMap;

use plait_model::change::Amendment;
use plait_model::cut::EVERY_LOG;
use plait_model::query::{Lineage, Stat};
use plait_model::ties::digest;
use plait_model::{Change, Kind, Moved, OrderKey, Position};

use super::rig::{self, Byte, Written, bytes};

#[derive(Default)]
pub struct Folded {
    pub stat: Option<Stat>,
    pub bytes: Vec<Byte>,
    /// The operations that made the bytes, each with what it added if it only added to the end.
    pub writes: BTreeMap<OrderKey, Option<Vec<Byte>>>,
    /// The operations whose effect a reader can tell.
    pub evident: Vec<OrderKey>,
    /// The appends whose bytes void truncations have taken.
    pub emptied: Vec<OrderKey>,
}

pub fn hides(moved: &Moved, key: OrderKey) -> bool {
    Some(key) <= moved.through || moved.seen.iter().any(|seen| seen.session == key.session && key <= *seen)
}

pub fn resets(change: &Change) -> bool {
    change.is_put() || change.is_delete()
}

pub fn fold<'a>(records: impl Iterator<Item = &'a Written>, path: &str) -> Folded {
    let records: Vec<_> = records.filter(|record| record.path == path).collect();
    let changes: BTreeMap<OrderKey, &Change> =
        records.iter().map(|record| (record.key, &record.change)).collect();
    let is_moved =
        |key| changes.values().any(|change| matches!(change, Change::MovedAway(m) if hides(m, key)));
    let is_ended = |born, by| {
        let resets =
            |(&key, change): (_, &&Change)| born < key && key < by && resets(change) && !is_moved(key);
        is_moved(born) || changes.iter().any(resets)
    };
    let is_overtaken = |by: OrderKey| {
        let Change::ToFile { born, .. } = *changes[&by] else { return false };
        let mut below = changes.range(..by).rev().filter(|(key, _)| !is_moved(**key));
        let last = below.find(|(_, change)| resets(change) || ***change == Change::Rewrite);
        matches!(changes[&by], Change::ToFile { amendment: Amendment::StartOver { .. }, .. })
            && last.is_some_and(|(&key, change)| key > born && !resets(change))
    };
    let is_emptied = |key| {
        let copies = || records.iter().filter(|record| record.key == key).map(|record| record.position);
        let is_seen = |seen: &Position| {
            copies().any(|at| {
                at.lane == seen.lane && [at.log, EVERY_LOG].contains(&seen.log) && at.end <= seen.end
            })
        };
        changes.range(key..).any(|(&by, change)| match (change, change.seen()) {
            _ if is_moved(by) => false,
            (Change::ToFile { born, .. }, Some(seen)) => {
                (is_ended(*born, by) || is_overtaken(by)) && seen.iter().any(is_seen)
            }
            _ => false,
        })
    };
    let staying = || changes.iter().filter(|(key, _)| !is_moved(**key));
    let is_spared = |change: &Change| match change {
        Change::Put { attrs, pieces } => attrs.kind == Kind::Directory && pieces.is_empty(),
        Change::ToFile { amendment, .. } => matches!(amendment, Amendment::SetAttrs { .. }),
        Change::EnsureDir { .. } | Change::SetDir { .. } | Change::SetAttrs { .. } => true,
        change => matches!(change, Change::DeleteFile | Change::MovedAway(_)),
    };
    let mut deleted = staying().rev().skip_while(|(_, change)| ***change != Change::DeleteFile);
    let (delete, taken) = (deleted.next(), deleted.find(|(_, change)| !is_spared(change)).map(|it| it.0));
    let mut file = Folded { evident: Vec::from_iter(taken.and(delete).map(|it| *it.0)), ..Folded::default() };
    for (&key, change) in
        staying().filter(|(key, change)| Some(*key) > taken && ***change != Change::DeleteFile)
    {
        let truncates_to_zero = change.truncates_to_zero();
        let (byte_mask, has_seen) = (change.byte_mask(), change.seen().is_some());
        let (mut change, to_file) = match change {
            &&Change::EnsureDir { mtime } if file.stat.is_none() => {
                let attrs = plait_model::Attrs { kind: Kind::Directory, mtime, ..Default::default() };
                (Change::Put { attrs, pieces: Vec::new() }, None)
            }
            Change::EnsureDir { .. } => {
                (Change::SetAttrs { mode: None, mtime: None, meta: BTreeMap::new() }, None)
            }
            &&Change::SetDir { mode, mtime, ref meta } => match file.stat.as_ref().map(Stat::is_dir) {
                None => {
                    let meta =
                        meta.iter().filter_map(|(name, it)| Some((name.clone(), it.clone()?))).collect();
                    let attrs = plait_model::Attrs { kind: Kind::Directory, mode, mtime, meta };
                    (Change::Put { attrs, pieces: Vec::new() }, None)
                }
                Some(true) => (
                    Change::SetAttrs { mode, mtime: mtime.or(Some(key.time as i64)), meta: meta.clone() },
                    None,
                ),
                Some(false) => (Change::SetAttrs { mode: None, mtime: None, meta: BTreeMap::new() }, None),
            },
            change => Change::clone(change).split_file(),
        };
        if let Change::Append { pieces } = &mut change
            && is_emptied(key)
        {
            file.emptied.extend((!bytes(pieces).is_empty()).then_some(key));
            pieces.clear();
        }
        if let Some(born) = to_file {
            let is_it = |stat: &Stat| {
                let is_emptied_by_another = match stat.lineage.readmitted {
                    Some(readmitted) => born != readmitted && stat.lineage.rewritten >= Some(born),
                    None => stat.lineage.rewritten > Some(born),
                };
                file.writes.keys().next() <= Some(&born)
                    && changes.contains_key(&born)
                    && !(is_emptied_by_another
                        && matches!(change, Change::WriteAt { .. } | Change::Truncate { size: 1.. }))
                    && (stat.kind == Kind::File || matches!(change, Change::SetAttrs { .. }))
            };
            if is_moved(born) || is_overtaken(key) || !file.stat.as_ref().is_some_and(is_it) {
                if let Some(stat) = file.stat.as_mut().filter(|_| has_seen) {
                    stat.lineage.digest = digest(stat.lineage.digest, key);
                    file.evident.push(key);
                }
                continue;
            }
        }
        let fresh =
            |kind: Kind| Stat { kind, mode: kind.default_mode(), ..Stat::implicit_dir(rig::path(path)) };
        let mut mtime = key.time as i64;
        let (offset, new, size) = match &change {
            Change::MovedAway(_)
            | Change::ToFile { .. }
            | Change::Departed(_)
            | Change::DepartedWith { .. }
            | Change::DepartedInParts { .. }
            | Change::DepartedTo { .. }
            | Change::PutAndResend { .. }
            | Change::Resend(_)
            | Change::PutInParts { .. }
            | Change::RewriteAs { .. }
            | Change::SetDir { .. }
            | Change::DeleteFile
            | Change::Unsaved(_)
            | Change::Dismiss(_)
            | Change::EnsureDir { .. } => {
                continue;
            }
            Change::Delete => {
                let hid = file.stat.is_some() || !file.evident.is_empty();
                file = Folded { evident: Vec::from_iter(hid.then_some(key)), ..Folded::default() };
                continue;
            }
            Change::SetAttrs { mode, mtime, meta } => {
                if let Some(stat) = &mut file.stat {
                    (stat.mode, stat.mtime) = (mode.unwrap_or(stat.mode), mtime.unwrap_or(stat.mtime));
                    stat.last = Some(key);
                    if stat.is_dir() && mtime.is_some() {
                        stat.dated = key.time;
                    }
                    for (name, value) in meta.clone() {
                        match value {
                            Some(value) => stat.meta.insert(name, value),
                            None => stat.meta.remove(&name),
                        };
                    }
                    file.evident.push(key);
                }
                continue;
            }
            Change::Put { attrs, pieces } => {
                let mode = attrs.mode.unwrap_or(attrs.kind.default_mode());
                mtime = attrs.mtime.unwrap_or(mtime);
                let (size, meta, last) = (bytes(pieces).len() as u64, attrs.meta.clone(), Some(key));
                let dated = if attrs.kind == Kind::Directory { key.time } else { 0 };
                let lineage =
                    Lineage { born: Some(key), digest: digest(0, key), writes: 1, ..Lineage::default() };
                let stat = Some(Stat { size, mtime, mode, meta, last, lineage, dated, ..fresh(attrs.kind) });
                file = Folded {
                    stat,
                    bytes: bytes(pieces),
                    writes: [(key, None)].into(),
                    evident: vec![key],
                    emptied: Vec::new(),
                };
                continue;
            }
            Change::Append { pieces } => (None, bytes(pieces), None),
            Change::WriteAt { offset, pieces } => (Some(*offset as usize), bytes(pieces), None),
            Change::Truncate { size } => (None, Vec::new(), Some(*size as usize)),
            Change::Rewrite => (None, Vec::new(), Some(0)),
        };
        let replaced = file.stat.as_ref().is_some_and(|stat| stat.kind != Kind::File);
        if replaced || file.stat.is_none() {
            file =
                Folded { stat: Some(fresh(Kind::File)), bytes: Vec::new(), writes: BTreeMap::new(), ..file };
        }
        let was = file.bytes.len();
        let at = offset.filter(|_| !new.is_empty()).unwrap_or(was);
        file.bytes.resize(size.unwrap_or(was.max(at + new.len())), None);
        let changed = byte_mask.map(|it| it.changed(0..u64::MAX).collect::<Vec<_>>());
        let under =
            bytes(&byte_mask.iter().flat_map(|it| it.under(0)).map(|(_, piece)| piece).collect::<Vec<_>>());
        for (number, (byte, new)) in file.bytes.iter_mut().skip(at).zip(&new).enumerate() {
            if changed.as_ref().is_none_or(|it| it.contains(&(number as u64)))
                || under.get(number) == Some(byte)
            {
                *byte = *new;
            }
        }
        let extends = byte_mask.is_none() && at >= was && file.bytes.len() >= was;
        file.writes.insert(key, extends.then(|| file.bytes[was..].to_vec()));
        file.evident.push(key);
        let stat = file.stat.as_mut().unwrap();
        (stat.size, stat.mtime, stat.last) = (file.bytes.len() as u64, mtime, Some(key));
        stat.lineage.born.get_or_insert(key);
        if change == Change::Rewrite {
            (stat.lineage.rewritten, stat.lineage.readmitted) = (Some(key), None);
        } else if truncates_to_zero {
            stat.lineage.readmitted = to_file.filter(|&born| Some(born) < stat.lineage.rewritten);
        }
        stat.lineage.digest = digest(stat.lineage.digest, key);
        stat.lineage.writes += 1;
    }
    if let Some(Stat { lineage, .. }) = &mut file.stat {
        let moves = changes.values().filter_map(|change| change.moved());
        let taken = moves.flat_map(|moved| moved.through.iter().chain(&moved.seen)).max();
        lineage.taken = taken.copied().filter(|taken| Some(*taken) > lineage.born);
        let leaves = |moved: &plait_model::Moved| moved.seen.iter().any(|&seen| Some(seen) > lineage.born);
        let rename = changes.iter().find(|(_, change)| change.moved().is_some_and(leaves));
        lineage.left_by = rename.map_or(0, |(&key, _)| plait_model::origin::rename_tag(key));
    }
    file
}
