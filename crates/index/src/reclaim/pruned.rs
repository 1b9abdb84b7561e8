//! The floor by which a table has been pruned.

use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use plait_model::query::Ask;
use plait_model::{Cut, Retained, View, codec};

use crate::error::{Error, Result};
use crate::key;
use crate::table::Table;

/// The key of the row that says by what the table has been pruned. It sorts before all others.
pub const PRUNED_BY: &[u8] = &[0, 0];

/// By what a table has been pruned, and so which views it can no longer answer at.
#[derive(Default)]
pub struct Pruned(RwLock<(Arc<Retained>, Weak<Cut>)>);

impl Pruned {
    pub fn of(table: &dyn Table) -> Result<Self> {
        let scan = table.scan(PRUNED_BY, &key::past(PRUNED_BY), None)?;
        let retained = scan.row().map(|(_, value)| codec::decode(value, "floor of the index")).transpose()?;
        Ok(Self(RwLock::new((retained.unwrap_or_default(), Weak::new()))))
    }

    pub fn by(&self) -> Arc<Retained> {
        self.0.read().0.clone()
    }

    /// Must come before the rows go.
    pub fn raise(&self, retained: &Arc<Retained>) {
        *self.0.write() = (retained.clone(), Weak::new());
    }

    /// Must come after the rows are read. The last cut to cover the floor is remembered.
    pub fn check(&self, view: &View, asks: &[Ask]) -> Result<()> {
        if self.0.read().1.as_ptr() == Arc::as_ptr(&view.cut) {
            return Ok(());
        }
        let retained = self.by();
        if view.cut.covers(&retained.floor) {
            let (latest, covering) = &mut *self.0.write();
            if Arc::ptr_eq(latest, &retained) {
                *covering = Arc::downgrade(&view.cut);
            }
        } else if !asks.iter().all(|ask| retained.keeps(&ask.container, view)) {
            return Err(Error::Expired);
        }
        Ok(())
    }

    pub fn check_since(&self, since: &Cut, asks: &[Ask]) -> Result<()> {
        if since.covers(&self.by().floor) {
            Ok(())
        } else {
            self.check(&Arc::new(since.clone()).into(), asks)
        }
    }
}
