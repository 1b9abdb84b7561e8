//! A file that is open for writing: its names, and its writes until each is known to be under all of them.
//!
//! A write is one operation on the names that its writer knows. It misses a name that the file has got since, and comes too
//! late for one that has moved. [`OpenFile::confirm`] finds both, and [resends](plait_model::resend) the write there.
//! It keeps no bytes for that, and has no clock.

mod search;

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use plait_model::change::Amendment;
use plait_model::late::{Fate, Fills};
use plait_model::query::Stat;
use plait_model::{OrderKey, Path};
use plait_protocol::Error;

use crate::{Claim, Result, Session};

/// A path, and the operation by which a write names the file there.
pub type FileName = (Path, OrderKey);

/// What a write does, as far as that decides what its writer can lose.
#[derive(Clone, Copy, Default)]
pub struct Written {
    /// Nothing that came before it matters.
    pub starts_over: bool,
    /// The file has bytes from it.
    pub fills: bool,
    pub has_offset: bool,
}

/// Writes in a row that went to the same names.
#[derive(Clone)]
struct Run {
    names: Vec<FileName>,
    last: OrderKey,
}

#[derive(Clone, Default)]
pub struct OpenFile {
    /// Where its next write goes.
    names: Vec<FileName>,
    /// The writes that some of its names may lack.
    unconfirmed: Vec<Run>,
    /// Its last write, under one of the names that it went to.
    last: Option<(FileName, OrderKey)>,
    /// The writes that gave it bytes, for each path that it had.
    fills: Vec<(Path, Fills)>,
    /// Whether all its writes at an offset, if it has had any, were those of a lock file's holder.
    is_shared: Option<bool>,
}

/// What has become of an open file.
#[derive(Default)]
pub struct Whereabouts {
    /// All that it has now. None if it was deleted or replaced.
    pub names: Vec<Stat>,
    /// It lives on without a write, whose only names were deleted or replaced.
    pub lacks_a_write: bool,
    pub has_moved: bool,
    /// Someone has started it over on its way, so its writers' offsets mean nothing.
    pub is_rewritten: bool,
}

/// Why [`OpenFile::confirm`] turns to a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum News {
    /// The file has got or lost this name, or the name has just been given its writes.
    Name,
    /// It has been given other writers' writes.
    Change,
}

impl OpenFile {
    pub fn new(names: Vec<FileName>) -> Self {
        Self { names, ..Self::default() }
    }

    /// The same, for a caller that has moved the file or looked at it.
    pub fn with_names(self, names: Vec<FileName>) -> Self {
        Self { names, ..self }
    }

    pub fn names(&self) -> &[FileName] {
        &self.names
    }

    /// Makes a change under all its names. `data` becomes the amendment's pieces.
    pub async fn write(&mut self, session: &Session, amendment: Amendment, data: Bytes) -> Result<OrderKey> {
        let [(path, born), others @ ..] = &self.names[..] else { return Err(self.stale()) };
        let has_offset = plait_model::Change::from(amendment.clone()).has_offset();
        let fills = !data.is_empty() || matches!(amendment, Amendment::Truncate { size: 1.. });
        let pending = session.start_amending((path, *born), others, amendment, data).await?;
        let (key, names) = (pending.key(), self.names.clone());
        pending.await?;
        self.note_write(
            names.iter().map(|(path, born)| (path, *born)),
            key,
            Written { starts_over: false, fills, has_offset },
        );
        Ok(key)
    }

    /// For a caller that sends the writes itself.
    pub fn note_write<'a>(
        &mut self,
        names: impl Iterator<Item = (&'a Path, OrderKey)> + Clone,
        key: OrderKey,
        Written { starts_over, fills, has_offset }: Written,
    ) {
        let Some((path, born)) = names.clone().next() else { return };
        if starts_over {
            self.unconfirmed.clear();
        }
        let is_same = |old: &[FileName]| {
            old.len() == names.clone().count()
                && old.iter().zip(names.clone()).all(|(old, (path, born))| old.0 == *path && old.1 == born)
        };
        match self.unconfirmed.last_mut() {
            Some(run) if is_same(&run.names) => run.last = key,
            _ => self
                .unconfirmed
                .push(Run { names: names.map(|(path, born)| (path.clone(), born)).collect(), last: key }),
        }
        self.last = Some(((path.clone(), born), key));
        let new = Fills { first: key, last: key, born, has_offset, is_shared: false };
        match self.fills.last_mut() {
            _ if !fills => {}
            Some((same, old)) if same == path => *old = Fills { first: old.first, ..new },
            _ => self.fills.push((path.clone(), new)),
        }
    }

    /// Follows a write at an offset. `shares` if its writer holds a lock file.
    pub fn note_placing(&mut self, shares: bool) {
        *self.is_shared.get_or_insert(true) &= shares;
    }

    /// All its names have the writes up to this one.
    pub fn note_confirmed(&mut self, last: Option<OrderKey>) {
        self.unconfirmed.retain(|run| Some(run.last) > last);
    }

    /// Forgets what became of its earlier writers' operations.
    pub fn start_afresh(&mut self) {
        *self = Self { last: self.last.take(), ..Self::default() };
    }

    pub fn last_write(&self) -> Option<OrderKey> {
        self.last.as_ref().map(|&(_, key)| key)
    }

    /// Whether `file` is all there is to it, so that it needs no [`Self::confirm`].
    pub fn is_only_at(&self, file: &Stat) -> bool {
        let mut names = self.unconfirmed.iter().flat_map(|run| &run.names);
        file.ties.names().is_empty() && names.all(|name| search::is_named(file, name))
    }

    /// Finds the file's names, and gives each the writes that it lacks. The caller has met the renames at the names that it
    /// knew, and may have the claim of the file's `links`.
    ///
    /// `tell` announces the changes at a path. For [`News::Name`] it also makes later views have those of others. If it
    /// [meets the renames](Session::meet_renames) there, no link or rename within the site misses the writes so far.
    pub async fn confirm<F: Future<Output = Result<()>>>(
        &mut self,
        session: &Session,
        links: Option<&Claim>,
        tell: impl Fn(Path, News) -> F,
    ) -> Result<Whereabouts> {
        // A name has all the writes once it has been found, so one meeting is enough, however busy others are.
        let mut met = BTreeSet::new();
        loop {
            let (found, news) = self.search(session, links, &met).await?;
            let news = Vec::from_iter(news.into_iter().filter_map(|(name, is_changed)| {
                let path = name.0.clone();
                if met.insert(name) {
                    Some((path, News::Name))
                } else {
                    is_changed.then_some((path, News::Change))
                }
            }));
            let is_settled = news.iter().all(|(_, news)| *news == News::Change);
            try_join_all(Vec::from_iter(news.into_iter().map(|(path, news)| tell(path, news)))).await?;
            if is_settled {
                if !found.names.is_empty() && !found.lacks_a_write {
                    self.names = found.names.iter().filter_map(search::name_of).collect();
                    self.unconfirmed.clear();
                }
                return Ok(found);
            }
        }
    }

    /// Makes sure that the acknowledged writes are in the file under all its names, or were when it ended. Otherwise it fails
    /// with [`Error::Stale`]. `meet` announces the changes at a path, and meets the renames there.
    pub async fn sync<F: Future<Output = Result<()>>>(
        &mut self,
        session: &Session,
        meet: impl Fn(Path) -> F,
    ) -> Result<()> {
        try_join_all(Vec::from_iter(self.names.iter().map(|(path, _)| meet(path.clone())))).await?;
        let found = self.confirm(session, None, |path, _| meet(path)).await?;
        let is_whole = match found.names.is_empty() {
            true => self.has_ended_whole(session, false).await?,
            false => !found.lacks_a_write,
        };
        if is_whole { Ok(()) } else { Err(self.stale()) }
    }

    /// For a file that has no name left: whether none of its bytes is void, and a rename took its last write along. If it
    /// `may_end`, that write may also have been deleted or replaced with the file.
    pub async fn has_ended_whole(&self, session: &Session, may_end: bool) -> Result<bool> {
        let Some(((path, born), key)) = &self.last else { return Ok(false) };
        let is_whole = match session.fate(path, *born, Some(*key)).await? {
            Fate::Carried => true,
            Fate::Stays => may_end,
            Fate::Renamed | Fate::Deleted => false,
        };
        Ok(is_whole && !self.has_void_fill(session, None).await?)
    }

    /// Whether a write of bytes after `since` is void. What became of the file after that write makes no difference.
    pub async fn has_void_fill(&self, session: &Session, since: Option<OrderKey>) -> Result<bool> {
        let first = since.map(|key| OrderKey { time: key.time + 1, ..key }).unwrap_or_default();
        let is_shared = self.is_shared == Some(true);
        let asks = self.fills.iter().filter(|(_, fills)| first <= fills.last).map(|(path, fills)| {
            session.is_any_void(path, Fills { first: first.max(fills.first), is_shared, ..*fills })
        });
        Ok(try_join_all(Vec::from_iter(asks)).await?.contains(&true))
    }

    pub(crate) fn stale(&self) -> Error {
        Error::Stale(self.names.first().map(|(path, _)| path.clone()).unwrap_or_default())
    }
}
