//! Reads, at a fixed view or at the session's latest.

use std::path::PathBuf;

use plait_client::{Bytes, Error, Last, Stat, View};
use plait_transfer::Progress;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::{Owned, block};
use crate::errors::Raise;
use crate::items::{Items, Source};
use crate::records::{self, Record};
use crate::version::{self, Version};
use crate::whole::Asked;

type SmallFile<'py> = (Record<'py>, Option<Bound<'py, PyBytes>>);

pub fn slices<'a>(paths: &'a [Bound<'_, PyBytes>]) -> Vec<&'a [u8]> {
    paths.iter().map(|path| path.as_bytes()).collect()
}

/// `None` for a name that leads to no file.
fn if_any<T>(found: Result<T, Error>) -> Result<Option<T>, Error> {
    match found {
        Err(error) if error.leads_nowhere() || matches!(error, Error::IsDirectory(_)) => Ok(None),
        found => found.map(Some),
    }
}

#[pyclass(frozen, module = "plait._native")]
pub struct Reader(Owned<plait_client::Reader>);

impl Reader {
    pub fn new(reader: plait_client::Reader) -> Self {
        Self(Owned::new(reader))
    }

    pub fn inner(&self, py: Python<'_>) -> PyResult<&plait_client::Reader> {
        self.0.get(py)
    }

    pub fn view(&self, py: Python<'_>) -> PyResult<Option<&View>> {
        Ok(self.0.get(py)?.view())
    }
}

#[pymethods]
impl Reader {
    /// False in a forked child.
    fn is_ours(&self) -> bool {
        self.0.is_ours()
    }

    /// The same view, for one attempt at a call that reads whole files.
    fn asking(&self, py: Python<'_>, asked: &Asked) -> PyResult<Self> {
        let reader = self.0.get(py)?;
        Ok(Self::new(reader.through(reader.session().asking(&asked.0))))
    }

    /// Empty unless the view is fixed and ordinary.
    fn cut(&self, py: Python<'_>) -> PyResult<String> {
        let reader = self.0.get(py)?;
        Ok(reader.view().map(|view| reader.session().cut_text(view)).unwrap_or_default())
    }

    fn get<'py>(
        &self,
        py: Python<'py>,
        path: &[u8],
        offset: u64,
        length: Option<u64>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let content = block(
            py,
            self.0.get(py)?.whole(|view| async move { view.fetch_many([path], offset, length).await }),
        )?
        .remove(0);
        copy_of(py, &content.map_err(|error| error.raise(py))?.data)
    }

    fn get_many<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<Bound<'py, PyBytes>>,
        offset: u64,
        length: Option<u64>,
    ) -> PyResult<Vec<Option<Bound<'py, PyBytes>>>> {
        let paths = &slices(&paths);
        let contents = block(
            py,
            self.0.get(py)?.whole(|view| async move { view.fetch_many(paths.clone(), offset, length).await }),
        )?;
        copies_of(py, contents.into_iter().map(|content| Ok(content?.data)))
    }

    /// Each is a path, an offset and a length.
    fn get_ranges<'py>(
        &self,
        py: Python<'py>,
        ranges: Vec<(Bound<'py, PyBytes>, u64, Option<u64>)>,
    ) -> PyResult<Vec<Option<Bound<'py, PyBytes>>>> {
        let ranges: Vec<_> =
            ranges.iter().map(|(path, offset, len)| (path.as_bytes(), *offset, *len)).collect();
        let contents = block(py, plait_transfer::read_ranges(self.0.get(py)?, &ranges))?;
        copies_of(py, contents)
    }

    /// What each path leads to at this fixed view, with the bytes of a file that is `small`.
    fn small_files<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<Bound<'py, PyBytes>>,
        small: u64,
    ) -> PyResult<Vec<Option<SmallFile<'py>>>> {
        let (view, paths) = (self.0.get(py)?, slices(&paths));
        let is_small = |stat: &Stat| !stat.is_dir() && stat.size <= small;
        let (stats, contents) = block(py, async {
            let found = view.find_many(paths, Last::Follow).await?;
            let stats = found.into_iter().map(if_any).collect::<Result<Vec<_>, _>>()?;
            let files: Vec<_> =
                stats.iter().flatten().filter(|it| is_small(it)).map(|it| it.path.clone()).collect();
            let contents = if files.is_empty() { Vec::new() } else { view.get_many(files).await? };
            Ok::<_, Error>((stats, contents))
        })?;
        let mut contents = contents.into_iter();
        let mut describe = |stat: Stat| {
            let data = is_small(&stat).then(|| contents.next().flatten()).flatten();
            Ok((records::stat(py, stat)?, data.map(|data| PyBytes::new(py, &data))))
        };
        stats.into_iter().map(|stat| stat.map(&mut describe).transpose()).collect()
    }

    fn was_written(&self, py: Python<'_>) -> PyResult<bool> {
        block(py, self.0.get(py)?.has_container())
    }

    /// The file at this fixed view, with its identity, and its bytes if it is `small` or else a [`Version`].
    fn version<'py>(
        &self,
        py: Python<'py>,
        path: &[u8],
        small: u64,
    ) -> PyResult<(Record<'py>, String, Bound<'py, PyAny>)> {
        let view = self.0.get(py)?;
        let (stat, whole) = block(py, async {
            match view.find(path, Last::Follow).await? {
                stat if stat.is_dir() => Err(Error::IsDirectory(stat.path)),
                stat if stat.size <= small => view.get(&stat.path).await.map(|data| (stat, Some(data))),
                stat => view.check_whole(vec![&stat]).await.map(|()| (stat, None)),
            }
        })?;
        let source = match whole {
            Some(data) => PyBytes::new(py, &data).into_any(),
            None => Version::new(py, view.clone(), stat.clone())?.into_bound_py_any(py)?,
        };
        let identity = version::identity(&stat);
        Ok((records::stat(py, stat)?, identity, source))
    }

    /// That of what `path` leads to.
    fn identity(&self, py: Python<'_>, path: &[u8]) -> PyResult<String> {
        let view = self.0.get(py)?;
        block(py, async {
            let stat = view.find(path, Last::Follow).await?;
            view.check_whole(vec![&stat]).await.map(|()| version::identity(&stat))
        })
    }

    fn readlink<'py>(&self, py: Python<'py>, path: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &block(py, self.0.get(py)?.read_link(path))?))
    }

    fn stat<'py>(&self, py: Python<'py>, path: &[u8], follow: bool) -> PyResult<Record<'py>> {
        let last = if follow { Last::Follow } else { Last::Keep };
        let reader = self.0.get(py)?;
        let find = |view: plait_client::Reader| async move {
            let mut stat = view.find(path, last).await?;
            view.add_entry_times(std::slice::from_mut(&mut stat)).await.map(|()| stat)
        };
        let stat = block(py, reader.at_one_view(find));
        records::stat(py, stat?)
    }

    fn stat_many<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<Bound<'py, PyBytes>>,
    ) -> PyResult<Vec<Option<Record<'py>>>> {
        let (reader, paths) = (self.0.get(py)?, &slices(&paths));
        let find = |reader: plait_client::Reader| async move {
            let found = reader.find_many(paths, Last::Keep).await?;
            let mut stats = found.into_iter().map(if_any).collect::<Result<Vec<_>, _>>()?;
            let mut dirs: Vec<_> = stats.iter().flatten().filter(|stat| stat.is_dir()).cloned().collect();
            reader.add_entry_times(&mut dirs).await?;
            stats
                .iter_mut()
                .flatten()
                .filter(|stat| stat.is_dir())
                .zip(dirs)
                .for_each(|(old, new)| *old = new);
            Ok::<_, Error>(stats)
        };
        let stats = block(py, reader.at_one_view(find))?;
        stats.into_iter().map(|stat| stat.map(|stat| records::stat(py, stat)).transpose()).collect()
    }

    /// It has its first page, which fixes the cut. `None` if that is empty.
    fn list(&self, py: Python<'_>, prefix: &[u8], recursive: bool) -> PyResult<Option<Items>> {
        let reader = self.0.get(py)?;
        let (listing, page) = block(py, async {
            let mut listing = reader.list(prefix, recursive)?;
            let mut page = listing.next_page().await?;
            // Nothing is stored below a link.
            if page.is_empty() {
                let view = reader.fixed().await?;
                match view.find(prefix, Last::Follow).await {
                    Ok(dir) => listing = view.list(dir.path, recursive)?,
                    Err(Error::NotFound(_) | Error::NotDirectory(_)) => {}
                    Err(error) => return Err(error),
                }
                page = listing.next_page().await?;
            }
            Ok((listing, page))
        })?;
        Ok((!page.is_empty()).then(|| Items::after(page, Some(Source::Listing(listing)))))
    }

    fn chunks(&self, py: Python<'_>, path: &[u8], offset: u64, length: Option<u64>) -> PyResult<Items> {
        block(py, self.0.get(py)?.whole(|view| async move { view.open(path, offset, length).await }))
            .map(|download| Items::new(Source::Chunks(Ok(download))))
    }

    /// Gives a warning for the caller, if there is one.
    fn download_tree(&self, py: Python<'_>, path: &[u8], local: PathBuf) -> PyResult<Option<String>> {
        let (reader, progress) = (self.0.get(py)?, Progress::default());
        let (local, progress) = (&local, &progress);
        let download = |reader: plait_client::Reader| async move {
            let view = reader.fixed().await?;
            plait_transfer::download(
                &view,
                view.find_source(path).await?,
                local,
                Default::default(),
                progress,
            )
            .await
        };
        block(py, reader.whole(download))?;
        Ok(progress.warning())
    }
}

/// Unlike `PyBytes::new`, it raises `MemoryError` if there is no room.
fn copy_of<'py>(py: Python<'py>, data: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
    PyBytes::new_with(py, data.len(), |copy| {
        copy.copy_from_slice(data);
        Ok(())
    })
}

fn copies_of(
    py: Python<'_>,
    contents: impl IntoIterator<Item = Result<Bytes, Error>>,
) -> PyResult<Vec<Option<Bound<'_, PyBytes>>>> {
    let copy = |content| {
        if_any(content).map_err(|error| error.raise(py))?.map(|data: Bytes| copy_of(py, &data)).transpose()
    };
    contents.into_iter().map(copy).collect()
}
