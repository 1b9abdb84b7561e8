//! The floor: how all nodes of all sites come to agree that some data will never be needed again.
//!
//! 1. Each node *wishes* for its site's cut of a retention window ago, lowered to what sessions lease.
//! 2. The *bar* rises to the meet of all wishes. A node that hears of it refuses renames, snapshots and
//!    commits of staged data whose claims it does not allow.
//! 3. Once all its nodes have consented to a bar, a site *promises* it, and says where the records end
//!    that they took before. First it calls the *roll*, so that a disk that was not counted can tell.
//! 4. The *floor* is the meet of all promises, and the *horizon* the join of those ends. They take effect
//!    when every site has both, and the snapshots at the horizon have been read.
//!
//! Safety rests on steps 3 and 4 alone. A lease that is late or lost costs its holder an error.

mod borrowers;
mod catalog;
mod inquest;
mod leases;
mod pledging;
mod recall;
mod scene;
mod site;
mod surveyor;
mod warden;

pub use borrowers::Borrowers;
pub use inquest::leans_below;
pub use leases::Leases;
pub use scene::Scene;
pub use surveyor::Surveyor;
pub use warden::Warden;
