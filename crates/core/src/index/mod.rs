//! The index replicas on this node, and the ways by which a lane's entries reach them.

pub mod courier;
pub mod feeder;
mod lag;
mod replica;
pub mod scanner;
pub mod scout;
pub mod shards;
