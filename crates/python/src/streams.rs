//! Writes whose path is chosen before their bytes come.

use std::time::{Duration, Instant};

use plait_client::{Attrs, Bytes, Error, Path, Place, Purpose, Session, Stat, Write};
use plait_model::{OrderKey, limits};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::{Owned, block};
use crate::connection::{AttrFields, Connection};
use crate::version::identity;

/// Others can always come between a look and its write, so one that is this young need not be repeated.
const LOOK_LASTS: Duration = Duration::from_millis(2);

#[pyclass(frozen, module = "plait._native")]
pub struct Appender(pub Owned<plait_client::Appender>);

#[pymethods]
impl Appender {
    #[getter]
    fn size(&self, py: Python<'_>) -> PyResult<u64> {
        Ok(self.0.get(py)?.size)
    }

    fn append(&self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        block(py, self.0.get(py)?.append(Bytes::copy_from_slice(data)))
    }
}

/// What a commit does about a file that has the path already.
#[derive(Clone, Copy)]
pub enum Occupant {
    Replace,
    /// Replaces it, and does not widen its mode.
    Narrow,
    /// Fails, also if another session of the site is creating it at the same time.
    Refuse,
}

/// What a writer has found at a name.
#[derive(Clone)]
struct Look {
    place: Place,
    at: Instant,
    /// The highest key that the session had written or seen by then.
    key: OrderKey,
}

impl Look {
    /// If it `refreshes`, it shows all that the site has published.
    async fn at(session: &Session, name: &[u8], refreshes: bool) -> Result<Self, Error> {
        let look = || session.place(name, Purpose::File);
        let place = if refreshes { session.refreshed(look).await? } else { look().await };
        Ok(Self { place: place?, at: Instant::now(), key: session.highest_key() })
    }

    fn holds(&self, session: &Session) -> bool {
        self.at.elapsed() < LOOK_LASTS && session.highest_key() == self.key
    }
}

/// Where an upload goes.
#[derive(Clone)]
pub struct Target {
    pub session: Session,
    pub path: Path,
    attrs: Attrs,
    pub occupant: Occupant,
    /// The file that the upload began as a copy of.
    original: Option<Stat>,
    look: Option<Look>,
}

impl Target {
    /// Leaves the upload as it is, so that its bytes can be kept if this fails or is interrupted.
    pub async fn commit(&self, upload: &mut plait_client::Upload, occupant: Occupant) -> Result<(), Error> {
        let (session, attrs) = (&self.session, self.attrs.clone());
        if let Occupant::Refuse = occupant {
            let claim = session.claim(&self.path).await?;
            upload.duplicate().await?.commit(&self.path, Write::Put(attrs)).await?.await?;
            return claim.finish().await;
        }
        if let Some(original) = &self.original {
            // Of two updates, the second must see the first.
            let claim = session.reserve(&self.path).await?;
            self.check_unchanged(original).await?;
            upload.duplicate().await?.commit(&self.path, Write::Put(attrs)).await?.await?;
            return claim.finish().await;
        }
        // Much time may have passed since the caller looked.
        let place = match self.look.as_ref().filter(|look| look.holds(session)) {
            Some(look) => look.place.clone(),
            None => session.place(&self.path, Purpose::File).await?,
        };
        let attrs = if let Occupant::Narrow = occupant { place.narrow(attrs) } else { attrs };
        upload.duplicate().await?.commit(&place.path, Write::Put(attrs)).await?.await
    }

    /// The commit would undo what others have written since.
    async fn check_unchanged(&self, original: &Stat) -> Result<(), Error> {
        let version = |stat: &Stat| (identity(stat), stat.mode, stat.meta.clone());
        self.session.refresh().await?;
        match self.session.place(&self.path, Purpose::Edit).await?.stat {
            Some(now) if version(&now) == version(original) => Ok(()),
            _ => Err(Error::Stale(self.path.clone())),
        }
    }
}

/// One put that looks at its path first. An `Output` can take its place, and collect the bytes bit by bit.
#[pyclass(frozen, module = "plait._native")]
pub struct Upload(Owned<Target>);

impl Upload {
    pub fn new(session: &Session, path: Path, attrs: Attrs, occupant: Occupant) -> Self {
        Self(Owned::new(Target {
            session: session.clone(),
            path,
            attrs,
            occupant,
            original: None,
            look: None,
        }))
    }

    pub fn updating(session: &Session, original: Stat) -> Self {
        let (session, path) = (session.clone(), original.path.clone());
        let attrs = Attrs { mtime: None, ..original.attrs() };
        Self(Owned::new(Target {
            session,
            path,
            attrs,
            occupant: Occupant::Replace,
            original: Some(original),
            look: None,
        }))
    }

    pub fn target(&self, py: Python<'_>) -> PyResult<&Target> {
        self.0.get(py)
    }
}

pub async fn feed(upload: &mut plait_client::Upload, data: &[u8]) -> Result<(), Error> {
    for block in data.chunks(limits::BLOCK) {
        upload.write(Bytes::copy_from_slice(block)).await?;
    }
    Ok(())
}

#[pymethods]
impl Upload {
    /// One that replaces the file that `name` leads to and does not widen its mode, with that file's path. If it
    /// `refreshes`, the session first catches up with its site.
    #[staticmethod]
    fn replacing<'py>(
        py: Python<'py>,
        connection: &Connection,
        name: &[u8],
        attrs: AttrFields,
        refreshes: bool,
    ) -> PyResult<(Self, Bound<'py, PyBytes>)> {
        let session = connection.session(py)?.clone();
        let look = block(py, Look::at(&session, name, refreshes))?;
        let (path, shown) = (look.place.path.clone(), PyBytes::new(py, look.place.path.as_bytes()));
        let (attrs, occupant, look) = (attrs.into(), Occupant::Narrow, Some(look));
        Ok((Self(Owned::new(Target { session, path, attrs, occupant, original: None, look })), shown))
    }

    fn commit(&self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        let target = self.target(py)?;
        block(py, async {
            let mut upload = target.session.awaited().upload();
            feed(&mut upload, data).await?;
            target.commit(&mut upload, target.occupant).await
        })
    }
}
