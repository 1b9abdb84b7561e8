//! Tells a session's cache which paths have been written, from cut to cut.
//!
//! It asks through a session of its own, so that no write comes to depend on what nobody was shown.

use std::time::Duration;

use plait_model::gaps::Gap;
use plait_model::query::{Event, Stat};
use plait_model::{CutName, Path};
use plait_protocol::Now;
use plait_protocol::wire::client::Read;

use crate::port::Machine;
use crate::stepping::{Reached, Seen};
use crate::watch::page_of;
use crate::{Reader, Result, Session};

pub struct CacheWatch {
    owner: Session,
    watcher: Session,
    since: Reached,
}

/// The way to a later cut, as far as it has been read.
pub struct Difference {
    target: Reached,
    rest_after: Option<Path>,
    /// The last page. Unlike a [`Watch`](crate::Watch), it also has the paths that ended as they began.
    pub events: Vec<Event>,
}

impl Session {
    /// Makes later views cover those that `other` has had.
    fn keep_up_with(&self, other: &Session) {
        let marks = other.port().inspect(Machine::marks);
        self.port().step(|machine, _| machine.cover(&marks));
    }

    /// Counts it as [unchecked](crate::Horizon::unchecked) if the cache has not reached these cuts.
    pub fn expect_cache_at(&self, cuts: &[CutName]) {
        self.port().step(|machine, _| machine.expect_cache_at(cuts));
    }
}

impl CacheWatch {
    /// It reports all that outdates an answer to a call that `owner` makes after this.
    pub async fn begin(owner: Session, watcher: Session) -> Result<Self> {
        owner.view().await?;
        watcher.keep_up_with(&owner);
        let view = watcher.view().await?;
        let since = watcher.reach((view.view().cloned().unwrap_or_default(), None));
        owner.keep_up_with(&watcher);
        Ok(Self { owner, watcher, since })
    }

    async fn page(&self, gaps: Vec<Gap>, rest: Option<(Seen, Path)>, deadline: Now) -> Result<Difference> {
        let (pinned, after) = rest.unzip();
        let read = |since, wait| Read::Changes {
            dir: Path::default(),
            share: None,
            gaps: Some(gaps),
            since,
            after,
            wait,
        };
        let (page, seen) = page_of(self.watcher.step(Some(&self.since), pinned, deadline, read)).await?;
        Ok(Difference { target: self.watcher.reach(seen), rest_after: page.until, events: page.items })
    }

    /// The first page, at a cut with all that the owner has seen. It comes after `wait` if nothing has been written.
    pub async fn first_page(&self, gaps: Vec<Gap>, wait: Duration) -> Result<Difference> {
        self.watcher.keep_up_with(&self.owner);
        let difference = self.page(gaps, None, self.watcher.quiet_until(Some(wait))).await?;
        self.owner.keep_up_with(&self.watcher);
        Ok(difference)
    }

    /// False after the last.
    pub async fn next_page(&self, gaps: Vec<Gap>, difference: &mut Difference) -> Result<bool> {
        let Some(after) = difference.rest_after.take() else { return Ok(false) };
        let next = self.page(gaps, Some((difference.target.pinned(), after)), Now::ZERO).await?;
        (difference.rest_after, difference.events) = (next.rest_after, next.events);
        Ok(true)
    }

    /// What is at these paths at the difference's cut.
    pub async fn stat_many(&self, paths: &[Path], difference: &Difference) -> Result<Vec<Option<Stat>>> {
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        Reader::kept(&self.watcher, difference.target.pinned().0).stat_many(paths).await
    }

    /// The cache has dropped all that the difference has outdated. Gives the owner's
    /// [`unchecked`](crate::Horizon::unchecked), unless that has seen a later cut.
    pub fn advance(&mut self, difference: Difference) -> Option<u64> {
        self.since = difference.target;
        self.owner.port().step(|machine, _| machine.cache_reached(self.since.bookmark.cut().clone()))
    }
}
