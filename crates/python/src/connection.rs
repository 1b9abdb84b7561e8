//! A session, and everything that writes.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::pin::pin;

use futures::FutureExt;
use plait_client::{
    Attrs, Bytes, ClientConfig, Error, Hold, Kind, Last, Meta, Options, Path, Pending, Purpose, Session,
    Write,
};
use plait_model::{Change, limits};
use plait_transfer::Progress;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyIterator};

use crate::blocking::{Owned, block, duration, runtime};
use crate::errors::Raise;
use crate::items::{Follower, Items, Source};
use crate::output::keep_files_of;
use crate::reader::Reader;
use crate::records::{self, Record};
use crate::streams::{Appender, Occupant, Upload};

/// A long `put_many` lets other threads and signal handlers run after this many bytes, which it may
/// have had to compress. A file counts as 4 KiB at least.
const YIELD_EVERY: usize = 2 << 20;

#[pyclass(frozen, module = "plait._native")]
pub struct Config(pub ClientConfig);

#[pymethods]
impl Config {
    #[new]
    fn load(py: Python<'_>, path: PathBuf) -> PyResult<Self> {
        py.detach(|| plait_client::load_config(&path)).map(Self).map_err(|error| error.raise(py))
    }

    #[getter]
    fn site(&self) -> &str {
        &self.0.site
    }
}

/// Plain data, which a forked child may use.
#[pyclass(frozen, module = "plait._native")]
pub struct Past(plait_client::Past);

/// The kind, the mode, the mtime and the metadata.
#[derive(FromPyObject)]
pub struct AttrFields(String, Option<u16>, Option<i64>, Meta);

impl From<AttrFields> for Attrs {
    fn from(AttrFields(kind, mode, mtime, meta): AttrFields) -> Self {
        let kind = match kind.as_str() {
            "directory" => Kind::Directory,
            "symlink" => Kind::Symlink,
            _ => Kind::File,
        };
        Attrs { kind, mode, mtime, meta }
    }
}

/// What a write does: `None` appends, an offset writes there, and attributes replace the file.
#[derive(FromPyObject)]
pub enum How {
    Put(AttrFields),
    At(u64),
}

fn write(how: Option<How>) -> Write {
    match how {
        None => Write::Append,
        Some(How::At(offset)) => Write::At(offset),
        Some(How::Put(fields)) => Write::Put(fields.into()),
    }
}

/// The call that follows refuses a bad name in its own words.
pub fn name_or_root(name: &[u8]) -> Path {
    Path::dir(name).unwrap_or_default()
}

/// Queues a write. Python's bytes are copied a block at a time, as there is room for them.
async fn start(session: &Session, path: &[u8], write: Write, data: &[u8]) -> Result<Pending, Error> {
    if data.len() <= limits::BLOCK {
        return session.start(path, write, Bytes::copy_from_slice(data)).await;
    }
    let (path, mut upload) = (Path::file(path)?, session.upload());
    crate::streams::feed(&mut upload, data).await?;
    upload.commit(path, write).await
}

#[pyclass(frozen, module = "plait._native")]
pub struct Connection(Owned<Session>);

impl Connection {
    pub fn session(&self, py: Python<'_>) -> PyResult<&Session> {
        self.0.get(py)
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn open(
        py: Python<'_>,
        config: &Config,
        container: String,
        timeout: f64,
        early: bool,
        past: Option<&Past>,
        after: Option<&str>,
    ) -> PyResult<Self> {
        let past = past.map(|past| past.0.clone()).unwrap_or_default();
        let options = Options { timeout: duration(timeout), past, early, ..Options::default() };
        let after = after.map(str::parse).transpose().map_err(|error| Error::from(error).raise(py))?;
        let (own, after) = (config.0.clone(), after.map(|token| (token, duration(timeout))));
        // The session's id is drawn on the runtime's thread: forked siblings share this one's generator.
        let opening =
            runtime(py)?.spawn(async move { Session::connect_after(&own, &container, options, after).await });
        let opened =
            opening.map(|joined| joined.unwrap_or_else(|error| Err(Error::Ended(error.to_string()))));
        let session = block(py, opened)?;
        crate::siblings::join(py, &config.0, &session);
        Ok(Self(Owned::new(session)))
    }

    /// False in a forked child.
    fn is_ours(&self) -> bool {
        self.0.is_ours()
    }

    fn has_ended(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.0.get(py)?.has_ended())
    }

    /// The time that it has gone back to, if any.
    fn moment(&self, py: Python<'_>) -> PyResult<Option<String>> {
        Ok(self.0.get(py)?.moment().map(Into::into))
    }

    fn bequest(&self, py: Python<'_>) -> PyResult<Past> {
        Ok(Past(self.0.get(py)?.bequest()))
    }

    fn write(&self, py: Python<'_>, path: &[u8], how: Option<How>, data: &[u8]) -> PyResult<()> {
        let session = self.0.get(py)?;
        block(py, async { start(&session.awaited(), path, write(how), data).await?.await })
    }

    /// Each file is queued as soon as the iterator gives it, so a slow producer delays none.
    fn put_many(&self, py: Python<'_>, files: Bound<'_, PyIterator>) -> PyResult<()> {
        let (session, mut queued) = (&self.0.get(py)?.in_order(), VecDeque::<Pending>::new());
        let mut unyielded = 0;
        for file in files {
            let (path, data): (Bound<'_, PyBytes>, Bound<'_, PyBytes>) = file?.extract()?;
            while let Some(outcome) = queued.front_mut().and_then(FutureExt::now_or_never) {
                outcome.map_err(|error| error.raise(py))?;
                queued.pop_front();
            }
            let (path, data) = (path.as_bytes(), data.as_bytes());
            let mut starting = pin!(start(session, path, Write::put(), data));
            unyielded += data.len().max(4096);
            let quick = data.len() <= limits::BLOCK && unyielded < YIELD_EVERY;
            unyielded %= YIELD_EVERY;
            queued.push_back(match quick.then(|| starting.as_mut().now_or_never()).flatten() {
                Some(outcome) => outcome.map_err(|error| error.raise(py))?,
                None => block(py, starting)?,
            });
        }
        block(py, all(queued))
    }

    fn save_many(
        &self,
        py: Python<'_>,
        entries: Vec<(Bound<'_, PyBytes>, AttrFields, Bound<'_, PyBytes>)>,
    ) -> PyResult<bool> {
        let own = |bytes: Bound<'_, PyBytes>| Bytes::copy_from_slice(bytes.as_bytes());
        let entries =
            entries.into_iter().map(|(name, attrs, data)| (own(name), attrs.into(), own(data))).collect();
        block(py, plait_transfer::save_all(self.0.get(py)?, entries))
    }

    fn copy_many(
        &self,
        py: Python<'_>,
        view: &Reader,
        sources: Vec<Bound<'_, PyBytes>>,
        targets: Vec<Bound<'_, PyBytes>>,
    ) -> PyResult<bool> {
        let [sources, targets] = [&sources, &targets].map(|names| crate::reader::slices(names));
        block(py, plait_transfer::copy_all(self.0.get(py)?, view.inner(py)?, &sources, &targets))
    }

    fn delete_many(&self, py: Python<'_>, paths: Vec<Bound<'_, PyBytes>>) -> PyResult<()> {
        let (session, paths) = (self.0.get(py)?.in_order(), crate::reader::slices(&paths));
        block(py, async {
            let paths = paths.into_iter().map(Path::file).collect::<Result<Vec<_>, _>>()?;
            let mut queued = VecDeque::new();
            for path in paths {
                queued.push_back(session.start_change(path, Change::Delete).await?);
            }
            all(queued).await
        })
    }

    fn delete_tree(&self, py: Python<'_>, path: &[u8]) -> PyResult<()> {
        let (session, progress) = (self.0.get(py)?, Progress::default());
        block(py, async {
            let top = session.place(path, Purpose::Removal).await?.path;
            plait_transfer::remove_tree(session, &top, &progress).await
        })
    }

    fn delete(&self, py: Python<'_>, path: &[u8]) -> PyResult<()> {
        let session = self.0.get(py)?;
        block(py, async {
            // A waiting site has nothing to look at, and still acknowledges deletes.
            match !path.ends_with(b"/") && session.site_is_waiting().await? {
                true => session.delete(path).await,
                false => session.rm(path).await,
            }
        })
    }

    /// Where a write to each path belongs, and what is there.
    fn places<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<Bound<'py, PyBytes>>,
        purpose: &str,
    ) -> PyResult<Vec<(Bound<'py, PyBytes>, Option<Record<'py>>)>> {
        let purpose = match purpose {
            "edit" => Purpose::Edit,
            "new" => Purpose::New,
            "directory" => Purpose::Directory,
            "removal" => Purpose::Removal,
            _ => Purpose::File,
        };
        let places = block(py, self.0.get(py)?.places(crate::reader::slices(&paths), purpose))?;
        let fields = |place: plait_client::Place| {
            let stat = place.stat.map(|stat| records::stat(py, stat)).transpose()?;
            Ok((PyBytes::new(py, place.path.as_bytes()), stat))
        };
        places.into_iter().map(fields).collect()
    }

    fn copy_from(&self, py: Python<'_>, view: &Reader, src: &[u8], dst: &[u8]) -> PyResult<()> {
        let (session, view, progress) = (self.0.get(py)?, view.inner(py)?, Progress::default());
        block(py, async {
            let (top, to) = (view.find(src, Last::Keep).await?, Path::file(dst).map_err(Error::from)?);
            let options = plait_transfer::Options { replaces_link: true, ..Default::default() };
            plait_transfer::copy_between(view, top, session, &to, options, &progress).await
        })
    }

    fn with_timeout(&self, py: Python<'_>, timeout: f64) -> PyResult<Self> {
        Ok(Self(Owned::new(self.0.get(py)?.with_timeout(duration(timeout)))))
    }

    fn carry_on_from(&self, py: Python<'_>, other: &Self) -> PyResult<()> {
        block(py, self.0.get(py)?.carry_on_from(other.0.get(py)?))
    }

    fn rely_on(&self, py: Python<'_>, other: &Self) -> PyResult<()> {
        block(py, self.0.get(py)?.rely_on(other.0.get(py)?))
    }

    fn remove_seen(&self, py: Python<'_>, view: &Reader, path: &[u8]) -> PyResult<()> {
        block(py, self.0.get(py)?.remove_seen(view.inner(py)?, path))
    }

    fn mkdir(&self, py: Python<'_>, path: &[u8], mode: Option<u16>) -> PyResult<()> {
        block(py, self.0.get(py)?.make_dir(path, mode))
    }

    fn rmdir(&self, py: Python<'_>, path: &[u8]) -> PyResult<()> {
        let session = self.0.get(py)?;
        block(py, async { session.remove_dir(&Path::file(path)?).await })
    }

    fn keep_parents(&self, py: Python<'_>, paths: Vec<Bound<'_, PyBytes>>) -> PyResult<()> {
        let (session, paths) = (self.0.get(py)?, crate::reader::slices(&paths));
        block(py, async {
            session.keep_parents(&paths.into_iter().map(Path::dir).collect::<Result<Vec<_>, _>>()?).await
        })
    }

    fn truncate(&self, py: Python<'_>, path: &[u8], size: u64) -> PyResult<()> {
        let session = self.0.get(py)?;
        let truncate = |place: plait_client::Place| session.truncate(place.path, size);
        block(py, session.write_in_place((path, Purpose::Edit, Hold::Shared), truncate))
    }

    fn symlink(&self, py: Python<'_>, target: &[u8], path: &[u8]) -> PyResult<()> {
        let (session, target) = (self.0.get(py)?, Bytes::copy_from_slice(target));
        let link = |place: plait_client::Place| session.symlink(place.path, target);
        block(py, session.write_in_place((path, Purpose::Link, Hold::Shared), link))
    }

    fn set_attrs(
        &self,
        py: Python<'_>,
        path: &[u8],
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    ) -> PyResult<()> {
        block(py, self.0.get(py)?.change_attrs(path, mode, mtime, meta))
    }

    fn rename(&self, py: Python<'_>, src: &[u8], dst: &[u8]) -> PyResult<()> {
        block(py, self.0.get(py)?.mv(src, dst))
    }

    fn copy_as_new(&self, py: Python<'_>, view: &Reader, src: &[u8], dst: &[u8]) -> PyResult<()> {
        let (session, view) = (self.0.get(py)?, view.inner(py)?);
        let copy = |place| async move { session.copy_as_new(view, Path::file(src)?, place).await };
        block(py, session.write_in_place((dst, Purpose::File, Hold::Shared), copy))
    }

    fn copy(&self, py: Python<'_>, src: &[u8], dst: &[u8]) -> PyResult<()> {
        let session = self.0.get(py)?;
        let copy = |reader: plait_client::Reader| async move {
            reader.session().cp(session.source_of(src).await?, dst).await
        };
        block(py, session.latest().whole(copy))
    }

    fn upload(&self, py: Python<'_>, path: &[u8], attrs: AttrFields, occupant: &str) -> PyResult<Upload> {
        let path = Path::file(path).map_err(|error| Error::from(error).raise(py))?;
        let occupant = match occupant {
            "refuse" => Occupant::Refuse,
            "narrow" => Occupant::Narrow,
            _ => Occupant::Replace,
        };
        Ok(Upload::new(self.0.get(py)?, path, attrs.into(), occupant))
    }

    /// An upload that takes the place of the file as `view` has it, unless that changes first.
    fn update(&self, py: Python<'_>, view: &Reader, path: &[u8]) -> PyResult<Upload> {
        let old = block(py, view.inner(py)?.find(path, Last::Follow))?;
        Ok(Upload::updating(self.0.get(py)?, old))
    }

    fn appender(&self, py: Python<'_>, path: &[u8]) -> PyResult<Appender> {
        block(py, self.0.get(py)?.appender(path)).map(|appender| Appender(Owned::new(appender)))
    }

    /// Gives a warning for the caller, if there is one.
    fn upload_tree(&self, py: Python<'_>, local: PathBuf, path: &[u8]) -> PyResult<Option<String>> {
        let (session, progress) = (self.0.get(py)?, Progress::default());
        block(py, async {
            if path.ends_with(b"/") && !local.is_dir() {
                session.place(path, Purpose::File).await?;
            }
            plait_transfer::upload(
                session,
                &local,
                &Path::dir(path).map_err(Error::from)?,
                Default::default(),
                &progress,
            )
            .await
        })?;
        Ok(progress.warning())
    }

    fn flush(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        block(py, self.0.get(py)?.flush(duration(timeout)))
    }

    fn flush_site(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        block(py, self.0.get(py)?.flush_site(duration(timeout)))
    }

    fn site_token(&self, py: Python<'_>, timeout: f64) -> PyResult<String> {
        Ok(block(py, self.0.get(py)?.site_token(duration(timeout)))?.to_string())
    }

    /// Makes later views have the writes that have returned at the site, wherever these names lead.
    fn await_present(&self, py: Python<'_>, names: Vec<Bound<'_, PyBytes>>) -> PyResult<()> {
        let names = Vec::from_iter(names.iter().map(|name| name_or_root(name.as_bytes())));
        block(py, self.0.get(py)?.await_present(&names))
    }

    fn await_abandoned(&self, py: Python<'_>) -> PyResult<()> {
        block(py, self.0.get(py)?.await_abandoned())
    }

    fn publish_to_mounts(&self, py: Python<'_>) -> PyResult<()> {
        self.0.get(py).map(Session::publish_to_mounts)
    }

    fn publish(&self, py: Python<'_>) -> PyResult<()> {
        block(py, self.0.get(py)?.publish())
    }

    fn token(&self, py: Python<'_>) -> PyResult<String> {
        Ok(block(py, self.0.get(py)?.token())?.to_string())
    }

    fn wait_for(&self, py: Python<'_>, token: &str, timeout: f64) -> PyResult<()> {
        let session = self.0.get(py)?;
        block(py, async { session.wait_for(&token.parse()?, duration(timeout)).await })
    }

    fn catch_up(&self, py: Python<'_>, site: Option<&str>, timeout: f64) -> PyResult<()> {
        block(py, self.0.get(py)?.catch_up(site, duration(timeout)))
    }

    fn latest(&self, py: Python<'_>) -> PyResult<Reader> {
        Ok(Reader::new(self.0.get(py)?.latest()))
    }

    fn view(&self, py: Python<'_>, cut: Option<&str>, timeout: f64) -> PyResult<Reader> {
        let session = self.0.get(py)?;
        let view = block(py, async {
            match cut {
                Some(cut) => session.view_at(session.view_in_text(cut)?, duration(timeout)).await,
                None => session.view().await,
            }
        });
        Ok(Reader::new(view?))
    }

    fn present_view(&self, py: Python<'_>, name: &[u8]) -> PyResult<Reader> {
        let (session, names) = (self.0.get(py)?, [name_or_root(name)]);
        block(py, async { session.read_beside(session.await_present(&names), || session.view()).await? })
            .map(Reader::new)
    }

    fn create_snapshot(&self, py: Python<'_>, name: &str) -> PyResult<SnapshotFields> {
        block(py, self.0.get(py)?.create_snapshot(name)).map(snapshot_fields)
    }

    fn snapshots(&self, py: Python<'_>) -> PyResult<Vec<SnapshotFields>> {
        Ok(block(py, self.0.get(py)?.snapshots())?.into_iter().map(snapshot_fields).collect())
    }

    fn snapshot(&self, py: Python<'_>, name: &str) -> PyResult<Reader> {
        block(py, self.0.get(py)?.snapshot(name)).map(Reader::new)
    }

    fn delete_snapshot(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        block(py, self.0.get(py)?.delete_snapshot(name))
    }

    fn watch(&self, py: Python<'_>, prefix: &[u8], since: Option<&Reader>, quiet: f64) -> PyResult<Items> {
        let session = self.0.get(py)?;
        let watch =
            block(py, async { session.watch(session.latest().locate(prefix, Last::Follow).await?.path) })?;
        let mut watch = match since.map(|since| since.view(py)).transpose()?.flatten() {
            Some(view) => watch.since(view),
            None => watch,
        };
        block(py, watch.begin())?;
        Ok(Items::new(Source::Watch(watch, duration(quiet))))
    }

    fn follow(&self, py: Python<'_>, path: &[u8], quiet: f64) -> PyResult<Py<Follower>> {
        let source = Source::Follow(block(py, self.0.get(py)?.follow_name(path))?.into(), duration(quiet));
        Py::new(py, PyClassInitializer::from(Items::new(source)).add_subclass(Follower))
    }

    fn status_json(&self, py: Python<'_>) -> PyResult<String> {
        Ok(serde_json::json!(block(py, self.0.get(py)?.full_status())?).to_string())
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        keep_files_of(py, self.0.get(py)?, true);
        block(py, self.0.get(py)?.close())
    }

    fn abort(&self, py: Python<'_>) -> PyResult<()> {
        keep_files_of(py, self.0.get(py)?, false);
        self.0.get(py).map(Session::abort)
    }
}

/// The name, the full name and the time of creation.
type SnapshotFields = (String, String, u64);

fn snapshot_fields(snapshot: plait_client::Snapshot) -> SnapshotFields {
    (snapshot.name.clone(), snapshot.full_name(), snapshot.created.time)
}

async fn all(queued: VecDeque<Pending>) -> Result<(), Error> {
    for pending in queued {
        pending.await?;
    }
    Ok(())
}
