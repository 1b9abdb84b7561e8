//! Tests through the replica's interface. They live in the crate so that they can shrink its limits.

mod conditions;
mod deep_paths;
mod digests;
mod disk;
mod history;
mod lacking;
mod late;
mod long_files;
mod lost;
mod lost_writes;
mod model;
mod open_files;
mod reclaim;
mod reference;
mod repairs;
mod resent;
mod rig;
mod traps;
