//! A container as a bucket, as one user sees it.
//!
//! A container exists from its first record, for good. So a bucket is deleted by a tombstone, which counts while the
//! container holds nothing else.

use std::sync::Arc;

use plait_client::{Download, Kind, Last, Path, Pending, Reader, Stat};
use plait_model::access::Right;
use plait_model::path::ancestors;
use plait_model::{Container, OrderKey, limits};

use crate::conditions::Conditions;
use crate::error::{Error, Result, ensure, error};
use crate::key::{Key, RESERVED, is_marker, reserved_path};
use crate::object::Object;
use crate::sessions::{ReadSession, Seen, Sessions, SharedKey, WriteSession};
use crate::users::User;

pub struct Bucket<'a> {
    pub name: Container,
    pub user: Arc<User>,
    pub reader: Arc<ReadSession>,
    sessions: &'a Sessions,
}

pub fn tombstone() -> Path {
    reserved_path("deleted")
}

/// Whether it keeps a bucket from being deleted.
pub fn is_content(stat: &Stat) -> bool {
    !stat.path.as_bytes().starts_with(RESERVED.as_bytes()) && (!stat.is_dir() || is_marker(stat))
}

/// Starts to read an object, if there is one. A symbolic link stands for its target.
pub async fn open(reader: &Reader, key: &Key, offset: u64, len: Option<u64>) -> Result<Option<Download>> {
    let opened = match key.is_dir {
        true => reader
            .find(&key.path, Last::Follow)
            .await
            .map(|stat| Download { stat, chunks: Box::pin(futures::stream::empty()) }),
        false => reader.open(&key.path, offset, len).await,
    };
    match opened {
        Err(plait_client::Error::IsDirectory(_)) => Ok(None),
        Err(error) if error.leads_nowhere() => Ok(None),
        opened => Ok(Some(opened?).filter(|download| key.names(&download.stat))),
    }
}

pub async fn find(reader: &Reader, key: &Key) -> Result<Option<Object>> {
    Ok(open(reader, key, 0, Some(0)).await?.map(|download| download.stat.into()))
}

/// The record that a write of `key` is to replace or delete. A write below a link would hide that link.
pub fn record_at<'a>(seen: &'a Seen, key: &Key) -> Result<Option<&'a Stat>> {
    let link = dirs_above(key).find(|dir| seen.get(dir).is_some_and(|it| it.kind == Kind::Symlink));
    link.map_or(Ok(seen.get(&key.path)), |link| Err(error!(InvalidRequest, "{link:?} is a symbolic link")))
}

/// Likewise for a put. A path has one record, so the keys `a` and `a/` cannot both exist.
pub fn replaced_by<'a>(seen: &'a Seen, key: &Key) -> Result<Option<&'a Stat>> {
    let (old, other) = (record_at(seen, key)?, if key.is_dir { "file" } else { "directory" });
    ensure!(old.is_none_or(|old| old.is_dir() == key.is_dir), InvalidRequest, "{:?} is a {other}", key.path);
    Ok(old)
}

fn dirs_above(key: &Key) -> impl Iterator<Item = Path> {
    ancestors(key.path.as_bytes()).filter_map(|dir| Path::file(dir).ok())
}

/// What orders a write with the key's conditional ones.
pub enum Ordering<'a> {
    Shared(SharedKey<'a>),
    /// It locks the key alone, once these seem to hold.
    Conditional(&'a Conditions),
}

impl<'a> Ordering<'a> {
    pub async fn of(writer: &'a WriteSession, key: &Key, conditions: &'a Conditions) -> Result<Self> {
        match conditions.bind_writes() {
            true => Ok(Self::Conditional(conditions)),
            false => Ok(Self::Shared(writer.share(&key.path).await?)),
        }
    }
}

impl<'a> Bucket<'a> {
    /// It need not exist.
    pub async fn open(sessions: &'a Sessions, user: Arc<User>, name: &str) -> Result<Self> {
        let name = Container::try_from(name).map_err(|flaw| error!(InvalidBucketName, "{flaw}"))?;
        Ok(Self { reader: sessions.reading.get(&user, name.as_str()).await?, name, user, sessions })
    }

    /// Another bucket, as the same user sees it.
    pub async fn sibling(&self, name: &str) -> Result<Self> {
        Self::open(self.sessions, self.user.clone(), name).await
    }

    /// The session for a write of `len` bytes.
    pub async fn writer(&self, len: u64) -> Result<Arc<WriteSession>> {
        // The nodes would refuse its writes, but some requests turn out to need none.
        let may_write = self.user.terms.right(&self.name) == Some(Right::Write);
        ensure!(may_write, AccessDenied, "these credentials may not write to {}", self.name);
        let pool = if len > limits::BLOCK as u64 { &self.sessions.bulk } else { &self.sessions.writing };
        Ok(pool.get(&self.user, self.name.as_str()).await?)
    }

    /// For a request that has had a fresh view.
    pub async fn exists(&self) -> Result<bool> {
        let tombstone = self.reader.latest().stat_many([tombstone()]).await?.pop().flatten();
        self.exists_given(tombstone.is_some()).await
    }

    async fn exists_given(&self, has_tombstone: bool) -> Result<bool> {
        if !has_tombstone {
            return Ok(self.reader.was_written().await?);
        }
        let mut listing = self.reader.latest().list("", true)?;
        while let Some(stat) = Box::pin(listing.next()).await? {
            if is_content(&stat) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn absent(&self) -> Error {
        error!(NoSuchBucket, "there is no bucket {}", self.name)
    }

    /// A fresh view, if the bucket exists.
    pub async fn existing(&self) -> Result<Reader> {
        let reader = self.reader.fresh().await?;
        if self.exists().await? { Ok(reader) } else { Err(self.absent()) }
    }

    /// The error for something that a fresh view lacks, unless the whole bucket is missing.
    pub async fn lacks(&self, error: Error) -> Error {
        match Box::pin(self.exists()).await {
            Ok(true) => error,
            Ok(false) => self.absent(),
            Err(error) => error,
        }
    }

    pub async fn lacks_key(&self) -> Error {
        self.lacks(error!(NoSuchKey, "there is no such key")).await
    }

    /// Readies `writer` for changes to `keys`, if the bucket exists. It gives the records at and above them.
    pub async fn prepare(&self, writer: &WriteSession, keys: &[&Key]) -> Result<Seen> {
        let paths = keys.iter().flat_map(|key| dirs_above(key).chain([key.path.clone()]));
        let paths = paths.chain([tombstone()]).collect();
        let (seen, ()) = futures::try_join!(self.reader.look(paths), writer.catch_up())?;
        let has_tombstone = seen.contains_key(&tombstone());
        if !self.exists_given(has_tombstone).await? {
            return Err(self.absent());
        } else if has_tombstone {
            // Otherwise the bucket would go with its last object.
            Box::pin(writer.session.delete(tombstone())).await?;
        }
        Ok(seen)
    }

    /// Makes the put that `start` queues, if the conditions hold. That is given the record which it replaces.
    pub async fn put<F: Future<Output = plait_client::Result<Pending>>>(
        &self,
        writer: &WriteSession,
        (key, conditions): (&Key, &Conditions),
        start: impl FnOnce(Option<&Stat>) -> F,
    ) -> Result<OrderKey> {
        let keys = [key];
        let (seen, ordering) =
            futures::try_join!(self.prepare(writer, &keys), Ordering::of(writer, key, conditions))?;
        self.change(writer, (key, ordering), start(replaced_by(&seen, key)?)).await
    }

    /// Makes a change for which `writer` is [prepared](Self::prepare), if the conditions hold, and publishes it.
    pub async fn change(
        &self,
        writer: &WriteSession,
        (key, ordering): (&Key, Ordering<'_>),
        start: impl Future<Output = plait_client::Result<Pending>>,
    ) -> Result<OrderKey> {
        let write = Box::pin(async {
            let pending = start.await?;
            let written = pending.key();
            pending.await.map(|()| written)
        });
        let conditions = match ordering {
            Ordering::Shared(shared) => return Ok(shared.publish(write).await?),
            Ordering::Conditional(conditions) => conditions,
        };
        let check = async |reader: Reader| conditions.check(find(&reader, key).await?.as_ref());
        // Most losers so need no lock.
        Box::pin(check(self.reader.latest())).await?;
        let checked = async {
            check(writer.session.latest()).await?;
            Ok(write.await?)
        };
        Box::pin(writer.exclusively(std::slice::from_ref(&key.path), checked)).await
    }
}
