//! A container as a bucket, as one user sees it.
//!
//! A container exists from its first record, for good. So a bucket is deleted by a tombstone, which counts while the
//! container holds nothing else.

use std::sync::Arc;

use futures::stream::BoxStream;
use plait_client::{
    Attrs, Bytes, Condition, Download, Hold, Kind, Last, Path, Pending, Reader, Stat, Upload, Write,
};
use plait_model::access::Right;
use plait_model::path::ancestors;
use plait_model::{Change, Container, OrderKey, limits};

use crate::conditions::Conditions;
use crate::error::{Error, Result, ensure, error};
use crate::key::{Key, RESERVED, is_marker, reserved_path};
use crate::object::Object;
use crate::sessions::{ReadSession, Seen, Sessions, WriteSession, records};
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

/// Whether anything below `dir` [is content](is_content).
pub async fn has_content(reader: &Reader, dir: &Path) -> plait_client::Result<bool> {
    let mut listing = reader.list(dir, true)?.resume(None, 1);
    while let Some(stat) = Box::pin(listing.next()).await? {
        if is_content(&stat) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub type Chunks = BoxStream<'static, plait_client::Result<Bytes>>;

/// Starts to read an object, if there is one. A symbolic link stands for its target.
pub async fn open(
    reader: &Reader,
    key: &Key,
    offset: u64,
    len: Option<u64>,
) -> Result<Option<(Object, Chunks)>> {
    let opened = match key.is_dir {
        true => reader
            .find(&key.path, Last::Follow)
            .await
            .map(|stat| Download { stat, chunks: Box::pin(futures::stream::empty()) }),
        false => reader.open(&key.path, offset, len).await,
    };
    let Download { stat, chunks } = match opened {
        Err(plait_client::Error::IsDirectory(_)) => return Ok(None),
        Err(error) if error.leads_nowhere() => return Ok(None),
        Ok(download) if !key.names(&download.stat) => return Ok(None),
        opened => opened?,
    };
    if stat.path == key.path {
        Ok(Some((stat.into(), chunks)))
    } else if reader.is_fixed() {
        let linked = Box::pin(reader.locate(&key.path, Last::Follow)).await?.linked;
        Ok(Some((Object::from(stat).through_links(linked), chunks)))
    } else {
        Box::pin(open(&reader.fixed().await?, key, offset, len)).await
    }
}

pub async fn find(reader: &Reader, key: &Key) -> Result<Option<Object>> {
    Ok(open(reader, key, 0, Some(0)).await?.map(|(object, _)| object))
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

/// How a write holds its key. Plain writes of an object do not depend on each other.
pub fn hold_for(key: &Key, conditions: &Conditions) -> (Path, Hold) {
    let plain = if key.is_dir { Hold::Prompt } else { Hold::Shared };
    (key.path.clone(), if conditions.bind_writes() { Hold::Exclusive } else { plain })
}

/// What a put replaces.
pub struct Replaced {
    pub record: Option<Stat>,
    /// If the put depends on that, and so must replace nothing else.
    pub condition: Option<Condition>,
}

impl Replaced {
    pub fn bind(&self, attrs: Attrs) -> Attrs {
        match &self.condition {
            Some(condition) => condition.bind(attrs),
            None => attrs,
        }
    }
}

/// What a put of `key` replaces, if the put may be made.
pub async fn admit_put(
    view: &Reader,
    seen: &Seen,
    (key, conditions): (&Key, &Conditions),
) -> Result<Replaced> {
    let (record, mut condition) = (replaced_by(seen, key)?.cloned(), None);
    if conditions.bind_writes() {
        let seen = async {
            match record {
                Some(_) => Ok(view.seen(&key.path).await?.1),
                None => Ok(Condition::default()),
            }
        };
        let (object, seen) = Box::pin(futures::future::try_join(find(view, key), seen)).await?;
        conditions.check(object.as_ref())?;
        // A link that leads nowhere is no object, and may be a program's lock.
        ensure!(
            record.is_none() || !conditions.wants_vacancy(),
            PreconditionFailed,
            "{:?} is taken",
            key.path
        );
        condition = Some(seen);
    }
    Ok(Replaced { record, condition })
}

/// Queues the put of `upload`. That of a folder spares an object of the same name that another site has put meanwhile.
pub async fn start_put(
    writer: &WriteSession,
    upload: Upload,
    key: &Key,
    attrs: Attrs,
    replaced: Replaced,
) -> plait_client::Result<Pending> {
    match key.is_dir {
        true => {
            let change = Change::set_dir(attrs, replaced.record.as_ref().map(|old| &old.meta));
            writer.session.start_change(&key.path, change).await
        }
        false => upload.commit(&key.path, Write::Put(replaced.bind(attrs))).await,
    }
}

/// Waits for a write's acknowledgement.
pub async fn written(start: impl Future<Output = plait_client::Result<Pending>>) -> Result<OrderKey> {
    let pending = start.await?;
    let key = pending.key();
    Ok(pending.await.map(|()| key)?)
}

impl<'a> Bucket<'a> {
    /// It need not exist.
    pub async fn open(sessions: &'a Sessions, user: Arc<User>, name: &str) -> Result<Self> {
        let name = Container::try_from(name).map_err(|flaw| error!(InvalidBucketName, "{flaw}"))?;
        Ok(Self { reader: sessions.reading.get(&user, name.as_str()).await?, name, user, sessions })
    }

    pub fn site(&self) -> &str {
        &self.user.config.site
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
        let look = async || self.exists_given(&self.reader.latest(), self.has_tombstone().await?).await;
        if look().await? {
            return Ok(true);
        }
        // Its first object may have any key.
        self.reader.fresh_below(&Path::default()).await?;
        look().await
    }

    pub async fn has_tombstone(&self) -> Result<bool> {
        Ok(self.reader.latest().stat_many([tombstone()]).await?.pop().flatten().is_some())
    }

    async fn exists_given(&self, view: &Reader, has_tombstone: bool) -> Result<bool> {
        match has_tombstone {
            true => Ok(has_content(view, &Path::default()).await?),
            false if self.reader.was_written().await? => Ok(true),
            // The view may be a writer's, and the newer one.
            false => Ok(view.has_container().await?),
        }
    }

    fn absent(&self) -> Error {
        error!(NoSuchBucket, "there is no bucket {}", self.name)
    }

    /// A fresh view, if the bucket exists.
    pub async fn existing(&self) -> Result<Reader> {
        let reader = self.reader.fresh(&tombstone()).await?;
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

    /// The records at and above a key, if the bucket exists.
    pub async fn look(&self, view: &Reader, key: &Key) -> Result<Seen> {
        let seen = records(view, dirs_above(key).chain([key.path.clone(), tombstone()]).collect()).await?;
        match self.exists_given(view, seen.contains_key(&tombstone())).await? {
            true => Ok(seen),
            false => Err(self.absent()),
        }
    }

    /// Makes the put that `start` queues, if the conditions hold. That is given what it replaces.
    pub async fn put<F: Future<Output = plait_client::Result<Pending>>>(
        &self,
        writer: &WriteSession,
        target @ (key, conditions): (&Key, &Conditions),
        start: impl FnOnce(Replaced) -> F,
    ) -> Result<OrderKey> {
        let admit = |view, seen| async move { admit_put(&view, &seen, target).await };
        self.change(writer, key, &[hold_for(key, conditions)], admit, |old| written(start(old))).await
    }

    /// A [change](WriteSession::change) of `key`, if the bucket exists. `decide` is given the records at and above that.
    pub async fn change<S, T, D: Future<Output = Result<S>>, W: Future<Output = Result<T>>>(
        &self,
        writer: &WriteSession,
        key: &Key,
        names: &[(Path, Hold)],
        decide: impl Fn(Reader, Seen) -> D,
        write: impl FnOnce(S) -> W,
    ) -> Result<T> {
        let decide = &decide;
        let look = |view: Reader| async move {
            let seen = self.look(&view, key).await?;
            let is_link = seen.get(&key.path).is_some_and(|it| it.kind == Kind::Symlink);
            if is_link && names.iter().any(|&(_, hold)| hold == Hold::Exclusive) {
                // A condition is about the link's target, which may have any name.
                writer.session.await_returned(&[Path::default()]).await?;
            }
            Ok((seen.contains_key(&tombstone()), decide(view, seen).await?))
        };
        let write = |(has_tombstone, decided)| async move {
            if has_tombstone {
                // Otherwise the bucket would go with its last object.
                Box::pin(writer.session.delete(tombstone())).await?;
            }
            write(decided).await
        };
        writer.change(names, look, write).await
    }
}
