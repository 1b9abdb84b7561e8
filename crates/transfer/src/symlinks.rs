//! No link replaces the file or the directory that it leads to: from its old place or its new one, through a mount or not.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path as LocalPath;

use plait_client::{Bytes, Path, Reader};
use tokio::fs::canonicalize;

use crate::extras::Source;
use crate::{Error, Result, mounts};

/// A link that a copy brings along.
pub struct Symlink<'a> {
    pub source: Source<'a>,
    /// Its path below the source.
    pub name: &'a [u8],
    pub text: &'a Bytes,
}

impl Symlink<'_> {
    fn local_text(&self) -> &LocalPath {
        OsStr::from_bytes(self.text).as_ref()
    }

    fn path_below(&self, top: &Path) -> Result<Path> {
        match self.name {
            [] => Ok(top.clone()),
            name => Ok(top.join(name).map_err(plait_client::Error::from)?),
        }
    }

    /// Whether it leads to what `target` has at `path`, which it is about to take, or to something in there.
    pub async fn destroys_remote(&self, target: &Reader, path: &Path) -> Result<bool> {
        let container = target.session().container();
        let (mut places, mut local) = (vec![path.clone()], self.local_text().to_owned());
        match self.source {
            Source::Remote(view, top) if view.session().container() == container => {
                places.push(self.path_below(top)?)
            }
            Source::Remote(..) => {}
            Source::Local(root) => {
                local = std::path::absolute(root).map_err(Error::at(root))?.join(OsStr::from_bytes(self.name))
            }
        }
        for place in places {
            if target.link_leads_to(&place, self.text, path).await? {
                return Ok(true);
            }
        }
        if local.is_absolute()
            && let Ok(real) = canonicalize(local).await
            && let Some(end) = mounts::path_in(container, &real).await?
        {
            return Ok(end == *path || end.below(path).is_some());
        }
        Ok(false)
    }

    /// Likewise for a local `path`. Inodes do not tell: a link may take the place of one of a file's hard links.
    pub async fn destroys_local(&self, path: &LocalPath) -> Result<bool> {
        let Ok(own) = canonicalize(path).await else { return Ok(false) };
        if canonicalize(path.with_file_name(self.local_text())).await.is_ok_and(|end| end.starts_with(&own)) {
            return Ok(true);
        }
        let Source::Remote(view, _) = self.source else { return Ok(false) };
        match mounts::path_in(view.session().container(), &own).await? {
            Some(path) => self.destroys_remote(view, &path).await,
            None => Ok(false),
        }
    }
}

pub fn refuse_remote(path: &Path) -> Error {
    plait_client::Error::Invalid(format!("{path:?} would be replaced by a link to itself")).into()
}

pub fn refuse_local(path: &LocalPath) -> Error {
    Error::at(path)(std::io::Error::other("it would be replaced by a link to itself"))
}
