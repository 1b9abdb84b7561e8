//! A table as it would be without the records that are stamped after some time.

use plait_model::history::{AsOf, seen};
use plait_model::{LaneId, Offset, OrderKey, Position, SiteId, Time, late, stored};

use crate::error::{Error, Result};
use crate::key;
use crate::reclaim::Pruned;
use crate::record::Sight;
use crate::table::{Cursor, Rows, Scan, Sieve, Table};

#[derive(Clone, Copy)]
pub struct PastTable<'a> {
    pub table: &'a dyn Table,
    pub as_of: AsOf,
    pub sight: Sight<'a>,
    pub pruned: &'a Pruned,
}

struct PastScan<'a> {
    of: PastTable<'a>,
    rows: Box<dyn Scan + 'a>,
    /// A name, with the time and the lags of the side's last change there.
    side: (Vec<u8>, Option<(Time, Vec<u8>)>),
}

impl PastScan<'_> {
    fn skip_later(&mut self) -> Result<()> {
        while self.is_at_a_later_row()? {
            self.rows.advance()?;
        }
        Ok(())
    }

    fn is_at_a_later_row(&mut self) -> Result<bool> {
        let PastTable { as_of, sight, pruned, .. } = self.of;
        let Some((row, _)) = self.rows.row().filter(|(row, _)| key::is_record(row)) else { return Ok(false) };
        let (name, (OrderKey { time, .. }, position)) = (key::name_of(row), key::parse_record(row)?);
        let renamed = key::partner(row).and_then(|_| late::time_in(key::path_of(name)));
        if time.max(renamed.unwrap_or(0)) > as_of.time {
            return Ok(true);
        } else if !sight.view.contains(position) && pruned.may_have_gone_by(name, time, position) {
            return Err(Error::Expired);
        }
        let Some(site) = as_of.side else { return Ok(false) };
        if self.side.0 != name {
            self.side = (name.into(), self.of.last_change(name, site)?);
        }
        let latest =
            self.side.1.as_ref().and_then(|(own, lags)| seen::latest(lags, (site, *own), position.lane));
        Ok(latest.is_some_and(|latest| latest < time))
    }
}

impl PastTable<'_> {
    fn last_change(&self, name: &[u8], site: SiteId) -> Result<Option<(Time, Vec<u8>)>> {
        let mut cursor = Cursor::name(self.table, name)?;
        while let Some((row, value)) = cursor.row() {
            if key::is_record(row)
                && let (key, position @ Position { lane, .. }) = key::parse_record(row)?
                && lane.author().site == site
                && key.time <= self.as_of.time
                && self.sight.has(position)
                && let (lags @ [_, ..], _) = stored::split_lags(value.get(1..).unwrap_or_default())
            {
                return Ok(Some((key.time, lags.into())));
            }
            cursor.advance()?;
        }
        Ok(None)
    }
}

impl Scan for PastScan<'_> {
    fn row(&self) -> Option<(&[u8], &[u8])> {
        self.rows.row()
    }

    fn advance(&mut self) -> Result<()> {
        self.rows.advance()?;
        self.skip_later()
    }
}

impl Table for PastTable<'_> {
    fn scan(&self, from: &[u8], to: &[u8], name: Option<&[u8]>) -> Result<Box<dyn Scan + '_>> {
        let mut scan =
            PastScan { of: *self, rows: self.table.scan(from, to, name)?, side: Default::default() };
        scan.skip_later()?;
        Ok(Box::new(scan))
    }

    fn write(&self, rows: &Rows, lane: LaneId, to: Offset) -> Result<()> {
        self.table.write(rows, lane, to)
    }

    fn prune(&self, sieve: Sieve) -> Result<()> {
        self.table.prune(sieve)
    }
}
