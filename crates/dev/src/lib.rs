//! A whole cluster on one machine: real node processes, with an emulated WAN between the sites.

mod cluster;
mod daemon;
mod interrupt;
mod options;
pub mod ports;
mod program;
mod ready;
mod s3;
pub mod wan;

pub use cluster::Cluster;
pub use interrupt::{interruptible, interruption};
pub use options::Options;
pub use plait_net::deploy::Settings;
pub use program::Program;
pub use s3::{S3Client, S3Settings};
