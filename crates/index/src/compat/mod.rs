//! What only the data of earlier releases needs.

pub mod repairs;
pub mod truncations;
pub mod upgrade;
