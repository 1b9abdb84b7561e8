//! A container's past.

use plait_client::{Changed, Error, Last, Moment};

use plait_transfer::{Progress, Restored};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::block;
use crate::connection::Connection;
use crate::errors::Raise;

#[pyclass(frozen, module = "plait._native")]
pub struct History;

/// The path, time, user, site and change, whether it removes the file, and its bytes.
type Fields<'py> = (Bound<'py, PyBytes>, u64, Option<String>, String, &'static str, bool, u64);

fn fields(py: Python<'_>, Changed { path, time, user, site, action, bytes }: Changed) -> Fields<'_> {
    (PyBytes::new(py, path.as_bytes()), time, user, site, action.name(), action.removes(), bytes)
}

fn each(py: Python<'_>, changes: Vec<Changed>) -> Vec<Fields<'_>> {
    changes.into_iter().map(|change| fields(py, change)).collect()
}

#[derive(FromPyObject)]
pub enum When {
    Nanoseconds(u64),
    Text(String),
}

impl When {
    pub fn moment(self, py: Python<'_>) -> PyResult<Moment> {
        match self {
            Self::Nanoseconds(time) => Ok(Moment::stamp(time)),
            Self::Text(text) => text.parse().map_err(|reason| Error::Invalid(reason).raise(py)),
        }
    }
}

#[pymethods]
impl History {
    /// The name by which a session opens the container at that time.
    #[staticmethod]
    fn name_at(
        py: Python<'_>,
        connection: &Connection,
        when: When,
        side: Option<String>,
    ) -> PyResult<String> {
        let (session, invalid) = (connection.session(py)?, |reason| Error::Invalid(reason).raise(py));
        if session.is_snapshot() {
            return Err(invalid(
                "a session on a snapshot, or at an earlier time, cannot go to another".into(),
            ));
        }
        Ok(Moment { side, ..when.moment(py)? }.of(session.container()).to_string())
    }

    #[staticmethod]
    fn changes<'py>(py: Python<'py>, connection: &Connection, path: &[u8]) -> PyResult<Vec<Fields<'py>>> {
        Ok(each(py, block(py, connection.session(py)?.latest().history_through_links(path))?))
    }

    #[staticmethod]
    fn last_change<'py>(
        py: Python<'py>,
        connection: &Connection,
        path: &[u8],
    ) -> PyResult<Option<Fields<'py>>> {
        let session = connection.session(py)?;
        let last = block(py, async {
            let view = session.view().await?;
            view.last_change(&view.find(path, Last::Keep).await?).await
        });
        Ok(last?.map(|change| fields(py, change)))
    }

    #[staticmethod]
    fn conflicts<'py>(py: Python<'py>, connection: &Connection) -> PyResult<Vec<(Vec<Fields<'py>>, bool)>> {
        let session = connection.session(py)?;
        let conflicts = block(py, async {
            session.refresh().await?;
            session.latest().conflicts().await
        });
        Ok(conflicts?.into_iter().map(|conflict| (each(py, conflict.sides), conflict.is_possible)).collect())
    }

    #[staticmethod]
    fn restore(
        py: Python<'_>,
        connection: &Connection,
        past: &Connection,
        path: &[u8],
        overwrite: bool,
    ) -> PyResult<(u64, u64)> {
        let (session, past, progress) =
            (connection.session(py)?, past.session(py)?.latest(), Progress::default());
        let Restored { restored, kept } = block(py, async {
            session.refresh().await?;
            plait_transfer::restore(&past, past.find(path, Last::Keep).await?, session, overwrite, &progress)
                .await
        })?;
        Ok((restored, kept))
    }
}
