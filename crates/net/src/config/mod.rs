//! The files that people read and edit: a node's, a client's and the topology.

mod client;
mod file;
mod node;
mod topology;
mod values;

pub use client::ClientConfig;
pub(crate) use client::save_client;
pub use file::{ConfigError, Source, save, save_toml};
pub use node::{NodeConfig, NodeFile, check_folder, parse_history, parse_retention, parse_wait};
pub use topology::{load_topology, save_topology};
pub use values::{Address, parse_size};
