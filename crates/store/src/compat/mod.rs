//! Reads what earlier releases have stored.

pub mod cut;
pub mod earlier;
pub mod pledge;
pub mod policy;
pub mod topology;
