//! A table as it would be without the records that are stamped after some time.

use plait_model::history::seen::Outlook;
use plait_model::history::{AsOf, Doubt};
use plait_model::{LaneId, Offset, OrderKey, Position, SiteId, Time, late, stored};

use crate::error::{Error, Result};
use crate::key;
use crate::reclaim::Pruned;
use crate::record::{NO_CHANGE, Sight};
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
    /// A name, with the time and the outlook of the side's last change there.
    side: (Vec<u8>, Option<(Time, Outlook)>),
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
        let Some((row, value)) = self.rows.row().filter(|(row, _)| key::is_record(row)) else {
            return Ok(false);
        };
        let (name, (OrderKey { time, .. }, position)) = (key::name_of(row), key::parse_record(row)?);
        let renamed = key::partner(row).and_then(|_| late::time_in(key::path_of(name)));
        if time.max(renamed.unwrap_or(0)) > as_of.time {
            let was_made = |it: Outlook| it.lead > 0 && time.saturating_sub(it.lead) <= as_of.time;
            return match !as_of.is_stamp && sight.has(position) && outlook(value).is_some_and(was_made) {
                true => Err(Error::Doubtful(Doubt::StampedAhead(key::checked_path(name)?, time))),
                false => Ok(true),
            };
        } else if !sight.view.contains(position) && pruned.may_have_gone_by(name, time, position) {
            return Err(Error::Expired);
        }
        let Some(site) = as_of.side else { return Ok(false) };
        if self.side.0 != name {
            self.side = (name.into(), self.of.last_change(name, site)?);
        }
        let Some((own, outlook)) = &self.side.1 else { return Ok(false) };
        if outlook.lags.is_empty() && position.lane.author().site != site && sight.has(position) {
            return Err(Error::Doubtful(Doubt::UnknownSide(key::checked_path(name)?)));
        }
        let is_unseen = outlook.misses((site, *own), position, time);
        if is_unseen && pruned.may_have_gone_by(name, time, position) {
            Err(Error::Expired)
        } else {
            Ok(is_unseen)
        }
    }
}

fn outlook(value: &[u8]) -> Option<Outlook> {
    stored::outlook(value.get(1..).filter(|_| value[0] != NO_CHANGE)?)
}

impl PastTable<'_> {
    fn last_change(&self, name: &[u8], site: SiteId) -> Result<Option<(Time, Outlook)>> {
        let mut cursor = Cursor::name(self.table, name)?;
        while let Some((row, value)) = cursor.row() {
            if key::is_record(row)
                && let (key, position @ Position { lane, .. }) = key::parse_record(row)?
                && lane.author().site == site
                && key.time <= self.as_of.time
                && self.sight.has(position)
                && let Some(outlook) = outlook(value)
            {
                return Ok(Some((key.time, outlook)));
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
