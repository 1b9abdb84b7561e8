//! The floor: how the sites come to agree that some data will never be needed again.
//!
//! 1. Each node *proposes* as the floor its site's cut of a retention window ago, lowered to what sessions lease.
//! 2. The *prepared floor* rises to the meet of all proposed floors. A node that hears of it acknowledges no rename, snapshot or
//!    commit of staged data whose claim it does not allow.
//! 3. Once its nodes have consented to a prepared floor, a site *promises* it, and says where the records end that they took
//!    before. One machine may be silent, since every acknowledged record is on two. The other may have got an
//!    older disk if it has restarted, so all data from before that is then *spared*.
//! 4. The *floor* is the meet of all promises. Once every site has those ends, each cutter makes a *revision* of
//!    what its site retains, and permits the processes that it surveyed to free by it.
//!
//! A lease that is late or lost costs its holder an error. Old disks can forget a promise, and then a record may
//! come that no floor has counted: see `cutter/late.rs`.

mod borrowers;
mod leases;
mod member;

pub use borrowers::Borrowers;
pub use leases::{Holder, Leases};
pub use member::Member;
