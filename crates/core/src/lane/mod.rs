//! The life of a lane: its author fills batches, primaries seal them at each site, and holders serve them.

pub mod abandoned;
pub mod author;
mod borrowed;
mod closing;
pub mod doubt;
pub mod exclusion;
mod hedge;
pub mod holder;
mod newcomers;
mod outlooks;
pub mod overdue;
pub mod primary;
pub mod queued;
pub mod read_barrier;
mod sealer;
mod stretches;
pub mod tails;
pub mod terms;
mod times;
mod tracker;
pub mod unheard;
pub mod written;
