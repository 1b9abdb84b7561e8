//! The life of a lane: its author fills batches, keepers seal them at each site, and holders serve them.

pub mod author;
mod borrowed;
mod closing;
pub mod doubt;
mod hedge;
pub mod holder;
pub mod keeper;
mod newcomers;
pub mod queued;
pub mod roundup;
mod sealer;
mod stretches;
pub mod tails;
mod tracker;
pub mod unheard;
