//! Streams of a lane's batches from one node to another, within a site or between sites.

pub mod detour;
mod flight;
pub mod growth;
pub mod intake;
pub mod puller;
pub mod room;
pub mod shipper;
pub mod standby;
pub mod transit;
