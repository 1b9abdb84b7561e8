//! Finding files, adding up their sizes, and listing containers.

use plait_client::Last;
use plait_model::search::Filter;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::block;
use crate::history::When;
use crate::items::{Items, Source};
use crate::reader::Reader;

#[pyclass(frozen, module = "plait._native")]
pub struct Search;

/// The name, the bounds on the size and on the mtime, the metadata and the user.
#[derive(FromPyObject)]
pub struct Conditions(
    Option<String>,
    [Option<u64>; 2],
    [Option<When>; 2],
    Vec<(String, String)>,
    Option<String>,
);

#[pymethods]
impl Search {
    #[staticmethod]
    fn matches(py: Python<'_>, reader: &Reader, path: &[u8], conditions: Conditions) -> PyResult<Items> {
        let (reader, Conditions(name, [larger, smaller], times, meta, user)) =
            (reader.inner(py)?, conditions);
        let [newer, older] =
            times.map(|when| when.map(|when| when.moment(py).map(|it| it.mtime())).transpose());
        let filter = Filter { name, larger, smaller, newer: newer?, older: older?, meta };
        let matches = block(py, async {
            let view = reader.fixed().await?;
            view.search(view.through_link(view.find(path, Last::Keep).await?).await?, filter, user).await
        });
        Ok(Items::new(Source::Matches(matches?)))
    }

    /// Each folder's path, files and bytes. The top is first.
    #[staticmethod]
    fn sums<'py>(
        py: Python<'py>,
        reader: &Reader,
        path: &[u8],
        depth: u8,
    ) -> PyResult<Vec<(Bound<'py, PyBytes>, u64, u64)>> {
        let reader = reader.inner(py)?;
        let sums = block(py, async {
            let view = reader.fixed().await?;
            view.sums(&view.through_link(view.find(path, Last::Keep).await?).await?, depth, drop).await
        })?;
        Ok(sums.iter().map(|(path, sum)| (PyBytes::new(py, path.as_bytes()), sum.files, sum.bytes)).collect())
    }

    #[staticmethod]
    fn containers(py: Python<'_>, reader: &Reader) -> PyResult<Vec<String>> {
        Ok(block(py, reader.inner(py)?.session().containers())?.iter().map(ToString::to_string).collect())
    }
}
