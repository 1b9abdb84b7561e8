//! The store, through its public interface, on real files.

mod damage;
mod directory;
mod format;
mod free;
mod full;
mod model;
mod policy;
mod power;
mod proof;
mod registers;
mod rig;
mod scraps;
mod writes;
