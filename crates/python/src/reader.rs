//! Reads, at a fixed view or at the session's latest.

use std::path::PathBuf;

use plait_client::{Content, Error, Kind, Path, Session, View};
use plait_transfer::Progress;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::{Owned, block};
use crate::errors::Raise;
use crate::records::{self, Record};
use crate::streams::{Chunks, Listing};

pub fn slices<'a>(paths: &'a [Bound<'_, PyBytes>]) -> Vec<&'a [u8]> {
    paths.iter().map(|path| path.as_bytes()).collect()
}

#[pyclass(frozen, module = "plait._native")]
pub struct Reader(Owned<Source>);

struct Source {
    session: Session,
    reader: plait_client::Reader,
}

impl Source {
    async fn fixed(&self) -> Result<plait_client::Reader, Error> {
        if self.reader.is_fixed() { Ok(self.reader.clone()) } else { self.session.view().await }
    }

    /// If any path is a link, all are read again at a fixed view, with the links resolved.
    async fn read_many(
        &self,
        paths: &[&[u8]],
        offset: u64,
        len: Option<u64>,
    ) -> Result<Vec<Option<Content>>, Error> {
        let is_link =
            |content: &Option<Content>| content.as_ref().is_some_and(|it| it.stat.kind == Kind::Symlink);
        let contents = self.reader.read_many(paths.to_vec(), offset, len).await?;
        if !contents.iter().any(is_link) {
            return Ok(contents);
        }
        let view = self.fixed().await?;
        let mut contents = view.read_many(paths.to_vec(), offset, len).await?;
        for (content, path) in contents.iter_mut().zip(paths) {
            if is_link(content) {
                *content = match plait_transfer::resolve(&view, &Path::file(path)?).await? {
                    Some(stat) if stat.is_dir() => Some(Content { stat, data: Default::default() }),
                    Some(stat) => Some(view.read(stat.path, offset, len).await?),
                    None => None,
                };
            }
        }
        Ok(contents)
    }
}

impl Reader {
    pub fn new(session: &Session, reader: plait_client::Reader) -> Self {
        Self(Owned::new(Source { session: session.clone(), reader }))
    }

    pub fn view(&self, py: Python<'_>) -> PyResult<Option<&View>> {
        Ok(self.0.get(py)?.reader.view())
    }
}

#[pymethods]
impl Reader {
    /// False in a forked child.
    fn is_ours(&self) -> bool {
        self.0.is_ours()
    }

    /// Empty unless the view is fixed and ordinary.
    fn cut(&self, py: Python<'_>) -> PyResult<String> {
        Ok(self.view(py)?.map(View::to_string).unwrap_or_default())
    }

    fn get<'py>(
        &self,
        py: Python<'py>,
        path: &[u8],
        offset: u64,
        length: Option<u64>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let source = self.0.get(py)?;
        let data = block(py, async {
            match source.read_many(&[path], offset, length).await?.pop().flatten() {
                None => Err(Error::NotFound(Path::file(path)?)),
                Some(content) if content.stat.is_dir() => Err(Error::IsDirectory(Path::file(path)?)),
                Some(content) => Ok(content.data),
            }
        });
        Ok(PyBytes::new(py, &data?))
    }

    fn get_many<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<Bound<'py, PyBytes>>,
        offset: u64,
        length: Option<u64>,
    ) -> PyResult<Vec<Option<Bound<'py, PyBytes>>>> {
        let contents = block(py, self.0.get(py)?.read_many(&slices(&paths), offset, length))?;
        let files = contents.into_iter().map(|content| content.filter(|content| !content.stat.is_dir()));
        Ok(files.map(|file| file.map(|file| PyBytes::new(py, &file.data))).collect())
    }

    fn readlink<'py>(&self, py: Python<'py>, path: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
        match block(py, self.0.get(py)?.reader.read(path, 0, Some(plait_model::limits::PATH as u64)))? {
            link if link.stat.kind == Kind::Symlink => Ok(PyBytes::new(py, &link.data)),
            other => Err(Error::Invalid(format!("{:?} is not a symbolic link", other.stat.path)).raise(py)),
        }
    }

    fn stat_many<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<Bound<'py, PyBytes>>,
    ) -> PyResult<Vec<Option<Record<'py>>>> {
        let stats = block(py, self.0.get(py)?.reader.stat_many(slices(&paths)))?;
        stats.into_iter().map(|stat| stat.map(|stat| records::stat(py, stat)).transpose()).collect()
    }

    fn resolve<'py>(&self, py: Python<'py>, path: &[u8]) -> PyResult<Option<Record<'py>>> {
        let source = self.0.get(py)?;
        let stat =
            block(py, async { plait_transfer::resolve(&source.fixed().await?, &Path::dir(path)?).await })?;
        stat.map(|stat| records::stat(py, stat)).transpose()
    }

    fn list(&self, py: Python<'_>, prefix: &[u8], recursive: bool) -> PyResult<Listing> {
        self.0.get(py)?.reader.list(prefix, recursive).map(Listing::new).map_err(|error| error.raise(py))
    }

    fn chunks(&self, py: Python<'_>, path: &[u8], offset: u64, length: Option<u64>) -> PyResult<Chunks> {
        let source = self.0.get(py)?;
        block(py, async {
            plait_transfer::open(&source.fixed().await?, &Path::file(path)?, offset, length).await
        })
        .map(Chunks::new)
    }

    fn download_tree(&self, py: Python<'_>, path: &[u8], local: PathBuf) -> PyResult<()> {
        let (source, progress) = (self.0.get(py)?, Progress::default());
        block(py, async {
            let view = source.fixed().await?;
            plait_transfer::download(&view, view.stat(path).await?, &local, &progress).await
        })
    }
}
