//! Turns errors into the exceptions of `plait.errors`.

use std::io;

use plait_client::Error;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

pub trait Raise: Send {
    fn raise(self, py: Python<'_>) -> PyErr;
}

pub fn module(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static ERRORS: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    ERRORS.get_or_try_init(py, || py.import("plait.errors").map(Bound::unbind)).map(|it| it.bind(py))
}

fn exception<'py>(py: Python<'py>, maker: &str, args: impl pyo3::call::PyCallArgs<'py>) -> PyErr {
    let made = module(py).and_then(|errors| errors.call_method1(maker, args));
    made.map_or_else(|error| error, PyErr::from_value)
}

impl Raise for Error {
    fn raise(self, py: Python<'_>) -> PyErr {
        let class = match &self {
            Error::NotFound(path) => return exception(py, "_about", ("ENOENT", path.as_bytes())),
            Error::IsDirectory(path) => return exception(py, "_about", ("EISDIR", path.as_bytes())),
            Error::NotEmpty(path) => return exception(py, "_about", ("ENOTEMPTY", path.as_bytes())),
            Error::NotDirectory(path) => return exception(py, "_about", ("ENOTDIR", path.as_bytes())),
            Error::Exists(path) => return exception(py, "_about", ("EEXIST", path.as_bytes())),
            Error::Stale(path) => return exception(py, "_about", ("ESTALE", path.as_bytes())),
            Error::LinkLoop(_) | Error::LinkLeaves(_) => "LinkError",
            Error::Invalid(_) => "InvalidError",
            Error::Config(_) => "ConfigError",
            Error::Denied(_) => "DeniedError",
            Error::NoSpace(_) => "NoSpaceError",
            Error::OverQuota(_) => "QuotaError",
            Error::Unavailable(_) => "UnavailableError",
            Error::Timeout(_) => "WaitTimeoutError",
            Error::Flush(_) => "FlushError",
            Error::Lost(_) => "LostError",
            Error::Ended(_) => "ClosedError",
            Error::EndedNoSpace(_) => "EndedNoSpaceError",
            Error::Local(_) => "LocalError",
            Error::Expired(_) | Error::LockLost => "ExpiredError",
            Error::NoSnapshot(_) => "NotFoundError",
            Error::SnapshotExists(_) => "ExistsError",
            _ => "Error",
        };
        exception(py, "_named", (class, self.to_string()))
    }
}

impl Raise for plait_transfer::Error {
    fn raise(self, py: Python<'_>) -> PyErr {
        match self {
            Self::Remote(error) => error.raise(py),
            Self::Local { path, cause } if cause.raw_os_error().is_some() => {
                exception(py, "_from_errno", (cause.raw_os_error(), path.into_os_string()))
            }
            error => Error::Local(error.to_string()).raise(py),
        }
    }
}

impl Raise for io::Error {
    fn raise(self, py: Python<'_>) -> PyErr {
        Error::Local(self.to_string()).raise(py)
    }
}
