//! Follow: what a file gains from cut to cut.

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

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    /// The file was replaced or removed after some of it had been given. What follows is from its start.
    Restart,
    Data(Bytes),
}

/// The last appends to a file that has ended between two answers.
struct Remainder {
    since: Reached,
    until: Seen,
    from: GrowthCursor,
    /// At `since`. Only that keeps their bytes.
    lease: Option<Reader>,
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
    /// When to look where that leads. A file that has the very name cannot change places unnoticed.
    look_at: Now,
    /// While the file is being read from its start: at which view, and how far.
    replay: Option<(Reader, u64)>,
    download: Option<Download>,
    remainder: Option<Box<Remainder>>,
    has_given: bool,
    was_replaced: bool,
}

impl Follow {
    /// The next bytes; `None` if nothing changed for `quiet`.
    pub async fn next(&mut self, quiet: Option<Duration>) -> Result<Option<Followed>> {
        let deadline = self.session.quiet_until(quiet);
        loop {
            if self.remainder.is_some() {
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
            let is_due = self.session.port().now() >= self.look_at;
            if is_due
                && self.partway.is_none()
                && self.download.is_none()
                && self.look().await?
                && std::mem::take(&mut self.has_given)
            {
                return Ok(Some(Followed::Restart));
            }
            let data = match self.next_replayed().await? {
                Some(data) => data,
                None => {
                    let (pinned, from) =
                        self.partway.as_ref().map(|(seen, from, _)| (seen.clone(), *from)).unzip();
                    let read = |since, wait| Read::Growth { path: self.path.clone(), since, from, wait };
                    let calling =
                        self.session.step(self.since.as_ref(), pinned, deadline.min(self.look_at), read);
                    match finish(calling).await? {
                        (Value::Grew { data, next }, view) => {
                            self.advance(view, next);
                            data
                        }
                        (Value::Replaced, view) => {
                            let (fixed, early) = view.clone();
                            self.replay = Some((Reader::pinned_early(&self.session, fixed, early), 0));
                            let (from, until) =
                                (GrowthCursor { has_ended: true, ..GrowthCursor::default() }, view.clone());
                            // An early view has no cut to lease.
                            let since = self.since.take().filter(|it| it.early.is_none());
                            self.remainder =
                                since.map(|since| Box::new(Remainder { since, until, from, lease: None }));
                            self.advance(view, None);
                            if self.name.is_some() {
                                self.look_at = Now::ZERO;
                            }
                            self.was_replaced = true;
                            continue;
                        }
                        _ => return Err(unexpected()),
                    }
                }
            };
            if !data.is_empty() {
                self.has_given = true;
                return Ok(Some(Followed::Data(data)));
            } else if self.partway.is_none() && self.session.port().now() >= deadline {
                return Ok(None);
            }
        }
    }

    fn advance(&mut self, seen: Seen, next: Option<GrowthCursor>) {
        self.partway = next.map(|next| (seen.clone(), next, self.session.lease(Some(seen.0.cut.clone()))));
        if next.is_none() {
            self.since = Some(self.session.reach(seen));
        }
    }

    /// Whether the name leads to another path than before.
    async fn look(&mut self) -> Result<bool> {
        let (Some(name), session) = (&self.name, self.session.clone()) else { return Ok(false) };
        let (path, exists) = match session.latest().locate(name, Last::Follow).await {
            Ok(place) => (place.path, place.stat.is_some()),
            Err(Error::NotFound(_) | Error::NotDirectory(_)) => (name.clone(), false),
            Err(error) => return Err(error),
        };
        self.look_at =
            if exists && path == *name { Now::MAX } else { self.session.quiet_until(Some(LOOK_EVERY)) };
        let has_moved = path != self.path;
        if has_moved {
            (self.path, self.since, self.partway, self.replay) = (path, None, None, None);
        }
        Ok(has_moved)
    }

    /// What has been freed or declared lost is left out.
    async fn next_remaining(&mut self) -> Result<Bytes> {
        let Self { session, path, remainder: Some(rest), .. } = self else { return Ok(Bytes::new()) };
        let asking = async {
            if rest.lease.is_none() {
                let cut = rest.since.bookmark.cut().clone();
                rest.lease = Some(session.view_at(cut.into(), session.0.timeout).await?);
            }
            let read = |since, wait| Read::Growth { path: path.clone(), since, from: Some(rest.from), wait };
            finish(session.step(Some(&rest.since), Some(rest.until.clone()), Now::MAX, read)).await
        };
        let (data, next) = match asking.await {
            Ok((Value::Grew { data, next }, _)) => (data, next),
            Ok(_) => return Err(unexpected()),
            Err(Error::Expired(_) | Error::Lost(_)) => Default::default(),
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
