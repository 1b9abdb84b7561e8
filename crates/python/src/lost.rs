//! A container's lost writes.

use std::path::PathBuf;

use plait_client::{LostCopy, LostWrite, Result, Session};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::block;
use crate::connection::Connection;
use crate::items::{Items, Source};

/// Plain data, by which a write is found again without a listing.
#[pyclass(frozen, module = "plait._native")]
pub struct Lost(LostWrite);

/// The id, path, user, time, reason, form and size.
type Fields<'py> = (String, Bound<'py, PyBytes>, Option<String>, u64, String, &'static str, u64, Lost);

#[derive(FromPyObject)]
pub enum Which {
    Listed(Py<Lost>),
    Id(String),
}

async fn find(session: &Session, all: Vec<Which>) -> Result<Vec<LostWrite>> {
    let (mut writes, mut ids) = (Vec::new(), Vec::new());
    for which in all {
        match which {
            Which::Listed(lost) => writes.push(lost.get().0.clone()),
            Which::Id(id) => ids.push(id),
        }
    }
    if !ids.is_empty() {
        writes.extend(session.lost().await?.find(&ids).await?);
    }
    Ok(writes)
}

async fn open(session: &Session, which: Which) -> Result<LostCopy> {
    let write = find(session, vec![which]).await?.swap_remove(0);
    session.lost().await?.download(&write).await
}

#[pymethods]
impl Lost {
    #[staticmethod]
    fn list<'py>(py: Python<'py>, connection: &Connection) -> PyResult<Vec<Fields<'py>>> {
        let session = connection.session(py)?;
        let fields = |write: LostWrite| {
            let LostWrite { id, path, user, time, why, form, size, .. } = write.clone();
            (
                id.to_string(),
                PyBytes::new(py, path.as_bytes()),
                user,
                time,
                why,
                form.name(),
                size,
                Lost(write),
            )
        };
        Ok(block(py, async { session.lost().await?.rest().await })?.into_iter().map(fields).collect())
    }

    #[staticmethod]
    fn chunks(py: Python<'_>, connection: &Connection, which: Which) -> PyResult<Items> {
        Ok(Items::new(Source::Chunks(Ok(block(py, open(connection.session(py)?, which))?.checked()))))
    }

    #[staticmethod]
    fn download(py: Python<'_>, connection: &Connection, which: Which, local: PathBuf) -> PyResult<()> {
        let session = connection.session(py)?;
        block(py, async {
            let LostCopy { file, missing } = open(session, which).await?;
            plait_transfer::save(file, &local).await.and_then(|()| Ok(missing.check()?))
        })
    }

    #[staticmethod]
    fn dismiss(py: Python<'_>, connection: &Connection, all: Vec<Which>) -> PyResult<()> {
        let session = connection.session(py)?;
        block(py, async { session.dismiss(&find(session, all).await?).await })
    }
}
