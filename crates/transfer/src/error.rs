//! Why a copy fails.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Remote(#[from] plait_client::Error),
    #[error("{path:?}: {cause}")]
    Local { path: PathBuf, cause: io::Error },
    /// Everything else was copied.
    #[error("{count} files were not copied, among them:{}", lines(first))]
    Skipped { count: u64, first: Vec<Error> },
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Local { path: path.into(), cause }
    }
}

fn lines(errors: &[Error]) -> String {
    errors.iter().map(|error| format!("\n  {error}")).collect()
}
