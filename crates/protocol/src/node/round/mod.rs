//! Rounds: how a site agrees on nothing, and still gives every session a closed, published cut.

pub mod adoption;
pub mod balance;
pub mod brevity;
pub mod briefings;
pub mod catch_up;
pub mod census;
pub mod checks;
pub mod closure;
pub mod echoes;
pub mod elsewhere;
pub mod flushes;
pub mod gate;
pub mod late;
pub mod outlook;
pub mod quorum;
pub mod rationing;
pub mod relay;
pub mod roster;
pub mod sites;
pub mod status;
pub mod status_calls;
pub mod storing;
pub mod stragglers;
pub mod tickets;
pub mod unchecked;
pub mod voter;
