//! Rounds: how a site agrees on nothing, and still gives every session a closed, published cut.

pub mod absences;
pub mod arbiter;
pub mod directory_requests;
pub mod echoes;
pub mod probes;
pub mod relay;
pub mod topologies;
pub mod voter;
mod witness_wait;
