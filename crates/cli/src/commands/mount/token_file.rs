//! The file of `--token-file`. It exists only after a success, and then whole.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use plait_client::Token;

pub struct TokenFile {
    path: PathBuf,
    /// Where it is written first. A link, a pipe or a device is written in place.
    partial: Option<PathBuf>,
}

impl TokenFile {
    /// Removes an earlier run's token, and fails before the work is done if a new one cannot be written.
    pub fn clear(path: &Path) -> Result<Self> {
        let is_plain = path.symlink_metadata().map_or(true, |found| found.is_file());
        let partial = is_plain.then(|| path.with_file_name(format!(".plait-token-{}", std::process::id())));
        let file = Self { path: path.into(), partial };
        let clear = |partial: &PathBuf| match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => fs::write(partial, "").and_then(|()| fs::remove_file(partial)),
        };
        file.partial.as_ref().map_or_else(|| fs::write(path, ""), clear).with_context(|| file.failure())?;
        Ok(file)
    }

    pub fn write(&self, token: Token) -> Result<()> {
        let write = |path| fs::write(path, format!("{token}\n"));
        let through = |partial| {
            let written = write(partial).and_then(|()| fs::File::open(partial)?.sync_all());
            written
                .and_then(|()| fs::rename(partial, &self.path))
                .inspect_err(|_| _ = fs::remove_file(partial))
        };
        self.partial.as_ref().map_or_else(|| write(&self.path), through).with_context(|| self.failure())
    }

    fn failure(&self) -> String {
        format!("cannot write the token to {:?}", self.path)
    }
}
