//! Deletes from a copy's destination what its source lacks, or has as another kind.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path as LocalPath, PathBuf};

use plait_client::{Bytes, Kind, Path, Reader, Session};
use plait_model::path::ancestors;
use plait_model::{Change, limits};
use walkdir::{DirEntry, WalkDir};

use crate::batch::blocking;
use crate::destination::{mode_of, must_be_opened};
use crate::symlinks::{self, Symlink};
use crate::{Error, Result, mounts};

/// How many local entries are judged at a time.
const STRIDE: usize = 1024;

/// The directory that is copied.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Local(&'a LocalPath),
    Remote(&'a Reader, &'a Path),
}

impl Source<'_> {
    /// The mode of one of its directories.
    async fn mode_of(&self, name: PathBuf) -> Result<u16> {
        match *self {
            Source::Local(root) => {
                let path = root.join(name);
                Ok(mode_of(&tokio::fs::metadata(&path).await.map_err(Error::at(&path))?))
            }
            Source::Remote(view, top) if name.as_os_str().is_empty() => Ok(view.stat(top).await?.mode),
            Source::Remote(view, top) => {
                let path = top.join(name.as_os_str().as_bytes()).map_err(plait_client::Error::from)?;
                Ok(view.stat(path).await?.mode)
            }
        }
    }

    /// Whether one of its entries leads to something in it, which the copy then brings along.
    async fn holds_end_of(&self, name: &LocalPath) -> Result<bool> {
        match *self {
            Source::Local(root) => {
                let real = tokio::fs::canonicalize(root).await.map_err(Error::at(root))?;
                Ok(tokio::fs::canonicalize(root.join(name)).await.is_ok_and(|end| end.starts_with(real)))
            }
            Source::Remote(view, top) => {
                let path = top.join(name.as_os_str().as_bytes()).map_err(plait_client::Error::from)?;
                let end = view.through_link(view.stat(path).await?).await?;
                Ok(end.kind != Kind::Symlink && (end.path == *top || end.path.below(top).is_some()))
            }
        }
    }

    /// The text of one of its entries, if that is a link that leads out of it or nowhere.
    async fn link_text(&self, name: &LocalPath) -> Result<Option<Bytes>> {
        if self.holds_end_of(name).await? {
            return Ok(None);
        }
        match *self {
            Source::Local(root) => match tokio::fs::read_link(root.join(name)).await {
                Ok(text) => Ok(Some(text.into_os_string().into_vec().into())),
                Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(None),
                Err(error) => Err(Error::at(&root.join(name))(error)),
            },
            Source::Remote(view, top) => {
                let path = top.join(name.as_os_str().as_bytes()).map_err(plait_client::Error::from)?;
                let is_link = view.stat(&path).await?.kind == Kind::Symlink;
                Ok(if is_link { Some(view.get(&path).await?) } else { None })
            }
        }
    }

    /// Whether it has a file with the name of this directory as well.
    async fn hides_file(&self, name: &[u8]) -> Result<bool> {
        let Source::Remote(view, top) = *self else { return Ok(false) };
        Ok(view.stat(top.join(name).map_err(plait_client::Error::from)?).await?.hides_file())
    }

    /// For each of these paths below it: whether that is a directory, if it exists.
    async fn has_dirs(&self, names: Vec<PathBuf>) -> Result<Vec<Option<bool>>> {
        match *self {
            Source::Local(root) => {
                let root = root.to_owned();
                blocking(move || names.iter().map(|name| has_dir(&root, name)).collect()).await
            }
            Source::Remote(view, top) => {
                let paths: Vec<_> =
                    names.iter().map(|name| top.join(name.as_os_str().as_bytes()).ok()).collect();
                let valid: Vec<_> = paths.iter().flatten().cloned().collect();
                let mut stats = view.stat_many(valid).await?.into_iter();
                Ok(paths.into_iter().map(|path| Some(path.and_then(|_| stats.next()?)?.is_dir())).collect())
            }
        }
    }
}

/// Follows no link, as an upload does not. Only a name that is known to be missing counts as that.
fn has_dir(root: &LocalPath, name: &LocalPath) -> Result<Option<bool>> {
    let (mut path, mut is_dir) = (root.to_owned(), true);
    for part in name {
        path.push(part);
        match is_dir.then(|| path.symlink_metadata()) {
            Some(Ok(status)) => is_dir = status.is_dir(),
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => return Err(Error::at(&path)(error)),
            _ => return Ok(None),
        }
    }
    Ok(Some(is_dir))
}

/// Goes by one view, so a file that is created meanwhile stays.
pub async fn delete_remote(session: &Session, top: &Path, source: &Source<'_>) -> Result<()> {
    if let Source::Local(root) = source {
        mounts::refuse_overlap(root, session.container(), top).await?;
    }
    let name = |path: &Path| PathBuf::from(OsStr::from_bytes(path.below(top).unwrap_or_default()));
    let dirs_above = |path: &Path| -> Vec<_> {
        let above = ancestors(path.as_bytes()).take_while(|dir| dir.len() >= top.as_bytes().len());
        above.filter_map(|dir| Path::file(dir).ok()).collect()
    };
    let (mut extras, mut losing, mut lasting) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    let mut listing = session.latest().list(top, true)?;
    while let page = listing.next_page().await?
        && !page.is_empty()
    {
        let has_dirs = source.has_dirs(page.iter().map(|stat| name(&stat.path)).collect()).await?;
        for (stat, has_dir) in page.into_iter().zip(has_dirs) {
            let below = stat.path.below(top).unwrap_or_default();
            if has_dir == Some(stat.is_dir()) || (has_dir == Some(true) && source.hides_file(below).await?) {
                lasting.extend(dirs_above(&stat.path));
                lasting.extend(stat.is_dir().then_some(stat.path));
            } else {
                losing.extend(dirs_above(&stat.path));
                extras.push(stat.path);
            }
        }
    }
    // The site would no longer show an implicit directory that loses its last file.
    let emptied: Vec<_> = losing.difference(&lasting).filter(|&dir| dir != top).cloned().collect();
    let has_dirs = source.has_dirs(emptied.iter().map(name).collect()).await?;
    let (mut kept, mut gone) = (Vec::new(), Vec::new());
    for (dir, has) in emptied.into_iter().zip(has_dirs) {
        match has {
            Some(true) => kept.push(dir),
            // By its record a mount knows that the directory has gone, and has not only emptied.
            None => gone.push(dir),
            Some(false) => {
                if let Some(text) = &source.link_text(&name(&dir)).await? {
                    let link = Symlink { source: *source, name: dir.below(top).unwrap_or_default(), text };
                    if link.destroys_remote(&session.latest(), &dir).await? {
                        return Err(symlinks::refuse_remote(&dir));
                    }
                }
            }
        }
    }
    if losing.contains(top) && !lasting.contains(top) && session.latest().stat(top).await?.last.is_none() {
        kept.push(top.clone());
    }
    let mut changes = Vec::new();
    for dir in kept {
        // The copy is no more open than what it replaces, so the default mode would stay.
        let mode = Some(source.mode_of(name(&dir)).await?);
        changes.push((dir, Change::SetDir { mode, mtime: None, meta: Default::default() }));
    }
    changes.extend(extras.into_iter().chain(gone).map(|path| (path, Change::Delete)));
    if let Source::Remote(view, _) = source {
        session.carry_on_from(view.session()).await?;
    }
    for changes in changes.chunks(limits::PAGE) {
        let mut queued = Vec::new();
        for (path, change) in changes {
            queued.push(session.start_change(path, change.clone()).await?);
        }
        futures::future::try_join_all(queued).await?;
    }
    Ok(())
}

/// Fails if a link of the source would take the place of a local directory that it leads to.
async fn check_local_dirs(root: &LocalPath, source: &Source<'_>) -> Result<()> {
    let top = root.join("");
    let dirs = blocking(move || {
        let dirs = WalkDir::new(&top).min_depth(1).into_iter().filter_entry(|it| it.file_type().is_dir());
        let name = |dir: DirEntry| dir.path().strip_prefix(&top).expect("it is below its root").to_owned();
        dirs.map(|dir| dir.map(name)).collect::<Result<Vec<_>, _>>()
    });
    for dirs in dirs.await.map_err(|error| Error::at(root)(io::Error::from(error)))?.chunks(STRIDE) {
        for (name, has_dir) in dirs.iter().zip(source.has_dirs(dirs.into()).await?) {
            if has_dir == Some(false)
                && let Some(text) = &source.link_text(name).await?
            {
                let link = Symlink { source: *source, name: name.as_os_str().as_bytes(), text };
                if link.destroys_local(&root.join(name)).await? {
                    return Err(symlinks::refuse_local(&root.join(name)));
                }
            }
        }
    }
    Ok(())
}

pub async fn delete_local(root: &LocalPath, source: &Source<'_>) -> Result<()> {
    if let Source::Remote(view, top) = source
        && !view.session().is_snapshot()
    {
        mounts::refuse_overlap(root, view.session().container(), top).await?;
    }
    check_local_dirs(root, source).await?;
    let mut walk = WalkDir::new(root.join("")).min_depth(1).contents_first(true).into_iter();
    loop {
        let entries: Result<Vec<_>, walkdir::Error>;
        (entries, walk) = blocking(move || (walk.by_ref().take(STRIDE).collect(), walk)).await;
        let entries = entries.map_err(|error| Error::at(root)(io::Error::from(error)))?;
        if entries.is_empty() {
            return Ok(());
        }
        let names =
            entries.iter().map(|it| it.path().strip_prefix(root).expect("it is below its root").into());
        let has_dirs = source.has_dirs(names.collect()).await?;
        let is_extra = |(entry, has_dir): &(DirEntry, _)| *has_dir != Some(entry.file_type().is_dir());
        let extras: Vec<_> = entries.into_iter().zip(has_dirs).filter(is_extra).map(|it| it.0).collect();
        for siblings in extras.chunk_by(|a, b| a.path().parent() == b.path().parent()) {
            delete_siblings(root, siblings.to_vec(), source).await?;
        }
    }
}

/// A directory that an earlier download may have closed to its owner is open meanwhile.
async fn delete_siblings(root: &LocalPath, entries: Vec<DirEntry>, source: &Source<'_>) -> Result<()> {
    let dir = entries[0].path().parent().expect("it is below its root").to_owned();
    let name = dir.strip_prefix(root).expect("it is below its root").to_owned();
    let mode = mode_of(&tokio::fs::metadata(&dir).await.map_err(Error::at(&dir))?);
    let opens = mode & 0o700 != 0o700 && {
        let goes_too =
            !name.as_os_str().is_empty() && source.has_dirs(vec![name.clone()]).await? != [Some(true)];
        goes_too || must_be_opened(source.mode_of(name).await?, mode)
    };
    blocking(move || {
        let set_mode = |mode: u16| fs::set_permissions(&dir, Permissions::from_mode(mode.into()));
        // If it is another user's, deleting there reports the error.
        let is_opened = opens && set_mode(mode | 0o700).is_ok();
        let deleted = entries.iter().try_for_each(|entry| {
            let path = entry.path();
            if entry.file_type().is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }
                .map_err(Error::at(path))
        });
        deleted.and(if is_opened { set_mode(mode).map_err(Error::at(&dir)) } else { Ok(()) })
    })
    .await
}
