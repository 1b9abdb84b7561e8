//! How Plait's processes find, trust and talk to each other.

pub mod config;
pub mod deploy;
pub mod frame;
pub mod http;
mod names;
pub mod tls;
