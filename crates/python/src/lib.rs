//! `plait._native`: blocking calls over the Rust client. The package in `python/plait` checks arguments,
//! carries sessions across a fork, and is what users see.

mod blocking;
mod connection;
mod contents;
mod errors;
mod history;
mod holding;
mod items;
mod lost;
mod mapped;
mod output;
mod reader;
mod records;
mod search;
mod sent;
mod siblings;
mod streams;
mod unsaved;
mod version;
mod whole;

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;

use crate::errors::Raise;

/// Runs the `plait` command. `program` and `program_args` start another one.
#[pyfunction]
fn run_command(py: Python<'_>, program: OsString, program_args: Vec<OsString>, args: Vec<OsString>) -> u8 {
    py.detach(|| plait_cli::run_as(plait_cli::Program::new(program).with_args(program_args), args))
}

/// Refuses what cannot be a file's path.
#[pyfunction]
fn check_path(py: Python<'_>, path: &[u8]) -> PyResult<()> {
    plait_client::Path::file(path).map(drop).map_err(|error| plait_client::Error::from(error).raise(py))
}

#[pyfunction]
fn refuse_url(py: Python<'_>, path: PathBuf) -> PyResult<()> {
    plait_transfer::refuse_url(&path)
        .map_err(|error| plait_client::Error::Invalid(error.to_string()).raise(py))
}

/// Refuses a local path that is a link which a download may have left.
#[pyfunction]
fn check_local_links(py: Python<'_>, path: PathBuf) -> PyResult<()> {
    plait_transfer::own_links(&path).map(drop).map_err(|error| error.raise(py))
}

#[pyfunction]
fn replaceable_file(py: Python<'_>, path: PathBuf) -> PyResult<Option<std::ffi::OsString>> {
    Ok(plait_transfer::replaceable_file(&path).map_err(|error| error.raise(py))?.map(Into::into))
}

#[pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use super::connection::{Config, Connection, Past};
    #[pymodule_export]
    use super::history::History;
    #[pymodule_export]
    use super::holding::{Hold, hold};
    #[pymodule_export]
    use super::items::{Follower, Items};
    #[pymodule_export]
    use super::lost::Lost;
    #[pymodule_export]
    use super::output::{Claims, Output, deferred::end_deferred, keep_open_files};
    #[pymodule_export]
    use super::reader::Reader;
    #[pymodule_export]
    use super::run_command;
    #[pymodule_export]
    use super::search::Search;
    #[pymodule_export]
    use super::streams::{Appender, Upload};
    #[pymodule_export]
    use super::unsaved::{Watched, collection, note_collection, owe, report_debts, settle};
    #[pymodule_export]
    use super::version::Version;
    #[pymodule_export]
    use super::whole::Asked;
    #[pymodule_export]
    use super::{check_local_links, check_path, refuse_url, replaceable_file};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
