//! Iterators. No Python code runs between taking an item and returning it, so an interrupt loses none.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::TryStreamExt;
use plait_client::{Bytes, Download, Event, Follow, Followed, Listing, Matches, Result, Stat, Watch};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::blocking::{Owned, block};
use crate::records;

/// Those with a duration end when nothing has changed for so long.
pub enum Source {
    Listing(Listing),
    Matches(Matches),
    Watch(Watch, Duration),
    Follow(Box<Follow>, Duration),
    /// After an error it only repeats that error, so that a retry cannot skip bytes.
    Chunks(Result<Download>),
}

#[derive(Clone)]
enum Item {
    Stat(Stat),
    Event(Event),
    Data(Bytes),
    Restart,
}

impl Source {
    /// Empty at the end.
    async fn fetch(&mut self) -> Result<Vec<Item>> {
        Ok(match self {
            Self::Listing(listing) => listing.next_page().await?.into_iter().map(Item::Stat).collect(),
            Self::Matches(matches) => loop {
                match matches.try_next().await? {
                    Some((files, _)) if files.is_empty() => {}
                    page => break page.into_iter().flat_map(|(files, _)| files).map(Item::Stat).collect(),
                }
            },
            Self::Watch(watch, quiet) => {
                watch.next_batch(Some(*quiet)).await?.into_iter().map(Item::Event).collect()
            }
            Self::Follow(follow, quiet) => match follow.next(Some(*quiet)).await? {
                Some(Followed::Data(data)) => vec![Item::Data(data)],
                Some(Followed::Restart) => vec![Item::Restart],
                None => Vec::new(),
            },
            Self::Chunks(download) => {
                let chunk = download.as_mut().map_err(|error| error.clone())?.chunks.try_next().await;
                chunk
                    .inspect_err(|error| *download = Err(error.clone()))?
                    .map(Item::Data)
                    .into_iter()
                    .collect()
            }
        })
    }
}

#[derive(Default)]
struct State {
    ready: VecDeque<Item>,
    /// `None` after the end, since its view holds back freeing.
    source: Option<Arc<tokio::sync::Mutex<Source>>>,
    restarts: u64,
}

/// Unlike a generator, it carries on after an exception. Threads may share it.
#[pyclass(frozen, subclass, weakref, module = "plait._native")]
pub struct Items(Owned<Mutex<State>>);

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder panics")
}

impl Items {
    pub fn new(source: Source) -> Self {
        Self::after(Vec::new(), Some(source))
    }

    /// The stats of `first`, then all that `source` has.
    pub fn after(first: Vec<Stat>, source: Option<Source>) -> Self {
        let (ready, source) =
            (first.into_iter().map(Item::Stat).collect(), source.map(|it| Arc::new(it.into())));
        Self(Owned::new(Mutex::new(State { ready, source, restarts: 0 })))
    }
}

/// Stores a batch in the step that gets it, since the caller may be gone by then.
async fn refill(state: &Mutex<State>, source: &tokio::sync::Mutex<Source>) -> Result<()> {
    let mut source = source.lock().await;
    let is_needed = |state: &State| state.ready.is_empty() && state.source.is_some();
    if !is_needed(&lock(state)) {
        return Ok(());
    }
    let batch = source.fetch().await?;
    let mut state = lock(state);
    if batch.is_empty() {
        state.source = None;
    } else if state.source.is_some() {
        state.ready.extend(batch);
    }
    Ok(())
}

#[pymethods]
impl Items {
    /// An empty one.
    #[new]
    fn empty() -> Self {
        Self::after(Vec::new(), None)
    }

    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let state = self.0.get(py)?;
        loop {
            let (item, source) = {
                let mut state = lock(state);
                (state.ready.pop_front(), state.source.clone())
            };
            let Some(item) = item else {
                let Some(source) = source else { return Ok(None) };
                block(py, refill(state, &source))?;
                continue;
            };
            let made = match item.clone() {
                Item::Stat(stat) => records::stat(py, stat),
                Item::Event(event) => records::event(py, event),
                Item::Data(data) if data.is_empty() => continue,
                Item::Data(data) => Ok(PyBytes::new(py, &data).into_any()),
                Item::Restart => {
                    lock(state).restarts += 1;
                    continue;
                }
            };
            return made.map(Some).inspect_err(|_| lock(state).ready.push_front(item));
        }
    }

    /// Ends the iteration.
    fn close(&self, py: Python<'_>) {
        if let Ok(state) = self.0.get(py) {
            let mut state = lock(state);
            *state = State { restarts: state.restarts, ..State::default() };
        }
    }
}

/// A growing file's bytes.
#[pyclass(frozen, extends = Items, module = "plait")]
pub struct Follower;

#[pymethods]
impl Follower {
    /// How often the file was replaced or removed. After a rise comes the new file, less what was given of it.
    #[getter]
    fn restarts(this: PyRef<'_, Self>) -> PyResult<u64> {
        Ok(lock(this.as_super().0.get(this.py())?).restarts)
    }
}
