//! Which files a copy of a tree may leave as they are.

use std::io::{self, Read};

use plait_client::{Attrs, Checksums, Stat};
use plait_model::limits;

use crate::batch::SMALL;

/// How a file is compared with one that has its size and attributes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compare {
    /// By the checksum of its first block. An mtime of whole seconds tells too little, and then all blocks count.
    #[default]
    Start,
    Whole,
    /// Every file is copied.
    Never,
}

impl Compare {
    /// How many bytes must have the same checksums for `old` to stay; `None` if it must be replaced.
    pub(crate) fn span(self, old: &Stat, attrs: &Attrs, size: u64) -> Option<u64> {
        match self {
            _ if old.is_dir() || old.size != size || old.attrs() != *attrs => None,
            Self::Start if old.mtime % 1_000_000_000 != 0 => Some(size.min(SMALL)),
            Self::Start | Self::Whole => Some(size),
            Self::Never => None,
        }
    }
}

/// The checksums of the first `len` bytes. A file that cannot be read has none, and so is copied or fails to be.
pub fn local_checksums(path: &std::path::Path, len: u64) -> Option<Checksums> {
    let read = || -> io::Result<_> {
        let (mut file, mut checksums) = (std::fs::File::open(path)?.take(len), Checksums::default());
        loop {
            let mut block = Vec::with_capacity(limits::BLOCK.min(len as usize));
            if file.by_ref().take(limits::BLOCK as u64).read_to_end(&mut block)? == 0 {
                return Ok(checksums);
            }
            checksums.add(block.into());
        }
    };
    read().ok()
}
