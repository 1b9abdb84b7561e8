//! Watch: the paths that differ from cut to cut.
//!
//! A long difference comes in pages, all at one cut. If its reader pauses, that cut may go. The paths before the pause
//! and those after it then go on from different cuts, until both have reached a new one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use plait_model::page::Page;
use plait_model::query::{Event, Share};
use plait_model::{Cut, Deps, Path, View};
use plait_protocol::Now;
use plait_protocol::wire::client::{Read, Value};

use crate::port::{Calling, unexpected};
use crate::shown::Shown;
use crate::stepping::{Reached, Seen, finish};
use crate::{EarlyCut, Result, Session};

/// Some paths, and the cut at which they were last reported.
#[derive(Default)]
struct Stretch {
    after: Option<Path>,
    until: Option<Path>,
    since: Option<Reached>,
}

impl Reached {
    pub(crate) fn pinned(&self) -> Seen {
        (self.bookmark.cut().clone().into(), self.early.clone())
    }
}

pub(crate) async fn page_of(calling: Calling) -> Result<(Page<Event>, Seen)> {
    let (Value::Changes(pages), seen) = finish(calling).await? else { return Err(unexpected()) };
    Ok((pages.merge().map_err(|_| unexpected())?, seen))
}

/// What exists at or below a path, then every path that changes, with its state at the new cut.
///
/// After an error, or a dropped call, the next call carries on from the same place.
pub struct Watch {
    session: Session,
    dir: Path,
    share: Option<Share>,
    /// The stretch that is asked for next, and those that follow it to the `target`.
    next: Stretch,
    owed: VecDeque<Stretch>,
    /// Those that have reached it. Together they all cover every path once.
    done: Vec<Stretch>,
    target: Option<Reached>,
    ready: VecDeque<Event>,
    shown: Shown,
    /// The view that it goes on from, until [`Self::begin`] has read that.
    unread: Option<View>,
    /// The request for the next page of a long difference, which the shards work on while this one is used.
    ahead: Option<Calling>,
}

impl Watch {
    /// Reports only this share of the paths, so that several consumers can split the work.
    pub fn share(self, share: Share) -> Self {
        Self { share: Some(share), ahead: None, ..self }
    }

    /// Reports only what changes after `view`, rather than first what exists. It lists the view all the same, to
    /// know which deletes are news.
    pub fn since(mut self, view: &View) -> Self {
        self.rest_at(self.session.reach((view.clone(), None)));
        Self { ahead: None, shown: Shown::nothing(), unread: Some(view.clone()), ..self }
    }

    /// Like [`Self::since`], without the listing. So it may report the delete of a path that `view` lacks, after a
    /// pause that outlasts the retention window.
    pub fn roughly_since(self, view: &View) -> Self {
        let unread = (!view.ahead.is_empty()).then(|| view.clone());
        Self { shown: Shown::unknown(), unread, ..self.since(view) }
    }

    /// Reads what it needs of the view given to [`Self::since`], which may expire afterwards. The first call for
    /// events does this too.
    pub async fn begin(&mut self) -> Result<()> {
        let (Some(View { ahead, .. }), Some(start)) = (&self.unread, self.next.since.clone()) else {
            return Ok(());
        };
        let view = View { cut: start.bookmark.cut().clone(), ahead: ahead.clone() };
        let _lease = self.session.lease(Some(view.cut.clone()));
        if self.shown.is_known() {
            self.read_all(None, &view, |shown, event| _ = shown.note(&event)).await?;
        }
        if !view.ahead.is_empty() {
            let deps = Deps { positions: view.ahead.clone(), whole: Some(view.cut.clone()) };
            self.session.await_published(deps, "the cut", self.session.1.timeout).await?;
            self.read_all(Some(&start), &view, |shown, it| _ = shown.beyond_cut.insert(it.path)).await?;
        }
        self.unread = None;
        Ok(())
    }

    /// Reads the whole difference between `since` and `view`.
    async fn read_all(
        &mut self,
        since: Option<&Reached>,
        view: &View,
        take: impl Fn(&mut Shown, Event),
    ) -> Result<()> {
        let mut after = None;
        loop {
            let (dir, share) = (self.dir.clone(), self.share);
            let read = |since, wait| Read::Changes { dir, gaps: None, share, since, after, wait };
            let (page, _) =
                page_of(self.session.step(since, Some((view.clone(), None)), Now::ZERO, read)).await?;
            page.items.into_iter().for_each(|event| take(&mut self.shown, event));
            after = page.until;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// The state of one path at `target`.
    async fn look_up(&self, path: Path, target: &Reached) -> Result<Event> {
        let read = |since, wait| Read::Changes {
            dir: path.clone(),
            gaps: None,
            share: None,
            since,
            after: None,
            wait,
        };
        let (page, _) = page_of(self.session.step(None, Some(target.pinned()), Now::ZERO, read)).await?;
        Ok(page.items.into_iter().find(|it| it.path == path).unwrap_or(Event { path, stat: None }))
    }

    /// The cut that the events so far add up to, unless it is an early one. `None` between two cuts.
    pub fn reached(&self) -> Option<&Arc<Cut>> {
        self.at_a_cut().filter(|it| it.early.is_none()).map(|it| it.bookmark.cut())
    }

    /// What [`Self::reached`] is to an ordinary session.
    pub fn reached_early(&self) -> Option<&EarlyCut> {
        self.at_a_cut()?.early.as_ref()
    }

    fn at_a_cut(&self) -> Option<&Reached> {
        self.next.since.as_ref().filter(|_| self.ready.is_empty() && !self.is_partway())
    }

    fn is_partway(&self) -> bool {
        let is_beyond_cut =
            !self.shown.beyond_cut.is_empty() || self.unread.as_ref().is_some_and(|it| !it.ahead.is_empty());
        !self.owed.is_empty() || !self.done.is_empty() || is_beyond_cut
    }

    fn rest_at(&mut self, reached: Reached) {
        self.next = Stretch { since: Some(reached), ..Stretch::default() };
        (self.owed, self.done, self.target) = Default::default();
    }

    /// The next events; none if nothing changed for `quiet`.
    pub async fn next_batch(&mut self, quiet: Option<Duration>) -> Result<Vec<Event>> {
        self.fill(quiet).await?;
        Ok(self.ready.drain(..).collect())
    }

    /// The next event; `None` if nothing changed for `quiet`.
    pub async fn next(&mut self, quiet: Option<Duration>) -> Result<Option<Event>> {
        self.fill(quiet).await?;
        Ok(self.ready.pop_front())
    }

    fn ask(&mut self, deadline: Now) -> Calling {
        if self.target.take_if(|target| !target.bookmark.is_leased()).is_some() {
            self.owed.extend(self.done.drain(..));
        }
        let (dir, share, after) = (self.dir.clone(), self.share, self.next.after.clone());
        let pinned = self.target.as_ref().map(Reached::pinned);
        let read = |since, wait| Read::Changes { dir, gaps: None, share, since, after, wait };
        self.session.step(
            self.next.since.as_ref(),
            pinned,
            if self.is_partway() { Now::ZERO } else { deadline },
            read,
        )
    }

    /// Moves on past a page at `target`, which ends at `until` or with the last path.
    fn advance(&mut self, target: Reached, until: Option<Path>) {
        let rest = until.filter(|until| self.next.until.as_ref().is_none_or(|end| until < end));
        let (after, until) = (self.next.after.clone(), rest.clone().or(self.next.until.clone()));
        match self.done.last_mut().filter(|last| after.is_some() && last.until == after) {
            Some(last) => last.until = until,
            None => self.done.push(Stretch { after, until, since: Some(target.clone()) }),
        }
        self.target = Some(target.clone());
        if rest.is_some() {
            self.next.after = rest;
        } else if let Some(next) = self.owed.pop_front() {
            self.next = next;
        } else {
            self.rest_at(target);
        }
    }

    async fn fill(&mut self, quiet: Option<Duration>) -> Result<()> {
        self.begin().await?;
        let deadline = self.session.quiet_until(quiet);
        while self.ready.is_empty() {
            let calling = self.ahead.take().unwrap_or_else(|| self.ask(deadline));
            let (Page { items: mut events, until, .. }, seen) = page_of(calling).await?;
            let target = self.target.clone().unwrap_or_else(|| self.session.reach(seen));
            events.retain(|it| self.next.until.as_ref().is_none_or(|end| it.path <= *end));
            for path in self.shown.missing_from(&events, until.as_ref()) {
                let at = events.partition_point(|it| it.path < path);
                events.insert(at, self.look_up(path, &target).await?);
            }
            self.ready = events.into_iter().filter(|it| self.shown.note(it)).collect();
            self.advance(target, until);
            // A new cut would have no lease while its answer waits.
            if self.target.as_ref().is_some_and(|target| target.bookmark.is_leased()) {
                self.ahead = Some(self.ask(deadline));
            } else if !self.is_partway() && self.session.port().now() >= deadline {
                break;
            }
        }
        Ok(())
    }
}

impl Session {
    pub fn watch(&self, dir: impl AsRef<[u8]>) -> Result<Watch> {
        let (session, dir) = (self.for_stepping()?, Path::dir(dir)?);
        let (share, next, owed, done, target, ready, ahead) = Default::default();
        let (shown, unread) = (Shown::nothing(), None);
        Ok(Watch { session, dir, share, next, owed, done, target, ready, shown, unread, ahead })
    }
}
