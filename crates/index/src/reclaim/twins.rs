//! Operations that were sent twice, and have a dead copy beside one that is held back. The dead one's row stays, since only
//! that tells that the other is no lost write.

use plait_model::OrderKey;
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::key;

#[derive(Default)]
pub struct Twins {
    last: (Vec<u8>, OrderKey),
    last_matters: bool,
    found: FxHashSet<(Vec<u8>, OrderKey)>,
}

impl Twins {
    /// Takes records in the order of the table.
    pub fn meet(&mut self, name: &[u8], key: OrderKey, matters: bool) {
        if self.last.1 != key || self.last.0 != name {
            name.clone_into(&mut self.last.0);
            (self.last.1, self.last_matters) = (key, matters);
        } else if self.last_matters != matters {
            self.found.insert(self.last.clone());
        }
    }

    pub fn has(&self, row: &[u8]) -> Result<bool> {
        Ok(!self.found.is_empty()
            && self.found.contains(&(key::name_of(row).into(), key::parse_record(row)?.0)))
    }
}
