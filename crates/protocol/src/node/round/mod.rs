//! Rounds: how a site agrees on nothing, and still gives every session a closed, published cut.

mod balance;
mod catch_up;
mod census;
mod closure;
pub mod cutter;
pub mod election;
mod flushes;
mod gate;
mod outlook;
mod quorum;
pub mod relay;
pub mod roster;
pub mod sites;
pub mod status;
mod stragglers;
mod tickets;
pub mod voter;
