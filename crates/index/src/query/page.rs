//! Gathers one page of what lies below a directory, within bounds on its items, bytes and work.

use plait_model::change::meta_bytes;
use plait_model::page::Page;
use plait_model::query::Stat;
use plait_model::{Path, Piece, Position, limits};

use crate::error::Result;
use crate::key;
use crate::table::{Cursor, Table};
use crate::tuning::Tuning;

/// A page with this many items is likely to fill.
const LONG: usize = 256;

pub struct Pager<'a, T> {
    pub container: &'a str,
    pub dir: &'a Path,
    pub after: Option<&'a Path>,
    pub limit: usize,
    pub items: Vec<T>,
    pub decided_by: &'a mut Vec<Position>,
    paths_left: usize,
    bytes_left: usize,
}

impl<'a, T> Pager<'a, T> {
    pub fn new(
        container: &'a str,
        dir: &'a Path,
        after: Option<&'a Path>,
        limit: u32,
        tuning: &Tuning,
        decided_by: &'a mut Vec<Position>,
    ) -> Self {
        let limit = (limit as usize).clamp(1, limits::PAGE);
        let (paths_left, bytes_left) = (tuning.page_paths, tuning.page_bytes);
        Self { container, dir, after, limit, items: Vec::new(), decided_by, paths_left, bytes_left }
    }

    /// The first key of the paths that are below the directory and above `after`, and the key past them.
    pub fn keys(&self) -> (Vec<u8>, Vec<u8>) {
        let prefix = key::below(self.container, self.dir.as_bytes());
        let end = key::past(&prefix);
        let after = self.after.map(|after| key::past(&key::name(self.container, after.as_bytes())));
        (prefix.max(after.unwrap_or_default()), end)
    }

    pub fn is_above_after(&self, path: &[u8]) -> bool {
        self.after.is_none_or(|after| path > after.as_bytes())
    }

    /// Counts one path that was looked at, and the positions that decided what the page says of it.
    pub fn looked(&mut self, positions: &[Position]) {
        self.decided_by.extend(positions);
        self.paths_left = self.paths_left.saturating_sub(1);
    }

    pub fn push(&mut self, item: T, bytes: usize) {
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        if self.items.len() == LONG {
            self.items.reserve(self.limit);
        }
        self.items.push(item);
    }

    pub fn is_full(&self) -> bool {
        self.items.len() >= self.limit
            || self.paths_left == 0
            || self.bytes_left <= size_of_val(&self.decided_by[..])
    }

    /// Ends the page, after the path with the name `until` if more may follow.
    pub fn finish(self, until: Option<&[u8]>) -> Result<Page<T>> {
        Ok(Page { items: self.items, until: until.map(key::checked_path).transpose()? })
    }

    /// Fills the page with what `visit` makes of each stored name in [`Pager::keys`].
    pub fn walk(
        mut self,
        table: &dyn Table,
        mut visit: impl FnMut(&mut Self, &[u8], &mut Cursor) -> Result<()>,
    ) -> Result<Page<T>> {
        let (from, to) = self.keys();
        let mut cursor = Cursor::range(table, &from, to)?;
        let mut name = Vec::new();
        while cursor.copy_name(&mut name) {
            visit(&mut self, &name, &mut cursor)?;
            cursor.skip_prefix(&name)?;
            if self.is_full() && cursor.row().is_some() {
                return self.finish(Some(&name));
            }
        }
        self.finish(None)
    }
}

/// About what an item adds to a reply.
pub fn item_bytes(path: &Path, stat: Option<&Stat>, pieces: &[Piece]) -> usize {
    let origin = |stat: &Stat| stat.lineage.origin.as_ref().map_or(0, size_of_val) + stat.ties.weight();
    let digests = stat.and_then(|stat| stat.digests.as_deref()).map_or(0, str::len);
    let stat = stat.map_or(0, |stat| path.as_bytes().len() + 40 + meta_bytes(&stat.meta) + origin(stat));
    path.as_bytes().len() + stat + digests + size_of_val(pieces)
}
