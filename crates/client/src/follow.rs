//! Follow: what a file gains from cut to cut.

mod ahead;
mod route;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use plait_model::query::GrowthCursor;
use plait_model::{Kind, Path};
use plait_protocol::session::Lease;
use plait_protocol::wire::client::{Read, Value};
use plait_protocol::{Error, Now};

use self::ahead::{Ahead, Item};
use self::route::{Interval, Route};
use crate::port::unexpected;
use crate::stepping::{Reached, Seen, finish};
use crate::{Download, Last, Reader, Result, Session};

/// A link on the way to a followed file is looked at this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A read of more bytes is a long one, which keeps its leases between calls.
const READ_AHEAD: usize = 1 << 20;
/// A caller is behind once it has taken this long over the files that ended between two answers.
const BEHIND_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    /// The file was replaced or removed after some of it had been given. What follows is from its start. If
    /// appends that were given have stayed at the path, it is only what was not given yet.
    Restart,
    Data(Bytes),
}

/// The appends to the files that have ended between two answers.
struct Remainder {
    path: Path,
    since: Reached,
    until: Seen,
    from: GrowthCursor,
    /// Where to go on in the present file, if that has appends which were given already.
    then: Option<GrowthCursor>,
    /// Keeps that file.
    _present: Option<Reader>,
    /// At the published part of `since`, unless that has expired. They then last until the file's end is as old.
    lease: Option<Result<Reader>>,
}

impl Remainder {
    fn new(path: Path, since: Reached, until: Seen, starts_over: bool) -> Box<Self> {
        let from = GrowthCursor { has_ended: true, starts_over, ..GrowthCursor::default() };
        Box::new(Self { path, since, until, from, then: None, _present: None, lease: None })
    }

    fn on_to(mut self: Box<Self>, next: Option<GrowthCursor>) -> Option<Box<Self>> {
        self.from = next.or_else(|| self.then.take())?;
        Some(self)
    }
}

/// The paths that a name has led to between two looks, and whose files are still to be given.
struct Turns {
    paths: VecDeque<Result<Path>>,
    /// `None` once the caller has been told that it has expired.
    since: Option<Reached>,
    until: Seen,
    reader: Reader,
    /// Those whose ended files have been given.
    passed: BTreeSet<Path>,
}

/// A file from its start, then each append exactly once, also one that lands before bytes already given.
///
/// After an error, or a dropped call, the next call carries on from the same place.
pub struct Follow {
    session: Session,
    since: Option<Reached>,
    /// A place within a difference that takes several replies.
    partway: Option<(Seen, GrowthCursor, Lease)>,
    path: Path,
    /// The name that leads to the path, if links count.
    name: Option<Path>,
    /// When to look where that leads; zero at first. A file that has the very name cannot change places unnoticed.
    look_at: Now,
    /// What the last look found, and its view. That is `since` for a file that has the very name.
    route: Route,
    looked: Option<Reached>,
    turns: Option<Box<Turns>>,
    /// While the file is being read from its start: at which view, and how far.
    replay: Option<(Reader, u64)>,
    download: Option<Download>,
    remainder: Option<Box<Remainder>>,
    ahead: Ahead,
    behind_at: Now,
    has_given: bool,
    was_replaced: bool,
}

impl Follow {
    /// The next bytes; `None` if nothing changed for `quiet`.
    pub async fn next(&mut self, quiet: Option<Duration>) -> Result<Option<Followed>> {
        if self.ahead.0.is_empty() {
            let item = self.read(Some(self.session.quiet_until(quiet))).await?;
            self.ahead.0.extend(item.map(Ok));
            if self.is_between_files() {
                self.read_ahead().await;
            }
            self.behind_at = self.session.quiet_until(Some(BEHIND_AFTER));
        }
        self.ahead.take(self.session.port().now() >= self.behind_at)
    }

    fn is_between_files(&self) -> bool {
        self.was_replaced || self.remainder.is_some() || self.turns.is_some()
    }

    /// Whether the deadline has passed, and the links have been looked at since.
    fn was_quiet_until(&self, deadline: Now) -> bool {
        self.partway.is_none()
            && self.session.port().now() >= deadline
            && self.look_at >= deadline.saturating_add(LOOK_EVERY)
    }

    /// Reads on from a file that has ended until the leases are gone, since the caller may be slow to come back.
    async fn read_ahead(&mut self) {
        let mut room = READ_AHEAD;
        while room > 0
            && let Some(item) = self.read(None).await.transpose()
        {
            room = match &item {
                Ok(Item::Data(data) | Item::Version(data)) => room.saturating_sub(data.len()),
                Ok(Item::Restart) => room,
                Err(_) => 0,
            };
            self.ahead.0.push_back(item);
        }
    }

    /// Without a deadline it does not move on to a later view.
    async fn read(&mut self, deadline: Option<Now>) -> Result<Option<Item>> {
        loop {
            if let Some(rest) = &mut self.remainder {
                if std::mem::take(&mut rest.from.starts_over) && std::mem::take(&mut self.has_given) {
                    return Ok(Some(Item::Restart));
                }
                let item =
                    if rest.from.end.is_some_and(|end| end.is_version) { Item::Version } else { Item::Data };
                match self.next_remaining().await? {
                    data if data.is_empty() => continue,
                    data => {
                        self.has_given = true;
                        return Ok(Some(item(data)));
                    }
                }
            } else if std::mem::take(&mut self.was_replaced) && std::mem::take(&mut self.has_given) {
                return Ok(Some(Item::Restart));
            }
            if self.look_at == Now::ZERO {
                self.look_first().await?;
            }
            let data = match (self.next_replayed().await?, deadline) {
                (Some(data), _) => data,
                (None, _) if self.take_turn()? => continue,
                (None, None) => return Ok(None),
                (None, Some(deadline)) => match self.step(deadline).await? {
                    data if data.is_empty() && self.is_between_files() => continue,
                    data => data,
                },
            };
            if !data.is_empty() {
                self.has_given = true;
                return Ok(Some(Item::Data(data)));
            } else if deadline.is_some_and(|deadline| self.was_quiet_until(deadline)) {
                return Ok(None);
            }
        }
    }

    /// Moves on to a later view, and gives what the file has gained.
    ///
    /// A link is looked at in that very view, so nothing that came before it moved is left behind.
    async fn step(&mut self, deadline: Now) -> Result<Bytes> {
        let (pinned, from) = self.partway.as_ref().map(|(seen, from, _)| (seen.clone(), *from)).unzip();
        let read = |since, wait| Read::Growth { path: self.path.clone(), since, from, wait };
        let calling = self.session.step(self.since.as_ref(), pinned, deadline.min(self.look_at), read);
        let (value, seen) = finish(calling).await?;
        let (data, next, is_replaced, then) = match value {
            Value::Grew { data, next: Some(then) } if then.starts_over => (data, None, true, Some(then)),
            Value::Grew { data, next } => (data, next, false, None),
            Value::Replaced => (Bytes::new(), None, true, None),
            _ => return Err(unexpected()),
        };
        let look_at = if self.look_at == Now::MAX { Now::MAX } else { deadline.min(self.look_at) };
        if is_replaced || next.is_none() && self.session.port().now() >= look_at {
            let reader = Reader::pinned_early(&self.session, seen.0.clone(), seen.1.clone());
            // A link that has just been looked at may be the session's own, and not yet published.
            if !is_replaced || self.since.is_some() || self.look_at == Now::MAX {
                self.look_again(&seen, &reader).await?;
            }
            if is_replaced {
                self.remainder = self
                    .since
                    .take()
                    .map(|since| Remainder::new(self.path.clone(), since, seen.clone(), false));
                // If the name has been a link meanwhile, its present file comes last.
                let is_later = self.turns.is_some() && self.name.as_ref() == Some(&self.path);
                match &mut self.remainder {
                    Some(rest) if then.is_some() && !is_later => {
                        (rest.then, rest._present) = (then, Some(reader))
                    }
                    _ => (self.replay, self.was_replaced) = ((!is_later).then_some((reader, 0)), true),
                }
            }
        }
        self.advance(seen, next);
        Ok(data)
    }

    fn advance(&mut self, seen: Seen, next: Option<GrowthCursor>) {
        self.partway = next.map(|next| (seen.clone(), next, self.session.lease(Some(seen.0.cut.clone()))));
        if next.is_none() {
            self.since = Some(self.session.reach(seen));
        }
    }

    async fn look_first(&mut self) -> Result<()> {
        let Some(name) = &self.name else { return Ok(()) };
        let read = |since, wait| Read::Growth { path: name.clone(), since, from: None, wait };
        let looked = self.session.reach(finish(self.session.step(None, None, Now::ZERO, read)).await?.1);
        let route = Route::find(name, &self.session.latest()).await?;
        self.path = route.path.clone();
        self.note(route, looked);
        Ok(())
    }

    /// Finds the turns that the name has taken since the last look, if links count.
    async fn look_again(&mut self, seen: &Seen, reader: &Reader) -> Result<()> {
        let Some(name) = &self.name else { return Ok(()) };
        let route = Route::find(name, reader).await?;
        let (mut since, mut paths) =
            (self.looked.clone().or(self.since.clone()), vec![Ok(self.path.clone())]);
        if let Some(earlier) = &since {
            let interval = Interval { session: &self.session, since: earlier, until: seen, reader };
            match interval.paths(name, &self.route, &route).await {
                Ok(passed) => paths.extend(passed.into_iter().map(Ok)),
                Err(error @ (Error::Expired(_) | Error::Lost(_))) => {
                    paths.push(Err(error));
                    since = None;
                }
                Err(error) => return Err(error),
            }
        }
        paths.push(Ok(route.path.clone()));
        paths.dedup();
        let paths: VecDeque<_> = paths.into_iter().skip(1).collect();
        self.turns = (!paths.is_empty()).then(|| {
            Box::new(Turns {
                paths,
                since,
                until: seen.clone(),
                reader: reader.clone(),
                passed: [self.path.clone()].into(),
            })
        });
        self.note(route, self.session.reach(seen.clone()));
        Ok(())
    }

    fn note(&mut self, route: Route, looked: Reached) {
        let is_direct = route.exists && self.name.as_ref() == Some(&route.path);
        self.look_at = if is_direct { Now::MAX } else { self.session.quiet_until(Some(LOOK_EVERY)) };
        (self.route, self.looked) = (route, (!is_direct).then_some(looked));
    }

    /// Starts over at the next path that the name has led to. Whether there was one.
    fn take_turn(&mut self) -> Result<bool> {
        let Some(turns) = &mut self.turns else { return Ok(false) };
        self.path = turns.paths.pop_front().ok_or_else(unexpected)??;
        self.remainder = turns
            .since
            .clone()
            .filter(|_| turns.passed.insert(self.path.clone()))
            .map(|since| Remainder::new(self.path.clone(), since, turns.until.clone(), true));
        (self.replay, self.was_replaced) = (Some((turns.reader.clone(), 0)), true);
        self.turns.take_if(|turns| turns.paths.is_empty());
        Ok(true)
    }

    /// If some may be freed or are declared lost, it fails once, and the next call goes on without them.
    async fn next_remaining(&mut self) -> Result<Bytes> {
        let Self { session, remainder: Some(rest), .. } = self else { return Ok(Bytes::new()) };
        let asking = async {
            if rest.lease.is_none() {
                let cut = rest.since.bookmark.cut().clone();
                match session.view_at(cut.into(), session.1.timeout).await {
                    lease @ (Ok(_) | Err(Error::Expired(_))) => rest.lease = Some(lease),
                    Err(error) => return Err(error),
                }
            }
            let read =
                |since, wait| Read::Growth { path: rest.path.clone(), since, from: Some(rest.from), wait };
            finish(session.step(Some(&rest.since), Some(rest.until.clone()), Now::MAX, read)).await
        };
        let (data, next) = match asking.await {
            Ok((Value::Grew { data, next }, _)) => (data, next),
            Ok(_) => return Err(unexpected()),
            Err(error @ (Error::Expired(_) | Error::Lost(_))) => {
                self.remainder = self.remainder.take().and_then(|rest| rest.on_to(None));
                if let (Some(turns), Error::Expired(_)) = (&mut self.turns, &error) {
                    turns.since = None;
                }
                return Err(error);
            }
            Err(error) => return Err(error),
        };
        self.remainder = self.remainder.take().and_then(|rest| rest.on_to(next));
        Ok(data)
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
        *offset += chunk.as_ref().map_or(0, |chunk| chunk.len() as u64);
        // The lease goes with the last chunk, since the caller may be slow to come back.
        self.download = download.ok().filter(|download| chunk.is_some() && *offset < download.stat.size);
        if self.download.is_none() {
            self.replay = None;
        }
        Ok(chunk)
    }
}

impl Session {
    /// Waits for a missing file, and starts over when it is replaced, as `tail -F` does.
    pub fn follow(&self, path: impl AsRef<[u8]>) -> Result<Follow> {
        let path = Path::file(path)?;
        Ok(Follow {
            session: self.for_stepping()?,
            since: None,
            partway: None,
            path,
            name: None,
            look_at: Now::MAX,
            route: Route::default(),
            looked: None,
            turns: None,
            replay: None,
            download: None,
            remainder: None,
            ahead: Ahead::default(),
            behind_at: Now::MAX,
            has_given: false,
            was_replaced: false,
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
