//! Follow: what a file gains from cut to cut.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use plait_model::query::GrowthCursor;
use plait_model::{Kind, Path};
use plait_protocol::session::Lease;
use plait_protocol::wire::client::{Read, Value};
use plait_protocol::{Error, Now};

use crate::port::unexpected;
use crate::stepping::{Reached, Seen, finish};
use crate::{Download, Last, Reader, Result, Session};

/// A link on the way to a followed file is looked at this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A read of more bytes is a long one, which keeps its leases between calls.
const READ_AHEAD: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    /// The file was replaced or removed after some of it had been given. What follows is from its start.
    Restart,
    Data(Bytes),
}

/// The appends to the files that have ended between two answers.
struct Remainder {
    path: Path,
    since: Reached,
    until: Seen,
    from: GrowthCursor,
    /// At the published part of `since`, unless that has expired. They then last until the file's end is as old.
    lease: Option<Result<Reader>>,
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
    /// While the file is being read from its start: at which view, and how far.
    replay: Option<(Reader, u64)>,
    download: Option<Download>,
    remainder: Option<Box<Remainder>>,
    /// Read, and not yet given.
    ahead: VecDeque<Result<Followed>>,
    has_given: bool,
    was_replaced: bool,
}

/// Where a name leads.
struct Target {
    path: Path,
    exists: bool,
}

impl Follow {
    /// The next bytes; `None` if nothing changed for `quiet`.
    pub async fn next(&mut self, quiet: Option<Duration>) -> Result<Option<Followed>> {
        if self.ahead.is_empty() {
            let item = self.read(Some(self.session.quiet_until(quiet))).await?;
            self.ahead.extend(item.map(Ok));
            if self.was_replaced {
                self.read_ahead().await;
            }
        }
        self.ahead.pop_front().transpose()
    }

    /// Reads on from a file that has ended until the leases are gone, since the caller may be slow to come back.
    async fn read_ahead(&mut self) {
        let mut room = READ_AHEAD;
        while room > 0
            && let Some(item) = self.read(None).await.transpose()
        {
            room = match &item {
                Ok(Followed::Data(data)) => room.saturating_sub(data.len()),
                Ok(Followed::Restart) => room,
                Err(_) => 0,
            };
            self.ahead.push_back(item);
        }
    }

    /// Without a deadline it does not move on to a later view.
    async fn read(&mut self, deadline: Option<Now>) -> Result<Option<Followed>> {
        loop {
            if let Some(rest) = &mut self.remainder {
                if std::mem::take(&mut rest.from.starts_over) && std::mem::take(&mut self.has_given) {
                    return Ok(Some(Followed::Restart));
                }
                match self.next_remaining().await? {
                    data if data.is_empty() => continue,
                    data => {
                        self.has_given = true;
                        return Ok(Some(Followed::Data(data)));
                    }
                }
            } else if std::mem::take(&mut self.was_replaced) && std::mem::take(&mut self.has_given) {
                return Ok(Some(Followed::Restart));
            }
            if self.look_at == Now::ZERO {
                let target = Self::look(self.name.as_ref(), self.session.latest()).await?;
                self.turn_to(target);
            }
            let data = match (self.next_replayed().await?, deadline) {
                (Some(data), _) => data,
                (None, None) => return Ok(None),
                (None, Some(deadline)) => match self.step(deadline).await? {
                    data if data.is_empty() && self.was_replaced => continue,
                    data => data,
                },
            };
            if !data.is_empty() {
                self.has_given = true;
                return Ok(Some(Followed::Data(data)));
            } else if self.partway.is_none() && deadline.is_some_and(|it| self.session.port().now() >= it) {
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
        let session = &self.session;
        let reader = || Reader::pinned_early(session, seen.0.clone(), seen.1.clone());
        match value {
            Value::Grew { data, next } => {
                let is_due = next.is_none() && self.session.port().now() >= self.look_at;
                let target = if is_due { Self::look(self.name.as_ref(), reader()).await? } else { None };
                self.advance(seen, next);
                self.turn_to(target);
                Ok(data)
            }
            Value::Replaced => {
                let reader = reader();
                // A link that has just been looked at may be the session's own, and not yet published.
                let is_due = self.since.is_some() || self.look_at == Now::MAX;
                let target =
                    if is_due { Self::look(self.name.as_ref(), reader.clone()).await? } else { None };
                let (path, until) = (self.path.clone(), seen.clone());
                let from = GrowthCursor { has_ended: true, ..GrowthCursor::default() };
                let since = self.since.take();
                self.remainder =
                    since.map(|since| Box::new(Remainder { path, since, until, from, lease: None }));
                (self.replay, self.was_replaced) = (Some((reader, 0)), true);
                self.advance(seen, None);
                self.turn_to(target);
                Ok(Bytes::new())
            }
            _ => Err(unexpected()),
        }
    }

    fn advance(&mut self, seen: Seen, next: Option<GrowthCursor>) {
        self.partway = next.map(|next| (seen.clone(), next, self.session.lease(Some(seen.0.cut.clone()))));
        if next.is_none() {
            self.since = Some(self.session.reach(seen));
        }
    }

    /// `None` if links do not count.
    async fn look(name: Option<&Path>, reader: Reader) -> Result<Option<Target>> {
        let Some(name) = name else { return Ok(None) };
        Ok(Some(match reader.locate(name, Last::Follow).await {
            Ok(place) => Target { path: place.path, exists: place.stat.is_some() },
            Err(Error::NotFound(_) | Error::NotDirectory(_)) => Target { path: name.clone(), exists: false },
            Err(error) => return Err(error),
        }))
    }

    fn turn_to(&mut self, target: Option<Target>) {
        let Some(Target { path, exists }) = target else { return };
        let is_direct = exists && self.name.as_ref() == Some(&path);
        self.look_at = if is_direct { Now::MAX } else { self.session.quiet_until(Some(LOOK_EVERY)) };
        if path != self.path {
            (self.path, self.since, self.replay, self.was_replaced) = (path, None, None, true);
        }
    }

    /// If some may be freed or are declared lost, it fails once, and the next call goes on without them.
    async fn next_remaining(&mut self) -> Result<Bytes> {
        let Self { session, remainder: Some(rest), .. } = self else { return Ok(Bytes::new()) };
        let asking = async {
            if rest.lease.is_none() {
                let cut = rest.since.bookmark.cut().clone();
                match session.view_at(cut.into(), session.0.timeout).await {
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
                self.remainder = None;
                return Err(error);
            }
            Err(error) => return Err(error),
        };
        self.remainder =
            self.remainder.take().zip(next).map(|(rest, from)| Box::new(Remainder { from, ..*rest }));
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
            replay: None,
            download: None,
            remainder: None,
            ahead: VecDeque::new(),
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
