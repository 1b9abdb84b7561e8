//! Copies of whole trees to, from and between containers, with many files under way at once.
//!
//! The destination becomes the copy of the source: a directory is merged into what is there. Kinds, modes,
//! mtimes and metadata are kept, but nothing becomes more open to others than what it replaces, and a directory
//! never takes a file's place nor the reverse. Each file appears whole or not at all, and none is ever held whole in memory.

mod batch;
mod compare;
mod destination;
mod download;
mod error;
mod extras;
mod lists;
mod merge;
mod metadata;
mod mounts;
mod partials;
mod progress;
mod remote;
mod restore;
mod sink;
mod symlinks;
mod target;
mod upload;

pub use compare::Compare;
pub use download::{download, save};
pub use error::{Error, Result};
pub use lists::{copy_all, read_ranges, save_all};
pub use progress::Progress;
pub use remote::{copy_between, remove_tree};
pub use restore::{Restored, restore};
pub use sink::close;
pub use target::{is_directory, own_links, refuse_url, replaceable_file};
pub use upload::{stage, upload};

/// What a copy of a directory does with the files that its destination has already.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub compare: Compare,
    /// Those that the source lacks are deleted first.
    pub delete: bool,
    /// A link that has a file's name in the container is replaced, as by a move, and not followed.
    pub replaces_link: bool,
    /// The source is an earlier state of the destination, so its modes come back also where they are more open.
    pub is_rollback: bool,
}
