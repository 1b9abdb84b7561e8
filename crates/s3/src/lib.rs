//! An S3 endpoint in front of one site. It is a client with no state of its own, so a site can run any number.
//!
//! Each request starts at a cut with all that the site has published. Each write depends on that whole cut, sorts
//! after it, and is published before the reply. So the endpoints of a site agree, and every site shows an S3 client's
//! writes in causal order, though that client carries no token. `sessions.rs` has these steps.

mod batcher;
mod body;
mod bucket;
mod calls;
mod checksum;
pub mod chunks;
mod conditions;
mod error;
mod guard;
mod key;
mod listing;
mod md5s;
mod metadata;
mod object;
mod receive;
mod server;
mod sessions;
mod spelling;
mod support;
mod sweep;
mod uploads;
mod users;
mod xml;

pub use server::{Endpoint, Options, Tls};
pub use users::{Keys, UserFiles};
