//! Copies of whole trees to, from and between containers, with many files under way at once.
//!
//! The destination becomes the copy of the source: a directory is merged into what is there. Kinds, modes
//! and mtimes are kept. Each file appears whole or not at all, and none is ever held whole in memory.

mod batch;
mod destination;
mod download;
mod error;
mod links;
mod progress;
mod remote;
mod upload;

pub use download::download;
pub use error::{Error, Result};
pub use links::{open, resolve};
pub use progress::Progress;
pub use remote::{copy_between, remove_tree};
pub use upload::{stage, upload};
