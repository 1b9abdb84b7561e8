//! One replica of one index shard. It stores every record that hashes to the shard, in any order of
//! arrival, and answers queries at any view that its frontier covers.
//!
//! Imports run downwards: `replica`, `reclaim`, `verdict`, `query`, `conflicts`, `steps`, `as_of`, `folders`, `void_writes`, `late`, `voided`, `ends`, `history`, `summaries`,
//! `version`, `walk`, `record`, and then `absent`, `fold`, `mask`, `key` and `table`.
//! `compat` has the rules for what earlier releases stored. docs/internals/index.md has the stored format.

mod absent;
mod activity;
mod arrivals;
mod as_of;
mod authors;
mod compat;
mod conditions;
mod conflicts;
mod content;
mod dismissals;
mod emptying;
mod ends;
mod error;
mod fold;
mod folders;
mod history;
mod key;
mod late;
mod marks;
mod mask;
mod partial;
mod piece_map;
mod priority;
mod query;
mod recent;
mod reclaim;
mod record;
mod replica;
mod resent;
mod rivals;
mod steps;
mod summaries;
mod table;
#[cfg(test)]
mod tests;
mod tuning;
mod unforwarded;
mod vacancies;
mod verdict;
mod version;
mod void_writes;
mod voided;
mod walk;

pub use arrivals::Arrivals;
pub use compat::upgrade::{Affected, Effect, affected_files};
pub use error::Error;
pub use priority::give_way;
pub use replica::Replica;
pub use table::Frontier;
