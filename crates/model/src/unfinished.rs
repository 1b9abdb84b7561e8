//! Tells a file that a writer still has open from one that is whole.
//!
//! Each write through an open file is [marked](crate::stored::is_unfinished), and the last close is a record of its own.
//! A view has a prefix of each log, so a file with a marked write and no later [`closing`] may lack its end.

use serde::{Deserialize, Serialize};

use crate::{Change, SessionId, SiteId};

/// A closing is stored as the removal of this metadata key, which no file has.
const KEY: &str = "\0open";
/// A file tells so many open writers apart. The site of any other counts as having it open until it is replaced.
const MOST_WRITERS: usize = 1024;

/// Says that its session no longer has the file at the path open. It changes nothing else, and is never void or late.
pub fn closing() -> Change {
    Change::SetAttrs { mode: None, mtime: None, meta: [(KEY.into(), None)].into() }
}

pub fn is_closing(change: &Change) -> bool {
    matches!(change, Change::SetAttrs { mode: None, mtime: None, meta } if meta.len() == 1 && meta.get(KEY) == Some(&None))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites(u64);

impl Sites {
    pub fn with(self, site: SiteId) -> Self {
        Self(self.0 | 1 << site.0)
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = SiteId> {
        (0..SiteId::LIMIT).filter(move |site| self.0 >> site & 1 == 1).map(SiteId)
    }
}

/// Where a file is written through an open file. It is no part of the file's state, so all are equal.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub struct OpenAt {
    pub now: Sites,
    pub ever: Sites,
}

impl PartialEq for OpenAt {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Follows a file's records in the order of their keys. All are equal too.
#[derive(Clone, Debug, Default, Eq)]
pub struct OpenWriters {
    /// In order.
    sessions: Vec<(SessionId, SiteId)>,
    unlisted: Sites,
    ever: Sites,
}

impl PartialEq for OpenWriters {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl OpenWriters {
    pub fn note_write(&mut self, session: SessionId, site: SiteId) {
        self.ever = self.ever.with(site);
        match self.sessions.binary_search_by_key(&session, |&(session, _)| session) {
            Ok(_) => {}
            Err(at) if self.sessions.len() < MOST_WRITERS => self.sessions.insert(at, (session, site)),
            Err(_) => self.unlisted = self.unlisted.with(site),
        }
    }

    pub fn note_closing(&mut self, session: SessionId) {
        self.sessions.retain(|&(other, _)| other != session);
    }

    pub fn sites(&self) -> OpenAt {
        let now = self.sessions.iter().fold(self.unlisted, |sites, &(_, site)| sites.with(site));
        OpenAt { now, ever: self.ever }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_has_the_file_open_until_each_of_its_writers_has_closed_it() {
        let mut writers = OpenWriters::default();
        let open = |writers: &OpenWriters| writers.sites().now.iter().map(|site| site.0).collect::<Vec<_>>();
        for (session, site) in [(7, 1), (5, 1), (7, 1), (6, 63)] {
            writers.note_write(session, SiteId(site));
        }
        writers.note_closing(7);
        assert_eq!(open(&writers), [1, 63]);
        writers.note_closing(5);
        assert_eq!(open(&writers), [63]);
        (10..10 + MOST_WRITERS as u64).for_each(|session| writers.note_write(session, SiteId(2)));
        (0..2 * MOST_WRITERS as u64).for_each(|session| writers.note_closing(session));
        assert_eq!(open(&writers), [2]);
    }
}
