//! Finds the files that an upgrade from an early release changes, so that a node can ask first.
//!
//! Records do not say which release wrote them. Only the version of a data directory does, and only until its first upgrade.

use std::collections::BTreeSet;

use plait_model::query::Detail;
use plait_model::retained::Kept;
use plait_model::topology::Lost;
use plait_model::{Block, Change, Cut, Kind, LaneCut, Piece, Ranges, View, codec, origin, path};
use rustc_hash::FxHashMap;

use crate::absent::Absent;
use crate::error::Result;
use crate::history::Reader;
use crate::record::{self, Record};
use crate::table::{Cursor, END};
use crate::{Replica, key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    /// It lost bytes before 0.6.0, and what can be read of it changes.
    Contents,
    /// Likewise, but only in a snapshot.
    ContentsInSnapshot,
    /// It shares its lock with another name, and will not any more.
    Lock,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Affected {
    pub container: String,
    pub path: Vec<u8>,
    pub effect: Effect,
}

impl Affected {
    fn at(name: &[u8], effect: Effect) -> Self {
        let container = String::from_utf8_lossy(key::container_of(name)).into();
        Self { container, path: key::path_of(name).into(), effect }
    }
}

/// The files in these replicas that change if their data directory is upgraded from this `version`. It opens the
/// replicas only if some can.
pub fn affected_files(
    version: u8,
    lost: &[Lost],
    snapshots: &[Kept],
    open: impl FnOnce() -> Vec<Replica>,
) -> Result<BTreeSet<Affected>> {
    let (may_lose, may_link) = (version <= 7 && lost.iter().any(Lost::is_undated), version == 6);
    let (replicas, mut found) = (if may_lose || may_link { open() } else { Vec::new() }, BTreeSet::new());
    for replica in replicas.iter().filter(|_| may_lose) {
        let latest = everything(replica);
        each_name(replica.reader(&latest, lost), |reader, name| {
            let Some(earlier) = earlier_losses(reader, name, version)? else { return Ok(()) };
            let snapshots =
                snapshots.iter().filter(|it| it.container.as_str().as_bytes() == key::container_of(name));
            let snapshots = snapshots.map(|it| (it.cut.clone().into(), Effect::ContentsInSnapshot));
            for (view, effect) in [(latest.clone(), Effect::Contents)].into_iter().chain(snapshots) {
                let [old, new] = [&earlier[..], lost].map(|lost| layout(replica.reader(&view, lost), name));
                if has_changed(&old?, &new?, Absent::declared(lost)) {
                    found.insert(Affected::at(name, effect));
                    break;
                }
            }
            Ok(())
        })?;
    }
    if may_link {
        found.extend(linked(&replicas, lost)?);
    }
    Ok(found)
}

fn everything(replica: &Replica) -> View {
    let lanes = replica.frontier().iter().map(|(&lane, &end)| (lane, LaneCut::at(end))).collect();
    std::sync::Arc::new(Cut { lanes, ..Cut::default() }).into()
}

/// Gives `visit` the name of each path that has rows.
fn each_name(reader: Reader, mut visit: impl FnMut(Reader, &[u8]) -> Result<()>) -> Result<()> {
    // Rows of other kinds start with a control character, which no container's name does.
    let (mut cursor, mut name) = (Cursor::range(reader.table, b" ", END.into())?, Vec::new());
    while cursor.copy_name(&mut name) {
        visit(reader, &name)?;
        cursor.skip_prefix(&name)?;
    }
    Ok(())
}

/// If the path has a record with lost bytes: losses with which today's rules give what a release of this `version` showed.
fn earlier_losses(reader: Reader, name: &[u8], version: u8) -> Result<Option<Vec<Lost>>> {
    let (lost, mut cursor) = (reader.sight.lost, Cursor::name(reader.table, name)?);
    let (mut has_lost_bytes, mut lost_records) = (false, Vec::new());
    while let Some((row, value)) = cursor.row() {
        match Record::in_row(row, value)? {
            Some((_, at)) if record::is_lost(lost, at) => {
                lost_records.push(Lost { lane: at.lane, range: at.end - 1..at.end, time: 0 });
            }
            Some((mut record, _)) => {
                record.look_for(reader.table, name, Absent::declared(lost))?;
                has_lost_bytes |= record.undated_loss.is_some();
            }
            None => {}
        }
        cursor.advance()?;
    }
    // Before 0.5.0 lost bytes kept their place. From then until 0.8.0 nobody looked for repairs, as if all losses were dated.
    let dated = |lost: &Lost| Lost { time: lost.time.max(Lost::NEVER_SHOWN), ..lost.clone() };
    Ok(has_lost_bytes.then(|| if version <= 4 { lost_records } else { lost.iter().map(dated).collect() }))
}

fn layout(reader: Reader, name: &[u8]) -> Result<Vec<Piece>> {
    let mut pieces = Vec::new();
    loop {
        let detail = Detail::MoreLayout { offset: Piece::total_size(&pieces), after: None };
        match reader.file(name, &mut Cursor::name(reader.table, name)?, detail, &mut Vec::new())? {
            Some(file) if !file.pieces.is_empty() => pieces.extend(file.pieces),
            _ => return Ok(pieces),
        }
    }
}

/// Whether a file that could be read whole is now another, or one that could not has lost some of what could.
fn has_changed(old: &[Piece], new: &[Piece], absent: Absent) -> bool {
    let bytes_by_block = |pieces: &[Piece]| {
        let mut bytes = FxHashMap::<Block, Ranges>::default();
        for piece in pieces {
            if let Piece::Data { block, skip, len } = *piece {
                bytes.entry(block).or_default().insert(skip.into()..u64::from(skip) + u64::from(len));
            }
        }
        bytes
    };
    let (had, has) = (bytes_by_block(old), bytes_by_block(new));
    if !had.keys().any(|&block| absent.has_some_of(block)) {
        return old != new;
    }
    let is_kept = |block, bytes: &Ranges| has.get(block).is_some_and(|has| bytes.without(has).is_empty());
    had.iter().any(|(block, bytes)| !absent.has_some_of(*block) && !is_kept(block, bytes))
}

/// The files that have the lock of another, by the rule of 0.6.0.
fn linked(replicas: &[Replica], lost: &[Lost]) -> Result<Vec<Affected>> {
    let each_lock = |visit: &mut dyn FnMut(&[u8], u64)| {
        replicas.iter().try_for_each(|replica| {
            each_name(replica.reader(&everything(replica), lost), |reader, name| {
                old_lock(reader, name).map(|lock| lock.into_iter().for_each(|lock| visit(name, lock)))
            })
        })
    };
    // While a site changes its number of shards, a name is in two replicas.
    let mut locks = Vec::new();
    each_lock(&mut |name, lock| locks.push((lock, xxhash_rust::xxh3::xxh3_64(name))))?;
    locks.sort_unstable();
    locks.dedup();
    let shared: BTreeSet<_> =
        locks.windows(2).filter(|two| two[0].0 == two[1].0).map(|two| two[0].0).collect();
    let mut found = Vec::new();
    if !shared.is_empty() {
        each_lock(&mut |name, lock| {
            found.extend(shared.contains(&lock).then(|| Affected::at(name, Effect::Lock)))
        })?;
    }
    Ok(found)
}

/// A hash of its container, and of the number that a rename or a link has brought along, or else of its first write and path.
fn old_lock(reader: Reader, name: &[u8]) -> Result<Option<u64>> {
    let version = reader.version(name)?;
    let Some(inode) = version.state.inode.as_ref().filter(|inode| inode.kind == Kind::File) else {
        return Ok(None);
    };
    let mut from = name.to_vec();
    key::push_order(&mut from, inode.born);
    let cursor = Cursor::name_from(reader.table, name, &from)?;
    let brought = match cursor.row().map(|(row, value)| Record::in_row(row, value)).transpose()?.flatten() {
        Some((Record { change: Change::Put { attrs, .. }, .. }, _)) => {
            origin::number_of_version_6(&attrs.meta)
        }
        _ => None,
    };
    let own = path::hash("", &codec::encode(&(inode.born, key::checked_path(name)?)));
    Ok(Some(xxhash_rust::xxh3::xxh3_64_with_seed(key::container_of(name), brought.unwrap_or(own))))
}
