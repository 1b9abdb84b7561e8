//! The layout of keys. A path's *name* is `container 0 path 0`, so names sort as paths do.
//!
//! ```text
//! hint     name | 0
//! record   name | !time | !session | lane | log | end | length of what follows the name
//! late     as a record, with a second position after the first
//! left     5 | as in the key of a departure's record
//! part     0 | the record's key | offset at which the part ends | 0
//! void     1 0 0 | as in the void record's key
//! below    2 | a directory's name | as in the key of a lane's first record below it
//! deep     a hint or below row, with 4 | container | 0 | the short form of its path | 0 for a name
//! mark     3 0 | its number | 0
//! unmet    6 0 0 | as in the key of a departure's record
//! dismiss  7 | as in the key of a dismissal's record
//! author   8 | container | 0 | lane | log | 0 | 0
//! doubtful 9 | as in the key of the write's record
//! forward  11 | as in the key of a departure's record, with the order key that its late writes name
//! ```

use plait_model::codec::Damaged;
use plait_model::{Container, LaneId, LogId, Offset, OrderKey, Path, Position, deep};

/// Stands for a name in the rows that list void writes.
pub const VOIDED: &[u8] = &[1, 0, 0];

/// Likewise in those that list the renames which may have missed a write that was pruned before they came.
pub const UNMET: &[u8] = &[6, 0, 0];

/// What the rows of marks start with.
pub const MARKS: &[u8] = &[3, 0];

pub fn mark(number: u32) -> Vec<u8> {
    [MARKS, &number.to_be_bytes(), &[0]].concat()
}

pub fn parse_mark(key: &[u8]) -> Result<u32, Damaged> {
    let number = key.strip_prefix(MARKS).and_then(<[u8]>::first_chunk).ok_or(Damaged("mark in the index"))?;
    Ok(u32::from_be_bytes(*number))
}

/// Stands for a directory's name, or the start of it, in the rows of the first writes below it.
pub fn first_below(name: &[u8]) -> Vec<u8> {
    [&[2], name].concat()
}

/// Stands for a name in the rows that list the departures from it.
pub fn departures(name: &[u8]) -> Vec<u8> {
    [&[5], name].concat()
}

/// Stands for a name in the rows of its dismissals.
pub fn dismissals(name: &[u8]) -> Vec<u8> {
    [&[7], name].concat()
}

/// The name that it stands for, if it is such a one.
pub fn dismissed(name: &[u8]) -> Option<&[u8]> {
    name.strip_prefix(&[7])
}

/// Stands for a name in the rows of its [doubtful](crate::void_writes::doubtful) writes.
pub fn doubtful(name: &[u8]) -> Vec<u8> {
    [&[9], name].concat()
}

/// Stands for a name in the rows of its files that have had [late writes to forward](crate::unforwarded).
pub fn unforwarded(name: &[u8]) -> Vec<u8> {
    [&[11], name].concat()
}

/// Stands for a name in the row of a log's author.
pub fn author(container: &str, (lane, log): (LaneId, LogId)) -> Vec<u8> {
    [&[8], container.as_bytes(), &[0], &lane.0.to_be_bytes(), &log.to_be_bytes(), &[0]].concat()
}

/// The container whose files are this one's unsaved files.
pub fn unsaved(container: &str) -> String {
    [plait_model::lost::UNSAVED, container].concat()
}

/// Stands for the name of a deep directory in its hint and first writes. Rows of 0.3.0 have the name itself.
pub fn push_short_name(key: &mut Vec<u8>, container: &[u8], short: &[u8]) {
    key.extend([&[4], container, &[0], short, &[0]].into_iter().flatten());
}

/// What stands for the start of the names in a directory, if they are deep.
pub fn short_prefix(prefix: &[u8]) -> Option<Vec<u8>> {
    let container = container_of(prefix);
    let path = prefix.get(container.len() + 1..).filter(|path| deep::is_deep(path))?;
    let mut short = Vec::new();
    push_short_name(&mut short, container, &deep::shorten(path));
    short.pop();
    Some(short)
}

/// What stands for a name, if it is deep.
pub fn short_name(name: &[u8]) -> Option<Vec<u8>> {
    let prefix = siblings(name);
    short_prefix(prefix).map(|short| [&short, &name[prefix.len()..]].concat())
}

/// What the names in the same directory as this one start with.
pub fn siblings(name: &[u8]) -> &[u8] {
    let before = name[..name.len() - 1].iter().rposition(|&byte| byte == b'/' || byte == 0);
    &name[..before.map_or(0, |at| at + 1)]
}

pub fn push_name(key: &mut Vec<u8>, container: &str, path: &[u8]) {
    key.extend_from_slice(container.as_bytes());
    key.push(0);
    key.extend_from_slice(path);
    key.push(0);
}

pub fn name(container: &str, path: &[u8]) -> Vec<u8> {
    let mut name = Vec::with_capacity(container.len() + path.len() + 2);
    push_name(&mut name, container, path);
    name
}

/// The name that a key starts with.
pub fn name_of(key: &[u8]) -> &[u8] {
    let suffix = key.last().map_or(0, |&len| usize::from(len) + 1);
    &key[..key.len().saturating_sub(suffix)]
}

pub fn container_of(name: &[u8]) -> &[u8] {
    name.split(|&byte| byte == 0).next().unwrap_or_default()
}

/// `None` for a reserved container, and for what only stands for a name.
pub fn checked_container(name: &[u8]) -> Option<Container> {
    str::from_utf8(container_of(name)).ok()?.try_into().ok()
}

pub fn path_of(name: &[u8]) -> &[u8] {
    let start = name.iter().position(|&byte| byte == 0).map_or(0, |at| at + 1);
    name.get(start..name.len().saturating_sub(1)).unwrap_or_default()
}

/// The path in a stored name, which was checked before it was stored.
pub fn checked_path(name: &[u8]) -> Result<Path, Damaged> {
    Path::file(path_of(name)).map_err(|_| Damaged("path in the index"))
}

/// What the names of all paths strictly below `dir` start with.
pub fn below(container: &str, dir: &[u8]) -> Vec<u8> {
    let mut prefix = name(container, dir);
    prefix.pop();
    if !dir.is_empty() {
        prefix.push(b'/');
    }
    prefix
}

/// The lowest key above all that start with `prefix`, whose last byte is below 255.
pub fn past(prefix: &[u8]) -> Vec<u8> {
    let mut key = prefix.to_vec();
    if let Some(last) = key.last_mut() {
        *last += 1;
    }
    key
}

/// Turns a name into the key of its hint, which sorts before its records.
pub fn push_hint(name: &mut Vec<u8>) {
    name.push(0);
}

pub fn is_hint(key: &[u8]) -> bool {
    key.last() == Some(&0)
}

/// Also true of the row that says how the table has been pruned.
pub fn is_part(key: &[u8]) -> bool {
    key.first() == Some(&0)
}

pub fn is_record(key: &[u8]) -> bool {
    !is_part(key) && !is_hint(key)
}

/// Turns a name into what the keys of all copies of one operation start with. Newer ones sort first.
pub fn push_order(name: &mut Vec<u8>, order: OrderKey) {
    name.extend_from_slice(&(!order.time).to_be_bytes());
    name.extend_from_slice(&(!order.session).to_be_bytes());
}

/// Turns a name into the key of a record.
pub fn push_record(name: &mut Vec<u8>, order: OrderKey, position: Position) {
    push_positions(name, order, &[position]);
}

/// Likewise for a record of a late file, which counts only together with its `partner`.
pub fn push_late_record(name: &mut Vec<u8>, order: OrderKey, position: Position, partner: Position) {
    push_positions(name, order, &[position, partner]);
}

fn push_positions(name: &mut Vec<u8>, order: OrderKey, positions: &[Position]) {
    let start = name.len();
    push_order(name, order);
    let mut encoded = [0; 28];
    for position in positions {
        name.extend_from_slice(
            postcard::to_slice(position, &mut encoded).expect("a position takes at most 28 bytes"),
        );
    }
    name.push((name.len() - start) as u8);
}

/// The second position in the key of a late file's record.
pub fn partner(key: &[u8]) -> Option<Position> {
    let positions = key.get(name_of(key).len() + 2 * size_of::<u64>()..key.len().checked_sub(1)?)?;
    let (_, rest) = postcard::take_from_bytes::<Position>(positions).ok()?;
    postcard::from_bytes(Some(rest).filter(|rest| !rest.is_empty())?).ok()
}

pub fn parse_record(key: &[u8]) -> Result<(OrderKey, Position), Damaged> {
    let parse = || {
        let (time, rest) = key[name_of(key).len()..].split_first_chunk()?;
        let (session, rest) = rest.split_first_chunk()?;
        let (lane, log, end): (LaneId, LogId, Offset) = postcard::from_bytes(rest).ok()?;
        let order = OrderKey { time: !u64::from_be_bytes(*time), session: !u64::from_be_bytes(*session) };
        Some((order, Position { lane, log, end }))
    };
    parse().ok_or(Damaged("key in the index"))
}

/// The key of the part of a record's pieces that ends `end` bytes into them.
pub fn part(record: &[u8], end: u64) -> Vec<u8> {
    [&[0], record, &end.to_be_bytes(), &[0]].concat()
}

/// The key of the record that a part belongs to.
pub fn record_of_part(part: &[u8]) -> &[u8] {
    part.get(1..part.len().saturating_sub(size_of::<u64>() + 1)).unwrap_or_default()
}
