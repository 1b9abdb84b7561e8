//! Calls that a cutter or all of a site's nodes must answer, most of them an operator's.

pub mod errands;
pub mod proxies;
pub mod stocktaking;
pub mod survey;
