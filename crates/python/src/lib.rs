//! `plait._native`: blocking calls over the Rust client. The package in `python/plait` checks arguments,
//! carries sessions across a fork, and is what users see.

mod blocking;
mod connection;
mod errors;
mod reader;
mod records;
mod streams;
mod version;

use std::ffi::OsString;

use pyo3::prelude::*;

/// Runs the `plait` command. `program` and `program_args` start another one.
#[pyfunction]
fn run_command(py: Python<'_>, program: OsString, program_args: Vec<OsString>, args: Vec<OsString>) -> u8 {
    py.detach(|| plait_cli::run_as(plait_cli::Program::new(program).with_args(program_args), args))
}

#[pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use super::connection::{Config, Connection, Past};
    #[pymodule_export]
    use super::reader::Reader;
    #[pymodule_export]
    use super::run_command;
    #[pymodule_export]
    use super::streams::{Appender, Chunks, Follow, Listing, Upload, Watch};
    #[pymodule_export]
    use super::version::Version;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
