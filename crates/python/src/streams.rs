//! Reads and writes that take several calls. Threads that share one take turns.

use futures::TryStreamExt;
use plait_client::{Attrs, Bytes, Download, Error, Followed, Path, Purpose, Session, Write};
use plait_model::limits;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;

use crate::blocking::{Owned, block, duration};
use crate::records::{self, Record};

type Shared<T> = Owned<Mutex<T>>;

fn shared<T>(value: T) -> Shared<T> {
    Owned::new(Mutex::new(value))
}

#[pyclass(frozen, module = "plait._native")]
pub struct Listing(Shared<plait_client::Listing>);

impl Listing {
    pub fn new(listing: plait_client::Listing) -> Self {
        Self(shared(listing))
    }
}

#[pymethods]
impl Listing {
    /// Empty at the end.
    fn next_page<'py>(&self, py: Python<'py>) -> PyResult<Vec<Record<'py>>> {
        let listing = self.0.get(py)?;
        let page = block(py, async { listing.lock().await.next_page().await })?;
        page.into_iter().map(|stat| records::stat(py, stat)).collect()
    }
}

#[pyclass(frozen, module = "plait._native")]
pub struct Watch(Shared<plait_client::Watch>);

impl Watch {
    pub fn new(watch: plait_client::Watch) -> Self {
        Self(shared(watch))
    }
}

#[pymethods]
impl Watch {
    /// Empty if nothing changed for `quiet` seconds.
    fn next_batch<'py>(&self, py: Python<'py>, quiet: Option<f64>) -> PyResult<Vec<Record<'py>>> {
        let watch = self.0.get(py)?;
        let events =
            block(py, async { watch.lock().await.next_batch(quiet.map(duration)).await })?.into_iter();
        events.map(|event| records::event(py, event)).collect()
    }
}

#[pyclass(frozen, module = "plait._native")]
pub struct Follow(Shared<plait_client::Follow>);

impl Follow {
    pub fn new(follow: plait_client::Follow) -> Self {
        Self(shared(follow))
    }
}

#[pymethods]
impl Follow {
    /// Empty when the file starts over; `None` if nothing changed for `quiet` seconds.
    fn next<'py>(&self, py: Python<'py>, quiet: Option<f64>) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let follow = self.0.get(py)?;
        let followed = block(py, async { follow.lock().await.next(quiet.map(duration)).await })?;
        Ok(followed.map(|followed| match followed {
            Followed::Data(data) => PyBytes::new(py, &data),
            Followed::Restart => PyBytes::new(py, b""),
        }))
    }
}

/// After an error it only repeats that error, so that a retry cannot skip bytes.
#[pyclass(frozen, module = "plait._native")]
pub struct Chunks(Shared<Result<Download, Error>>);

impl Chunks {
    pub fn new(download: Download) -> Self {
        Self(shared(Ok(download)))
    }
}

#[pymethods]
impl Chunks {
    fn next<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let download = self.0.get(py)?;
        let chunk = block(py, async {
            let mut download = download.lock().await;
            let chunk = download.as_mut().map_err(|error| error.clone())?.chunks.try_next().await;
            chunk.inspect_err(|error| *download = Err(error.clone()))
        });
        Ok(chunk?.map(|chunk| PyBytes::new(py, &chunk)))
    }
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
