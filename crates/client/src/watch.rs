//! Watch: the paths that differ from cut to cut.
//!
//! A long difference comes in pages, all at one cut. If its reader pauses, that cut may go. The paths before the pause
//! and those after it then go on from different cuts, until both have reached a new one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use plait_model::query::{Event, Share};
use plait_model::{Cut, Path, View};
use plait_protocol::Now;
use plait_protocol::wire::client::{Read, Value};

use crate::port::{Calling, unexpected};
use crate::stepping::{Reached, finish};
use crate::{EarlyCut, Result, Session};

/// Some paths, and the cut at which they were last reported.
#[derive(Default)]
struct Stretch {
    after: Option<Path>,
    until: Option<Path>,
    since: Option<Reached>,
}

/// What exists at or below a path, then every path that changes, with its state at the new cut.
///
/// After an error, or a dropped call, the next call carries on from the same place. After a pause that outlasts the
/// retention window, it may report the delete of a path that came and went meanwhile.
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
    /// The request for the next page of a long difference, which the shards work on while this one is used.
    ahead: Option<Calling>,
}

impl Watch {
    /// Reports only this share of the paths, so that several consumers can split the work.
    pub fn share(self, share: Share) -> Self {
        Self { share: Some(share), ahead: None, ..self }
    }

    /// Reports only what changes after `view`, rather than first what exists.
    pub fn since(mut self, view: &View) -> Self {
        self.rest_at(self.session.reach((view.clone(), None)));
        Self { ahead: None, ..self }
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
        !self.owed.is_empty() || !self.done.is_empty()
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
        let pinned = self.target.as_ref().map(|it| (it.bookmark.cut().clone().into(), it.early.clone()));
        let read = |since, wait| Read::Changes { dir, share, since, after, wait };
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
        let deadline = self.session.quiet_until(quiet);
        while self.ready.is_empty() {
            let calling = self.ahead.take().unwrap_or_else(|| self.ask(deadline));
            let (Value::Changes(pages), seen) = finish(calling).await? else { return Err(unexpected()) };
            let (page, end) = (pages.merge().map_err(|_| unexpected())?, self.next.until.as_ref());
            self.ready = page.items.into_iter().filter(|it| end.is_none_or(|end| it.path <= *end)).collect();
            self.advance(self.target.clone().unwrap_or_else(|| self.session.reach(seen)), page.until);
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
        Ok(Watch { session, dir, share, next, owed, done, target, ready, ahead })
    }
}
