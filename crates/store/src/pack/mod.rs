//! Batches from which data has been freed: the files that hold them, and how they come to be.

pub mod check;
pub mod file;
pub mod free;
pub mod keep;
mod lacking;
pub mod read;
pub mod set;
pub mod spare;
