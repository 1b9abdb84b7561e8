//! The files of `--token-file` and `--failure-token-file`. Each exists only after its outcome, and then whole.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use plait_client::Token;

const OPTIONS: [&str; 2] = ["--token-file", "--failure-token-file"];

pub struct TokenFiles {
    pub success: Option<TokenFile>,
    pub failure: Option<TokenFile>,
}

impl TokenFiles {
    /// Clears both, also if one fails.
    pub fn clear(success: Option<&Path>, failure: Option<&Path>) -> Result<Self> {
        let cleared = [success, failure].map(|path| path.map(TokenFile::clear).transpose());
        let [success, failure] = cleared;
        Ok(Self { success: success?, failure: failure? })
    }
}

pub struct TokenFile {
    path: PathBuf,
    /// Where it is written first. A link, a pipe or a device is written in place.
    partial: Option<PathBuf>,
}

/// A `plait run` or `plait mount` whose command line is refused must not leave an earlier run's token either.
pub fn clear_named_token_file(args: &[OsString]) {
    let own: Vec<_> = args.iter().map(|arg| arg.as_bytes()).take_while(|&arg| arg != b"--").collect();
    let mut own = own.into_iter().skip_while(|&arg| arg != b"run" && arg != b"mount");
    while let Some(arg) = own.next() {
        let named = match OPTIONS.iter().find_map(|option| arg.strip_prefix(option.as_bytes())) {
            Some(b"") => own.next(),
            rest => rest.and_then(|rest| rest.strip_prefix(b"=")),
        };
        if let Some(Err(error)) = named.map(|path| TokenFile::clear(Path::new(OsStr::from_bytes(path)))) {
            super::complain(&error, 2);
        }
    }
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
