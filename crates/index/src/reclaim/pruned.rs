//! The floor by which a table has been pruned.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use plait_model::history::History;
use plait_model::query::{Ask, Query};
use plait_model::topology::Lost;
use plait_model::{Cut, OrderKey, Position, Retained, Time, View, codec};

use crate::error::{Error, Result};
use crate::key;
use crate::record::{self, Sight};
use crate::table::{Cursor, Rows, Table};

/// The key of the row that says by what the table has been pruned. It sorts before all others.
pub const PRUNED_BY: &[u8] = &[0, 0];

/// A part of that row. Releases before 0.6.0 lack it, and some of them pruned what a put with lost bytes had replaced.
const RULES: u8 = 1;

/// By what a table has been pruned, and so which views it can no longer answer at.
#[derive(Default)]
pub struct Pruned {
    by: RwLock<(Arc<Retained>, Weak<Cut>)>,
    /// What it has kept below that floor.
    history: RwLock<Arc<History>>,
    /// How many ranges had been declared lost by then.
    losses: AtomicUsize,
    /// Which ones. A table from before 0.8.0 learns that from the first check.
    lost: RwLock<Vec<Lost>>,
    /// Where the [unmet](key::UNMET) renames are.
    unmet: RwLock<Vec<Position>>,
}

impl Pruned {
    pub fn of(table: &dyn Table) -> Result<Self> {
        let scan = table.scan(PRUNED_BY, &key::past(PRUNED_BY), None)?;
        let unlisted = |(_, value)| {
            // Tables of 0.3.0 lack the count too. By earlier rules, no loss counts as known.
            let what = "floor of the index";
            let earlier = || codec::decode(value, what).map(|(retained, _): (_, usize)| retained);
            codec::decode(value, what)
                .map(|(retained, losses, _): (_, _, u8)| (retained, losses))
                .or_else(|_| earlier().or_else(|_| codec::decode(value, what)).map(|retained| (retained, 0)))
        };
        let decode = |row @ (_, value)| {
            codec::decode(value, "floor of the index")
                .map(|(retained, losses, _, lost): (_, _, u8, _)| ((retained, losses), lost))
                .or_else(|_| unlisted(row).map(|by| (by, Vec::new())))
        };
        let with_history = |row @ (_, value)| {
            let without = |by: ((Arc<Retained>, _), _)| (History::back_to(by.0.0.floor.time), by);
            codec::decode(value, "floor of the index")
                .map(|(retained, losses, _, lost, history): (_, _, u8, _, _)| {
                    (history, ((retained, losses), lost))
                })
                .or_else(|_| decode(row).map(without))
        };
        let (history, ((retained, losses), lost)) =
            scan.row().map(with_history).transpose()?.unwrap_or_default();
        let history = RwLock::new(history.into());
        let (mut cursor, mut unmet) = (Cursor::range(table, key::UNMET, key::past(key::UNMET))?, Vec::new());
        while let Some((row, _)) = cursor.row() {
            unmet.push(key::parse_record(row)?.1);
            cursor.advance()?;
        }
        let by = RwLock::new((retained, Weak::new()));
        Ok(Self { by, history, losses: AtomicUsize::new(losses), lost: lost.into(), unmet: unmet.into() })
    }

    /// The value for [`PRUNED_BY`].
    pub fn row(retained: &Retained, history: &History, lost: &[Lost]) -> Vec<u8> {
        codec::encode(&(retained, lost.len(), RULES, lost, history))
    }

    pub fn by(&self) -> Arc<Retained> {
        self.by.read().0.clone()
    }

    pub fn history(&self) -> Arc<History> {
        self.history.read().clone()
    }

    pub fn lost(&self) -> Vec<Lost> {
        self.lost.read().clone()
    }

    /// Must come before the rows go.
    pub fn raise(&self, retained: &Arc<Retained>, history: &History, lost: &[Lost]) {
        // A restored site can claim more than is left here.
        let (mut left, before) = (History { marks: Vec::new(), ..history.clone() }, self.history());
        Arc::make_mut(&mut left.reach).join(&before.reach);
        left.leased.follow(&before.leased, &self.by().floor);
        *self.history.write() = left.into();
        *self.lost.write() = lost.into();
        self.losses.store(lost.len(), SeqCst);
        *self.by.write() = (retained.clone(), Weak::new());
    }

    /// A range that is declared lost afterwards may have had the records that superseded the pruned ones.
    pub fn check_losses(&self, lost: &[Lost]) -> Result<()> {
        let losses = self.losses.load(SeqCst);
        if (1..=lost.len()).contains(&losses) && self.lost.read().len() < losses {
            let known = &mut *self.lost.write();
            known.extend_from_slice(&lost[known.len().min(losses)..losses]);
        }
        let mut later = lost.iter().skip(losses);
        if later.any(|it| it.range.start < self.by.read().0.floor.upto(it.lane)) {
            Err(Error::Revived)
        } else {
            Ok(())
        }
    }

    pub fn note_unmet(&self, rows: &mut Rows, rename: Position) {
        let mut row = key::UNMET.to_vec();
        key::push_record(&mut row, OrderKey::default(), rename);
        rows.push(&row, &[&[record::NO_CHANGE]]);
        self.unmet.write().push(rename);
    }

    /// Fails if a loss or a rename in `sight` may need pruned records. A rename that is given up is never in sight.
    pub fn check_revived(&self, sight: Sight) -> Result<()> {
        if self.unmet.read().iter().any(|&rename| sight.has(rename)) {
            return Err(Error::Revived);
        }
        self.check_losses(sight.lost)
    }

    /// Must come after the rows are read. The last cut to cover the floor is remembered.
    pub fn check(&self, view: &View, asks: &[Ask]) -> Result<()> {
        if self.by.read().1.as_ptr() == Arc::as_ptr(&view.cut) {
            return Ok(());
        }
        let (retained, history) = (self.by(), self.history());
        if view.cut.covers(&retained.floor) {
            let (latest, covering) = &mut *self.by.write();
            if Arc::ptr_eq(latest, &retained) {
                *covering = Arc::downgrade(&view.cut);
            }
        } else if !asks.iter().all(|ask| {
            matches!(ask.query, Query::AsOf(..))
                || retained.keeps(&ask.container, view)
                || history.leased.keeps(&ask.container, &view.cut)
        }) {
            return Err(Error::Expired);
        }
        Ok(())
    }

    /// Whether the record may have superseded some that are pruned.
    pub fn may_have_gone_by(&self, name: &[u8], time: Time, position: Position) -> bool {
        let reach = |container| self.history().reach.of_path(&container, key::path_of(name));
        self.by().floor.contains(position) && key::checked_container(name).is_some_and(|it| time <= reach(it))
    }

    /// Whether records that an earlier cut showed may be gone. What superseded them is not, so a watch or follow can
    /// still tell what may have changed. Must come after the rows are read.
    pub fn has_passed(&self, since: &Cut) -> bool {
        !since.covers(&self.by().floor)
    }
}

#[cfg(test)]
mod tests {
    use plait_model::{LaneCut, LaneId};

    use super::*;
    use crate::table::{MemoryTable, Rows};

    #[test]
    fn a_table_that_an_earlier_release_pruned_after_a_loss_is_rebuilt() {
        let floor = Cut { lanes: [(LaneId(1), LaneCut::at(9))].into_iter().collect(), ..Cut::default() };
        let retained = Retained { floor: floor.into(), ..Retained::default() };
        let lost = [Lost { lane: LaneId(1), range: 3..5, time: 0 }];
        let opened = |value: &[u8]| {
            let mut rows = Rows::default();
            rows.push(PRUNED_BY, &[value]);
            Pruned::of(&MemoryTable::holding(rows)).unwrap()
        };
        assert!(opened(&Pruned::row(&retained, &History::default(), &lost)).check_losses(&lost).is_ok());
        assert_eq!(opened(&Pruned::row(&retained, &History::default(), &lost)).lost(), lost);
        let unlisted = opened(&codec::encode(&(&retained, lost.len(), RULES)));
        assert!(unlisted.check_losses(&lost).is_ok());
        assert_eq!(unlisted.lost(), lost);
        for earlier in [codec::encode(&(&retained, lost.len())), codec::encode(&retained)] {
            assert!(opened(&earlier).check_losses(&[]).is_ok());
            assert!(matches!(opened(&earlier).check_losses(&lost).unwrap_err(), Error::Revived));
        }
    }
}
