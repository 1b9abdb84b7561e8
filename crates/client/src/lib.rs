//! The async, pipelining client of Plait. The command line and the Python module are thin layers over it.
//!
//! ```no_run
//! # async fn example() -> Result<(), plait_client::Error> {
//! use std::time::Duration;
//!
//! let config = plait_client::load_config("arden.toml".as_ref())?;
//! let session = plait_client::Session::connect(&config, "halcyon").await?;
//! session.put("run7/reads.fq", "ACGT").await?;
//! session.flush(Duration::from_secs(30)).await?;
//! assert_eq!(session.get("run7/reads.fq").await?, "ACGT");
//! session.close().await
//! # }
//! ```
//!
//! Dropping a future cancels the wait. A write that was already queued still takes effect, in order.

mod admin;
mod append;
mod arrival;
mod cache_watch;
mod catch_up;
mod closings;
mod condition;
mod direct;
mod early;
mod emptying;
mod entry_times;
mod fate;
mod find;
mod follow;
mod gate;
mod hard_links;
mod history;
mod link;
mod locks;
mod lost;
mod notices;
mod open_file;
mod patch;
mod place;
mod port;
mod present;
mod read;
mod read_leases;
mod rename;
mod resend;
mod search;
mod session;
mod shown;
mod site;
mod snapshots;
mod stepping;
mod unsaved;
mod uptime;
mod walk;
mod watch;
mod whole;
mod write;
mod zones;

pub use append::Appender;
pub use bytes::Bytes;
pub use cache_watch::{CacheWatch, Difference};
pub use direct::Direct;
pub use follow::{Follow, Followed};
pub use hard_links::{Handover, Leaving, ManyNames, are_all_names};
pub use history::{Changed, Conflict, Moment};
pub use locks::{Claim, Hold, Marks};
pub use lost::{LostCopy, LostWrite, LostWrites, MissingBytes};
pub use notices::{Changes, entries_of, key_above};
pub use open_file::{FileName, News, OpenFile, Whereabouts, Written};
pub use place::{Purpose, Wanted, is_refusal};
pub use plait_model::access::{Quota, SessionKey, Usage};
pub use plait_model::condition::Condition;
pub use plait_model::lost::Form;
pub use plait_model::query::{Event, Share, Stat};
pub use plait_model::snapshot::Snapshot;
pub use plait_model::text::{Token, Views};
pub use plait_model::{Attrs, Kind, Meta, Path, View};
pub use plait_net::config::ClientConfig;
pub use plait_protocol::Error;
pub use plait_protocol::early::EarlyCut;
pub use plait_protocol::session::{Horizon, Past, Siblings};
pub use plait_protocol::wire::client::Content;
pub use plait_protocol::wire::locks::{Busy, LockKey, LockKind, MOST_SPANS, Span};
pub use plait_protocol::wire::read_leases::{Notice, Scope};
pub use port::{Port, Signal};
pub use read::{Download, Listing, Reader};
pub use read_leases::{ReadLeases, Recalled};
pub use rename::{Concatenation, Removal, Rename, RenameRules, Renamed};
pub use resend::CaughtUp;
pub use search::{Matches, Sums};
pub use session::{Options, Session};
pub use walk::{Last, Place};
pub use watch::Watch;
pub use whole::Asked;
pub use write::{Extent, Pending, Prepared, Upload, Write};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Reads a client file.
pub fn load_config(path: &std::path::Path) -> Result<ClientConfig> {
    ClientConfig::load(path).map_err(|error| Error::Config(error.to_string()))
}
