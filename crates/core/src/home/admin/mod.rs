//! Calls that a cutter or all of a site's nodes must answer, most of them an operator's.

pub mod cutter_calls;
pub mod inventories;
pub mod proxies;
pub mod survey;
