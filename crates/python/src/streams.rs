//! Writes that take several calls. Threads that share one take turns.

use plait_client::{Attrs, Bytes, Error, Path, Purpose, Session, Write};
use plait_model::limits;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::blocking::{Owned, block};

type Shared<T> = Owned<Mutex<T>>;

fn shared<T>(value: T) -> Shared<T> {
    Owned::new(Mutex::new(value))
}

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

/// A write that fails or is interrupted takes the upload with it, so that a part cannot be committed.
#[pyclass(frozen, module = "plait._native")]
pub struct Upload {
    upload: Shared<Option<(Session, plait_client::Upload)>>,
    path: Path,
    attrs: Attrs,
    occupant: Occupant,
}

impl Upload {
    pub fn new(session: &Session, path: Path, attrs: Attrs, occupant: Occupant) -> Self {
        Self { upload: shared(Some((session.clone(), session.upload()))), path, attrs, occupant }
    }
}

fn spent() -> Error {
    Error::Invalid("this writer was closed, or an earlier write to it failed".into())
}

pub async fn feed(upload: &mut plait_client::Upload, data: &[u8]) -> Result<(), Error> {
    for block in data.chunks(limits::BLOCK) {
        upload.write(Bytes::copy_from_slice(block)).await?;
    }
    Ok(())
}

#[pymethods]
impl Upload {
    fn write(&self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        let slot = self.upload.get(py)?;
        block(py, async {
            let mut slot = slot.lock().await;
            let (session, mut upload) = slot.take().ok_or_else(spent)?;
            feed(&mut upload, data).await.map(|()| *slot = Some((session, upload)))
        })
    }

    fn commit(&self, py: Python<'_>) -> PyResult<()> {
        let slot = self.upload.get(py)?;
        block(py, async {
            let (session, upload) = slot.lock().await.take().ok_or_else(spent)?;
            let attrs = self.attrs.clone();
            if let Occupant::Refuse = self.occupant {
                let claim = session.claim(&self.path).await?;
                upload.commit(&self.path, Write::Put(attrs)).await?.await?;
                return claim.release().await;
            }
            // Much time may have passed since the caller looked.
            let place = session.place(&self.path, Purpose::File).await?;
            let attrs = if let Occupant::Narrow = self.occupant { place.narrow(attrs) } else { attrs };
            upload.commit(&place.path, Write::Put(attrs)).await?.await
        })
    }
}
