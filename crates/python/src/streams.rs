//! Writes whose path is chosen before their bytes come.

use plait_client::{Attrs, Bytes, Error, Path, Purpose, Session, Write};
use plait_model::limits;
use pyo3::prelude::*;

use crate::blocking::{Owned, block};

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

/// Where an upload goes.
#[derive(Clone)]
pub struct Target {
    pub session: Session,
    pub path: Path,
    attrs: Attrs,
    pub occupant: Occupant,
}

impl Target {
    /// Leaves the upload as it is, so that its bytes can be kept if this fails or is interrupted.
    pub async fn commit(&self, upload: &mut plait_client::Upload, occupant: Occupant) -> Result<(), Error> {
        let (session, attrs) = (&self.session, self.attrs.clone());
        if let Occupant::Refuse = occupant {
            let claim = session.claim(&self.path).await?;
            upload.duplicate().await?.commit(&self.path, Write::Put(attrs)).await?.await?;
            return claim.release().await;
        }
        // Much time may have passed since the caller looked.
        let place = session.place(&self.path, Purpose::File).await?;
        let attrs = if let Occupant::Narrow = occupant { place.narrow(attrs) } else { attrs };
        upload.duplicate().await?.commit(&place.path, Write::Put(attrs)).await?.await
    }
}

/// One put that looks at its path first. An `Output` can take its place, and collect the bytes bit by bit.
#[pyclass(frozen, module = "plait._native")]
pub struct Upload(Owned<Target>);

impl Upload {
    pub fn new(session: &Session, path: Path, attrs: Attrs, occupant: Occupant) -> Self {
        Self(Owned::new(Target { session: session.clone(), path, attrs, occupant }))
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
    fn commit(&self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        let target = self.target(py)?;
        block(py, async {
            let mut upload = target.session.upload();
            feed(&mut upload, data).await?;
            target.commit(&mut upload, target.occupant).await
        })
    }
}
