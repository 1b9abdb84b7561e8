//! Rounds: how a site agrees on nothing, and still gives every session a closed, published cut.

pub mod absences;
pub mod arbiter;
pub mod briefings;
pub mod echoes;
mod impasse;
mod probes;
pub mod relay;
pub mod topologies;
pub mod voter;
