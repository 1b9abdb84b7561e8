//! The index replicas on this node, and the ways by which a lane's entries reach them.

pub mod feed_relay;
pub mod feeder;
mod lag;
pub mod prefetcher;
mod replica;
pub mod scanner;
pub mod shards;
