//! Who has written to a file, which tells whether a write may have arrived after a later one.

use serde::{Deserialize, Serialize};

use crate::{OrderKey, SessionId, SiteId, Time};

/// Of a file that several sessions have written since its last put or delete. Void writes and renames count too.
///
/// It is no part of the file's state, so all are equal.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Writers {
    latest: Time,
    /// A bit for each.
    sites: u64,
}

impl PartialEq for Writers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Writers {
    /// The time of the latest write, if `site` may have shown that one before it had all that are earlier.
    pub fn unordered_until(self, site: SiteId) -> Option<Time> {
        (self.sites & !(1 << site.0) != 0).then_some(self.latest)
    }
}

/// Takes a path's records in any order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    all: Writers,
    first: Option<SessionId>,
    are_several: bool,
}

impl Tally {
    pub fn add(&mut self, key: OrderKey, site: SiteId) {
        self.are_several |= *self.first.get_or_insert(key.session) != key.session;
        self.all = Writers { latest: self.all.latest.max(key.time), sites: self.all.sites | 1 << site.0 };
    }

    /// One session's writes show in order everywhere.
    pub fn writers(self) -> Writers {
        if self.are_several { self.all } else { Writers::default() }
    }
}
