//! The store, through its public interface, on real files.

mod damage;
mod directory;
mod format;
mod free;
mod full;
mod model;
mod notes;
mod policy;
mod power;
mod registers;
mod rig;
mod scraps;
mod writes;
