//! Writes whose path is chosen before their bytes come.

use plait_client::{
    Attrs, Bytes, Claim, Error, Hold, Kind, Path, Place, Purpose, Session, Stat, Wanted, Write,
};
use plait_model::{Change, limits};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::{Owned, block};
use crate::connection::{AttrFields, Connection};
use crate::version::identity;

#[pyclass(frozen, module = "plait._native")]
pub struct Appender(pub Owned<plait_client::Appender>);

#[pymethods]
impl Appender {
    #[getter]
    fn size(&self, py: Python<'_>) -> PyResult<u64> {
        Ok(self.0.get(py)?.size)
    }

    #[getter]
    fn path<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, self.0.get(py)?.path.as_bytes()))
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

/// Where an upload goes.
#[derive(Clone)]
pub struct Target {
    pub session: Session,
    pub path: Path,
    attrs: Attrs,
    pub occupant: Occupant,
    /// The file that the upload began as a copy of.
    original: Option<Stat>,
}

impl Target {
    /// Whether its commit depends on what has the path.
    fn has_condition(&self, occupant: Occupant) -> bool {
        self.wanted(occupant).2 != Hold::Shared
    }

    fn wanted(&self, occupant: Occupant) -> Wanted<'_> {
        match (occupant, &self.original) {
            (Occupant::Refuse, _) => (self.path.as_bytes(), Purpose::New, Hold::Exclusive),
            (_, Some(_)) => (self.path.as_bytes(), Purpose::Edit, Hold::Reserved),
            _ => (self.path.as_bytes(), Purpose::File, Hold::Shared),
        }
    }

    /// Leaves the upload as it is, so that its bytes can be kept if this fails or is interrupted.
    pub async fn commit(&self, upload: &mut plait_client::Upload, occupant: Occupant) -> Result<(), Error> {
        let staged = upload.duplicate().await?;
        if self.has_condition(occupant) {
            self.session.await_own_writes().await?;
        }
        self.session.write_in_place(self.wanted(occupant), |place| self.put(staged, place, occupant)).await
    }

    /// Likewise under the claim of [`Self::claim_all`]. It asks for no other, which might wait for that one.
    pub async fn commit_claimed(&self, upload: &mut plait_client::Upload) -> Result<(), Error> {
        let (name, purpose, _) = self.wanted(self.occupant);
        self.put(upload.duplicate().await?, self.session.place(name, purpose).await?, self.occupant).await
    }

    /// Claims the paths of one session's targets, if all their conditions hold. If they are too many, it only tests those.
    pub async fn claim_all(session: &Session, targets: &[&Self]) -> Result<Option<Claim>, Error> {
        session.await_own_writes().await?;
        let wanted = Vec::from_iter(targets.iter().map(|target| target.wanted(target.occupant)));
        if !Session::can_claim_at_once(&wanted) {
            session.await_tree(&Path::default()).await?;
            for (target, &(name, purpose, _)) in targets.iter().zip(&wanted) {
                target.check_unchanged(&session.place(name, purpose).await?)?;
            }
            return Ok(None);
        }
        let (claim, places) = session.claim_places(&wanted).await?;
        match targets.iter().zip(&places).try_for_each(|(target, place)| target.check_unchanged(place)) {
            Ok(()) => Ok(Some(claim)),
            Err(error) => Err(claim.give_up(error).await),
        }
    }

    async fn put(&self, staged: plait_client::Upload, place: Place, occupant: Occupant) -> Result<(), Error> {
        self.check_unchanged(&place)?;
        let attrs = self.attrs.clone();
        if attrs.kind == Kind::Directory {
            return self
                .session
                .awaited()
                .start_change(&place.path, Change::set_dir(attrs, None))
                .await?
                .await;
        }
        let attrs = if let Occupant::Narrow = occupant { place.narrow(attrs) } else { attrs };
        let attrs = match self.has_condition(occupant) {
            true => self.session.latest().condition_for(place.stat.as_ref()).await?.bind(attrs),
            false => attrs,
        };
        staged.commit(&place.path, Write::Put(attrs)).await?.await
    }

    /// The commit of an update would undo what others have written since.
    fn check_unchanged(&self, now: &Place) -> Result<(), Error> {
        let version = |stat: &Stat| (stat.path.clone(), identity(stat), stat.mode, stat.meta.clone());
        match &self.original {
            Some(original) if now.stat.as_ref().map(version) != Some(version(original)) => {
                Err(Error::Stale(self.path.clone()))
            }
            _ => Ok(()),
        }
    }
}

/// One put that looks at its path first. An `Output` can take its place, and collect the bytes bit by bit.
#[pyclass(frozen, module = "plait._native")]
pub struct Upload(Owned<Target>);

impl Upload {
    pub fn new(session: &Session, path: Path, attrs: Attrs, occupant: Occupant) -> Self {
        Self(Owned::new(Target { session: session.clone(), path, attrs, occupant, original: None }))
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
        let (look, own) = (|| session.place(name, Purpose::File), crate::connection::name_or_root(name));
        let path = block(py, async {
            if refreshes { session.at_present(&own, look).await? } else { look().await }
        })?
        .path;
        let shown = PyBytes::new(py, path.as_bytes());
        Ok((Self::new(&session, path, attrs.into(), Occupant::Narrow), shown))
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
