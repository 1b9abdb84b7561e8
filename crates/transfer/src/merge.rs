//! The remote side of a copy: what it may replace there.
//!
//! Below its top, a copy replaces a link that has a file's name and never passes through one, as a download does.

use plait_client::{Attrs, Error, Kind, Last, Path, Place, Purpose, Session};

use crate::Result;

pub struct Merge<'a> {
    pub session: &'a Session,
    top: Place,
}

impl<'a> Merge<'a> {
    /// For a copy of something of this `kind` to the name `to`.
    pub async fn new(session: &'a Session, to: &Path, kind: Kind) -> Result<Self> {
        let purpose = match kind {
            Kind::File => Purpose::File,
            Kind::Directory => Purpose::Directory,
            Kind::Symlink | Kind::Fifo => Purpose::Link,
        };
        let top = session.place(to, purpose).await.map_err(|error| match error {
            Error::Exists(path) => Error::NotDirectory(path),
            error => error,
        })?;
        Ok(Self { session, top })
    }

    /// Where the copy's top goes.
    pub fn top(&self) -> &Path {
        &self.top.path
    }

    /// The attributes that each file gets, or why it cannot have its path. A new place takes no look-up.
    pub async fn admit(&self, files: Vec<(Path, Attrs)>) -> Result<Vec<Result<Attrs>>> {
        if !self.top.is_dir() {
            return Ok(files.into_iter().map(|(_, attrs)| Ok(self.top.narrow(attrs))).collect());
        }
        let paths: Vec<_> = files.iter().map(|(path, _)| path.clone()).collect();
        let places = self.session.look_up(paths, Last::Keep).await?;
        let admit = |((path, attrs), place): ((Path, Attrs), plait_client::Result<Place>)| match place {
            Ok(place) if place.path == path => match (attrs.kind == Kind::Directory, place.is_dir()) {
                (false, true) => Err(Error::IsDirectory(path)),
                (true, false) if place.stat.is_some() => Err(Error::NotDirectory(path)),
                _ => Ok(place.narrow(attrs)),
            },
            _ => Err(Error::Invalid(format!(
                "{path:?} lies below a file or a link, where the copy needs a directory"
            ))),
        };
        Ok(files.into_iter().zip(places).map(|pair| Ok(admit(pair)?)).collect())
    }

    pub async fn admit_one(&self, path: &Path, attrs: Attrs) -> Result<Attrs> {
        self.admit(vec![(path.clone(), attrs)]).await?.remove(0)
    }
}
