//! Makes the dataclasses of `plait._records`.

use plait_client::{Event, Kind, Path, Stat};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyString, PyType};

pub type Record<'py> = Bound<'py, PyAny>;

/// A listing makes millions, and running each one's `__init__` would take longer than all the rest.
macro_rules! record {
    ($py:ident, $class:literal, $($field:literal: $value:expr),*) => {{
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        let class = CLASS.import($py, "plait._records", $class)?;
        let record = class.call_method1(intern!($py, "__new__"), (class,))?;
        $(record.setattr(intern!($py, $field), $value)?;)*
        Ok(record)
    }};
}

fn text<'py>(py: Python<'py>, path: &Path) -> PyResult<Bound<'py, PyString>> {
    match str::from_utf8(path.as_bytes()) {
        Ok(text) => Ok(PyString::new(py, text)),
        Err(_) => PyString::from_encoded_object(
            &PyBytes::new(py, path.as_bytes()),
            Some(c"utf-8"),
            Some(c"surrogateescape"),
        ),
    }
}

pub fn stat(py: Python<'_>, stat: Stat) -> PyResult<Record<'_>> {
    stat_at(text(py, &stat.path)?, stat)
}

fn stat_at(path: Bound<'_, PyString>, stat: Stat) -> PyResult<Record<'_>> {
    let py = path.py();
    let kind = match stat.kind {
        Kind::File => intern!(py, "file"),
        Kind::Directory => intern!(py, "directory"),
        Kind::Symlink => intern!(py, "symlink"),
        Kind::Fifo => intern!(py, "fifo"),
        Kind::Socket => intern!(py, "socket"),
    };
    let Stat { size, mtime, mode, meta, .. } = stat;
    record!(py, "Stat", "path": path, "kind": kind, "size": size, "mtime_ns": mtime, "mode": mode, "meta": meta)
}

pub fn event(py: Python<'_>, event: Event) -> PyResult<Record<'_>> {
    let path = text(py, &event.path)?;
    let kind = if event.stat.is_some() { intern!(py, "write") } else { intern!(py, "delete") };
    let stat = event.stat.map(|stat| stat_at(path.clone(), stat)).transpose()?;
    record!(py, "Event", "path": path, "kind": kind, "stat": stat)
}
