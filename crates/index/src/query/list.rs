//! Listings.
//!
//! The directory `a` is listed before `a.txt`, but its children are stored after it. So a flat listing
//! gathers a page in stored order, looks ahead for the few directories that sort at or before the
//! page's last name and are stored after it, and then sorts.

use std::collections::BTreeSet;

use plait_model::page::Page;
use plait_model::query::{Detail, File, Stat};
use plait_model::{Moved, Position, cut::keep_highest};

use super::page::{Pager, item_bytes};
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::table::Cursor;
use crate::vacancies::Crossing;

pub fn recursive(reader: Reader, pager: Pager<File>, detail: Detail) -> Result<Page<File>> {
    let mut crossing = crossing(reader, &pager);
    let page = pager.walk(reader.table, |pager, name, cursor| {
        add_stored(reader, pager, name, cursor, &mut crossing, detail)
    })?;
    crossing.interrupt().map(|()| page)
}

fn crossing<'a>(reader: Reader<'a>, pager: &Pager<File>) -> Crossing<'a> {
    Crossing::new(reader, key::below(pager.container, pager.dir.as_bytes()), pager.keys().0)
}

pub fn flat(reader: Reader, mut pager: Pager<File>, detail: Detail) -> Result<Page<File>> {
    let children_at = key::below(pager.container, pager.dir.as_bytes()).len();
    let (from, to) = pager.keys();
    let mut cursor = Cursor::range(reader.table, &from, to)?;
    let crossing = &mut crossing(reader, &pager);
    let (mut name, mut highest) = (Vec::new(), Vec::new());
    // The directories whose place in the page is settled.
    let mut settled = BTreeSet::new();
    while !pager.is_full() && cursor.copy_name(&mut name) {
        if let Some(slash) = name[children_at..].iter().position(|&byte| byte == b'/') {
            let prefix = name[..=children_at + slash].to_vec();
            name = [&prefix[..prefix.len() - 1], &[0]].concat();
            let is_wanted = pager.is_above_after(key::path_of(&name));
            if is_wanted && settled.insert(name.clone()) {
                add_implicit(reader, &mut pager, &name, &prefix, &mut cursor, crossing)?;
            } else {
                crossing.interrupt()?;
            }
            cursor.skip_prefix(&prefix)?;
            if !is_wanted {
                continue;
            }
        } else {
            let listed = pager.items.len();
            add_stored(reader, &mut pager, &name, &mut cursor, crossing, detail)?;
            if pager.items.get(listed).is_some_and(|file| file.stat.is_dir()) {
                settled.insert(name.clone());
            }
            cursor.skip_prefix(&name)?;
        }
        if name > highest {
            std::mem::swap(&mut name, &mut highest);
        }
    }

    crossing.interrupt()?;
    let more = cursor.row().is_some();
    if more {
        for end in (children_at + 1..highest.len()).filter(|&end| highest[end] < b'/') {
            let name = [&highest[..end], &[0]].concat();
            if pager.is_above_after(key::path_of(&name)) && settled.insert(name.clone()) {
                let prefix = [&highest[..end], b"/"].concat();
                let mut cursor = Cursor::range(reader.table, &prefix, key::past(&prefix))?;
                add_implicit(reader, &mut pager, &name, &prefix, &mut cursor, crossing)?;
                crossing.interrupt()?;
            }
        }
    }
    // The sort is stable, so a file stays before the directory with its path.
    pager.items.sort_by(|a, b| a.stat.path.cmp(&b.stat.path));
    let last = pager.items.get(pager.limit - 1).map(|file| file.stat.path.clone());
    let mut page = pager.finish(more.then_some(&highest))?;
    if let Some(last) = last.filter(|last| page.items.last().is_some_and(|file| file.stat.path > *last)) {
        page.items.retain(|file| file.stat.path <= last);
        page.until = Some(last);
    }
    Ok(page)
}

fn add_stored(
    reader: Reader,
    pager: &mut Pager<File>,
    name: &[u8],
    cursor: &mut Cursor,
    crossing: &mut Crossing,
    detail: Detail,
) -> Result<()> {
    let before = pager.decided_by.len();
    let file = reader.file(name, cursor, detail, pager.decided_by)?;
    pager.looked(&[]);
    let Some(file) = file else {
        cursor.skip_prefix(name)?;
        let positions = pager.decided_by[before..].to_vec();
        return crossing.pass(name, &positions, cursor, pager.decided_by);
    };
    add(pager, file);
    crossing.interrupt()
}

/// Adds the directory `name` if something exists below it. `cursor` is at the
/// first row that starts with `prefix`, if there is one.
fn add_implicit(
    reader: Reader,
    pager: &mut Pager<File>,
    name: &[u8],
    prefix: &[u8],
    cursor: &mut Cursor,
    crossing: &mut Crossing,
) -> Result<()> {
    let mut hidden_by: Vec<Position> = Vec::new();
    let mut child = Vec::new();
    while cursor.copy_name(&mut child) && child.starts_with(prefix) {
        let version = reader.version_at(&child, cursor)?;
        if version.state.inode.is_some() {
            pager.looked(&version.positions);
            let stat = Stat::implicit_dir(key::checked_path(name)?);
            add(pager, File { stat, pieces: Vec::new(), moved: Moved::default(), vouchers: Vec::new() });
            return crossing.interrupt();
        }
        pager.looked(&[]);
        if hidden_by.len() == hidden_by.capacity() {
            keep_highest(&mut hidden_by);
            hidden_by.reserve(hidden_by.len());
        }
        hidden_by.extend(&version.positions);
        cursor.skip_prefix(&child)?;
        crossing.pass(&child, &version.positions, cursor, &mut hidden_by)?;
    }
    pager.looked(&hidden_by);
    Ok(())
}

fn add(pager: &mut Pager<File>, file: File) {
    let bytes = item_bytes(&file.stat.path, Some(&file.stat), &file.pieces)
        + size_of_val(&file.moved.seen[..])
        + size_of_val(&file.moved.seen[..]);
    pager.push(file, bytes);
}
