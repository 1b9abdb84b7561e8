//! The remote side of a copy: what it may replace there.
//!
//! Below its top, a copy replaces a link that has a file's name and never passes through one, as a download does.

use std::sync::Mutex;

use futures::Stream;
use plait_client::{
    Attrs, Bytes, Claim, Error, Hold, Kind, Last, Path, Pending, Place, Prepared, Purpose, Session, Stat,
    Upload, Write, is_refusal,
};
use plait_model::change::{meta_bytes, meta_shares};
use plait_model::{Change, limits};
use tokio::sync::Semaphore;

use crate::extras::{self, Source};
use crate::symlinks::{self, Symlink};
use crate::{Compare, Options, Progress, Result, compare};

/// How many locks a copy has or asks for at a time. With thousands each, a few copies overload a small site.
const LOCKS: usize = 128;

/// A file that may have its path.
pub struct Admitted {
    pub attrs: Attrs,
    /// What it would replace below the top.
    pub old: Option<Stat>,
}

impl Admitted {
    /// Whether it goes where a directory has no attributes, since the path's record is a file's.
    pub fn hides_file(&self) -> bool {
        self.old.as_ref().is_some_and(Stat::hides_file)
    }
}

/// A file that travels in a batch.
pub struct Small {
    pub path: Path,
    pub attrs: Attrs,
    pub data: Bytes,
    pub prepared: Prepared,
}

pub struct Merge<'a> {
    pub session: &'a Session,
    top: Place,
    source: Source<'a>,
    compare: Compare,
    /// The mtime of each directory, which filling it moves.
    dir_times: Mutex<Vec<(Path, Option<i64>)>>,
    postponed: Mutex<Vec<(Path, Attrs, Bytes)>>,
    is_rollback: bool,
    locks: Semaphore,
}

impl<'a> Merge<'a> {
    /// For a copy of something of this `kind` to the name `to`.
    pub async fn new(
        session: &'a Session,
        to: &Path,
        kind: Kind,
        source: Source<'a>,
        options: Options,
    ) -> Result<Self> {
        let purpose = match kind {
            Kind::File if options.replaces_link => Purpose::Link,
            Kind::File => Purpose::File,
            Kind::Directory => Purpose::Directory,
            Kind::Symlink | Kind::Fifo | Kind::Socket => Purpose::Link,
        };
        let top = session.place(to, purpose).await.map_err(|error| match error {
            Error::Exists(path) => Error::NotDirectory(path),
            error => error,
        })?;
        if options.delete && top.is_dir() && kind == Kind::Directory {
            extras::delete_remote(session, &top.path, &source).await?;
        }
        Ok(Self {
            session,
            top,
            source,
            compare: options.compare,
            dir_times: Mutex::default(),
            postponed: Mutex::default(),
            is_rollback: options.is_rollback,
            locks: Semaphore::new(LOCKS),
        })
    }

    /// Where the copy's top goes.
    pub fn top(&self) -> &Path {
        &self.top.path
    }

    /// The attributes that each file gets, or why it cannot have its path.
    pub async fn admit(&self, files: Vec<(Path, Attrs)>) -> Result<Vec<Result<Admitted>>> {
        let admitted = self.judge(files.clone()).await?;
        let dirs = files.into_iter().zip(&admitted).filter(|((_, attrs), it)| {
            attrs.kind == Kind::Directory && it.as_ref().is_ok_and(|it| !it.hides_file())
        });
        self.dir_times
            .lock()
            .expect("no holder panics")
            .extend(dirs.map(|((path, attrs), _)| (path, attrs.mtime)));
        Ok(admitted)
    }

    /// Keeps a link for the end if it would destroy its file, since the copy may yet replace another link on its way.
    pub async fn postpones(&self, file: &Admitted, text: &Bytes) -> Result<bool> {
        let old = file.old.as_ref().filter(|old| old.kind == Kind::File && file.attrs.kind == Kind::Symlink);
        match old {
            Some(Stat { path, .. }) if self.leads_to_itself(path, text).await? => {
                let link = (path.clone(), file.attrs.clone(), text.clone());
                self.postponed.lock().expect("no holder panics").push(link);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    async fn leads_to_itself(&self, path: &Path, text: &Bytes) -> Result<bool> {
        let link = Symlink { source: self.source, name: path.below(self.top()).unwrap_or_default(), text };
        link.destroys_remote(&self.session.latest(), path).await
    }

    /// The path of a file that needs no copy if it has the right bytes.
    fn alike<'f>(&self, Admitted { attrs, old }: &'f Admitted, size: u64) -> Option<&'f Path> {
        old.as_ref().filter(|old| self.compare.is_alike(old, attrs, size)).map(|old| &old.path)
    }

    /// Whether the file is there already, with these `bytes`.
    pub async fn has(&self, file: &Admitted, size: u64, bytes: impl Stream<Item = Result<Bytes>>) -> bool {
        let Some(path) = self.alike(file, size) else { return false };
        compare::are_same(compare::stored(&self.session.latest(), path), bytes).await
    }

    /// [`Self::has`] for each of many small files.
    pub async fn has_each(&self, files: Vec<(&Result<Admitted>, &Bytes)>) -> Vec<bool> {
        let paths: Vec<_> =
            files.iter().map(|(file, data)| self.alike(file.as_ref().ok()?, data.len() as u64)).collect();
        let wanted: Vec<Path> = paths.iter().flatten().copied().cloned().collect();
        let stored = match wanted.is_empty() {
            true => Vec::new(),
            false => self.session.latest().get_many(wanted).await.unwrap_or_default(),
        };
        let mut stored = stored.into_iter();
        let has = |(path, (_, data)): (Option<_>, (_, &Bytes))| {
            path.is_some() && stored.next().flatten().as_ref() == Some(data)
        };
        paths.into_iter().zip(files).map(has).collect()
    }

    /// Makes or refuses the postponed links, and gives the directories their mtimes again.
    pub async fn finish(&self, progress: &Progress) -> Result<()> {
        let postponed = std::mem::take(&mut *self.postponed.lock().expect("no holder panics"));
        for (path, attrs, text) in postponed {
            if self.leads_to_itself(&path, &text).await? {
                progress.settle(Err(symlinks::refuse_remote(&path)))?;
            } else {
                let link = Small { path, attrs, prepared: Prepared::new(text.clone()), data: text };
                self.put_small(vec![link], progress).await?;
            }
        }
        let dir_times = std::mem::take(&mut *self.dir_times.lock().expect("no holder panics"));
        set_mtimes(self.session, &dir_times).await
    }

    /// A new place takes no look-up.
    async fn judge(&self, files: Vec<(Path, Attrs)>) -> Result<Vec<Result<Admitted>>> {
        if !self.top.is_dir() {
            return Ok(files
                .into_iter()
                .map(|(_, attrs)| Ok(Admitted { attrs: self.attrs_at(&self.top, attrs), old: None }))
                .collect());
        }
        let paths: Vec<_> = files.iter().map(|(path, _)| path.clone()).collect();
        let places = self.session.look_up(paths, Last::Keep).await?;
        let admit = |((path, attrs), place): ((Path, Attrs), plait_client::Result<Place>)| match place {
            Ok(place) if place.path == path => match (attrs.kind == Kind::Directory, place.is_dir()) {
                (false, true) => Err(Error::IsDirectory(path)),
                (true, false) if place.stat.is_some() => Err(Error::NotDirectory(path)),
                _ => Ok(Admitted { attrs: self.attrs_at(&place, attrs), old: place.stat }),
            },
            _ => Err(below_no_dir(&path)),
        };
        Ok(files.into_iter().zip(places).map(|pair| Ok(admit(pair)?)).collect())
    }

    fn attrs_at(&self, place: &Place, attrs: Attrs) -> Attrs {
        if self.is_rollback { attrs } else { place.narrow(attrs) }
    }

    /// Puts files under a claim of their paths, by what has those now.
    pub async fn put_small(&self, files: Vec<Small>, progress: &Progress) -> Result<()> {
        let mut groups = vec![files];
        while let Some(mut files) = groups.pop().filter(|files| !files.is_empty()) {
            let wanted =
                Vec::from_iter(files.iter().map(|it| (it.path.as_bytes(), Purpose::Link, Hold::Shared)));
            let locks = Session::locks_for(&wanted);
            if locks > LOCKS && files.len() > 1 {
                groups.extend([files.split_off(files.len() / 2), files]);
                continue;
            }
            let _room = self.locks.acquire_many(locks.min(LOCKS) as u32).await.expect("it is never closed");
            match self.session.claim_places(&wanted).await {
                Err(error) if is_refusal(&error) && files.len() > 1 => {
                    groups.extend([files.split_off(files.len() / 2), files])
                }
                Err(error) if files.len() > 1 => return Err(error.into()),
                Err(error) => progress.settle(Err(error.into()))?,
                Ok((claim, places)) => {
                    for outcome in Claim::during(Some(claim), self.put_at(files, places)).await? {
                        progress.settle(outcome.map(|len| progress.add_bytes(len)).map_err(Into::into))?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Queues them all, and then gives each one's size once it is acknowledged.
    async fn put_at(
        &self,
        files: Vec<Small>,
        places: Vec<Place>,
    ) -> plait_client::Result<Vec<plait_client::Result<usize>>> {
        let mut queued = Vec::with_capacity(files.len());
        for (Small { path, attrs, data, prepared }, place) in files.into_iter().zip(places) {
            let (attrs, len) = (self.attrs_at(&place, attrs), data.len());
            let pending = if place.path != path {
                Err(below_no_dir(&path))
            } else if meta_bytes(&attrs.meta) > limits::META {
                let mut upload = self.session.upload();
                upload.write(data).await?;
                Ok(upload.commit_replica(&path, attrs, false).await?)
            } else {
                Ok(self.session.start_prepared(path, Write::Put(attrs), prepared).await?)
            };
            queued.push(async move { pending?.await.map(|()| len) });
        }
        Ok(futures::future::join_all(queued).await)
    }

    /// Commits a file that was long on its way, by what has its path now.
    pub async fn commit(&self, mut staged: Upload, path: &Path, attrs: Attrs) -> Result<()> {
        futures::try_join!(staged.settle(), self.session.refresh())?;
        let commit = |place: Place| async move {
            if place.path != *path {
                return Err(below_no_dir(path));
            }
            staged.commit_replica(path, self.attrs_at(&place, attrs), false).await?.await
        };
        Ok(self.session.write_in_place((path.as_bytes(), Purpose::Link, Hold::Shared), commit).await?)
    }

    pub async fn admit_one(&self, path: &Path, attrs: Attrs) -> Result<Admitted> {
        self.admit(vec![(path.clone(), attrs)]).await?.remove(0)
    }
}

fn below_no_dir(path: &Path) -> Error {
    Error::Invalid(format!("{path:?} lies below a file or a link, where the copy needs a directory"))
}

/// Gives the directory at `path` these attributes in place of `old`'s. The session is in order, so the last write fails if any does.
pub async fn start_dir(session: &Session, path: &Path, attrs: Attrs, old: Option<&Stat>) -> Result<Pending> {
    let Change::SetDir { mode, mtime, meta } = Change::set_dir(attrs, old.map(|old| &old.meta)) else {
        unreachable!("that is what it makes")
    };
    let mut shares = meta_shares(meta, |value| value.as_ref().map_or(0, String::len)).into_iter();
    let start = |meta| session.start_change(path, Change::SetDir { mode, mtime, meta });
    let mut last = start(shares.next().unwrap_or_default()).await?;
    for meta in shares {
        last = start(meta).await?;
    }
    Ok(last)
}

pub async fn set_mtimes(session: &Session, dir_times: &[(Path, Option<i64>)]) -> Result<()> {
    for page in dir_times.chunks(limits::PAGE) {
        let mut queued = Vec::with_capacity(page.len());
        for (path, mtime) in page {
            let change = Change::SetAttrs { mode: None, mtime: *mtime, meta: Default::default() };
            queued.push(session.start_change(path, change).await?);
        }
        futures::future::try_join_all(queued).await?;
    }
    Ok(())
}
