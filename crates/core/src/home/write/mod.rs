//! Sessions' writes, from the checks on each to its place in one of the node's lanes.

mod borrowing;
mod clearings;
mod delete_budget;
mod forwarding;
mod puts;
mod share;
mod uploads;
mod writer;
pub mod writes;
