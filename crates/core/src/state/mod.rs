//! What all of a node's roles share. Any role reads it, and each part has one folder that changes it.

pub mod beat;
pub mod caller;
pub mod context;
pub mod cuts;
mod delays;
mod directory;
mod far;
mod hurry;
pub mod io;
pub mod ledger;
mod lookout;
mod operations;
pub mod pace;
mod parts;
pub mod placement;
pub mod pledges;
mod pledging;
pub mod pressure;
pub mod rationing;
pub mod refusal;
mod seals;
pub mod sets;
pub mod stages;
mod testimony;
mod thinning;
pub mod wan;
mod windows;
