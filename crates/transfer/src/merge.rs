//! The remote side of a copy: what it may replace there.
//!
//! Below its top, a copy replaces a link that has a file's name and never passes through one, as a download does.

use std::sync::Mutex;

use futures::Stream;
use plait_client::{
    Attrs, Bytes, Error, Hold, Kind, Last, Path, Place, Purpose, Session, Stat, Upload, Write,
};
use plait_model::{Change, limits};

use crate::extras::{self, Source};
use crate::{Compare, Options, Progress, Result, compare};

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

pub struct Merge<'a> {
    pub session: &'a Session,
    top: Place,
    /// The top of what is copied, if that is in the same container.
    source: Option<Path>,
    compare: Compare,
    /// The mtime of each directory, which filling it moves.
    dir_times: Mutex<Vec<(Path, Option<i64>)>>,
    postponed: Mutex<Vec<(Path, Attrs, Bytes)>>,
}

impl<'a> Merge<'a> {
    /// For a copy of something of this `kind` to the name `to`.
    pub async fn new(
        session: &'a Session,
        to: &Path,
        kind: Kind,
        source: Source<'_>,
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
        let source = match source {
            Source::Remote(view, top) if view.session().container() == session.container() => {
                Some(top.clone())
            }
            _ => None,
        };
        Ok(Self {
            session,
            top,
            source,
            compare: options.compare,
            dir_times: Mutex::default(),
            postponed: Mutex::default(),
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

    /// Whether the link for `path` leads to the file there, from its old place or its new one.
    async fn leads_to_itself(&self, path: &Path, text: &Bytes) -> Result<bool> {
        let source = self.source.as_ref().and_then(|top| top.join(path.below(self.top())?).ok());
        for link in source.iter().chain([path]) {
            if self.session.latest().link_leads_to(link, text, path).await? {
                return Ok(true);
            }
        }
        Ok(false)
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
            let outcome = match self.leads_to_itself(&path, &text).await? {
                true => Err(Error::Invalid(format!("{path:?} would be replaced by a link to itself"))),
                false => self.session.start(path, Write::Put(attrs), text).await?.await,
            };
            progress.settle(outcome.map_err(Into::into))?;
        }
        let dir_times = std::mem::take(&mut *self.dir_times.lock().expect("no holder panics"));
        set_mtimes(self.session, &dir_times).await
    }

    /// A new place takes no look-up.
    async fn judge(&self, files: Vec<(Path, Attrs)>) -> Result<Vec<Result<Admitted>>> {
        if !self.top.is_dir() {
            return Ok(files
                .into_iter()
                .map(|(_, attrs)| Ok(Admitted { attrs: self.top.narrow(attrs), old: None }))
                .collect());
        }
        let paths: Vec<_> = files.iter().map(|(path, _)| path.clone()).collect();
        let places = self.session.look_up(paths, Last::Keep).await?;
        let admit = |((path, attrs), place): ((Path, Attrs), plait_client::Result<Place>)| match place {
            Ok(place) if place.path == path => match (attrs.kind == Kind::Directory, place.is_dir()) {
                (false, true) => Err(Error::IsDirectory(path)),
                (true, false) if place.stat.is_some() => Err(Error::NotDirectory(path)),
                _ => Ok(Admitted { attrs: place.narrow(attrs), old: place.stat }),
            },
            _ => Err(below_no_dir(&path)),
        };
        Ok(files.into_iter().zip(places).map(|pair| Ok(admit(pair)?)).collect())
    }

    /// Commits a file that was long on its way, by what has its path now.
    pub async fn commit(&self, mut staged: Upload, path: &Path, attrs: Attrs) -> Result<()> {
        futures::try_join!(staged.settle(), self.session.refresh())?;
        let commit = |place: Place| async move {
            if place.path != *path {
                return Err(below_no_dir(path));
            }
            staged.commit(path, Write::Put(place.narrow(attrs))).await?.await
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
