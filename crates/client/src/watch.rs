//! Watch and follow: the differences between successive cuts.
//!
//! The client holds the whole cut that it has reached, and a lease on it, so any node can take over at any moment.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use plait_model::query::{Event, GrowthCursor, Share};
use plait_model::{Cut, Deps, Kind, Path, View};
use plait_protocol::session::Lease;
use plait_protocol::wire::client::{At, Read, Value};
use plait_protocol::{Error, Now};

use crate::early::read_call;
use crate::port::{Calling, unexpected};
use crate::{Download, EarlyCut, Last, Reader, Result, Session};

/// A node holds a request this long while nothing changes.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A link on the way to a followed file is looked at this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A view, and in an early session the cut that it is the published part of.
type Seen = (View, Option<EarlyCut>);

async fn finish(calling: Calling) -> Result<(Value, Seen)> {
    let response = calling.await?;
    Ok((response.value, (response.view.ok_or_else(unexpected)?, response.early)))
}

/// Steps from cut to cut. `C` is a place within a difference that takes several replies.
struct Stepper<C> {
    session: Session,
    since: Option<Arc<Cut>>,
    since_early: Option<EarlyCut>,
    partway: Option<(Seen, C)>,
    /// On the older of the two.
    lease: Option<Lease>,
}

impl<C: Clone> Stepper<C> {
    fn new(session: &Session) -> Result<Self> {
        if session.is_snapshot() {
            return Err(Error::Invalid(
                "a snapshot never changes, so it cannot be watched or followed".into(),
            ));
        }
        Ok(Self { session: session.clone(), since: None, since_early: None, partway: None, lease: None })
    }

    fn deadline(&self, quiet: Option<Duration>) -> Now {
        quiet.map_or(Now::MAX, |quiet| self.session.port().now().saturating_add(quiet))
    }

    fn is_over(&self, deadline: Now) -> bool {
        self.partway.is_none() && self.session.port().now() >= deadline
    }

    fn start(
        &self,
        partway: Option<(Seen, C)>,
        deadline: Now,
        read: impl FnOnce(Option<Arc<Cut>>, Option<C>, Duration) -> Read,
    ) -> Calling {
        let (at, pinned, cursor, wait) = match partway {
            Some(((view, early), cursor)) => (At::Pinned(view), early, Some(cursor), Duration::ZERO),
            None => {
                let wait = deadline.saturating_sub(self.session.port().now()).min(LONGEST_WAIT);
                (At::Published(Deps::default()), None, None, wait)
            }
        };
        let call = read_call(at, read(self.since.clone(), cursor, wait), pinned, self.since_early.clone());
        self.session.port().call(call, self.session.0.timeout.saturating_add(wait))
    }

    fn advance(&mut self, (view, early): Seen, next: Option<C>) {
        if next.is_none() || self.since.is_none() {
            self.lease = Some(self.session.lease(Some(view.cut.clone())));
        }
        match next {
            Some(cursor) => self.partway = Some(((view, early), cursor)),
            None => (self.since, self.since_early, self.partway) = (Some(view.cut), early, None),
        }
    }
}

/// What exists at or below a path, then every path that changes, with its state at the new cut.
///
/// After an error, or a dropped call, the next call carries on from the same place.
pub struct Watch {
    stepper: Stepper<Path>,
    dir: Path,
    share: Option<Share>,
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
        self.stepper.advance((view.clone(), None), None);
        Self { ahead: None, ..self }
    }

    /// The cut that the events so far add up to, unless it is an early one. `None` between two cuts.
    pub fn reached(&self) -> Option<&Arc<Cut>> {
        self.stepper.since.as_ref().filter(|_| self.is_at_a_cut() && self.stepper.since_early.is_none())
    }

    /// What [`Self::reached`] is to an ordinary session.
    pub fn reached_early(&self) -> Option<&EarlyCut> {
        self.stepper.since_early.as_ref().filter(|_| self.is_at_a_cut())
    }

    fn is_at_a_cut(&self) -> bool {
        self.ready.is_empty() && self.stepper.partway.is_none()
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

    fn ask(&self, partway: Option<(Seen, Path)>, deadline: Now) -> Calling {
        let (dir, share) = (self.dir.clone(), self.share);
        self.stepper.start(partway, deadline, |since, after, wait| Read::Changes {
            dir,
            share,
            since,
            after,
            wait,
        })
    }

    async fn fill(&mut self, quiet: Option<Duration>) -> Result<()> {
        let deadline = self.stepper.deadline(quiet);
        while self.ready.is_empty() {
            let calling =
                self.ahead.take().unwrap_or_else(|| self.ask(self.stepper.partway.clone(), deadline));
            let (Value::Changes(pages), view) = finish(calling).await? else { return Err(unexpected()) };
            let ahead = pages.until().map(|until| self.ask(Some((view.clone(), until.clone())), deadline));
            let page = pages.merge().map_err(|_| unexpected())?;
            (self.ready, self.ahead) = (page.items.into(), ahead);
            self.stepper.advance(view, page.until);
            if self.stepper.is_over(deadline) {
                break;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    /// The file was replaced or removed after some of it had been given. What follows is from its start.
    Restart,
    Data(Bytes),
}

/// A file from its start, then each append exactly once, also one that lands before bytes already given.
///
/// After an error, or a dropped call, the next call carries on from the same place.
pub struct Follow {
    stepper: Stepper<GrowthCursor>,
    path: Path,
    /// The name that leads to the path, if links count.
    name: Option<Path>,
    /// When to look where that leads. A file that has the very name cannot change places unnoticed.
    look_at: Now,
    /// While the file is being read from its start: at which view, and how far.
    replay: Option<(Reader, u64)>,
    download: Option<Download>,
    has_given: bool,
}

impl Follow {
    /// The next bytes; `None` if nothing changed for `quiet`.
    pub async fn next(&mut self, quiet: Option<Duration>) -> Result<Option<Followed>> {
        let deadline = self.stepper.deadline(quiet);
        loop {
            let is_due = self.stepper.session.port().now() >= self.look_at;
            if is_due
                && self.stepper.partway.is_none()
                && self.download.is_none()
                && self.look().await?
                && std::mem::take(&mut self.has_given)
            {
                return Ok(Some(Followed::Restart));
            }
            let data = match self.next_replayed().await? {
                Some(data) => data,
                None => {
                    let read =
                        |since, from, wait| Read::Growth { path: self.path.clone(), since, from, wait };
                    match finish(self.stepper.start(
                        self.stepper.partway.clone(),
                        deadline.min(self.look_at),
                        read,
                    ))
                    .await?
                    {
                        (Value::Grew { data, next }, view) => {
                            self.stepper.advance(view, next);
                            data
                        }
                        (Value::Replaced, view) => {
                            let (fixed, early) = view.clone();
                            self.replay =
                                Some((Reader::pinned_early(&self.stepper.session, fixed, early), 0));
                            self.stepper.advance(view, None);
                            if self.name.is_some() {
                                self.look_at = Now::ZERO;
                            }
                            if std::mem::take(&mut self.has_given) {
                                return Ok(Some(Followed::Restart));
                            }
                            continue;
                        }
                        _ => return Err(unexpected()),
                    }
                }
            };
            if !data.is_empty() {
                self.has_given = true;
                return Ok(Some(Followed::Data(data)));
            } else if self.stepper.is_over(deadline) {
                return Ok(None);
            }
        }
    }

    /// Whether the name leads to another path than before.
    async fn look(&mut self) -> Result<bool> {
        let (Some(name), session) = (&self.name, self.stepper.session.clone()) else { return Ok(false) };
        let (path, exists) = match session.latest().locate(name, Last::Follow).await {
            Ok(place) => (place.path, place.stat.is_some()),
            Err(Error::NotFound(_) | Error::NotDirectory(_)) => (name.clone(), false),
            Err(error) => return Err(error),
        };
        self.look_at =
            if exists && path == *name { Now::MAX } else { self.stepper.deadline(Some(LOOK_EVERY)) };
        let has_moved = path != self.path;
        if has_moved {
            (self.path, self.stepper, self.replay) = (path, Stepper::new(&session)?, None);
        }
        Ok(has_moved)
    }

    async fn next_replayed(&mut self) -> Result<Option<Bytes>> {
        let Some((reader, offset)) = &mut self.replay else { return Ok(None) };
        let mut download = match self.download.take() {
            Some(download) => Ok(download),
            None => reader.download(&self.path, *offset, None).await,
        };
        let chunk = match &mut download {
            Ok(download) if self.name.is_some() && download.stat.kind == Kind::Symlink => None,
            Ok(download) => download.chunks.try_next().await?,
            Err(Error::NotFound(_) | Error::IsDirectory(_)) => None,
            Err(error) => return Err(error.clone()),
        };
        match &chunk {
            Some(chunk) => (*offset, self.download) = (*offset + chunk.len() as u64, download.ok()),
            None => self.replay = None,
        }
        Ok(chunk)
    }
}

impl Session {
    pub fn watch(&self, dir: impl AsRef<[u8]>) -> Result<Watch> {
        Ok(Watch {
            stepper: Stepper::new(self)?,
            dir: Path::dir(dir)?,
            share: None,
            ready: VecDeque::new(),
            ahead: None,
        })
    }

    /// Waits for a missing file, and starts over when it is replaced, as `tail -F` does.
    pub fn follow(&self, path: impl AsRef<[u8]>) -> Result<Follow> {
        let path = Path::file(path)?;
        Ok(Follow {
            stepper: Stepper::new(self)?,
            path,
            name: None,
            look_at: Now::MAX,
            replay: None,
            download: None,
            has_given: false,
        })
    }

    /// Like [`Self::follow`], for the file that `name` leads to. It starts over when a link leads elsewhere.
    pub async fn follow_name(&self, name: impl AsRef<[u8]>) -> Result<Follow> {
        let name = Path::file(name)?;
        let place = self.latest().locate(&name, Last::Follow).await?;
        if place.is_dir() {
            return Err(Error::IsDirectory(name));
        }
        Ok(Follow { name: Some(name), look_at: Now::ZERO, ..self.follow(place.path)? })
    }
}
