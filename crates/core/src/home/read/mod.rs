//! Sessions' reads: the choice of a view, the questions to replicas, and the fetching of blocks.

mod abridger;
mod afar;
mod asker;
mod budget;
mod fetcher;
mod hedge;
mod merge;
mod neighbours;
pub mod reading;
pub mod reads;
pub mod shortcut;
