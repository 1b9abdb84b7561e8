//! Rounds: how a site agrees on nothing, and still gives every session a closed, published cut.

pub mod briefings;
pub mod echoes;
pub mod relay;
pub mod topologies;
pub mod voter;
