//! Each history is verified twice: as a correct system would give it, and with one violation planted.

mod contests;
mod promises;
mod recovery;
mod script;
