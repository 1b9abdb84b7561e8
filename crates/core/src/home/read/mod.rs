//! Sessions' reads: the choice of a view, the questions to replicas, and the fetching of blocks.

mod asker;
mod budget;
mod cut_trimmer;
pub mod fast_path;
mod fetcher;
mod hedge;
mod merge;
mod neighbours;
pub mod reading;
pub mod reads;
mod remote_reads;
