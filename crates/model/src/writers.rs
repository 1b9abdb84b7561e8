//! Who has written to a file, and when those writes reached the site.

use serde::{Deserialize, Serialize};

use crate::ids::SECOND;
use crate::{OrderKey, SessionId, SiteId, Time};

/// Another site's write is late unless it shows within this time of its stamp.
pub const PROMPTLY: Time = 2 * SECOND;

/// Of the writes since a file's last put or delete. Void writes and renames count too.
///
/// It is no part of the file's state, so all are equal.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Writers {
    /// The time of the latest, if several sessions have written. The site may have shown it before an earlier one.
    pub unordered_until: Option<Time>,
    /// The site that began the file or last rewrote it. Renames and links keep it.
    pub home: Option<SiteId>,
    /// `None` unless another site has written.
    pub foreign: Option<Foreign>,
}

/// The writes of other sites than the one that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foreign {
    /// Of the writes. It tells of one that arrives under a later one.
    pub checksum: u16,
    /// A time by which the late ones showed, or zero. Replicas of the index may give different ones.
    pub shown_by: Time,
}

impl PartialEq for Writers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Writers {
    /// The ctime of a file whose last write has the time `last`. It is after each moment at which the site lacked one of
    /// the other sites' writes, and differs from the ctime of such a moment.
    pub fn ctime(self, last: Time) -> Time {
        let arrival =
            |it: Foreign| last.saturating_add(PROMPTLY).max(it.shown_by).saturating_add(it.checksum.into());
        self.foreign.map_or(last, arrival)
    }

    /// Keeps the ctime that was given for the same writes.
    pub fn keep_arrival(&mut self, earlier: Self) {
        if self.foreign.zip(earlier.foreign).is_some_and(|(new, old)| new.checksum == old.checksum) {
            self.foreign = earlier.foreign;
        }
    }
}

/// Takes a path's records in any order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    latest: Time,
    first: Option<SessionId>,
    are_several: bool,
    pub home: Option<SiteId>,
}

impl Tally {
    pub fn add(&mut self, key: OrderKey) {
        self.are_several |= *self.first.get_or_insert(key.session) != key.session;
        self.latest = self.latest.max(key.time);
    }

    /// One session's writes show in order everywhere.
    pub fn writers(self, foreign: Option<Foreign>) -> Writers {
        Writers { unordered_until: self.are_several.then_some(self.latest), home: self.home, foreign }
    }
}
