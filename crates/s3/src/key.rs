//! Keys as paths. One that ends in `/` names a directory.

use plait_client::{Kind, Path, Stat};

use crate::error::{Result, ensure, error};

/// The endpoint's own files are below this, at a container's top. No key reaches them.
pub const RESERVED: &str = ".plait-s3/";

/// `name` must be a valid path.
pub fn reserved_path(name: &str) -> Path {
    Path::file(format!("{RESERVED}{name}")).expect("the endpoint's own names are valid")
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    pub path: Path,
    pub is_dir: bool,
}

impl Key {
    pub fn parse(text: &str) -> Result<Self> {
        let (name, is_dir) = text.strip_suffix('/').map_or((text, false), |name| (name, true));
        let is_reserved = name.split('/').next() == RESERVED.strip_suffix('/');
        ensure!(!is_reserved, InvalidArgument, "the keys that start with {RESERVED} are reserved");
        let path =
            Path::file(name).map_err(|flaw| error!(InvalidArgument, "a key must be a path: {flaw}"))?;
        Ok(Self { path, is_dir })
    }

    /// What an object of `len` bytes is stored as.
    pub fn kind_for(&self, len: u64) -> Result<Kind> {
        ensure!(
            !self.is_dir || len == 0,
            InvalidArgument,
            "a key that ends in '/' is a directory, and has no bytes"
        );
        Ok(if self.is_dir { Kind::Directory } else { Kind::File })
    }

    /// Whether the record is an object under this key. Only a directory that S3 has put is one.
    pub fn names(&self, stat: &Stat) -> bool {
        if self.is_dir { is_marker(stat) } else { stat.kind == Kind::File }
    }
}

/// Whether it is a directory that was put as an object.
pub fn is_marker(stat: &Stat) -> bool {
    stat.is_dir() && stat.digests.is_some()
}
